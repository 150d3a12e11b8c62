package io.wharf.store.node;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.protocol.Environment;
import io.wharf.store.replica.NodeReplicas;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads all of a node's data at a limited rate, so that checksums expose corruption while the other copies are good,
 * and finds blobs that are missing or unreferenced.
 */
final class Scrubber {
    private static final long BYTES_PER_SECOND = 32 << 20;

    /** A record counts as at least this many bytes, which limits the rate of small reads. */
    private static final int MIN_RECORD_BYTES = 16 << 10;

    private final StorageNodeConfig config;
    private final NodeReplicas replicas;
    private final FileBlobStore blobs;
    private final Environment environment;
    private final Consumer<BlobBlocks> suspectListener;

    /** {@code suspectListener} learns of each blob that may have to be removed. */
    Scrubber(
            StorageNodeConfig config,
            NodeReplicas replicas,
            FileBlobStore blobs,
            Environment environment,
            Consumer<BlobBlocks> suspectListener) {
        this.config = config;
        this.replicas = replicas;
        this.blobs = blobs;
        this.environment = environment;
        this.suspectListener = suspectListener;
    }

    /** Runs one pass. Throws {@link io.wharf.store.replica.CorruptRecordException} if a record is corrupt. */
    void scrubNode() throws IOException {
        if (replicas.findMap().isEmpty()) {
            return;
        }
        replicas.getVerifier().verifyObjects(this::limitRate);
        blobs.visitBlobs(Instant.now().minus(config.scrubInterval()), blob -> {
            if (!readRecord(blob.getKey()).getValue().getBlobId().equals(blob.getBlobId())) {
                suspectListener.accept(blob);
            }
        });
    }

    private KeyRecord readRecord(ByteString key) {
        KeyRecord record = replicas.readRecord(key);
        limitRate(record.getSerializedSize());
        return record;
    }

    private void limitRate(long byteCount) {
        environment.sleepNanos(Math.max(MIN_RECORD_BYTES, byteCount) * TimeUnit.SECONDS.toNanos(1) / BYTES_PER_SECOND);
    }
}
