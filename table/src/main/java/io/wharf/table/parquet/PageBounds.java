package io.wharf.table.parquet;

import io.wharf.data.vector.LongVector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.Type;

/** The least and greatest value of each page of a chunk of integers, as Parquet's column index. */
final class PageBounds {
    private PageBounds() {}

    static ColumnIndex describePages(LongVector column, Type type, int pageRowCount) {
        ColumnIndex index = new ColumnIndex().setBoundary_order(BoundaryOrder.UNORDERED);
        long[] values = column.getValues();
        boolean[] nulls = column.getNulls();
        for (int start = 0; start < column.size(); start += pageRowCount) {
            long minimum = Long.MAX_VALUE;
            long maximum = Long.MIN_VALUE;
            for (int row = start, end = Math.min(column.size(), start + pageRowCount); row < end; row++) {
                if (nulls == null || !nulls[row]) {
                    minimum = Math.min(minimum, values[row]);
                    maximum = Math.max(maximum, values[row]);
                }
            }
            int length = minimum > maximum ? 0 : ParquetTypes.getWidth(type) / Byte.SIZE;
            index.addToNull_pages(length == 0);
            index.addToMin_values(encodeBound(minimum, length));
            index.addToMax_values(encodeBound(maximum, length));
        }
        return index;
    }

    /** Returns whether {@code page} may have a value from {@code minimum} to {@code maximum}. */
    static boolean overlapsRange(ColumnIndex index, int page, long minimum, long maximum) {
        return !index.getNull_pages().get(page)
                && decodeBound(index.getMin_values().get(page)) <= maximum
                && decodeBound(index.getMax_values().get(page)) >= minimum;
    }

    private static ByteBuffer encodeBound(long value, int length) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(0, value)
                .limit(length);
    }

    private static long decodeBound(ByteBuffer bound) {
        ByteBuffer bytes = bound.slice().order(ByteOrder.LITTLE_ENDIAN);
        return bytes.remaining() == Integer.BYTES ? bytes.getInt() : bytes.getLong();
    }
}
