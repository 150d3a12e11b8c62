package io.wharf.executor.local;

import io.wharf.data.ColumnDefinition;
import io.wharf.executor.local.operator.AggregateOperator;
import io.wharf.executor.local.operator.ExistsStep;
import io.wharf.executor.local.operator.JoinStep;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.projection.ProjectionAggregate;
import io.wharf.executor.local.runtime.Membership;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Compiles {@code EXISTS} and {@code IN} filters so that either side can drive them, whichever is selective. */
record SemiJoinPlanner(Planner planner) {
    /** Returns {@code input} filtered by the prepared {@code condition}: with a join if that is an EXISTS that is correlated by an equality. */
    Operator appendFilter(Operator input, Expression condition) {
        Step.Filter filter = new Step.Filter(condition);
        if (!((condition instanceof Expression.Not not ? not.operand() : condition)
                        instanceof Expression.Exists(Plan query))
                || !(removeOutputNodes(query) instanceof Plan.Filter(Plan source, Expression where))
                || !Plans.getFreeSymbols(source).isEmpty()
                || hasSubqueryOrVolatileCall(query)) {
            return Pipeline.appendStep(input, filter);
        }
        List<Symbol> outerSymbols = List.copyOf(Plans.getFreeSymbols(query));
        List<Expression> conditions = new ArrayList<>(Expressions.splitConjuncts(where));
        Plan right = JoinConditions.addFilter(source, JoinConditions.takeConditions(conditions, outerSymbols));
        List<List<Expression>> keyPairs = conditions.stream()
                .map(conjunct -> JoinConditions.findJoinKeys(conjunct, outerSymbols, right.outputs()))
                .filter(Objects::nonNull)
                .toList();
        if (keyPairs.isEmpty()) {
            return Pipeline.appendStep(input, filter);
        }
        boolean negated = condition instanceof Expression.Not;
        Operator rightRows = planner.compilePlan(right, List.of());
        // Only the distinct values of the compared columns matter.
        List<Symbol> compared = conditions.stream()
                .flatMap(conjunct -> Expressions.getReferencedSymbols(conjunct).stream())
                .filter(right.outputs()::contains)
                .distinct()
                .toList();
        Plan.Aggregate distinct = new Plan.Aggregate(right, compared, List.of(compared), List.of());
        boolean readsTotals =
                AggregateOperator.isSupported(distinct) && ProjectionAggregate.hasTotals(distinct, rightRows);
        JoinStep join = new JoinPlanner(planner)
                .createJoinStep(
                        outerSymbols,
                        readsTotals ? distinct : right,
                        readsTotals ? planner.compilePlan(distinct, List.of()) : rightRows,
                        false,
                        conditions);
        if (!readsTotals) {
            planner.getAdvisor().addAggregate(distinct, rightRows);
        }
        return Pipeline.appendStep(
                !negated && input instanceof Pipeline outer ? addKeyHint(outer, right, keyPairs) : input,
                new ExistsStep(filter, join, negated, readsTotals));
    }

    /** Removes the nodes that do not affect whether {@code query} has a row. */
    private static Plan removeOutputNodes(Plan query) {
        return switch (query) {
            case Plan.Project project -> removeOutputNodes(project.input());
            case Plan.Limit(Plan input, Expression count, Expression.Constant offset)
            when offset.value() == null
                    && LosslessCasts.stripCasts(count) instanceof Expression.Constant(var _, Long rowCount)
                    && rowCount > 0 -> removeOutputNodes(input);
            default -> query;
        };
    }

    private static boolean hasSubqueryOrVolatileCall(Plan query) {
        return Plans.containsNode(
                query, node -> !Plans.getExpressions(node).stream().allMatch(Expressions::isRepeatable));
    }

    /** Narrows the scan of {@code outer} to the keys of a second run of {@code right}. Each of {@code keyPairs} is an outer and an inner expression. */
    private Pipeline addKeyHint(Pipeline outer, Plan right, List<List<Expression>> keyPairs) {
        List<ColumnDefinition> columns = new ArrayList<>();
        List<Plan.Assignment> keys = new ArrayList<>();
        SymbolAllocator symbols = SymbolAllocator.startAfter(right);
        for (List<Expression> pair : keyPairs) {
            ColumnDefinition column = outer.findColumn(pair.getFirst());
            if (column != null) {
                columns.add(column);
                keys.add(new Plan.Assignment(symbols.createSymbol(pair.getLast().type()), pair.getLast()));
            }
        }
        if (columns.isEmpty() || JoinLookupPlanner.readsInputRelation(right) || !Determinism.isRepeatable(right)) {
            return outer;
        }
        return planner.compileBoundedQuery(new Plan.Project(right, keys), _ -> true)
                .map(query -> new Pipeline(
                        outer.access()
                                .addKeyHint(columns, execution -> ExistsStep.findHintKeys(outer, query, execution)),
                        outer.steps()))
                .orElse(outer);
    }

    /** Replaces each IN over a table without an equality condition by EXISTS, if {@code isSelective} accepts the other {@code conditions}. */
    static List<Expression> correlateMemberships(List<Expression> conditions, Predicate<List<Expression>> isSelective) {
        List<Expression> correlated =
                conditions.stream().map(SemiJoinPlanner::correlateMembership).toList();
        return !correlated.equals(conditions)
                        && isSelective.test(
                                conditions.stream().filter(correlated::contains).toList())
                ? correlated
                : conditions;
    }

    private static Expression correlateMembership(Expression condition) {
        if (!(condition instanceof Expression.SubqueryComparison(var operator, boolean all, var operands, Plan query))
                || all
                || operator != ComparisonOperator.EQUAL
                || hasSubqueryOrVolatileCall(query)
                || !operands.stream().allMatch(Expressions::isRepeatable)) {
            return condition;
        }
        Plan source = query instanceof Plan.Project project ? project.input() : query;
        List<Expression> members = query instanceof Plan.Project
                ? Plans.getExpressions(query)
                : query.outputs().stream()
                        .<Expression>map(Expression.Column::new)
                        .toList();
        List<Expression> conjuncts = new ArrayList<>();
        if (source instanceof Plan.Filter filter) {
            conjuncts.addAll(Expressions.splitConjuncts(filter.condition()));
            source = filter.input();
        }
        if (!(source instanceof Plan.TableScan)
                || Stream.concat(operands.stream(), members.stream()).anyMatch(Fallibility::canFail)
                || conjuncts.stream()
                        .anyMatch(conjunct -> Membership.findMembership(conjunct) != null
                                || (conjunct instanceof Expression.Comparison comparison
                                        && comparison.operator() == ComparisonOperator.EQUAL))) {
            return condition;
        }
        for (int index = 0; index < operands.size(); index++) {
            conjuncts.add(new Expression.Comparison(ComparisonOperator.EQUAL, members.get(index), operands.get(index)));
        }
        return new Expression.Exists(JoinConditions.addFilter(source, conjuncts));
    }
}
