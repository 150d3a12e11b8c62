package io.wharf.table.partial;

import io.wharf.common.AllocationBudget;
import io.wharf.common.Cancellation;
import io.wharf.common.CancellationPoints;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.ColumnLists;
import io.wharf.table.DataFile;
import io.wharf.table.RowReader;
import io.wharf.table.SegmentData;
import io.wharf.table.TableStorage;
import io.wharf.table.state.StoredFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads columns of partial rows: the values that they store, and the others from their bases, with one read for each base. Nothing bounds
 * the inherited values, so callers read them in the slices of a {@link SliceSizer}.
 */
public final class RowResolver {
    private static final int MAX_HELPER_COUNT = 15;
    private static final int STEPS_PER_PAGE = 4096;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record BaseRead(SegmentData base, int[] positions) {}

    private final StoredValues stored;
    private final RowReader.SegmentReader baseReader;
    private final List<BaseRead> reads = new ArrayList<>();

    /** For each row that inherits a value, its index in the concatenated results of {@link #reads}. */
    private final int[] resultIndexes;

    /** {@link #readColumns} accepts any of {@code columns}. */
    RowResolver(StoredValues stored, List<ColumnDefinition> columns) {
        this(stored, columns, RowResolver::readBase);
    }

    private RowResolver(StoredValues stored, List<ColumnDefinition> columns, RowReader.SegmentReader baseReader) {
        this.stored = stored;
        this.baseReader = baseReader;
        resultIndexes = new int[stored.getRowCount()];
        Map<SegmentData, LongArrayList> entriesByBase = new LinkedHashMap<>();
        // The segments of one read have their own instances of a base file.
        Map<Object, SegmentData> basesByKey = new HashMap<>();
        Function<SegmentData, LongArrayList> findEntries = base -> entriesByBase.computeIfAbsent(
                base instanceof DataFile file ? basesByKey.computeIfAbsent(file.getObjectKey(), _ -> base) : base,
                _ -> new LongArrayList());
        Map<SegmentData, LongArrayList> entriesByInstance = new HashMap<>();
        for (int rowIndex = 0; rowIndex < resultIndexes.length; rowIndex++) {
            if (inheritsAny(rowIndex, columns)) {
                entriesByInstance
                        .computeIfAbsent(stored.getBase(rowIndex), findEntries)
                        .add((long) stored.getBasePosition(rowIndex) << Integer.SIZE | rowIndex);
            }
        }
        int resultCount = 0;
        for (Map.Entry<SegmentData, LongArrayList> base : entriesByBase.entrySet()) {
            long[] entries = base.getValue().elements();
            int[] positions = new int[base.getValue().size()];
            Arrays.sort(entries, 0, positions.length);
            for (int index = 0; index < positions.length; index++) {
                positions[index] = (int) (entries[index] >>> Integer.SIZE);
                resultIndexes[(int) entries[index]] = resultCount++;
            }
            reads.add(new BaseRead(base.getKey(), positions));
        }
    }

    public static RowBatch readRows(List<PartialRow> rows, List<ColumnDefinition> columns) {
        return readRows(rows, columns, RowResolver::readBase);
    }

    public static RowBatch readRows(
            List<PartialRow> rows, List<ColumnDefinition> columns, RowReader.SegmentReader baseReader) {
        return new RowResolver(new StoredValues.InMemory(rows), columns, baseReader).readColumns(columns);
    }

    private static RowBatch readBase(SegmentData base, List<ColumnDefinition> columns, int[] positions) {
        return base instanceof StoredFile file
                ? file.getStorage().getBaseRowReader().readRows(file, columns, positions)
                : RowReader.readPositions(base, columns, positions);
    }

    /** Returns null if no read is from a file. */
    @Nullable
    TableStorage findStorage() {
        for (BaseRead read : reads) {
            if (read.base instanceof StoredFile file) {
                return file.getStorage();
            }
        }
        return null;
    }

    private boolean inheritsAny(int rowIndex, List<ColumnDefinition> columns) {
        for (int index = columns.size() - 1; index >= 0; index--) {
            if (!stored.storesValue(rowIndex, columns.get(index).id())) {
                return true;
            }
        }
        return false;
    }

    RowBatch readColumns(List<ColumnDefinition> columns) {
        int rowCount = stored.getRowCount();
        if (rowCount == 0) {
            return RowBatch.of(ColumnLists.listColumnTypes(columns), List.of());
        }
        int[] storedCounts =
                columns.stream().mapToInt(stored::countStoredValues).toArray();
        Iterator<ColumnVector> ownVectors = stored.readValues(selectColumns(columns, index -> storedCounts[index] > 0))
                .columns()
                .iterator();
        Iterator<ColumnVector> baseVectors = readBases(selectColumns(columns, index -> storedCounts[index] < rowCount))
                .columns()
                .iterator();
        List<ColumnVector> vectors = new ArrayList<>(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            if (storedCounts[index] == rowCount) {
                vectors.add(ownVectors.next());
            } else if (storedCounts[index] == 0) {
                vectors.add(baseVectors.next().gather(resultIndexes, rowCount));
            } else {
                vectors.add(mergeVectors(columns.get(index), ownVectors.next(), baseVectors.next()));
            }
        }
        return new RowBatch(vectors, rowCount);
    }

    private static List<ColumnDefinition> selectColumns(List<ColumnDefinition> columns, IntPredicate isSelected) {
        return IntStream.range(0, columns.size())
                .filter(isSelected)
                .mapToObj(columns::get)
                .toList();
    }

    private ColumnVector mergeVectors(ColumnDefinition column, ColumnVector ownValues, ColumnVector baseValues) {
        VectorBuilder builder = new VectorBuilder(column.type(), resultIndexes.length);
        for (int rowIndex = 0; rowIndex < resultIndexes.length; rowIndex++) {
            if (stored.storesValue(rowIndex, column.id())) {
                builder.appendFrom(ownValues, rowIndex);
            } else {
                builder.appendFrom(baseValues, resultIndexes[rowIndex]);
            }
        }
        return builder.build();
    }

    /** This thread runs each read that no helper has started. So it never waits for the pool, to which it may belong. */
    private RowBatch readBases(List<ColumnDefinition> columns) {
        if (columns.isEmpty()) {
            return new RowBatch(List.of(), 0);
        }
        List<CompletableFuture<RowBatch>> results = Stream.generate(CompletableFuture<RowBatch>::new)
                .limit(reads.size())
                .toList();
        AtomicInteger nextIndex = new AtomicInteger();
        Supplier<Boolean> work = () -> {
            for (int index = nextIndex.getAndIncrement(); index < reads.size(); index = nextIndex.getAndIncrement()) {
                BaseRead read = reads.get(index);
                Supplier<RowBatch> task = () -> {
                    CancellationPoints.reportSteps((long) columns.size() * (STEPS_PER_PAGE + read.positions.length));
                    return baseReader.readPositions(read.base, columns, read.positions);
                };
                if (results.get(index).completeAsync(task, Runnable::run).isCompletedExceptionally()) {
                    nextIndex.set(reads.size());
                }
            }
            return true;
        };
        TableStorage storage = findStorage();
        if (storage != null) {
            for (int count = 0; count < Math.min(MAX_HELPER_COUNT, reads.size() - 1); count++) {
                var _ = storage.getIndexReaders()
                        .submitTask(Cancellation.propagateCancellation(AllocationBudget.propagateRun(work)));
            }
        }
        var _ = work.get();
        // Reads start in order, so a failed one precedes all that were skipped.
        return RowBatch.concatenate(
                ColumnLists.listColumnTypes(columns),
                results.stream().map(Cancellation::awaitCancellably).toList());
    }
}
