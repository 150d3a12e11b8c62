package io.wharf.executor.general;

import io.wharf.common.Cancellation;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.admission.AdmissionQueue;
import io.wharf.data.SqlType;
import io.wharf.data.vector.BatchQueue;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.worker.PrintedQuery;
import io.wharf.executor.worker.WorkerConnection;
import io.wharf.executor.worker.WorkerLostException;
import io.wharf.executor.worker.WorkerMessage;
import io.wharf.table.DataFileCache;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The result of a query in one lane. It holds a permit only while DuckDB computes the next batches, so a client that
 * reads slowly, or not at all, delays nobody. A small result releases its connection before the client reads it.
 */
final class ResultStream implements RowStream {
    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private final Lane lane;
    private final AdmissionQueue admission;
    private final DataFileCache fileCache;
    private final Cancellation cancellation;
    private final long startNanos = System.nanoTime();
    private final BatchQueue buffer = new BatchQueue(List.of());
    private final ReentrantLock lock = new ReentrantLock();
    /** Undoes what {@link #startQuery} has acquired, last first. */
    private final ArrayDeque<Runnable> releaseActions = new ArrayDeque<>();

    /** Sends a request for rows to the worker. Null unless the query is running. */
    private @Nullable Function<WorkerMessage, WorkerMessage.Rows> source;

    private @Nullable WorkerConnection connection;
    private @Nullable WharfException abortReason;
    private boolean timedOut;
    private volatile long deadlineNanos = NO_DEADLINE;
    private volatile BooleanSupplier hasSideEffects = () -> false;
    private boolean allowsFetches = true;
    private boolean fetchRefused;
    private long lastReadNanos;

    ResultStream(Lane lane, AdmissionQueue admission, DataFileCache fileCache, Cancellation cancellation) {
        this.fileCache = fileCache;
        this.lane = lane;
        this.admission = admission;
        this.cancellation = cancellation;
    }

    /**
     * Starts the query that {@code printer} returns and reads its first batches. A failure closes the stream.
     *
     * @param timeout how long this may take, not counting the wait for a permit or for the worker's start; null for no limit.
     *     It no longer applies after a side effect, which a restart would repeat
     */
    void startQuery(
            Function<QueryResources, String> printer,
            List<SqlType> types,
            boolean orderPreserved,
            @Nullable Duration timeout) {
        Supplier<WorkerMessage> prepareRequest = () -> {
            QueryResources resources = new QueryResources(lane, fileCache, this::admitFetch);
            releaseActions.push(resources::close);
            hasSideEffects = resources::hasSideEffects;
            // The printer reads the partial rows of the scanned tables, to measure them.
            PrintedQuery query = resources.createQuery(
                    CancellationPoints.runCancellable(cancellation::throwIfCancelled, () -> printer.apply(resources)),
                    types);
            WorkerConnection acquired = lane.acquireConnection(this, cancellation);
            deadlineNanos = timeout == null ? NO_DEADLINE : System.nanoTime() + timeout.toNanos();
            setConnection(acquired);
            releaseActions.push(() -> {
                setConnection(null);
                lane.releaseConnection(this, acquired);
            });
            releaseActions.push(cancellation.addListener(this::interruptIfDue)::close);
            source = request -> resources.onlySleeps()
                    ? acquired.requestRows(request, resources)
                    : acquired.requestChargedRows(request, resources);
            return new WorkerMessage.StartQuery(query, orderPreserved);
        };
        lane.runWithRerun(cancellation, () -> fillBuffer(false, prepareRequest));
        if (!allowFetches()) {
            close();
            throw new WharfException(SqlState.QUERY_CANCELED, "a read of the query was refused");
        }
        if (clearDeadline() && source != null) {
            close();
            throw new WharfException(SqlState.QUERY_CANCELED, "the query exceeded the timeout " + timeout);
        }
    }

    long getStartNanos() {
        return startNanos;
    }

    Cancellation getCancellation() {
        return cancellation;
    }

    /** Makes {@link #startQuery} fail if it needs a block that is not cached. */
    synchronized void forbidFetches() {
        allowsFetches = false;
    }

    synchronized boolean isFetchRefused() {
        return fetchRefused;
    }

    private synchronized boolean admitFetch() {
        fetchRefused |= !allowsFetches;
        return allowsFetches;
    }

    /** Returns false if a fetch was already refused, perhaps one that DuckDB started after the first rows. */
    private synchronized boolean allowFetches() {
        allowsFetches = true;
        return !fetchRefused;
    }

    /** Returns whether {@link #startQuery} was interrupted for exceeding its timeout. */
    synchronized boolean isTimedOut() {
        return timedOut;
    }

    /** Closes the connection, which interrupts DuckDB, if the query is cancelled or past its deadline. */
    synchronized void interruptIfDue() {
        if (connection != null) {
            timedOut |= deadlineNanos != NO_DEADLINE
                    && System.nanoTime() - deadlineNanos > 0
                    && !hasSideEffects.getAsBoolean();
            if (timedOut || cancellation.isCancelled()) {
                connection.close();
            }
        }
    }

    @Override
    public @Nullable RowBatch readBatch() {
        cancellation.throwIfCancelled();
        lock.lock();
        try {
            if (abortReason != null) {
                throw abortReason;
            }
            if (buffer.getBatchCount() == 0 && source != null) {
                fillBuffer(true, WorkerMessage.FetchRows::new);
            }
            lastReadNanos = System.nanoTime();
            return buffer.readBatch();
        } catch (WorkerLostException loss) {
            abortReason = loss.getError();
            throw abortReason;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public long getBufferedBytes() {
        lock.lock();
        try {
            return buffer.getBufferedBytes();
        } finally {
            lock.unlock();
        }
    }

    /** Frees the query's resources, and fails its next read, if the client has not read for {@code timeout}. */
    boolean abortIfStalled(Duration timeout, Duration retryAfter) {
        if (!lock.tryLock()) {
            return false;
        }
        try {
            if (source == null || System.nanoTime() - lastReadNanos < timeout.toNanos()) {
                return false;
            }
            abortReason = WharfException.createOverloaded(
                    "this compute group is overloaded, and the result was not read for " + timeout.toMillis() + " ms",
                    retryAfter);
            close();
            return true;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void close() {
        lock.lock();
        try {
            buffer.close();
            releaseQuery();
        } finally {
            lock.unlock();
        }
    }

    private void fillBuffer(boolean isAdmitted, Supplier<WorkerMessage> prepareRequest) {
        // The JVM interrupts a thread that reads a column while it is unmapped, and that status would close the socket.
        Thread.interrupted();
        lock.lock();
        try {
            Runnable fetchRows = () -> {
                WorkerMessage request = prepareRequest.get();
                WorkerMessage.Rows rows = Objects.requireNonNull(source).apply(request);
                rows.batches().forEach(buffer::addBatch);
                if (rows.isLast()) {
                    releaseQuery();
                }
            };
            lane.runWithinQuota(
                    isAdmitted, cancellation, () -> admission.runWithPermit(isAdmitted, cancellation, fetchRows));
            lastReadNanos = System.nanoTime();
        } catch (RuntimeException | Error failure) {
            close();
            cancellation.throwIfCancelled();
            throw failure;
        } finally {
            lock.unlock();
        }
    }

    private void releaseQuery() {
        source = null;
        while (!releaseActions.isEmpty()) {
            releaseActions.pop().run();
        }
    }

    /** The monitor keeps a late interrupt from reaching the next user of the pooled connection. */
    private synchronized void setConnection(@Nullable WorkerConnection connection) {
        this.connection = connection;
    }

    /** Returns whether the deadline has caused an interrupt. */
    private synchronized boolean clearDeadline() {
        deadlineNanos = NO_DEADLINE;
        return timedOut;
    }
}
