package io.wharf.sql.function;

import com.google.common.base.Preconditions;
import com.google.common.reflect.Reflection;
import io.wharf.common.AllocationBudget;
import io.wharf.common.CancellationPoints;
import io.wharf.data.SqlType;
import io.wharf.data.ValueSizes;
import java.io.Serializable;
import java.time.DateTimeException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How the overloads that one {@link Registry#define} call declares are computed. {@link ScalarFunction} describes the
 * template syntax. The Java form may ignore the range of its result type, which is checked here.
 */
final class Definition {
    @FunctionalInterface
    interface JavaForm {
        @Nullable
        Object compute(Arguments arguments);
    }

    @FunctionalInterface
    interface TemplateRule {
        /** Returns null if DuckDB has no exact native form for {@code site}. */
        @Nullable
        String findTemplate(CallSite site);
    }

    /** Holds a Java form for a closure. It is serialized as the key of its definition. */
    private static final class FormReference implements Serializable {
        private static final long serialVersionUID = 1;

        private final String key;
        private final transient JavaForm form;

        FormReference(String key, JavaForm form) {
            this.key = key;
            this.form = form;
        }

        private Object readResolve() {
            Reflection.initialize(FunctionCatalog.class);
            return new FormReference(
                    key, Objects.requireNonNull(Objects.requireNonNull(DEFINITIONS_BY_KEY.get(key)).javaForm));
        }
    }

    private static final int BYTES_PER_STEP = 256;
    private static final Map<String, Definition> DEFINITIONS_BY_KEY = new ConcurrentHashMap<>();

    private final String key;
    private Volatility volatility = Volatility.IMMUTABLE;
    private boolean usesTimeZone;
    private boolean strict = true;
    private @Nullable Function<CallSite, SqlType> resultTypeRule;
    private TemplateRule templateRule = site -> null;
    private @Nullable JavaForm javaForm;
    private Function<CallSite, FailureRule> failureRules = site -> FailureRule.FALLIBLE;
    private Function<CallSite, List<AggregateForm.Part>> partsRule = site -> List.of();

    private Definition(String key) {
        this.key = key;
    }

    /** @param key identifies the definition in every process */
    static Definition createDefinition(String key) {
        Definition definition = new Definition(key);
        Preconditions.checkArgument(
                DEFINITIONS_BY_KEY.putIfAbsent(key, definition) == null, "%s is defined twice", key);
        return definition;
    }

    /** Returns a template that leaves the rows for which {@code condition} holds to the Java form. */
    static String guardTemplate(String template, String condition) {
        return "CASE WHEN " + condition + " THEN {java} ELSE " + template + " END";
    }

    Definition withVolatility(Volatility volatility) {
        this.volatility = volatility;
        return this;
    }

    /** Declares that the result depends on the session. A template then applies only in the time zone UTC. */
    Definition withSession() {
        return withVolatility(Volatility.STABLE);
    }

    /** Declares that the result depends on the session time zone if an argument is a timestamptz. */
    Definition withTimeZone() {
        usesTimeZone = true;
        return this;
    }

    /** Declares that the function is also called on NULL arguments. */
    Definition withNullArguments() {
        strict = false;
        return this;
    }

    Definition withFailureRule(FailureRule rule) {
        return withFailureRules(site -> rule);
    }

    Definition withFailureRules(Function<CallSite, FailureRule> rules) {
        failureRules = rules;
        return this;
    }

    /** Replaces the declared result type by one with modifiers. */
    Definition withResultType(Function<CallSite, SqlType> rule) {
        resultTypeRule = rule;
        return this;
    }

    Definition withSql(String template) {
        return withSqlRule(site -> template);
    }

    /** Uses {@code template}, except for the rows for which the SQL {@code javaCondition} holds. */
    Definition withSql(String template, String javaCondition) {
        return withSql(guardTemplate(template, javaCondition));
    }

    /** Templates never apply if an argument or the result is an unconstrained numeric and there is a Java form. */
    Definition withSqlRule(TemplateRule rule) {
        templateRule = rule;
        return this;
    }

    Definition withJava(JavaForm form) {
        javaForm = form;
        return this;
    }

    /** Declares the native aggregates whose results are the arguments of this aggregate's template and Java form. */
    Definition withParts(Function<CallSite, List<AggregateForm.Part>> rule) {
        partsRule = rule;
        return this;
    }

    SqlType deriveResultType(CallSite site, SqlType declaredType) {
        return resultTypeRule == null ? declaredType : resultTypeRule.apply(site);
    }

    List<AggregateForm.Part> createParts(CallSite site) {
        return partsRule.apply(site);
    }

    ScalarFunction createFunction(String name, CallSite site, SqlType resultType) {
        List<SqlType> types = site.argumentTypes();
        JavaForm form = javaForm;
        boolean readsTimeZone = usesTimeZone
                && types.stream()
                        .anyMatch(type -> Objects.requireNonNullElse(type.elementType(), type)
                                .kind()
                                .hasTimeZone());
        Volatility volatility = readsTimeZone ? Volatility.STABLE : this.volatility;
        if (form == null) {
            return new ScalarFunction(
                    name,
                    types,
                    resultType,
                    volatility,
                    strict,
                    templateRule.findTemplate(site),
                    null,
                    failureRules.apply(site));
        }
        boolean isUnconstrained =
                NumericTypes.isUnconstrained(resultType) || types.stream().anyMatch(NumericTypes::isUnconstrained);
        FormReference reference = new FormReference(key, form);
        ScalarImplementation implementation = (values, session) -> {
            long argumentBytes = 0;
            for (Object value : values) {
                argumentBytes += ValueSizes.estimateShallowSizeBytes(value);
            }
            AllocationBudget.checkValueSize(argumentBytes);
            try {
                Object result = reference.form.compute(new Arguments(values, types, session));
                long resultBytes = ValueSizes.estimateSizeBytes(result);
                AllocationBudget.checkValueSize(resultBytes);
                CancellationPoints.reportSteps((argumentBytes + resultBytes) / BYTES_PER_STEP);
                return result == null ? null : Results.fitResult(result, resultType);
            } catch (ArithmeticException | DateTimeException exception) {
                throw Results.createOverflow(resultType);
            }
        };
        return new ScalarFunction(
                name,
                types,
                resultType,
                volatility,
                strict,
                isUnconstrained ? null : templateRule.findTemplate(site),
                implementation,
                failureRules.apply(site));
    }
}
