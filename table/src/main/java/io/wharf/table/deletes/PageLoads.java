package io.wharf.table.deletes;

import io.wharf.table.page.PageAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Collects the missing pages of any stored sets of one node, and reads them in few round trips. Not thread-safe. */
public final class PageLoads {
    private static final int MAX_BATCH_BYTES = 2 << 20;

    private record Request(DecodedSet decoded, int pageIndex) {
        PageAddress getAddress() {
            return decoded.set.getAddress(decoded.directory, pageIndex);
        }
    }

    private final Set<Request> requests = new LinkedHashSet<>();
    private long requestedBytes;

    /** Reads the requested pages if they fill a batch. */
    void addPage(DecodedSet decoded, int pageIndex) {
        if (decoded.pages[pageIndex] == null) {
            Request request = new Request(decoded, pageIndex);
            requestedBytes += requests.add(request) ? request.getAddress().length() : 0;
            if (requestedBytes >= MAX_BATCH_BYTES) {
                loadPages();
            }
        }
    }

    /** Reads and decodes the pages that were requested since the last call. */
    public void loadPages() {
        if (requests.isEmpty()) {
            return;
        }
        List<Request> batch = new ArrayList<>(requests);
        requests.clear();
        requestedBytes = 0;
        StoredSetCache cache = batch.getFirst().decoded.set.getCache();
        List<ByteBuffer> contents =
                cache.readPages(batch.stream().map(Request::getAddress).toList());
        for (int index = 0; index < batch.size(); index++) {
            DecodedSet decoded = batch.get(index).decoded;
            int pageIndex = batch.get(index).pageIndex;
            if (decoded.pages[pageIndex] == null) {
                decoded.set
                        .getCache()
                        .addBytes(decoded, decoded.set.decodePage(decoded, pageIndex, contents.get(index)));
            }
        }
    }
}
