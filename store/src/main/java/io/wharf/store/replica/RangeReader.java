package io.wharf.store.replica;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.wharf.store.ByteRanges;
import io.wharf.store.ObjectStore.Range;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.ReadRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers {@link ReadRanges} from whatever this node has stored, even if it does not vote. Thread-safe. */
final class RangeReader {
    private static final int MAX_CACHED_KEY_COUNT = 50_000;

    private final Function<ByteString, KeyRecord> readRecord;
    private final BlobStore blobs;
    private final Cache<ByteString, ByteString> blobIdsByKey = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_KEY_COUNT)
            .executor(Runnable::run)
            .build();

    /** {@code readRecord} returns a key's record with its inline content. */
    RangeReader(Function<ByteString, KeyRecord> readRecord, BlobStore blobs) {
        this.readRecord = readRecord;
        this.blobs = blobs;
    }

    /** Returns the unverified bytes of each range. They are fewer than its length if the node lacks them. */
    List<ByteString> readRanges(ReadRanges request) {
        ByteString[] contents = new ByteString[request.getOffsetsCount()];
        for (int keyIndex = 0; keyIndex < request.getKeysCount(); keyIndex++) {
            List<Integer> rangeIndexes = new ArrayList<>();
            List<Range> ranges = new ArrayList<>();
            for (int index = 0; index < contents.length; index++) {
                if (request.getKeyIndexes(index) == keyIndex) {
                    rangeIndexes.add(index);
                    ranges.add(new Range(request.getOffsets(index), request.getLengths(index)));
                }
            }
            List<ByteString> found = readObjectRanges(request.getKeys(keyIndex), ranges);
            for (int rank = 0; rank < ranges.size(); rank++) {
                contents[rangeIndexes.get(rank)] = found == null ? ByteString.EMPTY : found.get(rank);
            }
        }
        return Arrays.asList(contents);
    }

    private @Nullable List<ByteString> readObjectRanges(ByteString key, List<Range> ranges) {
        ByteString blobId = blobIdsByKey.getIfPresent(key);
        if (blobId == null) {
            KeyRecord record = readRecord.apply(key);
            if (record.getValue().getBlobId().isEmpty()) {
                return ranges.stream()
                        .map(range -> ByteRanges.sliceContent(record.getContent(), range.offset(), range.length()))
                        .toList();
            }
            // Parsed bytes share the memory of their whole message.
            blobId = ByteString.copyFrom(record.getValue().getBlobId().toByteArray());
            blobIdsByKey.put(ByteString.copyFrom(key.toByteArray()), blobId);
        }
        List<ByteString> contents = blobs.readUnverifiedRanges(blobId, ranges);
        if (contents == null) {
            blobIdsByKey.invalidate(key);
        }
        return contents;
    }
}
