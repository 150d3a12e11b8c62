package io.wharf.sql.binder;

import io.wharf.sql.plan.Expression;
import org.jspecify.annotations.Nullable;

/**
 * The part of a statement in which an expression stands, which decides the calls that it may contain.
 *
 * @param name how errors refer to the clause
 * @param aggregation receives aggregate calls; null where they are not allowed, as for the next two
 * @param mergeAction the value of {@code merge_action()}; present only in the RETURNING list of MERGE
 */
record Clause(
        String name,
        @Nullable Aggregation aggregation,
        @Nullable Windows windows,
        @Nullable SetReturningCalls setCalls,
        @Nullable Expression mergeAction) {
    static Clause of(String name) {
        return new Clause(name, null, null, null, null);
    }

    /** Returns the clause of the arguments of a window function or a window definition. */
    Clause allowOnlyAggregates(String innerName) {
        return new Clause(innerName, aggregation, null, null, mergeAction);
    }
}
