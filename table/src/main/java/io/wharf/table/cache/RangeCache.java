package io.wharf.table.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.proto.ObjectReference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Reads verified ranges of objects from the store, and keeps the most frequently read ones in the heap, with the objects'
 * trailers and parsed footers. Thread-safe.
 */
public final class RangeCache implements ObjectReader {
    /** Transferring this much costs about as much as another request. */
    private static final int MAX_GAP_BYTES = 64 << 10;

    private static final int MAX_COALESCED_BYTES = 2 << 20;

    /** The ranges of a larger read are unlikely to be read again, and are not copied to the cache. */
    private static final int MAX_CACHED_READ_BYTES = 2 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 256;

    /** {@code part} is a {@link ByteRange}, or the class of the metadata. */
    private record Key(String objectKey, Object part) {}

    private record Entry(Object value, int sizeBytes) {}

    private final ObjectTransfers transfers;
    private final Cache<Key, Entry> entries;

    public RangeCache(ObjectTransfers transfers, long capacityBytes) {
        this.transfers = transfers;
        entries = Caffeine.newBuilder()
                .maximumWeight(capacityBytes)
                .weigher((Key _, Entry entry) -> ENTRY_OVERHEAD_BYTES + entry.sizeBytes)
                .build();
    }

    @Override
    public <T> T loadMetadata(ObjectReference object, Class<T> type, Supplier<T> loader, ToIntFunction<T> weigher) {
        Key key = new Key(object.getKey(), type);
        Entry entry = entries.getIfPresent(key);
        if (entry != null) {
            return type.cast(entry.value);
        }
        T metadata = loader.get();
        entries.put(key, new Entry(metadata, weigher.applyAsInt(metadata)));
        return metadata;
    }

    @Override
    public List<ByteBuffer> readRanges(ObjectReference object, List<ByteRange> ranges) {
        return readRanges(object, ranges, MAX_CACHED_READ_BYTES);
    }

    @Override
    public List<ByteBuffer> readRangesOnce(ObjectReference object, List<ByteRange> ranges) {
        return readRanges(object, ranges, 0);
    }

    private List<ByteBuffer> readRanges(ObjectReference object, List<ByteRange> ranges, int maxCachedBytes) {
        Map<ByteRange, ByteBuffer> contents = new HashMap<>();
        List<ByteRange> missingRanges = new ArrayList<>();
        for (ByteRange range : ranges.stream().distinct().toList()) {
            Entry entry = entries.getIfPresent(new Key(object.getKey(), range));
            if (entry != null) {
                contents.put(range, ByteBuffer.wrap((byte[]) entry.value));
            } else if (range.length() == 0) {
                contents.put(range, ByteBuffer.allocate(0));
            } else if (ObjectTrailer.hasTrailer(object) && range.offset() >= object.getTrailerOffset()) {
                contents.put(range, loadTrailer(object).sliceRange(range));
            } else {
                missingRanges.add(range);
            }
        }
        if (!missingRanges.isEmpty()) {
            missingRanges.sort(Comparator.comparingLong(ByteRange::offset));
            fetchRanges(object, missingRanges, maxCachedBytes, contents);
        }
        return ranges.stream()
                .map(range ->
                        Objects.requireNonNull(contents.get(range)).duplicate().order(ByteOrder.LITTLE_ENDIAN))
                .toList();
    }

    private void fetchRanges(
            ObjectReference object,
            List<ByteRange> sortedRanges,
            int maxCachedBytes,
            Map<ByteRange, ByteBuffer> contents) {
        ObjectTrailer trailer = ObjectTrailer.hasTrailer(object) ? loadTrailer(object) : null;
        List<ByteRange> requests = coalesceRanges(
                trailer == null
                        ? sortedRanges
                        : sortedRanges.stream().map(trailer::alignToBlocks).toList());
        List<ByteBuffer> responses = transfers.downloadRanges(object, requests);
        for (int index = 0; trailer != null && index < requests.size(); index++) {
            trailer.verifyBlocks(requests.get(index), responses.get(index));
        }
        boolean cachesRanges =
                sortedRanges.stream().mapToLong(ByteRange::length).sum() <= maxCachedBytes;
        int requestIndex = 0;
        for (ByteRange range : sortedRanges) {
            while (requests.get(requestIndex).getEndOffset() < range.getEndOffset()) {
                requestIndex++;
            }
            ByteBuffer content = responses
                    .get(requestIndex)
                    .slice((int) (range.offset() - requests.get(requestIndex).offset()), range.length());
            contents.put(range, content);
            if (cachesRanges) {
                byte[] copy = new byte[range.length()];
                content.get(0, copy);
                entries.put(new Key(object.getKey(), range), new Entry(copy, copy.length));
            }
        }
    }

    /** Each of {@code sortedRanges} lies within one of the returned ranges. */
    private static List<ByteRange> coalesceRanges(List<ByteRange> sortedRanges) {
        List<ByteRange> requests = new ArrayList<>(List.of(sortedRanges.getFirst()));
        for (ByteRange range : sortedRanges) {
            ByteRange last = requests.getLast();
            if (range.getEndOffset() <= last.getEndOffset()) {
                continue;
            }
            if (range.offset() - last.getEndOffset() <= MAX_GAP_BYTES
                    && range.getEndOffset() - last.offset() <= MAX_COALESCED_BYTES) {
                requests.set(requests.size() - 1, ByteRange.createRange(last.offset(), range.getEndOffset()));
            } else {
                requests.add(range);
            }
        }
        return requests;
    }

    private ObjectTrailer loadTrailer(ObjectReference object) {
        ByteRange range = ObjectTrailer.getRange(object);
        return loadMetadata(
                object,
                ObjectTrailer.class,
                () -> new ObjectTrailer(
                        object, transfers.downloadRanges(object, List.of(range)).getFirst()),
                _ -> range.length());
    }
}
