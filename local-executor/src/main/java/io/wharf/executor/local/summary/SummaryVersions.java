package io.wharf.executor.local.summary;

import com.google.common.collect.Iterables;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSnapshot;
import io.wharf.table.state.TableDifference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The versions of one summary, each for one snapshot. Immutable. */
record SummaryVersions(List<Version> recent, List<Version> distant, int generation) {
    static final SummaryVersions EMPTY = new SummaryVersions(List.of(), List.of(), 0);

    /** A version that differs from a snapshot by more rows is distant from it. */
    static final int MAX_NEAR_ROW_COUNT = 65_536;

    private static final int MAX_RECENT_COUNT = 32;
    private static final int MAX_DISTANT_COUNT = 3;

    /** Limits the recent versions beyond the newest two. */
    private static final long MAX_RECENT_BYTES = 4 << 20;

    static final long MAX_AGE_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long DISTANT_EXPIRY_NANOS = Duration.ofSeconds(10).toNanos();

    record Version(
            DatabaseSnapshot snapshot,
            BucketList buckets,
            @Nullable JoinCache joins,
            long sizeBytes,
            long creationNanos) {
        Version(DatabaseSnapshot snapshot, BucketList buckets, @Nullable JoinCache joins) {
            this(snapshot, buckets, joins, buckets.getSizeBytes(), System.nanoTime());
            buckets.finishEditing();
        }
    }

    /** A version, and an estimate of the rows by which its table differs from a snapshot's. */
    record Match(Version version, long rowCount) {}

    /** Returns the version from which that of {@code snapshot} is cheapest to derive, or null if there is none. */
    @Nullable
    Match findClosest(DatabaseSnapshot snapshot, long tableId) {
        if (recent.isEmpty()) {
            return null;
        }
        // An older version is preferred, because subtracting the newest rows often removes all known maxima.
        int index = recent.size() - 1;
        while (index > 0 && recent.get(index).snapshot().getVersion(tableId) > snapshot.getVersion(tableId)) {
            index--;
        }
        Match best = matchVersion(recent.get(index), snapshot, tableId);
        if (best.rowCount() > MAX_NEAR_ROW_COUNT) {
            for (Version version :
                    Iterables.concat(distant, recent.subList(index + 1, Math.min(index + 2, recent.size())))) {
                Match match = matchVersion(version, snapshot, tableId);
                best = match.rowCount() < best.rowCount() ? match : best;
            }
        }
        return best;
    }

    private static Match matchVersion(Version version, DatabaseSnapshot snapshot, long tableId) {
        TableSnapshot source = version.snapshot().getTable(tableId);
        TableSnapshot target = snapshot.getTable(tableId);
        return new Match(version, source.equals(target) ? 0 : TableDifference.estimateRowCount(source, target));
    }

    /** Returns whether {@code snapshot} is older than all recent versions. */
    boolean startsAfter(DatabaseSnapshot snapshot, long tableId) {
        return !recent.isEmpty() && recent.getFirst().snapshot().getVersion(tableId) > snapshot.getVersion(tableId);
    }

    /** Adds {@code version} in the order of snapshots, in place of one for the same snapshot. */
    SummaryVersions addRecent(Version version, long tableId) {
        List<Version> versions = new ArrayList<>(recent);
        versions.removeIf(other ->
                other.snapshot().getVersion(tableId) == version.snapshot().getVersion(tableId));
        versions.add(version);
        versions.sort(Comparator.comparingLong(other -> other.snapshot().getVersion(tableId)));
        // A backlog of queries with older snapshots needs the version that was created last.
        while (versions.size() > Math.clamp(MAX_RECENT_BYTES / version.sizeBytes(), 2, MAX_RECENT_COUNT)) {
            versions.remove(Collections.min(
                    versions.subList(0, versions.size() - 1), Comparator.comparingLong(Version::creationNanos)));
        }
        return new SummaryVersions(List.copyOf(versions), distant, generation);
    }

    /** Adds a version for an old snapshot, or for one with uncommitted rows. */
    SummaryVersions addDistant(Version version) {
        List<Version> versions = new ArrayList<>(distant);
        versions.removeIf(other -> other.snapshot().equals(version.snapshot()));
        versions.add(version);
        return new SummaryVersions(recent, selectLast(versions, MAX_DISTANT_COUNT), generation);
    }

    /** Replaces the recent versions, which lack the buckets that a large scan has computed for {@code versions}. */
    SummaryVersions startGeneration(List<Version> versions) {
        return new SummaryVersions(versions, distant, generation + 1);
    }

    SummaryVersions removeAll() {
        return new SummaryVersions(List.of(), List.of(), generation + 1);
    }

    /** Removes the expired distant versions, and the recent ones but the newest that were created before {@code minNanos}. */
    SummaryVersions removeOlder(long minNanos) {
        // The snapshot of a version that sweeps cannot advance is not pinned, and its files may soon be deleted.
        if (!recent.isEmpty() && minNanos - recent.getLast().creationNanos() > MAX_AGE_NANOS) {
            return removeAll();
        }
        int index = 0;
        while (index < recent.size() - 1 && recent.get(index).creationNanos() - minNanos < 0) {
            index++;
        }
        return new SummaryVersions(
                selectLast(recent, recent.size() - index),
                distant.stream()
                        .filter(version -> minNanos - version.creationNanos() < DISTANT_EXPIRY_NANOS)
                        .toList(),
                generation);
    }

    /** Counts the buckets that versions share once for each. */
    long getSizeBytes() {
        long sizeBytes = 0;
        JoinCache countedJoins = null;
        for (Version version : Iterables.concat(recent, distant)) {
            sizeBytes += version.sizeBytes();
            if (version.joins() != null && !version.joins().equals(countedJoins)) {
                countedJoins = version.joins();
                sizeBytes += countedJoins.getSizeBytes();
            }
        }
        return sizeBytes;
    }

    private static List<Version> selectLast(List<Version> versions, int count) {
        return List.copyOf(versions.subList(Math.max(0, versions.size() - count), versions.size()));
    }
}
