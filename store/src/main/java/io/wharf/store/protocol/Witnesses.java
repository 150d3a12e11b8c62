package io.wharf.store.protocol;

import com.google.common.collect.Comparators;
import io.wharf.store.proto.DiskVersion;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.WitnessEntry;
import io.wharf.store.proto.WitnessRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The node indexes of witnesses, and operations on their records. A witness is a node that holds no replica. */
public final class Witnesses {
    public static final Comparator<DiskVersion> VERSION_ORDER =
            Comparator.comparingLong(DiskVersion::getJoinEpoch).thenComparingLong(DiskVersion::getChangeCount);
    public static final WitnessRecord EMPTY_RECORD = WitnessRecord.newBuilder()
            .addAllEntries(Collections.nCopies(ShardLayout.REPLICA_COUNT, WitnessEntry.getDefaultInstance()))
            .build();

    private static final int FIRST_NODE_INDEX = 1_000_000;

    private Witnesses() {}

    public static int getNodeIndex(int witnessIndex) {
        return FIRST_NODE_INDEX + witnessIndex;
    }

    public static boolean isWitness(int nodeIndex) {
        return nodeIndex >= FIRST_NODE_INDEX;
    }

    public static List<Integer> listNodes(MapShard shard) {
        return IntStream.range(0, shard.getWitnessCount())
                .mapToObj(Witnesses::getNodeIndex)
                .toList();
    }

    /**
     * Returns whether {@code replies} include a witness that every pairing consults. A new witness alone does not suffice,
     * because a pairing under an earlier version of the shard does not know it.
     */
    public static boolean isQuorum(MapShard shard, Collection<Reply> replies) {
        return replies.size() == shard.getWitnessCount()
                || replies.stream().anyMatch(reply -> reply.getWitnessRecord().getInitialized());
    }

    /** Returns the maximum of each field of the entries, with the flag {@code initialized} of {@code record}. */
    public static WitnessRecord mergeEntries(WitnessRecord record, WitnessRecord update) {
        WitnessRecord.Builder merged = record.toBuilder();
        for (int position = 0; position < update.getEntriesCount(); position++) {
            WitnessEntry other = update.getEntries(position);
            WitnessEntry.Builder entry = merged.getEntriesBuilder(position);
            entry.setVersion(Comparators.max(entry.getVersion(), other.getVersion(), VERSION_ORDER))
                    .setExcludedEpoch(Math.max(entry.getExcludedEpoch(), other.getExcludedEpoch()));
            if (other.getStamp().getSequenceNumber() > entry.getStamp().getSequenceNumber()) {
                entry.setStamp(other.getStamp());
            }
        }
        return merged.build();
    }

    public static long getLastExclusionEpoch(WitnessRecord record) {
        return record.getEntriesList().stream()
                .mapToLong(WitnessEntry::getExcludedEpoch)
                .max()
                .orElse(0);
    }
}
