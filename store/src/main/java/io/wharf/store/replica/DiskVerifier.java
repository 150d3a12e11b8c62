package io.wharf.store.replica;

import com.google.protobuf.ByteString;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.Value;
import io.wharf.store.protocol.BlobFormat;
import io.wharf.store.protocol.Records;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Reads a node's content and blobs, and remembers the blobs that are missing or corrupt until they are repaired. Thread-safe. */
public final class DiskVerifier {
    private static final int PAGE_RECORD_COUNT = 1024;

    private final RowStore rows;
    private final BlobStore blobs;
    private final Supplier<NodeReplicas.Assignment> assignment;

    /** The keys of the unreadable blobs, by blob id. */
    private final Map<ByteString, ByteString> damagedBlobKeys = new ConcurrentSkipListMap<>(Records.KEY_ORDER);

    DiskVerifier(RowStore rows, BlobStore blobs, Supplier<NodeReplicas.Assignment> assignment) {
        this.rows = rows;
        this.blobs = blobs;
        this.assignment = assignment;
    }

    /**
     * Reads every object, and passes the size in bytes of each read to {@code readListener}.
     *
     * @throws CorruptRecordException if a record or its inline content is unreadable
     */
    public void verifyObjects(LongConsumer readListener) {
        ShardLayout layout = assignment.get().layout();
        if (layout == null) {
            return;
        }
        for (RecordTable table : NodeRows.openPartitions(layout.getMap(), rows, Map.of())) {
            for (List<ByteString> keys = listKeys(table, ByteString.EMPTY);
                    !keys.isEmpty();
                    keys = listKeys(table, keys.getLast())) {
                keys.forEach(key -> verifyObject(table, key, readListener));
            }
        }
    }

    /** Reads the blob of {@code pending} unless that was done since the start, at which no record may have named it. */
    void verifyPendingBlob(KeyRecord pending) {
        ByteString blobId = pending.getValue().getBlobId();
        if (blobs.needsVerification(blobId) && blobs.hasBlob(blobId)) {
            ShardLayout layout = Objects.requireNonNull(assignment.get().layout());
            verifyObject(
                    new RecordTable(rows, layout, layout.getShard(pending.getKey()), Map.of()),
                    pending.getKey(),
                    _ -> {});
        }
    }

    /** Notes that a read of {@code blob} failed. That is no damage if the blob is unreferenced, or still to be fetched. */
    void reportFailedRead(BlobBlocks blob) {
        ShardLayout layout = assignment.get().layout();
        if (layout != null) {
            RecordTable table = new RecordTable(rows, layout, layout.getShard(blob.getKey()), Map.of());
            if (!table.isBlobPending(blob.getBlobId())) {
                reportIfReferenced(table, blob);
            }
        }
    }

    /** Returns the keys and ids of the damaged blobs of {@code shard}. */
    List<KeyRecord> listDamagedBlobs(MapShard shard) {
        ShardLayout layout = Objects.requireNonNull(assignment.get().layout());
        return damagedBlobKeys.entrySet().stream()
                .filter(blob -> Shards.containsSlot(shard, layout.getSlot(blob.getValue())))
                .map(blob -> KeyRecord.newBuilder()
                        .setKey(blob.getValue())
                        .setValue(Value.newBuilder().setBlobId(blob.getKey()))
                        .build())
                .toList();
    }

    /** Call it when the blob is intact or unreferenced. */
    void clearDamage(ByteString blobId) {
        damagedBlobKeys.remove(blobId);
    }

    private static List<ByteString> listKeys(RecordTable table, ByteString startAfterKey) {
        List<ByteString> keys = new ArrayList<>();
        table.scanRecords(ByteString.EMPTY, startAfterKey, record -> {
            keys.add(record.getKey());
            return keys.size() < PAGE_RECORD_COUNT;
        });
        return keys;
    }

    private void verifyObject(RecordTable table, ByteString key, LongConsumer readListener) {
        if (Thread.currentThread().isInterrupted()) {
            throw new StoreUnavailableException("interrupted while verifying the disk", null);
        }
        KeyRecord record = table.getRecordWithContent(key, Long.MAX_VALUE);
        readListener.accept(record.getSerializedSize());
        if (record.getValue().getBlobId().isEmpty()) {
            return;
        }
        BlobBlocks blob = BlobFormat.describeBlob(key, record.getValue());
        long blockCount = BlobFormat.countBlocks(blob.getSizeBytes());
        for (long block = 0; block < blockCount; block += BlobFormat.CHUNK_BLOCK_COUNT) {
            ByteString data = blobs.readBlocks(BlobFormat.selectChunk(blob, block, blockCount));
            if (data == null) {
                reportIfReferenced(table, blob);
                return;
            }
            readListener.accept(data.size());
        }
        blobs.markVerified(blob.getBlobId());
    }

    private void reportIfReferenced(RecordTable table, BlobBlocks blob) {
        if (table.getRecord(blob.getKey()).getValue().getBlobId().equals(blob.getBlobId())) {
            damagedBlobKeys.put(blob.getBlobId(), blob.getKey());
        }
    }
}
