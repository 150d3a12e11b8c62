package io.wharf.engine.write;

import com.google.common.base.Suppliers;
import io.wharf.data.SqlType;
import io.wharf.data.vector.BatchList;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.incremental.KeySets;
import io.wharf.engine.incremental.RowIndex;
import io.wharf.sql.command.Write;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The RETURNING rows of a statement, by the primary keys of their changes. */
public final class ReturnedRows {
    private static final int SORTED_BATCH_ROW_COUNT = 8192;

    /**
     * {@code batches} have the returned columns and then the key columns.
     *
     * @param sourceNumbers for each row, the number of its source row; empty if the order is undefined
     */
    private record Part(List<RowBatch> batches, Supplier<RowIndex> index, BitSet removedRows, LongList sourceNumbers) {}

    private final int columnCount;
    private final List<SqlType> keyTypes;
    private final List<Part> parts = new ArrayList<>(0);

    ReturnedRows(Write write, List<RowBatch> batches) {
        this(
                write.returning().size(),
                batches.isEmpty() ? List.of() : write.table().getPrimaryKeyTypes(),
                batches);
    }

    ReturnedRows(int columnCount, List<SqlType> keyTypes, List<RowBatch> batches) {
        this.columnCount = columnCount;
        this.keyTypes = keyTypes;
        if (!batches.isEmpty()) {
            parts.add(new Part(
                    batches,
                    Suppliers.memoize(() -> new RowIndex(selectKeys(batches))),
                    new BitSet(),
                    new LongArrayList(0)));
        }
    }

    /** {@code batches} have the number of the source row between the returned columns and the key columns. */
    static ReturnedRows createNumbered(Write write, List<RowBatch> batches) {
        int numberIndex = write.returning().size();
        List<Integer> keptIndexes = new ArrayList<>(
                listIndexes(0, numberIndex + 1 + write.table().primaryKey().size()));
        keptIndexes.remove(/* index */ numberIndex);
        ReturnedRows rows = new ReturnedRows(
                write,
                batches.stream().map(batch -> batch.selectColumns(keptIndexes)).toList());
        for (RowBatch batch : batches) {
            LongVector numbers = (LongVector) batch.getColumn(numberIndex);
            for (int row = 0; row < batch.rowCount(); row++) {
                rows.parts.getFirst().sourceNumbers.add(numbers.isNull(row) ? Long.MAX_VALUE : numbers.getLong(row));
            }
        }
        return rows;
    }

    /** Returns whether each row has the key of one of {@code numbered}, so that {@link #replaceRows} keeps the order of the source. */
    boolean hasOnlyKeysOf(ReturnedRows numbered) {
        for (Part part : parts) {
            RowBatch keys = selectKeys(part.batches);
            BitSet known = new BitSet();
            numbered.parts.forEach(other -> known.or(other.index.get().findMatchingProbes(keys)));
            if (known.cardinality() < keys.rowCount() || (keyTypes.isEmpty() && keys.rowCount() > 0)) {
                return false;
            }
        }
        return true;
    }

    /** Gives each row of {@code part} the number of the source row that first had its key. */
    private void inheritNumbers(Part part) {
        Part first = parts.getFirst();
        int[] rows =
                first.index.get().findRows(selectKeys(part.batches)).stream().toArray();
        IntFunction<ColumnVector> columns = new BatchList(first.batches).selectRows(rows);
        RowBatch keys = new RowBatch(
                listIndexes(columnCount, keyTypes.size()).stream()
                        .map(columns::apply)
                        .toList(),
                rows.length);
        part.sourceNumbers.size(new BatchList(part.batches).getRowCount());
        for (int index = 0; index < rows.length; index++) {
            long number = first.sourceNumbers.getLong(rows[index]);
            part.index.get().findRows(keys.gather(new int[] {index}, 1)).stream()
                    .forEach(row -> part.sourceNumbers.set(row, number));
        }
    }

    /** Makes {@link #replaceRows} keep the current order of rows that have no numbers, because a point write has computed them in order. */
    void keepOrder() {
        if (parts.size() == 1 && !isNumbered()) {
            LongStream.range(0, new BatchList(parts.getFirst().batches).getRowCount())
                    .forEach(parts.getFirst().sourceNumbers::add);
        }
    }

    private boolean isNumbered() {
        return !parts.isEmpty() && !parts.getFirst().sourceNumbers.isEmpty();
    }

    private List<RowBatch> listSortedRows() {
        LongArrayList numbers = new LongArrayList();
        IntArrayList order = new IntArrayList();
        for (Part part : parts) {
            for (int row = part.removedRows.nextClearBit(0);
                    row < part.sourceNumbers.size();
                    row = part.removedRows.nextClearBit(row + 1)) {
                order.add(numbers.size() + row);
            }
            numbers.addAll(part.sourceNumbers);
        }
        order.sort((left, right) -> Long.compare(numbers.getLong(left), numbers.getLong(right)));
        BatchList batches = new BatchList(
                parts.stream().flatMap(part -> part.batches.stream()).toList());
        List<RowBatch> rows = new ArrayList<>();
        for (int start = 0; start < order.size(); start += SORTED_BATCH_ROW_COUNT) {
            int[] selected = order.subList(start, Math.min(order.size(), start + SORTED_BATCH_ROW_COUNT))
                    .toIntArray();
            rows.add(new RowBatch(
                    IntStream.range(0, columnCount)
                            .mapToObj(batches.selectRows(selected))
                            .toList(),
                    selected.length));
        }
        return rows;
    }

    /** Replaces the rows of {@code keys} by {@code replacement}, and returns the old ones. */
    List<RowBatch> replaceRows(RowBatch keys, ReturnedRows replacement) {
        List<RowBatch> oldRows = new ArrayList<>();
        for (Part part : parts) {
            BitSet rows = part.index.get().findRows(keys);
            rows.andNot(part.removedRows);
            if (!rows.isEmpty()) {
                part.removedRows.or(rows);
                IntFunction<ColumnVector> columns =
                        new BatchList(part.batches).selectRows(rows.stream().toArray());
                oldRows.add(new RowBatch(
                        IntStream.range(0, columnCount).mapToObj(columns).toList(), rows.cardinality()));
            }
        }
        if (isNumbered()) {
            replacement.parts.forEach(this::inheritNumbers);
        }
        parts.addAll(replacement.parts);
        return oldRows;
    }

    List<RowBatch> listRows() {
        if (isNumbered()) {
            return listSortedRows();
        }
        List<RowBatch> rows = new ArrayList<>(0);
        for (Part part : parts) {
            int endRow = 0;
            for (RowBatch batch : part.batches) {
                int firstRow = endRow;
                endRow += batch.rowCount();
                rows.add(KeySets.filterRows(
                        batch.selectColumns(listIndexes(0, columnCount)),
                        row -> !part.removedRows.get(firstRow + row)));
            }
        }
        return rows;
    }

    private RowBatch selectKeys(List<RowBatch> batches) {
        List<Integer> indexes = listIndexes(columnCount, keyTypes.size());
        return RowBatch.concatenate(
                keyTypes,
                batches.stream().map(batch -> batch.selectColumns(indexes)).toList());
    }

    private static List<Integer> listIndexes(int firstIndex, int count) {
        return IntStream.range(firstIndex, firstIndex + count).boxed().toList();
    }
}
