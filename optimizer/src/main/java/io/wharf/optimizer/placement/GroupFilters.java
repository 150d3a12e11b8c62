package io.wharf.optimizer.placement;

import com.google.common.collect.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.WindowCall;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/** Moves a view's filter on the keys of a grouping or a window below that node, which then computes no hidden group. */
final class GroupFilters {
    private GroupFilters() {}

    /** Returns a plan with the rows of {@code plan}. Its filter moves as a whole, so the conjuncts keep their order. */
    static Plan lowerFilter(Plan plan) {
        return switch (plan) {
            case Plan.SecurityBarrier _, Plan.Project _ -> Plans.mapInputs(plan, GroupFilters::lowerFilter);
            case Plan.Filter(Plan input, Expression condition)
            when Expressions.isLocalTo(condition, input)
                    && !Expressions.getReferencedSymbols(condition).isEmpty()
                    && Fallibility.isLeakproofGivenConstants(condition, new HashSet<>()) ->
                insertFilter(input, condition);
            default -> plan;
        };
    }

    private static Plan insertFilter(Plan node, Expression condition) {
        if (!canPassNode(node, condition)) {
            return new Plan.Filter(node, condition);
        }
        Expression inputCondition = node instanceof Plan.Project project
                ? Expressions.replaceColumns(condition, project.indexDefinitions())
                : condition;
        return Plans.mapInputs(node, input -> insertFilter(input, inputCondition));
    }

    private static boolean canPassNode(Plan node, Expression condition) {
        return switch (node) {
            // Below the fence of another view, the condition could select one of that view's hidden rows.
            case Plan.SecurityBarrier _ -> !BarrierFences.mayHideRows(node);
            case Plan.Project project -> {
                Map<Symbol, Expression> definitions = project.indexDefinitions();
                yield !Plans.isVolatile(project)
                        && Expressions.getReferencedSymbols(condition).stream()
                                .allMatch(symbol -> definitions.get(symbol) instanceof Expression.Column column
                                        && project.input().outputs().contains(column.symbol()));
            }
            case Plan.Aggregate aggregate -> PredicatePlacement.readsOnlyKeys(condition, aggregate.groupingSets());
            case Plan.Window window -> {
                List<List<Symbol>> partitionKeys = Lists.transform(window.calls(), WindowCall::partitionBy);
                yield PredicatePlacement.readsOnlyKeys(condition, partitionKeys);
            }
            default -> false;
        };
    }
}
