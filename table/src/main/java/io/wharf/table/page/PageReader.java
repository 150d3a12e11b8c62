package io.wharf.table.page;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;

/** Reads verified pages through the node's cache. An absent object is error 72000, and a damaged page XX001. Thread-safe. */
public interface PageReader {
    /**
     * Starts to read {@code addresses}, which may be in any objects and in any order, in one round trip. Returns the cancellable wait
     * for their {@link PageChecksums#sliceContent contents}, in the same order. The caller must not modify the bytes.
     */
    Supplier<List<ByteBuffer>> startReads(List<PageAddress> addresses);

    default List<ByteBuffer> readPages(List<PageAddress> addresses) {
        return startReads(addresses).get();
    }
}
