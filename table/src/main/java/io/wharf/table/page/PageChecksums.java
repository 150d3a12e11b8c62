package io.wharf.table.page;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** A page starts with the CRC-32C of its object's seed, its offset and its content. So an intact page of another address is rejected too. */
public final class PageChecksums {
    public static final int CHECKSUM_BYTES = Integer.BYTES;

    private PageChecksums() {}

    /** Overwrites the first {@link #CHECKSUM_BYTES} of the remaining bytes of {@code page}, which will be stored at {@code offset}. */
    public static void writeChecksum(ByteBuffer page, int checksumSeed, long offset) {
        page.slice().order(ByteOrder.LITTLE_ENDIAN).putInt(computeChecksum(page, checksumSeed, offset));
    }

    /** Returns whether the remaining bytes of {@code page} are those of {@code address}. */
    public static boolean isIntact(PageAddress address, ByteBuffer page) {
        return page.remaining() == address.length()
                && page.slice().order(ByteOrder.LITTLE_ENDIAN).getInt()
                        == computeChecksum(page, address.checksumSeed(), address.offset());
    }

    /** Returns the content of {@code page}, or throws XX001 unless it {@link #isIntact is intact}. */
    public static ByteBuffer verifyPage(PageAddress address, ByteBuffer page) {
        if (!isIntact(address, page)) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "the page of %d bytes at offset %d of object %s has a wrong checksum"
                            .formatted(
                                    address.length(),
                                    address.offset(),
                                    address.object().getKey()));
        }
        return sliceContent(page);
    }

    /** Returns the bytes after the checksum, as a little-endian buffer. */
    public static ByteBuffer sliceContent(ByteBuffer page) {
        return page.slice(page.position() + CHECKSUM_BYTES, page.remaining() - CHECKSUM_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    private static int computeChecksum(ByteBuffer page, int checksumSeed, long offset) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(checksumSeed)
                .putLong(offset)
                .flip());
        checksum.update(sliceContent(page));
        return (int) checksum.getValue();
    }
}
