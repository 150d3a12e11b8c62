package io.wharf.table.projection.run;

import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.BitPacking;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.page.PageChecksums;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;

/** Appends checksummed pages to one part. */
final class PageWriter {
    /** The range of a page in its part. */
    record Location(long offset, int length) {}

    private final ColumnPage.Encoder encoder = new ColumnPage.Encoder();
    private final int checksumSeed = ThreadLocalRandom.current().nextInt();
    private final OutputStream output;
    private long sizeBytes;

    PageWriter(OutputStream output) {
        this.output = output;
    }

    int getChecksumSeed() {
        return checksumSeed;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    ColumnPage.Encoder getEncoder() {
        return encoder;
    }

    /** Returns a buffer for the content of a page. */
    static ByteWriter startPage(int expectedSizeBytes) {
        ByteWriter page = new ByteWriter(expectedSizeBytes + 32);
        page.reserveBytes(PageChecksums.CHECKSUM_BYTES).putInt(0);
        return page;
    }

    static void appendPadding(ByteWriter page) {
        page.reserveBytes(BitPacking.PADDING_BYTES).putLong(0);
    }

    Location finishPage(ByteWriter page) {
        appendPadding(page);
        ByteBuffer content = page.getContent();
        PageChecksums.writeChecksum(content, checksumSeed, sizeBytes);
        try {
            output.write(content.array(), content.arrayOffset(), content.remaining());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        Location location = new Location(sizeBytes, content.remaining());
        sizeBytes += location.length;
        return location;
    }

    Location writePage(RowBatch rows) {
        ByteWriter page = startPage(4096);
        encoder.writePage(rows.columns(), 0, rows.rowCount(), page);
        return finishPage(page);
    }
}
