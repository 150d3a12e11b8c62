package io.wharf.executor.local;

import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns bounds that come from a joined single row, such as a common table of parameters, into conditions on one table. */
record SingleRowInliner(Planner planner) {
    /** Replaces the columns of each single-row input by their values in its inequalities with other inputs, and returns those inputs. */
    List<Plan> inlineRows(List<Plan> inputs, List<Expression> conditions) {
        List<Plan> inlinedInputs = new ArrayList<>();
        for (Plan input : inputs) {
            Predicate<Expression> isJoinComparison = condition -> condition instanceof Expression.Comparison
                    && Expressions.isRepeatable(condition)
                    && !Fallibility.mayRejectInput(condition)
                    && !JoinConditions.refersOnlyTo(condition, input.outputs())
                    && !Collections.disjoint(Expressions.getReferencedSymbols(condition), input.outputs());
            Map<Symbol, Expression> values = findSingleRow(input);
            if (values != null
                    && conditions.stream()
                            .anyMatch(condition -> isJoinComparison.test(condition)
                                    && ((Expression.Comparison) condition).operator() != ComparisonOperator.EQUAL)) {
                conditions.replaceAll(condition ->
                        isJoinComparison.test(condition) ? Expressions.replaceColumns(condition, values) : condition);
                inlinedInputs.add(input);
            }
        }
        return inlinedInputs;
    }

    /** If {@code input} has at most one row, returns the value of each output as an expression that reads no column of the join. */
    private @Nullable Map<Symbol, Expression> findSingleRow(Plan input) {
        List<Expression> row = switch (input) {
            case Plan.Values values
            when values.rows().size() == 1
                    && values.rows().getFirst().stream().allMatch(SingleRowInliner::isInlinable) ->
                values.rows().getFirst();
            case Plan.Project project
            when Plans.getExpressions(project).stream().allMatch(SingleRowInliner::isInlinable) ->
                projectSingleRow(project.input(), Plans.getExpressions(project));
            case Plan.CommonTableScan scan -> {
                Plan query = planner.getCommonTableQuery(scan);
                yield projectSingleRow(
                        query,
                        query.outputs().stream()
                                .<Expression>map(Expression.Column::new)
                                .toList());
            }
            case Plan.Aggregate _
            when Plans.hasAtMostOneRow(input)
                    && Plans.getFreeSymbols(input).isEmpty()
                    && !Plans.containsNode(input, node -> node instanceof Plan.Join || Determinism.isArbitrary(node)) ->
                input.outputs().stream()
                        .<Expression>map(symbol -> new Expression.ScalarSubquery(
                                symbol.type(), Plans.selectOutputs(input, List.of(symbol))))
                        .toList();
            default -> null;
        };
        return row == null
                ? null
                : IntStream.range(0, row.size())
                        .boxed()
                        .collect(Collectors.toMap(input.outputs()::get, row::get, (first, _) -> first));
    }

    private @Nullable List<Expression> projectSingleRow(Plan input, List<Expression> expressions) {
        Map<Symbol, Expression> values = findSingleRow(input);
        return values == null
                ? null
                : expressions.stream()
                        .map(expression -> Expressions.replaceColumns(expression, values))
                        .toList();
    }

    /** An expression with several column references could grow exponentially in nested projections. */
    private static boolean isInlinable(Expression expression) {
        List<Expression> nodes = new ArrayList<>();
        Expressions.forEachNode(expression, nodes::add);
        return Expressions.isRepeatable(expression)
                && nodes.stream().filter(Expression.Column.class::isInstance).count() <= 1;
    }
}
