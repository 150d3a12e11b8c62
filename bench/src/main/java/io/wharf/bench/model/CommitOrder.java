package io.wharf.bench.model;

import io.wharf.bench.harness.Clock;
import io.wharf.bench.model.SnapshotSearch.Candidate;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The serial order of the commits, as far as it has been read from the server's past versions. It completes a {@link SnapshotSearch}
 * among any number of concurrent commits: a range of versions is bisected until all subsets of its commits can be tried. Thread-safe.
 */
final class CommitOrder {
    /**
     * The snapshots from {@code lowVersion} to {@code highVersion}. The former lacks all {@code members}, and the latter none.
     *
     * @param distance the time from the query's start or end to the nearest acknowledgement of a member
     */
    private record Interval(long lowVersion, long highVersion, List<Candidate> members, long distance) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(CommitOrder.class);
    private static final long BEFORE_FIRST_VERSION = -1;
    private static final long NO_VERSION = Long.MAX_VALUE;

    private final TableModel model;
    private final VersionReader reader;
    private final NavigableSet<Long> readVersions = new TreeSet<>();

    /** The lowest of {@code readVersions} that has each commit. */
    private final Map<Commit, Long> firstVersions = new HashMap<>();

    private long lastRangeTime = Long.MIN_VALUE;
    private boolean isRetained;

    CommitOrder(TableModel model, VersionReader reader) {
        this.model = model;
        this.reader = reader;
    }

    /** Keeps the past versions for a later search. After a failure, that search reports the versions that it lacks. */
    synchronized void retainVersions() {
        try {
            if (!isRetained) {
                isRetained = true;
                reader.retainVersions();
            }
        } catch (SQLException exception) {
            LOGGER.warn("past versions are not retained: {}", exception.getMessage());
        }
    }

    /**
     * Returns the {@code candidates} that a possible snapshot lacks, if their contributions add up to {@code excess}. Null means
     * that no version of the table has such a set.
     */
    synchronized @Nullable List<Candidate> findMissing(
            List<Candidate> candidates, long excess, Observation observation, Predicate<List<Candidate>> isPossible)
            throws SQLException {
        if (lastRangeTime <= observation.responseTime()) {
            readRange();
        }
        Queue<Interval> intervals = new PriorityQueue<>(Comparator.comparingLong(Interval::distance));
        // A commit that a version after the response lacks is not in the snapshot.
        List<Candidate> committed = candidates.stream()
                .filter(candidate -> getFirstVersion(candidate.commit()) != NO_VERSION)
                .toList();
        intervals.add(createInterval(BEFORE_FIRST_VERSION, readVersions.last(), committed, observation));
        boolean lacksVersions = false;
        while (!intervals.isEmpty()) {
            Interval interval = intervals.remove();
            List<Candidate> later = candidates.stream()
                    .filter(candidate -> getFirstVersion(candidate.commit()) > interval.highVersion())
                    .toList();
            long memberExcess = excess - sumContributions(later);
            List<Candidate> missing = findMissingMembers(interval.members(), memberExcess, later);
            if (missing != null && isPossible.test(missing)) {
                LOGGER.info(
                        "an answer is that of a version from {} to {}", interval.lowVersion(), interval.highVersion());
                return missing;
            }
            // Equal contributions can give an impossible set the sum of a possible one, so only a miss excludes the
            // interval.
            if (interval.highVersion() - interval.lowVersion() == 1
                    || (missing == null && interval.members().size() <= SubsetSums.MAX_VALUE_COUNT)) {
                continue;
            }
            if (interval.highVersion() == readVersions.first()) {
                lacksVersions = true;
            } else {
                long middle = selectMiddleVersion(interval);
                Map<Boolean, List<Candidate>> halves = interval.members().stream()
                        .collect(Collectors.partitioningBy(member -> getFirstVersion(member.commit()) <= middle));
                intervals.add(createInterval(
                        interval.lowVersion(), middle, halves.getOrDefault(true, List.of()), observation));
                intervals.add(createInterval(
                        middle, interval.highVersion(), halves.getOrDefault(false, List.of()), observation));
            }
        }
        if (lacksVersions) {
            throw new SQLException("the versions before " + readVersions.first() + " have been collected");
        }
        return null;
    }

    /** Returns {@code later} and the {@code members} that add up to {@code excess}. Of too many members, it tries only none and all. */
    private static @Nullable List<Candidate> findMissingMembers(
            List<Candidate> members, long excess, List<Candidate> later) {
        if (excess == 0) {
            return later;
        }
        if (excess == sumContributions(members)) {
            return Stream.concat(later.stream(), members.stream()).toList();
        }
        int mask = members.size() > SubsetSums.MAX_VALUE_COUNT
                ? SubsetSums.NOT_FOUND
                : SnapshotSearch.computeSubsetSums(members).findSubset(excess);
        return mask == SubsetSums.NOT_FOUND ? null : SnapshotSearch.listMissing(later, members, mask);
    }

    private static long sumContributions(List<Candidate> candidates) {
        return candidates.stream().mapToLong(Candidate::contribution).sum();
    }

    private static Interval createInterval(
            long lowVersion, long highVersion, List<Candidate> members, Observation observation) {
        long distance = members.stream()
                .mapToLong(member -> Math.min(member.acknowledgementTime(), observation.responseTime()))
                .map(time -> Math.min(Math.abs(time - observation.sendTime()), observation.responseTime() - time))
                .min()
                .orElse(0);
        return new Interval(lowVersion, highVersion, members, distance);
    }

    /** Prefers a version that has been read, because the server rebuilds each one from a checkpoint. */
    private long selectMiddleVersion(Interval interval) throws SQLException {
        long middle = (interval.lowVersion() + interval.highVersion()) / 2;
        long version = readVersions.subSet(interval.lowVersion(), false, interval.highVersion(), false).stream()
                .min(Comparator.comparingLong(other -> Math.abs(other - middle)))
                .orElse(middle);
        readVersion(version);
        return version;
    }

    private void readRange() throws SQLException {
        long startTime = Clock.getNanos();
        retainVersions();
        VersionReader.Range range = reader.readRange();
        if (readVersions.isEmpty()) {
            readVersion(range.oldestVersion());
        }
        readVersion(range.currentVersion());
        lastRangeTime = startTime;
    }

    /** Reads which of the commits between the two neighbors of {@code version} it has. */
    private void readVersion(long version) throws SQLException {
        if (readVersions.contains(version)) {
            return;
        }
        Long higherVersion = readVersions.higher(version);
        long nextVersion = higherVersion == null ? NO_VERSION : higherVersion;
        Map<Integer, Commit> commits = model.listCommitsByPosition();
        commits.values().removeIf(commit -> getFirstVersion(commit) != nextVersion);
        Set<Integer> positions = reader.listExistingRows(version, new ArrayList<>(commits.keySet()));
        commits.keySet().retainAll(positions);
        commits.values().forEach(commit -> firstVersions.put(commit, version));
        readVersions.add(version);
    }

    private long getFirstVersion(Commit commit) {
        return firstVersions.getOrDefault(commit, NO_VERSION);
    }
}
