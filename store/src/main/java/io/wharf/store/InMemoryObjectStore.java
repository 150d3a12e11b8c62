package io.wharf.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** A store without durability, for a single process. Subclasses may override methods to inject faults. */
public class InMemoryObjectStore implements ObjectStore {
    private final NavigableMap<String, StoredObject> objects = new TreeMap<>();
    private long writeCount;

    @Override
    public String putObject(String key, ByteString content) {
        return storeObject(key, content);
    }

    @Override
    public void putFile(String key, Path sourceFile) {
        try {
            storeObject(key, UnsafeByteOperations.unsafeWrap(Files.readAllBytes(sourceFile)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized Optional<String> putObjectIfAbsent(String key, ByteString content) {
        return objects.containsKey(key) ? Optional.empty() : Optional.of(storeObject(key, content));
    }

    @Override
    public synchronized Optional<String> putObjectIfMatch(String key, String expectedEtag, ByteString content) {
        return findObject(key)
                .filter(object -> object.etag().equals(expectedEtag))
                .map(object -> storeObject(key, content));
    }

    @Override
    public Optional<StoredObject> getObject(String key) {
        return findObject(key);
    }

    @Override
    public Optional<ByteString> getRange(String key, long offset, int length) {
        return findObject(key).map(object -> ByteRanges.sliceContent(object.content(), offset, length));
    }

    @Override
    public boolean getFile(String key, Path targetFile) {
        Optional<StoredObject> object = findObject(key);
        if (object.isEmpty()) {
            return false;
        }
        try (OutputStream output = Files.newOutputStream(targetFile)) {
            object.get().content().writeTo(output);
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized ObjectPage listObjects(String prefix, String startAfterKey, int maxKeyCount) {
        List<ObjectSummary> summaries = new ArrayList<>();
        boolean startsAtPrefix = prefix.compareTo(startAfterKey) > 0;
        for (Map.Entry<String, StoredObject> entry : objects.tailMap(
                        startsAtPrefix ? prefix : startAfterKey, startsAtPrefix)
                .entrySet()) {
            if (!entry.getKey().startsWith(prefix)) {
                break;
            }
            if (summaries.size() == maxKeyCount) {
                return new ObjectPage(summaries, true);
            }
            summaries.add(
                    new ObjectSummary(entry.getKey(), entry.getValue().content().size()));
        }
        return new ObjectPage(summaries, false);
    }

    @Override
    public synchronized void deleteObject(String key) {
        objects.remove(key);
    }

    private synchronized Optional<StoredObject> findObject(String key) {
        return Optional.ofNullable(objects.get(key));
    }

    @CanIgnoreReturnValue
    private synchronized String storeObject(String key, ByteString content) {
        String etag = Long.toString(++writeCount);
        objects.put(key, new StoredObject(content, etag));
        return etag;
    }
}
