package io.wharf.executor.local.operator;

import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Finds rows of a pipeline that include its first ones in a sort order. */
@FunctionalInterface
public interface TopRowSource {
    /** A source that reads the table. */
    @FunctionalInterface
    interface Search extends TopRowSource {
        /** {@code findResult} gets a lower bound of the total cost before each batch, and may return the result in its place. */
        Rows findRows(int limit, Execution execution, LongFunction<@Nullable Rows> findResult);

        @Override
        default Rows findRows(int limit, Execution execution) {
            return findRows(limit, execution, _ -> null);
        }
    }

    Rows findRows(int limit, Execution execution);
}
