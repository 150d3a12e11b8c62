package io.wharf.store.replica;

import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.JoinStamp;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.ShardState;
import io.wharf.store.proto.StoreJoinStamp;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Recognizes a disk from a copy of the cluster. After each rejoin, a replica stores a random stamp on all three replicas, and every
 * rejoin merges the stamps of its participants. So each replica that has caught up knows the stamp of a peer's current disk.
 */
final class JoinStamps {
    private static final int MAX_OWN_STAMP_COUNT = 8;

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
        long lastSequenceNumber = Stream.concat(Stream.of(self), peers.stream())
                .mapToLong(holder -> getStamp(holder, self).getSequenceNumber())
                .max()
                .orElseThrow();
        StoreJoinStamp request = StoreJoinStamp.newBuilder()
                .setPosition(getPosition(self))
                .setStamp(JoinStamp.newBuilder()
                        .setSequenceNumber(lastSequenceNumber + 1)
                        .setId(self.shard().getEnvironment().drawRandomLong()))
                .build();
        // The first write withdraws the previous stamp, which the peers are about to replace.
        storeStamp(self, request.toBuilder().setIsOwn(true));
        peers.forEach(peer -> storeStamp(peer, request.toBuilder()));
        storeStamp(self, request.toBuilder().setIsOwn(true).setStampedJoinEpoch(joinEpoch));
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
            next.setStampedJoinEpoch(request.getStampedJoinEpoch())
                    .clearOwnStampIds()
                    .addAllOwnStampIds(state.getOwnStampIdsList().stream()
                            .skip(Math.max(0, state.getOwnStampIdsCount() + 1 - MAX_OWN_STAMP_COUNT))
                            .toList())
                    .addOwnStampIds(stored.getId());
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
    static Verdict checkDisk(Peer member, Collection<Peer> replicas) {
        if (member.status().getVerified() || member.getState().getStampedJoinEpoch() == 0) {
            return Verdict.ACCEPTED;
        }
        List<Peer> peers = replicas.stream()
                .filter(peer -> peer.node() != member.node() && !peer.getState().getDamaged())
                .toList();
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
        if (stamps.stream().allMatch(stamp -> stamp.getSequenceNumber() > ownStamp.getSequenceNumber())) {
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

    /** Returns whether neither replica knows the stamp of the other. Then one has a bad disk, and only the third shows which. */
    private static boolean areUnrelated(Peer first, Peer second) {
        return lacksStamp(first, second) && lacksStamp(second, first);
    }

    private static boolean lacksStamp(Peer holder, Peer member) {
        return !member.status().getVerified() && lacksStamp(holder.getState(), member.getState(), getPosition(member));
    }

    /** Returns whether {@code member}, the replica at {@code position}, has a stamp that {@code holder} should know and does not. */
    static boolean lacksStamp(ShardState holder, ShardState member, int position) {
        return member.getStampedJoinEpoch() != 0 && !getStamp(holder, position).equals(getStamp(member, position));
    }

    private static JoinStamp getStamp(Peer holder, Peer member) {
        return getStamp(holder.getState(), getPosition(member));
    }

    private static JoinStamp getStamp(ShardState state, int position) {
        return state.getJoinStampsOrDefault(position, JoinStamp.getDefaultInstance());
    }

    static int getPosition(Peer member) {
        return member.shard().getNodes().indexOf(member.node());
    }
}
