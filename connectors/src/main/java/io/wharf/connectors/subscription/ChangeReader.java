package io.wharf.connectors.subscription;

import com.google.common.collect.Maps;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryPool;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Verifies that the stream of a publisher continues what was applied, and cuts it into batches. One thread uses it. */
final class ChangeReader {
    /** The estimated heap of one batch. One is read while another is applied. */
    private static final long MAX_BATCH_BYTES = Math.min(16 << 20, MemoryPool.HEAP.getHeapBytes() / 256);

    private static final int BYTES_PER_VALUE = 64;
    private static final long BATCH_NANOS = Duration.ofMillis(50).toNanos();
    private static final long IDLE_BATCH_NANOS = Duration.ofSeconds(10).toNanos();
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    /** {@code end} is null if the batch ends inside a transaction. {@code boundaries} precede the transactions that begin in it. */
    record Batch(
            List<ChangeDecoder.Message> changes, @Nullable BatchEnd end, List<Boundary> boundaries) {
        /** Splits the batch before its first transaction that commits at or after {@code position}, unless that is 0. */
        List<Batch> splitAtPosition(long position) {
            return boundaries.stream()
                    .filter(boundary ->
                            position != 0 && boundary.end().history().position() >= position)
                    .findFirst()
                    .map(boundary -> List.of(
                            new Batch(changes.subList(0, boundary.changeCount()), boundary.end(), List.of()),
                            new Batch(changes.subList(boundary.changeCount(), changes.size()), end, List.of())))
                    .orElse(List.of(this));
        }
    }

    /** The batch can also have {@code end} after its first {@code changeCount} changes. */
    record Boundary(int changeCount, BatchEnd end) {}

    /** {@code sourceMicros} is the publisher's time of the last commit, or of the last keepalive message if the batch {@code isIdle}. */
    record BatchEnd(StreamHistory history, long sourceMicros, boolean isIdle) {}

    /**
     * @param isolationPosition each transaction that commits before it is a batch of its own
     * @param catchUpPosition an idle stream ends a batch as soon as it has reached this position
     * @param endPosition no transaction that commits at or after it is read
     */
    record Bounds(long isolationPosition, long catchUpPosition, long endPosition) {}

    /** Checks the publisher's log for the last applied transaction, which the stream has omitted. */
    interface CommitVerifier {
        boolean hasLastCommit() throws InterruptedException;
    }

    private final ReplicationStream stream;
    private final ChangeDecoder decoder = new ChangeDecoder();
    private final Map<Integer, Subscription.Table> tablesByOid;
    private final Set<Map.Entry<Integer, TableName>> reportedNames = new HashSet<>();
    private final Bounds bounds;
    private final StreamHistory appliedHistory;
    private final boolean startsAtSlot;
    private final CommitVerifier verifier;
    private StreamHistory history;
    private ChangeDecoder.@Nullable Begin transaction;
    private long sentPosition;
    private long batchPosition;
    private long nextCommitPosition;
    private volatile long requestedPosition;
    private boolean expectsRepetition;
    /** Whether {@link #transaction} commits before the applied position and was not applied, and none of its changes has explained that. */
    private boolean isTransactionUnexpected;

    private boolean isPublisherReverted;

    /** {@code stream} starts at the check position of {@code history}. If {@code startsAtSlot}, that is the confirmed position of the slot. */
    ChangeReader(
            ReplicationStream stream,
            List<Subscription.Table> tables,
            StreamHistory history,
            Bounds bounds,
            boolean startsAtSlot,
            CommitVerifier verifier) {
        this.stream = stream;
        this.tablesByOid = Maps.uniqueIndex(tables, Subscription.Table::publisherOid);
        this.appliedHistory = history;
        this.history = history;
        this.bounds = bounds;
        this.startsAtSlot = startsAtSlot;
        this.verifier = verifier;
        this.expectsRepetition = history.commitMicros() != 0;
    }

    static WharfException createReversionError() {
        return new WharfException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the publisher has returned to a state before the applied position")
                .withHint("Create the subscription again on empty tables.");
    }

    ReplicationStream getStream() {
        return stream;
    }

    boolean isPublisherReverted() {
        return isPublisherReverted;
    }

    /** Every transaction that has been read, also in part, commits before this position. */
    long getReadPosition() {
        return nextCommitPosition;
    }

    /** Without changes, it returns an empty batch from time to time, whose position lets the publisher discard its log. */
    Batch readBatch(BooleanSupplier isConsumerBusy) throws SQLException, InterruptedException {
        List<ChangeDecoder.Message> changes = new ArrayList<>();
        List<Boundary> boundaries = new ArrayList<>();
        BatchEnd end = null;
        long sizeBytes = 0;
        boolean continuesTransaction = transaction != null;
        for (long startNanos = System.nanoTime(); ; ) {
            // The previous batch may have ended at the Begin of a transaction past the end position.
            ByteBuffer input = sentPosition < bounds.endPosition() ? stream.readPending() : null;
            sizeBytes += input == null ? 0 : input.remaining();
            if (input != null && isTransactionUnexpected) {
                isTransactionUnexpected = !precedesVerifiedPosition(ReplicationStream.getChangePosition(input));
            }
            switch (input == null ? null : decodeMessage(input)) {
                case ChangeDecoder.Begin begin -> {
                    beginTransaction(begin);
                    if (isNewTransaction() && begin.commitPosition() < bounds.endPosition()) {
                        boundaries.add(new Boundary(
                                changes.size(),
                                new BatchEnd(history.advanceTo(begin.commitPosition()), begin.commitMicros(), false)));
                    }
                }
                case ChangeDecoder.Commit commit -> {
                    requireSameHistory(!isTransactionUnexpected);
                    if (isNewTransaction()) {
                        history = history.addTransaction(Objects.requireNonNull(transaction), commit.endPosition());
                        end = new BatchEnd(history, commit.timeMicros(), false);
                        advanceSentPosition(commit.endPosition());
                    }
                    transaction = null;
                }
                case ChangeDecoder.RowChange change -> {
                    if (isApplied(change.relation(), changes)) {
                        changes.add(change);
                        sizeBytes += (long) BYTES_PER_VALUE
                                * change.relation().columnNames().size();
                    }
                }
                case ChangeDecoder.Truncation(List<ChangeDecoder.Relation> relations) ->
                    changes.add(new ChangeDecoder.Truncation(relations.stream()
                            .filter(relation -> isApplied(relation, changes))
                            .toList()));
                case ChangeDecoder.OversizedChange(ChangeDecoder.Relation relation, int messageBytes) -> {
                    if (isApplied(relation, changes)) {
                        throw MessageInput.createSizeError(relation.name(), messageBytes);
                    }
                }
                case ChangeDecoder.UnsubscribedChange _ ->
                    throw new IllegalStateException("the decoder knows no subscription");
                case null -> {}
            }
            if (transaction != null && sentPosition < bounds.endPosition()) {
                if (!isNewTransaction()) {
                    stream.getInput().releaseMemory();
                } else if (sizeBytes >= MAX_BATCH_BYTES) {
                    return new Batch(changes, null, boundaries);
                }
            } else {
                advanceSentPosition(stream.getSentPosition());
                long elapsedNanos = System.nanoTime() - startNanos;
                boolean isBusy = isConsumerBusy.getAsBoolean();
                if (end != null) {
                    if (continuesTransaction
                            || history.checkPosition() < bounds.isolationPosition()
                            || sentPosition >= bounds.endPosition()
                            || sizeBytes >= MAX_BATCH_BYTES / 2
                            || (elapsedNanos >= BATCH_NANOS && !isBusy)) {
                        return endBatch(changes, end, boundaries);
                    }
                } else if (sentPosition >= bounds.endPosition()
                        || (input == null && stream.isResponsive() && isIdleBatchDue(elapsedNanos))) {
                    history = history.advanceTo(Math.min(sentPosition, bounds.endPosition()));
                    return endBatch(changes, new BatchEnd(history, stream.getSentMicros(), true), boundaries);
                }
            }
            if (input == null) {
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Lets the publisher discard its log before {@code committedPosition}, once that log is no longer needed to verify the publisher. */
    void confirmPosition(long committedPosition) {
        if (sentPosition >= appliedHistory.position()) {
            stream.confirmPosition(committedPosition);
        }
    }

    /** Makes an idle stream end a batch soon after {@code position}, or the end position if that is lower, and returns it. Any thread may call this. */
    long requestBatchEnd(long position) {
        requestedPosition = Math.min(position, bounds.endPosition());
        return requestedPosition;
    }

    private boolean isIdleBatchDue(long elapsedNanos) {
        boolean hasJustCaughtUp = hasJustReached(bounds.catchUpPosition()) || hasJustReached(requestedPosition);
        return elapsedNanos >= (hasJustCaughtUp ? BATCH_NANOS : IDLE_BATCH_NANOS);
    }

    private boolean hasJustReached(long position) {
        return sentPosition >= position && batchPosition < position;
    }

    private Batch endBatch(List<ChangeDecoder.Message> changes, BatchEnd end, List<Boundary> boundaries) {
        batchPosition = end.history().position();
        return new Batch(changes, end, boundaries);
    }

    private ChangeDecoder.@Nullable Message decodeMessage(ByteBuffer input) {
        int oversizedBytes = stream.getInput().getOversizedBytes();
        return oversizedBytes == 0 ? decoder.decodeMessage(input) : decoder.decodePrefix(input, oversizedBytes);
    }

    private void beginTransaction(ChangeDecoder.Begin begin) throws InterruptedException {
        transaction = begin;
        if (isNewTransaction()) {
            advanceSentPosition(begin.commitPosition());
            nextCommitPosition = begin.commitPosition() + 1;
        } else if (begin.commitPosition() == appliedHistory.checkPosition()
                && begin.commitMicros() == appliedHistory.commitMicros()) {
            expectsRepetition = false;
        } else {
            verifyOmittedTransaction();
            isTransactionUnexpected = true;
        }
    }

    private void advanceSentPosition(long position) throws InterruptedException {
        if (position >= appliedHistory.position()) {
            verifyOmittedTransaction();
        }
        sentPosition = Math.max(sentPosition, position);
    }

    /** The publisher caches publications, so a new stream may omit a transaction that was open while they changed. */
    private void verifyOmittedTransaction() throws InterruptedException {
        if (expectsRepetition) {
            requireSameHistory(verifier.hasLastCommit());
            expectsRepetition = false;
        }
    }

    /**
     * The earlier stream may have omitted a transaction because of that cache too. One with a change before the verified part of the log
     * ends is from the original server, because a restored one aborts the transactions that were open.
     */
    private boolean precedesVerifiedPosition(long changePosition) {
        return (startsAtSlot || appliedHistory.commitMicros() != 0)
                && changePosition != 0
                && changePosition < appliedHistory.checkPosition();
    }

    private void requireSameHistory(boolean isSame) {
        if (!isSame) {
            isPublisherReverted = true;
            throw createReversionError();
        }
    }

    private boolean isNewTransaction() {
        return Objects.requireNonNull(transaction).commitPosition() >= appliedHistory.position();
    }

    /** Adds the first change of each table that is not subscribed to {@code changes}, because it may have replaced a subscribed one. */
    private boolean isApplied(ChangeDecoder.Relation relation, List<ChangeDecoder.Message> changes) {
        if (!isNewTransaction()) {
            return false;
        }
        Subscription.Table table = tablesByOid.get(relation.oid());
        if (table == null && reportedNames.add(Map.entry(relation.oid(), relation.name()))) {
            changes.add(new ChangeDecoder.UnsubscribedChange(relation));
        }
        return table != null && Objects.requireNonNull(transaction).commitPosition() >= table.copyPosition();
    }
}
