package io.wharf.executor.general;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.worker.MaskVectors;
import io.wharf.executor.worker.PrintedQuery;
import io.wharf.executor.worker.WorkerMessage;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** The in-memory columns and deletion masks that the worker may request for one query, and then caches by their keys. */
final class SharedVectors {
    private static final AtomicLong NEXT_OWNER_ID = new AtomicLong();
    /** Weak keys compare by identity. An id is never reused, so no cached vector needs invalidation. */
    private static final LoadingCache<Object, Long> OWNER_IDS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(_ -> NEXT_OWNER_ID.getAndIncrement());

    private final Map<PrintedQuery.VectorKey, Supplier<ColumnVector>> suppliersByKey = new HashMap<>();
    private final Map<PrintedQuery.VectorKey, Integer> sizesByKey = new HashMap<>();

    /** A key has the whole definition of its column, because a rollback frees the column's id for another definition. */
    PrintedQuery.MemoryColumns shareColumns(Segment segment, List<ColumnDefinition> columns) {
        MemoryRows rows = (MemoryRows) segment.data();
        return new PrintedQuery.MemoryColumns(
                rows.getFirstRowId(),
                rows.getRowCount(),
                columns.stream()
                        .map(column -> shareVector(
                                rows.getBufferIdentity(), column, rows.getRowCount(), () -> rows.getColumn(column)))
                        .toList(),
                segment.deletions().getDeletedCount() == 0 ? null : shareMask(segment));
    }

    PrintedQuery.MemoryColumns shareBatch(RowBatch batch) {
        return new PrintedQuery.MemoryColumns(
                0,
                batch.rowCount(),
                batch.columns().stream()
                        .map(vector -> shareVector(vector, vector.size(), vector.size(), () -> vector))
                        .toList(),
                null);
    }

    PrintedQuery.VectorReference shareMask(Segment segment) {
        int rowCount = segment.data().getRowCount();
        return shareVector(
                segment.deletions(), rowCount, 0, () -> MaskVectors.encodeMask(segment.deletions(), rowCount));
    }

    ColumnVector readSuffix(WorkerMessage.VectorSuffix suffix) {
        ColumnVector vector =
                Objects.requireNonNull(suppliersByKey.get(suffix.key())).get();
        if (suffix.startIndex() == 0) {
            return vector;
        }
        int valueCount = vector.size() - suffix.startIndex();
        VectorBuilder builder = new VectorBuilder(vector.getType(), valueCount);
        builder.appendRange(vector, suffix.startIndex(), valueCount);
        return builder.build();
    }

    /** A query that reads two versions of a table has two prefixes of one buffer. The longer one serves both. */
    private PrintedQuery.VectorReference shareVector(
            Object owner, Object qualifier, int minSize, Supplier<ColumnVector> supplier) {
        PrintedQuery.VectorKey key = new PrintedQuery.VectorKey(OWNER_IDS.get(owner), qualifier);
        if (minSize > sizesByKey.getOrDefault(key, -1)) {
            sizesByKey.put(key, minSize);
            suppliersByKey.put(key, supplier);
        }
        return new PrintedQuery.VectorReference(key, minSize);
    }
}
