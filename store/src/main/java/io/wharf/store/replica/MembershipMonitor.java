package io.wharf.store.replica;

import com.google.common.collect.Sets;
import io.wharf.common.FormatFeature;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.Fence;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.ReplicaStatus;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.Proposer;
import io.wharf.store.protocol.Records;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.ShardRouter;
import io.wharf.store.protocol.Shards;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches a shard's replicas: rejoins when the local one needs to, and excludes a peer that is silent. */
final class MembershipMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipMonitor.class);

    /** A pairing ends an outage, so it waits for only this fraction of the exclusion timeout. */
    private static final int PAIRING_TIMEOUT_DIVISOR = 6;

    private static final String CONFLICT_CAUSE =
            "its peers do not know its last start, so it may hold the only current data; start all storage nodes and"
                    + " witnesses; if two disks are empty or old, start one of those with --accept-data-loss; replace a"
                    + " directory only if it has been used in a copy of this cluster";
    private static final String DIVERGENCE_CAUSE =
            "its directory has been used in a copy of this cluster, or both peers were started on old directories; keep"
                    + " it if it may hold the only current data, and start the node with its own or an empty one only"
                    + " if it is from a copy";

    private final ShardClient shard;
    private final Proposer proposer;
    private final Replica replica;
    private final int nodeIndex;
    private final Duration exclusionTimeout;
    private final Map<Integer, Long> lastReplyNanos = new HashMap<>();
    private final PairStamps pairStamps = new PairStamps();
    private final BooleanSupplier acceptsDataLoss;
    private final BooleanSupplier isMapVerified;

    MembershipMonitor(
            ShardClient shard,
            ShardRouter router,
            Replica replica,
            int nodeIndex,
            Duration exclusionTimeout,
            BooleanSupplier acceptsDataLoss,
            BooleanSupplier isMapVerified) {
        this.shard = shard;
        // The reads of an exclusion need the local vote, and their timeout would delay the rejoin that restores it.
        this.proposer = new Proposer(router, _ -> {
            if (!replica.getStatus().getVoting()) {
                throw new StoreUnavailableException("a fence has stopped the local votes during an exclusion", null);
            }
            return shard;
        });
        this.replica = replica;
        this.nodeIndex = nodeIndex;
        this.exclusionTimeout = exclusionTimeout;
        this.acceptsDataLoss = acceptsDataLoss;
        this.isMapVerified = isMapVerified;
    }

    void checkMembership() {
        long preservationCount = replica.getPreserver().getPreservationCount();
        Supplier<WitnessView> witnessPoll = WitnessView.startPoll(shard);
        Map<Integer, Peer> answering = Peer.pollReplicas(shard);
        WitnessView witnesses = witnessPoll.get();
        if (answering.size() == 2 && !replica.getStatus().getVoting() && witnesses.allowsPairing()) {
            // The replies have aged while the poll waited for the third replica. A pairing of the peer in that time
            // would make this one's conditional requests fail.
            witnessPoll = WitnessView.startPoll(shard);
            answering = Peer.pollReplicas(shard, List.copyOf(answering.keySet()));
            witnesses = witnessPoll.get();
        }
        // An undecided disk may be the only current one, so it must not count as silent and allow a pairing without it.
        Set<Integer> undecidedNodes = listUndecidedNodes(answering.values(), witnesses);
        removeRejectedDisks(answering, witnesses);
        List<Integer> silentNodes = updateSilentNodes(Sets.union(answering.keySet(), undecidedNodes));
        replica.getDeclaredLostNodes().removeAll(answering.keySet());
        if (isRecovered(answering.values())) {
            replica.getPreserver().markShardRecovered(shard.getShard().getFirstSlot(), preservationCount);
        }
        Peer self = answering.remove(nodeIndex);
        if (self == null) {
            return;
        }
        List<Peer> peers = List.copyOf(answering.values());
        if (needsRejoin(self, peers, witnesses)) {
            new Rejoin(replica, self, peers, witnesses)
                    .rejoinShard(replica.isDiskTrusted(), acceptsDataLoss.getAsBoolean());
        } else if (peers.size() == 1) {
            Peer partner = peers.getFirst();
            int thirdNode = self.getThirdNode(partner);
            if (shouldExclude(self, partner, thirdNode, silentNodes) && !isReceivingVotes(thirdNode, self, witnesses)) {
                excludeNode(self, partner, thirdNode, witnesses);
            }
        } else if (peers.size() == 2
                && peers.stream().allMatch(peer -> peer.status().getVerified())
                && new ShardLayout(shard.getLatestMap()).allowsFeature(FormatFeature.JOIN_STAMPS)) {
            JoinStamps.stampReplica(self, peers);
        }
    }

    /** Returns whether all three replicas have caught up and vote together, so that no retry of a rejoin is left. */
    private static boolean isRecovered(Collection<Peer> replicas) {
        return replicas.size() == 3
                && replicas.stream()
                        .allMatch(member -> member.status().getVoting()
                                && member.status().getVerified()
                                && !member.getState().hasExcludedNode()
                                && TrustedHistory.findNewerSource(member, List.copyOf(replicas))
                                        .isEmpty());
    }

    private JoinStamps.Verdict checkDisk(Peer member, Collection<Peer> replicas, WitnessView witnesses) {
        JoinStamps.Verdict verdict = JoinStamps.checkDisk(member, replicas);
        return verdict == JoinStamps.Verdict.ACCEPTED ? pairStamps.checkDisk(member, replicas, witnesses) : verdict;
    }

    private Set<Integer> listUndecidedNodes(Collection<Peer> replicas, WitnessView witnesses) {
        return replicas.stream()
                .filter(member -> checkDisk(member, replicas, witnesses) == JoinStamps.Verdict.UNDECIDED)
                .map(Peer::node)
                .collect(Collectors.toSet());
    }

    /** Removes the replicas whose records no rejoin may use, and handles the local one if it is among them. */
    private void removeRejectedDisks(Map<Integer, Peer> answering, WitnessView witnesses) {
        List<Peer> replicas = List.copyOf(answering.values());
        Peer self = answering.get(nodeIndex);
        boolean hasOverride = replicas.size() == 2 ? replica.isDiskTrusted() : acceptsDataLoss.getAsBoolean();
        answering.values().removeIf(member -> switch (checkDisk(member, replicas, witnesses)) {
            case ACCEPTED -> false;
            case UNDECIDED -> !hasOverride;
            case SUPERSEDED, DIVERGED -> true;
        });
        if (self == null || answering.containsKey(nodeIndex)) {
            replica.setConflictCause(null);
        } else if (checkDisk(self, replicas, witnesses) != JoinStamps.Verdict.UNDECIDED) {
            rejectLocalDisk(self, replicas, witnesses);
        } else {
            if (replica.findRefusalCause().isEmpty()) {
                LOG.warn(
                        "shard {} does not use node {}: {}",
                        shard.getShard().getFirstSlot(),
                        nodeIndex,
                        CONFLICT_CAUSE);
            }
            replica.setConflictCause(CONFLICT_CAUSE);
        }
    }

    /** The local replica has not caught up since its start, so it drew its stamp before any of the statuses was requested. */
    private void rejectLocalDisk(Peer self, List<Peer> replicas, WitnessView witnesses) {
        if (checkDisk(self, replicas, witnesses) == JoinStamps.Verdict.DIVERGED) {
            replica.suspendReplica(DIVERGENCE_CAUSE);
            LOG.error("shard {} refuses node {}: {}", shard.getShard().getFirstSlot(), nodeIndex, DIVERGENCE_CAUSE);
            return;
        }
        if (!isMapVerified.getAsBoolean()) {
            // The reset would erase the stamp by which MapVerifier rejects the map of a copy at each later start.
            if (self.status().getVoting()) {
                var _ = self.applyFence(Fence.newBuilder().setStopVoting(true));
            }
            return;
        }
        Rejoin.preserveAbandonedDisk(replica, self, replicas);
        // The replica may have begun to vote in a pairing.
        self.applyFence(Fence.newBuilder().setStopVoting(true))
                .callIfUnchanged(shard.createRequest()
                        .setFinishHandover(ShardState.newBuilder()
                                .setEpoch(self.getState().getEpoch())
                                .setDamaged(true)
                                .setUnidentified(true)));
        LOG.warn(
                "shard {} has rejoined on another disk of this node since, and keeps only the records that its peers confirm",
                shard.getShard().getFirstSlot());
    }

    private static boolean needsRejoin(Peer self, List<Peer> peers, WitnessView witnesses) {
        return !self.status().getVoting()
                || peers.stream().anyMatch(peer -> isExcludedBy(self, peer))
                || witnesses.isExcluded(self)
                || TrustedHistory.findNewerSource(self, peers).isPresent()
                // The third replica may know of a purge that proves the disk old, and then waits for this rejoin.
                || (!self.status().getVerified() && peers.size() == 2)
                || (witnesses.isStale(self) && !self.getState().hasExcludedNode() && peers.size() == 2);
    }

    /** If two replicas exclude each other, the one that missed the last pairing rejoins. */
    private static boolean isExcludedBy(Peer self, Peer peer) {
        return Records.excludesNode(peer.getState(), self.node())
                && !(Records.excludesNode(self.getState(), peer.node())
                        && self.getState().getPairingEpoch() > peer.getState().getPairingEpoch());
    }

    private List<Integer> updateSilentNodes(Set<Integer> answeringNodes) {
        long nowNanos = shard.getEnvironment().getTimeNanos();
        answeringNodes.forEach(node -> lastReplyNanos.put(node, nowNanos));
        List<Integer> silentNodes = listSilentNodes(nowNanos, exclusionTimeout);
        replica.setSilentNodes(
                silentNodes, listSilentNodes(nowNanos, exclusionTimeout.dividedBy(PAIRING_TIMEOUT_DIVISOR)));
        return silentNodes;
    }

    private List<Integer> listSilentNodes(long nowNanos, Duration timeout) {
        return shard.getNodes().stream()
                .filter(node -> nowNanos - lastReplyNanos.computeIfAbsent(node, _ -> nowNanos) > timeout.toNanos())
                .toList();
    }

    /**
     * The lower of the two remaining nodes leads the exclusion, if neither hears the third or both exclude it. An excluded
     * {@code partner} must rejoin first: {@code silentNode} may still claim to be complete, which a write without it would make false.
     */
    private static boolean shouldExclude(Peer self, Peer partner, int silentNode, List<Integer> silentNodes) {
        boolean isSilent = silentNodes.contains(silentNode)
                && partner.status().getSilentNodesList().contains(silentNode);
        boolean isExcluded = Records.excludesNode(self.getState(), silentNode)
                && Records.excludesNode(partner.getState(), silentNode);
        return self.node() < partner.node()
                && partner.status().getVoting()
                && !Records.excludesNode(self.getState(), partner.node())
                && (isSilent || isExcluded)
                && !(self.getState().getComplete() && partner.getState().getComplete());
    }

    /**
     * Returns whether {@code node} is a running successor that can still vote with its predecessor's votes. An exclusion would
     * make it need all witnesses if a voter fails, and so stop the shard after the loss of a zone with one of them.
     */
    private boolean isReceivingVotes(int node, Peer self, WitnessView witnesses) {
        MapShard version = shard.getShard();
        if (!version.hasDeparting()
                || !Shards.isMoveTarget(version, node)
                || version.getWitnessCount() < 2
                || !witnesses.allowsPairing()
                || self.getState().hasExcludedNode()) {
            return false;
        }
        ReplicaStatus predecessor = fetchStatus(version.getDeparting().getNode());
        return predecessor.getTransfersVotes()
                && predecessor.getState().getEpoch() >= self.getState().getEpoch()
                && fetchStatus(node).hasState();
    }

    /** Returns the default instance if the replica does not answer. */
    private ReplicaStatus fetchStatus(int node) {
        return shard.callNodeWithinRound(node, shard.createRequest().setGetStatus(true))
                .getStatus();
    }

    private void excludeNode(Peer self, Peer partner, int silentNode, WitnessView witnesses) {
        if (!witnesses.allowsExclusion()) {
            throw new StoreUnavailableException("neither node " + silentNode + " nor a witness answers", null);
        }
        Fence.Builder fence = Fence.newBuilder()
                .setEpoch(witnesses.getNextEpoch(List.of(self, partner)))
                .setExcludedNode(silentNode);
        Peer fencedSelf = self.applyFence(fence);
        Peer fencedPartner = partner.applyFence(fence);
        witnesses.recordExclusion(List.of(fencedSelf, fencedPartner), fence.getEpoch(), WitnessView::allowsExclusion);
        // The pair is now the only quorum, so a read leaves both with the same record. Copying would be wrong: it could
        // make a value look chosen although the silent node has accepted a higher ballot.
        Differences.findDifferences(
                fencedSelf,
                fencedPartner,
                differences -> differences.forEach(difference -> proposer.readRecord(difference.key(), false)));
        ShardState.Builder pairState = ShardState.newBuilder()
                .setSyncedEpoch(fence.getEpoch())
                .setPurgePreparedEpoch(Math.max(
                        fencedSelf.getState().getPurgePreparedEpoch(),
                        fencedPartner.getState().getPurgePreparedEpoch()));
        fencedSelf.callIfUnfenced(shard.createRequest().setMarkComplete(true).setPairState(pairState));
        fencedPartner.callIfUnfenced(shard.createRequest().setMarkComplete(true).setPairState(pairState));
        LOG.warn(
                "shard {} excluded silent node {} in epoch {}",
                shard.getShard().getFirstSlot(),
                silentNode,
                fence.getEpoch());
    }
}
