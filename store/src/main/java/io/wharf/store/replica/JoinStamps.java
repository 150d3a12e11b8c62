package io.wharf.store.replica;

import io.wharf.common.FormatFeature;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.JoinStamp;
import io.wharf.store.proto.PairStamp;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.ShardState;
import io.wharf.store.proto.StoreJoinStamp;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.ShardLayout;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Recognizes a disk from a copy of the cluster. After each rejoin, a replica stores a random stamp on all three replicas, and every
 * rejoin merges the stamps of its participants. So each replica that has caught up knows the stamp of a peer's current disk.
 *
 * <p>A rejoin without the third replica stores a {@link PairStamp} on the partner and the witnesses instead, before it votes. The
 * third replica is excluded by then, and learns the stamp in its own rejoin.
 */
final class JoinStamps {
    private static final int MAX_OWN_STAMP_COUNT = 8;

    /** The sequence numbers of each epoch begin at a multiple of this, which exceeds the stamps that one rejoin draws. */
    private static final long SEQUENCE_NUMBERS_PER_EPOCH = 1 << 16;

    /** What the peers' stamps show of a disk. */
    enum Verdict {
        /** It is current, or nothing shows otherwise. */
        ACCEPTED,
        /** The replica has rejoined on another disk since. This one is old, or from a copy. */
        SUPERSEDED,
        /** It has rejoined other peers than these, so it may hold writes that no other disk has. */
        DIVERGED,
        /** Either it is from a copy, or the disks of its peers are old or from a copy. */
        UNDECIDED
    }

    private JoinStamps() {}

    /** Stamps {@code self} unless it has been since its rejoin. It and both {@code peers} must have caught up. */
    static void stampReplica(Peer self, List<Peer> peers) {
        long joinEpoch = self.getState().getVersion().getJoinEpoch();
        if (self.getState().getStampedJoinEpoch() == joinEpoch) {
            return;
        }
        StoreJoinStamp request = drawStamp(self, peers, joinEpoch);
        // The first write withdraws the previous stamp, which the peers are about to replace.
        storeStamp(self, request.toBuilder().setIsOwn(true));
        peers.forEach(peer -> storeStamp(peer, request.toBuilder()));
        storeStamp(self, request.toBuilder().setIsOwn(true).setStampedJoinEpoch(joinEpoch));
    }

    /** The epoch orders the stamp after those that {@code peers} do not know, such as the pair stamps of a lost disk. */
    static StoreJoinStamp drawStamp(Peer self, List<Peer> peers, long joinEpoch) {
        long lastSequenceNumber = Stream.concat(Stream.of(self), peers.stream())
                .mapToLong(holder -> getStamp(holder, self).getSequenceNumber())
                .reduce(joinEpoch * SEQUENCE_NUMBERS_PER_EPOCH, Math::max);
        return StoreJoinStamp.newBuilder()
                .setPosition(getPosition(self))
                .setStamp(JoinStamp.newBuilder()
                        .setSequenceNumber(lastSequenceNumber + 1)
                        .setId(self.shard().getEnvironment().drawRandomLong()))
                .build();
    }

    /** Returns whether a rejoin of {@code self} with one peer can store a pair stamp. */
    static boolean allowsPairStamp(Peer self, WitnessView witnesses) {
        return new ShardLayout(self.shard().getLatestMap()).allowsFeature(FormatFeature.JOIN_STAMPS)
                && !witnesses.listStamps(getPosition(self)).isEmpty();
    }

    /** Returns the stamp of {@code request} if {@code partner} holds it, and a witness of {@code recorded} had no later one. */
    static Optional<PairStamp> findStoredPairStamp(StoreJoinStamp request, Peer partner, WitnessView recorded) {
        JoinStamp stamp = request.getStamp();
        boolean isStored = getStamp(partner.getState(), request.getPosition()).equals(stamp)
                && recorded.listStamps(request.getPosition()).stream().anyMatch(previous -> isLater(stamp, previous));
        return isStored
                ? Optional.of(PairStamp.newBuilder()
                        .setStamp(stamp)
                        .setPartnerPosition(getPosition(partner))
                        .build())
                : Optional.empty();
    }

    static void confirmPairStamp(ShardState.Builder state, PairStamp pairStamp) {
        addOwnStampId(state.setPairStamp(pairStamp), pairStamp.getStamp().getId());
    }

    private static void addOwnStampId(ShardState.Builder state, long id) {
        List<Long> keptIds = state.getOwnStampIdsList().stream()
                .skip(Math.max(0, state.getOwnStampIdsCount() + 1 - MAX_OWN_STAMP_COUNT))
                .toList();
        state.clearOwnStampIds().addAllOwnStampIds(keptIds).addOwnStampIds(id);
    }

    /** The guard fails if a rejoin has meanwhile merged the stamps of {@code holder}. */
    private static void storeStamp(Peer holder, StoreJoinStamp.Builder request) {
        Reply reply = holder.callIfUnfenced(holder.shard().createRequest().setStoreJoinStamp(request));
        if (!getStamp(reply.getStatus().getState(), request.getPosition()).equals(request.getStamp())) {
            throw new StoreUnavailableException("node " + holder.node() + " has a later join stamp", null);
        }
    }

    /** Returns {@code state} after {@code request}, which may be repeated or delayed. */
    static ShardState.Builder applyRequest(ShardState state, StoreJoinStamp request) {
        ShardState.Builder next = state.toBuilder();
        JoinStamp stored = getStamp(state, request.getPosition());
        if (request.getStamp().getSequenceNumber() > stored.getSequenceNumber()) {
            next.putJoinStamps(request.getPosition(), request.getStamp());
            return request.getIsOwn() ? next.clearStampedJoinEpoch() : next;
        }
        if (request.getStampedJoinEpoch() > state.getStampedJoinEpoch() && stored.equals(request.getStamp())) {
            addOwnStampId(next.setStampedJoinEpoch(request.getStampedJoinEpoch()), stored.getId());
        }
        return next;
    }

    /** Raises the stamps of {@code state} to those of {@code other}, and withdraws an own stamp that this replaces. */
    static void mergeStamps(ShardState.Builder state, ShardState other) {
        other.getJoinStampsMap().forEach((position, stamp) -> {
            JoinStamp stored = state.getJoinStampsOrDefault(position, JoinStamp.getDefaultInstance());
            if (stamp.getSequenceNumber() > stored.getSequenceNumber()) {
                state.putJoinStamps(position, stamp);
                if (state.getOwnStampIdsList().contains(stored.getId())) {
                    state.clearStampedJoinEpoch();
                }
            }
        });
    }

    /**
     * Compares the stamp of {@code member} with those of a peer that has caught up, or else of both peers, of which at most one
     * has a bad disk. {@code replicas} are those that answer.
     */
    static Verdict checkDisk(Peer member, Collection<Peer> replicas, WitnessView witnesses) {
        if (member.status().getVerified() || !isStamped(member.getState(), getPosition(member))) {
            return Verdict.ACCEPTED;
        }
        List<Peer> peers = replicas.stream()
                .filter(peer -> peer.node() != member.node() && !peer.getState().getDamaged())
                .toList();
        if (hasPairStamp(member.getState(), getPosition(member))) {
            return checkPairStamp(member, peers, witnesses.listStamps(getPosition(member)));
        }
        List<Peer> verifiedPeers =
                peers.stream().filter(peer -> peer.status().getVerified()).toList();
        JoinStamp ownStamp = getStamp(member, member);
        List<JoinStamp> stamps = (verifiedPeers.isEmpty() ? peers : verifiedPeers)
                .stream().map(peer -> getStamp(peer, member)).toList();
        if (verifiedPeers.isEmpty() && peers.size() < 2) {
            return peers.stream().anyMatch(peer -> areUnrelated(member, peer)) ? Verdict.UNDECIDED : Verdict.ACCEPTED;
        }
        if (stamps.contains(ownStamp)) {
            return Verdict.ACCEPTED;
        }
        if (stamps.stream().allMatch(stamp -> isLater(stamp, ownStamp))) {
            return Verdict.SUPERSEDED;
        }
        // Two old disks know only the earlier stamps of the current one, as do two current disks of one from a later
        // copy.
        boolean mayBeAhead = verifiedPeers.isEmpty()
                && stamps.stream()
                        .anyMatch(stamp -> stamp.getSequenceNumber() == 0
                                || member.getState().getOwnStampIdsList().contains(stamp.getId()));
        return mayBeAhead ? Verdict.UNDECIDED : Verdict.DIVERGED;
    }

    /** The partner and a witness have stored the stamp, and at most one of them has a bad disk. The third replica may lack it. */
    private static Verdict checkPairStamp(Peer member, List<Peer> peers, List<JoinStamp> witnessStamps) {
        PairStamp pairStamp = member.getState().getPairStamp();
        JoinStamp ownStamp = pairStamp.getStamp();
        if (peers.stream().anyMatch(peer -> peer.status().getVerified() && isLater(getStamp(peer, member), ownStamp))) {
            return Verdict.SUPERSEDED;
        }
        // A later trusted history may begin with an old disk of the partner, and TrustedHistory protects the commits.
        if (peers.isEmpty()
                || witnessStamps.contains(ownStamp)
                || peers.stream()
                        .anyMatch(peer -> getStamp(peer, member).equals(ownStamp)
                                || peer.getState().getTrustedEpoch()
                                        > member.getState().getTrustedEpoch())) {
            return Verdict.ACCEPTED;
        }
        Optional<Peer> partner = peers.stream()
                .filter(peer -> getPosition(peer) == pairStamp.getPartnerPosition())
                .findFirst();
        if (partner.filter(peer -> peer.status().getVerified()).isPresent()) {
            return Verdict.DIVERGED;
        }
        long laterPeerCount = peers.stream()
                .filter(peer -> isLater(getStamp(peer, member), ownStamp))
                .count();
        boolean hasLaterWitness = witnessStamps.stream().anyMatch(stamp -> isLater(stamp, ownStamp));
        return laterPeerCount >= (hasLaterWitness ? 1 : 2) ? Verdict.SUPERSEDED : Verdict.UNDECIDED;
    }

    private static boolean isLater(JoinStamp stamp, JoinStamp other) {
        return stamp.getSequenceNumber() > other.getSequenceNumber();
    }

    private static boolean isStamped(ShardState state, int position) {
        return state.getStampedJoinEpoch() != 0 || hasPairStamp(state, position);
    }

    private static boolean hasPairStamp(ShardState state, int position) {
        return state.hasPairStamp() && state.getPairStamp().getStamp().equals(getStamp(state, position));
    }

    /** Returns whether {@code member}, the replica at {@code position}, has a pair stamp that a witness of {@code shard} holds. */
    static boolean isKnownToWitness(ShardClient shard, ShardState member, int position) {
        return hasPairStamp(member, position)
                && WitnessView.startPoll(shard).get().listStamps(position).contains(getStamp(member, position));
    }

    /** Returns whether neither replica knows the stamp of the other. Then one has a bad disk, and only the third shows which. */
    private static boolean areUnrelated(Peer first, Peer second) {
        return lacksStamp(first, second) && lacksStamp(second, first);
    }

    private static boolean lacksStamp(Peer holder, Peer member) {
        return !member.status().getVerified() && lacksStamp(holder.getState(), member.getState(), getPosition(member));
    }

    /** Returns whether {@code member}, the replica at {@code position}, has a stamp that {@code holder} does not know. */
    static boolean lacksStamp(ShardState holder, ShardState member, int position) {
        return isStamped(member, position) && !getStamp(holder, position).equals(getStamp(member, position));
    }

    private static JoinStamp getStamp(Peer holder, Peer member) {
        return getStamp(holder.getState(), getPosition(member));
    }

    private static JoinStamp getStamp(ShardState state, int position) {
        return state.getJoinStampsOrDefault(position, JoinStamp.getDefaultInstance());
    }

    private static int getPosition(Peer member) {
        return member.shard().getNodes().indexOf(member.node());
    }
}
