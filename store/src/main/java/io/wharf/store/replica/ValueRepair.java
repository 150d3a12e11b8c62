package io.wharf.store.replica;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.Ballot;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.RecordList;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.Value;
import io.wharf.store.protocol.Proposer;
import io.wharf.store.protocol.Records;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.Shards;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a replica's records whose values are lost: by a peer's record of the same ballot, or by a later chosen one. */
final class ValueRepair {
    private static final Logger LOG = LoggerFactory.getLogger(ValueRepair.class);

    private final BooleanSupplier acceptsDataLoss;
    private final ShardClient shard;
    private final Proposer proposer;
    private final NodeReplicas replicas;
    private final int nodeIndex;

    ValueRepair(ShardClient shard, Proposer proposer, NodeReplicas replicas, BooleanSupplier acceptsDataLoss) {
        this.acceptsDataLoss = acceptsDataLoss;
        this.shard = shard;
        this.proposer = proposer;
        this.replicas = replicas;
        this.nodeIndex = replicas.getNodeIndex();
    }

    /** Passes the keys and ballots of the lost values of {@code self} to {@code consumer} in non-empty pages. */
    static void findLostValues(Peer self, Consumer<List<KeyRecord>> consumer) {
        ByteString lastKey = ByteString.EMPTY;
        while (true) {
            List<KeyRecord> page = self.queryReplica(
                            self.shard().createRequest().setListLostValuesAfter(lastKey))
                    .getRecordsList();
            if (page.isEmpty()) {
                return;
            }
            consumer.accept(page);
            lastKey = page.getLast().getKey();
        }
    }

    void repairValues() {
        Peer self = Peer.fetchReplica(shard, nodeIndex);
        List<Integer> sourceNodes = new ArrayList<>(Shards.listBlobSources(shard.getShard()));
        sourceNodes.removeIf(node -> node == nodeIndex);
        findLostValues(
                self,
                page -> page.stream().filter(this::isRepairable).forEach(lost -> copyValue(self, lost, sourceNodes)));
        if (self.status().getVoting()) {
            if (acceptsDataLoss.getAsBoolean()) {
                findLostValues(self, page -> page.forEach(lost -> revertIfUnrecoverable(self, lost)));
            }
            findLostValues(
                    self,
                    page -> page.stream()
                            .filter(this::isRepairable)
                            .forEach(lost -> installRecord(self, proposer.settleKey(lost.getKey()))));
        }
    }

    private boolean isRepairable(KeyRecord lost) {
        return replicas.hasSpaceForRecords()
                || !replicas.readRecord(lost.getKey()).getValueOmitted();
    }

    /** A ballot has one value, so any copy will do. Nodes that do not answer are removed from {@code sourceNodes}. */
    private void copyValue(Peer self, KeyRecord lost, List<Integer> sourceNodes) {
        for (Iterator<Integer> nodes = sourceNodes.iterator(); nodes.hasNext(); ) {
            Reply reply = shard.callNode(nodes.next(), createFetchRequest(lost));
            if (reply.getCode() != Reply.Code.OK) {
                nodes.remove();
            } else if (!reply.getRecords(0).getValueLost()
                    && reply.getRecords(0).getBallot().equals(lost.getBallot())) {
                installRecord(self, reply.getRecords(0));
                return;
            }
        }
    }

    /**
     * If every quorum's highest value is lost, installs the one readable value, or a tombstone, at the successor of the
     * highest ballot. A lost disk may return with the discarded value at that ballot itself. The other replica with a lost
     * value then finds no copy, and has the installed one chosen in the current epoch.
     */
    private void revertIfUnrecoverable(Peer self, KeyRecord lost) {
        List<KeyRecord> records = shard.getNodes().stream()
                .map(node -> shard.requireReply(node, createFetchRequest(lost)).getRecords(0))
                .sorted(Comparator.comparing(KeyRecord::getBallot, Records.BALLOT_ORDER)
                        .thenComparing(record -> !record.getValueLost()))
                .toList();
        if (records.stream().skip(1).allMatch(KeyRecord::getValueLost)) {
            Ballot lostBallot = records.getLast().getBallot();
            KeyRecord.Builder reverted = records.getFirst().toBuilder()
                    .setBallot(lostBallot.toBuilder().setProposerId(lostBallot.getProposerId() + 1))
                    .clearValueLost()
                    .clearValueOmitted();
            if (!reverted.hasValue()) {
                reverted.setValue(Value.newBuilder().setDeleted(true).setWriteId(reverted.getBallot()));
            }
            installRecord(self, reverted.build());
            LOG.warn(
                    "the last write of key {} has no readable copy, and was discarded",
                    lost.getKey().toStringUtf8());
        }
    }

    private Request.Builder createFetchRequest(KeyRecord lost) {
        return shard.createRequest()
                .setBulkGroup(Peer.BULK_GROUP)
                .setFetchRecords(RecordList.newBuilder().addRecords(lost));
    }

    private void installRecord(Peer self, KeyRecord record) {
        self.callInGeneration(
                shard.createRequest().setInstallRecords(RecordList.newBuilder().addRecords(record)));
    }
}
