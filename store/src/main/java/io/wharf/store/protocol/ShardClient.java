package io.wharf.store.protocol;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.MapNode;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.proto.ShardState;
import io.wharf.store.proto.WitnessRequest;
import io.wharf.store.protocol.Environment.Exchange;
import io.wharf.store.protocol.Environment.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Sends requests to the three replicas of one shard and forms quorums from their replies. Thread-safe. */
public final class ShardClient {
    private static final long ROUND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** How long a round waits for the third replica when the first two disagree. It may be paused. */
    private static final long THIRD_REPLY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** How often a request that waits for a node checks whether waiting is still useful. */
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final Set<Reply.Code> FAILED_PROBE_CODES = Set.of(Reply.Code.UNREACHABLE, Reply.Code.DISK_STALLED);

    /** The replies of one round. {@code quorum} holds two that agree, in order of arrival, or is empty. */
    record Round(List<Response> quorum, List<Response> responses) {
        boolean hasQuorum() {
            return !quorum.isEmpty();
        }

        long countReplies(Reply.Code code) {
            return responses.stream()
                    .filter(response -> response.reply().getCode() == code)
                    .count();
        }
    }

    /** A round whose requests were sent after {@code witnessIncarnations} was read. */
    record PendingRound(ShardClient shard, Exchange exchange, Map<Integer, Long> witnessIncarnations) {}

    private final ShardRouter router;
    private final Environment environment;
    private final MapShard shard;
    private final List<Integer> nodes;
    private final AtomicLong epoch;
    private final Set<Integer> lateNodes = ConcurrentHashMap.newKeySet();

    /** Creates a client for one version of a shard, of which a quorum has stored {@code epoch}. */
    public ShardClient(ShardRouter router, MapShard shard, long epoch) {
        this.router = router;
        this.environment = router.getEnvironment();
        this.shard = shard;
        this.nodes = Shards.listMemberNodes(shard);
        this.epoch = new AtomicLong(epoch);
    }

    public Environment getEnvironment() {
        return environment;
    }

    public List<Integer> getNodes() {
        return nodes;
    }

    public MapShard getShard() {
        return shard;
    }

    /** Returns the newest chosen map that this process knows. */
    public ShardMap getLatestMap() {
        return router.getLayout().getMap();
    }

    /** Returns whether the operator has declared {@code node} lost. */
    public boolean isNodeLost(int node) {
        return router.getLayout().listNodes(MapNode.State.LOST).contains(node);
    }

    public boolean isNodeTimedOut(int node) {
        return router.getLayout().isTimedOut(node);
    }

    /** Returns the highest epoch known to be stored by a quorum. No ballot may use a higher one. */
    long getEpoch() {
        return epoch.get();
    }

    void raiseEpoch(long storedEpoch) {
        epoch.accumulateAndGet(storedEpoch, Math::max);
    }

    /** Returns the mutable set of replicas that have not replied in any round since one gave up waiting for them. */
    Set<Integer> getLateNodes() {
        return lateNodes;
    }

    public Request.Builder createRequest() {
        return router.createRequest()
                .setShard(shard.getFirstSlot())
                .setShardVersion(shard.getVersion())
                .setWitnessCount(shard.getWitnessCount());
    }

    public Request createWitnessRequest(WitnessRequest.Builder request) {
        return createRequest()
                .setWitness(request.setSlotCount(shard.getSlotCount()))
                .build();
    }

    public Exchange openExchange() {
        return router.openExchange();
    }

    /** Returns the node's reply, which has the code UNREACHABLE after a timeout or once a status probe fails. */
    public Reply callNode(int node, Request.Builder request) {
        Exchange exchange = openExchange();
        exchange.sendRequest(List.of(node), request.build());
        Response response = awaitResponse(
                exchange,
                environment.getTimeNanos() + router.getTimeout().toNanos(),
                () -> FAILED_PROBE_CODES.contains(
                        callNodeWithinRound(node, createRequest().setGetStatus(true))
                                .getCode()));
        return response == null ? Reply.getDefaultInstance() : response.reply();
    }

    /** Like {@link #callNode}, but gives up early enough for the operation to try another replica. */
    public Reply callNodeWithinRound(int node, Request.Builder request) {
        return callNode(node, request, ROUND_TIMEOUT_NANOS / 2);
    }

    private Reply callNode(int node, Request.Builder request, long timeoutNanos) {
        Exchange exchange = openExchange();
        exchange.sendRequest(List.of(node), request.build());
        Response response = exchange.takeResponse(environment.getTimeNanos() + timeoutNanos);
        return response == null ? Reply.getDefaultInstance() : response.reply();
    }

    /** Returns the node's reply, or throws {@link StoreUnavailableException} unless it is OK. */
    @CanIgnoreReturnValue
    public Reply requireReply(int node, Request.Builder request) {
        return checkReply(node, request, callNode(node, request));
    }

    /** Returns {@code reply}, or throws {@link StoreUnavailableException} unless it is OK. */
    public Reply checkReply(int node, Request.Builder request, Reply reply) {
        if (reply.getCode() != Reply.Code.OK) {
            throw new StoreUnavailableException(
                    request.getOperationCase() + " of shard " + shard.getFirstSlot() + " on node " + node + ": "
                            + reply.getCode(),
                    null);
        }
        return reply;
    }

    RetryTimer startTimer(ByteString key) {
        return new RetryTimer(router, key);
    }

    Round runRound(Request.Builder request, RetryTimer timer) {
        return runRound(request, timer, (first, second) -> true);
    }

    /** Sends the request to all replicas and returns as soon as two OK replies satisfy {@code agreement} and are confirmed. */
    Round runRound(Request.Builder request, RetryTimer timer, BiPredicate<Reply, Reply> agreement) {
        return finishRound(startRound(request), timer, agreement);
    }

    PendingRound startRound(Request.Builder request) {
        PendingRound pending = new PendingRound(this, openExchange(), router.getWitnessIncarnations());
        pending.exchange().sendRequest(nodes, request.build());
        return pending;
    }

    Round finishRound(PendingRound pending, RetryTimer timer, BiPredicate<Reply, Reply> agreement) {
        long startNanos = environment.getTimeNanos();
        long deadlineNanos = startNanos + Math.min(ROUND_TIMEOUT_NANOS, timer.getDeadlineNanos() - startNanos);
        Round round = awaitQuorum(pending.exchange(), deadlineNanos, agreement);
        // If only the third reply differs, a quorum with it or the settling of the key succeeds, however slow the
        // witness is.
        IntSupplier timeoutExponent =
                () -> findConfirmedQuorum(round, (_, _) -> true).isEmpty() ? timer.getRetryCount() : 0;
        if (!round.hasQuorum()
                || new QuorumConfirmation(router, pending, round, environment.getTimeNanos() - startNanos)
                        .awaitConfirmation(deadlineNanos, timeoutExponent)) {
            return round;
        }
        return new Round(findConfirmedQuorum(round, agreement), round.responses());
    }

    /** If the replies of the round's quorum are equal, the second confirms a quorum of the first and the third replica. */
    private static List<Response> findConfirmedQuorum(Round round, BiPredicate<Reply, Reply> agreement) {
        Response first = round.quorum().getFirst();
        Response second = round.quorum().getLast();
        return round.responses().stream()
                .filter(third -> third.node() != first.node()
                        && third.node() != second.node()
                        && first.reply().getRecordsList().equals(second.reply().getRecordsList())
                        && formsQuorum(first, third, agreement))
                .findFirst()
                .map(third -> List.of(first, third))
                .orElse(List.of());
    }

    private Round awaitQuorum(Exchange exchange, long deadlineNanos, BiPredicate<Reply, Reply> agreement) {
        List<Response> responses = new ArrayList<>(nodes.size());
        int voteCount = 0;
        while (responses.size() < nodes.size()) {
            // Two replicas that formed no quorum may have paired since, and then the third is not needed.
            Response response = awaitResponse(
                    exchange,
                    deadlineNanos,
                    () -> responses.size() == 2
                            && !areVotingPair(responses)
                            && areVotingPair(fetchStatuses(responses)));
            if (response == null) {
                break;
            }
            lateNodes.remove(response.node());
            for (Response earlier : responses) {
                if (formsQuorum(earlier, response, agreement)) {
                    responses.add(response);
                    return new Round(List.of(earlier, response), responses);
                }
            }
            responses.add(response);
            if (isVote(response.reply()) && ++voteCount == 2 && !hasExclusion(responses)) {
                deadlineNanos = environment.getTimeNanos() + THIRD_REPLY_TIMEOUT_NANOS;
            }
        }
        return new Round(List.of(), responses);
    }

    /** Returns the next response, or null at the deadline or when a periodic call of {@code shouldAbort} returns true. */
    private @Nullable Response awaitResponse(Exchange exchange, long deadlineNanos, BooleanSupplier shouldAbort) {
        while (deadlineNanos - environment.getTimeNanos() > PROBE_INTERVAL_NANOS) {
            Response response = exchange.takeResponse(environment.getTimeNanos() + PROBE_INTERVAL_NANOS);
            if (response != null) {
                return response;
            }
            if (shouldAbort.getAsBoolean()) {
                return exchange.takeResponse(environment.getTimeNanos());
            }
        }
        return exchange.takeResponse(deadlineNanos);
    }

    private List<Response> fetchStatuses(List<Response> responses) {
        return responses.stream()
                .map(response -> new Response(
                        response.node(),
                        0,
                        callNode(response.node(), createRequest().setGetStatus(true), PROBE_INTERVAL_NANOS)))
                .toList();
    }

    private static boolean areVotingPair(List<Response> pair) {
        return pair.stream()
                .map(response -> response.reply().getStatus())
                .allMatch(status -> status.getVoting()
                        && pair.stream().noneMatch(partner -> Records.excludesNode(status.getState(), partner.node())));
    }

    private static boolean formsQuorum(Response first, Response second, BiPredicate<Reply, Reply> agreement) {
        return supportsQuorum(first, second)
                && supportsQuorum(second, first)
                && agreement.test(first.reply(), second.reply());
    }

    private static boolean supportsQuorum(Response voter, Response partner) {
        ShardState state = voter.reply().getStatus().getState();
        return voter.isOk()
                && !Records.excludesNode(state, partner.node())
                && !(partner.isOk()
                        && partner.reply().getStatus().getState().getTrustedEpoch() < state.getTrustedEpoch());
    }

    /** Returns whether one of the responses is from a node that another excludes, so the missing one is needed. */
    private static boolean hasExclusion(List<Response> responses) {
        return responses.stream()
                .anyMatch(voter ->
                        voter.isOk() && responses.stream().anyMatch(partner -> !supportsQuorum(voter, partner)));
    }

    static boolean isVote(Reply reply) {
        return switch (reply.getCode()) {
            case OK -> reply.getRecordsList().stream().noneMatch(KeyRecord::getValueLost);
            case OLD_BALLOT, OLD_EPOCH, OTHER_VERSION -> true;
            default -> false;
        };
    }
}
