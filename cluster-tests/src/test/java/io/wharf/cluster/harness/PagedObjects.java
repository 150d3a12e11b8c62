package io.wharf.cluster.harness;

import com.google.protobuf.ByteString;
import io.wharf.table.cache.BlockCache;
import io.wharf.table.cache.ObjectTrailer;
import io.wharf.table.cache.ObjectTransfers;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageChecksums;
import io.wharf.table.proto.ObjectReference;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Objects of random pages, whose content follows from their address. */
public final class PagedObjects {
    private PagedObjects() {}

    /** Uploads an object, leaves it in {@code cache}, and returns its pages. */
    public static List<PageAddress> storeObject(
            BlockCache cache, ObjectTransfers transfers, int seed, int pageCount, int pageBytes) {
        ByteBuffer content = ByteBuffer.allocate(pageCount * pageBytes);
        for (int offset = 0; offset < content.capacity(); offset += pageBytes) {
            content.put(offset + PageChecksums.CHECKSUM_BYTES, createContent(seed, offset, pageBytes));
            PageChecksums.writeChecksum(content.slice(offset, pageBytes), seed, offset);
        }
        ObjectReference object = cache.createObject(path -> {
            Files.write(path, content.array());
            ObjectReference reference = ObjectTrailer.insertTrailer(
                    ObjectTransfers.describeBytes("databases/1/data/" + seed, ByteString.copyFrom(content.array())),
                    path,
                    0);
            transfers.uploadFile(reference, path);
            return reference;
        });
        return IntStream.range(0, pageCount)
                .mapToObj(index -> new PageAddress(object, seed, (long) index * pageBytes, pageBytes))
                .toList();
    }

    public static ByteBuffer createContent(PageAddress address) {
        return ByteBuffer.wrap(createContent(address.checksumSeed(), address.offset(), address.length()));
    }

    private static byte[] createContent(int seed, long offset, int pageBytes) {
        byte[] content = new byte[pageBytes - PageChecksums.CHECKSUM_BYTES];
        new Random(((long) seed << 32) + offset).nextBytes(content);
        return content;
    }
}
