package io.wharf.store;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/**
 * Shared storage with the operations of S3. Operations on one key are linearizable. Every method blocks, is
 * thread-safe, and throws {@link StoreUnavailableException} when it has no answer within the store's timeout; a write
 * that throws may still take effect later.
 */
public interface ObjectStore {
    /** An object's content, and the tag that identifies this write of it. */
    record StoredObject(ByteString content, String etag) {}

    record Range(long offset, int length) {}

    record ObjectSummary(String key, long sizeBytes) {}

    /** Keys in ascending order. If {@code truncated}, more keys follow the last one. */
    record ObjectPage(List<ObjectSummary> objects, boolean truncated) {}

    /** When the reading was returned, a server's wall clock was between {@code earliestMicros} and {@code latestMicros} since 1970. */
    record ClockReading(long earliestMicros, long latestMicros) {}

    /** Creates or replaces the object and returns its ETag. */
    String putObject(String key, ByteString content);

    /** Creates or replaces the object with the content of {@code sourceFile}, which may be larger than memory. */
    void putFile(String key, Path sourceFile);

    /**
     * Creates the object and returns its ETag, or returns empty if the key exists. After an exception, a repeated call
     * may find the caller's own write; the caller then reads the key and compares the content.
     */
    Optional<String> putObjectIfAbsent(String key, ByteString content);

    /** Replaces the object and returns its new ETag, or returns empty if it is absent or has another ETag. */
    Optional<String> putObjectIfMatch(String key, String expectedEtag, ByteString content);

    /** Returns the object, or empty if the key is absent. */
    Optional<StoredObject> getObject(String key);

    /** Returns up to {@code length} bytes from {@code offset}, or empty if the key is absent. */
    Optional<ByteString> getRange(String key, long offset, int length);

    /** Like {@link #getRange} for each of {@code ranges}, concurrently. The object must never be replaced, and may stay readable after its deletion. */
    default Optional<List<ByteString>> getRanges(String key, List<Range> ranges) {
        return ByteRanges.readConcurrently(ranges, range -> getRange(key, range.offset(), range.length()));
    }

    /** Writes the object to {@code targetFile} and returns true, or returns false if the key is absent. */
    boolean getFile(String key, Path targetFile);

    /**
     * Lists up to {@code maxKeyCount} keys that begin with {@code prefix} and sort after {@code startAfterKey}. The
     * page reflects every put and delete acknowledged before the call, but is not a snapshot.
     */
    ObjectPage listObjects(String prefix, String startAfterKey, int maxKeyCount);

    /** Deletes the object if it exists. A deleted key can be created again. */
    void deleteObject(String key);

    /** Like {@link #deleteObject} for each of {@code keys}, in any order. After an exception, any of them may remain. */
    default void deleteObjects(List<String> keys) {
        int maxConcurrentDeletes = 8;
        var _ = keys.stream()
                .gather(Gatherers.mapConcurrent(maxConcurrentDeletes, key -> {
                    deleteObject(key);
                    return key;
                }))
                .toList();
    }

    /** Returns the URL at which other programs can read a new object with {@code key}, or empty if it is not stored in a bucket. */
    default Optional<String> findUrl(String key) {
        return Optional.empty();
    }

    /** Returns how often the store has asked this client to lower its request rate. */
    default long getThrottledRequestCount() {
        return 0;
    }

    /** Reads the wall clocks of a few of the store's servers. A store without servers returns none. */
    default List<ClockReading> readClocks() {
        return List.of();
    }

    /** Lists every key that begins with {@code prefix}. A failed page fails the whole listing. */
    default List<ObjectSummary> listAllObjects(String prefix) {
        return listAllObjects(prefix, "");
    }

    /** Like {@link #listAllObjects(String)}, for the keys that sort after {@code startAfterKey}. */
    default List<ObjectSummary> listAllObjects(String prefix, String startAfterKey) {
        List<ObjectSummary> objects = new ArrayList<>();
        ObjectPage page;
        do {
            page = listObjects(
                    prefix,
                    objects.isEmpty() ? startAfterKey : objects.getLast().key(),
                    1000);
            objects.addAll(page.objects());
        } while (page.truncated());
        return objects;
    }
}
