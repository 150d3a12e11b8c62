package io.wharf.executor.local.summary;

import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.vector.GroupTable;
import java.util.List;

/** An append-only {@link GroupTable} that the versions of a summary share, so that a copy hashes no key. Thread-safe. */
final class KeyDictionary {
    private static final int HASH_BYTES_PER_KEY = 32;

    private final GroupTable table;
    private volatile RowBatch keys;

    KeyDictionary(List<SqlType> keyTypes) {
        table = new GroupTable(keyTypes);
        keys = table.getKeys();
    }

    /** Returns the id of each row of {@code rows}. */
    synchronized int[] addKeys(RowBatch rows) {
        int[] ids = table.addGroups(rows);
        if (table.getGroupCount() != keys.rowCount()) {
            keys = table.getKeys();
        }
        return ids;
    }

    /** Returns the keys by id, those of other versions included. */
    RowBatch getKeys() {
        return keys;
    }

    /** Returns whether a version with {@code liveKeyCount} keys should move to a new dictionary. */
    boolean needsCompaction(int liveKeyCount) {
        return keys.rowCount() > 2 * liveKeyCount + 64;
    }

    long getSizeBytes() {
        RowBatch current = keys;
        return current.getSizeBytes() + (long) HASH_BYTES_PER_KEY * (current.rowCount() + 16);
    }
}
