package io.wharf.store.replica;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.Messages;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Shards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** The rows that belong to a node as a whole: its shard map, and their creation. */
public final class NodeRows {
    private static final ByteString MAP_ROW_KEY = ByteString.copyFromUtf8("M");
    static final ByteString STATE_ROW_PREFIX = ByteString.copyFromUtf8("S");
    private static final int UPGRADE_BATCH_ROW_COUNT = 50_000;

    private NodeRows() {}

    /** Writes the initial state of a node of a new cluster. */
    public static void formatRows(ShardLayout layout, int nodeIndex, RowStore rows) {
        Map<ByteString, Optional<ByteString>> batch = new HashMap<>();
        for (MapShard shard : layout.getMap().getShardsList()) {
            if (Shards.findReplica(shard, nodeIndex).isPresent()) {
                new RecordTable(rows, layout, shard, batch)
                        .putState(ShardState.newBuilder().setEpoch(1).build());
            }
        }
        putMap(layout.getMap(), batch);
        rows.writeRows(batch);
    }

    /**
     * Converts rows with a state but no shard map, which are those of format 1: rebuilds the buckets, which now follow the
     * slots, and then stores {@code initialLayout}. An interrupted conversion starts again.
     */
    public static void upgradeRows(ShardLayout initialLayout, RowStore rows) {
        if (readMap(rows).isPresent() || !hasState(rows)) {
            return;
        }
        Map<ByteString, Optional<ByteString>> batch = new HashMap<>();
        for (MapShard shard : initialLayout.getMap().getShardsList()) {
            RecordTable table = new RecordTable(rows, initialLayout, shard, batch);
            do {
                writeBatch(rows, batch);
                table.removeIndexRows(UPGRADE_BATCH_ROW_COUNT);
            } while (!batch.isEmpty());
            table.scanRecords(ByteString.EMPTY, ByteString.EMPTY, record -> {
                table.indexRecord(KeyRecord.getDefaultInstance(), record);
                if (batch.size() >= UPGRADE_BATCH_ROW_COUNT) {
                    writeBatch(rows, batch);
                }
                return true;
            });
        }
        putMap(initialLayout.getMap(), batch);
        writeBatch(rows, batch);
    }

    /** Reads all rows except the content, and throws {@link CorruptRecordException} unless they agree. Call it before any write. */
    public static void verifyRows(RowStore rows) {
        readMap(rows).ifPresent(map -> openPartitions(map, rows, Map.of()).forEach(RecordTable::verifyIndexRows));
        for (ByteString prefix : List.of(STATE_ROW_PREFIX, WitnessTable.ROW_PREFIX)) {
            rows.scanRows(prefix, prefix, (_, _) -> true);
        }
    }

    /** Returns one table for each partition, which no later version of {@code map} changes. */
    static List<RecordTable> openPartitions(ShardMap map, RowStore rows, Map<ByteString, Optional<ByteString>> batch) {
        ShardLayout layout = ShardLayout.createInitial(map.getFormattedNodeCount());
        return layout.getMap().getShardsList().stream()
                .map(partition -> new RecordTable(rows, layout, partition, batch))
                .toList();
    }

    private static boolean hasState(RowStore rows) {
        AtomicBoolean isFound = new AtomicBoolean();
        rows.scanRows(STATE_ROW_PREFIX, STATE_ROW_PREFIX, (_, _) -> {
            isFound.set(true);
            return false;
        });
        return isFound.get();
    }

    static Optional<ShardMap> readMap(RowStore rows) {
        return Optional.ofNullable(rows.getRow(MAP_ROW_KEY)).map(row -> Messages.parseMessage(ShardMap.parser(), row));
    }

    static void putMap(ShardMap map, Map<ByteString, Optional<ByteString>> batch) {
        batch.put(MAP_ROW_KEY, Optional.of(map.toByteString()));
    }

    /** Writes and empties {@code batch}. */
    static void writeBatch(RowStore rows, Map<ByteString, Optional<ByteString>> batch) {
        if (!batch.isEmpty()) {
            rows.writeRows(batch);
            batch.clear();
        }
    }
}
