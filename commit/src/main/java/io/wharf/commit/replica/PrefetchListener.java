package io.wharf.commit.replica;

import io.wharf.data.TableDefinition;
import io.wharf.table.DataFile;
import java.util.List;

/** Warms a node's caches with files that are about to be committed. It may block, and ignores tables that are not read. */
@FunctionalInterface
public interface PrefetchListener {
    void prefetchFiles(TableDefinition table, List<DataFile> files);
}
