package io.wharf.engine.write;

import static io.wharf.engine.write.WriteCombiners.NOT_COMBINED;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.Cancellation;
import io.wharf.common.Phase;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Combines one node's small implicit transactions on one table. Those that arrive while the allowed number of commits is
 * in flight run in sequence on one workspace and share the next commit. With one commit in flight they never conflict
 * with each other, and a hot key is not limited to one update per commit latency. The thread of the first waiting
 * transaction, the leader, runs the batch. Each transaction has evaluated its rows and read their targets on its own
 * thread, so the leader reads only the rows that have changed since. Nodes whose batches conflict take turns through the owner's
 * reservations. See journal/point-writes.md and journal/contended-writes.md.
 */
final class WriteCombiner {
    /** Bounds the time for which the first transaction of a batch waits for the others. */
    private static final int MAX_BATCH_ROW_COUNT = 20_000;

    /** The throughput is one batch for each commit latency, so a batch may have this multiple of a transaction's inline rows. */
    private static final int INLINE_FACTOR = 2;

    /**
     * A transaction leaves the queue after this time without a commit or a staged transaction, so that it is not queued silently behind a stalled owner.
     * Behind a leader that is only slow it stays, since those that leave conflict with the leader and with each other.
     */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

    /** A run under a reservation takes no further transaction after this time, so that the batch stays within the timeout. */
    private static final Duration MAX_RESERVED_RUN_DURATION = Duration.ofMillis(40);

    private static final Duration CANCELLATION_CHECK_INTERVAL = Duration.ofMillis(100);

    private sealed interface Signal {}

    private record Lead() implements Signal {}

    private record Finished(long version) implements Signal {}

    private record Failed(RuntimeException exception) implements Signal {}

    private record LeaderFailed() implements Signal {}

    private static final class Request {
        final PointTransaction transaction;
        final int rowCount;
        final long minVersion;
        final BlockingQueue<Signal> signal = new ArrayBlockingQueue<>(1);
        final long arrivalNanos = System.nanoTime();
        boolean staged = true;

        Request(PointTransaction transaction, int rowCount, long minVersion) {
            this.transaction = transaction;
            this.rowCount = rowCount;
            this.minVersion = minVersion;
        }
    }

    private final Database database;
    private final long tableId;
    private final ConflictHistory conflicts = new ConflictHistory();
    private final CombinerQueue<Request> queue;
    private volatile long lastProgressNanos = System.nanoTime();

    WriteCombiner(Database database, long tableId, int maxCommitsInFlight) {
        this.tableId = tableId;
        this.database = database;
        this.queue = new CombinerQueue<>(maxCommitsInFlight, request -> request.rowCount);
    }

    /** See {@link WriteCombiners#commitStatements}. {@code rowCount} bounds the rows that the statements change. */
    long commitStatements(PointTransaction transaction, int rowCount, long minVersion) {
        while (true) {
            try {
                return commitInBatch(transaction, rowCount, minVersion);
            } catch (WharfException e) {
                // A batch conflicts only if it has lost all rounds of its commit, as when its runs outlast a
                // reservation.
                // Nothing is applied then. Earlier changes would no longer match the outcomes of the last run.
                if (!WriteStatement.isConflict(e) || transaction.changes() != null) {
                    throw e;
                }
                transaction.statements().getLast().getCancellation().throwIfCancelled();
            }
        }
    }

    private long commitInBatch(PointTransaction transaction, int rowCount, long minVersion) {
        queue.admitRequest(System.nanoTime());
        try (PinnedSnapshot pin = database.acquireSnapshot(minVersion, false)) {
            if (!Phase.POINT_READ.measureStep(() -> transaction.statements().stream()
                    .allMatch(statement -> statement.tryPrefetchRows(pin.getState())))) {
                return NOT_COMBINED;
            }
        }
        Request request = new Request(transaction, rowCount, minVersion);
        Signal signal = queue.enqueueRequest(request) ? awaitSignal(request) : new Lead();
        if (signal instanceof Lead) {
            // The batch has the transactions of other sessions too.
            signal = Cancellation.runUncancellably(() -> leadBatch(request));
        }
        return switch (signal) {
            case Finished(long version) -> version;
            case Failed(RuntimeException exception) -> throw exception;
            default ->
                throw new WharfException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN, "the thread that committed this statement failed");
        };
    }

    private Signal awaitSignal(Request request) {
        long startNanos = System.nanoTime();
        Cancellation cancellation = request.transaction.statements().getLast().getCancellation();
        try {
            do {
                Signal signal = request.signal.poll(CANCELLATION_CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
                if (signal != null) {
                    return signal;
                }
            } while (!cancellation.isCancelled()
                    && !database.hasUndecidedCommit()
                    && Math.min(System.nanoTime() - startNanos, System.nanoTime() - lastProgressNanos)
                            < STALL_TIMEOUT.toNanos());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return queue.removeRequest(request)
                ? new Finished(NOT_COMBINED)
                : Uninterruptibles.takeUninterruptibly(request.signal);
    }

    private Signal leadBatch(Request leader) {
        List<Request> batch = new ArrayList<>(List.of(leader));
        Signal signal = new LeaderFailed();
        try {
            long startNanos = System.nanoTime();
            long version = commitBatch(batch);
            signal = new Finished(version);
            lastProgressNanos = System.nanoTime();
            queue.recordBatch(countRows(batch), System.nanoTime() - startNanos);
        } catch (RuntimeException e) {
            signal = signal instanceof Finished ? signal : new Failed(e);
        } finally {
            Request successor = queue.passLeadership();
            if (successor != null) {
                successor.signal.add(new Lead());
            }
            for (Request request : batch) {
                request.signal.add(request.staged ? signal : new Finished(NOT_COMBINED));
            }
        }
        return leader.signal.remove();
    }

    private static int countRows(List<Request> batch) {
        return batch.stream().mapToInt(request -> request.rowCount).sum();
    }

    private long commitBatch(List<Request> requests) {
        Phase.POINT_QUEUE.recordSince(requests.getFirst().arrivalNanos);
        try (PinnedSnapshot pin = database.acquireSnapshot(requests.getFirst().minVersion, false)) {
            boolean reservesTable = conflicts.startBatch();
            Batch batch = new Batch(requests, reservesTable);
            long version = database.commitPointBatch(
                    pin.getState(),
                    reservesTable ? OptionalLong.of(tableId) : OptionalLong.empty(),
                    state -> Phase.POINT_RUN.measureStep(() -> batch.runRequests(state)));
            if (!reservesTable) {
                conflicts.recordUnreservedBatch(batch.hadConflict);
            }
            return version;
        }
    }

    /** The transactions of one commit. Only their leader uses it. */
    private final class Batch {
        private final List<Request> requests;
        private @Nullable Workspace lastChanges;
        private boolean isReserved;
        private boolean hasRun;
        private boolean hadConflict;

        Batch(List<Request> requests, boolean isReserved) {
            this.requests = requests;
            this.isReserved = isReserved;
            lastChanges = requests.getFirst().transaction.changes();
        }

        /** Returns the changes of the requests on {@code state}, after extending them with the waiting ones that fit one inline commit. */
        Workspace runRequests(DatabaseState state) {
            long startNanos = System.nanoTime();
            isReserved |= hasRun;
            Workspace workspace = lastChanges == null ? null : tryRebase(lastChanges, state);
            if (workspace == null) {
                hadConflict |= hasRun;
                workspace = Workspace.begin(state).withInlineFactor(INLINE_FACTOR);
                for (Request request : requests) {
                    workspace = runRequest(request, workspace);
                    lastProgressNanos = System.nanoTime();
                }
            }
            int rowCount = countRows(requests);
            while (!isReserved || System.nanoTime() - startNanos < MAX_RESERVED_RUN_DURATION.toNanos()) {
                int capacity = Math.min(MAX_BATCH_ROW_COUNT - rowCount, workspace.estimateInlineCapacity(tableId));
                Request request = queue.pollRequest(capacity, next -> next.minVersion <= state.getVersion());
                if (request == null) {
                    break;
                }
                Phase.POINT_QUEUE.recordSince(request.arrivalNanos);
                requests.add(request);
                rowCount += request.rowCount;
                workspace = runRequest(request, workspace);
                lastProgressNanos = System.nanoTime();
            }
            hasRun = true;
            lastChanges = workspace;
            return workspace;
        }
    }

    private static @Nullable Workspace tryRebase(Workspace workspace, DatabaseState newer) {
        try {
            return workspace.rebase(newer).withInlineFactor(INLINE_FACTOR);
        } catch (WharfException e) {
            if (!WriteStatement.isConflict(e)) {
                throw e;
            }
            return null;
        }
    }

    /** A request that fails leaves the batch, and its own thread runs it again and reports the error. */
    private static Workspace runRequest(Request request, Workspace workspace) {
        if (!request.staged) {
            return workspace;
        }
        try {
            Workspace earlierChanges = request.transaction.changes();
            if (earlierChanges != null) {
                // Only the transaction knows whether it may run again after concurrent DDL.
                earlierChanges.checkPreconditions(workspace.getBase());
            }
            Workspace changed = request.transaction.runner().apply(workspace);
            WriteStatement last = request.transaction.statements().getLast();
            request.staged = last.isReported() || (last.getOutcome().rowCount() > 0 && !last.needsHeadConfirmation());
            return request.staged ? changed : workspace;
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError _) {
            request.staged = false;
            return workspace;
        }
    }
}
