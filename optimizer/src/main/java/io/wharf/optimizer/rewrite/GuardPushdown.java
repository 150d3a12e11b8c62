package io.wharf.optimizer.rewrite;

import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Applies the conditions that cannot fail below the nodes that read a computed column, which therefore cannot move up. */
final class GuardPushdown {
    private GuardPushdown() {}

    static Plan rewritePlan(Plan plan) {
        return Plans.rewrite(plan, node -> node instanceof Plan.Filter filter ? rewriteFilter(filter) : node);
    }

    private static Plan rewriteFilter(Plan.Filter filter) {
        Plan input = filter.input();
        List<Expression> remaining = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter.condition())) {
            if (input instanceof Plan.Join join && filtersLateralInput(join, conjunct) && isTotal(conjunct)) {
                // This conjunct moves, since a copy of a subquery would define its symbols twice.
                input = replaceLeft(join, new Plan.Filter(join.left(), conjunct));
            } else {
                input = copyGuard(input, conjunct);
                remaining.add(conjunct);
            }
        }
        return input.equals(filter.input()) ? filter : new Plan.Filter(input, Expressions.combineConjuncts(remaining));
    }

    /** Returns whether {@code condition}, with its subqueries, is deterministic and cannot fail. */
    private static boolean isTotal(Expression condition) {
        return Determinism.isRepeatable(condition)
                && !Fallibility.canQueryFail(new Plan.Values(List.of(), List.of(List.of(condition))));
    }

    /** Returns {@code plan}, possibly without some rows for which {@code guard} is not TRUE. */
    private static Plan copyGuard(Plan plan, Expression guard) {
        if (!isCopyable(guard, plan)) {
            return plan;
        }
        Set<Symbol> symbols = Expressions.getReferencedSymbols(guard);
        // A guard could tell apart values that are grouped as equal, such as 1.0 and 1.00.
        boolean readsExactKeys = symbols.stream().allMatch(symbol -> Vectors.hasExactEquality(symbol.type()));
        return switch (plan) {
            case Plan.Project project
            when Plans.getExpressions(project).stream().allMatch(Determinism::isRepeatable) -> {
                Expression inlined = Expressions.replaceColumns(guard, EvaluationBarriers.indexDefinitions(project));
                Plan input = copyGuard(project.input(), inlined);
                boolean needsGuard = isCopyable(inlined, input)
                        && Plans.getExpressions(project).stream().anyMatch(Expressions::mayRejectInput);
                yield new Plan.Project(needsGuard ? new Plan.Filter(input, inlined) : input, project.assignments());
            }
            case Plan.Filter filter
            when Determinism.isRepeatable(filter.condition()) ->
                new Plan.Filter(copyGuard(filter.input(), guard), filter.condition());
            case Plan.Sort sort -> new Plan.Sort(copyGuard(sort.input(), guard), sort.keys());
            case Plan.Aggregate aggregate
            when readsExactKeys && aggregate.groupingSets().stream().allMatch(keys -> keys.containsAll(symbols)) ->
                Plans.mapInputs(aggregate, input -> copyGuard(input, guard));
            case Plan.SetOperation set
            when readsExactKeys && set.operator() == Plan.SetOperator.UNION ->
                Plans.mapInputs(
                        set, branch -> copyGuard(branch, renameColumns(guard, set.outputs(), branch.outputs())));
            case Plan.Join join -> {
                boolean isInner = join.kind() == Plan.JoinKind.INNER;
                Plan left = isInner || join.kind() == Plan.JoinKind.LEFT ? copyGuard(join.left(), guard) : join.left();
                Plan right =
                        isInner || join.kind() == Plan.JoinKind.RIGHT ? copyGuard(join.right(), guard) : join.right();
                yield new Plan.Join(join.kind(), left, right, join.condition(), join.lateral(), join.ordered());
            }
            default -> plan;
        };
    }

    private static boolean isCopyable(Expression guard, Plan input) {
        return EvaluationBarriers.isLocalTo(guard, input)
                && !Expressions.getReferencedSymbols(guard).isEmpty()
                && EvaluationBarriers.countNodes(guard) <= LateProjections.MAX_DEFERRED_NODE_COUNT
                && !Fallibility.canFail(guard)
                && Fallibility.isTotalGivenConstants(guard, new HashSet<>());
    }

    private static boolean filtersLateralInput(Plan.Join join, Expression condition) {
        return join.lateral()
                && (join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.LEFT)
                && join.left().outputs().containsAll(Expressions.getReferencedSymbols(condition));
    }

    private static Plan replaceLeft(Plan.Join join, Plan left) {
        return new Plan.Join(join.kind(), left, join.right(), join.condition(), join.lateral(), join.ordered());
    }

    private static Expression renameColumns(Expression guard, List<Symbol> oldSymbols, List<Symbol> newSymbols) {
        Map<Symbol, Expression> columns = new HashMap<>();
        for (int index = 0; index < oldSymbols.size(); index++) {
            columns.put(oldSymbols.get(index), new Expression.Column(newSymbols.get(index)));
        }
        return Expressions.replaceColumns(guard, columns);
    }
}
