package io.wharf.executor;

import io.wharf.sql.command.Write;
import io.wharf.table.write.Workspace;
import java.util.Optional;
import java.util.function.LongConsumer;

/** Divides large writes among the nodes of a group. */
public interface WriteSplitter {
    /** The workspace with the changes of a statement, and the number of rows that it changed. */
    record Result(Workspace workspace, long rowCount) {}

    /** One execution of a write in several parts. */
    interface SplitWrite {
        /** Returns the line that EXPLAIN prints. */
        String getDescription();

        /** {@code workspace} has the snapshot that the write was split for. {@code progress} receives row counts. */
        Result runParts(Workspace workspace, LongConsumer progress);
    }

    /** Returns empty if {@code write} should run as one query on this node. */
    Optional<SplitWrite> splitWrite(Write write, ExecutionContext context);
}
