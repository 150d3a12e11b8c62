package io.wharf.data;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates the memory that boxed values take in the heap or as text, whichever is more. */
public final class ValueSizes {
    /** The size of a small value with its reference. */
    public static final int BOXED_VALUE_BYTES = 32;

    /** A parameter of an execution that is no SQL value. */
    public interface Sized {
        long getSizeBytes();
    }

    private ValueSizes() {}

    public static long estimateSizeBytes(@Nullable Object value) {
        if (!(value instanceof List<?> elements)) {
            return estimateShallowSizeBytes(value);
        }
        long sizeBytes = BOXED_VALUE_BYTES;
        for (Object element : elements) {
            sizeBytes += estimateSizeBytes(element);
        }
        return sizeBytes;
    }

    /** Takes constant time, by counting each element of an array as a small value. */
    public static long estimateShallowSizeBytes(@Nullable Object value) {
        long contentBytes = 0;
        if (value instanceof String text) {
            contentBytes = text.length();
        } else if (value instanceof byte[] bytes) {
            contentBytes = bytes.length;
        } else if (value instanceof BigDecimal number) {
            contentBytes = Math.max(number.precision(), Math.abs(number.scale()));
        } else if (value instanceof List<?> elements) {
            contentBytes = (long) BOXED_VALUE_BYTES * elements.size();
        } else if (value instanceof Sized sized) {
            contentBytes = sized.getSizeBytes();
        }
        return BOXED_VALUE_BYTES + contentBytes;
    }
}
