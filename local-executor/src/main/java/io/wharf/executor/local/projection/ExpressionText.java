package io.wharf.executor.local.projection;

import io.wharf.data.CastContext;
import io.wharf.data.IndexDefinition;
import io.wharf.data.ProjectionDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.scan.ConstantMatches;
import io.wharf.sql.binder.BoundIndex;
import io.wharf.sql.parser.Keywords;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints expressions of one table's columns for the definition of an index. Parameters get their values in {@code execution}. */
record ExpressionText(Plan.TableScan scan, Execution execution) {
    /** It is in no valid expression. */
    private static final String UNSUPPORTED = "{}";

    /** Returns null unless an index may have {@code expression}, and the text binds to a value that it matches. */
    @Nullable
    String tryFormatExpression(Expression expression) {
        String sql = formatNode(expression);
        IndexDefinition index = new IndexDefinition(
                "",
                ProjectionDefinition.METHOD,
                List.of(IndexDefinition.Key.createValue(0, sql)),
                List.of(),
                null,
                List.of());
        return BoundIndex.tryBindIndex(scan.table(), index, scan.columns())
                .filter(bound ->
                        new ConstantMatches().tryMatch(expression, bound.keys().getFirst()))
                .map(_ -> sql)
                .orElse(null);
    }

    private String formatNode(Expression node) {
        return switch (node) {
            case Expression.Column(Symbol symbol)
            when scan.columns().contains(symbol) ->
                Keywords.quoteIdentifier(scan.table()
                        .columns()
                        .get(scan.columns().indexOf(symbol))
                        .name());
            case Expression.Constant _, Expression.Parameter _ ->
                formatValue(Evaluator.evaluateScalar(node, execution), node.type());
            case Expression.Cast cast ->
                cast.context() == CastContext.EXPLICIT
                        ? formatOperand(cast.operand()) + "::" + cast.type()
                        : formatNode(cast.operand());
            case Expression.Call call -> formatCall(call.function().name(), call.arguments());
            case Expression.Comparison(var operator, Expression left, Expression right) ->
                joinOperands(List.of(left, right), operator.getSymbol());
            case Expression.And and -> joinOperands(and.operands(), "AND");
            case Expression.Or or -> joinOperands(or.operands(), "OR");
            case Expression.Not(Expression.IsNull(Expression operand)) -> formatOperand(operand) + " IS NOT NULL";
            case Expression.Not not -> "NOT " + formatOperand(not.operand());
            case Expression.IsNull test -> formatOperand(test.operand()) + " IS NULL";
            case Expression.InList list -> formatOperand(list.operand()) + " IN (" + formatList(list.items()) + ")";
            case Expression.Coalesce coalesce -> "coalesce(" + formatList(coalesce.operands()) + ")";
            case Expression.ArrayConstructor array -> "ARRAY[" + formatList(array.elements()) + "]";
            case Expression.Case choice ->
                choice.whens().stream()
                        .map(when -> "WHEN " + formatNode(when.condition()) + " THEN " + formatNode(when.result()))
                        .collect(Collectors.joining(" ", "CASE ", " ELSE " + formatNode(choice.otherwise()) + " END"));
            default -> UNSUPPORTED;
        };
    }

    private String formatCall(String name, List<Expression> arguments) {
        if (name.equals("extract") && arguments.getFirst() instanceof Expression.Constant) {
            return "extract(" + formatNode(arguments.getFirst()) + " FROM " + formatNode(arguments.getLast()) + ")";
        } else if (Character.isLetter(name.charAt(0))) {
            return name + "(" + formatList(arguments) + ")";
        }
        return arguments.size() == 1 ? name + formatOperand(arguments.getFirst()) : joinOperands(arguments, name);
    }

    private String formatOperand(Expression node) {
        String sql = formatNode(node);
        return node instanceof Expression.Cast || sql.matches("[\\w.]+|'[^']*'|\"[^\"]*\"")
                ? (node instanceof Expression.Cast cast && cast.context() != CastContext.EXPLICIT
                        ? formatOperand(cast.operand())
                        : sql)
                : "(" + sql + ")";
    }

    private String joinOperands(List<Expression> operands, String operator) {
        return operands.stream().map(this::formatOperand).collect(Collectors.joining(" " + operator + " "));
    }

    private String formatList(List<Expression> items) {
        return items.stream().map(this::formatNode).collect(Collectors.joining(", "));
    }

    private static String formatValue(@Nullable Object value, SqlType type) {
        if (value == null || value instanceof Boolean) {
            return String.valueOf(value);
        }
        String text = TextFormat.formatValue(value, type, ZoneOffset.UTC);
        String literal = "'" + text.replace("'", "''") + "'";
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT, NUMERIC, DOUBLE -> text;
            case TEXT -> literal;
            default -> literal + "::" + type;
        };
    }
}
