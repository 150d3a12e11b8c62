package io.wharf.sql.plan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Moves subplans to where their values are used, so that a {@link KeyPath} finds them. */
public final class PlanInliner {
    private PlanInliner() {}

    /** Inlines the deterministic common tables that are not recursive, and turns a joined single row into scalar subqueries. */
    public static Plan inlineSubplans(Plan plan) {
        return Plans.rewrite(Plans.rewrite(plan, PlanInliner::inlineCommonTables), PlanInliner::inlineSingleRow);
    }

    private static Plan inlineCommonTables(Plan node) {
        if (!(node instanceof Plan.With with)
                || with.tables().stream()
                        .anyMatch(table -> table.recursive() || !Determinism.isDeterministic(table.query()))) {
            return node;
        }
        Plan body = with.input();
        for (Plan.CommonTable table : with.tables().reversed()) {
            body = Plans.rewrite(
                    body,
                    part -> part instanceof Plan.CommonTableScan scan && scan.id() == table.id()
                            ? Plans.renameOutputs(table.query(), scan.outputs())
                            : part);
        }
        return body;
    }

    private static Plan inlineSingleRow(Plan node) {
        if (node instanceof Plan.Join join
                && join.kind() == Plan.JoinKind.INNER
                && !join.lateral()
                && isSingleRow(join.right())
                && Determinism.isDeterministic(join.right())) {
            Plan extended = Plans.appendOutputs(
                    join.left(),
                    join.right().outputs().stream()
                            .map(symbol -> new Plan.Assignment(
                                    symbol,
                                    new Expression.ScalarSubquery(
                                            symbol.type(), Plans.selectOutputs(join.right(), List.of(symbol)))))
                            .toList());
            return join.condition().equals(Expressions.TRUE)
                    ? extended
                    : inlineSingleRow(new Plan.Filter(extended, join.condition()));
        }
        if (node instanceof Plan.Filter(Plan.Project project, Expression condition)
                && !Expressions.anyMatch(condition, part -> Expressions.getSubquery(part) != null)) {
            Map<Symbol, Expression> subqueries = new HashMap<>();
            for (Plan.Assignment assignment : project.assignments()) {
                if (assignment.expression() instanceof Expression.ScalarSubquery subquery
                        && subquery.query().outputs().contains(assignment.symbol())) {
                    subqueries.put(assignment.symbol(), subquery);
                }
            }
            return new Plan.Filter(project, Expressions.replaceColumns(condition, subqueries));
        }
        return node;
    }

    private static boolean isSingleRow(Plan plan) {
        return (plan instanceof Plan.Project || plan instanceof Plan.SecurityBarrier)
                ? isSingleRow(Plans.getInputs(plan).getFirst())
                : plan instanceof Plan.Aggregate && Plans.hasAtMostOneRow(plan);
    }
}
