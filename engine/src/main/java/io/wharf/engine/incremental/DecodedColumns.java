package io.wharf.engine.incremental;

import com.google.common.collect.Streams;
import io.wharf.common.cost.BreakEven;
import io.wharf.common.cost.ReadCosts;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.DataFile;
import io.wharf.table.RowReader;
import io.wharf.table.SegmentData;
import io.wharf.table.parquet.ParquetWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows of files for the rounds of one catch-up. It decodes and keeps a whole column of a file once reads by page have
 * cost about as much. Several threads may read different files.
 */
final class DecodedColumns {
    private record FileColumn(String objectKey, ColumnDefinition column) {}

    /** The rest of the statement's share is for indexes, without which a lookup needs a query. */
    private static final long MAX_SIZE_BYTES = MemoryUse.SMALL_WRITES.getLimitBytes() / 4;

    private final LongPredicate memoryReserver;
    private final Map<FileColumn, ColumnVector> vectors = new ConcurrentHashMap<>();
    private final Map<FileColumn, BreakEven> pageReads = new ConcurrentHashMap<>();
    private long sizeBytes;
    private volatile boolean full;

    /** {@code memoryReserver} returns whether it has reserved a number of bytes. One thread at a time calls it. */
    DecodedColumns(LongPredicate memoryReserver) {
        this.memoryReserver = memoryReserver;
    }

    /** Has the contract of {@link RowReader#readPositions}. */
    RowBatch readPositions(SegmentData segment, List<ColumnDefinition> columns, int[] positions) {
        if (!(segment instanceof DataFile file)) {
            return RowReader.readPositions(segment, columns, positions);
        }
        long pageRowCount = file.isPaged() ? countPageRows(positions) : file.getRowCount();
        Map<ColumnDefinition, ColumnVector> results = new HashMap<>();
        for (ColumnDefinition column : columns) {
            ColumnVector decoded = findColumn(file, column, pageRowCount);
            if (decoded != null) {
                results.put(column, decoded.gather(positions, positions.length));
            }
        }
        List<ColumnDefinition> missing =
                columns.stream().filter(column -> !results.containsKey(column)).toList();
        Streams.forEachPair(
                missing.stream(), RowReader.readPositions(file, missing, positions).columns().stream(), results::put);
        return new RowBatch(columns.stream().map(results::get).toList(), positions.length);
    }

    /** Returns null if the caller is to decode {@code pageRowCount} rows by page instead. */
    private @Nullable ColumnVector findColumn(DataFile file, ColumnDefinition column, long pageRowCount) {
        FileColumn key = new FileColumn(file.getObjectKey(), column);
        ColumnVector decoded = vectors.get(key);
        if (decoded != null || full) {
            return decoded;
        }
        BreakEven reads = pageReads.computeIfAbsent(key, _ -> BreakEven.createCumulative());
        if (!reads.hasPaid(ReadCosts.DECODED_VALUE_NANOS * file.getRowCount())) {
            reads.addCost(ReadCosts.DECODED_VALUE_NANOS * pageRowCount);
            return null;
        }
        decoded = RowReader.readPositions(file, List.of(column), Indexes.createRange(0, file.getRowCount()))
                .getColumn(0);
        keepColumn(key, decoded);
        return decoded;
    }

    private synchronized void keepColumn(FileColumn key, ColumnVector decoded) {
        sizeBytes += decoded.getSizeBytes();
        if (sizeBytes <= MAX_SIZE_BYTES && memoryReserver.test(decoded.getSizeBytes())) {
            vectors.put(key, decoded);
        } else {
            full = true;
        }
    }

    private static long countPageRows(int[] positions) {
        long pageCount = 0;
        int lastPage = -1;
        for (int position : positions) {
            int page = position / ParquetWriter.SHORT_PAGE_ROW_COUNT;
            pageCount += page == lastPage ? 0 : 1;
            lastPage = page;
        }
        return pageCount * ParquetWriter.SHORT_PAGE_ROW_COUNT;
    }
}
