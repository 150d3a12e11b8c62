package io.wharf.table.cache;

import io.wharf.table.encoding.ByteRange;
import io.wharf.table.proto.ObjectReference;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Reads verified ranges of stored objects through the node's cache. An absent object is error 72000, and a damaged one XX001.
 * Waits for the store are cancellable. Thread-safe.
 */
public interface ObjectReader {
    /** See {@link io.wharf.table.encoding.RangeReader}. The caller must not modify the results. */
    default List<ByteBuffer> readRanges(ObjectReference object, List<ByteRange> ranges) {
        return startRead(object, ranges).get();
    }

    /** Starts {@link #readRanges} and returns the wait for it, so that one thread reads several objects in one round trip. */
    Supplier<List<ByteBuffer>> startRead(ObjectReference object, List<ByteRange> ranges);

    /**
     * Calls {@code start}, which loads the object's metadata of {@code type}, starts a read and returns the wait for it. If that metadata is
     * not in the heap, another thread calls it, so that this one does not block.
     */
    <T> Supplier<T> startAfterMetadata(ObjectReference object, Class<?> type, Supplier<Supplier<T>> start);

    /** Like {@link #readRanges}, for a scan or merge, whose ranges must not evict those of lookups. */
    List<ByteBuffer> readRangesOnce(ObjectReference object, List<ByteRange> ranges);

    /**
     * Returns the object's parsed metadata of {@code type}, which stays in the heap while it is used often. Concurrent
     * callers may each run {@code loader}, which holds no lock. {@code weigher} returns its size in bytes.
     */
    <T> T loadMetadata(ObjectReference object, Class<T> type, Supplier<T> loader, ToIntFunction<T> weigher);
}
