package io.wharf.table.projection.run;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.projection.SignedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** Copies of signed rows. */
final class Entries {
    /** The rows of {@code entries} from {@code start} to before {@code end}. */
    record Slice(SignedRows entries, int start, int end) {
        Slice(SignedRows entries) {
            this(entries, 0, countEntries(entries));
        }
    }

    private Entries() {}

    static int countEntries(SignedRows entries) {
        return entries.rows().rowCount();
    }

    static long getSizeBytes(SignedRows entries) {
        return entries.rows().getSizeBytes() + (long) Long.BYTES * countEntries(entries);
    }

    static SignedRows concatenateSlices(List<SqlType> types, List<Slice> slices) {
        int rowCount = 0;
        for (Slice slice : slices) {
            rowCount += slice.end - slice.start;
        }
        if (slices.size() == 1 && rowCount == countEntries(slices.getFirst().entries)) {
            return slices.getFirst().entries;
        }
        List<ColumnVector> columns = new ArrayList<>(types.size());
        for (int index = 0; index < types.size(); index++) {
            VectorBuilder builder = new VectorBuilder(types.get(index), rowCount);
            for (Slice slice : slices) {
                builder.appendRange(slice.entries.rows().getColumn(index), slice.start, slice.end - slice.start);
            }
            columns.add(builder.build());
        }
        long[] counts = new long[rowCount];
        int position = 0;
        for (Slice slice : slices) {
            System.arraycopy(slice.entries.counts(), slice.start, counts, position, slice.end - slice.start);
            position += slice.end - slice.start;
        }
        return new SignedRows(new RowBatch(columns, rowCount), counts);
    }

    static SignedRows gatherEntries(SignedRows entries, int[] rows, int rowCount) {
        long[] counts = new long[rowCount];
        for (int index = 0; index < rowCount; index++) {
            counts[index] = entries.counts()[rows[index]];
        }
        return new SignedRows(entries.rows().gather(rows, rowCount), counts);
    }

    static SignedRows reverseEntries(SignedRows entries) {
        int[] rows = new int[countEntries(entries)];
        Arrays.setAll(rows, index -> rows.length - 1 - index);
        return gatherEntries(entries, rows, rows.length);
    }

    /** Returns the first index from {@code start} to {@code end} for which the monotonic {@code predicate} holds, or {@code end}. */
    static int findFirst(int start, int end, IntPredicate predicate) {
        int low = start;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (predicate.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    static LongVector createVector(long[] values, int size) {
        return new LongVector(SqlType.BIGINT, size, null, values);
    }

    /** Throws XX001 if the count of one of the net {@code entries} is negative. */
    static void checkCounts(SignedRows entries) {
        for (int row = 0; row < countEntries(entries); row++) {
            if (entries.counts()[row] < 0) {
                throw createNegativeCountError(entries.counts()[row]);
            }
        }
    }

    static WharfException createNegativeCountError(long count) {
        return new WharfException(
                        SqlState.DATA_CORRUPTED,
                        "a projection has the row count %d, so it does not match its table".formatted(count))
                .withHint("Drop the index and create it again.");
    }
}
