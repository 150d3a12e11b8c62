package io.wharf.store.replica;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.RecordList;
import io.wharf.store.proto.Reply;
import io.wharf.store.protocol.Proposer;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.Shards;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Replaces a replica's records whose values are lost: by a peer's record of the same ballot, or by a later chosen one. */
final class ValueRepair {
    private final ShardClient shard;
    private final Proposer proposer;
    private final NodeReplicas replicas;
    private final int nodeIndex;

    ValueRepair(ShardClient shard, Proposer proposer, NodeReplicas replicas) {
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
            Reply reply = shard.callNode(
                    nodes.next(),
                    shard.createRequest()
                            .setBulkGroup(Peer.BULK_GROUP)
                            .setFetchRecords(RecordList.newBuilder().addRecords(lost)));
            if (reply.getCode() != Reply.Code.OK) {
                nodes.remove();
            } else if (!reply.getRecords(0).getValueLost()
                    && reply.getRecords(0).getBallot().equals(lost.getBallot())) {
                installRecord(self, reply.getRecords(0));
                return;
            }
        }
    }

    private void installRecord(Peer self, KeyRecord record) {
        self.callInGeneration(
                shard.createRequest().setInstallRecords(RecordList.newBuilder().addRecords(record)));
    }
}
