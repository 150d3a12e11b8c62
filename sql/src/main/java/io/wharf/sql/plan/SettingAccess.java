package io.wharf.sql.plan;

import io.wharf.sql.function.LockFunctions;
import io.wharf.sql.function.SequenceFunctions;
import java.util.function.Predicate;

/** Finds the calls that use the session's settings, current sequence values or locks, in subqueries too. */
public enum SettingAccess {
    READ(name -> name.equals("current_setting") || SequenceFunctions.readsCurrentValue(name)),
    CHANGE(name -> name.equals("set_config") || changesCurrentValue(name) || LockFunctions.isLockFunction(name));

    @SuppressWarnings("ImmutableEnumChecker") // The predicates have no state.
    private final Predicate<String> matchesName;

    SettingAccess(Predicate<String> matchesName) {
        this.matchesName = matchesName;
    }

    public static boolean usesSettings(Expression expression) {
        return READ.occursIn(expression) || CHANGE.occursIn(expression);
    }

    /** Returns whether evaluation in batches could change the result of {@code plan}, or the locks that it takes. */
    public static boolean needsRowOrder(Plan plan) {
        return callsFunction(plan, "set_config"::equals)
                || (containsExpression(plan, node -> isCall(node, SequenceFunctions::readsCurrentValue))
                        && callsFunction(plan, SettingAccess::changesCurrentValue))
                || (Plans.containsNode(plan, Plan.Limit.class::isInstance)
                        && callsFunction(plan, LockFunctions::isLockFunction));
    }

    public static boolean readsCurrentValue(Expression expression) {
        return Expressions.anyMatch(expression, node -> evaluatesFunction(node, SequenceFunctions::readsCurrentValue));
    }

    public boolean occursIn(Plan plan) {
        return callsFunction(plan, matchesName);
    }

    public boolean occursIn(Expression expression) {
        return Expressions.anyMatch(expression, node -> evaluatesFunction(node, matchesName));
    }

    public boolean occursInNode(Plan node) {
        return Plans.getExpressions(node).stream().anyMatch(this::occursIn);
    }

    private static boolean changesCurrentValue(String name) {
        return SequenceFunctions.takesNextValue(name) || name.equals("setval");
    }

    private static boolean callsFunction(Plan plan, Predicate<String> matchesName) {
        return containsExpression(plan, node -> evaluatesFunction(node, matchesName));
    }

    private static boolean evaluatesFunction(Expression node, Predicate<String> matchesName) {
        Plan query = Expressions.getSubquery(node);
        return query != null ? callsFunction(query, matchesName) : isCall(node, matchesName);
    }

    private static boolean isCall(Expression node, Predicate<String> matchesName) {
        return node instanceof Expression.Call call
                && matchesName.test(call.function().name());
    }

    /** It does not search the subqueries of expressions. */
    private static boolean containsExpression(Plan plan, Predicate<Expression> matches) {
        return Plans.getExpressions(plan).stream().anyMatch(expression -> Expressions.anyMatch(expression, matches))
                || Plans.getInputs(plan).stream().anyMatch(input -> containsExpression(input, matches));
    }
}
