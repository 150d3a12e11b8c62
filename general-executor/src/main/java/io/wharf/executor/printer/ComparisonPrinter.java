package io.wharf.executor.printer;

import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.DateTimes;
import io.wharf.data.LargeNumerics;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.sql.function.CastFunctions;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Symbol;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;

/** Prints comparisons. Numerics stay native wherever that is exact, so that filters reach the scans. */
final class ComparisonPrinter {
    /** DuckDB moves a constant across these operators, which would skip their overflow check and misorder NaN. */
    private static final Set<String> INVERTIBLE_OPERATORS = Set.of("+", "-", "*");

    /** Compares the fields of a numeric ({@code %1$s}) with a number ({@code %2$s}) that has no excess digits. */
    private static final Map<ComparisonOperator, String> FIELD_COMPARISONS = Map.of(
            ComparisonOperator.EQUAL, "(%1$s['value'] = %2$s AND %1$s['excess'] = '')",
            ComparisonOperator.LESS, "(%1$s['value'] < %2$s)",
            ComparisonOperator.GREATER_OR_EQUAL, "(%1$s['value'] >= %2$s)",
            ComparisonOperator.GREATER, "(%1$s['value'] >= %2$s AND (%1$s['value'] > %2$s OR %1$s['excess'] <> ''))",
            ComparisonOperator.LESS_OR_EQUAL,
                    "(%1$s['value'] <= %2$s AND (%1$s['value'] < %2$s OR %1$s['excess'] = ''))");

    private final ExpressionPrinter expressions;
    private final PlanPrinter plans;

    ComparisonPrinter(ExpressionPrinter expressions, PlanPrinter plans) {
        this.expressions = expressions;
        this.plans = plans;
    }

    /** Returns {@code expression} with a static scale if it is a constant or a cast that has one; else unchanged. */
    static Expression narrowNumeric(Expression expression) {
        if (!NumericTypes.isUnconstrained(expression.type())) {
            return expression;
        }
        if (expression instanceof Expression.Constant(var _, BigDecimal value)) {
            BigDecimal decimal =
                    value.setScale(Math.max(value.stripTrailingZeros().scale(), 0), RoundingMode.UNNECESSARY);
            int precision = Math.max(decimal.precision(), decimal.scale());
            return precision > SqlType.MAX_NUMERIC_PRECISION || decimal.scale() > NumericTypes.MAX_STATIC_SCALE
                    ? expression
                    : new Expression.Constant(SqlType.createNumeric(precision, decimal.scale()), decimal);
        }
        return expression instanceof Expression.Cast cast
                        && CastFunctions.isExactNumber(cast.operand().type())
                ? cast.operand()
                : expression;
    }

    String printComparison(Expression.Comparison comparison) {
        String template = FIELD_COMPARISONS.get(comparison.operator());
        if (template != null
                && comparison.left() instanceof Expression.Column column
                && NumericTypes.isUnconstrained(column.type())
                && narrowNumeric(comparison.right()) instanceof Expression.Constant constant
                && constant.value() != null
                && CastFunctions.isExactNumber(constant.type())
                && !exceedsKeyRange(constant.type())
                && !LargeNumerics.containsLarge(constant.value())
                && constant.type().scale() <= NumericTypes.MAX_STATIC_SCALE) {
            return template.formatted(expressions.printExpression(column), expressions.printExpression(constant));
        }
        List<Expression> operands = List.of(comparison.left(), comparison.right());
        List<String> keys = printKeys(operands);
        boolean isOrdering = template != null && comparison.operator() != ComparisonOperator.EQUAL;
        // DuckDB merges two constant bounds into a BETWEEN, which fails for the struct of an unconstrained numeric.
        if (isOrdering
                && operands.stream()
                        .anyMatch(operand -> NumericTypes.isUnconstrained(
                                narrowNumeric(operand).type()))) {
            keys = keys.stream().map(ComparisonPrinter::printSortKey).toList();
        }
        return "(" + keys.getFirst() + printOperator(comparison.operator(), comparison.left()) + keys.getLast() + ")";
    }

    String printInList(Expression.InList in) {
        if (!(in.operand() instanceof Expression.LetValue)
                && Expressions.getVolatility(in.operand()) == Volatility.VOLATILE) {
            // DuckDB's rule in_clause copies the operand into one comparison for each item.
            return expressions.printExpression(new Expression.Let(
                    in.operand(),
                    new Expression.InList(new Expression.LetValue(in.operand().type()), in.items())));
        }
        List<String> keys = printKeys(Expressions.getOperands(in));
        return "(" + keys.getFirst() + " IN (" + String.join(", ", keys.subList(1, keys.size())) + "))";
    }

    /** Returns whether {@code comparison} is IN or NOT IN. */
    static boolean isMembership(Expression.SubqueryComparison comparison) {
        return comparison.operator() == (comparison.all() ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL);
    }

    String printSubqueryComparison(Expression.SubqueryComparison comparison) {
        ComparisonOperator operator = comparison.operator();
        boolean isMembership = isMembership(comparison);
        if (comparison.operands().size() > 1 && !isMembership) {
            throw WharfException.createUnsupported(
                    "comparing a row with a subquery by an operator other than IN or NOT IN");
        }
        List<String> operandKeys = new ArrayList<>();
        List<String> queryKeys = new ArrayList<>();
        for (Symbol output : comparison.query().outputs()) {
            List<String> keys =
                    printKeys(List.of(comparison.operands().get(operandKeys.size()), new Expression.Column(output)));
            // DuckDB's nested loop join has no comparison of intervals for ANY and ALL.
            if (!isMembership && output.type().kind() == TypeKind.INTERVAL) {
                keys = keys.stream()
                        .map(key -> printSortKey("normalized_interval(" + key + ")"))
                        .toList();
            }
            operandKeys.add(keys.getFirst());
            queryKeys.add(keys.getLast());
        }
        String quantifiedOperator = isMembership
                ? (comparison.all() ? " NOT IN " : " IN ")
                : printOperator(operator, comparison.operands().getFirst()) + (comparison.all() ? "ALL " : "ANY ");
        return "((" + String.join(", ", operandKeys) + ")" + quantifiedOperator + "("
                + plans.printKeyQuery(comparison.query(), String.join(", ", queryKeys)) + "))";
    }

    /** Prints {@code operands} in one form, whose equality and order are PostgreSQL's. */
    private List<String> printKeys(List<Expression> operands) {
        SqlType type = operands.getFirst().type();
        if (type.elementType() == null) {
            return printValueKeys(operands);
        }
        // DuckDB hashes an array wrongly as a later key of a join, and fails on a range of arrays, so arrays compare by
        // their sort keys, which depend on the type.
        boolean mixesScales = type.elementType().kind() == TypeKind.NUMERIC
                && operands.stream().anyMatch(operand -> !operand.type().equals(type));
        return printValueKeys(operands.stream()
                        .map(operand -> mixesScales
                                ? new Expression.Cast(
                                        SqlType.createArray(SqlType.NUMERIC), operand, CastContext.IMPLICIT)
                                : operand)
                        .toList())
                .stream()
                .map(key -> CorrelatedValues.holdsIntervals(type)
                        ? "list_transform(" + key + ", lambda i: normalized_interval(i))"
                        : key)
                .map(ComparisonPrinter::printSortKey)
                .toList();
    }

    private static String printSortKey(String sql) {
        return "invoke(lambda a: CASE WHEN a IS NOT NULL THEN create_sort_key(a, 'ASC NULLS LAST') END, " + sql + ")";
    }

    private List<String> printValueKeys(List<Expression> operands) {
        List<Expression> narrowed =
                operands.stream().map(ComparisonPrinter::narrowNumeric).toList();
        SqlType keyType = narrowed.stream()
                .map(Expression::type)
                .filter(ExpressionPrinter::needsKey)
                .findFirst()
                .orElse(null);
        if (keyType == null && exceedsCommonPrecision(narrowed)) {
            int scale = findMaxOfTypes(narrowed, SqlType::scale);
            return narrowed.stream().map(number -> printSplitKey(number, scale)).toList();
        }
        if (keyType == null) {
            boolean hasConstant = narrowed.stream().anyMatch(Expression.Constant.class::isInstance);
            boolean hasInfinity = narrowed.stream().anyMatch(ComparisonPrinter::isInfiniteDateTime);
            return narrowed.stream()
                    .map(operand ->
                            (hasConstant ? isInvertible(operand) : hasDistinguishableEqualValues(operand.type()))
                                            || (hasInfinity
                                                    && (operand instanceof Expression.Cast
                                                            || operand instanceof Expression.Call))
                                    ? hideFromOptimizer(expressions.printExpression(operand))
                                    : expressions.printExpression(operand))
                    .toList();
        }
        return operands.stream()
                .map(operand -> operand.type().hasSameRepresentation(keyType)
                        ? operand
                        : new Expression.Cast(keyType, operand, CastContext.IMPLICIT))
                .map(operand -> ExpressionPrinter.printKey(expressions.printExpression(operand), keyType))
                .toList();
    }

    /** DuckDB copies a condition on one column to each column that equals it, although it can tell 0 from -0, or 1 day from 24 hours. */
    private static boolean hasDistinguishableEqualValues(SqlType type) {
        return type.kind() == TypeKind.REAL || type.kind() == TypeKind.DOUBLE || type.kind() == TypeKind.INTERVAL;
    }

    /** Returns whether {@code operands} are numbers that no one DECIMAL holds. DuckDB would round them, or overflow. */
    private static boolean exceedsCommonPrecision(List<Expression> operands) {
        return operands.stream().map(Expression::type).allMatch(CastFunctions::isExactNumber)
                && findMaxOfTypes(operands, NumericTypes::countIntegerDigits) + findMaxOfTypes(operands, SqlType::scale)
                        > SqlType.MAX_NUMERIC_PRECISION;
    }

    private static int findMaxOfTypes(List<Expression> numbers, ToIntFunction<SqlType> getDigitCount) {
        return numbers.stream()
                .map(number -> NumericTypes.findExactType(number.type()))
                .mapToInt(getDigitCount)
                .max()
                .orElseThrow();
    }

    /** Returns the sort key of the integer part of {@code number} and of its fraction, with {@code scale} digits. */
    private String printSplitKey(Expression number, int scale) {
        SqlType type = NumericTypes.findExactType(number.type());
        String fraction = type.scale() == 0 ? "0" : "n - " + ConstantPrinter.printCast("trunc(n)", type);
        return "invoke(lambda n: CASE WHEN n IS NOT NULL THEN create_sort_key(%s, 'ASC NULLS LAST', %s, 'ASC NULLS LAST') END, %s)"
                .formatted(
                        ConstantPrinter.printCast("trunc(n)", SqlType.createNumeric(SqlType.MAX_NUMERIC_PRECISION, 0)),
                        ConstantPrinter.printCast(
                                fraction, SqlType.createNumeric(SqlType.MAX_NUMERIC_PRECISION, scale)),
                        expressions.printExpression(number));
    }

    /** Returns whether {@code type} has more integer digits than the field {@code value} of an unconstrained numeric. */
    static boolean exceedsKeyRange(SqlType type) {
        return CastFunctions.isExactNumber(type)
                && NumericTypes.countIntegerDigits(NumericTypes.findExactType(type))
                        > NumericTypes.countIntegerDigits(DuckDbTypes.UNCONSTRAINED_NUMERIC_VALUE);
    }

    /** Wraps {@code sql} in an identity function that no rule of DuckDB matches. */
    static String hideFromOptimizer(String sql) {
        return "greatest(" + sql + ")";
    }

    /** DuckDB turns a comparison of a truncated timestamp into a range, which is wrong for an infinite constant. */
    private static boolean isInfiniteDateTime(Expression operand) {
        return operand instanceof Expression.Constant(SqlType type, Long value)
                && switch (type.kind()) {
                    case DATE -> DateTimes.isInfiniteDate(value);
                    case TIMESTAMP, TIMESTAMPTZ -> DateTimes.isInfiniteTimestamp(value);
                    default -> false;
                };
    }

    private static boolean isInvertible(Expression operand) {
        return operand instanceof Expression.Cast cast
                ? isInvertible(cast.operand())
                : operand instanceof Expression.Call call
                        && INVERTIBLE_OPERATORS.contains(call.function().name())
                        && call.type().kind() != TypeKind.NUMERIC
                        && (CastFunctions.isExactNumber(call.type())
                                || call.type().getVectorKind() == VectorKind.DOUBLE);
    }

    private static String printOperator(ComparisonOperator operator, Expression operand) {
        String symbol = " " + operator.getSymbol() + " ";
        if (operator != ComparisonOperator.NOT_EQUAL && (symbol.contains("<") || symbol.contains(">"))) {
            ExpressionPrinter.checkOrdered(operand.type());
        }
        return symbol;
    }
}
