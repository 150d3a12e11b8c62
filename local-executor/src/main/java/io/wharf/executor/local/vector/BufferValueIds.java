package io.wharf.executor.local.vector;

import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ValueIds} of one column of an append-only buffer. They are stored once queries have computed as many ids as are
 * missing, so a column that is seldom read costs nothing. Thread-safe, and never blocks.
 */
public final class BufferValueIds {
    /** The first {@code rowCount} of {@code ids} never change, and are below {@code idCount}. */
    @SuppressWarnings("ArrayRecordComponent") // Prefixes are never compared.
    private record Prefix(int[] ids, int rowCount, int idCount) {}

    private final ReentrantLock lock = new ReentrantLock();
    private final AtomicInteger missCount = new AtomicInteger();
    private volatile Prefix prefix = new Prefix(IntArrays.EMPTY_ARRAY, 0, 0);

    /** Guarded by {@code lock}. */
    private @Nullable BytesIdAssigner assigner;

    /** As {@link ValueIds#gatherIds}. {@code vector} is any prefix of the column. */
    public long gatherIds(ColumnVector vector, int[] positions, int start, int end, long firstId, long[] ids) {
        int missingRowCount = vector.size() - prefix.rowCount;
        if (missingRowCount > 0
                && vector instanceof BytesVector bytes
                && missCount.addAndGet(end - start) >= missingRowCount) {
            tryExtendPrefix(bytes);
        }
        Prefix stored = prefix;
        if (stored.rowCount < vector.size()) {
            return ValueIds.gatherIds(vector, positions, start, end, firstId, ids);
        }
        int[] storedIds = stored.ids;
        for (int index = start; index < end; index++) {
            ids[index] = firstId + storedIds[positions[index]];
        }
        return firstId + stored.idCount;
    }

    private void tryExtendPrefix(BytesVector vector) {
        if (!lock.tryLock()) {
            return;
        }
        try {
            Prefix stored = prefix;
            BytesIdAssigner idAssigner = assigner == null ? new BytesIdAssigner(Integer.MAX_VALUE) : assigner;
            assigner = idAssigner;
            int[] ids = IntArrays.grow(stored.ids, vector.size());
            for (int position = stored.rowCount; position < vector.size(); position++) {
                ids[position] = idAssigner.assignId(vector, position);
            }
            prefix = new Prefix(ids, Math.max(stored.rowCount, vector.size()), idAssigner.getIdCount());
            missCount.set(0);
        } finally {
            lock.unlock();
        }
    }
}
