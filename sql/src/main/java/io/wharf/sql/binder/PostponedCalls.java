package io.wharf.sql.binder;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SettingAccess;
import io.wharf.sql.plan.Symbol;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The items of a select list that are evaluated after its ORDER BY and DISTINCT ON, as in PostgreSQL: those that change the session,
 * such as {@code nextval}, and with them those that read a current sequence value.
 */
record PostponedCalls(Plan.Project selectList, List<Plan.Assignment> postponed) {
    /** Returns null if {@code selectList} postpones nothing. {@code keys}, those of ORDER BY and DISTINCT ON, are never postponed. */
    static @Nullable PostponedCalls findCalls(Plan.Project selectList, Set<Symbol> keys) {
        if (!SettingAccess.CHANGE.occursInNode(selectList)) {
            return null;
        }
        List<Plan.Assignment> postponed = selectList.assignments().stream()
                .filter(assignment -> !keys.contains(assignment.symbol())
                        && (SettingAccess.CHANGE.occursIn(assignment.expression())
                                || SettingAccess.readsCurrentValue(assignment.expression())))
                .toList();
        return postponed.isEmpty() ? null : new PostponedCalls(selectList, postponed);
    }

    /** Returns the other items, and the operands of the postponed ones. */
    Plan buildSortInput() {
        Plan input = selectList.input();
        Set<Plan.Assignment> assignments = new LinkedHashSet<>(selectList.assignments());
        postponed.forEach(assignments::remove);
        Set<Symbol> operands = Plans.getReferencedSymbols(new Plan.Project(input, postponed));
        assignments.addAll(Plans.passSymbols(
                input.outputs().stream().filter(operands::contains).toList()));
        return new Plan.Project(input, List.copyOf(assignments));
    }

    /** Returns the whole select list over {@code sorted}, which has the outputs of {@link #buildSortInput}. */
    Plan buildOutput(Plan sorted) {
        return new Plan.Project(
                sorted,
                selectList.assignments().stream()
                        .map(assignment -> postponed.contains(assignment)
                                ? assignment
                                : new Plan.Assignment(assignment.symbol(), new Expression.Column(assignment.symbol())))
                        .toList());
    }
}
