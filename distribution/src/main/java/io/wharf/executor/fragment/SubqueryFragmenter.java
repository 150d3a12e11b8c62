package io.wharf.executor.fragment;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.wharf.common.WharfException;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Gives each task the rows that the subqueries of one node read for its outer rows. A filter that equates a column with an outer value
 * needs only the partition of that value, whatever the subquery computes above it. All other inputs are broadcast.
 */
final class SubqueryFragmenter {
    private final PlanFragmenter fragmenter;
    private final ExchangePlanner exchanges;
    private final Set<Symbol> requiredOuterSymbols;

    /** The inputs of subqueries that are partitioned like {@link #outer}, which therefore cannot move again. */
    private final List<Fragment> alignedInputs = new ArrayList<>();

    private Fragment outer;

    SubqueryFragmenter(
            PlanFragmenter fragmenter, ExchangePlanner exchanges, Fragment outer, Set<Symbol> requiredOuterSymbols) {
        this.fragmenter = fragmenter;
        this.exchanges = exchanges;
        this.outer = outer;
        this.requiredOuterSymbols = requiredOuterSymbols;
    }

    /** Returns the fragment of the node that {@code nodeFactory} builds over the outer rows, from rewritten subqueries. */
    Fragment createFragment(UnaryOperator<Plan> nodeFactory) {
        Fragment result = outer.withPlan(nodeFactory.apply(outer.plan()));
        for (Fragment input : alignedInputs) {
            result = result.combineWith(input, result.plan());
        }
        return result.isDivided() ? result : exchanges.measurePlan(result.plan());
    }

    Plan rewriteExpressions(Plan node) {
        return node instanceof Plan.Filter filter
                ? new Plan.Filter(
                        filter.input(),
                        Expressions.combineConjuncts(Expressions.splitConjuncts(filter.condition()).stream()
                                .map(this::rewriteConjunct)
                                .toList()))
                : Plans.mapExpressions(node, this::rewriteExpression);
    }

    Expression rewriteExpression(Expression original) {
        Expression expression = Expressions.mapOperands(original, this::rewriteExpression);
        Plan query = Expressions.getSubquery(expression);
        if (query == null || exchanges.isReplicable(query)) {
            return expression;
        } else if (!Plans.getFreeSymbols(query).isEmpty()) {
            List<Symbol> outputs = expression instanceof Expression.Exists ? List.of() : query.outputs();
            Plan rewritten = rewriteQuery(query, Set.copyOf(outputs));
            return Expressions.mapSubquery(
                    expression, _ -> outputs.isEmpty() ? rewritten : Plans.selectOutputs(rewritten, outputs));
        } else if (!outer.isDivided()) {
            // On one node, EXISTS ends at its first row.
            return expression instanceof Expression.Exists
                    ? expression
                    : Expressions.mapSubquery(expression, fragmenter::gatherQuery);
        } else if (expression instanceof Expression.SubqueryComparison) {
            return Expressions.mapSubquery(
                    expression,
                    _ -> Plans.selectOutputs(broadcastQuery(query, Set.copyOf(query.outputs())), query.outputs()));
        }
        Symbol value = fragmenter.createSymbol(expression.type());
        Plan row = new Plan.Project(
                new Plan.Values(List.of(), List.of(List.of())), List.of(new Plan.Assignment(value, expression)));
        return new Expression.ScalarSubquery(expression.type(), broadcastQuery(row, Set.of(value)));
    }

    /** Returns a plan that yields, for each outer row of a task, the {@code required} outputs of {@code original}. */
    Plan rewriteQuery(Plan original, Set<Symbol> required) {
        if (!outer.isDivided() || exchanges.isReplicable(original)) {
            return original;
        } else if (Plans.getFreeSymbols(original).isEmpty() && !PlanFragmenter.isSorted(original)) {
            return broadcastQuery(original, required);
        } else if (original instanceof Plan.With
                || Plans.getFreeSymbols(original).isEmpty()) {
            throw WharfException.createUnsupported(
                    "distributing a WITH query or a sorted input inside a correlated subquery");
        }
        Plan node = PlanFragmenter.pruneAssignments(original, required);
        Set<Symbol> inputs = PlanFragmenter.findRequiredInputs(node, required);
        Plan rewritten = node instanceof Plan.Filter filter
                        && Plans.getFreeSymbols(filter.input()).isEmpty()
                        && !PlanFragmenter.isSorted(filter)
                ? rewriteCorrelatedFilter(filter, required)
                : Plans.mapInputs(
                        node,
                        input -> node instanceof Plan.SetOperation
                                ? Plans.selectOutputs(rewriteQuery(input, inputs), input.outputs())
                                : rewriteQuery(input, inputs));
        return Plans.mapExpressions(rewritten, this::rewriteExpression);
    }

    /** In a conjunct, NULL acts as FALSE, so IN does not need the NULLs of other partitions. */
    private Expression rewriteConjunct(Expression conjunct) {
        if (outer.isDivided()
                && conjunct
                        instanceof Expression.SubqueryComparison(var operator, boolean all, var operands, Plan query)
                && operator == ComparisonOperator.EQUAL
                && !all
                && operands.stream().allMatch(Expressions::isRepeatable)
                && Plans.getFreeSymbols(query).isEmpty()) {
            List<Expression> equalities = Streams.<Expression, Symbol, Expression>zip(
                            operands.stream(),
                            query.outputs().stream(),
                            (operand, output) ->
                                    new Expression.Comparison(operator, operand, new Expression.Column(output)))
                    .toList();
            Plan rows = alignQuery(query, equalities, Set.copyOf(query.outputs()));
            return new Expression.SubqueryComparison(
                    operator, false, operands, Plans.selectOutputs(rows, query.outputs()));
        }
        return rewriteExpression(conjunct);
    }

    private Plan rewriteCorrelatedFilter(Plan.Filter filter, Set<Symbol> required) {
        List<Expression> correlated = new ArrayList<>(Expressions.splitConjuncts(filter.condition()));
        List<Expression> local = correlated.stream()
                .filter(conjunct -> Expressions.isLocalTo(conjunct, filter.input()))
                .toList();
        correlated.removeAll(local);
        Set<Symbol> inputs =
                Sets.union(required, Expressions.getReferencedSymbols(Expressions.combineConjuncts(correlated)));
        return Plans.addFilter(alignQuery(Plans.addFilter(filter.input(), local), correlated, inputs), correlated);
    }

    private Plan alignQuery(Plan query, List<Expression> conjuncts, Set<Symbol> required) {
        List<JoinKey> keys = JoinKey.findKeys(conjuncts, outer.plan(), query);
        ExchangePlanner.AlignedInputs inputs = exchanges.alignInputs(
                outer,
                fragmenter.fragmentNode(query, required),
                alignedInputs.isEmpty() ? keys : JoinKey.matchPartitionKeys(keys, outer),
                true,
                Sets.union(required, requiredOuterSymbols));
        outer = inputs.probe();
        if (inputs.build().isDivided()) {
            alignedInputs.add(inputs.build());
        }
        return inputs.build().plan();
    }

    private Plan broadcastQuery(Plan query, Set<Symbol> required) {
        return exchanges
                .broadcastRows(fragmenter.fragmentNode(query, required), required)
                .plan();
    }
}
