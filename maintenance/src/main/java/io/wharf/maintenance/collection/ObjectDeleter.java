package io.wharf.maintenance.collection;

import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.StoredEntry;
import io.wharf.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Deletes objects of one database. */
final class ObjectDeleter {
    private static final int PAGE_SIZE = 1000;

    private final ManifestLog log;

    ObjectDeleter(ManifestLog log) {
        this.log = log;
    }

    List<String> listKeys(String prefix) {
        return listKeys(prefix, 0, _ -> true, Integer.MAX_VALUE);
    }

    /** Lists the first {@code maxKeyCount} keys that match {@code filter}, and whose last component begins with {@code firstVersion} or a later version. */
    List<String> listKeys(String prefix, long firstVersion, Predicate<String> filter, int maxKeyCount) {
        List<String> keys = new ArrayList<>();
        String position = firstVersion == 0 ? "" : prefix + ManifestLog.formatVersion(firstVersion);
        while (true) {
            ObjectStore.ObjectPage page = log.getStore().listObjects(prefix, position, PAGE_SIZE);
            page.objects().stream()
                    .map(ObjectStore.ObjectSummary::key)
                    .filter(filter)
                    .limit(maxKeyCount - keys.size())
                    .forEach(keys::add);
            if (!page.truncated() || keys.size() == maxKeyCount) {
                return keys;
            }
            position = page.objects().getLast().key();
        }
    }

    void deleteObjects(List<String> keys) {
        log.getStore().deleteObjects(keys);
    }

    /** Deletes the log entries after {@code afterVersion} up to {@code lastVersion}, except for fences. */
    void deleteEntries(long afterVersion, long lastVersion) {
        String lastKey = log.getEntryKey(lastVersion);
        String position = log.getEntryKey(afterVersion);
        while (position.compareTo(lastKey) < 0) {
            ObjectStore.ObjectPage page = log.getStore().listObjects(log.getEntryPrefix(), position, PAGE_SIZE);
            deleteObjects(page.objects().stream()
                    .filter(object -> object.key().compareTo(lastKey) <= 0 && !isFence(object))
                    .map(ObjectStore.ObjectSummary::key)
                    .toList());
            position = page.truncated() ? page.objects().getLast().key() : lastKey;
        }
    }

    private boolean isFence(ObjectStore.ObjectSummary object) {
        return object.sizeBytes() <= ManifestLog.MAX_FENCE_BYTES
                && log.readEntry(ManifestLog.findKeyVersion(object.key()).orElseThrow())
                        .filter(StoredEntry::isFence)
                        .isPresent();
    }
}
