package io.wharf.table.projection.run;

import io.wharf.data.Values;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.table.projection.ProjectionReader;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tests whether rows have one of the values that a query needs of a group column. One thread uses it. */
final class GroupFilter {
    private final ProjectionReader.GroupValues expected;
    private final LongSet slots = new LongOpenHashSet();

    /** Null if the column has slots. The expected values have the lowest codes. */
    private final @Nullable ValueCodes codes;

    GroupFilter(ProjectionReader.GroupValues expected) {
        this.expected = expected;
        ColumnVector values = expected.values();
        codes = values instanceof LongVector ? null : new ValueCodes(values.getType());
        for (long slot : findSlots(values, Indexes.createRange(0, values.size()), values.size())) {
            slots.add(slot);
        }
    }

    int getColumnIndex() {
        return expected.columnIndex();
    }

    /** Returns a value that is equal for equal filters. */
    Object describeValues() {
        return List.of(
                expected.columnIndex(),
                IntStream.range(0, expected.values().size())
                        .mapToObj(index -> Values.normalizeValue(
                                Objects.requireNonNull(expected.values().getValue(index))))
                        .toList());
    }

    /** Moves the elements of {@code rows} and {@code tags} whose value is expected to the front, and returns their count. */
    int retainRows(ColumnVector column, int[] valueRows, int[] rows, int[] tags, int count) {
        long[] values = findSlots(column, valueRows, count);
        int retainedCount = 0;
        for (int index = 0; index < count; index++) {
            if (slots.contains(values[index]) && !column.isNull(valueRows[index])) {
                rows[retainedCount] = rows[index];
                tags[retainedCount++] = tags[index];
            }
        }
        return retainedCount;
    }

    private long[] findSlots(ColumnVector column, int[] rows, int count) {
        if (codes != null) {
            return codes.findCodes(column, rows, count);
        }
        long[] values = new long[count];
        Arrays.setAll(values, index -> ((LongVector) column).getLong(rows[index]));
        return values;
    }
}
