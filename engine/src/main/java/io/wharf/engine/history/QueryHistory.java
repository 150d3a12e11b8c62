package io.wharf.engine.history;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.commit.node.ClusterClock;
import io.wharf.common.FatalErrors;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryPool;
import io.wharf.engine.access.Principal;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The durable history of the cluster's statements and logins, as one node writes and reads it. Thread-safe. */
public final class QueryHistory implements AutoCloseable {
    public static final long SLOW_STATEMENT_MICROS = 100_000;
    private static final Logger LOG = LoggerFactory.getLogger(QueryHistory.class);
    private static final Duration AUDIT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration STATEMENT_INTERVAL = Duration.ofSeconds(30);
    private static final int MAX_AUDIT_ENTRY_COUNT = 256;
    private static final int DELETED_KEY_COUNT = 1000;
    private static final int CONCURRENT_READ_COUNT = 16;
    private static final long MAX_ROW_COUNT = MemoryPool.HEAP.getHeapBytes() / 20_000;

    private final ObjectStore store;
    private final ClusterClock clock;
    private final SegmentWriter statements;
    /** Its segments are small, because they are rewritten often. */
    private final SegmentWriter audit;

    private final ReentrantLock flushLock = new ReentrantLock();
    /** One reader at a time bounds their heap. */
    private final ReentrantLock readLock = new ReentrantLock();

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("query-history").daemon().factory());

    public QueryHistory(ObjectStore store, ClusterClock clock, String nodeId, String groupName) {
        this.store = store;
        this.clock = clock;
        this.statements = new SegmentWriter(store, nodeId, groupName, Integer.MAX_VALUE);
        this.audit = new SegmentWriter(store, nodeId, groupName, MAX_AUDIT_ENTRY_COUNT);
    }

    /** Starts to store the entries, and to delete those that are older than {@code retention}. */
    public void startTasks(Duration retention) {
        timer.execute(() -> flushEntries(true));
        scheduleTask(() -> flushEntries(false), AUDIT_INTERVAL, AUDIT_INTERVAL);
        scheduleTask(() -> flushEntries(true), STATEMENT_INTERVAL, STATEMENT_INTERVAL);
        scheduleTask(() -> deleteExpiredSegments(retention), STATEMENT_INTERVAL, HistorySegment.MAX_DURATION);
    }

    private void scheduleTask(Runnable task, Duration delay, Duration interval) {
        var _ = timer.scheduleWithFixedDelay(
                FatalErrors.guardTask(() -> {
                    try {
                        task.run();
                    } catch (StoreUnavailableException | WharfException error) {
                        LOG.debug("cannot update the query history", error);
                    }
                }),
                delay.toMillis(),
                interval.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    public void addEntry(HistoryEntry.Key key, HistoryEntry.Usage usage) {
        (key.kind() == HistoryEntry.Kind.STATEMENT ? statements : audit).addEntry(key, usage);
    }

    /** Like {@link #reduceRows}, but returns all rows. Throws 54000 if they would not fit the heap. */
    public List<Map<String, Object>> listRows(Principal viewer, Duration window) {
        List<Map<String, Object>> rows = reduceRows(
                viewer, window, stream -> stream.limit(MAX_ROW_COUNT + 1).toList());
        if (rows.size() > MAX_ROW_COUNT) {
            throw new WharfException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the query history of %d hours has more than %d rows"
                                    .formatted(window.toHours(), MAX_ROW_COUNT))
                    .withHint("Lower query_history_hours, or use a node with a larger heap.");
        }
        return rows;
    }

    /** Streams the rows of {@code wharf_query_history} that ended within {@code window}, and whose role {@code viewer} acts as. */
    public <T> T reduceRows(Principal viewer, Duration window, Function<Stream<Map<String, Object>>, T> reduction) {
        flushEntries(true);
        Instant start = toInstant(clock.readTime().getEarliestMicros()).minus(window);
        long startMicros = ChronoUnit.MICROS.between(Instant.EPOCH, start);
        readLock.lock();
        try {
            return reduction.apply(store
                    .listAllObjects(
                            HistorySegment.KEY_PREFIX,
                            HistorySegment.formatKeyPrefix(start.minus(HistorySegment.MAX_DURATION)))
                    .stream()
                    .gather(Gatherers.mapConcurrent(
                            CONCURRENT_READ_COUNT, summary -> Map.entry(summary.key(), store.getObject(summary.key()))))
                    .flatMap(
                            object -> object
                                    .getValue()
                                    .map(stored -> HistorySegment.decodeSegment(object.getKey(), stored.content()))
                                    .stream())
                    .flatMap(segment -> segment.entries().stream()
                            .filter(entry -> entry.usage().endMicros() >= startMicros
                                    && viewer.actsAsRoleId(entry.key().roleId()))
                            .map(segment::describeEntry)));
        } finally {
            readLock.unlock();
        }
    }

    /** Deletes the segments that are older than {@code retention} by every clock that may be right. */
    public void deleteExpiredSegments(Duration retention) {
        deleteSegments(toInstant(clock.readTime().getEarliestMicros()).minus(retention));
    }

    private static Instant toInstant(long epochMicros) {
        return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
    }

    /** Deletes the segments that ended before {@code time}. */
    public void deleteSegments(Instant time) {
        String endKey = HistorySegment.formatKeyPrefix(time.minus(HistorySegment.MAX_DURATION));
        store.deleteObjects(store.listObjects(HistorySegment.KEY_PREFIX, "", DELETED_KEY_COUNT).objects().stream()
                .map(ObjectStore.ObjectSummary::key)
                .filter(key -> key.compareTo(endKey) < 0)
                .toList());
    }

    private void flushEntries(boolean includesStatements) {
        flushLock.lock();
        try {
            // A segment expires by the time in its key, which therefore must not be early.
            Instant now = toInstant(clock.readTime().getLatestMicros());
            long clockErrorMicros = clock.measureErrorMicros();
            audit.flushEntries(now, clockErrorMicros);
            if (includesStatements) {
                statements.flushEntries(now, clockErrorMicros);
            }
        } finally {
            flushLock.unlock();
        }
    }

    @Override
    public void close() {
        var _ = timer.submit(() -> flushEntries(true));
        timer.shutdown();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(timer, AUDIT_INTERVAL);
    }
}
