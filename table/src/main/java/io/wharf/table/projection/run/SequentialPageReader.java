package io.wharf.table.projection.run;

import io.wharf.table.cache.ObjectReader;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageChecksums;
import io.wharf.table.page.PageReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Reads the pages of a merge, which are nearly adjacent, as few large ranges that displace nothing from the cache. */
record SequentialPageReader(ObjectReader objects) implements PageReader {
    private static final int MAX_GAP_BYTES = 32 << 10;

    @Override
    public Supplier<List<ByteBuffer>> startReads(List<PageAddress> addresses) {
        return () -> {
            List<ByteBuffer> contents = new ArrayList<>(addresses.size());
            while (contents.size() < addresses.size()) {
                int end = contents.size() + 1;
                while (end < addresses.size() && followsClosely(addresses.get(end - 1), addresses.get(end))) {
                    end++;
                }
                readRange(addresses.subList(contents.size(), end), contents);
            }
            return contents;
        };
    }

    private static boolean followsClosely(PageAddress previous, PageAddress next) {
        long gapBytes = next.offset() - previous.offset() - previous.length();
        return gapBytes >= 0
                && gapBytes <= MAX_GAP_BYTES
                && previous.object().getKey().equals(next.object().getKey());
    }

    private void readRange(List<PageAddress> pages, List<ByteBuffer> contents) {
        long offset = pages.getFirst().offset();
        ByteRange range = ByteRange.createRange(
                offset, pages.getLast().offset() + pages.getLast().length());
        ByteBuffer bytes = objects.readRangesOnce(pages.getFirst().object(), List.of(range))
                .getFirst();
        for (PageAddress page : pages) {
            contents.add(PageChecksums.verifyPage(
                    page, bytes.slice(bytes.position() + (int) (page.offset() - offset), page.length())));
        }
    }
}
