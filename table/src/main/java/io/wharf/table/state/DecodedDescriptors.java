package io.wharf.table.state;

import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.common.memory.RevocableMemory;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Bounds what the {@link PackedDescriptor descriptors} of a process have decoded. The oldest loses its fields first, even if it is in use,
 * because decoding them again is cheaper than recording each use. Thread-safe.
 */
final class DecodedDescriptors implements RevocableMemory {
    /** Uniform reads of a large table fill any capacity, and a miss takes microseconds. */
    private static final long MAX_BYTES = Math.min(MemoryUse.FILE_DESCRIPTORS.getLimitBytes(), 96 << 20);

    static final DecodedDescriptors INSTANCE = createRegistered();

    // Guarded by this.
    private final Queue<PackedDescriptor> descriptors = new ArrayDeque<>();
    private long heapBytes;
    private long capacityBytes = MAX_BYTES;

    private static DecodedDescriptors createRegistered() {
        DecodedDescriptors cache = new DecodedDescriptors();
        MemoryPool.HEAP.registerCache(MemoryUse.FILE_DESCRIPTORS, MAX_BYTES, cache);
        return cache;
    }

    synchronized void addDescriptor(PackedDescriptor descriptor) {
        descriptors.add(descriptor);
        heapBytes += descriptor.estimateDecodedBytes();
        setHeapCapacity(capacityBytes);
    }

    @Override
    public synchronized long getHeapBytes() {
        return heapBytes;
    }

    @Override
    public synchronized void setHeapCapacity(long newCapacityBytes) {
        capacityBytes = newCapacityBytes;
        while (heapBytes > capacityBytes && !descriptors.isEmpty()) {
            PackedDescriptor oldest = descriptors.remove();
            oldest.dropDecodedFields();
            heapBytes -= oldest.estimateDecodedBytes();
        }
    }
}
