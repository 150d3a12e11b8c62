package io.wharf.engine.write;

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

/**
 * Serializes one node's autocommit point writes to one table, so that they never conflict with each other. The
 * statements that arrive while a commit is in flight run in sequence on one workspace and share the next commit, so a
 * hot key is not limited to one update per commit latency. The thread of the first waiting statement does the work.
 */
public final class WriteCombiner {
    /** Keeps a combined commit small enough to travel inline. */
    static final int MAX_BATCH_ROW_COUNT = 5000;

    /** What {@link #commitStatement} returns for a statement that was not applied. */
    public static final long NOT_COMBINED = -1;

    /** A statement leaves the queue after this time, so that it is not queued silently behind a stalled owner. */
    private static final Duration MAX_QUEUE_DURATION = Duration.ofSeconds(1);

    private sealed interface Signal {}

    private record Lead() implements Signal {}

    private record Finished(long version) implements Signal {}

    private record Failed(RuntimeException exception) implements Signal {}

    private static final class Request {
        final WriteStatement statement;
        final long minVersion;
        final BlockingQueue<Signal> signal = new ArrayBlockingQueue<>(1);
        boolean staged;

        Request(WriteStatement statement, long minVersion) {
            this.statement = statement;
            this.minVersion = minVersion;
        }
    }

    private final Database database;
    private final ReentrantLock lock = new ReentrantLock();
    private final ArrayDeque<Request> queue = new ArrayDeque<>();
    private boolean hasLeader;

    public WriteCombiner(Database database) {
        this.database = database;
    }

    /**
     * Runs and commits {@code statement} on a snapshot at or after {@code minVersion}.
     *
     * @return the commit's version, or {@link #NOT_COMBINED} if the statement waited too long, failed or changed no
     *     row. Such an outcome may rest on a stale snapshot or on uncommitted rows, so the caller runs it on its own
     */
    public long commitStatement(WriteStatement statement, long minVersion) {
        Request request = new Request(statement, minVersion);
        Signal signal = enqueueRequest(request) ? awaitSignal(request) : new Lead();
        if (signal instanceof Lead) {
            signal = leadBatch(request);
        }
        if (signal instanceof Failed(RuntimeException exception)) {
            throw exception;
        }
        return ((Finished) signal).version();
    }

    /** Returns false, and makes the caller the leader, if there is no leader. */
    private boolean enqueueRequest(Request request) {
        lock.lock();
        try {
            if (hasLeader) {
                return queue.add(request);
            }
            hasLeader = true;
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
        Signal signal = new Failed(new WharfException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN, "the thread that committed this statement failed"));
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
        int rowCount = getRowCount(leader);
        lock.lock();
        try {
            while (!queue.isEmpty() && rowCount + getRowCount(queue.getFirst()) <= MAX_BATCH_ROW_COUNT) {
                batch.add(queue.removeFirst());
                rowCount += getRowCount(batch.getLast());
            }
        } finally {
            lock.unlock();
        }
        return batch;
    }

    private static int getRowCount(Request request) {
        return request.statement.getPlan().getQueries().findPointWriteRowCount().orElse(MAX_BATCH_ROW_COUNT);
    }

    private void passLeadership() {
        lock.lock();
        try {
            hasLeader = !queue.isEmpty();
            if (hasLeader) {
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
            request.staged = true;
        }
        try (PinnedSnapshot pin = database.acquireSnapshot(minVersion, false)) {
            Workspace workspace = runStatements(batch, pin.getState());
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
                Workspace changed = request.statement.runStatement(workspace);
                request.staged = request.statement.getOutcome().rowCount() > 0;
                workspace = request.staged ? changed : workspace;
            } catch (WharfException _) {
                request.staged = false;
            }
        }
        return workspace;
    }
}
