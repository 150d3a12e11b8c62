package io.wharf.table.projection.run;

import io.wharf.table.TableStorage;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageChecksums;
import io.wharf.table.page.PageReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Reads the pages of a merge, which are nearly adjacent, as few large ranges that displace nothing from the cache. */
record SequentialPageReader(TableStorage storage) implements PageReader {
    private static final int MAX_GAP_BYTES = 32 << 10;

    @Override
    public Supplier<List<ByteBuffer>> startReads(List<PageAddress> addresses) {
        List<List<PageAddress>> ranges = new ArrayList<>();
        for (PageAddress address : addresses) {
            if (ranges.isEmpty() || !followsClosely(ranges.getLast().getLast(), address)) {
                ranges.add(new ArrayList<>());
            }
            ranges.getLast().add(address);
        }
        return () -> storage.getIndexReaders().mapInParallel(ranges, this::readRange).stream()
                .flatMap(List::stream)
                .toList();
    }

    private static boolean followsClosely(PageAddress previous, PageAddress next) {
        long gapBytes = next.offset() - previous.offset() - previous.length();
        return gapBytes >= 0
                && gapBytes <= MAX_GAP_BYTES
                && previous.object().getKey().equals(next.object().getKey());
    }

    private List<ByteBuffer> readRange(List<PageAddress> pages) {
        long offset = pages.getFirst().offset();
        ByteRange range = ByteRange.createRange(
                offset, pages.getLast().offset() + pages.getLast().length());
        ByteBuffer bytes = storage.getObjectReader()
                .readRangesOnce(pages.getFirst().object(), List.of(range))
                .getFirst();
        return pages.stream()
                .map(page -> PageChecksums.verifyPage(
                        page, bytes.slice(bytes.position() + (int) (page.offset() - offset), page.length())))
                .toList();
    }
}
