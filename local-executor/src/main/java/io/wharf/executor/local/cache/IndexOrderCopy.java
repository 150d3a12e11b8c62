package io.wharf.executor.local.cache;

import io.wharf.executor.local.column.BufferStore;
import io.wharf.executor.local.column.IndexOrderView;
import io.wharf.executor.local.column.Positions;
import io.wharf.executor.local.column.StoredColumn;
import java.util.concurrent.Executor;
import java.util.function.ObjIntConsumer;

/**
 * A file's column in the order of another column's equality index, where the values of one key are adjacent. Thread-safe.
 */
final class IndexOrderCopy {

    private final StoredColumn original;
    private final BufferStore store;
    private final DeferredStructure<StoredColumn> copy;
    private final ObjIntConsumer<Positions> readListener = this::recordRead;

    IndexOrderCopy(StoredColumn original, BufferStore store, Executor builders) {
        this.original = original;
        this.store = store;
        this.copy = new DeferredStructure<>(original.size(), builders);
    }

    /** Returns the values by entry number. {@code bucket} is any bucket of the index. */
    StoredColumn getValues(Positions bucket) {
        StoredColumn built = copy.findStructure();
        return built != null ? built : new IndexOrderView(original, bucket, readListener);
    }

    private void recordRead(Positions bucket, int valueCount) {
        copy.recordReads(valueCount, () -> original.copyInIndexOrder(bucket, store));
    }
}
