package io.wharf.executor.worker;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.DeletionMask;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A deletion mask as a vector: the offset of each page of words, or 0 for a page without deletions, then the pages. */
public final class MaskVectors {
    private static final int WORDS_PER_PAGE = 64;

    private MaskVectors() {}

    public static ColumnVector encodeMask(DeletionMask mask, int rowCount) {
        int pageCount = Math.ceilDiv(rowCount, WORDS_PER_PAGE * Long.SIZE);
        LongArrayList values = LongArrayList.wrap(new long[pageCount]);
        long[] page = new long[WORDS_PER_PAGE];
        for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
            long deletedFlags = 0;
            for (int offset = 0; offset < WORDS_PER_PAGE; offset++) {
                page[offset] = mask.getWord(pageIndex * WORDS_PER_PAGE + offset);
                deletedFlags |= page[offset];
            }
            if (deletedFlags != 0) {
                values.set(pageIndex, values.size());
                values.addElements(values.size(), page);
            }
        }
        return new LongVector(SqlType.BIGINT, values.size(), null, values.elements());
    }

    /** Evaluates a {@link PrintedQuery.LivenessTest}. */
    static ColumnVector testLiveness(List<ColumnVector> masks, RowBatch arguments) {
        long[] fileIndexes = ((LongVector) arguments.getColumn(PrintedQuery.FIRST_ARGUMENT_INDEX)).getValues();
        long[] positions = ((LongVector) arguments.getColumn(PrintedQuery.FIRST_ARGUMENT_INDEX + 1)).getValues();
        long[] flags = new long[arguments.rowCount()];
        int index = 0;
        while (index < flags.length) {
            long fileIndex = fileIndexes[index];
            long wordIndex = positions[index] >>> 6;
            long liveFlags = ~getWord(masks.get((int) fileIndex), (int) wordIndex);
            for (;
                    index < flags.length && positions[index] >>> 6 == wordIndex && fileIndexes[index] == fileIndex;
                    index++) {
                flags[index] = liveFlags >>> positions[index] & 1;
            }
        }
        return new LongVector(SqlType.BOOLEAN, flags.length, null, flags);
    }

    /** Returns the address of each row, or -1 for a row that {@code mask} deletes. */
    static ColumnVector createAddresses(long firstRowId, int rowCount, @Nullable ColumnVector mask) {
        long[] addresses = new long[rowCount];
        long deletedFlags = 0;
        for (int position = 0; position < rowCount; position++) {
            if (mask != null && position % Long.SIZE == 0) {
                deletedFlags = getWord(mask, position / Long.SIZE);
            }
            addresses[position] = (deletedFlags >>> position & 1) == 0 ? firstRowId + position : -1;
        }
        return new LongVector(SqlType.BIGINT, rowCount, null, addresses);
    }

    private static long getWord(ColumnVector mask, int wordIndex) {
        long[] values = ((LongVector) mask).getValues();
        int pageOffset = (int) values[wordIndex / WORDS_PER_PAGE];
        return pageOffset == 0 ? 0 : values[pageOffset + wordIndex % WORDS_PER_PAGE];
    }
}
