package io.wharf.executor.local.operator;

import io.wharf.data.SessionContext;
import io.wharf.executor.local.runtime.Rows;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The state, for all groups, of an aggregate call that has no {@link Accumulator}. */
interface CallState {
    @FunctionalInterface
    interface Factory {
        /** If {@code isUnlimited}, only the memory budget limits the state. */
        CallState createState(boolean isUnlimited);
    }

    void addRows(int[] groupIds, Rows rows);

    /** Returns the result of a group by its id. */
    IntFunction<@Nullable Object> prepareResults(int groupCount, SessionContext session);
}
