package io.wharf.executor.local.summary;

import com.google.common.primitives.Ints;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.vector.GroupTable;
import java.util.List;
import java.util.concurrent.locks.StampedLock;

/** An append-only {@link GroupTable} that the versions of a summary share, so that a copy hashes no key. Thread-safe. */
final class KeyDictionary {
    private static final int HASH_BYTES_PER_KEY = 32;

    private final GroupTable table;
    private final StampedLock lock = new StampedLock();
    private volatile RowBatch keys;

    /** Whether the last batch had no new key. The next one is then searched under the read lock, in parallel with others. */
    private volatile boolean searchesFirst;

    KeyDictionary(List<SqlType> keyTypes) {
        table = new GroupTable(keyTypes);
        keys = table.getKeys();
    }

    /** Returns the id of each row of {@code rows}. */
    int[] addKeys(RowBatch rows) {
        int[] knownIds = searchesFirst ? findKeys(rows) : null;
        if (knownIds != null && !Ints.contains(knownIds, GroupTable.ABSENT)) {
            return knownIds;
        }
        long stamp = lock.writeLock();
        try {
            int[] ids = table.addGroups(rows);
            searchesFirst = table.getGroupCount() == keys.rowCount();
            if (!searchesFirst) {
                keys = table.getKeys();
            }
            return ids;
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    /** Returns the id of each row of {@code rows}, or {@link GroupTable#ABSENT}. */
    int[] findKeys(RowBatch rows) {
        long stamp = lock.readLock();
        try {
            return table.findGroups(rows);
        } finally {
            lock.unlockRead(stamp);
        }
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
