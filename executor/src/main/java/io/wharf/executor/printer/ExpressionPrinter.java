package io.wharf.executor.printer;

import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.sql.function.CastFunctions;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Prints expressions. Each result is atomic, so it needs no parentheses, and has exactly the expression's type. */
final class ExpressionPrinter {
    /** Matches a JSON string, to keep it, or the zeros at the end of a number's fraction. */
    private static final String JSON_TRAILING_ZEROS = "(\"(?:[^\"\\\\]|\\\\.)*\")|\\.0+\\b|(\\.\\d*[1-9])0+\\b";

    /** A guard repeats the text of the preceding operands, so this bounds the growth of nested conditions. */
    private static final int MAX_GUARD_LENGTH = 4000;

    private final PlanPrinter plans;
    private final CallPrinter calls;
    private final Map<Symbol, String> fragments = new HashMap<>();

    ExpressionPrinter(PlanPrinter plans, PrintTarget target, ZoneId timeZone) {
        this.plans = plans;
        this.calls = new CallPrinter(target, timeZone, this::printExpression);
    }

    static String printSymbol(Symbol symbol) {
        return "s" + symbol.id();
    }

    /** Returns {@code sql} in a form whose equality and order are PostgreSQL's: a numeric's display scale is ignored. */
    static String printKey(String sql, SqlType type) {
        if (type.elementType() != null && needsKey(type)) {
            return "list_transform(" + sql + ", lambda element: " + printKey("element", type.elementType()) + ")";
        }
        if (type.kind() == TypeKind.JSONB) {
            return "regexp_replace(" + sql + ", '" + JSON_TRAILING_ZEROS + "', '\\1\\2', 'g')";
        }
        return needsKey(type) ? "struct_extract(" + sql + ", 'value')" : sql;
    }

    static boolean needsKey(SqlType type) {
        SqlType scalarType = Objects.requireNonNullElse(type.elementType(), type);
        return NumericTypes.isUnconstrained(scalarType) || scalarType.kind() == TypeKind.JSONB;
    }

    static String printKeys(List<Symbol> symbols) {
        return symbols.stream()
                .map(symbol -> printKey(printSymbol(symbol), symbol.type()))
                .collect(Collectors.joining(", "));
    }

    static String printSortKeys(List<SortKey> keys) {
        return keys.stream()
                .map(key -> printKey(
                                printSymbol(key.symbol()),
                                checkOrdered(key.symbol().type()))
                        + printDirection(key))
                .collect(Collectors.joining(", "));
    }

    static String printDirection(SortKey key) {
        return (key.descending() ? " DESC" : " ASC") + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
    }

    /** Returns an expression that prints as the atomic {@code sql}. */
    Expression wrapFragment(String sql, SqlType type) {
        Symbol symbol = new Symbol(-1 - fragments.size(), type);
        fragments.put(symbol, sql);
        return new Expression.Column(symbol);
    }

    String printExpression(Expression expression) {
        return switch (expression) {
            case Expression.Constant constant -> ConstantPrinter.printConstant(constant.type(), constant.value());
            case Expression.Parameter parameter -> throw new IllegalArgumentException("unbound " + parameter);
            case Expression.Column column -> fragments.getOrDefault(column.symbol(), printSymbol(column.symbol()));
            case Expression.Call _, Expression.Cast _ -> calls.printCall(expression);
            case Expression.Case conditional -> printCase(conditional);
            case Expression.Coalesce coalesce -> "coalesce" + printList(coalesce.operands(), ", ");
            case Expression.ArrayConstructor array ->
                ConstantPrinter.printCast("list_value" + printList(array.elements(), ", "), array.type());
            case Expression.ScalarSubquery subquery -> "(" + plans.printQuery(subquery.query()) + ")";
            case Expression.ArraySubquery subquery -> "ARRAY(" + plans.printQuery(subquery.query()) + ")";
            case Expression.And and -> printShortCircuit(and.operands(), true);
            case Expression.Or or -> printShortCircuit(or.operands(), false);
            case Expression.Not not -> "(NOT " + printExpression(not.operand()) + ")";
            case Expression.IsNull test -> "(" + printExpression(test.operand()) + " IS NULL)";
            case Expression.Comparison comparison ->
                "(" + printKey(comparison.left()) + printOperator(comparison.operator(), comparison.left())
                        + printKey(comparison.right()) + ")";
            case Expression.InList in -> "(" + printKey(in.operand()) + " IN (" + printKeyList(in.items()) + "))";
            case Expression.ArrayComparison comparison -> calls.printCall(Lowering.lowerArrayComparison(comparison));
            case Expression.Exists exists ->
                "(EXISTS (" + plans.printQuery(new Plan.Project(exists.query(), List.of())) + "))";
            case Expression.SubqueryComparison comparison -> printSubqueryComparison(comparison);
        };
    }

    /** As {@link #printKey(String, SqlType)}, but leaves native numbers native, so that filters reach the scans. */
    String printKey(Expression expression) {
        if (NumericTypes.isUnconstrained(expression.type())) {
            if (expression instanceof Expression.Constant(var _, BigDecimal value)) {
                return ConstantPrinter.printDecimal(value);
            }
            if (expression instanceof Expression.Cast cast
                    && CastFunctions.isExactNumber(cast.operand().type())) {
                return printExpression(cast.operand());
            }
        }
        return printKey(printExpression(expression), expression.type());
    }

    /** Prints the condition of a filter or a join. There DuckDB skips the later operands of AND and OR by itself. */
    String printCondition(Expression condition) {
        return switch (condition) {
            case Expression.And(List<Expression> operands)
            when !operands.isEmpty() ->
                operands.stream().map(this::printCondition).collect(Collectors.joining(" AND ", "(", ")"));
            case Expression.Or(List<Expression> operands)
            when !operands.isEmpty() ->
                operands.stream().map(this::printCondition).collect(Collectors.joining(" OR ", "(", ")"));
            default -> printExpression(condition);
        };
    }

    /** Prints AND or OR as a value. An operand that can fail is evaluated only if the preceding ones leave the result open. */
    private String printShortCircuit(List<Expression> operands, boolean isConjunction) {
        String operator = isConjunction ? " AND " : " OR ";
        String decidingValue = isConjunction ? "FALSE" : "TRUE";
        StringBuilder sql = new StringBuilder();
        boolean isRepeatable = true;
        for (Expression operand : operands) {
            String operandSql = printExpression(operand);
            if (sql.isEmpty()) {
                sql.append(operandSql);
            } else if (isRepeatable && sql.length() <= MAX_GUARD_LENGTH && Expressions.mayRejectInput(operand)) {
                sql.append(
                        "%s(CASE WHEN (%s) IS NOT %s THEN %s END)".formatted(operator, sql, decidingValue, operandSql));
            } else {
                sql.append(operator).append(operandSql);
            }
            isRepeatable &= Expressions.isRepeatable(operand);
        }
        return sql.isEmpty() ? "(NOT " + decidingValue + ")" : "(" + sql + ")";
    }

    private String printKeyList(List<Expression> expressions) {
        return expressions.stream().map(this::printKey).collect(Collectors.joining(", "));
    }

    private String printList(List<Expression> expressions, String separator) {
        return expressions.stream().map(this::printExpression).collect(Collectors.joining(separator, "(", ")"));
    }

    private String printCase(Expression.Case conditional) {
        if (conditional.whens().isEmpty()) {
            return printExpression(conditional.otherwise());
        }
        StringBuilder sql = new StringBuilder(mayReduceToNullString(conditional) ? "greatest(CASE" : "(CASE");
        for (Expression.When when : conditional.whens()) {
            sql.append(" WHEN ")
                    .append(printExpression(when.condition()))
                    .append(" THEN ")
                    .append(printExpression(when.result()));
        }
        return sql.append(" ELSE ")
                .append(printExpression(conditional.otherwise()))
                .append(" END)")
                .toString();
    }

    /** DuckDB 2.0.0 fails to plan a comparison with a CASE that statistics reduce to a NULL string, unless a call hides it. */
    private static boolean mayReduceToNullString(Expression.Case conditional) {
        return conditional.type().getVectorKind() == VectorKind.BYTES
                && Expressions.getOperands(conditional).contains(new Expression.Constant(conditional.type(), null));
    }

    private String printSubqueryComparison(Expression.SubqueryComparison comparison) {
        ComparisonOperator operator = comparison.operator();
        boolean isMembership = operator == (comparison.all() ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL);
        if (comparison.operands().size() > 1) {
            if (!isMembership) {
                throw WharfException.createUnsupported(
                        "comparing a row with a subquery by an operator other than IN or NOT IN");
            }
            if (!Plans.getFreeSymbols(comparison.query()).isEmpty()) {
                return printExpression(Lowering.lowerRowMembership(comparison));
            }
        }
        String quantifiedOperator = isMembership
                ? (comparison.all() ? " NOT IN " : " IN ")
                : printOperator(operator, comparison.operands().getFirst()) + (comparison.all() ? "ALL " : "ANY ");
        return "((" + printKeyList(comparison.operands()) + ")" + quantifiedOperator + "("
                + plans.printKeyQuery(comparison.query()) + "))";
    }

    private static String printOperator(ComparisonOperator operator, Expression operand) {
        String symbol = switch (operator) {
            case EQUAL -> " = ";
            case NOT_EQUAL -> " != ";
            case LESS -> " < ";
            case LESS_OR_EQUAL -> " <= ";
            case GREATER -> " > ";
            case GREATER_OR_EQUAL -> " >= ";
            case DISTINCT -> " IS DISTINCT FROM ";
            case NOT_DISTINCT -> " IS NOT DISTINCT FROM ";
        };
        if (symbol.contains("<") || symbol.contains(">")) {
            checkOrdered(operand.type());
        }
        return symbol;
    }

    private static SqlType checkOrdered(SqlType type) {
        if (type.kind() == TypeKind.JSONB) {
            throw WharfException.createUnsupported("ordering jsonb values");
        }
        return type;
    }
}
