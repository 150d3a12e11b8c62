package io.wharf.table.encoding;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One column of an encoded row batch. Not thread-safe. */
public final class EncodedVector {
    private final SqlType type;
    private final int size;
    private final int version;
    private final ByteBuffer bytes;
    private @Nullable ColumnVector decodedVector;

    EncodedVector(SqlType type, int size, int version, ByteBuffer bytes, @Nullable ColumnVector decodedVector) {
        this.type = type;
        this.size = size;
        this.version = version;
        this.bytes = bytes;
        this.decodedVector = decodedVector;
    }

    public ColumnVector decodeVector() {
        if (decodedVector == null) {
            decodedVector = RowBatchEncoding.readVector(createReader(), type, size, version);
        }
        return decodedVector;
    }

    LazyVector selectRange(int startIndex, int endIndex) {
        return new Range(this, startIndex, endIndex);
    }

    private ByteReader createReader() {
        return new ByteReader(bytes.duplicate());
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
            return source.type.elementType() != null
                    ? getVector().getSizeBytes()
                    : RowBatchEncoding.measureRange(
                            source.createReader(), source.type, source.size, startIndex, endIndex);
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
                            null)
                    .selectRange(startIndex, endIndex);
        }

        @Override
        public long getHeapBytes() {
            return source.bytes.remaining();
        }
    }
}
