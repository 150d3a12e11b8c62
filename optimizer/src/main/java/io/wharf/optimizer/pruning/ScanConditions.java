package io.wharf.optimizer.pruning;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Finds, for each table scan of a plan, the conditions that a row must satisfy to affect the result. */
public final class ScanConditions {
    private final IdentityHashMap<Plan.TableScan, Expression> conditions = new IdentityHashMap<>();

    public ScanConditions(Plan plan) {
        visitNode(plan, List.of());
    }

    /** Returns a condition on the columns of {@code scan}, a node of the plan. It may also name other symbols. */
    public Expression getCondition(Plan.TableScan scan) {
        return Objects.requireNonNull(conditions.get(scan));
    }

    private void visitNode(Plan plan, List<Expression> conjuncts) {
        for (Expression expression : Plans.getExpressions(plan)) {
            Expressions.forEachNode(expression, node -> {
                Plan subquery = Expressions.getSubquery(node);
                if (subquery != null) {
                    visitNode(subquery, List.of());
                }
            });
        }
        switch (plan) {
            case Plan.TableScan scan ->
                conditions.merge(
                        scan,
                        Expressions.combineConjuncts(conjuncts),
                        (first, second) -> new Expression.Or(List.of(first, second)));
            case Plan.Filter filter -> visitNode(filter.input(), addConjuncts(conjuncts, filter.condition()));
            case Plan.Project project -> visitNode(project.input(), pushThroughProject(project, conjuncts));
            case Plan.Sort sort -> visitNode(sort.input(), conjuncts);
            case Plan.Join join -> visitJoin(join, conjuncts);
            case Plan.Aggregate aggregate
            when aggregate.groupingSets().size() == 1 && !aggregate.keys().isEmpty() ->
                visitNode(aggregate.input(), conjuncts);
            case Plan.With with -> {
                with.tables().forEach(table -> visitNode(table.query(), List.of()));
                visitNode(with.input(), conjuncts);
            }
            default -> Plans.getInputs(plan).forEach(input -> visitNode(input, List.of()));
        }
    }

    /** A condition above the join restricts a side that is never NULL-extended, and ON one that is not preserved. */
    private void visitJoin(Plan.Join join, List<Expression> conjuncts) {
        List<Expression> onConjuncts = Expressions.splitConjuncts(join.condition());
        List<Expression> all = addConjuncts(conjuncts, join.condition());
        visitNode(
                join.left(),
                switch (join.kind()) {
                    case INNER -> all;
                    case LEFT -> conjuncts;
                    case RIGHT -> onConjuncts;
                    case FULL -> List.of();
                });
        visitNode(
                join.right(),
                switch (join.kind()) {
                    case INNER -> all;
                    case LEFT -> onConjuncts;
                    case RIGHT -> conjuncts;
                    case FULL -> List.of();
                });
    }

    private static List<Expression> pushThroughProject(Plan.Project project, List<Expression> conjuncts) {
        Map<Symbol, Expression> renames = new HashMap<>();
        for (Plan.Assignment assignment : project.assignments()) {
            if (assignment.expression() instanceof Expression.Column column
                    && !column.symbol().equals(assignment.symbol())) {
                renames.put(assignment.symbol(), column);
            }
        }
        return conjuncts.stream()
                .map(conjunct -> Expressions.replaceColumns(conjunct, renames))
                .toList();
    }

    private static List<Expression> addConjuncts(List<Expression> conjuncts, Expression condition) {
        return Stream.concat(conjuncts.stream(), Expressions.splitConjuncts(condition).stream())
                .toList();
    }
}
