package io.wharf.commit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.commit.log.CommitTime;
import io.wharf.commit.log.HistoryReader;
import io.wharf.commit.log.HistoryRetention;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.node.ClusterClock;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.replica.Replica;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** The past versions of one database, as one node reads them. Thread-safe. */
public final class DatabaseHistory {
    /** A rebuilt state holds its own copy of the unflushed rows, so few are kept. */
    private static final int MAX_CACHED_VERSION_COUNT = 2;

    private static final int MAX_REPORTED_VERSION_COUNT = 4;
    private static final Duration REPORTED_VERSION_EXPIRY = Duration.ofMinutes(10);

    /** Commit times may be twice the tolerance ahead of a clock that is itself within the tolerance. */
    private static final long MAX_CLOCK_DIFFERENCE_MICROS = 4 * ClusterClock.TOLERANCE_MICROS;

    /** {@code retention} is null if the database has no setting of its own. */
    public record Summary(@Nullable Duration retention, long oldestVersion) {}

    private final Database database;
    private final ManifestLog log;
    private final HistoryReader reader;
    private final ClusterClock clock;
    private final Cache<Long, LogHead> rebuiltVersions = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_VERSION_COUNT)
            .softValues()
            .build();
    /** These share most of their structure with the head, until their rows are flushed. */
    private final Cache<Long, LogHead> reportedVersions = Caffeine.newBuilder()
            .maximumSize(MAX_REPORTED_VERSION_COUNT)
            .expireAfterWrite(REPORTED_VERSION_EXPIRY)
            .softValues()
            .executor(Runnable::run)
            .build();

    private final ReentrantLock rebuildLock = new ReentrantLock();

    DatabaseHistory(Database database, CommitEnvironment environment) {
        this.database = database;
        this.clock = environment.clock();
        this.log = new ManifestLog(environment.store(), database.getId());
        this.reader = new HistoryReader(log, environment.tableStorage());
    }

    /** Sets how long past versions stay readable. With null, the collector's own retention applies. */
    public void setRetention(@Nullable Duration retention) {
        log.updateRoot(root -> root.withRetention(retention));
    }

    /** Returns the time by the cluster's clock, as commits record it. */
    public long readClockMicros() {
        return clock.readMicros();
    }

    public Summary readSummary() {
        HistoryRetention history = log.readRoot().history();
        return new Summary(
                history == null ? null : history.getDuration(),
                reader.findOldestVersion(confirmHead(), clock.readMicros(), clock.getUptime()));
    }

    /** Returns the version that was the newest at {@code epochMicros}, by the cluster's clock, or throws 72000 or 22023. */
    public long findVersion(long epochMicros) {
        CommitTime now = clock.readTime();
        long nowMicros = now.epochMicros();
        if (clock.isOutvoted() || now.uncertaintyAfterMicros() > MAX_CLOCK_DIFFERENCE_MICROS) {
            throw new WharfException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "the time of AS OF is ambiguous: this node's clock, and so now(), differs from the cluster's")
                    .withHint("Correct this node's clock, use another node, or use VERSION AS OF.");
        }
        if (epochMicros > nowMicros) {
            throw new WharfException(SqlState.INVALID_PARAMETER_VALUE, "the time of AS OF is in the future")
                    .withDetail(
                            "The cluster's time is %s.".formatted(Instant.EPOCH.plus(nowMicros, ChronoUnit.MICROS)));
        }
        LogHead head = confirmHead();
        if (Math.max(epochMicros, head.commitMicros()) - now.getEarliestMicros() > MAX_CLOCK_DIFFERENCE_MICROS) {
            throw new WharfException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "the time of AS OF is ambiguous: it, or the time of the last commit, is in the future by another node's clock")
                    .withHint("Correct the clocks of the compute and storage nodes, or use VERSION AS OF.");
        }
        return reader.findVersion(epochMicros, head, nowMicros, clock.getUptime());
    }

    /** Pins {@code version}. One that is outside the retention is error 72000, and one that does not exist yet 22023. */
    public PinnedSnapshot acquireSnapshot(long version) {
        LogHead head = confirmHead();
        if (version < 0 || version > head.getVersion()) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "version %d does not exist: the current version is %d".formatted(version, head.getVersion()));
        }
        reader.checkRetained(version, head, clock.readMicros(), clock.getUptime());
        LogHead pastHead = version == head.getVersion() ? head : rebuildVersion(version);
        Replica replica = database.openReplica();
        PinnedSnapshot snapshot = new PinnedSnapshot(replica, pastHead);
        try {
            // A collector raises the floor before it reads the pins, so it finds this pin or this check finds its
            // floor.
            replica.publishPins();
            reader.checkAboveFloor(version);
            return snapshot;
        } catch (RuntimeException e) {
            snapshot.close();
            throw e;
        }
    }

    /** Notes that a client has learned the version of {@code head}, and so may soon ask for it, or for the changes since. */
    public void recordReportedVersion(LogHead head) {
        reportedVersions.put(head.getVersion(), head);
    }

    private LogHead rebuildVersion(long version) {
        LogHead reported = reportedVersions.getIfPresent(version);
        LogHead cached = reported == null ? rebuiltVersions.getIfPresent(version) : reported;
        if (cached != null) {
            return cached;
        }
        rebuildLock.lock();
        try {
            return rebuiltVersions.get(version, reader::readVersion);
        } finally {
            rebuildLock.unlock();
        }
    }

    private LogHead confirmHead() {
        try (PinnedSnapshot snapshot = database.acquireSnapshot(0, true)) {
            return snapshot.getHead();
        }
    }
}
