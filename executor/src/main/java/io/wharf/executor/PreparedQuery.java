package io.wharf.executor;

import io.wharf.data.vector.RowStream;
import java.util.List;

/** A plan that is ready to run on any snapshot with the same schema. Thread-safe. */
public interface PreparedQuery {
    /**
     * Starts the query. The batches have exactly the plan's output types. The caller may be a virtual thread, and keeps
     * the snapshot pinned until it closes the stream. A full admission queue is error 53000.
     */
    RowStream execute(ExecutionContext context);

    /** Returns the lines that EXPLAIN prints. */
    List<String> explainPlan(ExecutionContext context);

    /** Runs the query for EXPLAIN ANALYZE, and discards its rows. */
    default QueryProfile profileRun(ExecutionContext context) {
        return new QueryProfile(explainPlan(context), QueryProfile.countRows(execute(context)));
    }
}
