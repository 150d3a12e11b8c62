package io.wharf.store.replica;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.ReplicaStatus;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.WitnessRecord;
import io.wharf.store.proto.WitnessRequest;
import io.wharf.store.protocol.Messages;
import io.wharf.store.protocol.Witnesses;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The records of a witness, confined to the writing thread. They are kept by slot range and position, so a move does not
 * affect them, and the parts of a split shard inherit its record.
 */
final class WitnessTable {
    static final ByteString ROW_PREFIX = ByteString.copyFromUtf8("W");

    private record SlotRange(int firstSlot, int slotCount) {
        boolean containsRange(SlotRange other) {
            return firstSlot <= other.firstSlot && other.firstSlot + other.slotCount <= firstSlot + slotCount;
        }

        ByteString encodeRowKey() {
            return ROW_PREFIX.concat(ByteString.copyFrom(ByteBuffer.allocate(2 * Integer.BYTES)
                    .putInt(firstSlot)
                    .putInt(slotCount)
                    .flip()));
        }
    }

    private final Map<SlotRange, WitnessRecord> records = new HashMap<>();
    private final Map<ByteString, Optional<ByteString>> batch;
    private final long incarnation;

    WitnessTable(RowStore rows, Map<ByteString, Optional<ByteString>> batch, long incarnation) {
        this.batch = batch;
        this.incarnation = incarnation;
        rows.scanRows(ROW_PREFIX, ROW_PREFIX, (rowKey, row) -> {
            ByteBuffer suffix = rowKey.substring(ROW_PREFIX.size()).asReadOnlyByteBuffer();
            records.put(
                    new SlotRange(suffix.getInt(), suffix.getInt()),
                    Messages.parseMessage(WitnessRecord.parser(), row));
            return true;
        });
    }

    Reply.Builder applyRequest(int firstSlot, WitnessRequest request) {
        SlotRange range = new SlotRange(firstSlot, request.getSlotCount());
        WitnessRecord current = readRecord(range);
        boolean isAllowed = isAllowed(request, current);
        if (isAllowed && request.hasUpdate()) {
            WitnessRecord stored = records.getOrDefault(range, Witnesses.EMPTY_RECORD);
            WitnessRecord merged = Witnesses.mergeEntries(stored, request.getUpdate()).toBuilder()
                    .setInitialized(stored.getInitialized() || request.getKind() == WitnessRequest.Kind.RESTORE)
                    .build();
            if (!merged.equals(records.put(range, merged))) {
                batch.put(range.encodeRowKey(), Optional.of(merged.toByteString()));
            }
        }
        return Messages.createReply(isAllowed ? Reply.Code.OK : Reply.Code.CONDITION_FAILED)
                .setStatus(ReplicaStatus.newBuilder().setIncarnation(incarnation))
                .setWitnessRecord(current);
    }

    /** The incarnation rejects a request that was delayed across a restart, which may have lost a later exclusion. */
    private boolean isAllowed(WitnessRequest request, WitnessRecord current) {
        boolean isSameIncarnation = request.getIncarnation() == incarnation;
        return switch (request.getKind()) {
            case READ -> true;
            case ATTEST -> isSameIncarnation && !hasExcludedVoter(request.getUpdate(), current);
            case EXCLUDE ->
                isSameIncarnation && request.getLastExclusionEpoch() == Witnesses.getLastExclusionEpoch(current);
            case RESTORE -> isSameIncarnation;
            case UNRECOGNIZED -> false;
        };
    }

    private static boolean hasExcludedVoter(WitnessRecord votes, WitnessRecord current) {
        return IntStream.range(0, votes.getEntriesCount())
                .anyMatch(position -> votes.getEntries(position).hasVersion()
                        && votes.getEntries(position).getVersion().getJoinEpoch()
                                < current.getEntries(position).getExcludedEpoch());
    }

    /** Shards are only ever split, so of two overlapping ranges one contains the other. */
    private WitnessRecord readRecord(SlotRange range) {
        WitnessRecord merged = Witnesses.EMPTY_RECORD;
        boolean isInitialized = false;
        for (Map.Entry<SlotRange, WitnessRecord> entry : records.entrySet()) {
            boolean isInherited = entry.getKey().containsRange(range);
            if (isInherited || range.containsRange(entry.getKey())) {
                merged = Witnesses.mergeEntries(merged, entry.getValue());
                isInitialized |= isInherited && entry.getValue().getInitialized();
            }
        }
        return merged.toBuilder()
                .setInitialized(isInitialized)
                .setStoresStamps(true)
                .build();
    }
}
