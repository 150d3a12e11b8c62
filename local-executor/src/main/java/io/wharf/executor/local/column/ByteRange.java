package io.wharf.executor.local.column;

import com.google.common.primitives.Bytes;
import io.wharf.data.vector.BytesVector;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The byte strings from {@code minimum} to {@code maximum}, which is null if there is no upper bound. */
@SuppressWarnings("ArrayRecordComponent") // Ranges are never compared.
public record ByteRange(byte[] minimum, byte @Nullable [] maximum, boolean includesNull) {
    public static final ByteRange ALL = new ByteRange(new byte[0], null, true);

    /** Returns the range of the texts that start with {@code prefix}. */
    public static ByteRange createForPrefix(String prefix) {
        byte[] bytes = prefix.getBytes(StandardCharsets.UTF_8);
        // UTF-8 has no byte 0xFF.
        return new ByteRange(bytes, Bytes.concat(bytes, new byte[] {(byte) 0xFF}), false);
    }

    /** Returns the values of at least {@code bound} if {@code isMinimum}, otherwise those of at most {@code bound}. */
    public static ByteRange createForBound(byte[] bound, boolean isMinimum, boolean includesNull) {
        return isMinimum ? new ByteRange(bound, null, includesNull) : new ByteRange(ALL.minimum, bound, includesNull);
    }

    public ByteRange intersectRange(ByteRange other) {
        return new ByteRange(
                startsBefore(other) ? other.minimum : minimum,
                endsBefore(other) ? maximum : other.maximum,
                includesNull && other.includesNull);
    }

    public boolean includesValue(BytesVector values, int index) {
        return values.isNull(index)
                ? includesNull
                : compareValue(values, index, minimum) >= 0
                        && (maximum == null || compareValue(values, index, maximum) <= 0);
    }

    static int compareValue(BytesVector values, int index, byte[] bound) {
        return Arrays.compareUnsigned(
                values.getBytes(), values.getOffsets()[index], values.getOffsets()[index + 1], bound, 0, bound.length);
    }

    private boolean startsBefore(ByteRange other) {
        return Arrays.compareUnsigned(minimum, other.minimum) < 0;
    }

    private boolean endsBefore(ByteRange other) {
        return maximum != null && (other.maximum == null || Arrays.compareUnsigned(maximum, other.maximum) < 0);
    }
}
