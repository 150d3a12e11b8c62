package io.wharf.executor.explain;

import com.google.common.base.Ascii;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Names each symbol of a plan by the table column or the expression that defines it. */
public final class SymbolNames {
    private static final int MAX_TEXT_LENGTH = 300;

    private final Map<Integer, Supplier<String>> definitionsById = new HashMap<>();
    private final Map<Integer, String> namesById = new HashMap<>();

    public SymbolNames(Plan plan) {
        Plans.forEachNode(plan, this::defineOutputs);
    }

    public String getName(int symbolId) {
        // Removing the definition first ends the recursion of a symbol that is defined by itself.
        Supplier<String> definition = definitionsById.remove(symbolId);
        if (definition != null) {
            namesById.put(symbolId, definition.get());
        }
        return namesById.getOrDefault(symbolId, "?column?");
    }

    String formatSymbols(List<Symbol> symbols) {
        return symbols.stream().map(symbol -> getName(symbol.id())).collect(Collectors.joining(", "));
    }

    String formatExpression(Expression expression) {
        String text = switch (expression) {
            case Expression.Constant(var type, var value) ->
                switch (value) {
                    case null -> "NULL";
                    case Boolean flag -> flag.toString();
                    default -> "'" + TextFormat.formatValue(value, type, ZoneOffset.UTC) + "'";
                };
            case Expression.Parameter parameter -> "$" + (parameter.index() + 1);
            case Expression.Column column -> getName(column.symbol().id());
            case Expression.Call call
            when call.arguments().size() == 2
                    && !Character.isLetter(call.function().name().charAt(0)) ->
                formatList(call.arguments(), " " + call.function().name() + " ");
            case Expression.Call call -> call.function().name() + formatList(call.arguments(), ", ");
            case Expression.Cast cast -> formatExpression(cast.operand()) + "::" + cast.type();
            case Expression.Case conditional ->
                conditional.whens().stream()
                        .map(when -> "WHEN " + formatExpression(when.condition()) + " THEN "
                                + formatExpression(when.result()))
                        .collect(Collectors.joining(
                                " ", "CASE ", " ELSE " + formatExpression(conditional.otherwise()) + " END"));
            case Expression.Let let ->
                "(LET value = " + formatExpression(let.value()) + " IN " + formatExpression(let.body()) + ")";
            case Expression.LetValue _ -> "value";
            case Expression.Coalesce coalesce -> "COALESCE" + formatList(coalesce.operands(), ", ");
            case Expression.ArrayConstructor array -> "ARRAY" + formatList(array.elements(), ", ");
            case Expression.ScalarSubquery _ -> "(subquery)";
            case Expression.ArraySubquery _ -> "ARRAY(subquery)";
            case Expression.Exists _ -> "EXISTS (subquery)";
            case Expression.And and -> formatList(and.operands(), " AND ");
            case Expression.Or or -> formatList(or.operands(), " OR ");
            case Expression.Not not -> "NOT " + formatExpression(not.operand());
            case Expression.IsNull test -> "(" + formatExpression(test.operand()) + " IS NULL)";
            case Expression.Comparison(var operator, var left, var right) ->
                formatList(List.of(left, right), formatOperator(operator));
            case Expression.InList in -> formatExpression(in.operand()) + " IN " + formatList(in.items(), ", ");
            case Expression.ArrayComparison(var operator, boolean all, var operand, var array) ->
                formatExpression(operand) + formatOperator(operator) + (all ? "ALL (" : "ANY (")
                        + formatExpression(array) + ")";
            case Expression.SubqueryComparison(var operator, boolean all, var operands, var _) ->
                formatList(operands, ", ") + formatOperator(operator) + (all ? "ALL" : "ANY") + " (subquery)";
        };
        return Ascii.truncate(text, MAX_TEXT_LENGTH, "...");
    }

    private static String formatOperator(ComparisonOperator operator) {
        return " " + operator.getSymbol() + " ";
    }

    private String formatList(List<Expression> expressions, String separator) {
        return expressions.stream().map(this::formatExpression).collect(Collectors.joining(separator, "(", ")"));
    }

    private void defineOutputs(Plan node) {
        switch (node) {
            case Plan.TableScan scan ->
                defineSymbols(
                        scan.outputs(),
                        index -> scan.table().name() + "."
                                + (index < scan.columns().size()
                                        ? scan.table().columns().get(index).name()
                                        : "(row address)"));
            case Plan.Project project ->
                project.assignments().stream()
                        .filter(assignment ->
                                !assignment.expression().equals(new Expression.Column(assignment.symbol())))
                        .forEach(assignment -> definitionsById.put(
                                assignment.symbol().id(), () -> formatExpression(assignment.expression())));
            case Plan.Aggregate aggregate ->
                aggregate
                        .calls()
                        .forEach(call ->
                                defineCall(call.symbol(), call.function().name(), call.distinct(), call.arguments()));
            case Plan.Window window ->
                window.calls()
                        .forEach(call ->
                                defineCall(call.symbol(), call.function().name(), false, call.arguments()));
            case Plan.SetOperation set ->
                defineSymbols(
                        set.outputs(),
                        index -> getName(set.left().outputs().get(index).id()));
            case Plan.TableFunction function -> defineSymbols(node.outputs(), _ -> function.name());
            case Plan.Values _, Plan.InputRelation _, Plan.CommonTableScan _ ->
                defineSymbols(node.outputs(), index -> "column" + (index + 1));
            default -> {}
        }
    }

    private void defineCall(Symbol symbol, String name, boolean isDistinct, List<Symbol> arguments) {
        definitionsById.put(
                symbol.id(),
                () -> name + (isDistinct ? "(DISTINCT " : "(")
                        + (arguments.isEmpty() && name.equals("count") ? "*" : formatSymbols(arguments)) + ")");
    }

    private void defineSymbols(List<Symbol> symbols, IntFunction<String> createName) {
        for (int index = 0; index < symbols.size(); index++) {
            int symbolIndex = index;
            definitionsById.put(symbols.get(index).id(), () -> createName.apply(symbolIndex));
        }
    }
}
