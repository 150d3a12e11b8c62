package io.wharf.executor.local.cache;

import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.local.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The values of one column of one segment, with random access by position. */
public abstract sealed class StoredColumn {
    private static final int MAX_DICTIONARY_SIZE = 1 << 16;
    private static final int DICTIONARY_CHUNK_SIZE = 1 << 13;

    private final SqlType type;
    private final int size;
    private final boolean @Nullable [] nulls;

    private StoredColumn(ColumnVector vector) {
        this.type = vector.getType();
        this.size = vector.size();
        this.nulls = vector.getNulls();
    }

    /** Wraps {@code vector} without a copy. */
    static StoredColumn wrapVector(ColumnVector vector) {
        return new Plain(vector);
    }

    /** Copies {@code vector} into the most compact form that keeps random access. */
    static StoredColumn compressVector(ColumnVector vector) {
        return switch (vector) {
            case LongVector longs -> new Packed(longs);
            case BytesVector bytes -> encodeDictionary(bytes);
            default -> new Plain(vector);
        };
    }

    private static StoredColumn encodeDictionary(BytesVector vector) {
        GroupTable dictionary = new GroupTable(List.of(vector.getType()));
        long[] codes = new long[vector.size()];
        for (int start = 0; start < codes.length; start += DICTIONARY_CHUNK_SIZE) {
            int count = Math.min(DICTIONARY_CHUNK_SIZE, codes.length - start);
            VectorBuilder chunk = new VectorBuilder(vector.getType(), count);
            chunk.appendRange(vector, start, count);
            int[] groupIds = dictionary.addGroups(new RowBatch(List.of(chunk.build()), count));
            if (dictionary.getGroupCount() > MAX_DICTIONARY_SIZE) {
                return new Plain(new BytesVector(
                        vector.getType(),
                        vector.size(),
                        vector.getNulls(),
                        vector.getOffsets(),
                        Arrays.copyOf(vector.getBytes(), vector.getOffsets()[vector.size()])));
            }
            for (int index = 0; index < count; index++) {
                codes[start + index] = groupIds[index];
            }
        }
        return new Dictionary(
                vector,
                dictionary.getKeys().getColumn(0),
                new PackedLongs(new LongVector(SqlType.BIGINT, codes.length, null, codes)));
    }

    public final SqlType getType() {
        return type;
    }

    public final int size() {
        return size;
    }

    public final boolean isNull(int position) {
        return nulls != null && nulls[position];
    }

    /** Returns the slot value of a LONG column. It is arbitrary for a NULL. */
    public abstract long getLong(int position);

    /** Returns what {@link Vectors#hashValue} returns for the value, which is not NULL. */
    public abstract int hashValue(int position);

    /** Appends the values at {@code positions[start]} up to {@code positions[end]}. */
    public abstract void appendValues(VectorBuilder builder, int[] positions, int start, int end);

    /** Moves those of the first {@code count} positions whose LONG value is in the range to the front, and returns their number. */
    public final int retainInRange(int[] positions, int count, long minimum, long maximum) {
        int matchCount = retainSlotsInRange(positions, count, minimum, maximum);
        if (nulls == null) {
            return matchCount;
        }
        int nonNullCount = 0;
        for (int index = 0; index < matchCount; index++) {
            positions[nonNullCount] = positions[index];
            nonNullCount += nulls[positions[index]] ? 0 : 1;
        }
        return nonNullCount;
    }

    private int retainSlotsInRange(int[] positions, int count, long minimum, long maximum) {
        long[] slots = this instanceof Plain plain ? ((LongVector) plain.vector).getValues() : null;
        PackedLongs packed = this instanceof Packed column ? column.values : null;
        // Shifted like this, one signed comparison tests both bounds.
        long offset = Long.MIN_VALUE - minimum;
        long limit = maximum + offset;
        int matchCount = 0;
        for (int index = 0; index < count; index++) {
            int position = positions[index];
            long value = slots == null ? Objects.requireNonNull(packed).getLong(position) : slots[position];
            if (value + offset <= limit) {
                positions[matchCount++] = position;
            }
        }
        return matchCount;
    }

    long getSizeBytes() {
        return nulls == null ? 0 : size;
    }

    private static final class Plain extends StoredColumn {
        private final ColumnVector vector;

        Plain(ColumnVector vector) {
            super(vector);
            this.vector = vector;
        }

        @Override
        public long getLong(int position) {
            return ((LongVector) vector).getLong(position);
        }

        @Override
        public int hashValue(int position) {
            return Vectors.hashValue(vector, position);
        }

        @Override
        public void appendValues(VectorBuilder builder, int[] positions, int start, int end) {
            for (int index = start; index < end; index++) {
                builder.appendFrom(vector, positions[index]);
            }
        }

        @Override
        long getSizeBytes() {
            return super.getSizeBytes() + vector.getSizeBytes();
        }
    }

    private static final class Packed extends StoredColumn {
        private final PackedLongs values;

        Packed(LongVector vector) {
            super(vector);
            this.values = new PackedLongs(vector);
        }

        @Override
        public long getLong(int position) {
            return values.getLong(position);
        }

        @Override
        public int hashValue(int position) {
            return Vectors.hashLong(values.getLong(position));
        }

        @Override
        public void appendValues(VectorBuilder builder, int[] positions, int start, int end) {
            for (int index = start; index < end; index++) {
                if (isNull(positions[index])) {
                    builder.appendNull();
                } else {
                    builder.appendLong(values.getLong(positions[index]));
                }
            }
        }

        @Override
        long getSizeBytes() {
            return super.getSizeBytes() + values.getSizeBytes();
        }
    }

    private static final class Dictionary extends StoredColumn {
        private final ColumnVector entries;
        private final PackedLongs codes;

        Dictionary(ColumnVector vector, ColumnVector entries, PackedLongs codes) {
            super(vector);
            this.entries = entries;
            this.codes = codes;
        }

        @Override
        public long getLong(int position) {
            throw new IllegalStateException("column of type " + getType() + " has no long slots");
        }

        @Override
        public int hashValue(int position) {
            return Vectors.hashValue(entries, (int) codes.getLong(position));
        }

        @Override
        public void appendValues(VectorBuilder builder, int[] positions, int start, int end) {
            for (int index = start; index < end; index++) {
                builder.appendFrom(entries, (int) codes.getLong(positions[index]));
            }
        }

        @Override
        long getSizeBytes() {
            return super.getSizeBytes() + entries.getSizeBytes() + codes.getSizeBytes();
        }
    }
}
