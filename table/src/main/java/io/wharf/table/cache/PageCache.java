package io.wharf.table.cache;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageChecksums;
import io.wharf.table.page.PageReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads pages from the heap, from the blocks on the node's disk, or else from the store. See journal/page-reads.md. */
final class PageCache implements PageReader {
    private record PageKey(String objectKey, long offset, int length) implements HeapBlocks.Key {
        PageKey(PageAddress address) {
            this(address.object().getKey(), address.offset(), address.length());
        }
    }

    private final ObjectTransfers transfers;
    private final BlockDirectory directory;
    private final HeapBlocks heapBlocks;

    PageCache(ObjectTransfers transfers, BlockDirectory directory, HeapBlocks heapBlocks) {
        this.transfers = transfers;
        this.directory = directory;
        this.heapBlocks = heapBlocks;
    }

    @Override
    public Supplier<List<ByteBuffer>> startReads(List<PageAddress> addresses) {
        List<byte @Nullable []> cachedPages = new ArrayList<>(addresses.size());
        List<PageAddress> missing = new ArrayList<>();
        long sizeBytes = 0;
        for (PageAddress address : addresses) {
            byte[] page = findCachedPage(address);
            cachedPages.add(page);
            if (page == null) {
                missing.add(address);
            }
            sizeBytes += address.length();
        }
        transfers.getStatistics().recordRead(sizeBytes);
        Supplier<List<ByteString>> download = missing.isEmpty() ? List::of : transfers.startPageDownload(missing);
        return () -> {
            List<ByteString> fetchedPages = download.get();
            List<ByteBuffer> contents = new ArrayList<>(cachedPages.size());
            int rank = 0;
            for (byte[] page : cachedPages) {
                if (page == null) {
                    heapBlocks.offerBlock(new PageKey(missing.get(rank)), fetchedPages.get(rank));
                    // Decoders need a buffer with an accessible array.
                    page = fetchedPages.get(rank++).toByteArray();
                }
                contents.add(PageChecksums.sliceContent(ByteBuffer.wrap(page)));
            }
            return contents;
        };
    }

    private byte @Nullable [] findCachedPage(PageAddress address) {
        PageKey key = new PageKey(address);
        byte[] cached = heapBlocks.findBlock(key);
        ByteString page = cached == null ? readFromDisk(address) : null;
        if (page == null) {
            return cached;
        }
        heapBlocks.offerBlock(key, page);
        return page.toByteArray();
    }

    private @Nullable ByteString readFromDisk(PageAddress address) {
        ByteRange range = new ByteRange(address.offset(), address.length());
        BlockCache.checkRange(address.object(), range);
        CachedObject cached = directory.findObject(address.object().getKey());
        if (cached == null) {
            return null;
        }
        BitSet blocks = Blocks.selectBlocks(List.of(range));
        if (!cached.selectCachedBlocks(blocks).equals(blocks)) {
            return null;
        }
        cached.recordUse(blocks, ReadKind.LOOKUP);
        try {
            ByteBuffer page = cached.getFile().readUnverifiedRange(range);
            return PageChecksums.isIntact(address, page) ? UnsafeByteOperations.unsafeWrap(page) : null;
        } catch (UncheckedIOException _) {
            // The file was evicted, or the disk has failed.
            return null;
        }
    }
}
