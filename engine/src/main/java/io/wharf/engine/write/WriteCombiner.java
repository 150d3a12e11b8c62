package io.wharf.engine.write;

import static io.wharf.engine.write.WriteCombiners.NOT_COMBINED;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.DatabaseState;
import io.wharf.table.Workspace;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Combines one node's small implicit transactions on one table. Those that arrive while the allowed number of commits is
 * in flight run in sequence on one workspace and share the next commit. With one commit in flight they never conflict
 * with each other, and a hot key is not limited to one update per commit latency. The thread of the first waiting
 * transaction, the leader, runs the batch. Each transaction has evaluated its rows and read their targets on its own
 * thread, so the leader reads only the rows that have changed since. See journal/point-writes.md.
 */
final class WriteCombiner {
    /** Bounds the time for which the first transaction of a batch waits for the others. */
    private static final int MAX_BATCH_ROW_COUNT = 20_000;

    /** A statement leaves the queue after this time, so that it is not queued silently behind a stalled owner. */
    private static final Duration MAX_QUEUE_DURATION = Duration.ofSeconds(1);

    private sealed interface Signal {}

    private record Lead() implements Signal {}

    private record Finished(long version) implements Signal {}

    private record Failed(RuntimeException exception) implements Signal {}

    private record LeaderFailed() implements Signal {}

    private static final class Request {
        final List<WriteStatement> statements;
        final @Nullable Workspace changes;
        final int rowCount;
        final long minVersion;
        final BlockingQueue<Signal> signal = new ArrayBlockingQueue<>(1);
        boolean staged = true;

        Request(List<WriteStatement> statements, @Nullable Workspace changes, int rowCount, long minVersion) {
            this.changes = changes;
            this.statements = statements;
            this.rowCount = rowCount;
            this.minVersion = minVersion;
        }
    }

    private final Database database;
    private final long tableId;
    private final ConflictBackoff backoff;
    private final ReentrantLock lock = new ReentrantLock();
    private final ArrayDeque<Request> queue = new ArrayDeque<>();
    private int freeLeaderCount;

    WriteCombiner(Database database, long tableId, int maxCommitsInFlight) {
        this.tableId = tableId;
        this.backoff = new ConflictBackoff(database, tableId);
        this.database = database;
        this.freeLeaderCount = maxCommitsInFlight;
    }

    /** See {@link WriteCombiners#commitStatements}. {@code rowCount} bounds the rows that the statements change. */
    long commitStatements(List<WriteStatement> statements, @Nullable Workspace changes, int rowCount, long minVersion) {
        try (PinnedSnapshot pin = database.acquireSnapshot(minVersion, false)) {
            if (!tryPrefetchRows(statements, pin.getState())) {
                return NOT_COMBINED;
            }
        }
        Request request = new Request(statements, changes, rowCount, minVersion);
        Signal signal = enqueueRequest(request) ? awaitSignal(request) : new Lead();
        if (signal instanceof Lead) {
            signal = leadBatch(request);
        }
        return switch (signal) {
            case Finished(long version) -> version;
            case Failed(RuntimeException exception) -> throw exception;
            default ->
                throw new WharfException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN, "the thread that committed this statement failed");
        };
    }

    private static boolean tryPrefetchRows(List<WriteStatement> statements, DatabaseState state) {
        try {
            statements.forEach(statement -> statement.prefetchRows(state));
            return true;
        } catch (WharfException _) {
            return false;
        }
    }

    /** Returns false, and makes the caller a leader, if another commit may start. */
    private boolean enqueueRequest(Request request) {
        lock.lock();
        try {
            if (freeLeaderCount == 0) {
                return queue.add(request);
            }
            freeLeaderCount--;
            return false;
        } finally {
            lock.unlock();
        }
    }

    private Signal awaitSignal(Request request) {
        try {
            Signal signal = request.signal.poll(MAX_QUEUE_DURATION.toNanos(), TimeUnit.NANOSECONDS);
            if (signal != null) {
                return signal;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        lock.lock();
        try {
            if (queue.remove(request)) {
                return new Finished(NOT_COMBINED);
            }
        } finally {
            lock.unlock();
        }
        return Uninterruptibles.takeUninterruptibly(request.signal);
    }

    private Signal leadBatch(Request leader) {
        List<Request> batch = new ArrayList<>(List.of(leader));
        Signal signal = new LeaderFailed();
        try {
            backoff.awaitStart();
            long version = commitBatch(batch);
            signal = new Finished(version);
            backoff.recordCommit(version);
        } catch (RuntimeException e) {
            signal = signal instanceof Finished ? signal : new Failed(e);
        } finally {
            passLeadership();
            for (Request request : batch) {
                request.signal.add(request.staged ? signal : new Finished(NOT_COMBINED));
            }
        }
        return leader.signal.remove();
    }

    /** Removes the first waiting request if {@code filter} accepts it. */
    private @Nullable Request pollRequest(Predicate<Request> filter) {
        lock.lock();
        try {
            return !queue.isEmpty() && filter.test(queue.getFirst()) ? queue.removeFirst() : null;
        } finally {
            lock.unlock();
        }
    }

    private void passLeadership() {
        lock.lock();
        try {
            if (queue.isEmpty()) {
                freeLeaderCount++;
            } else {
                queue.removeFirst().signal.add(new Lead());
            }
        } finally {
            lock.unlock();
        }
    }

    private long commitBatch(List<Request> batch) {
        try (PinnedSnapshot pin = database.acquireSnapshot(batch.getFirst().minVersion, false)) {
            Workspace workspace = stageBatch(batch, batch.getFirst().changes, pin.getState());
            return workspace.hasChanges()
                    ? database.commitTransaction(workspace, (staged, newer) -> {
                        backoff.recordConflict();
                        return stageBatch(batch, staged, newer);
                    })
                    : pin.getState().getVersion();
        }
    }

    /** Returns the changes of {@code batch} on {@code state}, after extending it with the waiting requests that fit one inline commit. */
    private Workspace stageBatch(List<Request> batch, @Nullable Workspace earlierChanges, DatabaseState state) {
        Workspace workspace = earlierChanges == null ? null : tryRebase(earlierChanges, state);
        if (workspace == null) {
            workspace = Workspace.begin(state);
            for (Request request : batch) {
                workspace = runRequest(request, workspace);
            }
        }
        int rowCount = batch.stream().mapToInt(request -> request.rowCount).sum();
        while (true) {
            int capacity = Math.min(MAX_BATCH_ROW_COUNT - rowCount, workspace.estimateInlineCapacity(tableId));
            Request request = pollRequest(next -> next.rowCount <= capacity && next.minVersion <= state.getVersion());
            if (request == null) {
                return workspace;
            }
            batch.add(request);
            rowCount += request.rowCount;
            workspace = runRequest(request, workspace);
        }
    }

    private static @Nullable Workspace tryRebase(Workspace workspace, DatabaseState newer) {
        try {
            return workspace.rebase(newer);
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
            if (request.changes != null) {
                // Only the transaction knows whether it may run again after concurrent DDL.
                request.changes.checkPreconditions(workspace.getBase());
            }
            Workspace changed = workspace;
            for (WriteStatement statement : request.statements) {
                changed = statement.runStatement(changed);
            }
            WriteStatement last = request.statements.getLast();
            request.staged = last.isReported() || last.getOutcome().rowCount() > 0;
            return request.staged ? changed : workspace;
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError _) {
            request.staged = false;
            return workspace;
        }
    }
}
