package io.wharf.common.memory;

/** Heap whose contents can be reloaded, such as a cache. Thread-safe. */
public interface RevocableMemory {
    long getHeapBytes();

    /** Evicts down to {@code capacityBytes}, and stays within it until the next call. It must not wait for I/O. */
    void setHeapCapacity(long capacityBytes);
}
