package io.wharf.executor.point;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.TableSnapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * The rows that a list of primary keys has in one snapshot.
 *
 * @param rows its first column is the row's address
 * @param rowIndexes for each key, the index in {@code rows}, or a negative number if the key is absent
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record TargetRows(RowBatch rows, int[] rowIndexes) {
    /** Returns for each key its address, or {@link TableSnapshot#ABSENT}. */
    long[] listAddresses() {
        long[] rowAddresses = ((LongVector) rows.getColumn(0)).getValues();
        long[] addresses = new long[rowIndexes.length];
        for (int index = 0; index < addresses.length; index++) {
            addresses[index] = rowIndexes[index] < 0 ? TableSnapshot.ABSENT : rowAddresses[rowIndexes[index]];
        }
        return addresses;
    }

    TargetRows selectKeys(int[] keyIndexes) {
        int[] selected = new int[keyIndexes.length];
        for (int index = 0; index < selected.length; index++) {
            selected[index] = rowIndexes[keyIndexes[index]];
        }
        return new TargetRows(rows, selected);
    }

    /** Returns these rows with {@code replacements} for the keys at the ascending {@code keyIndexes}. */
    TargetRows replaceKeys(int[] keyIndexes, TargetRows replacements) {
        if (keyIndexes.length == rowIndexes.length) {
            return replacements;
        }
        IntArrayList retained = new IntArrayList(rowIndexes.length);
        int[] merged = new int[rowIndexes.length];
        for (int index = 0, replacedCount = 0; index < merged.length; index++) {
            if (replacedCount < keyIndexes.length && keyIndexes[replacedCount] == index) {
                merged[index] = replacements.rowIndexes[replacedCount++];
            } else if (rowIndexes[index] < 0) {
                merged[index] = rowIndexes[index];
            } else {
                merged[index] = replacements.rows.rowCount() + retained.size();
                retained.add(rowIndexes[index]);
            }
        }
        List<SqlType> types = rows.columns().stream().map(ColumnVector::getType).toList();
        return new TargetRows(
                RowBatch.concatenate(
                        types, List.of(replacements.rows, rows.gather(retained.elements(), retained.size()))),
                merged);
    }
}
