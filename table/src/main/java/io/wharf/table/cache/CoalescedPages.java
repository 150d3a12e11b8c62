package io.wharf.table.cache;

import io.wharf.table.encoding.ByteRange;
import io.wharf.table.parquet.ParquetReader;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;

/** Reads adjacent pages together, so that a block that holds several is read and verified once. One thread uses it. */
final class CoalescedPages implements ParquetReader.PageSource {
    private static final int MAX_READ_BYTES = 128 << 10;

    private final ParquetReader.PageSource source;
    private final Long2IntOpenHashMap lengthsByOffset = new Long2IntOpenHashMap();
    private byte[] buffer = new byte[0];
    private ByteRange bufferedRange = new ByteRange(0, 0);

    /** It reads from {@code source} no page but the requested ones and {@code selectedPages}. */
    CoalescedPages(ParquetReader.PageSource source, List<ByteRange> selectedPages) {
        this.source = source;
        selectedPages.forEach(page -> lengthsByOffset.put(page.offset(), page.length()));
    }

    @Override
    public void copyRange(ByteRange range, byte[] target) {
        if (range.offset() < bufferedRange.offset() || range.getEndOffset() > bufferedRange.getEndOffset()) {
            ByteRange extended = extendRange(range);
            if (extended.equals(range)) {
                source.copyRange(range, target);
                return;
            }
            buffer = buffer.length == 0 ? new byte[MAX_READ_BYTES] : buffer;
            source.copyRange(extended, buffer);
            bufferedRange = extended;
        }
        System.arraycopy(buffer, (int) (range.offset() - bufferedRange.offset()), target, 0, range.length());
    }

    private ByteRange extendRange(ByteRange range) {
        int length = range.length();
        int nextLength = lengthsByOffset.get(range.offset() + length);
        while (nextLength > 0 && nextLength <= MAX_READ_BYTES - length) {
            length += nextLength;
            nextLength = lengthsByOffset.get(range.offset() + length);
        }
        return new ByteRange(range.offset(), length);
    }
}
