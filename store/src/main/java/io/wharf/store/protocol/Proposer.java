package io.wharf.store.protocol;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.store.StoreFullException;
import io.wharf.store.proto.Accept;
import io.wharf.store.proto.Ballot;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.Prepare;
import io.wharf.store.proto.RecordList;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.Value;
import io.wharf.store.protocol.Environment.Response;
import io.wharf.store.protocol.ShardClient.Round;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Linearizable reads and conditional writes of keys, each key being a Paxos register. Thread-safe. Every
 * operation throws {@link StoreUnavailableException} when it cannot determine its outcome.
 */
public final class Proposer {
    private static final int MAX_RESERVATION_COUNT = 10_000;

    /** A rejected proposer skips this many ballots, since its rival uses more of them during the backoff. */
    private static final int COUNTER_LEAD = 64;

    /** A read lets a concurrent write finish for this many attempts before it pre-empts the writer. */
    private static final int PASSIVE_READ_COUNT = 5;

    /** Orders replies by their accepted ballots, and then puts a lost value first. */
    private static final Comparator<Reply> VOTE_ORDER = Comparator.comparing(
            reply -> reply.getRecords(0),
            Comparator.comparing(KeyRecord::getBallot, Records.BALLOT_ORDER)
                    .thenComparing(record -> !record.getValueLost()));

    /**
     * A write of {@code value}, whose ids the proposer fills in, if {@code condition} holds for the current record.
     * {@code blobUpload} sends the value's blob again if too few replicas hold it.
     */
    public record Write(Predicate<KeyRecord> condition, Value value, ByteString content, Runnable blobUpload) {
        static final Write DELETE =
                new Write(Records::isLive, Value.newBuilder().setDeleted(true).build(), ByteString.EMPTY, () -> {});
    }

    /** A chosen record, and the node of {@code shard} that reported it first. */
    public record Chosen(KeyRecord record, ShardClient shard, int node) {}

    /** A quorum's promise. {@code current} is the highest record that it accepted, which {@code node} holds. */
    private record Promise(Ballot ballot, KeyRecord current, int node, boolean isChosen, long purgedEpoch) {}

    private final ShardRouter router;
    private final Function<ByteString, ShardClient> shardResolver;
    private final long proposerId;
    private final AtomicLong ballotCounter = new AtomicLong();

    /** Promises for the next keys of logs, obtained along with the accept of their predecessors. */
    private final Cache<ByteString, Ballot> reservations = Caffeine.newBuilder()
            .maximumSize(MAX_RESERVATION_COUNT)
            .executor(Runnable::run)
            .build();

    /** Each attempt asks {@code shardResolver} again, so that an operation can follow its key to a new shard. */
    public Proposer(ShardRouter router, Function<ByteString, ShardClient> shardResolver) {
        this.router = router;
        this.shardResolver = shardResolver;
        this.proposerId = router.getEnvironment().drawRandomLong();
    }

    /** Returns the write id, or empty if the condition did not hold. */
    public Optional<Ballot> writeValue(ByteString key, Write write) {
        return continueWrite(key, write, List.of());
    }

    /** Like {@link #writeValue}, after {@code earlierAttempts} whose outcome is unknown. */
    Optional<Ballot> continueWrite(ByteString key, Write write, List<Ballot> earlierAttempts) {
        List<Ballot> attempts = new ArrayList<>(earlierAttempts);
        for (RetryTimer timer = new RetryTimer(router, key); ; timer.awaitRetry()) {
            ShardClient shard = shardResolver.apply(key);
            Promise promise = attempts.isEmpty() ? takeReservation(shard, key, write) : null;
            if (promise == null) {
                // After an attempt, only a promise can show whether the write took effect.
                boolean checksSpace = attempts.isEmpty()
                        && !write.value().getDeleted()
                        && write.condition().test(KeyRecord.getDefaultInstance());
                promise = prepareKey(shard, key, write.value(), checksSpace, write.blobUpload(), timer);
            }
            if (promise == null) {
                continue;
            }
            Optional<Ballot> ownWrite = Lineage.findOwnWrite(promise.current(), attempts, promise.purgedEpoch());
            if (ownWrite.isEmpty() && promise.isChosen()) {
                // A chosen value with a higher ballot that does not descend from an attempt has superseded it for good.
                Ballot chosenBallot = promise.current().getBallot();
                attempts.removeIf(attempt -> Records.isHigher(chosenBallot, attempt));
            }
            if (ownWrite.isEmpty() && write.condition().test(promise.current())) {
                attempts.add(promise.ballot());
                KeyRecord record = KeyRecord.newBuilder()
                        .setKey(key)
                        .setBallot(promise.ballot())
                        .setValue(Lineage.createSuccessor(promise.current(), write.value(), promise.ballot()))
                        .setContent(write.content())
                        .build();
                if (acceptRecord(
                        shard, record, Records.isLive(record) ? LogKeys.getNextKey(key) : ByteString.EMPTY, timer)) {
                    return Optional.of(promise.ballot());
                }
            } else {
                // An earlier attempt may survive on the third replica, until a higher ballot is chosen.
                boolean isFinal = promise.isChosen() && (attempts.isEmpty() || ownWrite.isPresent());
                if (isFinal || acceptCurrentValue(shard, promise, timer) != null) {
                    return ownWrite;
                }
            }
        }
    }

    /** Returns the chosen record. If two replicas agree on it, nothing is written and no writer is disturbed. */
    public Chosen readRecord(ByteString key, boolean needsContent) {
        return readRecord(key, needsContent, 0);
    }

    /** Like {@link #readRecord}, but unless {@code prefixBytes} is 0, inline content may end after that many bytes. */
    Chosen readRecordPrefix(ByteString key, int prefixBytes) {
        return readRecord(key, true, prefixBytes);
    }

    private Chosen readRecord(ByteString key, boolean needsContent, int prefixBytes) {
        int disagreementCount = 0;
        for (RetryTimer timer = new RetryTimer(router, key); ; timer.awaitRetry()) {
            ShardClient shard = shardResolver.apply(key);
            Round round = shard.runRound(
                    shard.createRequest().setReadKey(key).setContentPrefixBytes(prefixBytes),
                    timer,
                    (first, second) -> haveSameBallot(first, second) && isHighestValueKnown(first, second));
            Chosen chosen = null;
            if (round.hasQuorum()) {
                Response first = selectHighestVote(round);
                KeyRecord record = first.reply().getRecords(0);
                record = needsContent ? fetchContent(shard, record, first.node()) : record;
                chosen = record == null ? null : new Chosen(record, shard, first.node());
            } else if (round.countReplies(Reply.Code.OK) >= 2 && ++disagreementCount >= PASSIVE_READ_COUNT) {
                chosen = trySettleKey(shard, key, timer);
            }
            if (chosen != null) {
                return chosen;
            }
        }
    }

    /** Chooses the current value again under a new ballot, which supersedes every unfinished write of the key. */
    @CanIgnoreReturnValue
    public KeyRecord settleKey(ByteString key) {
        for (RetryTimer timer = new RetryTimer(router, key); ; timer.awaitRetry()) {
            ShardClient shard = shardResolver.apply(key);
            Chosen chosen = trySettleKey(shard, key, timer);
            if (chosen != null) {
                return chosen.record();
            }
        }
    }

    private @Nullable Chosen trySettleKey(ShardClient shard, ByteString key, RetryTimer timer) {
        Promise promise = prepareKey(shard, key, Value.getDefaultInstance(), false, () -> {}, timer);
        return promise == null ? null : acceptCurrentValue(shard, promise, timer);
    }

    /** A reservation says that the key was absent in the past, so only a write that proceeds to accept may use it. */
    private @Nullable Promise takeReservation(ShardClient shard, ByteString key, Write write) {
        Ballot ballot = reservations.asMap().remove(key);
        KeyRecord absent = KeyRecord.getDefaultInstance();
        boolean isUsable = ballot != null
                && ballot.getEpoch() == shard.getEpoch()
                && write.value().getBlobId().isEmpty()
                && write.condition().test(absent);
        return ballot != null && isUsable ? new Promise(ballot, absent, 0, false, 0) : null;
    }

    private @Nullable Promise prepareKey(
            ShardClient shard,
            ByteString key,
            Value newValue,
            boolean checksSpace,
            Runnable blobUpload,
            RetryTimer timer) {
        Ballot ballot = createBallot(shard);
        Prepare.Builder prepare =
                Prepare.newBuilder().setKey(key).setBallot(ballot).setBlobId(newValue.getBlobId());
        if (checksSpace) {
            prepare.setNewSizeBytes(newValue.getSizeBytes());
        }
        // Trimming a log would otherwise read each entry from disk, on the thread that writes the new ones.
        Round round =
                runVote(shard, shard.createRequest().setPrepare(prepare).setOmitContent(newValue.getDeleted()), timer);
        if (!round.hasQuorum()) {
            if (round.countReplies(Reply.Code.NO_BLOB) > 0) {
                blobUpload.run();
            } else if (lacksSpace(round)) {
                throw new StoreFullException(key.toStringUtf8());
            }
            return null;
        }
        Reply first = round.quorum().getFirst().reply();
        Reply second = round.quorum().getLast().reply();
        Response highest = selectHighestVote(round);
        long purgedEpoch = Math.max(
                first.getStatus().getState().getPurgedEpoch(),
                second.getStatus().getState().getPurgedEpoch());
        return new Promise(
                ballot, highest.reply().getRecords(0), highest.node(), haveSameBallot(first, second), purgedEpoch);
    }

    Ballot createBallot(ShardClient shard) {
        return Ballot.newBuilder()
                .setEpoch(shard.getEpoch())
                .setCounter(ballotCounter.incrementAndGet())
                .setProposerId(proposerId)
                .build();
    }

    /** Returns whether full replicas have prevented a quorum, which another ballot or map would not change. */
    private static boolean lacksSpace(Round round) {
        long fullCount = round.countReplies(Reply.Code.NO_SPACE);
        return fullCount >= 2
                || (fullCount == 1
                        && round.countReplies(Reply.Code.OK) == 1
                        && Stream.of(Reply.Code.OLD_BALLOT, Reply.Code.OLD_EPOCH, Reply.Code.OTHER_VERSION)
                                .allMatch(code -> round.countReplies(code) == 0));
    }

    private @Nullable Chosen acceptCurrentValue(ShardClient shard, Promise promise, RetryTimer timer) {
        KeyRecord current = fetchContent(shard, promise.current(), promise.node());
        if (current == null) {
            return null;
        }
        KeyRecord.Builder builder = current.toBuilder().setBallot(promise.ballot());
        if (!current.hasValue()) {
            builder.setValue(Value.newBuilder().setDeleted(true).setWriteId(promise.ballot()));
        }
        KeyRecord record = builder.build();
        return acceptRecord(shard, record, ByteString.EMPTY, timer) ? new Chosen(record, shard, promise.node()) : null;
    }

    private boolean acceptRecord(ShardClient shard, KeyRecord record, ByteString nextKey, RetryTimer timer) {
        Round round = runVote(
                shard,
                shard.createRequest()
                        .setAccept(Accept.newBuilder().setRecord(record).setNextKey(nextKey)),
                timer);
        if (!round.hasQuorum()) {
            if (round.countReplies(Reply.Code.NO_SPACE) >= 2) {
                throw new StoreFullException(record.getKey().toStringUtf8());
            }
            return false;
        }
        if (round.quorum().getFirst().reply().getNextKeyPromised()
                && round.quorum().getLast().reply().getNextKeyPromised()) {
            reservations.put(nextKey, record.getBallot());
        }
        return true;
    }

    /** Runs a round and, if it fails, learns the ballots and the epoch that the next one must exceed. */
    private Round runVote(ShardClient shard, Request.Builder request, RetryTimer timer) {
        Round round = shard.runRound(
                request, timer, (first, second) -> !request.hasPrepare() || isHighestValueKnown(first, second));
        long highestEpoch = 0;
        for (Response response : round.responses()) {
            Reply reply = response.reply();
            if (reply.getCode() == Reply.Code.OLD_BALLOT) {
                ballotCounter.accumulateAndGet(reply.getPromisedBallot().getCounter() + COUNTER_LEAD, Math::max);
            } else if (reply.getCode() == Reply.Code.OLD_EPOCH) {
                highestEpoch =
                        Math.max(highestEpoch, reply.getStatus().getState().getEpoch());
            }
        }
        if (!round.hasQuorum()
                && highestEpoch > shard.getEpoch()
                && shard.runRound(shard.createRequest().setAdvanceEpoch(highestEpoch), timer)
                        .hasQuorum()) {
            shard.raiseEpoch(highestEpoch);
        }
        return round;
    }

    /** Adds inline content that was too large for the vote, or returns null if {@code node} no longer has it. */
    private static @Nullable KeyRecord fetchContent(ShardClient shard, KeyRecord record, int node) {
        if (record.hasContent() || !Records.hasInlineContent(record.getValue())) {
            return record;
        }
        Reply reply = shard.callNodeWithinRound(
                node,
                shard.createRequest().setFetchRecords(RecordList.newBuilder().addRecords(record)));
        return reply.getRecordsCount() == 1 && reply.getRecords(0).getValue().equals(record.getValue())
                ? record.toBuilder()
                        .setContent(reply.getRecords(0).getContent())
                        .build()
                : null;
    }

    /** Returns the earlier response of the quorum if neither is higher. */
    private static Response selectHighestVote(Round round) {
        Response first = round.quorum().getFirst();
        Response second = round.quorum().getLast();
        return VOTE_ORDER.compare(second.reply(), first.reply()) > 0 ? second : first;
    }

    private static boolean isHighestValueKnown(Reply first, Reply second) {
        return !Collections.max(List.of(first, second), VOTE_ORDER)
                .getRecords(0)
                .getValueLost();
    }

    private static boolean haveSameBallot(Reply first, Reply second) {
        return first.getRecords(0).getBallot().equals(second.getRecords(0).getBallot());
    }
}
