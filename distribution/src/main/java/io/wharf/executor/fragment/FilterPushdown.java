package io.wharf.executor.fragment;

import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Moves conditions below the node that they filter, so that the rows that they remove reach no exchange. */
final class FilterPushdown {
    private FilterPushdown() {}

    /** Returns the conjuncts that must stay, over an input that applies the others. Only leakproof ones leave their query level. */
    static Plan.Filter pushConjuncts(Plan.Filter filter) {
        Plan input = filter.input();
        if (input instanceof Plan.Filter inner) {
            return pushConjuncts((Plan.Filter) Plans.addFilter(inner, List.of(filter.condition())));
        }
        List<Expression> remaining = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter.condition())) {
            Plan pushed =
                    input instanceof Plan.Join join ? pushIntoJoin(join, conjunct) : pushIntoNode(input, conjunct);
            if (pushed == null) {
                remaining.add(conjunct);
            } else {
                input = pushed;
            }
        }
        return new Plan.Filter(input, Expressions.combineConjuncts(remaining));
    }

    private static @Nullable Plan pushIntoJoin(Plan.Join join, Expression conjunct) {
        boolean filtersLeft =
                join.kind() == Plan.JoinKind.LEFT || (join.kind() == Plan.JoinKind.INNER && join.lateral());
        if (filtersLeft && Expressions.isLocalTo(conjunct, join.left())) {
            return new Plan.Join(
                    join.kind(),
                    Plans.addFilter(join.left(), List.of(conjunct)),
                    join.right(),
                    join.condition(),
                    join.lateral());
        }
        return join.kind() == Plan.JoinKind.RIGHT && Expressions.isLocalTo(conjunct, join.right())
                ? new Plan.Join(
                        join.kind(),
                        join.left(),
                        Plans.addFilter(join.right(), List.of(conjunct)),
                        join.condition(),
                        join.lateral())
                : null;
    }

    private static @Nullable Plan pushIntoNode(Plan node, Expression original) {
        Expression conjunct = node instanceof Plan.Project project
                ? Expressions.replaceColumns(original, project.indexDefinitions())
                : original;
        boolean commutes = switch (node) {
            case Plan.Project _ -> Expressions.countNodes(conjunct) == Expressions.countNodes(original);
            case Plan.SecurityBarrier _, Plan.Sort _ -> true;
            case Plan.Aggregate _, Plan.Window _, Plan.DistinctOn _ -> {
                Set<Symbol> symbols = Expressions.getReferencedSymbols(conjunct);
                yield !symbols.isEmpty()
                        && PlanFragmenter.listGroupKeys(node).containsAll(symbols)
                        && symbols.stream().allMatch(symbol -> Vectors.hasExactEquality(symbol.type()));
            }
            default -> PlanFragmenter.isUnionAll(node);
        };
        if (!commutes || !Fallibility.isLeakproof(conjunct)) {
            return null;
        }
        return Plans.mapInputs(
                node,
                input -> Plans.addFilter(
                        input,
                        List.of(
                                node instanceof Plan.SetOperation
                                        ? Expressions.replaceColumns(
                                                conjunct,
                                                ((Plan.Project) Plans.renameOutputs(input, node.outputs()))
                                                        .indexDefinitions())
                                        : conjunct)));
    }
}
