package io.wharf.store;

import com.google.protobuf.ByteString;

/** The range semantics of {@link ObjectStore#getRange}. */
public final class ByteRanges {
    private ByteRanges() {}

    /** Returns how many of {@code length} bytes from {@code offset} exist in an object of {@code sizeBytes}. */
    public static int clampLength(long sizeBytes, long offset, int length) {
        if (offset < 0 || length < 0) {
            throw new IllegalArgumentException("offset " + offset + " and length " + length + " must not be negative");
        }
        return Math.clamp(sizeBytes - offset, 0, length);
    }

    public static ByteString sliceContent(ByteString content, long offset, int length) {
        int byteCount = clampLength(content.size(), offset, length);
        return byteCount == 0 ? ByteString.EMPTY : content.substring((int) offset, (int) offset + byteCount);
    }
}
