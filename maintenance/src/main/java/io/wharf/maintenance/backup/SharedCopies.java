package io.wharf.maintenance.backup;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.maintenance.backup.BackupManifest.Copy;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * The data objects that the backups of one location share. A copy is stored atomically and only after its checksum has matched, so one of the
 * right size is reused. A random sample of those is read again, so that successive backups replace the damaged ones.
 */
final class SharedCopies {
    private final ObjectStore store;
    private final BackupLocation location;
    private final Set<String> completedKeys = ConcurrentHashMap.newKeySet();
    private final AtomicLong copiedBytes = new AtomicLong();
    private long remainingSampleBytes;

    SharedCopies(ObjectStore store, BackupLocation location, long sampleBytes) {
        this.store = store;
        this.location = location;
        this.remainingSampleBytes = sampleBytes;
    }

    long getCopiedBytes() {
        return copiedBytes.get();
    }

    /** Makes the location hold {@code objects}, whose keys start with {@code prefix}. It copies the missing ones in their order. */
    void copyObjects(String prefix, List<Copy> objects) {
        Map<String, Long> storedSizes = listSizes(prefix);
        List<Copy> missing = new ArrayList<>();
        List<Copy> present = new ArrayList<>();
        for (Copy object : objects) {
            if (!completedKeys.contains(object.key())) {
                (storedSizes.getOrDefault(object.backupKey(), -1L) == object.sizeBytes() ? present : missing)
                        .add(object);
            }
        }
        Transfers.runTransfers(missing, this::copyObject);
        Transfers.runTransfers(drawSample(present), (object, file) -> {
            if (location.getFile(object.backupKey(), file) && Transfers.matchesCopy(file, object)) {
                completedKeys.add(object.key());
                return object;
            }
            Files.deleteIfExists(file);
            return copyObject(object, file);
        });
    }

    private Map<String, Long> listSizes(String prefix) {
        try {
            return location.listObjects(prefix).stream()
                    .collect(Collectors.toMap(ObjectSummary::key, ObjectSummary::sizeBytes));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private List<Copy> drawSample(List<Copy> objects) {
        Collections.shuffle(objects);
        int count = 0;
        while (count < objects.size() && remainingSampleBytes > 0) {
            remainingSampleBytes -= objects.get(count++).sizeBytes();
        }
        return objects.subList(0, count);
    }

    private Copy copyObject(Copy object, Path file) throws IOException {
        if (!store.getFile(object.key(), file)) {
            throw new WharfException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    object.key() + " is missing from storage; check the cluster with wharf verify");
        }
        Transfers.verifyFile(file, object);
        location.putFile(object.backupKey(), file);
        copiedBytes.addAndGet(object.sizeBytes());
        completedKeys.add(object.key());
        return object;
    }
}
