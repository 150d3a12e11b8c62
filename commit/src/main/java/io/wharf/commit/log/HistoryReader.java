package io.wharf.commit.log;

import io.wharf.commit.proto.ClockStep;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import io.wharf.table.TableStorage;
import io.wharf.table.checkpoint.TableImages;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.UploadScope;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Finds and rebuilds past versions of one database from its checkpoints and log entries. The floor is the version of a
 * checkpoint, so every version from the floor on can be rebuilt. Anything earlier is error 72000.
 */
public final class HistoryReader {
    private static final int MAX_CONCURRENT_READS = 32;
    private static final int LISTING_PAGE_SIZE = 1000;
    /** Checkpoints are normally closer than this many versions, so the first listing starts that far back. */
    private static final int CHECKPOINT_SEARCH_DISTANCE = 2000;

    private final ManifestLog log;
    private final TableStorage tableStorage;

    public HistoryReader(ManifestLog log, TableStorage tableStorage) {
        this.log = log;
        this.tableStorage = tableStorage;
    }

    /** Returns the last version up to {@code head} that was committed at or before {@code epochMicros}. */
    public long findVersion(long epochMicros, LogHead head, long nowMicros, Duration uptime) {
        LogRoot root = log.readRoot();
        boolean isBeforeCutoff = epochMicros < getCutoffMicros(root, nowMicros);
        if (isBeforeCutoff && hasCutoff(root, uptime)) {
            throw createExpiredError("the requested time");
        }
        OptionalLong version = searchVersion(epochMicros, head, root, findFirstCandidate(epochMicros, head, nowMicros));
        if (version.isEmpty() || (isBeforeCutoff && version.getAsLong() == 0)) {
            throw createExpiredError("the requested time");
        }
        // True times rise along the log, so the two entries around the time decide whether the version is certain.
        if (version.getAsLong() > 0) {
            checkUnambiguous(
                    epochMicros,
                    findCommitTime(version.getAsLong(), head, log.readRoot())
                            .orElseThrow(() -> createExpiredError("the requested time")));
        }
        checkUnambiguous(epochMicros, readNextCommitTime(version.getAsLong(), head));
        return version.getAsLong();
    }

    /** Returns the first version that {@link #checkRetained} accepts. */
    public long findOldestVersion(LogHead head, long nowMicros, Duration uptime) {
        LogRoot root = log.readRoot();
        return !hasCutoff(root, uptime)
                ? root.floorVersion()
                : searchVersion(getCutoffMicros(root, nowMicros), head, root, 0).orElse(root.floorVersion());
    }

    /** Throws 72000 unless {@code version}, which is at most that of {@code head}, was the newest one within the retention. */
    public void checkRetained(long version, LogHead head, long nowMicros, Duration uptime) {
        if (version == head.getVersion()) {
            return;
        }
        LogRoot root = log.readRoot();
        if (version < root.floorVersion()
                || (hasCutoff(root, uptime)
                        && readNextCommitTime(version, head).epochMicros() <= getCutoffMicros(root, nowMicros))) {
            throw createExpiredError("version " + version);
        }
    }

    /** Throws 72000 if a collector may delete the files of {@code version}. */
    public void checkAboveFloor(long version) {
        if (log.readRoot().mayHaveTrimmed(version + 1)) {
            throw createExpiredError("version " + version);
        }
    }

    /** Returns the state of a table that {@code image} holds. {@code scope} is any of this database. */
    public static DatabaseState readImage(UploadScope scope, ObjectReference image) {
        try (PastVersionBudget budget = new PastVersionBudget()) {
            return TableImages.readImage(scope, image, budget);
        }
    }

    /** Returns {@code image} and all objects that it refers to. */
    public static List<ObjectReference> listImageObjects(UploadScope scope, ObjectReference image) {
        try (PastVersionBudget budget = new PastVersionBudget()) {
            return TableImages.listObjects(scope, image, budget);
        }
    }

    /** Rebuilds the durable {@code version} from the nearest checkpoint. */
    public LogHead readVersion(long version) {
        for (String key : listCheckpointKeys(version)) {
            Optional<LogHead> base = findCheckpoint(key);
            if (base.isPresent()) {
                return replayEntries(base.get(), version);
            }
        }
        return replayEntries(new LogFollower(log, tableStorage).getHead(), version);
    }

    /**
     * Returns a version from which the log passes {@code epochMicros} only once. Where the time went backwards across it,
     * the earlier times are known to be wrong only while they are still in the future.
     */
    private static long findFirstCandidate(long epochMicros, LogHead head, long nowMicros) {
        long firstVersion = 0;
        for (ClockStep step : head.clockSteps()) {
            if (step.getToMicros() <= epochMicros && epochMicros < step.getFromMicros()) {
                if (step.getFromMicros() <= nowMicros) {
                    throw new WharfException(
                                    SqlState.INVALID_PARAMETER_VALUE,
                                    "the time of AS OF is ambiguous: at version %d, the cluster's clock went back from %s to %s"
                                            .formatted(
                                                    step.getVersion(),
                                                    Instant.EPOCH.plus(step.getFromMicros(), ChronoUnit.MICROS),
                                                    Instant.EPOCH.plus(step.getToMicros(), ChronoUnit.MICROS)))
                            .withHint("Use a time outside that range, or VERSION AS OF.");
                }
                firstVersion = step.getVersion();
            }
        }
        return firstVersion;
    }

    private OptionalLong searchVersion(long epochMicros, LogHead head, LogRoot root, long firstVersion) {
        if (epochMicros >= head.commitMicros()) {
            return head.commitMicros() == 0 ? OptionalLong.empty() : OptionalLong.of(head.getVersion());
        }
        long low = Math.max(firstVersion, root.floorVersion());
        long high = head.getVersion();
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (readNextCommitTime(middle, head).epochMicros() <= epochMicros) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        if (log.readRoot().floorVersion() != root.floorVersion()) {
            return searchVersion(epochMicros, head, log.readRoot(), firstVersion);
        }
        return low == 0
                        || findCommitTime(low, head, root)
                                .filter(time -> time.epochMicros() <= epochMicros)
                                .isPresent()
                ? OptionalLong.of(low)
                : OptionalLong.empty();
    }

    private static void checkUnambiguous(long epochMicros, CommitTime time) {
        if (time.getEarliestMicros() <= epochMicros && epochMicros < time.getLatestMicros()) {
            throw new WharfException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "the time of AS OF is ambiguous: the cluster's clocks disagreed at a commit, which was between %s and %s"
                                    .formatted(
                                            Instant.EPOCH.plus(time.getEarliestMicros(), ChronoUnit.MICROS),
                                            Instant.EPOCH.plus(time.getLatestMicros(), ChronoUnit.MICROS)))
                    .withHint("Use a time outside that range, or VERSION AS OF.");
        }
    }

    /** Returns empty if {@code version} is trimmed, or was written by a release that recorded no commit times. */
    private Optional<CommitTime> findCommitTime(long version, LogHead head, LogRoot root) {
        Optional<CommitTime> time = version == head.getVersion()
                ? Optional.of(new CommitTime(head.commitMicros(), 0, head.uncertaintyAfterMicros()))
                : version > root.floorVersion()
                        ? log.readEntry(version).map(CommitTime::fromEntry)
                        : listCheckpointKeys(version).stream()
                                .findFirst()
                                .flatMap(key -> Checkpoints.findCommitTime(log, key));
        return time.filter(found -> found.epochMicros() != 0);
    }

    /**
     * Returns the time of the first entry after {@code version} that may change the state: 0 if it is trimmed or has no time, and
     * {@link Long#MAX_VALUE} if there is none.
     */
    private CommitTime readNextCommitTime(long version, LogHead head) {
        for (long next = version + 1; next <= head.getVersion(); next++) {
            Optional<StoredEntry> entry = log.readEntry(next);
            if (entry.isEmpty()
                    || !(entry.get().isFence() || entry.get().entry().getPlaceholder())) {
                return entry.map(CommitTime::fromEntry).orElse(new CommitTime(0, 0, 0));
            }
        }
        return new CommitTime(Long.MAX_VALUE, 0, 0);
    }

    /** Returns the keys of the checkpoints from the floor up to {@code version}, newest first. Distant ones may be omitted. */
    private List<String> listCheckpointKeys(long version) {
        long floorVersion = log.readRoot().floorVersion();
        long nearVersion = Math.max(floorVersion, version - CHECKPOINT_SEARCH_DISTANCE);
        List<String> keys = listCheckpointKeys(nearVersion, version);
        return keys.size() > 1 || nearVersion == floorVersion ? keys : listCheckpointKeys(floorVersion, version);
    }

    /** Returns the keys of the checkpoint manifests with versions in the closed range, newest first. */
    public List<String> listCheckpointKeys(long firstVersion, long lastVersion) {
        String prefix = log.getCheckpointPrefix();
        String endKey = prefix + ManifestLog.formatVersion(lastVersion + 1);
        List<String> keys = new ArrayList<>();
        for (String position = prefix + ManifestLog.formatVersion(firstVersion); position.compareTo(endKey) < 0; ) {
            ObjectStore.ObjectPage page = log.getStore().listObjects(prefix, position, LISTING_PAGE_SIZE);
            page.objects().stream()
                    .map(ObjectStore.ObjectSummary::key)
                    .filter(key -> key.compareTo(endKey) < 0 && key.endsWith(Checkpoints.MANIFEST_SUFFIX))
                    .forEach(keys::add);
            position = page.truncated() ? page.objects().getLast().key() : endKey;
        }
        return keys.reversed();
    }

    /** A checkpoint that the root never named has the right content, but the collector may have deleted parts of it. */
    private Optional<LogHead> findCheckpoint(String key) {
        try {
            return Checkpoints.findCheckpoint(log, key, tableStorage);
        } catch (WharfException e) {
            if (e.getSqlState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private LogHead replayEntries(LogHead base, long version) {
        try (PastVersionBudget budget = new PastVersionBudget()) {
            return replayEntries(base, version, budget);
        }
    }

    /** The hash chain rejects a slot that was trimmed and refilled by another epoch, and the floor any other. */
    private LogHead replayEntries(LogHead base, long version, PastVersionBudget budget) {
        LogHead head = base;
        while (head.getVersion() < version) {
            List<StoredEntry> entries = log.readEntries(
                    head.getVersion() + 1, (int) Math.min(MAX_CONCURRENT_READS, version - head.getVersion()));
            if (log.readRoot().mayHaveTrimmed(head.getVersion() + 1)) {
                throw createExpiredError("version " + version);
            }
            if (entries.isEmpty()) {
                throw new WharfException(
                        SqlState.DATA_CORRUPTED, log.getEntryKey(head.getVersion() + 1) + " is missing");
            }
            for (StoredEntry entry : entries) {
                head = head.applyEntry(entry, log, budget::chargeState);
            }
        }
        return head;
    }

    /** The wall clock also counts downtime, so it applies only if this node's {@code uptime} covers the whole retention. */
    private static boolean hasCutoff(LogRoot root, Duration uptime) {
        return root.history() != null && uptime.toSeconds() >= root.history().seconds();
    }

    private static long getCutoffMicros(LogRoot root, long nowMicros) {
        return root.history() == null
                ? Long.MIN_VALUE
                : nowMicros - TimeUnit.SECONDS.toMicros(root.history().seconds());
    }

    private static WharfException createExpiredError(String subject) {
        return new WharfException(
                        SqlState.SNAPSHOT_TOO_OLD, "snapshot too old: " + subject + " is outside the history retention")
                .withHint(
                        "wharf_history shows the oldest version. ALTER DATABASE ... SET history_retention keeps more.");
    }
}
