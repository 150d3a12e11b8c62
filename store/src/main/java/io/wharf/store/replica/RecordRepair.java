package io.wharf.store.replica;

import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.RecordList;
import io.wharf.store.protocol.Proposer;
import io.wharf.store.protocol.Records;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.replica.Differences.Difference;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Brings a voting replica up to date with the writes that it missed, so that every record has three copies. */
final class RecordRepair {
    /** Most differences are writes in flight, which finish within this time. */
    private static final Duration SETTLE_DELAY = Duration.ofMillis(20);

    private static final int MAX_BATCH_BYTES = 256 << 10;

    private final ShardClient shard;
    private final Proposer proposer;
    private final int nodeIndex;

    RecordRepair(ShardClient shard, Proposer proposer, int nodeIndex) {
        this.shard = shard;
        this.proposer = proposer;
        this.nodeIndex = nodeIndex;
    }

    void repairRecords() {
        findMissedRecords(this::learnRecords);
    }

    /** Stores the ballots of the chosen records that a full replica has refused. It reads no content. */
    void repairBallots() {
        findMissedRecords(this::learnBallots);
    }

    private void findMissedRecords(BiConsumer<Peer, List<Difference>> consumer) {
        Map<Integer, Peer> peers = Peer.pollReplicas(shard);
        Peer self = peers.remove(nodeIndex);
        if (self == null || !self.status().getVoting()) {
            return;
        }
        for (Peer peer : peers.values()) {
            if (peer.status().getVoting() && !Records.excludesNode(peer.getState(), nodeIndex)) {
                Differences.findDifferences(self, peer, differences -> {
                    List<Difference> missed = differences.stream()
                            .filter(Difference::isRemoteHigher)
                            .toList();
                    if (!missed.isEmpty()) {
                        consumer.accept(self, missed);
                    }
                });
            }
        }
    }

    /** Leaves writes in flight to the next pass, and values that may use the reserve to {@link #repairRecords}. */
    private void learnBallots(Peer self, List<Difference> missed) {
        RecordList.Builder ballots = RecordList.newBuilder();
        for (Difference difference : missed) {
            KeyRecord chosen = proposer.readRecord(difference.key(), false).record();
            if (Records.isHigher(chosen.getBallot(), difference.localBallot())
                    && !OmittedValues.mayUseReserve(chosen)) {
                ballots.addRecords(OmittedValues.omitValue(chosen));
            }
        }
        if (ballots.getRecordsCount() > 0) {
            self.callInGeneration(shard.createRequest().setInstallRecords(ballots));
        }
    }

    /** A voting replica has made promises, so it may install only records that are known to be chosen. */
    private void learnRecords(Peer self, List<Difference> missed) {
        shard.getEnvironment().sleepNanos(SETTLE_DELAY.toNanos());
        RecordList.Builder batch = RecordList.newBuilder();
        int batchBytes = 0;
        for (Iterator<Difference> iterator = missed.iterator(); iterator.hasNext(); ) {
            Difference difference = iterator.next();
            KeyRecord chosen = proposer.readRecord(difference.key(), true).record();
            if (Records.isHigher(difference.remoteBallot(), chosen.getBallot())) {
                chosen = proposer.settleKey(difference.key());
            }
            batch.addRecords(chosen);
            batchBytes += chosen.getSerializedSize();
            if (batchBytes >= MAX_BATCH_BYTES || !iterator.hasNext()) {
                self.callInGeneration(shard.createRequest().setInstallRecords(batch));
                batch.clear();
                batchBytes = 0;
            }
        }
    }
}
