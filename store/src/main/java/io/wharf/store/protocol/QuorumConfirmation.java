package io.wharf.store.protocol;

import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.WitnessRecord;
import io.wharf.store.proto.WitnessRequest;
import io.wharf.store.protocol.Environment.Response;
import io.wharf.store.protocol.ShardClient.PendingRound;
import io.wharf.store.protocol.ShardClient.Round;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Makes the result of a quorum known to a third party, so that any two replicas either hold it or can detect that one of
 * their disks has lost it. The third replica confirms by its own reply. If that is late or differs, a witness confirms by
 * storing the quorum's disk versions.
 */
final class QuorumConfirmation {
    private static final long MIN_ATTESTATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_ATTESTATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long WITNESS_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int ATTESTATION_DELAY_FACTOR = 4;
    private static final int MAX_TIMEOUT_EXPONENT = 7;

    private final ShardRouter router;
    private final PendingRound pending;
    private final Round round;
    private final long quorumNanos;
    private final List<Reply> attestations = new ArrayList<>();
    private int refusalCount;
    private int witnessReplyCount;

    /** The third replica's response is added to {@code round}, whose quorum took {@code quorumNanos}. */
    QuorumConfirmation(ShardRouter router, PendingRound pending, Round round, long quorumNanos) {
        this.quorumNanos = quorumNanos;
        this.router = router;
        this.pending = pending;
        this.round = round;
    }

    /** {@code timeoutExponent} is how often the timeout for the witnesses is doubled once the third replica has voted. */
    boolean awaitConfirmation(long deadlineNanos, IntSupplier timeoutExponent) {
        int witnessCount = pending.shard().getShard().getWitnessCount();
        if (witnessCount == 0
                || round.quorum().stream().allMatch(QuorumConfirmation::isComplete)
                || round.quorum().stream().allMatch(QuorumConfirmation::reportsAbsentKey)
                || round.responses().stream().anyMatch(this::isConfirmation)) {
            return true;
        }
        if (!hasThirdResponse()) {
            Response response = pending.exchange()
                    .takeResponse(router.getEnvironment().getTimeNanos() + computeAttestationDelayNanos());
            if (response == null) {
                pending.shard().getLateNodes().add(getThirdNode());
            } else if (processResponse(response)) {
                return true;
            }
        }
        sendAttestations();

        while (witnessReplyCount < witnessCount || (refusalCount == 0 && !hasThirdResponse())) {
            Response response = pending.exchange().takeResponse(computeDeadline(deadlineNanos, timeoutExponent));
            if (response == null) {
                break;
            }
            if (processResponse(response)) {
                return true;
            }
        }
        return false;
    }

    /** An attestation takes about as long as the quorum did, so it rarely beats a replica that was on time in earlier rounds. */
    private long computeAttestationDelayNanos() {
        return pending.shard().getLateNodes().contains(getThirdNode())
                ? MIN_ATTESTATION_DELAY_NANOS
                : Math.min(
                        MIN_ATTESTATION_DELAY_NANOS + ATTESTATION_DELAY_FACTOR * quorumNanos,
                        MAX_ATTESTATION_DELAY_NANOS);
    }

    private int getThirdNode() {
        return pending.shard().getNodes().stream()
                .filter(node -> round.quorum().stream().noneMatch(vote -> vote.node() == node))
                .findFirst()
                .orElseThrow();
    }

    private long computeDeadline(long roundDeadlineNanos, IntSupplier timeoutExponent) {
        long nowNanos = router.getEnvironment().getTimeNanos();
        if (refusalCount > 0) {
            // After a refusal the next round succeeds sooner than a paused replica replies.
            return nowNanos + MIN_ATTESTATION_DELAY_NANOS;
        }
        if (hasThirdResponse()
                && round.responses().stream().map(Response::reply).allMatch(ShardClient::isVote)) {
            // Three voters need no witness in the next round. The timeout doubles, in case that the witness is only
            // slow.
            long timeoutNanos = WITNESS_TIMEOUT_NANOS << Math.min(timeoutExponent.getAsInt(), MAX_TIMEOUT_EXPONENT);
            return nowNanos + Math.min(roundDeadlineNanos - nowNanos, timeoutNanos);
        }
        return roundDeadlineNanos;
    }

    private void sendAttestations() {
        ShardClient shard = pending.shard();
        WitnessRecord.Builder update = Witnesses.EMPTY_RECORD.toBuilder();
        for (Response vote : round.quorum()) {
            update.getEntriesBuilder(shard.getNodes().indexOf(vote.node()))
                    .setVersion(vote.reply().getStatus().getState().getVersion());
        }
        for (int witness : Witnesses.listNodes(shard.getShard())) {
            WitnessRequest.Builder request = WitnessRequest.newBuilder()
                    .setKind(WitnessRequest.Kind.ATTEST)
                    .setIncarnation(pending.witnessIncarnations().getOrDefault(witness, 0L))
                    .setUpdate(update);
            pending.exchange().sendRequest(List.of(witness), shard.createWitnessRequest(request));
        }
    }

    /** Returns whether {@code response} confirms the quorum. */
    private boolean processResponse(Response response) {
        if (!Witnesses.isWitness(response.node())) {
            round.responses().add(response);
            pending.shard().getLateNodes().remove(response.node());
            return isConfirmation(response);
        }
        witnessReplyCount++;
        if (response.isOk()) {
            attestations.add(response.reply());
        } else if (response.reply().hasStatus()) {
            refusalCount++;
            router.setWitnessIncarnation(
                    response.node(), response.reply().getStatus().getIncarnation());
        }
        return Witnesses.isQuorum(pending.shard().getShard(), attestations);
    }

    private boolean isConfirmation(Response response) {
        return response.isOk()
                && round.quorum().stream().noneMatch(vote -> vote.node() == response.node())
                && round.quorum().stream()
                        .anyMatch(vote -> vote.reply()
                                .getRecordsList()
                                .equals(response.reply().getRecordsList()));
    }

    private boolean hasThirdResponse() {
        return round.responses().size() == ShardLayout.REPLICA_COUNT;
    }

    /** A witness has recorded the exclusion by which the replica is complete. */
    private static boolean isComplete(Response vote) {
        return vote.reply().getStatus().getState().getComplete();
    }

    private static boolean reportsAbsentKey(Response vote) {
        List<KeyRecord> records = vote.reply().getRecordsList();
        return records.size() == 1 && !records.getFirst().hasBallot();
    }
}
