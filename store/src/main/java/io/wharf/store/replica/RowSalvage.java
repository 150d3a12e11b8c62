package io.wharf.store.replica;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.Messages;
import io.wharf.store.protocol.Records;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies what is readable of corrupt rows to an empty store. A record whose value is unreadable keeps its ballot, which both
 * its own row and its bucket hold, so the replica forgets no vote. {@link ValueRepair} then fetches the value.
 */
public final class RowSalvage {
    private static final int MAX_BATCH_BYTES = 4 << 20;

    private final Function<ByteString, @Nullable ByteString> contentReader;
    private final RowStore target;
    private final Map<ByteString, Optional<ByteString>> batch = new HashMap<>();
    private int batchBytes;
    private int lostValueCount;

    private RowSalvage(Function<ByteString, @Nullable ByteString> contentReader, RowStore target) {
        this.contentReader = contentReader;
        this.target = target;
    }

    /**
     * Returns the number of lost values.
     *
     * @throws CorruptRecordException if a state or an accepted ballot is unknown, so that {@code target} must not be used
     */
    @CanIgnoreReturnValue
    public static int copyRows(RowStore source, RowStore target) {
        return copyRows(source, _ -> null, target);
    }

    /** Reads the content rows that {@code source} lacks with {@code contentReader}. Their keys include the write id, so an outdated store will do. */
    public static int copyRows(
            RowStore source, Function<ByteString, @Nullable ByteString> contentReader, RowStore target) {
        RowSalvage salvage = new RowSalvage(
                key -> tryRead(() -> Optional.ofNullable(source.getRow(key)))
                        .flatMap(Function.identity())
                        .orElseGet(() -> contentReader.apply(key)),
                target);
        NodeRows.readMap(source).ifPresent(map -> {
            List<RecordTable> sourceTables = NodeRows.openPartitions(map, source, Map.of());
            List<RecordTable> targetTables = NodeRows.openPartitions(map, target, salvage.batch);
            for (int partition = 0; partition < sourceTables.size(); partition++) {
                salvage.copyPartition(sourceTables.get(partition), targetTables.get(partition));
            }
            NodeRows.putMap(map, salvage.batch);
        });
        for (ByteString prefix : List.of(NodeRows.STATE_ROW_PREFIX, WitnessTable.ROW_PREFIX)) {
            source.scanRows(prefix, prefix, (rowKey, row) -> {
                salvage.batch.put(rowKey, Optional.of(row));
                return true;
            });
        }
        salvage.writeBatch();
        return salvage.lostValueCount;
    }

    /**
     * Marks {@code rows}, which were copied from a source that may lack its last writes. Their replicas count as empty ones, and
     * their records serve only a rebuild with {@code --accept-data-loss}.
     */
    public static void markIncomplete(RowStore rows) {
        Map<ByteString, Optional<ByteString>> changes = new HashMap<>();
        rows.scanRows(NodeRows.STATE_ROW_PREFIX, NodeRows.STATE_ROW_PREFIX, (rowKey, row) -> {
            ShardState state = Messages.parseMessage(ShardState.parser(), row);
            ShardState markedState = ShardState.newBuilder()
                    .setEpoch(state.getEpoch())
                    .setPurgePreparedEpoch(state.getPurgePreparedEpoch())
                    .setTrustedEpoch(state.getTrustedEpoch())
                    .setAwaitsHandover(state.getAwaitsHandover())
                    .setPartlySalvaged(!state.getDamaged() || state.getPartlySalvaged())
                    .setDamaged(true)
                    .setUnidentified(true)
                    .build();
            changes.put(rowKey, Optional.of(markedState.toByteString()));
            return true;
        });
        if (changes.isEmpty()) {
            throw new CorruptRecordException("the incomplete rows have no state of a replica", null);
        }
        rows.writeRows(changes);
    }

    private void copyPartition(RecordTable sourceTable, RecordTable targetTable) {
        try {
            sourceTable.scanRecords(ByteString.EMPTY, ByteString.EMPTY, record -> {
                copyRecord(sourceTable, targetTable, record);
                return true;
            });
        } catch (CorruptRecordException e) {
            sourceTable.scanBuckets(record -> {
                if (!targetTable.getRecord(record.getKey()).hasBallot()) {
                    copyRecord(sourceTable, targetTable, record);
                }
            });
        }
        writeBatch();
        if (tryRead(sourceTable::getDigests)
                .filter(digests -> !digests.equals(targetTable.getDigests()))
                .isPresent()) {
            throw new CorruptRecordException("the digests show that writes of records are missing", null);
        }
    }

    private void copyRecord(RecordTable sourceTable, RecordTable targetTable, KeyRecord vote) {
        KeyRecord record = tryRead(() -> sourceTable.getRecord(vote.getKey()))
                .filter(stored -> stored.getBallot().equals(vote.getBallot()))
                .flatMap(stored -> addContent(sourceTable, stored))
                .orElseGet(() -> KeyRecord.newBuilder()
                        .setKey(vote.getKey())
                        .setBallot(vote.getBallot())
                        .setValueLost(true)
                        .build());
        targetTable.replaceRecord(KeyRecord.getDefaultInstance(), record);
        lostValueCount += record.getValueLost() ? 1 : 0;
        batchBytes += record.getSerializedSize();
        if (batchBytes >= MAX_BATCH_BYTES) {
            writeBatch();
        }
    }

    /** Returns empty if the inline content of {@code record} is unreadable. */
    private Optional<KeyRecord> addContent(RecordTable sourceTable, KeyRecord record) {
        return Records.hasInlineContent(record.getValue())
                ? tryRead(() -> Optional.ofNullable(contentReader.apply(sourceTable.getContentKey(record))))
                        .flatMap(Function.identity())
                        .filter(content -> content.size() == record.getValue().getSizeBytes())
                        .map(content -> record.toBuilder().setContent(content).build())
                : Optional.of(record);
    }

    private void writeBatch() {
        NodeRows.writeBatch(target, batch);
        batchBytes = 0;
    }

    private static <T> Optional<T> tryRead(Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (CorruptRecordException e) {
            return Optional.empty();
        }
    }
}
