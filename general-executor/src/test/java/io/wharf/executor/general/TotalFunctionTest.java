package io.wharf.executor.general;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.Lists;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.executor.FixedSession;
import io.wharf.sql.function.CastFunctions;
import io.wharf.sql.function.FailureMode;
import io.wharf.sql.function.FailureRule;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A call or cast that may be applied to the rows that a view hides must not fail on any edge value. */
class TotalFunctionTest {
    @Test
    void totalFunctionsDoNotFail() {
        Set<String> testedNames = new HashSet<>();
        for (ScalarFunction function : FunctionCatalog.listScalarFunctions()) {
            for (List<Expression> arguments : listArgumentForms(function.argumentTypes())) {
                if (isTotal(new Expression.Call(function, arguments))) {
                    assertSucceeds(function, arguments);
                    testedNames.add(function.name());
                }
            }
        }
        assertThat(testedNames).contains("right", "left", "substring", "/", "%", "~~", "->", "#>", "@>", "||");
    }

    @Test
    void totalCastsDoNotFail() {
        List<SqlType> types = new ArrayList<>(List.of(
                SqlType.createNumeric(17, 2), SqlType.createNumeric(38, 0), SqlType.createArray(SqlType.INTEGER)));
        Stream.of(TypeKind.values())
                .filter(kind -> kind != TypeKind.ARRAY && kind != TypeKind.UNKNOWN)
                .map(SqlType::of)
                .forEach(types::add);
        List<Expression.Cast> casts = Lists.cartesianProduct(types, types).stream()
                .filter(pair ->
                        Casts.findCastContext(pair.getFirst(), pair.getLast()).isPresent())
                .map(pair -> new Expression.Cast(pair.getLast(), createColumn(pair.getFirst()), CastContext.EXPLICIT))
                .filter(TotalFunctionTest::isTotal)
                .toList();
        assertThat(casts)
                .isNotEmpty()
                .allSatisfy(cast -> assertSucceeds(
                        CastFunctions.createFunction(cast.operand().type(), cast.type(), cast.context()),
                        List.of(cast.operand())));
    }

    /** The fences of barriers rely on this, since they evaluate such a call only at both ends of the ordinary range. */
    @Test
    void dateFunctionsFailOnlyAtRangeLimits() {
        Set<String> testedNames = new HashSet<>();
        for (ScalarFunction function : FunctionCatalog.listScalarFunctions()) {
            if (function.failureRule() != FailureRule.TIME_UNIT && function.failureRule() != FailureRule.TIME_SHIFT) {
                continue;
            }
            for (List<Expression> arguments : listDateArgumentForms(function.argumentTypes())) {
                if (Fallibility.getNodeMode(new Expression.Call(function, arguments)) == FailureMode.AT_RANGE_LIMITS
                        && !arguments.stream().allMatch(Expression.Constant.class::isInstance)) {
                    assertFailsOnlyAtLimits(function, arguments);
                    testedNames.add(function.name());
                }
            }
        }
        assertThat(testedNames).contains("+", "-", "extract", "date_part", "date_trunc", "timezone");
    }

    @Test
    void dateCastsFailOnlyAtRangeLimits() {
        List<SqlType> types = List.of(SqlType.DATE, SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ);
        for (List<SqlType> pair : Lists.cartesianProduct(types, types)) {
            assertFailsOnlyAtLimits(
                    CastFunctions.createFunction(pair.getFirst(), pair.getLast(), CastContext.EXPLICIT),
                    List.of(createColumn(pair.getFirst())));
        }
    }

    private static List<List<Expression>> listDateArgumentForms(List<SqlType> types) {
        if (!types.getFirst().equals(SqlType.TEXT)) {
            return listArgumentForms(types);
        }
        return Stream.of(
                        "microseconds milliseconds second minute hour day week month quarter year decade century millennium dow isodow"
                                .concat(
                                        " isoyear doy epoch julian timezone timezone_hour UTC Asia/Kathmandu America/Sao_Paulo PST bogus")
                                .split(" ", -1))
                .map(text -> List.of(new Expression.Constant(SqlType.TEXT, text), createColumn(types.getLast())))
                .toList();
    }

    /** {@code arguments} has one column. The finite values for which the call succeeds must be consecutive. */
    private static void assertFailsOnlyAtLimits(ScalarFunction function, List<Expression> arguments) {
        SqlType type = arguments.stream()
                .filter(Expression.Column.class::isInstance)
                .findFirst()
                .orElseThrow()
                .type();
        String outcomes = SampleValues.listExtremeValues(type).stream()
                .filter(Objects::nonNull)
                .map(Long.class::cast)
                .sorted()
                .map(value -> succeeds(function, arguments, value) ? "s" : "F")
                .collect(Collectors.joining());
        String finitePattern = "F*s*F*";
        String pattern = type.kind() == TypeKind.TIME
                ? "s+"
                : CastFunctions.isDateOrTimestamp(function.resultType())
                        ? "s" + finitePattern + "s|.F+."
                        : "." + finitePattern + ".";
        assertThat(outcomes).as("%s of %s", function.name(), arguments).matches(pattern);
    }

    private static boolean succeeds(ScalarFunction function, List<Expression> arguments, Object columnValue) {
        try {
            function.applyFunction(
                    arguments.stream()
                            .map(argument ->
                                    argument instanceof Expression.Constant constant ? constant.value() : columnValue)
                            .toArray(),
                    FixedSession.NEW_YORK);
            return true;
        } catch (WharfException _) {
            return false;
        }
    }

    private static boolean isTotal(Expression expression) {
        Set<Expression> constants = new HashSet<>();
        return Fallibility.isLeakproofGivenConstants(expression, constants)
                && !constants.contains(expression)
                && !(expression instanceof Expression.Call call
                        && call.arguments().isEmpty());
    }

    private static Expression createColumn(SqlType type) {
        return new Expression.Column(new Symbol(1, type));
    }

    /** In a call with up to three arguments, each is a column or any constant. */
    private static List<List<Expression>> listArgumentForms(List<SqlType> types) {
        List<Expression> columns =
                types.stream().map(TotalFunctionTest::createColumn).toList();
        return types.size() > 3
                ? List.of(columns)
                : Lists.cartesianProduct(columns.stream()
                        .map(column -> Stream.concat(
                                        Stream.of(column),
                                        SampleValues.listExtremeValues(column.type()).stream()
                                                .<Expression>map(
                                                        value -> new Expression.Constant(column.type(), value)))
                                .toList())
                        .toList());
    }

    private static void assertSucceeds(ScalarFunction function, List<Expression> arguments) {
        List<List<Optional<Object>>> domains = arguments.stream()
                .map(argument -> argument instanceof Expression.Constant constant
                        ? Collections.singletonList(constant.value())
                        : SampleValues.listExtremeValues(argument.type()))
                .map(values -> values.stream().map(Optional::ofNullable).toList())
                .toList();
        for (List<Optional<Object>> row : Lists.cartesianProduct(domains)) {
            Object[] values = row.stream().map(value -> value.orElse(null)).toArray();
            assertThatCode(() -> function.applyFunction(values, FixedSession.NEW_YORK))
                    .as("%s%s of %s", function.name(), function.argumentTypes(), row)
                    .doesNotThrowAnyException();
        }
    }
}
