package io.wharf.executor.local;

import io.wharf.executor.local.runtime.Membership;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.NullPropagation;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Classifies the conditions of a join by the inputs that they read. */
final class JoinConditions {
    private JoinConditions() {}

    /** Returns the left and the right operand if {@code condition} equates an expression over each side, otherwise null. */
    static @Nullable List<Expression> findJoinKeys(
            Expression condition, List<Symbol> leftSymbols, List<Symbol> rightSymbols) {
        if (condition instanceof Expression.Comparison comparison
                && comparison.operator() == ComparisonOperator.EQUAL) {
            List<Expression> operands = List.of(comparison.left(), comparison.right());
            for (List<Expression> keys : List.of(operands, operands.reversed())) {
                if (refersOnlyTo(keys.getFirst(), leftSymbols) && refersOnlyTo(keys.getLast(), rightSymbols)) {
                    return keys;
                }
            }
        }
        return null;
    }

    static boolean refersOnlyTo(Expression expression, List<Symbol> symbols) {
        return !isConstant(expression) && symbols.containsAll(Expressions.getReferencedSymbols(expression));
    }

    static boolean isConstant(Expression expression) {
        return Expressions.getReferencedSymbols(expression).isEmpty();
    }

    /** Removes and returns the conditions that refer to none of {@code excludedSymbols}. */
    static List<Expression> takeConditions(List<Expression> conditions, List<Symbol> excludedSymbols) {
        List<Expression> taken = conditions.stream()
                .filter(condition -> Collections.disjoint(Expressions.getReferencedSymbols(condition), excludedSymbols))
                .toList();
        conditions.removeAll(taken);
        return taken;
    }

    static Plan addFilter(Plan plan, List<Expression> filters) {
        return filters.isEmpty() ? plan : new Plan.Filter(plan, Expressions.combineConjuncts(filters));
    }

    /** Returns whether {@code condition} cannot be TRUE if all of {@code symbols} are NULL. */
    static boolean rejectsNulls(Expression condition, List<Symbol> symbols) {
        Membership membership = Membership.findMembership(condition);
        return membership == null
                ? NullPropagation.yieldsNull(condition, symbols)
                : !membership.negated()
                        && membership.operands().stream()
                                .anyMatch(operand -> NullPropagation.yieldsNull(operand, symbols));
    }
}
