package io.wharf.table.projection.run;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers groups from 0. A group is a tag and the exact values of some columns. Each column has a hash table, which maps the number of
 * the preceding columns' values and its own value to a new number. One thread uses it.
 */
final class GroupIndex {
    private final Level[] levels;

    GroupIndex(List<SqlType> types) {
        levels = new Level[Math.max(1, types.size())];
        Arrays.setAll(levels, index -> new Level(types.isEmpty() ? SqlType.BIGINT : types.get(index)));
    }

    int getSize() {
        return levels[levels.length - 1].size;
    }

    long getSizeBytes() {
        long sizeBytes = 0;
        for (Level level : levels) {
            sizeBytes +=
                    28L * level.codes.length + (level.dictionary == null ? 0 : 3 * level.dictionary.getSizeBytes());
        }
        return sizeBytes;
    }

    /**
     * Replaces each of the first {@code count} of {@code numbers} with its successor for a column, whose values are at {@code rows}. The
     * numbers start as tags, and are groups after the last column.
     */
    void applyColumn(int columnIndex, ColumnVector column, int[] rows, int[] numbers, int count) {
        Level level = levels[columnIndex];
        if (level.dictionary != null) {
            long[] codes = level.dictionary.findCodes(column, rows, count);
            for (int index = 0; index < count; index++) {
                numbers[index] = level.findNumber(numbers[index], codes[index]);
            }
            return;
        }
        long[] values = ((LongVector) column).getValues();
        boolean[] nulls = column.getNulls();
        for (int index = 0; index < count; index++) {
            numbers[index] = nulls != null && nulls[rows[index]]
                    ? level.findNumber(~numbers[index], 0)
                    : level.findNumber(numbers[index], values[rows[index]]);
        }
    }

    /** Like {@link #applyColumn}, for an index without columns. */
    void applyNoColumns(int[] numbers, int count) {
        int tag = -1;
        int group = -1;
        for (int index = 0; index < count; index++) {
            if (numbers[index] != tag) {
                tag = numbers[index];
                group = levels[0].findNumber(tag, 0);
            }
            numbers[index] = group;
        }
    }

    /** Sets the first {@code columns.length} vectors to the values of each group, and returns the groups' tags. */
    @CanIgnoreReturnValue
    int[] buildColumns(ColumnVector[] columns) {
        int size = getSize();
        int[] numbers = Indexes.createRange(0, size);
        for (int columnIndex = levels.length - 1; columnIndex >= 0; columnIndex--) {
            Level level = levels[columnIndex];
            if (columnIndex < columns.length) {
                columns[columnIndex] = level.buildColumn(numbers);
            }
            for (int group = 0; group < size; group++) {
                int parent = level.parents[numbers[group]];
                numbers[group] = parent < 0 ? ~parent : parent;
            }
        }
        return numbers;
    }

    private static final class Level {
        private final SqlType type;

        /** Null if the values are their own codes. The parent of a NULL is then complemented. */
        private final @Nullable ValueCodes dictionary;

        /** Each slot is a number plus one, or 0. */
        private int[] slots = new int[32];

        private int[] parents = new int[16];
        private long[] codes = new long[16];
        private int size;

        Level(SqlType type) {
            this.type = type;
            dictionary = type.getVectorKind() == VectorKind.LONG ? null : new ValueCodes(type);
        }

        /** For the small codes with the parent 0, a number plus one, or 0 if it is unknown. */
        private int[] numbersByCode = new int[64];

        int findNumber(int parent, long code) {
            if (parent != 0 || code < 0 || code >= numbersByCode.length) {
                return searchNumber(parent, code);
            }
            if (numbersByCode[(int) code] == 0) {
                int number = searchNumber(parent, code);
                numbersByCode[(int) code] = number + 1;
            }
            return numbersByCode[(int) code] - 1;
        }

        private int searchNumber(int parent, long code) {
            int mask = slots.length - 1;
            for (int slot = computeSlot(parent, code); ; slot = (slot + 1) & mask) {
                int number = slots[slot] - 1;
                if (number < 0) {
                    return addNumber(slot, parent, code);
                }
                if (codes[number] == code && parents[number] == parent) {
                    return number;
                }
            }
        }

        private int computeSlot(int parent, long code) {
            long hash = (code + parent * 0xC2B2AE3D27D4EB4FL) * 0x9E3779B97F4A7C15L;
            return (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1L));
        }

        private int addNumber(int slot, int parent, long code) {
            parents[size] = parent;
            codes[size] = code;
            slots[slot] = ++size;
            if (size == codes.length) {
                int capacity = size * (size < 4096 ? 8 : 2);
                parents = Arrays.copyOf(parents, capacity);
                codes = Arrays.copyOf(codes, capacity);
                slots = new int[2 * capacity];
                numbersByCode = Arrays.copyOf(numbersByCode, 2 * capacity);
                for (int number = 0; number < size; number++) {
                    int newSlot = computeSlot(parents[number], codes[number]);
                    while (slots[newSlot] != 0) {
                        newSlot = (newSlot + 1) & (slots.length - 1);
                    }
                    slots[newSlot] = number + 1;
                }
            }
            return size - 1;
        }

        ColumnVector buildColumn(int[] numbers) {
            if (dictionary != null) {
                int[] rows = new int[numbers.length];
                Arrays.setAll(rows, group -> (int) codes[numbers[group]]);
                return dictionary.buildValues().gather(rows, rows.length);
            }
            long[] values = new long[numbers.length];
            boolean[] nulls = null;
            for (int group = 0; group < numbers.length; group++) {
                values[group] = codes[numbers[group]];
                if (parents[numbers[group]] < 0) {
                    nulls = nulls == null ? new boolean[numbers.length] : nulls;
                    nulls[group] = true;
                }
            }
            return new LongVector(type, numbers.length, nulls, values);
        }
    }
}
