package io.wharf.table.write;

import io.wharf.store.StoreUnavailableException;
import io.wharf.table.TableStorage;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The objects that one flush or compaction has uploaded, before any commit refers to them. Thread-safe. */
final class RewriteUploads {
    private final TableStorage storage;
    private final Queue<String> keys = new ConcurrentLinkedQueue<>();
    private volatile boolean discarded;

    RewriteUploads(TableStorage storage) {
        this.storage = storage;
    }

    void recordUpload(String key) {
        keys.add(key);
        if (discarded) {
            discardUploads();
        }
    }

    /** Deletes the recorded objects, and each one whose upload finishes later. */
    void discardUploads() {
        discarded = true;
        try {
            for (String key = keys.poll(); key != null; key = keys.poll()) {
                storage.getBlockCache().evictObject(key);
                storage.getTransfers().deleteObject(key);
            }
        } catch (StoreUnavailableException _) {
            // The garbage collector deletes the remaining objects.
            keys.clear();
        }
    }
}
