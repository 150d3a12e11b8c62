package io.wharf.table.cache;

import io.wharf.table.encoding.ByteRange;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageChecksums;
import io.wharf.table.page.PageReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;

/** Reads pages as ranges of the block cache. */
public final class PageCache implements PageReader {
    private final BlockCache blocks;

    public PageCache(BlockCache blocks) {
        this.blocks = blocks;
    }

    @Override
    public Supplier<List<ByteBuffer>> startReads(List<PageAddress> addresses) {
        List<Supplier<ByteBuffer>> reads =
                addresses.stream().map(this::startRead).toList();
        return () -> reads.stream().map(Supplier::get).toList();
    }

    private Supplier<ByteBuffer> startRead(PageAddress address) {
        Supplier<List<ByteBuffer>> read =
                blocks.startRead(address.object(), List.of(new ByteRange(address.offset(), address.length())));
        return () -> PageChecksums.verifyPage(address, read.get().getFirst());
    }
}
