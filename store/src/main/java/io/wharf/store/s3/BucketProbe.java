package io.wharf.store.s3;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStore.ObjectPage;
import io.wharf.store.ObjectStore.ObjectSummary;
import io.wharf.store.ObjectStore.StoredObject;
import io.wharf.store.StoreUnavailableException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Tests at start-up the conditional writes and the listings on which leases and the manifest log depend. */
final class BucketProbe {
    private static final int RACER_COUNT = 8;
    private static final int MAX_RACE_COUNT = 10;

    private BucketProbe() {}

    /** Throws {@link IllegalStateException} if {@code store} violates the contract of {@link ObjectStore}. */
    static void verifyStore(ObjectStore store, String storeName) {
        for (int attempt = 1; ; attempt++) {
            try {
                verifyConditionalWrites(store, storeName, "probes/" + UUID.randomUUID());
                break;
            } catch (StoreUnavailableException e) {
                // A loser of the race that the SDK has retried cannot know its outcome.
                if (attempt == MAX_RACE_COUNT
                        || !(e.getCause() instanceof S3Exception refusal
                                && refusal.statusCode() == ConditionalWriter.PRECONDITION_FAILED)) {
                    throw e;
                }
            }
        }
        verifyListing(store, storeName, "probes/" + UUID.randomUUID() + "/");
    }

    private static void verifyListing(ObjectStore store, String storeName, String prefix) {
        // In bytewise order. A server that traverses directories lists "a/b" before "a-b".
        List<String> keys = List.of(prefix + "a-b", prefix + "a/b", prefix + "b");
        try {
            keys.reversed().forEach(key -> store.putObject(key, ByteString.copyFromUtf8(key)));
            verifyPage(storeName, store.listObjects(prefix, "", 2), keys.subList(0, 2), true);
            verifyPage(storeName, store.listObjects(prefix, keys.getFirst(), 3), keys.subList(1, 3), false);
        } finally {
            keys.forEach(store::deleteObject);
        }
        verifyPage(storeName, store.listObjects(prefix, "", 3), List.of(), false);
    }

    private static void verifyPage(
            String storeName, ObjectPage page, List<String> expectedKeys, boolean expectedTruncated) {
        List<String> keys = page.objects().stream().map(ObjectSummary::key).toList();
        if (!keys.equals(expectedKeys) || page.truncated() != expectedTruncated) {
            throw new IllegalStateException(
                    "%s cannot be used: a listing returned %s (truncated: %b), but %s (truncated: %b) was expected"
                            .formatted(storeName, keys, page.truncated(), expectedKeys, expectedTruncated));
        }
    }

    private static void verifyConditionalWrites(ObjectStore store, String storeName, String key) {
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
