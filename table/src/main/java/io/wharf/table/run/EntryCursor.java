package io.wharf.table.run;

import java.util.Arrays;
import java.util.function.Predicate;

/** Iterates over index entries, each a key and a row id. It starts before the first. One thread at a time uses it. */
public abstract class EntryCursor {
    protected byte[] key = {};
    protected int keyLength;
    protected long rowId;

    /** Moves to the next entry, or returns false if there is none. */
    public abstract boolean advanceEntry();

    /** Returns a buffer whose first {@link #getKeyLength} bytes are the key. It is valid until the cursor moves. */
    public final byte[] getKey() {
        return key;
    }

    public final int getKeyLength() {
        return keyLength;
    }

    public final long getRowId() {
        return rowId;
    }

    public final int compareKey(byte[] other) {
        return Arrays.compareUnsigned(key, 0, keyLength, other, 0, other.length);
    }

    /** Compares by key, and then by row id. */
    public final int compareEntry(EntryCursor other) {
        int order = Arrays.compareUnsigned(key, 0, keyLength, other.key, 0, other.keyLength);
        return order != 0 ? order : Long.compare(rowId, other.rowId);
    }

    /** Returns a cursor that moves this one to the entries that {@code isRetained} accepts. */
    public final EntryCursor filterEntries(Predicate<EntryCursor> isRetained) {
        EntryCursor source = this;
        return new EntryCursor() {
            @Override
            public boolean advanceEntry() {
                while (source.advanceEntry()) {
                    if (isRetained.test(source)) {
                        shareEntry(source);
                        return true;
                    }
                }
                return false;
            }
        };
    }

    /** Makes the entry of {@code source} the current one, until that cursor moves. */
    protected final void shareEntry(EntryCursor source) {
        key = source.key;
        keyLength = source.keyLength;
        rowId = source.rowId;
    }
}
