package io.wharf.store.s3;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStore.StoredObject;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Tests at start-up that a server enforces conditional writes, on which leases and the manifest log depend. */
final class ConditionalWriteProbe {
    private static final int RACER_COUNT = 8;

    private ConditionalWriteProbe() {}

    /** Throws {@link IllegalStateException} if racing writes do not have exactly one winner, or a stale ETag matches. */
    static void verifyStore(ObjectStore store, String storeName) {
        String key = "probes/" + UUID.randomUUID();
        try {
            String firstEtag = raceWrites(
                    store, storeName, key, "If-None-Match", content -> store.putObjectIfAbsent(key, content));
            raceWrites(store, storeName, key, "If-Match", content -> store.putObjectIfMatch(key, firstEtag, content));
            if (store.putObjectIfMatch(key, firstEtag, ByteString.EMPTY).isPresent()) {
                throw new IllegalStateException(storeName + " cannot be used: it accepts If-Match with a stale ETag");
            }
        } finally {
            store.deleteObject(key);
        }
    }

    @CanIgnoreReturnValue
    private static String raceWrites(
            ObjectStore store,
            String storeName,
            String key,
            String header,
            Function<ByteString, Optional<String>> write) {
        List<StoredObject> winners = IntStream.range(0, RACER_COUNT)
                .mapToObj(racer -> ByteString.copyFromUtf8(header + racer))
                .gather(Gatherers.mapConcurrent(
                        RACER_COUNT, content -> write.apply(content).map(etag -> new StoredObject(content, etag))))
                .flatMap(Optional::stream)
                .toList();
        if (winners.size() != 1 || !store.getObject(key).equals(Optional.of(winners.getFirst()))) {
            throw new IllegalStateException(storeName + " cannot be used: " + winners.size() + " of " + RACER_COUNT
                    + " racing writes with " + header + " succeeded, where exactly one must succeed and be stored");
        }
        return winners.getFirst().etag();
    }
}
