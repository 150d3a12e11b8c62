package io.wharf.table.partial;

import io.wharf.common.cost.BreakEven;
import io.wharf.common.cost.ReadCosts;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.state.StoredFile;
import java.lang.ref.WeakReference;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The columns of an append-only list of partial rows that queries have read, with the inherited values. Thread-safe. */
final class ResolvedColumns {
    /** The collector may drop further columns, and those with large values. */
    static final int MAX_RETAINED_COLUMN_COUNT = 24;

    /** A prefix of one column. */
    private static final class Prefix {
        final ReentrantLock lock = new ReentrantLock();
        /** Null before the first append, and after one that a query's memory limit has ended part-way. */
        @Nullable
        VectorBuilder builder;

        volatile ColumnVector values;

        /** Guarded by {@link #lock}. */
        long sizeBytes;

        /** The rows that were read singly since {@link #values} was last extended. */
        final BreakEven singleReads = BreakEven.createCumulative();

        Prefix(SqlType type) {
            values = ColumnVector.of(type, List.of());
        }

        void appendValues(ColumnVector suffix) {
            VectorBuilder target = builder;
            builder = null;
            if (target == null) {
                target = new VectorBuilder(suffix.getType(), values.size() + suffix.size());
                target.appendRange(values, 0, values.size());
            }
            target.appendRange(suffix, 0, suffix.size());
            values = target.build();
            builder = target;
            singleReads.clearBalance();
        }
    }

    /** See {@link ColumnDefinition#hasSameValues}. */
    private record ColumnKey(int id, SqlType type, @Nullable String missingValueText) {
        ColumnKey(ColumnDefinition column) {
            this(column.id(), column.type(), column.missingValueText());
        }
    }

    private final Map<ColumnKey, WeakReference<Prefix>> prefixes = new ConcurrentHashMap<>();
    private final Set<Prefix> retainedPrefixes = ConcurrentHashMap.newKeySet();

    private final int maxRetainedCount;

    ResolvedColumns(int maxRetainedCount) {
        this.maxRetainedCount = maxRetainedCount;
    }

    int countResolvedRows(ColumnDefinition column) {
        Prefix prefix = findPrefix(new ColumnKey(column));
        return prefix == null ? 0 : prefix.values.size();
    }

    /** Records a read of {@code readRowCount} base rows. Returns whether such reads have paid for resolving {@code rowCount} rows would. */
    boolean recordRead(ColumnDefinition column, IntSupplier readRowCount, int rowCount) {
        Prefix prefix = getPrefix(column);
        int missingCount = rowCount - prefix.values.size();
        if (missingCount > 0) {
            prefix.singleReads.addCost(
                    ReadCosts.RANGE_READ_FACTOR * ReadCosts.DECODED_VALUE_NANOS * readRowCount.getAsInt());
        }
        return prefix.singleReads.hasPaid(ReadCosts.DECODED_VALUE_NANOS * missingCount);
    }

    /**
     * Returns {@code columns} of {@code rows}, or null if one of them exceeds {@code maxColumnBytes}. The columns that lack the same rows share
     * one read of each base.
     */
    @Nullable
    List<ColumnVector> tryResolveColumns(List<ColumnDefinition> columns, PartialRowList rows, long maxColumnBytes) {
        List<Prefix> selected = columns.stream().map(this::getPrefix).toList();
        // The order of the ids prevents a deadlock.
        Map<ColumnDefinition, Prefix> missing = new TreeMap<>(Comparator.comparingInt(ColumnDefinition::id));
        for (int index = 0; index < columns.size(); index++) {
            if (selected.get(index).values.size() < rows.size()) {
                missing.put(columns.get(index), selected.get(index));
            }
        }
        missing.values().forEach(prefix -> prefix.lock.lock());
        try {
            missing.entrySet().stream()
                    .filter(entry -> entry.getValue().values.size() < rows.size())
                    .collect(Collectors.groupingBy(
                            entry -> entry.getValue().values.size()))
                    .forEach((start, entries) -> extendPrefixes(entries, rows, start, maxColumnBytes));
        } finally {
            missing.values().forEach(prefix -> prefix.lock.unlock());
        }
        if (selected.stream().anyMatch(prefix -> prefix.values.size() < rows.size())) {
            return null;
        }
        return selected.stream()
                .map(prefix -> prefix.values.getPrefix(rows.size()))
                .toList();
    }

    ColumnVector resolveColumn(ColumnDefinition column, PartialRowList rows) {
        ColumnVector values = getPrefix(column).values;
        if (values.size() >= rows.size()) {
            return values.getPrefix(rows.size());
        }
        List<ColumnVector> vectors = tryResolveColumns(List.of(column), rows, SliceSizer.MAX_RESULT_BYTES);
        if (vectors == null) {
            throw SliceSizer.createResultError(rows.size());
        }
        return vectors.getFirst();
    }

    private void extendPrefixes(
            List<Map.Entry<ColumnDefinition, Prefix>> entries, PartialRowList rows, int start, long maxColumnBytes) {
        List<ColumnDefinition> columns = entries.stream().map(Map.Entry::getKey).toList();
        var _ = SliceSizer.acceptsAllSlices(
                rows.size() - start,
                rows.size() - start,
                (first, end) -> rows.resolveRows(columns, Indexes.createRange(start + first, start + end)),
                suffix -> tryAppendValues(entries, rows, suffix, maxColumnBytes));
    }

    private boolean tryAppendValues(
            List<Map.Entry<ColumnDefinition, Prefix>> entries,
            PartialRowList rows,
            RowBatch suffix,
            long maxColumnBytes) {
        for (int index = 0; index < entries.size(); index++) {
            ColumnDefinition column = entries.get(index).getKey();
            Prefix prefix = entries.get(index).getValue();
            long sizeBytes = prefix.sizeBytes + suffix.getColumn(index).getSizeBytes();
            if (RowSizes.hasVariableLength(column)) {
                rows.recordColumnBytes(column, sizeBytes);
            }
            boolean isLarge = rows.estimateLargeValueBytes(column) >= StoredFile.MIN_LARGE_VALUE_BYTES;
            if (isLarge) {
                retainedPrefixes.remove(prefix);
            }
            if (sizeBytes > maxColumnBytes) {
                return false;
            }
            prefix.appendValues(suffix.getColumn(index));
            prefix.sizeBytes = sizeBytes;
            if (!isLarge && retainedPrefixes.size() + entries.size() - index <= maxRetainedCount) {
                retainedPrefixes.add(prefix);
            }
        }
        return true;
    }

    private @Nullable Prefix findPrefix(ColumnKey key) {
        WeakReference<Prefix> reference = prefixes.get(key);
        return reference == null ? null : reference.get();
    }

    /** After a race, two threads resolve the same rows. */
    private Prefix getPrefix(ColumnDefinition column) {
        ColumnKey key = new ColumnKey(column);
        Prefix prefix = findPrefix(key);
        if (prefix == null) {
            prefix = new Prefix(column.type());
            prefixes.put(key, new WeakReference<>(prefix));
        }
        return prefix;
    }
}
