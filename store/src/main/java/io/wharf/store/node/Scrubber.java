package io.wharf.store.node;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.ListKeys;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.protocol.BlobFormat;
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

    /** {@code suspectListener} learns of each blob that may have to be fetched or removed. */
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
        if (!replicas.hasMap()) {
            return;
        }
        for (Request request : replicas.createReplicaRequests()) {
            ListKeys.Builder listing = ListKeys.newBuilder().setMaxLiveCount(Integer.MAX_VALUE);
            Reply page;
            do {
                page = replicas.processQuery(
                        request.toBuilder().setListKeys(listing).build());
                for (KeyRecord record : page.getRecordsList()) {
                    verifyObject(record.getKey());
                    listing.setStartAfterKey(record.getKey());
                }
            } while (page.getTruncated());
        }
        blobs.visitBlobs(Instant.now().minus(config.scrubInterval()), blob -> {
            if (!readRecord(blob.getKey()).getValue().getBlobId().equals(blob.getBlobId())) {
                suspectListener.accept(blob);
            }
        });
    }

    private void verifyObject(ByteString key) {
        KeyRecord record = readRecord(key);
        if (record.getValue().getBlobId().isEmpty()) {
            return;
        }
        BlobBlocks blob = BlobFormat.describeBlob(key, record.getValue());
        long blockCount = BlobFormat.countBlocks(blob.getSizeBytes());
        for (long block = 0; block < blockCount; block += BlobFormat.CHUNK_BLOCK_COUNT) {
            ByteString data = blobs.readBlocks(BlobFormat.selectChunk(blob, block, blockCount));
            if (data == null) {
                suspectListener.accept(blob);
                return;
            }
            limitRate(data.size());
        }
    }

    private KeyRecord readRecord(ByteString key) {
        KeyRecord record = replicas.readRecord(key);
        limitRate(Math.max(MIN_RECORD_BYTES, record.getSerializedSize()));
        return record;
    }

    private void limitRate(long byteCount) {
        environment.sleepNanos(byteCount * TimeUnit.SECONDS.toNanos(1) / BYTES_PER_SECOND);
    }
}
