package io.wharf.duckdb;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Gives Java objects non-zero numbers, which DuckDB stores in place of pointers and passes back to callbacks. */
final class HandleTable<T> {
    private final AtomicLong lastHandle = new AtomicLong();
    private final Map<Long, T> entries = new ConcurrentHashMap<>();

    long addEntry(T entry) {
        long handle = lastHandle.incrementAndGet();
        entries.put(handle, entry);
        return handle;
    }

    T getEntry(long handle) {
        return Objects.requireNonNull(entries.get(handle), "the handle is closed");
    }

    void removeEntry(long handle) {
        entries.remove(handle);
    }
}
