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
import org.jspecify.annotations.Nullable;

/**
 * Combines one node's small implicit transactions on one table. Those that arrive while the allowed number of commits is
 * in flight run in sequence on one workspace and share the next commit. With one commit in flight they never conflict
 * with each other, and a hot key is not limited to one update per commit latency. The thread of the first waiting
 * transaction, the leader, does the work.
 */
final class WriteCombiner {
    /** Keeps a combined commit small enough to travel inline. */
    static final int MAX_BATCH_ROW_COUNT = 5000;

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
    private final ReentrantLock lock = new ReentrantLock();
    private final ArrayDeque<Request> queue = new ArrayDeque<>();
    private int freeLeaderCount;

    WriteCombiner(Database database, int maxCommitsInFlight) {
        this.database = database;
        this.freeLeaderCount = maxCommitsInFlight;
    }

    /** See {@link WriteCombiners#commitStatements}. {@code rowCount} bounds the rows that the statements change. */
    long commitStatements(List<WriteStatement> statements, @Nullable Workspace changes, int rowCount, long minVersion) {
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
        List<Request> batch = takeBatch(leader);
        Signal signal = new LeaderFailed();
        try {
            signal = new Finished(commitBatch(batch));
        } catch (RuntimeException e) {
            signal = new Failed(e);
        } finally {
            passLeadership();
            for (Request request : batch) {
                request.signal.add(request.staged ? signal : new Finished(NOT_COMBINED));
            }
        }
        return leader.signal.remove();
    }

    private List<Request> takeBatch(Request leader) {
        List<Request> batch = new ArrayList<>(List.of(leader));
        int rowCount = leader.rowCount;
        lock.lock();
        try {
            while (!queue.isEmpty() && rowCount + queue.getFirst().rowCount <= MAX_BATCH_ROW_COUNT) {
                batch.add(queue.removeFirst());
                rowCount += batch.getLast().rowCount;
            }
        } finally {
            lock.unlock();
        }
        return batch;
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
        long minVersion = 0;
        for (Request request : batch) {
            minVersion = Math.max(minVersion, request.minVersion);
        }
        try (PinnedSnapshot pin = database.acquireSnapshot(minVersion, false)) {
            Workspace changes = batch.size() == 1 ? batch.getFirst().changes : null;
            Workspace workspace = changes == null
                    ? runStatements(batch, pin.getState())
                    : rebaseBatch(batch, changes, pin.getState());
            if (!workspace.hasChanges()) {
                return pin.getState().getVersion();
            }
            return database.commitTransaction(workspace, (staged, newer) -> rebaseBatch(batch, staged, newer));
        }
    }

    private static Workspace rebaseBatch(List<Request> batch, Workspace workspace, DatabaseState newer) {
        try {
            return workspace.rebase(newer);
        } catch (WharfException e) {
            if (!WriteStatement.isConflict(e)) {
                throw e;
            }
            return runStatements(batch, newer);
        }
    }

    private static Workspace runStatements(List<Request> batch, DatabaseState state) {
        Workspace workspace = Workspace.begin(state);
        for (Request request : batch) {
            if (!request.staged) {
                continue;
            }
            try {
                Workspace changed = workspace;
                for (WriteStatement statement : request.statements) {
                    changed = statement.runStatement(changed);
                }
                WriteStatement last = request.statements.getLast();
                request.staged = last.isReported() || last.getOutcome().rowCount() > 0;
                workspace = request.staged ? changed : workspace;
            } catch (WharfException _) {
                request.staged = false;
            }
        }
        return workspace;
    }
}
