package io.wharf.executor;

import io.wharf.data.vector.RowStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A way to run a plan that suits only some snapshots and parameters. Each method is that of {@link PreparedQuery}, but
 * returns null, without any effect, if this way does not suit its context. Thread-safe.
 */
public interface PhysicalPlan {
    @Nullable
    RowStream tryExecute(ExecutionContext context);

    @Nullable
    List<String> tryExplain(ExecutionContext context);

    @Nullable
    QueryProfile tryProfile(ExecutionContext context);

    /** Returns lines for EXPLAIN that say why this way does not use the projections of the plan's tables, if it does not suit {@code context}. */
    default List<String> explainRefusal(ExecutionContext context) {
        return List.of();
    }

    /** Returns the definitions of the projections that would have served earlier, costly runs. */
    default List<String> listMissingProjections() {
        return List.of();
    }

    /** Returns whether a rollup or a projection has the columns of an aggregate of the plan. The costs of earlier runs then predict nothing. */
    default boolean hasPrecomputedTotals(ExecutionContext context) {
        return false;
    }
}
