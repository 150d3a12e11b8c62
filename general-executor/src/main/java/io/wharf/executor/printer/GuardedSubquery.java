package io.wharf.executor.printer;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Makes a subquery raise no error for the outer rows at which a boolean outer column, the guard, is FALSE. */
final class GuardedSubquery {
    private final Expression guard;
    private final Set<Symbol> outerSymbols;
    private final Set<Integer> correlatedTableIds = new HashSet<>();

    private GuardedSubquery(Expression guard, Set<Symbol> outerSymbols) {
        this.guard = guard;
        this.outerSymbols = outerSymbols;
    }

    /** The result has the rows of {@code query} where {@code guard} is TRUE, and arbitrary rows elsewhere. */
    static Plan guardQuery(Plan query, Expression guard) {
        GuardedSubquery subquery = new GuardedSubquery(guard, Plans.getFreeSymbols(query));
        return subquery.outerSymbols.isEmpty() ? subquery.guardUncorrelatedNode(query) : subquery.guardNode(query);
    }

    /** Returns whether the uncorrelated {@code query} divides or converts values above its joins, sorts and windows. */
    static boolean mayRejectOwnRows(Plan query) {
        boolean isSimple = query instanceof Plan.Project
                || (query instanceof Plan.Filter && !hasJoinCondition(query))
                || (query instanceof Plan.Aggregate aggregate
                        && aggregate.groupingSets().size() <= 1);
        return isSimple
                && Plans.getExpressions(query).stream().allMatch(Expressions::isRepeatable)
                && (Plans.getExpressions(query).stream().anyMatch(Fallibility::mayRejectInput)
                        || mayRejectOwnRows(Plans.getInputs(query).getFirst()));
    }

    /** Applies {@link Expressions#guardValue} to each outermost fallible part of {@code expression} that {@code needsGuard} accepts. */
    static Expression guardFallibleParts(Expression expression, Expression guard, Predicate<Expression> needsGuard) {
        // A comparison omits a cast to an unconstrained numeric, but only if that is its direct operand.
        boolean isWidening = expression instanceof Expression.Cast
                && !ComparisonPrinter.narrowNumeric(expression).equals(expression);
        return Fallibility.isFallibleNode(expression) && !isWidening && needsGuard.test(expression)
                ? Expressions.guardValue(expression, guard)
                : Expressions.mapOperands(expression, operand -> guardFallibleParts(operand, guard, needsGuard));
    }

    private Plan guardUncorrelatedNode(Plan node) {
        if (!mayRejectOwnRows(node)) {
            return node;
        }
        return Plans.mapExpressions(
                Plans.mapInputs(
                        node, input -> mayRejectOwnRows(input) ? guardUncorrelatedNode(input) : filterByGuard(input)),
                expression -> guardFallibleParts(expression, guard, _ -> true));
    }

    /** Removes the rows of a node that reads an outer column. An aggregate still yields one, so expressions need the guard too. */
    private Plan guardNode(Plan node) {
        if (node instanceof Plan.With with) {
            with.tables().stream()
                    .filter(table -> isCorrelated(table.query()))
                    .forEach(table -> correlatedTableIds.add(table.id()));
        }
        if (!isCorrelated(node)) {
            return node;
        }
        Set<Symbol> dependentSymbols = new HashSet<>(outerSymbols);
        // With the guard, a key of a join could read both of its inputs.
        if (!hasJoinCondition(node)) {
            Plans.getInputs(node).stream()
                    .filter(this::isCorrelated)
                    .forEach(input -> dependentSymbols.addAll(input.outputs()));
        }
        Predicate<Expression> isDependent =
                part -> !Collections.disjoint(Expressions.getReferencedSymbols(part), dependentSymbols);
        boolean checksArguments = node instanceof Plan.TableFunction || node instanceof Plan.Limit;
        Plan guarded = Plans.mapExpressions(
                Plans.mapInputs(node, this::guardNode),
                expression -> checksArguments && isDependent.test(expression)
                        ? Expressions.guardValue(expression, guard)
                        : guardFallibleParts(expression, guard, isDependent));
        if (Collections.disjoint(Plans.getReferencedSymbols(node), outerSymbols)) {
            return guarded;
        }
        return switch (guarded) {
            case Plan.Filter _, Plan.Values _ -> filterByGuard(guarded);
            case Plan.Join _ -> guarded;
            default -> Plans.mapInputs(guarded, this::filterByGuard);
        };
    }

    private Plan filterByGuard(Plan plan) {
        return plan instanceof Plan.Filter(Plan input, Expression condition)
                ? new Plan.Filter(input, Expressions.combineConjuncts(List.of(guard, condition)))
                : new Plan.Filter(plan, guard);
    }

    private boolean isCorrelated(Plan plan) {
        return !Collections.disjoint(Plans.getFreeSymbols(plan), outerSymbols)
                || Plans.containsNode(
                        plan,
                        node -> node instanceof Plan.CommonTableScan scan && correlatedTableIds.contains(scan.id()));
    }

    private static boolean hasJoinCondition(Plan node) {
        return node instanceof Plan.Join || (node instanceof Plan.Filter filter && hasJoinCondition(filter.input()));
    }
}
