package io.wharf.engine.incremental;

import com.google.common.collect.HashMultiset;
import io.wharf.data.vector.RowBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares rows as a client would, to which 1.0 and 1.00 differ. */
public final class ResultRows {
    private ResultRows() {}

    public static boolean areEqual(List<RowBatch> left, List<RowBatch> right, boolean ordered) {
        return ordered
                ? boxRows(left).equals(boxRows(right))
                : HashMultiset.create(boxRows(left)).equals(HashMultiset.create(boxRows(right)));
    }

    static List<List<@Nullable Object>> boxRows(List<RowBatch> batches) {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (RowBatch batch : batches) {
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                List<@Nullable Object> row = new ArrayList<>();
                for (Object value : batch.getRow(rowIndex)) {
                    row.add(value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value);
                }
                rows.add(row);
            }
        }
        return rows;
    }
}
