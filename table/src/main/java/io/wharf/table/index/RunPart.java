package io.wharf.table.index;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.LeafCursor;
import io.wharf.table.run.PartDirectory;
import io.wharf.table.run.PartFilter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** One object of an {@link IndexRun}, and the reads of it. Thread-safe. */
final class RunPart {
    /** This object, its descriptor and the object key. */
    private static final int OVERHEAD_BYTES = 480;

    private final IndexPart descriptor;
    private final byte[] firstKey;
    private final byte[] lastKey;

    /** Guarded by this. */
    private long unfilteredReadBytes;

    RunPart(IndexPart descriptor) {
        firstKey = descriptor.getFirstKey().toByteArray();
        lastKey = descriptor.getLastKey().toByteArray();
        // The parsed keys would keep their whole log entry in the heap.
        this.descriptor = descriptor.toBuilder()
                .setFirstKey(UnsafeByteOperations.unsafeWrap(firstKey))
                .setLastKey(UnsafeByteOperations.unsafeWrap(lastKey))
                .build();
    }

    IndexPart getDescriptor() {
        return descriptor;
    }

    long estimateHeapBytes() {
        return (long) OVERHEAD_BYTES + firstKey.length + lastKey.length;
    }

    boolean endsBefore(KeySpan span) {
        return Arrays.compareUnsigned(lastKey, span.start()) < 0;
    }

    boolean startsAfter(KeySpan span) {
        return Arrays.compareUnsigned(firstKey, span.end()) >= 0;
    }

    PartDirectory loadDirectory(TableStorage storage) {
        ObjectReference object = descriptor.getObject();
        ByteRange range =
                ByteRange.createRange(object.getSizeBytes() - descriptor.getDirectoryBytes(), object.getSizeBytes());
        return storage.getObjectReader()
                .loadMetadata(
                        object,
                        PartDirectory.class,
                        () -> new PartDirectory(storage.getObjectReader()
                                .readRanges(object, List.of(range))
                                .getFirst()),
                        PartDirectory::estimateHeapBytes);
    }

    /** See {@link io.wharf.table.cache.ObjectReader#startAfterMetadata}. */
    <T> Supplier<T> startWithDirectory(TableStorage storage, Function<PartDirectory, Supplier<T>> start) {
        return storage.getObjectReader()
                .startAfterMetadata(
                        descriptor.getObject(), PartDirectory.class, () -> start.apply(loadDirectory(storage)));
    }

    /** Returns the wait for the leaves at {@code ranges}, which take one round trip. Those of a sequential pass are not cached. */
    Supplier<List<LeafCursor>> startLeafRead(TableStorage storage, List<ByteRange> ranges, boolean isSequential) {
        Supplier<List<ByteBuffer>> leaves = isSequential
                ? () -> storage.getObjectReader().readRangesOnce(descriptor.getObject(), ranges)
                : storage.getObjectReader().startRead(descriptor.getObject(), ranges);
        return () ->
                List.copyOf(Lists.transform(leaves.get(), leaf -> new LeafCursor(leaf, descriptor.getRowIdOffset())));
    }

    /** Counts the reads of {@code leafCount} leaves. Returns true, and starts again, once they reach {@code limitBytes}. */
    synchronized boolean countUnfilteredReads(int leafCount, long limitBytes) {
        unfilteredReadBytes += (long) leafCount * PartDirectory.LEAF_BYTES;
        boolean hasReachedLimit = unfilteredReadBytes >= limitBytes;
        unfilteredReadBytes = hasReachedLimit ? 0 : unfilteredReadBytes;
        return hasReachedLimit;
    }

    PartFilter readFilter(TableStorage storage) {
        ByteRange range = new ByteRange(descriptor.getFilterOffset(), descriptor.getFilterBytes());
        return new PartFilter(storage.getObjectReader()
                .readRangesOnce(descriptor.getObject(), List.of(range))
                .getFirst());
    }
}
