package io.wharf.optimizer.rewrite;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.ArrayList;
import java.util.List;

/** The relations of a tree of inner joins, and the conjuncts of its joins and filters in their order of evaluation. */
public record InnerJoins(List<Plan> relations, List<Expression> conjuncts) {
    /** Returns whether {@code plan} is an inner join whose inputs may be reordered, or a filter of one. */
    public static boolean isJoinTree(Plan plan) {
        return (plan instanceof Plan.Filter filter ? filter.input() : plan) instanceof Plan.Join join
                && join.kind() == Plan.JoinKind.INNER
                && !join.lateral()
                && !join.ordered();
    }

    public static InnerJoins flattenTree(Plan tree) {
        InnerJoins joins = new InnerJoins(new ArrayList<>(), new ArrayList<>());
        joins.addNode(tree);
        return joins;
    }

    private void addNode(Plan node) {
        if (isJoinTree(node)) {
            Plans.getInputs(node).forEach(this::addNode);
            conjuncts.addAll(
                    Expressions.splitConjuncts(Plans.getExpressions(node).getFirst()));
        } else {
            relations.add(node);
        }
    }
}
