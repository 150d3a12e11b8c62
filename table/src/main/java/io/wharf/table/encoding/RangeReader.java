package io.wharf.table.encoding;

import java.nio.ByteBuffer;
import java.util.List;

/** Reads parts of one immutable object. One call costs about one round trip, however many ranges it has. */
@FunctionalInterface
public interface RangeReader {
    /** Returns a little-endian buffer for each of {@code ranges}, with its first byte at index 0. It must not be changed. */
    List<ByteBuffer> readRanges(List<ByteRange> ranges);
}
