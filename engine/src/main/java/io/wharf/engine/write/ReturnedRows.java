package io.wharf.engine.write;

import com.google.common.base.Suppliers;
import io.wharf.data.SqlType;
import io.wharf.data.vector.BatchList;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.incremental.KeySets;
import io.wharf.engine.incremental.RowIndex;
import io.wharf.sql.command.Write;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The RETURNING rows of a statement, by the primary keys of their changes. */
public final class ReturnedRows {
    /** {@code batches} have the returned columns and then the key columns. */
    private record Part(List<RowBatch> batches, Supplier<RowIndex> index, BitSet removedRows) {}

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
            parts.add(new Part(batches, Suppliers.memoize(() -> createIndex(batches)), new BitSet()));
        }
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
        parts.addAll(replacement.parts);
        return oldRows;
    }

    List<RowBatch> listRows() {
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

    private RowIndex createIndex(List<RowBatch> batches) {

        List<Integer> indexes = listIndexes(columnCount, keyTypes.size());
        return new RowIndex(RowBatch.concatenate(
                keyTypes,
                batches.stream().map(batch -> batch.selectColumns(indexes)).toList()));
    }

    private static List<Integer> listIndexes(int firstIndex, int count) {
        return IntStream.range(firstIndex, firstIndex + count).boxed().toList();
    }
}
