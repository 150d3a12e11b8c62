package io.wharf.table.write;

import io.wharf.table.proto.TransactionChanges;

/** Learns of a statement's uploads before the statement ends, so that other nodes can prefetch them meanwhile. */
@FunctionalInterface
public interface UploadListener {
    /** {@code announcement} is in the form of {@link Changes#createAnnouncement}. It must not block. */
    void announceUploads(String databasePrefix, TransactionChanges announcement);
}
