package io.wharf.engine.views;

import com.google.common.hash.Hashing;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolMapper;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Hashes what a plan computes. Names, symbol ids, barriers, the placement of projections and unread columns do not count, so the
 * hash outlasts renames, new columns and new indexes, and is equal for the plans of CREATE and REFRESH.
 */
final class PlanFingerprint {
    private static final Plan NO_INPUT = new Plan.Values(List.of(), List.of());

    /** The hash of each symbol's definition. */
    private final Map<Symbol, String> definitions = new HashMap<>();

    private int nodeCount;

    private PlanFingerprint() {}

    /** {@code sessionValues} are those on which stable functions depend. */
    static String computeFingerprint(Plan plan, List<String> sessionValues) {
        return hashText(new PlanFingerprint().describeQuery(plan) + sessionValues);
    }

    private static String hashText(String text) {
        return Hashing.murmur3_128().hashString(text, StandardCharsets.UTF_8).toString();
    }

    private String describeQuery(Plan plan) {
        return describeNode(plan)
                + plan.outputs().stream().map(definitions::get).toList();
    }

    private String describeNode(Plan node) {
        List<String> inputs =
                Plans.getInputs(node).stream().map(this::describeNode).toList();
        if (node instanceof Plan.SecurityBarrier) {
            return inputs.getFirst();
        } else if (node instanceof Plan.Project project) {
            project.assignments()
                    .forEach(item -> definitions.put(item.symbol(), describeExpression(item.expression())));
            return inputs.getFirst();
        }
        int nodeNumber = nodeCount++;
        if (node instanceof Plan.TableScan scan) {
            for (int index = 0; index < scan.columns().size(); index++) {
                ColumnDefinition column = scan.table().columns().get(index);
                definitions.put(
                        scan.columns().get(index), "%d column %d %s".formatted(nodeNumber, column.id(), column.type()));
            }
            return "table " + scan.table().id();
        }
        int definedCount = 0;
        for (Symbol symbol : node.outputs()) {
            if (!definitions.containsKey(symbol)) {
                definitions.put(symbol, "%d output %d".formatted(nodeNumber, definedCount++));
            }
        }
        Plan shape = new SymbolMapper(symbol -> new Symbol(
                        Objects.requireNonNull(definitions.get(symbol)).hashCode(), symbol.type()))
                .mapNode(Plans.mapExpressions(Plans.mapInputs(node, _ -> NO_INPUT), this::replaceByDescription));
        List<String> setColumns = node instanceof Plan.SetOperation
                ? Plans.getInputs(node).stream()
                        .flatMap(input -> input.outputs().stream())
                        .map(definitions::get)
                        .toList()
                : List.of();
        return hashText(shape.toString() + inputs + setColumns);
    }

    private Expression replaceByDescription(Expression expression) {
        return new Expression.Constant(SqlType.TEXT, describeExpression(expression));
    }

    private String describeExpression(Expression expression) {
        return switch (expression) {
            case Expression.Column(Symbol symbol) -> Objects.requireNonNull(definitions.get(symbol));
            case Expression.Constant constant -> hashText(constant.type() + " " + describeValue(constant.value()));
            case Expression.Call call ->
                hashText(call.function().name()
                        + call.type()
                        + call.arguments().stream()
                                .map(this::describeExpression)
                                .toList());
            default ->
                hashText(Expressions.mapSubquery(
                                Expressions.mapOperands(expression, this::replaceByDescription),
                                query -> new Plan.InputRelation(describeQuery(query), List.of()))
                        .toString());
        };
    }

    private static String describeValue(@Nullable Object value) {
        return switch (value) {
            case null -> "null";
            case byte[] bytes -> Arrays.toString(bytes);
            case List<?> elements ->
                elements.stream().map(PlanFingerprint::describeValue).toList().toString();
            default -> hashText(value.toString());
        };
    }
}
