package io.wharf.store.replica;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.Ballot;
import io.wharf.store.proto.Fence;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.RecordList;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.protocol.LogKeys;
import io.wharf.store.protocol.MapRegister;
import io.wharf.store.protocol.Messages;
import io.wharf.store.protocol.Records;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.replica.Differences.Difference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state from which a shard continues after {@code --trust-disk}: the merged records of two replicas at the trusted epoch.
 * Both hold all of them before they serve, so either one can later tell the third replica, for each key, whether its record is
 * void. A void record is an unfinished write or one that the trusted disk had lost.
 */
final class TrustedHistory {
    private static final Logger LOG = LoggerFactory.getLogger(TrustedHistory.class);

    /** The higher bits of an epoch number the history. No disk is 2^31 epochs ahead of its peers within one history. */
    private static final int HISTORY_SHIFT = 32;

    private static final int KEYS_PER_REQUEST = 512;

    private TrustedHistory() {}

    /** Returns an epoch above those of the lost writes. Its random bits distinguish two pairings that are unaware of each other. */
    static long drawEpoch(ShardClient shard, long minEpoch) {
        return (((minEpoch >> HISTORY_SHIFT) + 1) << HISTORY_SHIFT)
                + (shard.getEnvironment().drawRandomLong() & Integer.MAX_VALUE);
    }

    /**
     * Merges the records of two replicas that have applied {@code fence}, and returns {@code self} with its new status. Unlike
     * after an exclusion, copying is safe, because the third replica's higher ballots become void.
     */
    static Peer createHistory(Peer self, Peer partner, Fence.Builder fence) {
        RecordCopy.copyHigherRecords(self, List.of(partner), RecordCopy.LostValues.COPY);
        RecordCopy.copyHigherRecords(partner, List.of(self), RecordCopy.LostValues.COPY);
        Fence.Builder finalFence = fence.clone().setTrustedEpoch(fence.getEpoch());
        Peer markedPartner = storeEpoch(partner, finalFence);
        Peer markedSelf = self.applyFence(finalFence.clearExcludedNode());
        // From here on, the trusted epoch keeps the third replica out of quorums.
        var _ = markedPartner.applyFence(finalFence);
        return markedSelf;
    }

    /** Returns one of {@code peers} with a history that {@code replica} has not adopted. */
    static Optional<Peer> findNewerSource(Peer replica, List<Peer> peers) {
        return peers.stream()
                .filter(peer -> !peer.getState().getDamaged() && getEpoch(peer) > getEpoch(replica))
                .max(Comparator.comparingLong(TrustedHistory::getEpoch).thenComparing(TrustedHistory::holdsAllKeys));
    }

    /**
     * Returns false from an adoption until the replica's rejoin. Meanwhile it lacks the keys that were rewritten since the
     * trusted epoch. The pairing epoch shows that the replica has created its history, or has rejoined in it.
     */
    static boolean holdsAllKeys(Peer replica) {
        return replica.getState().getPairingEpoch() >= getEpoch(replica);
    }

    /** Throws if two of {@code replicas} continue the same history in different ways. Only the operator can choose one. */
    static void checkSameHistory(List<Peer> replicas) {
        for (Peer first : replicas) {
            for (Peer second : replicas) {
                if (getEpoch(first) != getEpoch(second)
                        && getEpoch(first) >> HISTORY_SHIFT == getEpoch(second) >> HISTORY_SHIFT) {
                    throw new StoreUnavailableException(
                            "nodes " + first.node() + " and " + second.node()
                                    + " have diverged after separate uses of --trust-disk; empty the directory of the"
                                    + " one whose writes are to be discarded",
                            null);
                }
            }
        }
    }

    /**
     * Replaces the records of {@code target} that predate the history of {@code source}. It may keep voting, because its votes
     * count only afterwards. {@code isFull} tells whether it lacks the space for log entries.
     */
    static void adoptHistory(Peer target, Peer source, BooleanSupplier isFull) {
        long epoch = getEpoch(source);
        Differences.findDifferences(target, source, differences -> {
            List<Difference> voidRecords = differences.stream()
                    .filter(difference -> isVoid(target, difference, epoch))
                    .toList();
            Lists.partition(voidRecords, KEYS_PER_REQUEST).forEach(batch -> discardRecords(target, batch));
        });
        // The source's later records may be unchosen, and are left to a rejoin or a repair.
        RecordCopy.copyHigherRecords(
                target,
                List.of(source),
                RecordCopy.LostValues.SKIP,
                records -> records.stream()
                        .filter(record -> record.getBallot().getEpoch() < epoch)
                        .map(record -> isFull.getAsBoolean() && !OmittedValues.mayUseReserve(record)
                                ? OmittedValues.omitValue(record)
                                : record)
                        .toList());
        Fence.Builder fence = Fence.newBuilder().setEpoch(epoch).setTrustedEpoch(epoch);
        if (target.getState().hasExcludedNode()) {
            fence.setExcludedNode(target.getState().getExcludedNode());
        }
        var _ = storeEpoch(target, fence);
    }

    /**
     * Returns the keys of the log entries of {@code target} that the history of {@code source} lacks. The last one of a log may be
     * an unfinished write, which no replica can tell from an acknowledged one.
     */
    static NavigableSet<ByteString> findLostLogEntries(Peer target, Peer source) {
        long epoch = getEpoch(source);
        NavigableSet<ByteString> lostKeys = new TreeSet<>(Records.KEY_ORDER);
        Differences.findDifferences(target, source, differences -> {
            List<ByteString> keys = differences.stream()
                    .filter(difference -> LogKeys.isLogKey(difference.key()) && isVoid(target, difference, epoch))
                    .map(Difference::key)
                    .toList();
            Streams.forEachPair(
                    fetchRecords(target, keys).stream(), fetchRecords(source, keys).stream(), (local, remote) -> {
                        if (Records.isLive(local)
                                && !mayContainWrite(remote, local.getValue().getWriteId())) {
                            lostKeys.add(local.getKey());
                        }
                    });
        });
        return lostKeys;
    }

    private static boolean mayContainWrite(KeyRecord record, Ballot writeId) {
        return record.getValueLost()
                || record.getValue().getWriteId().equals(writeId)
                || record.getValue().getAncestorsList().contains(writeId);
    }

    /** Returns the record of each of {@code keys}, without its content. */
    private static List<KeyRecord> fetchRecords(Peer replica, List<ByteString> keys) {
        List<KeyRecord> records = new ArrayList<>();
        while (records.size() < keys.size()) {
            Request.Builder request = replica.shard().createRequest().setOmitContent(true);
            keys.subList(records.size(), Math.min(keys.size(), records.size() + KEYS_PER_REQUEST))
                    .forEach(key ->
                            request.getFetchRecordsBuilder().addRecordsBuilder().setKey(key));
            records.addAll(replica.queryReplica(request).getRecordsList());
        }
        return records;
    }

    private static Peer storeEpoch(Peer replica, Fence.Builder fence) {
        Peer fencedReplica = replica.applyFence(fence);
        if (getEpoch(fencedReplica) != fence.getTrustedEpoch()) {
            throw new StoreUnavailableException(
                    "node " + replica.node() + " runs an earlier release, which cannot follow --trust-disk; upgrade it",
                    null);
        }
        return fencedReplica;
    }

    /** A record that the copy will overwrite stays, because the source's value may be unreadable. */
    private static boolean isVoid(Peer target, Difference difference, long trustedEpoch) {
        return !difference.localBallot().equals(Ballot.getDefaultInstance())
                && difference.localBallot().getEpoch() < trustedEpoch
                && (!difference.isRemoteHigher() || difference.remoteBallot().getEpoch() >= trustedEpoch)
                && !(difference.key().equals(MapRegister.KEY) && holdsLatestMap(target));
    }

    /** All nodes adopt a chosen map from any node that knows it, so its register must not return to an earlier version. */
    private static boolean holdsLatestMap(Peer target) {
        Request.Builder request = target.shard().createRequest();
        request.getFetchRecordsBuilder().addRecordsBuilder().setKey(MapRegister.KEY);
        return Messages.parseMessage(
                        ShardMap.parser(),
                        target.queryReplica(request).getRecords(0).getContent())
                .equals(target.shard().getLatestMap());
    }

    private static void discardRecords(Peer target, List<Difference> differences) {
        RecordList.Builder records = RecordList.newBuilder();
        for (Difference difference : differences) {
            records.addRecordsBuilder().setKey(difference.key()).setBallot(difference.localBallot());
        }
        target.callIfUnchanged(target.shard().createRequest().setDiscardVoidRecords(records));
        differences.stream()
                .filter(difference -> !difference.isRemoteHigher())
                .forEach(difference -> LOG.warn(
                        "discarded the last write of key {}, which both other nodes lacked when --trust-disk was used",
                        difference.key().toStringUtf8()));
    }

    private static long getEpoch(Peer replica) {
        return replica.getState().getTrustedEpoch();
    }
}
