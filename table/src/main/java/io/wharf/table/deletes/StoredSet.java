package io.wharf.table.deletes;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import io.wharf.table.page.PageAddress;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.StoredSetRecord;
import java.nio.ByteBuffer;

/** The handle of a non-empty set in storage, whose pages are read on demand. Equal handles share their decoded pages. Thread-safe. */
public abstract sealed class StoredSet permits StoredPositions, StoredIds {
    /** The handle, its directory's header, the layer that has it, and a share of its container. */
    private static final long HANDLE_BYTES = 128;

    private static final Interner<Container> CONTAINERS = Interners.newWeakInterner();

    /** What the sets of one object share. */
    private record Container(StoredSetCache cache, ObjectReference object, int checksumSeed) {}

    final long firstValue;
    final long endValue;

    private final Container container;
    private final long offset;
    private final int size;
    private final byte[] directory;

    /** A stale value only costs a lookup in the cache. */
    private StoredSetCache.Slot slot = StoredSetCache.Slot.EVICTED;

    StoredSet(StoredSetCache cache, StoredSetRecord record) {
        container = CONTAINERS.intern(new Container(cache, record.getObject(), record.getChecksumSeed()));
        offset = record.getOffset();
        firstValue = record.getFirstValue();
        endValue = firstValue + record.getSpan();
        size = record.getSize();
        directory = record.getDirectory().toByteArray();
    }

    public final StoredSetRecord encodeRecord() {
        return StoredSetRecord.newBuilder()
                .setObject(container.object)
                .setChecksumSeed(container.checksumSeed)
                .setOffset(offset)
                .setFirstValue(firstValue)
                .setSpan(endValue - firstValue)
                .setSize(size)
                .setDirectory(ByteString.copyFrom(directory))
                .build();
    }

    public final ObjectReference getObject() {
        return container.object;
    }

    final StoredSetCache getCache() {
        return container.cache;
    }

    public final long getOffset() {
        return offset;
    }

    public final int size() {
        return size;
    }

    /** Returns the size of the handle. The cache accounts for the pages. */
    public final long getHeapBytes() {
        return HANDLE_BYTES + directory.length;
    }

    /** Returns about the most heap that the decoded pages can take. */
    public abstract long estimateDecodedBytes();

    public final void requestAllPages(PageLoads loads) {
        DecodedSet decoded = openSet();
        for (int pageIndex = 0; pageIndex < decoded.directory.getPageCount(); pageIndex++) {
            loads.addPage(decoded, pageIndex);
        }
    }

    @Override
    public final boolean equals(Object other) {
        return other instanceof StoredSet set
                && offset == set.offset
                && firstValue == set.firstValue
                && getObject().getKey().equals(set.getObject().getKey());
    }

    @Override
    public final int hashCode() {
        return 31 * getObject().getKey().hashCode() + Long.hashCode(offset);
    }

    /** Returns the entry of the cache, which may have no pages yet. It reads nothing. */
    final DecodedSet openSet() {
        DecodedSet decoded = slot.findSet();
        if (decoded == null) {
            decoded = getCache().openSet(this);
            slot = decoded.slot;
        }
        return decoded;
    }

    final PageDirectory decodeDirectory() {
        return new PageDirectory(directory, firstValue);
    }

    final PageAddress getAddress(PageDirectory pages, int pageIndex) {
        int start = pages.getOffset(pageIndex);
        return new PageAddress(
                container.object, container.checksumSeed, offset + start, pages.getOffset(pageIndex + 1) - start);
    }

    /** Returns the length of {@link DecodedSet#bitmapPages}. */
    abstract int getBitmapPageCount();

    /** Stores the decoded {@code content} of a page in {@code decoded}, and returns its heap size. */
    abstract long decodePage(DecodedSet decoded, int pageIndex, ByteBuffer content);
}
