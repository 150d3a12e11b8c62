package io.wharf.store.replica;

import static io.wharf.store.protocol.ShardLayout.SLOTS_PER_PARTITION;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import io.wharf.store.proto.Ballot;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.ShardState;
import io.wharf.store.proto.Value;
import io.wharf.store.protocol.LogKeys;
import io.wharf.store.protocol.Messages;
import io.wharf.store.protocol.Records;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Shards;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one shard. A row key is a kind, the shard's partition and a suffix; docs/internals/storage.md lists them.
 * The shards of a partition share these prefixes, so a split moves no row. Changes go to the
 * caller's batch, where this table's point reads see them and its scans do not.
 */
final class RecordTable {
    private static final int BUCKETS_PER_SLOT = 64;
    private static final int HASH_RANGE = 1 << 30;

    /** 1,000 consecutive log entries share a bucket, so that a missed stretch of a log touches few buckets. */
    private static final int BUCKET_IGNORED_DIGIT_COUNT = 3;

    private static final int PREFIX_BYTES = 3;
    private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

    private final RowStore rows;
    private final ShardLayout layout;
    private final MapShard shard;
    private final Map<ByteString, Optional<ByteString>> batch;
    private final ByteString stateKey;
    private final ByteString recordPrefix;
    private final ByteString contentPrefix;
    private final ByteString bucketPrefix;
    private final ByteString digestPrefix;
    private final ByteString tombstonePrefix;
    private final ByteString pendingBlobPrefix;
    private final ByteString lostValuePrefix;

    RecordTable(RowStore rows, ShardLayout layout, MapShard shard, Map<ByteString, Optional<ByteString>> batch) {
        this.layout = layout;
        this.shard = shard;
        int partition = shard.getFirstSlot() / SLOTS_PER_PARTITION;
        int slotOffset = shard.getFirstSlot() % SLOTS_PER_PARTITION;
        this.rows = rows;
        this.batch = batch;
        stateKey = createPrefix('S', partition).concat(slotOffset == 0 ? ByteString.EMPTY : encodeShort(slotOffset));
        recordPrefix = createPrefix('R', partition);
        contentPrefix = createPrefix(RowStore.CONTENT_ROW_KIND, partition);
        bucketPrefix = createPrefix('B', partition);
        digestPrefix = createPrefix('D', partition);
        tombstonePrefix = createPrefix('T', partition);
        pendingBlobPrefix = createPrefix('P', partition);
        lostValuePrefix = createPrefix('L', partition);
    }

    /** Returns the stored state. A disk without one is damaged, because only formatting creates it. */
    ShardState getState() {
        ByteString row = getRow(stateKey);
        return row == null
                ? ShardState.newBuilder().setDamaged(true).build()
                : Messages.parseMessage(ShardState.parser(), row);
    }

    boolean hasSpace() {
        return rows.hasSpace();
    }

    void putState(ShardState state) {
        batch.put(stateKey, Optional.of(state.toByteString()));
    }

    void removeState() {
        batch.put(stateKey, Optional.empty());
    }

    /** Returns the record without its content. It has no ballot if nothing is accepted. */
    KeyRecord getRecord(ByteString key) {
        ByteString row = getRow(recordPrefix.concat(key));
        return row == null ? KeyRecord.newBuilder().setKey(key).build() : decodeRecord(key, row);
    }

    /** Returns the record, with its inline content if that has at most {@code maxContentBytes}. */
    KeyRecord getRecordWithContent(ByteString key, long maxContentBytes) {
        KeyRecord record = getRecord(key);
        while (Records.hasInlineContent(record.getValue()) && record.getValue().getSizeBytes() <= maxContentBytes) {
            ByteString content = getRow(getContentKey(record));
            if (content != null) {
                return record.toBuilder().setContent(content).build();
            }
            KeyRecord replacement = getRecord(key);
            if (replacement.equals(record)) {
                throw new CorruptRecordException("the content of key " + key.toStringUtf8() + " is missing", null);
            }
            record = replacement;
        }
        return record;
    }

    /** Replaces {@code previous} with {@code record}, or removes it if {@code record} has no ballot. */
    void replaceRecord(KeyRecord previous, KeyRecord record) {
        ByteString key = record.getKey();
        if (!previous.getValue().getWriteId().equals(record.getValue().getWriteId())) {
            if (Records.hasInlineContent(previous.getValue())) {
                batch.put(getContentKey(previous), Optional.empty());
            }
            if (Records.hasInlineContent(record.getValue())) {
                batch.put(getContentKey(record), Optional.of(record.getContent()));
            }
        }
        Optional<ByteString> ballot =
                record.hasBallot() ? Optional.of(record.getBallot().toByteString()) : Optional.empty();
        batch.put(
                recordPrefix.concat(key),
                ballot.map(_ ->
                        record.toBuilder().clearKey().clearContent().build().toByteString()));
        if (previous.getValue().getDeleted() || record.getValue().getDeleted()) {
            batch.put(tombstonePrefix.concat(key), record.getValue().getDeleted() ? ballot : Optional.empty());
        }

        if (previous.getValueLost() || record.getValueLost()) {
            batch.put(lostValuePrefix.concat(key), record.getValueLost() ? ballot : Optional.empty());
        }
        indexRecord(previous, record);
    }

    /** Updates the bucket and digest rows for the replacement of {@code previous} by {@code record}. */
    void indexRecord(KeyRecord previous, KeyRecord record) {
        ByteString bucket = encodeShort(computeBucket(record.getKey()));
        batch.put(
                bucketPrefix.concat(bucket).concat(record.getKey()),
                record.hasBallot() ? Optional.of(record.getBallot().toByteString()) : Optional.empty());
        ByteString digestKey = digestPrefix.concat(bucket);
        ByteString digestRow = getRow(digestKey);
        long digest = (digestRow == null ? 0 : Longs.fromByteArray(digestRow.toByteArray()))
                ^ hashRecord(previous)
                ^ hashRecord(record);
        batch.put(
                digestKey,
                digest == 0 ? Optional.empty() : Optional.of(ByteString.copyFrom(Longs.toByteArray(digest))));
    }

    /** Removes up to {@code maxCount} bucket and digest rows of the whole partition. */
    void removeIndexRows(int maxCount) {
        for (ByteString prefix : List.of(bucketPrefix, digestPrefix)) {
            rows.scanRows(prefix, prefix, (rowKey, _) -> {
                batch.put(rowKey, Optional.empty());
                return batch.size() < maxCount;
            });
        }
    }

    /** Visits the records with {@code prefix} after {@code startAfterKey} while {@code visitor} returns true. */
    void scanRecords(ByteString prefix, ByteString startAfterKey, Predicate<KeyRecord> visitor) {
        ByteString firstKey =
                Records.KEY_ORDER.compare(prefix, startAfterKey) > 0 ? prefix : startAfterKey.concat(ZERO_BYTE);
        rows.scanRows(recordPrefix.concat(prefix), recordPrefix.concat(firstKey), (rowKey, row) -> {
            ByteString key = rowKey.substring(PREFIX_BYTES);
            return !containsKey(key) || visitor.test(decodeRecord(key, row));
        });
    }

    /** Returns, for each bucket that has records, the XOR of the hashes of their keys and ballots. */
    Map<Integer, Long> getDigests() {
        Map<Integer, Long> digests = new TreeMap<>();
        int firstBucket = shard.getFirstSlot() % SLOTS_PER_PARTITION * BUCKETS_PER_SLOT;
        rows.scanRows(digestPrefix, digestPrefix.concat(encodeShort(firstBucket)), (rowKey, row) -> {
            int bucket = Shorts.fromByteArray(rowKey.substring(PREFIX_BYTES).toByteArray());
            if (bucket >= firstBucket + shard.getSlotCount() * BUCKETS_PER_SLOT) {
                return false;
            }
            digests.put(bucket, Longs.fromByteArray(row.toByteArray()));
            return true;
        });
        return digests;
    }

    /**
     * Reads all rows of a whole partition except the content, and throws {@link CorruptRecordException} unless its records,
     * buckets and digests agree. No row may change meanwhile.
     */
    void verifyIndexRows() {
        Map<Integer, Long> recordDigests = new TreeMap<>();
        scanRecords(ByteString.EMPTY, ByteString.EMPTY, record -> {
            addToDigest(recordDigests, record);
            return true;
        });
        Map<Integer, Long> bucketDigests = new TreeMap<>();
        scanBuckets(record -> addToDigest(bucketDigests, record));
        if (!recordDigests.equals(bucketDigests) || !recordDigests.equals(getDigests())) {
            throw new CorruptRecordException(
                    "the records from slot " + shard.getFirstSlot() + " on do not match their digests", null);
        }
        for (ByteString prefix : List.of(tombstonePrefix, pendingBlobPrefix, lostValuePrefix)) {
            rows.scanRows(prefix, prefix, (_, _) -> true);
        }
    }

    private void addToDigest(Map<Integer, Long> digests, KeyRecord record) {
        digests.merge(computeBucket(record.getKey()), hashRecord(record), (first, second) -> first ^ second);
    }

    /** Visits the key and ballot of each bucket row of the whole partition. */
    void scanBuckets(Consumer<KeyRecord> visitor) {
        rows.scanRows(bucketPrefix, bucketPrefix, (rowKey, row) -> {
            visitor.accept(KeyRecord.newBuilder()
                    .setKey(rowKey.substring(PREFIX_BYTES + Short.BYTES))
                    .setBallot(Messages.parseMessage(Ballot.parser(), row))
                    .build());
            return true;
        });
    }

    /** Returns the keys and ballots of the records after {@code startAfterKey} whose values are lost. */
    List<KeyRecord> listLostValues(ByteString startAfterKey, int maxCount) {
        return listBallots(lostValuePrefix, startAfterKey.concat(ZERO_BYTE), maxCount, (key, _) -> containsKey(key));
    }

    /** Returns the keys and ballots of a bucket. */
    List<KeyRecord> listBucket(int bucket) {
        return listBallots(
                bucketPrefix.concat(encodeShort(bucket)), ByteString.EMPTY, Integer.MAX_VALUE, (_, _) -> true);
    }

    /** Returns the keys and ballots of tombstones from epochs before {@code endEpoch}. */
    List<KeyRecord> listTombstones(long endEpoch, int maxCount) {
        return listBallots(
                tombstonePrefix,
                ByteString.EMPTY,
                maxCount,
                (key, ballot) -> ballot.getEpoch() < endEpoch && containsKey(key));
    }

    boolean isBlobPending(ByteString blobId) {
        return getRow(pendingBlobPrefix.concat(blobId)) != null;
    }

    /** Records whether the blob has to be fetched, verified or removed. */
    void setBlobPending(ByteString key, ByteString blobId, boolean isPending) {
        if (isPending != isBlobPending(blobId)) {
            batch.put(pendingBlobPrefix.concat(blobId), isPending ? Optional.of(key) : Optional.empty());
        }
    }

    /** Returns the keys and ids of pending blobs, in the order of the ids. */
    List<KeyRecord> listPendingBlobs(ByteString startAfterBlobId, int maxCount) {
        List<KeyRecord> records = new ArrayList<>();
        rows.scanRows(
                pendingBlobPrefix, pendingBlobPrefix.concat(startAfterBlobId).concat(ZERO_BYTE), (rowKey, row) -> {
                    if (containsKey(row)) {
                        records.add(KeyRecord.newBuilder()
                                .setKey(row)
                                .setValue(Value.newBuilder().setBlobId(rowKey.substring(PREFIX_BYTES)))
                                .build());
                    }
                    return records.size() < maxCount;
                });
        return records;
    }

    private boolean containsKey(ByteString key) {
        return Shards.containsSlot(shard, layout.getSlot(key));
    }

    private int computeBucket(ByteString key) {
        // The slot depends on the low bits of the hash, so the bucket within the slot uses the high ones.
        return layout.getSlot(key) % SLOTS_PER_PARTITION * BUCKETS_PER_SLOT
                + LogKeys.hashKey(key, BUCKET_IGNORED_DIGIT_COUNT, HASH_RANGE) / (HASH_RANGE / BUCKETS_PER_SLOT);
    }

    private List<KeyRecord> listBallots(
            ByteString prefix, ByteString firstKey, int maxCount, BiPredicate<ByteString, Ballot> filter) {
        List<KeyRecord> records = new ArrayList<>();
        rows.scanRows(prefix, prefix.concat(firstKey), (rowKey, row) -> {
            Ballot ballot = Messages.parseMessage(Ballot.parser(), row);
            ByteString key = rowKey.substring(prefix.size());
            if (filter.test(key, ballot)) {
                records.add(KeyRecord.newBuilder().setKey(key).setBallot(ballot).build());
            }
            return records.size() < maxCount;
        });
        return records;
    }

    private @Nullable ByteString getRow(ByteString rowKey) {
        Optional<ByteString> change = batch.get(rowKey);
        return change == null ? rows.getRow(rowKey) : change.orElse(null);
    }

    /** The write id in the key lets a reader detect that the record changed between its two reads. */
    ByteString getContentKey(KeyRecord record) {
        return contentPrefix
                .concat(record.getKey())
                .concat(encodeBallot(record.getValue().getWriteId()));
    }

    private static KeyRecord decodeRecord(ByteString key, ByteString row) {
        return Messages.parseMessage(KeyRecord.parser(), row).toBuilder()
                .setKey(key)
                .build();
    }

    private static long hashRecord(KeyRecord record) {
        return record.hasBallot()
                ? Hashing.murmur3_128()
                        .hashBytes(record.getKey()
                                .concat(encodeBallot(record.getBallot()))
                                .toByteArray())
                        .asLong()
                : 0;
    }

    private static ByteString encodeBallot(Ballot ballot) {
        return ByteString.copyFrom(ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(ballot.getEpoch())
                .putLong(ballot.getCounter())
                .putLong(ballot.getProposerId())
                .array());
    }

    private static ByteString createPrefix(int kind, int partition) {
        return ByteString.copyFrom(new byte[] {(byte) kind}).concat(encodeShort(partition));
    }

    private static ByteString encodeShort(int value) {
        return ByteString.copyFrom(Shorts.toByteArray((short) value));
    }
}
