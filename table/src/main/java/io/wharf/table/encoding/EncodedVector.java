package io.wharf.table.encoding;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.ObjectVector;
import io.wharf.data.vector.VectorBuilder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One column of an encoded row batch. Not thread-safe. */
public final class EncodedVector {
    private final SqlType type;
    private final int size;
    private final int version;
    private final ByteBuffer bytes;
    private final int @Nullable [] stringOffsets;
    private @Nullable ColumnVector decodedVector;

    EncodedVector(
            SqlType type,
            int size,
            int version,
            ByteBuffer bytes,
            int @Nullable [] stringOffsets,
            @Nullable ColumnVector decodedVector) {
        this.type = type;
        this.size = size;
        this.version = version;
        this.bytes = bytes;
        this.stringOffsets = stringOffsets;
        this.decodedVector = decodedVector;
    }

    public ColumnVector decodeVector() {
        if (decodedVector == null) {
            decodedVector = RowBatchEncoding.readVector(new ByteReader(bytes.duplicate()), type, size, version);
        }
        return decodedVector;
    }

    ByteBuffer getBytes() {
        return bytes.duplicate();
    }

    LazyVector selectRange(int startIndex, int endIndex) {
        return new Range(this, startIndex, endIndex);
    }

    private record Range(EncodedVector source, int startIndex, int endIndex) implements LazyVector {
        @Override
        public ColumnVector getVector() {
            int count = endIndex - startIndex;
            if (count == source.size) {
                return source.decodeVector();
            }
            VectorBuilder builder = new VectorBuilder(source.type, count);
            builder.appendRange(source.decodeVector(), startIndex, count);
            return builder.build();
        }

        @Override
        public long getSizeBytes() {
            long count = (long) endIndex - startIndex;
            int[] offsets = source.stringOffsets;
            return switch (source.type.getVectorKind()) {
                case LONG, DOUBLE -> count * Long.BYTES;
                case BYTES ->
                    offsets == null
                            ? getVector().getSizeBytes()
                            : count * Integer.BYTES + offsets[endIndex] - offsets[startIndex];
                case OBJECT ->
                    source.type.elementType() == null
                            ? count * ObjectVector.ESTIMATED_VALUE_BYTES
                            : getVector().getSizeBytes();
            };
        }

        @Override
        public LazyVector detachVector() {
            byte[] copy = new byte[source.bytes.remaining()];
            source.bytes.get(0, copy);
            return new EncodedVector(
                            source.type,
                            source.size,
                            source.version,
                            ByteBuffer.wrap(copy).asReadOnlyBuffer(),
                            null,
                            null)
                    .selectRange(startIndex, endIndex);
        }

        @Override
        public long getHeapBytes() {
            return source.bytes.remaining();
        }
    }
}
