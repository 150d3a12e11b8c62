package io.wharf.executor.printer;

import io.wharf.data.SqlType;
import io.wharf.executor.printer.SelectBlock.Clause;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Prints conditions so that each volatile call runs for each row of its filter or join. DuckDB moves a condition to the lowest
 * relation that has the columns that it reads, such as the only row of a subquery, even if it is volatile. So each call also reads a
 * marker column that exists only at the intended position.
 */
record VolatileConditions(ExpressionPrinter expressions, Supplier<String> aliases) {
    /** Returns whether {@code condition} calls a volatile function outside its subqueries. */
    static boolean hasVolatileCall(Expression condition) {
        return Expressions.anyMatch(condition, VolatileConditions::isVolatileCall);
    }

    /**
     * Returns the conjuncts of {@code condition} that must run above the marker, or with {@code isDeferred} false the other ones. Those are
     * the conjuncts with volatile calls, and the later ones that can fail and are not equality keys.
     */
    static Expression selectConjuncts(Expression condition, boolean isDeferred) {
        List<Expression> selected = new ArrayList<>();
        boolean followsVolatileCall = false;
        for (Expression conjunct : Expressions.splitConjuncts(condition)) {
            boolean isVolatile = hasVolatileCall(conjunct);
            boolean needsGuard = followsVolatileCall && Fallibility.canFail(conjunct) && !mayBeEqualityKey(conjunct);
            if ((isVolatile || needsGuard) == isDeferred) {
                selected.add(conjunct);
            }
            followsVolatileCall |= isVolatile;
        }
        return Expressions.combineConjuncts(selected);
    }

    private static boolean mayBeEqualityKey(Expression conjunct) {
        if (!(conjunct instanceof Expression.Comparison(var operator, var left, var right))
                || !JoinLowering.EQUALITIES.contains(operator)) {
            return false;
        }
        Set<Symbol> leftSymbols = Expressions.getReferencedSymbols(left);
        Set<Symbol> rightSymbols = Expressions.getReferencedSymbols(right);
        return !leftSymbols.isEmpty() && !rightSymbols.isEmpty() && Collections.disjoint(leftSymbols, rightSymbols);
    }

    /**
     * Returns the rows of {@code block}, which prints {@code input}, that satisfy {@code condition}. The marker is volatile itself, so
     * DuckDB neither inlines it nor shares it among the outer rows of a subquery. The conjuncts that are not deferred precede it, and stay join keys.
     */
    SelectBlock printFilter(SelectBlock block, Expression condition, Plan input) {
        if (!hasVolatileCall(condition)) {
            return block.addClause(Clause.WHERE, expressions.printCondition(condition, input));
        }
        Expression otherConjuncts = selectConjuncts(condition, false);
        SelectBlock rows = otherConjuncts.equals(Expressions.TRUE) ? block : printFilter(block, otherConjuncts, input);
        String marker = aliases.get();
        Expression deferred = selectConjuncts(condition, true);
        List<Expression> conjuncts = Expressions.splitConjuncts(deferred);
        // DuckDB could move a conjunct that does not read the marker below it.
        Expression ordered = conjuncts.stream().allMatch(VolatileConditions::hasVolatileCall)
                ? deferred
                : GuardedConditions.createOrderedConjunction(conjuncts);
        return rows.finishSort()
                .addClause(Clause.SELECT, "*, random() AS " + marker)
                .addClause(Clause.WHERE, printGuardedCondition(ordered, marker + " < 2", input));
    }

    /** Prints the outer {@code join} with {@code condition}. Its calls read a marker of each input, so they run for each pair of rows. */
    SelectBlock printOuterJoin(SelectBlock left, SelectBlock right, Expression condition, Plan.Join join) {
        String leftMarker = aliases.get();
        String rightMarker = aliases.get();
        return left.addClause(Clause.SELECT, "*, 0 AS " + leftMarker)
                .addJoin(
                        join.kind() + " JOIN",
                        right.addClause(Clause.SELECT, "*, 0 AS " + rightMarker),
                        " ON " + printGuardedCondition(condition, leftMarker + " = " + rightMarker, join));
    }

    private String printGuardedCondition(Expression condition, String tautology, Plan input) {
        return expressions.printCondition(
                guardCalls(condition, expressions.wrapFragment("(" + tautology + ")", SqlType.BOOLEAN)), input);
    }

    /** Makes each volatile call in {@code value} read {@code guard}, which is always TRUE. */
    static Expression guardCalls(Expression value, Expression guard) {
        return isVolatileCall(value)
                ? Expressions.guardValue(value, guard)
                : Expressions.mapOperands(value, operand -> guardCalls(operand, guard));
    }

    private static boolean isVolatileCall(Expression value) {
        return value instanceof Expression.Call call && call.function().volatility() == Volatility.VOLATILE;
    }
}
