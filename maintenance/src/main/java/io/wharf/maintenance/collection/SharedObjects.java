package io.wharf.maintenance.collection;

import io.wharf.commit.log.HistoryReader;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.StoredEntry;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.write.Changes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the objects that CLONE, RESTORE and the images of positions have referenced again, by following the chain of the entries that share files. */
final class SharedObjects {
    private SharedObjects() {}

    /**
     * Returns, for each object that an entry after {@code afterVersion} shares, the last version that does so. Returns empty if
     * one of those entries is trimmed.
     */
    static Optional<Map<String, Long>> findSharingVersions(ManifestLog log, LogHead head, long afterVersion) {
        Map<String, Long> versionsByKey = new HashMap<>();
        for (long version = head.lastSharingVersion(); version > afterVersion; ) {
            Optional<StoredEntry> entry = log.readEntry(version);
            if (entry.isEmpty() || log.readRoot().mayHaveTrimmed(version)) {
                return Optional.empty();
            }
            for (TransactionChanges changes : entry.get().parseChanges()) {
                List<ObjectReference> objects = new ArrayList<>(Changes.listObjects(changes));
                Changes.listNewImages(changes)
                        .forEach(position -> objects.addAll(
                                HistoryReader.listImageObjects(head.state().getUploadScope(), position.getImage())));
                for (ObjectReference object : objects) {
                    versionsByKey.putIfAbsent(object.getKey(), version);
                }
            }
            version = entry.get().entry().getPreviousSharingVersion();
        }
        return Optional.of(versionsByKey);
    }
}
