package io.wharf.store.replica;

import static io.wharf.store.protocol.Messages.createReply;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.DiskVersion;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.ListKeys;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Reply.Code;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.Value;
import io.wharf.store.protocol.BlobFormat;
import java.util.List;

/** Answers the requests that change no row, from durable state and on any thread. */
final class ReplicaQueries {
    /** All three replicas send content up to this size with their votes. Larger content is fetched from one. */
    static final int MAX_VOTE_CONTENT_BYTES = 16 << 10;

    private static final int MAX_TOMBSTONE_COUNT = 200_000;

    private static final int MAX_PAGE_RECORD_COUNT = 2048;
    private static final int MAX_FETCH_BYTES = 1 << 20;

    private final RecordTable table;
    private final BlobStore blobs;

    ReplicaQueries(RecordTable table, BlobStore blobs) {
        this.table = table;
        this.blobs = blobs;
    }

    Reply.Builder answerRequest(Request request) {
        Reply.Builder reply = createReply(Code.OK);
        return switch (request.getOperationCase()) {
            case GET_STATUS -> reply;
            case READ_KEY -> reply.addRecords(readKey(request.getReadKey(), request.getContentPrefixBytes()));
            case LIST_KEYS -> listKeys(request.getListKeys());
            case GET_DIGESTS -> reply.putAllDigests(table.getDigests());
            case SCAN_BUCKETS -> {
                request.getScanBuckets()
                        .getBucketsList()
                        .forEach(bucket -> reply.addAllRecords(table.listBucket(bucket)));
                yield reply;
            }
            case FETCH_RECORDS ->
                fetchRecords(request.getFetchRecords().getRecordsList(), request.getOmitContent() ? 0 : Long.MAX_VALUE);
            case LIST_TOMBSTONES_BEFORE_EPOCH ->
                reply.addAllRecords(table.listTombstones(request.getListTombstonesBeforeEpoch(), MAX_TOMBSTONE_COUNT));
            case LIST_LOST_VALUES_AFTER ->
                reply.addAllRecords(table.listLostValues(request.getListLostValuesAfter(), MAX_PAGE_RECORD_COUNT));
            case LIST_PENDING_BLOBS_AFTER ->
                reply.addAllRecords(table.listPendingBlobs(request.getListPendingBlobsAfter(), MAX_PAGE_RECORD_COUNT));
            case WRITE_BLOCKS -> {
                if (!BlobFormat.verifyBlocks(request.getWriteBlocks())) {
                    yield createReply(Code.CONDITION_FAILED);
                }
                if (blobs.hasSpace(request.getWriteBlocks().getKey())) {
                    yield reply.setBlobSealed(blobs.writeChunk(request.getWriteBlocks()));
                }
                // A replica that fetches a missing blob would download the dropped chunks again at once.
                if (!request.getBulkGroup().equals(Peer.BULK_GROUP)) {
                    blobs.expireUpload(request.getWriteBlocks().getBlobId());
                }
                yield createReply(Code.NO_SPACE);
            }
            default -> throw new IllegalArgumentException(request.getOperationCase() + " is not a query");
        };
    }

    boolean hasSpaceForRecords() {
        return table.hasSpace();
    }

    boolean hasLostValues() {
        return !table.listLostValues(ByteString.EMPTY, 1).isEmpty();
    }

    DiskVersion readVersion() {
        return table.getState().getVersion();
    }

    private KeyRecord readKey(ByteString key, int prefixBytes) {
        if (prefixBytes <= 0 || prefixBytes > MAX_VOTE_CONTENT_BYTES) {
            return table.getRecordWithContent(key, MAX_VOTE_CONTENT_BYTES);
        }
        KeyRecord record = table.getRecordWithContent(key, Long.MAX_VALUE);
        return record.getContent().size() > prefixBytes
                ? record.toBuilder()
                        .setContent(record.getContent().substring(0, prefixBytes))
                        .build()
                : record;
    }

    private Reply.Builder listKeys(ListKeys request) {
        Reply.Builder reply = createReply(Code.OK);
        int[] liveCount = {0};
        table.scanRecords(request.getPrefix(), request.getStartAfterKey(), record -> {
            Value value = record.getValue();
            reply.addRecords(record.toBuilder()
                    .setValue(Value.newBuilder().setDeleted(value.getDeleted()).setSizeBytes(value.getSizeBytes())));
            liveCount[0] += value.getDeleted() ? 0 : 1;
            reply.setTruncated(
                    liveCount[0] >= request.getMaxLiveCount() || reply.getRecordsCount() >= MAX_PAGE_RECORD_COUNT);
            return !reply.getTruncated();
        });
        return reply;
    }

    /** Returns the current records of a prefix of the requested keys, with content up to {@code maxContentBytes}. */
    private Reply.Builder fetchRecords(List<KeyRecord> requested, long maxContentBytes) {
        Reply.Builder reply = createReply(Code.OK);
        int byteCount = 0;
        for (int i = 0; i < requested.size() && byteCount < MAX_FETCH_BYTES; i++) {
            KeyRecord record = table.getRecordWithContent(requested.get(i).getKey(), maxContentBytes);
            reply.addRecords(record);
            byteCount += record.getSerializedSize();
        }
        return reply;
    }
}
