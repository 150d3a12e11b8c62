package io.wharf.executor.explain;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Prints a plan as an indented tree, with one line for each node. */
public final class PlanText {
    public static final String INDENT = "  ";

    private final SymbolNames names;
    private final Function<Plan, String> suffixes;
    private final List<String> lines = new ArrayList<>();

    private PlanText(Plan plan, Function<Plan, String> suffixes) {
        this.names = new SymbolNames(plan);
        this.suffixes = suffixes;
    }

    /** {@code suffixes} returns the end of a node's line. */
    public static List<String> describePlan(String title, Plan plan, Function<Plan, String> suffixes) {
        PlanText text = new PlanText(plan, suffixes);
        text.lines.add(title);
        text.addNode(plan, INDENT, "");
        return text.lines;
    }

    public static String formatMeasurement(long rowCount, long nanos) {
        return String.format(Locale.ROOT, " (actual rows=%d time=%.3f ms)", rowCount, nanos / 1e6);
    }

    private void addNode(Plan node, String indent, String prefix) {
        lines.add(indent + prefix + describeNode(node) + suffixes.apply(node));
        Plans.getInputs(node).forEach(input -> addNode(input, indent + INDENT, ""));
        for (Expression expression : Plans.getExpressions(node)) {
            Expressions.forEachNode(expression, part -> {
                Plan subquery = Expressions.getSubquery(part);
                if (subquery != null) {
                    addNode(subquery, indent + INDENT, "Subquery: ");
                }
            });
        }
    }

    private String describeNode(Plan node) {
        return switch (node) {
            case Plan.TableScan scan -> "Scan on " + scan.table().name();
            case Plan.InputRelation input -> "Scan on " + input.name();
            case Plan.Values values -> "Values: " + values.rows().size() + " rows";
            case Plan.TableFunction function -> "Function " + function.name();
            case Plan.Filter filter -> "Filter: " + names.formatExpression(filter.condition());
            case Plan.SecurityBarrier _ -> "Security barrier";
            case Plan.Project _ -> "Project: " + names.formatSymbols(node.outputs());
            case Plan.Join join ->
                "Join " + join.kind() + (join.lateral() ? " LATERAL: " : ": ")
                        + names.formatExpression(join.condition());
            case Plan.Aggregate _ -> "Aggregate: " + names.formatSymbols(node.outputs());
            case Plan.Window window ->
                "Window: "
                        + names.formatSymbols(
                                window.calls().stream().map(WindowCall::symbol).toList());
            case Plan.Sort sort ->
                sort.keys().stream()
                        .map(key -> names.getName(key.symbol().id()) + (key.descending() ? " DESC" : ""))
                        .collect(Collectors.joining(", ", "Sort: ", ""));
            case Plan.Limit limit -> "Limit: " + names.formatExpression(limit.count());
            case Plan.DistinctOn distinct -> "Distinct on: " + names.formatSymbols(distinct.keys());
            case Plan.SetOperation set -> set.operator() + (set.all() ? " ALL" : "");
            case Plan.With with ->
                "With common tables "
                        + with.tables().stream().map(Plan.CommonTable::id).toList();
            case Plan.CommonTableScan scan -> "Scan on common table " + scan.id();
        };
    }
}
