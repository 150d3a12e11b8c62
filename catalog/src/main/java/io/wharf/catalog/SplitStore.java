package io.wharf.catalog;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.wharf.store.AsyncRangeReader;
import io.wharf.store.DataKeys;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's objects in the log store and its {@link DataBucket}. New data objects go to the bucket once one is attached. Older
 * ones move there by a copy and then a delete, so reads and listings, which ask the log store first, never miss one.
 */
public record SplitStore(ObjectStore logStore, DataBucket bucket) implements ObjectStore, AsyncRangeReader {
    /** A checkpoint that the bucket does not accept stays in the log store, because an owner refuses commits without checkpoints. */
    @Override
    public String putObject(String key, ByteString content) {
        if (!bucket.isConfigured()) {
            return logStore.putObject(key, content);
        }
        try {
            Optional<ObjectStore> target = findBucket(key);
            if (target.isPresent()) {
                return target.get().putObject(key, content);
            }
        } catch (StoreUnavailableException e) {
            if (!DataKeys.isCheckpointKey(key)) {
                throw e;
            }
        }
        return logStore.putObject(key, content);
    }

    @Override
    public void putFile(String key, Path sourceFile) {
        (bucket.isConfigured() ? findBucket(key).orElse(logStore) : logStore).putFile(key, sourceFile);
    }

    @Override
    public Optional<String> putObjectIfAbsent(String key, ByteString content) {
        return logStore.putObjectIfAbsent(requireLogKey(key), content);
    }

    @Override
    public Optional<String> putObjectIfMatch(String key, String expectedEtag, ByteString content) {
        return logStore.putObjectIfMatch(requireLogKey(key), expectedEtag, content);
    }

    @Override
    public Optional<StoredObject> getObject(String key) {
        return readKey(key, store -> store.getObject(key));
    }

    @Override
    public Optional<ByteString> getRange(String key, long offset, int length) {
        return readKey(key, store -> store.getRange(key, offset, length));
    }

    @Override
    public Optional<List<ByteString>> getRanges(String key, List<Range> ranges) {
        return readKey(key, store -> store.getRanges(key, ranges));
    }

    @Override
    public boolean tryStartReplicaReads(List<ObjectRange> ranges, RangeConsumer consumer) {
        return !bucket.isConfigured()
                && logStore instanceof AsyncRangeReader reader
                && reader.tryStartReplicaReads(ranges, consumer);
    }

    @Override
    public boolean tryStartRead(String key, List<Range> ranges, Consumer<@Nullable List<ByteString>> callback) {
        return logStore instanceof AsyncRangeReader reader && reader.tryStartRead(key, ranges, callback);
    }

    @Override
    public boolean getFile(String key, Path targetFile) {
        return logStore.getFile(key, targetFile)
                || findBucket(key).map(store -> store.getFile(key, targetFile)).orElse(false);
    }

    /** Includes the bucket only if {@code prefix} is within one of {@link DataKeys#listPrefixes}. */
    @Override
    public ObjectPage listObjects(String prefix, String startAfterKey, int maxKeyCount) {
        ObjectPage page = logStore.listObjects(prefix, startAfterKey, maxKeyCount);
        return findBucket(prefix)
                .map(store ->
                        mergePages(List.of(page, store.listObjects(prefix, startAfterKey, maxKeyCount)), maxKeyCount))
                .orElse(page);
    }

    @Override
    public Optional<String> findUrl(String key) {
        return findBucket(key).orElse(logStore).findUrl(key);
    }

    @Override
    public void deleteObject(String key) {
        logStore.deleteObject(key);
        findBucket(key).ifPresent(store -> store.deleteObject(key));
    }

    @Override
    public void deleteObjects(List<String> keys) {
        logStore.deleteObjects(keys);
        List<String> dataKeys = keys.stream().filter(DataKeys::isDataKey).toList();
        if (!dataKeys.isEmpty()) {
            bucket.findStore().ifPresent(store -> store.deleteObjects(dataKeys));
        }
    }

    @Override
    public List<ClockReading> readClocks() {
        return logStore.readClocks();
    }

    private <T> Optional<T> readKey(String key, Function<ObjectStore, Optional<T>> read) {
        return read.apply(logStore).or(() -> findBucket(key).flatMap(read));
    }

    private Optional<ObjectStore> findBucket(String key) {
        return DataKeys.isDataKey(key) ? bucket.findStore() : Optional.empty();
    }

    private static String requireLogKey(String key) {
        if (DataKeys.isDataKey(key)) {
            throw new IllegalArgumentException("the data object " + key + " cannot be written conditionally");
        }
        return key;
    }

    private static ObjectPage mergePages(List<ObjectPage> pages, int maxKeyCount) {
        NavigableMap<String, ObjectSummary> objects = new TreeMap<>();
        pages.forEach(page -> page.objects().forEach(object -> objects.put(object.key(), object)));
        List<ObjectPage> truncatedPages =
                pages.stream().filter(ObjectPage::truncated).toList();
        truncatedPages.forEach(
                page -> objects.tailMap(page.objects().getLast().key(), false).clear());
        return new ObjectPage(
                objects.values().stream().limit(maxKeyCount).toList(),
                !truncatedPages.isEmpty() || objects.size() > maxKeyCount);
    }
}
