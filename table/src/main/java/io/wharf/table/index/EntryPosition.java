package io.wharf.table.index;

import io.wharf.table.proto.IndexPart;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.run.KeySpan;
import java.util.Arrays;

/** A bound in the order of index entries. The entry with {@code key} and {@code rowId} is the first one after it. */
@SuppressWarnings("ArrayRecordComponent") // Positions are compared only with compareTo.
public record EntryPosition(byte[] key, long rowId) implements Comparable<EntryPosition> {
    public static final EntryPosition START = new EntryPosition(KeySpan.ALL.start(), 0);
    public static final EntryPosition END = new EntryPosition(KeySpan.ALL.end(), 0);

    static EntryPosition createAfter(IndexPart part) {
        return new EntryPosition(part.getLastKey().toByteArray(), part.getLastRowId() + part.getRowIdOffset() + 1);
    }

    boolean precedesEntry(EntryCursor entry) {
        int order = entry.compareKey(key);
        return order > 0 || (order == 0 && entry.getRowId() >= rowId);
    }

    @Override
    public int compareTo(EntryPosition other) {
        int order = Arrays.compareUnsigned(key, other.key);
        return order != 0 ? order : Long.compare(rowId, other.rowId);
    }
}
