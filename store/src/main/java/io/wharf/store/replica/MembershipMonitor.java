package io.wharf.store.replica;

import io.wharf.store.proto.Fence;
import io.wharf.store.protocol.Proposer;
import io.wharf.store.protocol.Records;
import io.wharf.store.protocol.ShardClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches a shard's replicas: rejoins when the local one needs to, and excludes a peer that is silent. */
final class MembershipMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipMonitor.class);

    private final ShardClient shard;
    private final Proposer proposer;
    private final Replica replica;
    private final int nodeIndex;
    private final Duration exclusionTimeout;
    private final Map<Integer, Long> lastReplyNanos = new HashMap<>();
    private boolean trustDisk;

    MembershipMonitor(
            ShardClient shard,
            Proposer proposer,
            Replica replica,
            int nodeIndex,
            Duration exclusionTimeout,
            boolean trustDisk) {
        this.shard = shard;
        this.proposer = proposer;
        this.replica = replica;
        this.nodeIndex = nodeIndex;
        this.exclusionTimeout = exclusionTimeout;
        this.trustDisk = trustDisk;
    }

    void checkMembership() {
        Map<Integer, Peer> answering = Peer.pollReplicas(shard);
        List<Integer> silentNodes = updateSilentNodes(answering.keySet());
        Peer self = answering.remove(nodeIndex);
        if (self == null) {
            return;
        }
        List<Peer> peers = List.copyOf(answering.values());
        trustDisk &= !self.status().getVoting();
        if (!self.status().getVoting()
                || peers.stream().anyMatch(peer -> Records.excludesNode(peer.getState(), nodeIndex))) {
            Rejoin.rejoinShard(self, peers, trustDisk);
        } else if (silentNodes.size() == 1
                && peers.size() == 1
                && shouldExclude(self, peers.getFirst(), silentNodes.getFirst())) {
            excludeNode(self, peers.getFirst(), silentNodes.getFirst());
        }
    }

    private List<Integer> updateSilentNodes(Set<Integer> answeringNodes) {
        long nowNanos = shard.getEnvironment().getTimeNanos();
        answeringNodes.forEach(node -> lastReplyNanos.put(node, nowNanos));
        List<Integer> silentNodes = shard.getNodes().stream()
                .filter(node ->
                        nowNanos - lastReplyNanos.computeIfAbsent(node, _ -> nowNanos) > exclusionTimeout.toNanos())
                .toList();
        replica.setSilentNodes(silentNodes);
        return silentNodes;
    }

    /**
     * The lower of the two remaining nodes leads the exclusion, if neither of them hears the third. An excluded
     * {@code partner} must rejoin first: {@code silentNode} may still claim to be complete, which a write without it would make false.
     */
    private static boolean shouldExclude(Peer self, Peer partner, int silentNode) {
        return self.node() < partner.node()
                && partner.status().getVoting()
                && !Records.excludesNode(self.getState(), partner.node())
                && partner.status().getSilentNodesList().contains(silentNode)
                && !(self.getState().getComplete() && partner.getState().getComplete());
    }

    private void excludeNode(Peer self, Peer partner, int silentNode) {
        Fence.Builder fence = Fence.newBuilder()
                .setEpoch(Peer.getNextEpoch(List.of(self, partner)))
                .setExcludedNode(silentNode);
        Peer fencedSelf = self.applyFence(fence);
        Peer fencedPartner = partner.applyFence(fence);
        // The pair is now the only quorum, so a read leaves both with the same record. Copying would be wrong: it could
        // make a value look chosen although the silent node has accepted a higher ballot.
        Differences.findDifferences(
                fencedSelf,
                fencedPartner,
                differences -> differences.forEach(difference -> proposer.readRecord(difference.key(), false)));
        fencedSelf.callIfUnfenced(shard.createRequest().setMarkComplete(true));
        fencedPartner.callIfUnfenced(shard.createRequest().setMarkComplete(true));
        LOG.warn(
                "shard {} excluded silent node {} in epoch {}",
                shard.getShard().getFirstSlot(),
                silentNode,
                fence.getEpoch());
    }
}
