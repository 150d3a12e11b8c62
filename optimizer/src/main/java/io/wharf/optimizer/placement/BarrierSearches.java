package io.wharf.optimizer.placement;

import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.List;
import java.util.function.Predicate;

/** Copies the comparisons of a column with literals or parameters to the scans below barriers, so that they search keys and indexes below a fence. */
final class BarrierSearches {
    private BarrierSearches() {}

    /** {@code acceptsSearches} selects the barriers. The conditions of those must not fail on any row. */
    static Plan copySearches(Plan plan, Predicate<Plan> acceptsSearches) {
        return Plans.rewrite(plan, node -> {
            if (!(node instanceof Plan.Filter(Plan input, Expression condition)) || !BarrierFences.mayHideRows(input)) {
                return node;
            }
            for (Expression conjunct : Expressions.splitConjuncts(condition)) {
                input = copySearch(input, conjunct, acceptsSearches);
            }
            return new Plan.Filter(input, condition);
        });
    }

    private static Plan copySearch(Plan node, Expression conjunct, Predicate<Plan> acceptsSearches) {
        if (!isSearch(conjunct) || !node.outputs().containsAll(Expressions.getReferencedSymbols(conjunct))) {
            return node;
        }
        return switch (node) {
            case Plan.TableScan _ -> new Plan.Filter(node, conjunct);
            case Plan.SecurityBarrier _ when !acceptsSearches.test(node) -> node;
            case Plan.Project project ->
                Plans.mapInputs(
                        node,
                        input -> copySearch(
                                input,
                                Expressions.replaceColumns(conjunct, project.indexDefinitions()),
                                acceptsSearches));
            // A search rejects NULL, so it also removes the rows that an outer join pads because of the copy.
            case Plan.Filter _, Plan.Join _, Plan.SecurityBarrier _ ->
                Plans.mapInputs(node, input -> copySearch(input, conjunct, acceptsSearches));
            default -> node;
        };
    }

    private static boolean isSearch(Expression conjunct) {
        if (!(conjunct instanceof Expression.InList
                || (conjunct instanceof Expression.Comparison comparison
                        && comparison.operator() != ComparisonOperator.DISTINCT
                        && comparison.operator() != ComparisonOperator.NOT_DISTINCT))) {
            return false;
        }
        List<Expression> operands = Expressions.getOperands(conjunct).stream()
                .map(LosslessCasts::stripCasts)
                .toList();
        return operands.getFirst() instanceof Expression.Column
                && operands.stream()
                        .skip(1)
                        .allMatch(operand ->
                                operand instanceof Expression.Constant || operand instanceof Expression.Parameter);
    }
}
