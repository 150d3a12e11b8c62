package io.wharf.store.replica;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.JoinStamp;
import io.wharf.store.proto.PairStamp;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.WitnessEntry;
import io.wharf.store.proto.WitnessRecord;
import io.wharf.store.proto.WitnessRequest;
import io.wharf.store.protocol.Environment.Exchange;
import io.wharf.store.protocol.Environment.Response;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.Witnesses;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The merged records of the witnesses that answered one poll. Attestations and ordinary exclusions reach at least one
 * witness, and a pairing reads and writes all, so a pairing has a witness in common with every other step.
 */
final class WitnessView {
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(2);

    private final ShardClient shard;
    private final Map<Integer, Reply> replies;
    private final WitnessRecord record;

    private WitnessView(ShardClient shard, Map<Integer, Reply> replies) {
        this.shard = shard;
        this.replies = replies;
        this.record = replies.values().stream()
                .map(Reply::getWitnessRecord)
                .reduce(Witnesses.EMPTY_RECORD, Witnesses::mergeEntries);
    }

    /** Sends the requests. The result waits for the replies. */
    static Supplier<WitnessView> startPoll(ShardClient shard) {
        List<Integer> witnesses = Witnesses.listNodes(shard.getShard());
        Exchange exchange = shard.openExchange();
        exchange.sendRequest(witnesses, shard.createWitnessRequest(WitnessRequest.newBuilder()));
        long deadlineNanos = shard.getEnvironment().getTimeNanos() + Peer.STATUS_TIMEOUT.toNanos();
        return () -> collectReplies(shard, exchange, witnesses.size(), _ -> false, deadlineNanos);
    }

    /** Returns an update with the disk versions of {@code members}, and the latest pair stamps that they know. */
    static WitnessRecord.Builder createUpdate(Collection<Peer> members) {
        WitnessRecord.Builder update = Witnesses.EMPTY_RECORD.toBuilder();
        members.forEach(
                member -> update.getEntriesBuilder(member.shard().getNodes().indexOf(member.node()))
                        .setVersion(member.getState().getVersion()));
        for (Peer member : members) {
            for (PairStamp pairStamp : member.getState().getKnownPairStampsList()) {
                WitnessEntry.Builder entry = update.getEntriesBuilder(pairStamp.getPosition());
                if (pairStamp.getStamp().getSequenceNumber() > entry.getStamp().getSequenceNumber()) {
                    entry.setStamp(pairStamp.getStamp());
                }
            }
        }
        return update;
    }

    boolean allowsExclusion() {
        return Witnesses.isQuorum(shard.getShard(), replies.values());
    }

    /** Returns whether the shard has witnesses, and each answered from a disk that is not empty. */
    boolean allowsPairing() {
        return !replies.isEmpty()
                && replies.size() == shard.getShard().getWitnessCount()
                && replies.values().stream()
                        .allMatch(reply -> reply.getWitnessRecord().getInitialized());
    }

    /** Returns whether the other two replicas may have written without an attestation since {@code replica} caught up. */
    boolean isStale(Peer replica) {
        return replica.getState().getSyncedEpoch() < getEntry(replica).getExcludedEpoch();
    }

    /** Returns whether a witness refuses to attest the votes of {@code replica} until it rejoins. */
    boolean isExcluded(Peer replica) {
        return replica.getState().getVersion().getJoinEpoch()
                < getEntry(replica).getExcludedEpoch();
    }

    boolean holdsAttestedVotes(Peer replica) {
        return Witnesses.VERSION_ORDER.compare(
                        replica.getState().getVersion(), getEntry(replica).getVersion())
                >= 0;
    }

    /** Returns the stamp of the replica at {@code position} from each witness that stores stamps and whose disk is not empty. */
    List<JoinStamp> listStamps(int position) {
        return replies.values().stream()
                .map(Reply::getWitnessRecord)
                .filter(witnessRecord -> witnessRecord.getStoresStamps() && witnessRecord.getInitialized())
                .map(witnessRecord -> witnessRecord.getEntries(position).getStamp())
                .toList();
    }

    /** Returns an epoch above those of {@code peers} and of the records. */
    long getNextEpoch(Collection<Peer> peers) {
        return record.getEntriesList().stream()
                .mapToLong(entry -> 1
                        + Math.max(entry.getExcludedEpoch(), entry.getVersion().getJoinEpoch()))
                .reduce(Peer.getNextEpoch(peers), Math::max);
    }

    /**
     * Records that {@code pair} has excluded the third replica in {@code epoch}, provided that no other exclusion was
     * recorded since this poll. Returns the records as they were just before.
     */
    @CanIgnoreReturnValue
    WitnessView recordExclusion(List<Peer> pair, long epoch, Predicate<WitnessView> isSufficient) {
        WitnessRecord.Builder update = createUpdate(pair);
        update.getEntriesBuilder(
                        shard.getNodes().indexOf(pair.getFirst().getState().getExcludedNode()))
                .setExcludedEpoch(epoch);
        Exchange exchange = shard.openExchange();
        replies.forEach((witness, reply) -> exchange.sendRequest(
                List.of(witness),
                shard.createWitnessRequest(WitnessRequest.newBuilder()
                        .setKind(WitnessRequest.Kind.EXCLUDE)
                        .setIncarnation(reply.getStatus().getIncarnation())
                        .setLastExclusionEpoch(Witnesses.getLastExclusionEpoch(reply.getWitnessRecord()))
                        .setUpdate(update))));

        WitnessView result = collectReplies(
                shard,
                exchange,
                replies.size(),
                isSufficient,
                shard.getEnvironment().getTimeNanos() + WRITE_TIMEOUT.toNanos());
        if (!isSufficient.test(result)) {
            throw new StoreUnavailableException(
                    "only " + result.replies.size() + " witnesses recorded the exclusion", null);
        }
        return result;
    }

    private WitnessEntry getEntry(Peer replica) {
        return record.getEntries(shard.getNodes().indexOf(replica.node()));
    }

    private static WitnessView collectReplies(
            ShardClient shard,
            Exchange exchange,
            int requestCount,
            Predicate<WitnessView> isSufficient,
            long deadlineNanos) {
        Map<Integer, Reply> replies = new TreeMap<>();
        for (int i = 0; i < requestCount && !isSufficient.test(new WitnessView(shard, replies)); i++) {
            Response response = exchange.takeResponse(deadlineNanos);
            if (response != null && response.isOk()) {
                replies.put(response.node(), response.reply());
            }
        }
        return new WitnessView(shard, replies);
    }
}
