package io.wharf.executor.local.projection;

import com.google.common.collect.Lists;
import io.wharf.data.CastContext;
import io.wharf.data.ProjectionColumns;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.projection.ProjectionShape.Measure;
import io.wharf.table.projection.ProjectionShape.MeasureKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Derives, for an expression of a table's rows, its count, sum or extreme over the rows of one total. The result is an expression of
 * that total's groups, row count and stored measures.
 */
final class PartialMeasures {
    private static final Set<String> DISPERSION_FUNCTIONS =
            Set.of("variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop");
    private static final Expression ZERO = new Expression.Constant(SqlType.BIGINT, 0L);

    private final EntryPipeline pipeline;
    private final List<Symbol> groupSymbols;
    private final Supplier<Integer> symbolIds;
    private final boolean readsEntries;
    private final Symbol rowCount;
    private final Map<Measure, Symbol> symbolsByMeasure = new LinkedHashMap<>();

    /**
     * Starts without measures.
     *
     * @param groupSymbols the columns that have one value in a total
     * @param readsEntries whether the reader computes the totals from entries, so that they have any measure of a column
     * @param symbolIds supplies unused ids
     */
    PartialMeasures(
            EntryPipeline pipeline, List<Symbol> groupSymbols, boolean readsEntries, Supplier<Integer> symbolIds) {
        this.readsEntries = readsEntries;
        this.pipeline = pipeline;
        this.groupSymbols = groupSymbols;
        this.symbolIds = symbolIds;
        this.rowCount = new Symbol(symbolIds.get(), SqlType.BIGINT);
    }

    Symbol getRowCount() {
        return rowCount;
    }

    /** Returns the stored measures that the results so far may read. */
    Map<Measure, Symbol> getSymbolsByMeasure() {
        return symbolsByMeasure;
    }

    /** Returns whether {@code expression}, as the steps evaluate it, has one value for all rows of a total. */
    boolean isUniform(Expression expression) {
        SourceColumns sources = new SourceColumns(pipeline, true);
        sources.addExpression(expression);
        return groupSymbols.containsAll(sources.getSymbols());
    }

    private @Nullable Expression findUniformValue(Expression inlined) {
        Expression value = pipeline.replaceStoredValues(inlined);
        return isUniform(value) ? value : null;
    }

    /** Returns {@code kind} of the inlined {@code value}, with the type {@link MeasureKind#getResultType}, or null if the totals do not determine it. */
    @Nullable
    Expression deriveMeasure(MeasureKind kind, Expression value) {
        if (kind == MeasureKind.COUNT && pipeline.isNotNull(value)) {
            return new Expression.Column(rowCount);
        }
        Expression stored = findStoredMeasure(kind, value);
        if (stored != null) {
            return stored;
        }
        Expression uniform = findUniformValue(value);
        if (uniform != null) {
            return repeatValue(kind, uniform, new Expression.Column(rowCount));
        }
        int columnIndex = readsEntries ? pipeline.getScan().getEntries().keys().indexOf(value) : -1;
        if (columnIndex >= 0 && value instanceof Expression.Column) {
            return readMeasure(new Measure(kind, columnIndex));
        }
        return switch (value) {
            case Expression.Cast cast
            when LosslessCasts.isLossless(cast) || !removeFloatCast(cast).equals(cast) -> {
                Expression measure = deriveMeasure(kind, cast.operand());
                yield measure == null ? null : castValue(measure, kind.getResultType(value.type()));
            }
            case Expression.Case choice -> {
                Expression measure = deriveByBranch(kind, choice);
                yield measure != null ? measure : deriveFromFilteredMeasure(kind, choice);
            }
            case Expression.Coalesce(var _, List<Expression> operands)
            when operands.size() == 2 -> deriveWithDefault(kind, operands.getFirst(), operands.getLast());
            // Totals do not show whether integer arithmetic overflows for a row. Even a negation does, for the minimum.
            case Expression.Call(var function, List<Expression> terms)
            when (function.name().equals("-") || function.name().equals("+"))
                    && isExactNumber(value.type())
                    && (value.type().kind() == TypeKind.NUMERIC
                            || (terms.size() == 1 && isWidened(terms.getFirst(), value.type()))) ->
                deriveTerms(kind, function.name(), terms);
            case Expression.Call(var function, List<Expression> factors)
            when function.name().equals("*")
                    && (value.type().kind() == TypeKind.NUMERIC
                            || (isExactNumber(value.type())
                                    && (isSafeProduct(factors.getFirst(), factors.getLast(), value.type())
                                            || isSafeProduct(
                                                    factors.getLast(), factors.getFirst(), value.type())))) -> {
                Expression product = deriveProduct(kind, factors.getFirst(), factors.getLast());
                yield product != null ? product : deriveProduct(kind, factors.getLast(), factors.getFirst());
            }
            case Expression.Call(var function, List<Expression> arguments)
            when function.name().equals(ProjectionColumns.INTERVAL_FIELD_FUNCTION)
                    && arguments.getFirst() instanceof Expression.Case choice -> {
                UnaryOperator<Expression> getField = interval ->
                        new Expression.Call(function, List.of(LosslessCasts.stripCasts(interval), arguments.getLast()));
                yield deriveMeasure(
                        kind,
                        new Expression.Case(
                                value.type(),
                                choice.whens().stream()
                                        .map(when ->
                                                new Expression.When(when.condition(), getField.apply(when.result())))
                                        .toList(),
                                getField.apply(choice.otherwise())));
            }
            default -> null;
        };
    }

    private @Nullable Expression findStoredMeasure(MeasureKind kind, Expression value) {
        List<Expression> values = pipeline.getScan().getEntries().keys();
        for (Measure measure : pipeline.getScan().getShape().measures()) {
            if (measure.kind() == kind
                    && measure.columnIndex() < values.size()
                    && isSameValue(kind, value, values.get(measure.columnIndex()))) {
                return castValue(readMeasure(measure), kind.getResultType(value.type()));
            }
        }
        return null;
    }

    /** The binder gives a CASE of one branch another type than its branch has, and a count ignores which value that is. */
    private boolean isSameValue(MeasureKind kind, Expression value, Expression stored) {
        if (isProduct(value)
                && isProduct(stored)
                && value.type().kind() == TypeKind.NUMERIC
                && isExactNumber(stored.type())
                && listFactors(value).equals(listFactors(stored))) {
            // If the stored product overflows a narrower type, its entry has the failure flag.
            return true;
        }
        Expression.When when = findSoleBranch(value);
        Expression.When storedWhen = findSoleBranch(stored);
        if (when == null || storedWhen == null) {
            return pipeline.tryMatch(value, stored);
        }
        Expression result = LosslessCasts.stripCasts(when.result());
        Expression storedResult = LosslessCasts.stripCasts(storedWhen.result());
        return ((kind == MeasureKind.COUNT && pipeline.isNotNull(result) && pipeline.isNotNull(storedResult))
                        || result.equals(storedResult))
                && pipeline.tryMatch(when.condition(), storedWhen.condition());
    }

    private static boolean isProduct(Expression value) {
        return value instanceof Expression.Call call && call.function().name().equals("*");
    }

    private static List<Expression> listFactors(Expression product) {
        return Lists.transform(Expressions.getOperands(product), LosslessCasts::stripCasts);
    }

    /** Returns null unless {@code value} is a CASE with one branch, and otherwise NULL. */
    static Expression.@Nullable When findSoleBranch(Expression value) {
        return value instanceof Expression.Case(var _, List<Expression.When> whens, Expression otherwise)
                        && whens.size() == 1
                        && LosslessCasts.stripCasts(otherwise) instanceof Expression.Constant constant
                        && constant.value() == null
                ? whens.getFirst()
                : null;
    }

    Expression readMeasure(Measure measure) {
        SqlType type = measure.kind()
                .getResultType(pipeline.getScan().getShape().columnTypes().get(measure.columnIndex()));
        return new Expression.Column(symbolsByMeasure.computeIfAbsent(measure, _ -> new Symbol(symbolIds.get(), type)));
    }

    /** Returns {@code kind} of {@code count} rows, at least one, that all have {@code value}. */
    static Expression repeatValue(MeasureKind kind, Expression value, Expression count) {
        return switch (kind) {
            case COUNT -> Expressions.createCase(new Expression.IsNull(value), ZERO, count);
            case SUM -> applyOperator("*", kind.getResultType(value.type()), value, count);
            case MIN, MAX -> value;
        };
    }

    /** All rows of a total take the same branch. */
    private @Nullable Expression deriveByBranch(MeasureKind kind, Expression.Case choice) {
        List<Expression.When> whens = new ArrayList<>();
        for (Expression.When when : choice.whens()) {
            Expression condition = findUniformValue(when.condition());
            Expression measure = condition == null ? null : deriveMeasure(kind, when.result());
            if (condition == null || measure == null) {
                return null;
            }
            whens.add(new Expression.When(condition, measure));
        }
        Expression otherwise = deriveMeasure(kind, choice.otherwise());
        return otherwise == null ? null : new Expression.Case(otherwise.type(), whens, otherwise);
    }

    /** Derives {@code CASE WHEN p THEN x ELSE y END} from a stored measure with the filter p. */
    private @Nullable Expression deriveFromFilteredMeasure(MeasureKind kind, Expression.Case choice) {
        Expression.When when = choice.whens().getFirst();
        Expression result = LosslessCasts.stripCasts(when.result());
        if (choice.whens().size() > 1 || !pipeline.isNotNull(result)) {
            return null;
        } else if (findSoleBranch(choice) == null) {
            return deriveWithDefault(kind, Expressions.guardValue(when.result(), when.condition()), choice.otherwise());
        }
        Expression count = result instanceof Expression.Constant ? findStoredMeasure(MeasureKind.COUNT, choice) : null;
        return count == null
                ? null
                : Expressions.guardValue(
                        repeatValue(kind, when.result(), count),
                        new Expression.Comparison(ComparisonOperator.GREATER, count, ZERO));
    }

    /** Derives {@code coalesce(value, defaultValue)}. */
    private @Nullable Expression deriveWithDefault(MeasureKind kind, Expression value, Expression defaultValue) {
        Expression uniformDefault =
                kind == MeasureKind.COUNT || kind == MeasureKind.SUM ? findUniformValue(defaultValue) : null;
        Expression count = uniformDefault == null ? null : deriveMeasure(MeasureKind.COUNT, value);
        Expression measure = count == null ? null : deriveMeasure(kind, value);
        if (uniformDefault == null || count == null || measure == null) {
            return null;
        }
        Expression rows = new Expression.Column(rowCount);
        Expression defaults = repeatValue(kind, uniformDefault, applyOperator("-", SqlType.BIGINT, rows, count));
        return Expressions.createCase(
                new Expression.Comparison(ComparisonOperator.EQUAL, count, rows),
                measure,
                new Expression.Coalesce(
                        measure.type(),
                        List.of(applyOperator("+", measure.type(), measure, defaults), measure, defaults)));
    }

    private static boolean isExactNumber(SqlType type) {
        return Vectors.isInteger(type) || type.kind() == TypeKind.NUMERIC;
    }

    /** Returns the operand of a cast to {@code double precision} that keeps the order and cannot fail, or else {@code value}. */
    static Expression removeFloatCast(Expression value) {
        return value instanceof Expression.Cast(SqlType type, Expression operand, var _)
                        && type.equals(SqlType.DOUBLE)
                        && (operand.type().equals(SqlType.REAL)
                                || (isExactNumber(operand.type())
                                        && operand.type().getVectorKind() == VectorKind.LONG))
                ? operand
                : value;
    }

    /** Returns whether {@code call} is a variance or standard deviation that follows from a count, a sum and a sum of squares. */
    static boolean isExactDispersion(Plan.AggregateCall call) {
        return DISPERSION_FUNCTIONS.contains(call.function().name())
                && !call.distinct()
                && call.function().resultType().kind() == TypeKind.NUMERIC;
    }

    /** Returns whether {@code value} comes from a narrower type than the integer {@code resultType}, so that its negation fits that. */
    private static boolean isWidened(Expression value, SqlType resultType) {
        return LosslessCasts.stripCasts(value).type().kind() != resultType.kind();
    }

    /** Returns whether the values of {@code factor} rule out that its product with {@code value} overflows the integer {@code resultType}. */
    private static boolean isSafeProduct(Expression value, Expression factor, SqlType resultType) {
        return isSign(factor, isWidened(value, resultType) ? -1 : 0);
    }

    /** Returns whether {@code factor} is NULL or an integer from {@code minimum} to 1. */
    private static boolean isSign(Expression factor, long minimum) {
        return switch (LosslessCasts.stripCasts(factor)) {
            case Expression.Constant constant ->
                constant.value() == null || (constant.value() instanceof Long value && value >= minimum && value <= 1);
            case Expression.Case choice ->
                isSign(choice.otherwise(), minimum)
                        && choice.whens().stream().allMatch(when -> isSign(when.result(), minimum));
            default -> false;
        };
    }

    /** Derives a negation, or the sum or difference of two terms that are never NULL. */
    private @Nullable Expression deriveTerms(MeasureKind kind, String operator, List<Expression> terms) {
        if (terms.size() == 1) {
            return deriveProduct(
                    kind, terms.getFirst(), new Expression.Constant(SqlType.BIGINT, operator.equals("-") ? -1L : 1L));
        } else if (!terms.stream().map(LosslessCasts::stripCasts).allMatch(pipeline::isNotNull)) {
            return null;
        } else if (kind != MeasureKind.SUM) {
            return kind == MeasureKind.COUNT ? new Expression.Column(rowCount) : null;
        }
        Expression left = deriveMeasure(kind, terms.getFirst());
        Expression right = deriveMeasure(kind, terms.getLast());
        return left == null || right == null ? null : applyOperator(operator, SqlType.NUMERIC, left, right);
    }

    private @Nullable Expression deriveProduct(MeasureKind kind, Expression value, Expression factor) {
        Expression uniformFactor =
                kind == MeasureKind.COUNT || kind == MeasureKind.SUM ? findUniformValue(factor) : null;
        Expression measure = uniformFactor == null ? null : deriveMeasure(kind, value);
        if (uniformFactor == null || measure == null) {
            return null;
        }
        return kind == MeasureKind.COUNT
                ? repeatValue(kind, uniformFactor, measure)
                : applyOperator("*", SqlType.NUMERIC, measure, uniformFactor);
    }

    static Expression applyOperator(String operator, SqlType type, Expression left, Expression right) {
        return castValue(
                new Expression.Call(
                        FunctionCatalog.resolveOperator(operator, List.of(type, type)),
                        List.of(castValue(left, type), castValue(right, type))),
                type);
    }

    static Expression castValue(Expression value, SqlType type) {
        return value.type().equals(type) ? value : new Expression.Cast(type, value, CastContext.ASSIGNMENT);
    }
}
