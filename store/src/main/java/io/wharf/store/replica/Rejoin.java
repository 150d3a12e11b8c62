package io.wharf.store.replica;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.DiskVersion;
import io.wharf.store.proto.Fence;
import io.wharf.store.proto.PairStamp;
import io.wharf.store.proto.RecordList;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.LogKeys;
import io.wharf.store.protocol.Records;
import io.wharf.store.protocol.ShardClient;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a replica vote again. After a restart it cannot know whether its disk lost votes, so it first fences every
 * ballot that it may have voted on. Then it copies from peers that together hold every chosen value, or it pairs with one
 * peer if the witnesses show that the two of them do.
 */
final class Rejoin {
    private static final Logger LOG = LoggerFactory.getLogger(Rejoin.class);

    /** Exceeds the number of epochs by which a lost disk can be ahead: 13 years of ten fences a second. */
    private static final long REBUILD_EPOCH_INCREMENT = 1L << 32;

    private final Replica localReplica;
    private final ShardClient shard;
    private final WitnessView witnesses;
    private Peer self;
    private List<Peer> sources;
    private long fenceEpoch;
    private Optional<PairStamp> pairStamp = Optional.empty();

    /** {@code peers} are the other replicas that answer. */
    Rejoin(Replica localReplica, Peer self, List<Peer> peers, WitnessView witnesses) {
        this.localReplica = localReplica;
        this.shard = self.shard();
        this.witnesses = witnesses;
        this.self = self;
        this.sources = peers;
    }

    /** Throws {@link StoreUnavailableException} with the reason if a rejoin is not safe or not possible now. */
    void rejoinShard(boolean trustDisk, boolean acceptDataLoss) {
        if (sources.stream().anyMatch(source -> source.getState().hasExcludedNode())) {
            // The silent replica may claim to be complete, also after a fence below has ended its partner's claim.
            localReplica.setHoldsTransferredVotes(false);
        }
        TrustedHistory.checkSameHistory(listParticipants());
        listParticipants().forEach(this::preservePeersOfPossibleCopy);
        if (spreadTrustedHistory(acceptDataLoss)) {
            return;
        }
        Optional<Peer> completePeer =
                sources.stream().filter(this::isCompleteSource).findFirst();
        if (completePeer.isPresent()) {
            sources = List.of(completePeer.get());
            excludeThirdReplica(
                    Fence.newBuilder()
                            .setExcludedNode(completePeer.get().getState().getExcludedNode()),
                    WitnessView::allowsExclusion);
            if (localReplica.getQueries().hasLostValues()) {
                RecordCopy.discardUnchosenLostValues(self, sources.getFirst());
            }
            catchUpAndVote(true);
        } else if (acceptDataLoss
                && sources.size() == 2
                && isDamaged(self)
                && sources.stream().filter(this::isDamaged).count() == 1) {
            rebuildFromIntactPeer();
        } else if (sources.size() == 2) {
            checkPairIsSynchronised();
            copyWhileExcluded();
            fenceReplicas(Fence.newBuilder());
            catchUpAndVote(false);
        } else if (sources.size() == 1 && needsLostNode()) {
            voteWithLocalRecords("the third node was declared lost");
        } else if (sources.size() == 1 && trustDisk) {
            pairOnTrustedDisk();
        } else if (sources.size() == 1 && witnesses.allowsPairing()) {
            pairWithPeer();
        } else if (sources.size() == 1 && continuesPredecessor()) {
            voteWithLocalRecords("it holds all votes of its predecessor");
        } else {
            throw new StoreUnavailableException(
                    "only " + sources.size() + " of 2 peers answer, and none is known to hold every acknowledged write"
                            + (witnesses.allowsPairing()
                                    ? ""
                                    : "; witnesses are not configured, not all running, or empty"),
                    null);
        }
    }

    /** A disk that may be from a copy of the cluster may also be the only current one, so it is used once its peers have kept their data. */
    private void preservePeersOfPossibleCopy(Peer member) {
        List<Peer> peers = listParticipants().stream()
                .filter(peer -> peer.node() != member.node())
                .toList();
        boolean hasCompleteSource =
                member.node() == self.node() && peers.stream().anyMatch(this::isCompleteSource);
        if (PairStamps.hasUnconfirmedRejoin(member, peers, hasCompleteSource, witnesses)) {
            // The guard fails if a peer's status predates the rejoin of member.
            peers.forEach(peer -> peer.callIfUnfenced(shard.createRequest().setGetStatus(true)));
            // A replica preserves its disk before any discard, also an empty one.
            peers.forEach(peer ->
                    peer.callIfUnfenced(shard.createRequest().setDiscardVoidRecords(RecordList.getDefaultInstance())));
        }
    }

    /** Returns whether a participant has adopted a newer history, after which the statuses must be polled again. */
    private boolean spreadTrustedHistory(boolean acceptDataLoss) {
        for (Peer target : listParticipants()) {
            Optional<Peer> source = TrustedHistory.findNewerSource(target, listIntactParticipants());
            if (source.isPresent()) {
                boolean isLocal = target.node() == self.node();
                if (!(isLocal && acceptDataLoss) && !isDamaged(target)) {
                    checkNoCommitIsDiscarded(target, source.get());
                }
                // The new generation voids the delayed copies of an earlier rejoin.
                TrustedHistory.adoptHistory(
                        isLocal && !self.status().getVoting()
                                ? self.applyFence(Fence.newBuilder().setStopVoting(true))
                                : target,
                        source.get(),
                        () -> isLocal && isFull());
                return true;
            }
        }
        return false;
    }

    private void checkNoCommitIsDiscarded(Peer target, Peer source) {
        NavigableSet<ByteString> lostKeys = TrustedHistory.findLostLogEntries(target, source);
        if (lostKeys.isEmpty()) {
            return;
        }
        if (!TrustedHistory.holdsAllKeys(source)) {
            throw new StoreUnavailableException(
                    "node " + target.node() + " holds writes that node " + source.node()
                            + " lacks, which has not caught up since --trust-disk was used; start the third node",
                    null);
        }
        // The successor of a log entry is written only after that is chosen.
        Optional<ByteString> chosenKey = lostKeys.stream()
                .filter(key -> lostKeys.contains(LogKeys.getNextKey(key)))
                .findFirst();
        String cause = "node " + target.node() + " holds "
                + (chosenKey.isPresent() ? "acknowledged" : "acknowledged or unfinished") + " writes, such as "
                + chosenKey.orElseGet(lostKeys::first).toStringUtf8()
                + ", that its peers lacked when --trust-disk was used; rebuild them from this node, or start it with"
                + " --accept-data-loss to discard those writes";
        if (target.node() == self.node()) {
            localReplica.suspendReplica(cause);
            LOG.error(cause);
        }
        throw new StoreUnavailableException(cause, null);
    }

    /** Preserves a disk that a rebuild with {@code --accept-data-loss} has given up, since it may hold the lost writes. */
    static void preserveAbandonedDisk(Replica localReplica, Peer self, List<Peer> peers) {
        if (!self.getState().getDamaged()
                && peers.stream()
                        .anyMatch(peer -> peer.getState().getPurgedEpoch()
                                        - self.getState().getPurgePreparedEpoch()
                                >= REBUILD_EPOCH_INCREMENT / 2)) {
            localReplica.getPreserver().preserveDisk(localReplica.getShard().getFirstSlot());
        }
    }

    /** A lost node never answers. It counts as the one bad disk, so the local one is current. */
    private boolean needsLostNode() {
        return localReplica.isNodeLost(shard, self.getThirdNode(sources.getFirst()))
                && !(witnesses.allowsPairing() && !witnesses.isStale(self) && !witnesses.isStale(sources.getFirst()))
                && !lacksVotes();
    }

    /** The replica then equals one that has never stopped, whose quorums and exclusions need only one witness. */
    private boolean continuesPredecessor() {
        Peer peer = sources.getFirst();
        return localReplica.holdsTransferredVotes()
                && peer.status().getVoting()
                && peer.status().getVerified()
                && witnesses.allowsExclusion()
                && !lacksVotes()
                && listParticipants().stream().noneMatch(witnesses::isStale);
    }

    /** The fence would stop the votes of a paired replica until it has rejoined, and with them the shard. That replica cannot rejoin beside a damaged one, which therefore does not wait. */
    private void checkPairIsSynchronised() {
        if (!isDamaged(self)
                && sources.stream()
                        .allMatch(source ->
                                source.status().getVoting() && Records.excludesNode(source.getState(), self.node()))
                && sources.stream().anyMatch(source -> !source.status().getVerified())) {
            throw new StoreUnavailableException(
                    "the other two replicas are still synchronising after their pairing", null);
        }
    }

    /** A peer that is itself recovering may have an old disk, so its claim counts only if the local disk repeats it. */
    private boolean isCompleteSource(Peer peer) {
        int excludedNode = peer.getState().getExcludedNode();
        return isComplete(peer)
                && excludedNode != self.node()
                // If the peer was declared lost, the excluded replica votes again without its knowledge.
                && sources.stream()
                        .noneMatch(other -> other.node() == excludedNode
                                && other.getState().getVersion().getJoinEpoch()
                                        > peer.getState().getSyncedEpoch())
                && (peer.status().getVoting()
                        || (isComplete(self) && Records.excludesNode(self.getState(), excludedNode)));
    }

    /** A later pairing of the other two voids the claim. Both the witnesses and the local disk know of it. */
    private boolean isComplete(Peer replica) {
        return replica.getState().getComplete()
                && witnesses.allowsExclusion()
                && !witnesses.isStale(replica)
                && replica.getState().getTrustedEpoch() == getMaxEpoch(ShardState::getTrustedEpoch)
                && replica.getState().getSyncedEpoch() >= self.getState().getPairingEpoch();
    }

    /** Copies before the fence ends the peer's completeness, so that little is left to do if a replica fails after it. */
    private void copyWhileExcluded() {
        checkDisks();
        for (Peer source : sources) {
            if (isCompleteWithoutSelf(source)) {
                self = self.applyFence(Fence.newBuilder().setStopVoting(true));
                RecordCopy.copyHigherRecords(
                        self,
                        List.of(source),
                        RecordCopy.LostValues.SKIP,
                        records -> isFull()
                                ? records.stream()
                                        .filter(OmittedValues::mayUseReserve)
                                        .toList()
                                : records);
                return;
            }
        }
    }

    private boolean isCompleteWithoutSelf(Peer source) {
        return source.status().getVoting()
                && isComplete(source)
                && Records.excludesNode(source.getState(), self.node());
    }

    /** Fences the local replica and its one source, and returns the witnesses' earlier records. The same requests store a pair stamp. */
    @CanIgnoreReturnValue
    private WitnessView excludeThirdReplica(Fence.Builder fence, Predicate<WitnessView> isSufficient) {
        long epoch = witnesses.getNextEpoch(listParticipants());
        Optional<PairStamp> drawnStamp = PairStamps.drawStamp(self, sources.getFirst(), witnesses, epoch);
        drawnStamp.ifPresent(fence::setPairStamp);
        fenceReplicas(fence, epoch);
        WitnessView recorded = witnesses.recordExclusion(listParticipants(), fenceEpoch, isSufficient);
        pairStamp = drawnStamp.filter(stamp -> PairStamps.isStored(stamp, sources.getFirst(), recorded));
        return recorded;
    }

    private void fenceReplicas(Fence.Builder fence) {
        fenceReplicas(fence, witnesses.getNextEpoch(listParticipants()));
    }

    private void fenceReplicas(Fence.Builder fence, long epoch) {
        checkDisks();
        fenceEpoch = epoch;
        fence.setEpoch(fenceEpoch);
        self = self.applyFence(fence.clone().setStopVoting(true));
        sources = sources.stream().map(source -> source.applyFence(fence)).toList();
        checkDisks();
    }

    private void checkDisks() {
        for (Peer source : sources) {

            if (isDamaged(self) && isDamaged(source)) {
                throw new StoreUnavailableException(
                        "the disks of nodes " + self.node() + " and " + source.node()
                                + " are both empty or old; restore one, or start one with --accept-data-loss",
                        null);
            }
            if (isOutdated(source)) {
                throw new StoreUnavailableException(
                        "node " + source.node() + " has an empty or old disk and must catch up first", null);
            }
        }
    }

    /**
     * Excludes the third replica and votes with the one peer. Copying from a peer that is not complete could make an
     * unchosen value look chosen, so the two then synchronise by reading, as after any exclusion.
     */
    private void pairWithPeer() {
        Peer peer = sources.getFirst();
        int thirdNode = self.getThirdNode(peer);
        if (!peer.status().getUnresponsiveNodesList().contains(thirdNode)) {
            throw new StoreUnavailableException(
                    "node " + thirdNode + " does not answer, but node " + peer.node() + " still reaches it", null);
        }
        // A copy from a peer that has been complete since the local replica was excluded replaces all votes that the
        // disk lost.
        boolean isRefilled = lacksVotes() && peer.status().getVerified() && isCompleteWithoutSelf(peer);
        if (isRefilled) {
            checkDisks();
            self = self.applyFence(Fence.newBuilder().setStopVoting(true));
            copyFromSources();
        } else {
            checkPair(witnesses);
            copyWhileExcluded();
        }
        // The record ends the attestation of the third replica's votes, so only this second check is conclusive.
        WitnessView recorded = excludeThirdReplica(
                Fence.newBuilder().setExcludedNode(thirdNode).setPairing(true), WitnessView::allowsPairing);
        ShardState.Builder state = createVotingState();
        if (!isRefilled) {
            checkPair(recorded);
        } else if (recorded.isStale(peer)) {
            throw new StoreUnavailableException("node " + peer.node() + " was excluded during the copy from it", null);
        } else {
            addPurgeEpochs(state);
        }
        self.callIfUnchanged(shard.createRequest().setStartVoting(state));
        LOG.warn(
                "shard {} votes with node {} and without node {} in epoch {}",
                shard.getShard().getFirstSlot(),
                peer.node(),
                thirdNode,
                fenceEpoch);
    }

    private void checkPair(WitnessView view) {
        checkMember(view, self, sources.getFirst());
        checkMember(view, sources.getFirst(), self);
    }

    /** Checks that {@code member} holds every value that it chose with the third replica and without {@code partner}. */
    private void checkMember(WitnessView view, Peer member, Peer partner) {
        if (member.status().getVerified()) {
            return;
        }
        if (isDamaged(member) || !view.holdsAttestedVotes(member)) {
            throw new StoreUnavailableException(
                    "node " + member.node() + " has an empty or old disk, and needs both peers to catch up", null);
        }
        if (view.isStale(partner)) {
            throw new StoreUnavailableException(
                    "node " + member.node() + " restarted while node " + partner.node()
                            + " was excluded, so only the third node can show that its disk is current",
                    null);
        }
    }

    /** The other damaged replica then rejoins as usual. */
    private void rebuildFromIntactPeer() {
        Peer damagedPeer = sources.stream().filter(this::isDamaged).findFirst().orElseThrow();
        self = self.applyFence(
                Fence.newBuilder().setEpoch(damagedPeer.getState().getEpoch()).setStopVoting(true));
        sources = sources.stream()
                .filter(source -> source.node() != damagedPeer.node())
                .toList();
        fenceReplicas(Fence.newBuilder());
        // A concurrent rejoin of damagedPeer must not leave it voting on a disk that this rebuild outdates.
        Peer stoppedPeer = damagedPeer.applyFence(Fence.newBuilder().setStopVoting(true));
        List.of(self, stoppedPeer).forEach(this::restoreSalvagedRecords);
        // Until the copy is finished, a lost disk that returns still restores its writes.
        copyFromSources();
        outdateOtherDisks();
        catchUpAndVote(false);
        LOG.warn(
                "shard {} was rebuilt from node {} alone; writes that this node had missed are lost",
                shard.getShard().getFirstSlot(),
                sources.getFirst().node());
    }

    /** Gives the one source the writes that it had missed and that {@code replica} has salvaged, unless those predate a purge. */
    private void restoreSalvagedRecords(Peer replica) {
        ShardState state = replica.getState();
        ShardState sourceState = sources.getFirst().getState();
        if (state.getPartlySalvaged()
                && state.getPurgePreparedEpoch() >= sourceState.getPurgedEpoch()
                && state.getTrustedEpoch() == sourceState.getTrustedEpoch()) {
            RecordCopy.copyHigherRecords(sources.getFirst(), List.of(replica), RecordCopy.LostValues.SKIP);
        }
    }

    /**
     * Makes every disk but the one source's provably old, so that a lost disk discards its records if it returns. It is a
     * single write on the source, which fails if another rejoin has fenced it meanwhile.
     */
    private void outdateOtherDisks() {
        fenceEpoch += REBUILD_EPOCH_INCREMENT;
        self = self.applyFence(Fence.newBuilder().setEpoch(fenceEpoch));
        Peer source = sources.getFirst()
                .applyFence(Fence.newBuilder().setEpoch(fenceEpoch).setOutdatesOtherDisks(true));
        if (source.getState().getPurgedEpoch() < fenceEpoch) {
            throw new StoreUnavailableException(
                    "node " + source.node() + " runs an earlier release; upgrade it to use --accept-data-loss", null);
        }
        sources = List.of(source);
    }

    private void voteWithLocalRecords(String reason) {
        // The fence replaces the promises, which did not survive the restart.
        fenceReplicas(Fence.newBuilder());
        self.callInGeneration(shard.createRequest()
                .setStartVoting(
                        createVotingState().setSyncedEpoch(self.getState().getSyncedEpoch())));
        LOG.warn("shard {} votes with one peer, because {}", shard.getShard().getFirstSlot(), reason);
    }

    /** Makes the records of both replicas a new {@link TrustedHistory}. The third is excluded meanwhile. */
    private void pairOnTrustedDisk() {
        Peer peer = sources.getFirst();
        int thirdNode = self.getThirdNode(peer);
        checkTrustedPair(witnesses, peer);
        if (peer.status().getDiskTrusted() && peer.node() < self.node()) {
            throw new StoreUnavailableException("waiting for node " + peer.node() + " to pair the trusted disks", null);
        }
        Fence.Builder fence = Fence.newBuilder().setExcludedNode(thirdNode).setPairing(true);
        fenceReplicas(fence, TrustedHistory.drawEpoch(shard, witnesses.getNextEpoch(listParticipants())));
        checkTrustedPair(
                witnesses.recordExclusion(
                        listParticipants(),
                        fenceEpoch,
                        needsWitnessCheck(peer) ? WitnessView::allowsPairing : WitnessView::allowsExclusion),
                peer);
        self = TrustedHistory.createHistory(self, sources.getFirst(), fence);
        ShardState.Builder state = createVotingState().setSyncedEpoch(fenceEpoch);
        addPurgeEpochs(state);
        self.callIfUnchanged(shard.createRequest().setStartVoting(state));
        LOG.warn(
                "shard {} votes on a trusted disk; writes that only node {} holds will be discarded",
                shard.getShard().getFirstSlot(),
                thirdNode);
    }

    /** The option covers only the local disk, so {@code peer} needs it too, or another proof that its disk is current. */
    private void checkTrustedPair(WitnessView view, Peer peer) {
        for (Peer member : listParticipants()) {
            if (!member.status().getVerified() && (isDamaged(member) || !view.holdsAttestedVotes(member))) {
                throw new StoreUnavailableException(
                        "--trust-disk does not apply, because the disk of node " + member.node()
                                + " is empty, partly copied or provably old",
                        null);
            }
        }
        if (needsWitnessCheck(peer) && (!view.allowsPairing() || view.isStale(self))) {
            throw new StoreUnavailableException(
                    "node " + peer.node() + " has restarted too; start the third node, or node " + peer.node()
                            + " with --trust-disk",
                    null);
        }
    }

    private static boolean needsWitnessCheck(Peer peer) {
        return !peer.status().getVerified() && !peer.status().getDiskTrusted();
    }

    /** Returns false if a lost value was skipped. */
    @CanIgnoreReturnValue
    private boolean copyFromSources() {
        long purgedEpoch = getMaxEpoch(ShardState::getPurgedEpoch);
        if (isOutdated(self)) {
            preserveAbandonedDisk(localReplica, self, sources);
            // The disk may hold values whose tombstones are purged, so it keeps only what its peers confirm.
            sources.forEach(source -> RecordCopy.discardDifferingRecords(self, source));
            self.callInGeneration(shard.createRequest().setAdoptPurgedEpoch(purgedEpoch));
        }
        // A source that has lost a value has the shard's one bad disk, unless the local disk is known to be bad too.
        // Otherwise the local votes are intact, and the repair of that value may need them.
        return RecordCopy.copyHigherRecords(
                self,
                sources,
                lacksVotes() ? RecordCopy.LostValues.COPY : RecordCopy.LostValues.SKIP,
                records -> sources.size() == 2 && isFull()
                        ? OmittedValues.omitReplicatedValues(records, sources)
                        : records);
    }

    private boolean isFull() {
        return !localReplica.getQueries().hasSpaceForRecords();
    }

    /** Returns whether the local disk is empty or provably old. */
    private boolean lacksVotes() {
        return isDamaged(self) || !witnesses.holdsAttestedVotes(self);
    }

    private void addPurgeEpochs(ShardState.Builder state) {
        state.setPurgePreparedEpoch(getMaxEpoch(ShardState::getPurgePreparedEpoch))
                .setPurgedEpoch(getMaxEpoch(ShardState::getPurgedEpoch));
    }

    private void catchUpAndVote(boolean isComplete) {
        // A source with a lost value has the bad disk. The local claim to be complete then shows that the value is not
        // chosen.
        boolean isSynced = copyFromSources() || (isComplete && isComplete(self));
        ShardState.Builder state = createVotingState()
                .setComplete(isComplete && isSynced)
                .setSyncedEpoch(isSynced ? fenceEpoch : self.getState().getSyncedEpoch());
        addPurgeEpochs(state);
        self.callInGeneration(shard.createRequest().setStartVoting(state));
        LOG.info(
                "shard {} caught up from {} peers and votes in epoch {}",
                shard.getShard().getFirstSlot(),
                sources.size(),
                self.getState().getEpoch());
    }

    private ShardState.Builder createVotingState() {
        ShardState.Builder state = ShardState.newBuilder()
                .setVersion(DiskVersion.newBuilder().setJoinEpoch(fenceEpoch))
                .setPairingEpoch(getMaxEpoch(ShardState::getPairingEpoch));
        for (Peer source : sources) {
            JoinStamps.mergeStamps(state, source.getState());
            PairStamps.mergeStamps(state, source.getState().getKnownPairStampsList());
        }
        pairStamp.ifPresent(state::setPairStamp);
        return state;
    }

    /** Returns whether the replica's records are unidentified, or predate a purge for which all three replicas were prepared. */
    private boolean isOutdated(Peer replica) {
        return replica.getState().getUnidentified()
                || replica.getState().getPurgePreparedEpoch() < getMaxEpoch(ShardState::getPurgedEpoch);
    }

    private boolean isDamaged(Peer replica) {
        return replica.getState().getDamaged() || isOutdated(replica);
    }

    private long getMaxEpoch(ToLongFunction<ShardState> field) {
        return listParticipants().stream()
                .map(Peer::getState)
                .mapToLong(field)
                .max()
                .orElseThrow();
    }

    private List<Peer> listIntactParticipants() {
        return listParticipants().stream().filter(peer -> !isDamaged(peer)).toList();
    }

    private List<Peer> listParticipants() {
        return Stream.concat(Stream.of(self), sources.stream()).toList();
    }
}
