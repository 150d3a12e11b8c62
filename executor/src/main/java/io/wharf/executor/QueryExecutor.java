package io.wharf.executor;

import io.wharf.data.TableDefinition;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DataFile;
import java.util.List;

/** Runs plans on one node's resources. Thread-safe. */
public interface QueryExecutor {
    PreparedQuery prepareQuery(Plan plan);

    /** Like {@link #prepareQuery}, for a caller that reads all rows without delay, so that they may be computed far ahead. */
    default PreparedQuery prepareBulkQuery(Plan plan) {
        return prepareQuery(plan);
    }

    /** Loads what this node's queries on {@code table} are likely to need from {@code files}, before they commit. */
    void warmFiles(TableDefinition table, List<DataFile> files);
}
