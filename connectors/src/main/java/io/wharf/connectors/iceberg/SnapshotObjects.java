package io.wharf.connectors.iceberg;

import com.google.protobuf.ByteString;
import io.wharf.commit.log.ManifestLog;
import io.wharf.store.ObjectStore;
import io.wharf.table.write.UploadScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** The new objects of one snapshot. They are uploads that are never committed, so collection deletes them unless the registry lists them. */
@SuppressWarnings("serial") // Only query engines serialize a FileIO.
final class SnapshotObjects implements FileIO {
    private final ObjectStore store;
    private final UploadScope scope;
    private final String urlPrefix;
    private final Map<String, InMemoryOutputFile> metadataFilesByUrl = new ConcurrentHashMap<>();

    SnapshotObjects(ManifestLog log, UploadScope scope) {
        this.store = log.getStore();
        this.scope = scope;
        String url = store.findUrl(log.getDataPrefix()).orElseThrow();
        urlPrefix = url.substring(0, url.length() - log.getDataPrefix().length());
    }

    String getUrl(String key) {
        return urlPrefix + key;
    }

    String createUrl(String extension) {
        return getUrl(scope.createDataKey(extension));
    }

    /** Returns the key. */
    String uploadObject(String extension, ByteString content) {
        String key = scope.createDataKey(extension);
        store.putObject(key, content);
        return key;
    }

    /** Uploads the files that Iceberg has written, and returns their keys. */
    List<String> uploadManifests() {
        List<String> keys = new ArrayList<>();
        metadataFilesByUrl.forEach((url, file) -> {
            keys.add(url.substring(urlPrefix.length()));
            store.putObject(keys.getLast(), ByteString.copyFrom(file.toByteArray()));
        });
        return keys;
    }

    @Override
    public InputFile newInputFile(String url) {
        return Objects.requireNonNull(metadataFilesByUrl.get(url), url).toInputFile();
    }

    @Override
    public OutputFile newOutputFile(String url) {
        return metadataFilesByUrl.computeIfAbsent(url, _ -> new InMemoryOutputFile(url));
    }

    @Override
    public void deleteFile(String url) {
        metadataFilesByUrl.remove(url);
    }
}
