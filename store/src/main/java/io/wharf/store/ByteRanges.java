package io.wharf.store;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** The range semantics of {@link ObjectStore#getRange}. */
public final class ByteRanges {
    private static final int MAX_CONCURRENT_READS = 32;

    private ByteRanges() {}

    /** Returns the results of {@code reader} for all of {@code ranges}, or empty if one of them is. */
    public static Optional<List<ByteString>> readConcurrently(
            List<ObjectStore.Range> ranges, Function<ObjectStore.Range, Optional<ByteString>> reader) {
        List<ByteString> contents = (ranges.size() == 1
                        ? ranges.stream().map(reader)
                        : ranges.stream().gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READS, reader)))
                .flatMap(Optional::stream)
                .toList();
        return contents.size() == ranges.size() ? Optional.of(contents) : Optional.empty();
    }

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
