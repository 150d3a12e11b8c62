package io.wharf.catalog;

import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The objects of a {@link DataBucket}. Each change, listing and report of an absent object is checked against the bucket's token, so
 * none comes from an emptied bucket, a replica without the last upload, or from one that another copy of the cluster has taken. Content that is found needs no check,
 * because data objects are immutable.
 */
record CheckedBucketStore(ObjectStore store, DataBucket bucket) implements ObjectStore {
    @Override
    public String putObject(String key, ByteString content) {
        return runWrite(key, () -> store.putObject(key, content));
    }

    @Override
    public void putFile(String key, Path sourceFile) {
        bucket.prepareChange();
        store.putFile(key, sourceFile);
        confirmUpload(key);
    }

    @Override
    public Optional<String> putObjectIfAbsent(String key, ByteString content) {
        return runWrite(key, () -> store.putObjectIfAbsent(key, content));
    }

    @Override
    public Optional<String> putObjectIfMatch(String key, String expectedEtag, ByteString content) {
        return runWrite(key, () -> store.putObjectIfMatch(key, expectedEtag, content));
    }

    @Override
    public Optional<StoredObject> getObject(String key) {
        return checkAbsence(store.getObject(key));
    }

    @Override
    public Optional<ByteString> getRange(String key, long offset, int length) {
        return checkAbsence(store.getRange(key, offset, length));
    }

    @Override
    public Optional<List<ByteString>> getRanges(String key, List<Range> ranges) {
        return checkAbsence(store.getRanges(key, ranges));
    }

    @Override
    public boolean getFile(String key, Path targetFile) {
        boolean exists = store.getFile(key, targetFile);
        if (!exists) {
            bucket.checkToken();
        }
        return exists;
    }

    @Override
    public ObjectPage listObjects(String prefix, String startAfterKey, int maxKeyCount) {
        ObjectPage page = store.listObjects(prefix, startAfterKey, maxKeyCount);
        bucket.checkToken();
        return page;
    }

    @Override
    public void deleteObject(String key) {
        bucket.prepareChange();
        store.deleteObject(key);
    }

    @Override
    public void deleteObjects(List<String> keys) {
        bucket.prepareChange();
        store.deleteObjects(keys);
    }

    @Override
    public Optional<String> findUrl(String key) {
        return store.findUrl(key);
    }

    private <T> T runWrite(String key, Supplier<T> write) {
        bucket.prepareChange();
        T result = write.get();
        confirmUpload(key);
        return result;
    }

    /** A replica that replaces the bucket before the new token lacks the object, and a later one has both or is refused. */
    private void confirmUpload(String key) {
        bucket.outdateReplicas();
        if (store.getRange(key, 0, 1).isEmpty()) {
            throw new StoreUnavailableException("the data bucket has lost " + key + " just after its upload", null);
        }
    }

    private <T> Optional<T> checkAbsence(Optional<T> result) {
        if (result.isEmpty()) {
            bucket.checkToken();
        }
        return result;
    }
}
