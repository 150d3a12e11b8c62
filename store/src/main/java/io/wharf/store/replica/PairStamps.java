package io.wharf.store.replica;

import io.wharf.common.FormatFeature;
import io.wharf.store.proto.JoinStamp;
import io.wharf.store.proto.PairStamp;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.replica.JoinStamps.Verdict;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Recognizes a disk from a copy of the cluster that ran with two replicas, and so drew no {@link JoinStamps}. A rejoin without
 * the third replica stores a {@link PairStamp} on the partner and the witnesses before it votes.
 *
 * <p>A pair stamp never shows that a disk is old, and refuses a disk only if all witnesses answer and lack the stamp. Replicas
 * keep earlier stamps, so the partner also knows the stamp of an old disk.
 */
final class PairStamps {
    private static final int MAX_STAMP_COUNT = 8;

    /** By position. A refusal does not end when a witness stops answering. */
    private final Map<Integer, PairStamp> refusedStamps = new HashMap<>();

    /** Returns empty if the cluster format or the witnesses, if there are any, do not support pair stamps. */
    static Optional<PairStamp> drawStamp(Peer self, Peer partner, WitnessView witnesses, long epoch) {
        int position = JoinStamps.getPosition(self);
        if (!new ShardLayout(self.shard().getLatestMap()).allowsFeature(FormatFeature.JOIN_STAMPS)
                || (hasWitnesses(self) && witnesses.listStamps(position).isEmpty())) {
            return Optional.empty();
        }
        return Optional.of(PairStamp.newBuilder()
                .setStamp(JoinStamp.newBuilder()
                        .setSequenceNumber(epoch)
                        .setId(self.shard().getEnvironment().drawRandomLong()))
                .setPosition(position)
                .setPartnerPosition(JoinStamps.getPosition(partner))
                .build());
    }

    /** Returns whether {@code partner} holds {@code stamp}, and a witness of {@code recorded}, if the shard has any, had no later one. */
    static boolean isStored(PairStamp stamp, Peer partner, WitnessView recorded) {
        return partner.getState().getKnownPairStampsList().contains(stamp)
                && (!hasWitnesses(partner)
                        || recorded.listStamps(stamp.getPosition()).stream()
                                .anyMatch(previous -> previous.getSequenceNumber() < getEpoch(stamp)));
    }

    private static boolean hasWitnesses(Peer replica) {
        return replica.shard().getShard().getWitnessCount() > 0;
    }

    /** Adds {@code stamps} to those of {@code state}, and keeps the latest {@link #MAX_STAMP_COUNT}. */
    static void mergeStamps(ShardState.Builder state, List<PairStamp> stamps) {
        List<PairStamp> latestStamps = Stream.concat(state.getKnownPairStampsList().stream(), stamps.stream())
                .distinct()
                .sorted(Comparator.comparingLong(PairStamps::getEpoch).reversed())
                .limit(MAX_STAMP_COUNT)
                .toList();
        state.clearKnownPairStamps().addAllKnownPairStamps(latestStamps);
    }

    /** Compares the pair stamp of {@code member} with the witnesses and with the {@code replicas} that answer. */
    Verdict checkDisk(Peer member, Collection<Peer> replicas, WitnessView witnesses) {
        ShardState state = member.getState();
        if (member.status().getVerified() || !hasValidStamp(state)) {
            return Verdict.ACCEPTED;
        }
        PairStamp stamp = state.getPairStamp();
        List<Peer> peers =
                replicas.stream().filter(peer -> peer.node() != member.node()).toList();
        Optional<Peer> partner = peers.stream()
                .filter(peer -> JoinStamps.getPosition(peer) == stamp.getPartnerPosition())
                .findFirst();
        boolean isRefused = !peers.isEmpty()
                && peers.stream().allMatch(peer -> lacksStamp(peer.getState(), state))
                && partner.filter(peer -> peer.getState().getDamaged()).isEmpty()
                && !witnesses.listStamps(stamp.getPosition()).contains(stamp.getStamp())
                && (isUnknownToAllWitnesses(stamp, member.shard(), witnesses)
                        || stamp.equals(refusedStamps.get(stamp.getPosition())));
        if (!isRefused) {
            return Verdict.ACCEPTED;
        }
        refusedStamps.put(stamp.getPosition(), stamp);
        // A silent partner may know the stamp, but the excluded third replica cannot replace it in a rejoin anyway.
        return partner.filter(peer -> peer.status().getVerified()).isPresent() ? Verdict.DIVERGED : Verdict.UNDECIDED;
    }

    /**
     * Returns whether {@code peers} lack the last rejoin of {@code member}, although one of them took part in it, and no witness
     * confirms it. Then that peer has a bad disk, or {@code member} has one from a copy of the cluster.
     *
     * @param hasCompleteSource whether one of {@code peers} is complete and votes with {@code member}. If it is the third replica
     *     of that rejoin, it has rejoined since, and so must know the stamp too
     */
    static boolean hasUnconfirmedRejoin(
            Peer member, List<Peer> peers, boolean hasCompleteSource, WitnessView witnesses) {
        ShardState state = member.getState();
        if (member.status().getVerified() || state.getDamaged()) {
            return false;
        }
        if (hasValidStamp(state)) {
            PairStamp stamp = state.getPairStamp();
            return (hasCompleteSource
                            || peers.stream()
                                    .anyMatch(peer -> JoinStamps.getPosition(peer) == stamp.getPartnerPosition()))
                    && peers.stream()
                            .noneMatch(peer ->
                                    peer.getState().getKnownPairStampsList().contains(stamp))
                    && !witnesses.listStamps(stamp.getPosition()).contains(stamp.getStamp());
        }
        // Each rejoin raises the epoch of at least one peer to its join epoch.
        return peers.size() == 2
                && peers.stream()
                        .map(Peer::getState)
                        .allMatch(peer -> !peer.getDamaged()
                                && peer.getEpoch() < state.getVersion().getJoinEpoch());
    }

    /** Returns whether {@code member} has a pair stamp that {@code holder} and all witnesses of {@code shard} lack. */
    static boolean hasUnknownStamp(ShardState member, ShardState holder, ShardClient shard) {
        return hasValidStamp(member)
                && lacksStamp(holder, member)
                && isUnknownToAllWitnesses(
                        member.getPairStamp(),
                        shard,
                        WitnessView.startPoll(shard).get());
    }

    /** A rejoin waits for only one witness, so any that is silent, empty or of an earlier release may have stored the stamp. */
    private static boolean isUnknownToAllWitnesses(PairStamp stamp, ShardClient shard, WitnessView witnesses) {
        List<JoinStamp> stamps = witnesses.listStamps(stamp.getPosition());
        return !stamps.isEmpty()
                && stamps.size() == shard.getShard().getWitnessCount()
                && !stamps.contains(stamp.getStamp());
    }

    /** Returns false if {@code holder} may have dropped the stamp: for later ones, in a rebuild, or in a trusted pairing. */
    private static boolean lacksStamp(ShardState holder, ShardState member) {
        List<PairStamp> stamps = holder.getKnownPairStampsList();
        return !stamps.contains(member.getPairStamp())
                && (stamps.size() < MAX_STAMP_COUNT || getEpoch(stamps.getLast()) < getEpoch(member.getPairStamp()))
                && holder.getPurgedEpoch() <= member.getPurgePreparedEpoch()
                && holder.getTrustedEpoch() <= member.getTrustedEpoch();
    }

    /** A join stamp or a later rejoin replaces the stamp. An unfinished one may have replaced it at the witnesses. */
    private static boolean hasValidStamp(ShardState state) {
        long epoch = getEpoch(state.getPairStamp());
        return state.hasPairStamp()
                && state.getVersion().getJoinEpoch() == epoch
                && state.getStampedJoinEpoch() != epoch
                && state.getKnownPairStampsList().stream()
                        .filter(stamp ->
                                stamp.getPosition() == state.getPairStamp().getPosition())
                        .findFirst()
                        .equals(Optional.of(state.getPairStamp()));
    }

    private static long getEpoch(PairStamp stamp) {
        return stamp.getStamp().getSequenceNumber();
    }
}
