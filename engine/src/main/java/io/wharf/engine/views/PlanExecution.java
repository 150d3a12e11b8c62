package io.wharf.engine.views;

import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.WriteSplitter;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.write.Workspace;

/** Runs the plans of one refresh with the rights, the memory and the cancellation of its statement. */
public interface PlanExecution {
    ExecutionContext createContext(DatabaseSnapshot snapshot);

    /** Returns the rows of {@code plan}, which are few. */
    RowBatch readRows(Plan plan, DatabaseSnapshot snapshot);

    /** Returns {@code target} with {@code write}, whose query reads {@code source}. */
    WriteSplitter.Result runWrite(Write write, Workspace target, DatabaseSnapshot source);
}
