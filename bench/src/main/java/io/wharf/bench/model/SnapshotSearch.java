package io.wharf.bench.model;

import com.google.common.base.Suppliers;
import io.wharf.bench.harness.Clock;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the set of commits that explains an answer. The fingerprint of a right answer is the sum of the contributions of
 * the commits in its snapshot. That set must be possible in a serial order: it holds only commits that were sent before
 * the response, and with each commit, all that were acknowledged before that one was sent.
 */
public final class SnapshotSearch {
    /** How many sets a search tries. Every mode accepts only sets that are possible. */
    enum Mode {
        /** The sets that differ little from a prefix of the order of acknowledgement. */
        QUICK,
        /** Every possible set, as far as at most {@link SubsetSums#MAX_VALUE_COUNT} commits were in flight together. */
        EXHAUSTIVE,
        /** Like {@link #EXHAUSTIVE}, but it reads the order of more concurrent commits from the server, which is slow. */
        EXACT
    }

    /**
     * The sets that hold a prefix of the sorted candidates, any of the next {@code width} commits, and at most one of
     * the {@code outlierCount} commits after those.
     */
    private record Neighborhood(int width, int outlierCount) {}

    private static final Comparator<Candidate> ACKNOWLEDGEMENT_ORDER =
            Comparator.comparingLong(Candidate::acknowledgementTime).thenComparingLong(Candidate::sendTime);
    private static final Comparator<Candidate> VISIBILITY_ORDER =
            Comparator.comparingLong(Candidate::firstSeenTime).thenComparing(ACKNOWLEDGEMENT_ORDER);

    private static final String NO_SNAPSHOT = "no snapshot that is recent enough has this answer";
    private static final int FIRST_SEARCH_DEPTH = 128;
    private static final int SEARCH_DEPTH_FACTOR = 8;

    private static final Neighborhood NARROW_NEIGHBORHOOD = new Neighborhood(8, 32);
    private static final List<Neighborhood> WIDE_NEIGHBORHOODS = List.of(
            new Neighborhood(8, 256), new Neighborhood(16, 128), new Neighborhood(SubsetSums.MAX_VALUE_COUNT, 0));

    record Candidate(Commit commit, long sendTime, long acknowledgementTime, long firstSeenTime, long contribution) {}

    /** The outcome of a search. {@code visible} tells which commits the answer is known to include. */
    public record Result(Verdict verdict, Predicate<Commit> visible) {}

    private final Observation observation;
    private final List<Candidate> candidates = new ArrayList<>();
    private final @Nullable CommitOrder commitOrder;
    private final Map<Commit, Long> partialSums = new LinkedHashMap<>();
    private long certainSum;

    SnapshotSearch(Observation observation, @Nullable CommitOrder commitOrder) {
        this.observation = observation;
        this.commitOrder = commitOrder;
    }

    /** Adds what {@code commit} adds to the fingerprint; null stands for the rows that were loaded before the run. */
    void addContribution(@Nullable Commit commit, long contribution) {
        if (commit == null || isCertain(commit)) {
            certainSum += contribution;
        } else if (contribution != 0 && commit.getSendTime() <= observation.responseTime()) {
            candidates.add(new Candidate(
                    commit,
                    commit.getSendTime(),
                    commit.getAcknowledgementTime(),
                    commit.getFirstSeenTime(),
                    contribution));
        }
    }

    /** Like {@link #addContribution}, but it may be called several times for one commit. */
    public void addPartialContribution(@Nullable Commit commit, long contribution) {
        if (commit == null || isCertain(commit)) {
            certainSum += contribution;
        } else if (contribution != 0 && commit.getSendTime() <= observation.responseTime()) {
            partialSums.merge(commit, contribution, Long::sum);
        }
    }

    Result findSnapshot(long fingerprint, Mode mode) {
        partialSums.forEach(this::addContribution);
        long excess = certainSum - fingerprint;
        for (Candidate candidate : candidates) {
            excess += candidate.contribution();
        }
        // Commits are mostly acknowledged in their serial order, so a prefix of that order usually explains the answer.
        candidates.sort(ACKNOWLEDGEMENT_ORDER);
        List<Candidate> missing =
                searchNearPrefixes(mode == Mode.QUICK ? FIRST_SEARCH_DEPTH : candidates.size(), excess);
        if (missing != null) {
            return createResult(missing);
        }
        if (mode == Mode.QUICK) {
            return createFailure("the quick search found no snapshot");
        }
        // An overloaded server acknowledges out of order. Answers that depend on few commits then reveal the serial
        // order.
        candidates.sort(VISIBILITY_ORDER);
        missing = searchNearPrefixes(candidates.size(), excess);
        for (Comparator<Candidate> order : List.of(ACKNOWLEDGEMENT_ORDER, VISIBILITY_ORDER)) {
            if (missing == null) {
                candidates.sort(order);
                missing = searchWideNeighborhoods(excess);
            }
        }
        return missing == null ? searchAllSets(excess, mode) : createResult(missing);
    }

    private @Nullable List<Candidate> searchNearPrefixes(int depth, long excess) {
        int prefixEnd = candidates.size();
        long prefixExcess = excess;
        while (prefixExcess != 0 && prefixEnd > 0) {
            prefixExcess -= candidates.get(--prefixEnd).contribution();
        }
        List<Candidate> missing = candidates.subList(prefixEnd, candidates.size());
        return prefixExcess == 0 && isPossible(Set.copyOf(missing))
                ? missing
                : searchNearQuery(NARROW_NEIGHBORHOOD, depth, excess);
    }

    /** Every neighborhood covers the most probable snapshots before any covers the others. */
    private @Nullable List<Candidate> searchWideNeighborhoods(long excess) {
        for (int depth = FIRST_SEARCH_DEPTH; ; depth *= SEARCH_DEPTH_FACTOR) {
            for (Neighborhood neighborhood : WIDE_NEIGHBORHOODS) {
                List<Candidate> missing = searchNearQuery(neighborhood, depth, excess);
                if (missing != null) {
                    return missing;
                }
            }
            if (depth >= candidates.size()) {
                return null;
            }
        }
    }

    /** Searches within {@code depth} commits of the query's response and of its send time, where most snapshots end. */
    private @Nullable List<Candidate> searchNearQuery(Neighborhood neighborhood, int depth, long excess) {
        int minEnd = Math.max(0, candidates.size() - depth);
        List<Candidate> missing = searchNeighborhood(neighborhood, minEnd, candidates.size(), excess);
        if (missing != null) {
            return missing;
        }
        int sendIndex = (int) candidates.stream()
                .filter(candidate -> candidate.acknowledgementTime() <= observation.sendTime())
                .count();
        return searchNeighborhood(
                neighborhood, Math.max(0, sendIndex - depth), Math.min(minEnd, sendIndex + depth), excess);
    }

    /** Returns the commits that a possible snapshot lacks, if their contributions add up to {@code excess}. */
    private @Nullable List<Candidate> searchNeighborhood(
            Neighborhood neighborhood, int minEnd, int maxEnd, long excess) {
        int stride = neighborhood.width() / 4;
        for (int end = candidates.size();
                end > minEnd;
                excess -= candidates.get(--end).contribution()) {
            if (end > maxEnd || (candidates.size() - end) % stride != 0) {
                continue;
            }
            List<Candidate> window = candidates.subList(Math.max(0, end - neighborhood.width()), end);
            List<Candidate> suffix = candidates.subList(end, candidates.size());
            SubsetSums sums = computeSubsetSums(window);
            for (int outlier = -1; outlier < Math.min(suffix.size(), neighborhood.outlierCount()); outlier++) {
                int mask = sums.findSubset(
                        outlier < 0 ? excess : excess + suffix.get(outlier).contribution());
                if (mask != SubsetSums.NOT_FOUND) {
                    List<Candidate> missing = listMissing(suffix, window, mask);
                    if (outlier >= 0) {
                        missing.remove(outlier);
                    }
                    if (isPossible(Set.copyOf(missing))) {
                        return missing;
                    }
                }
            }
        }
        return null;
    }

    private boolean isPossible(Set<Candidate> missing) {
        long firstAcknowledgementTime =
                missing.stream().mapToLong(Candidate::acknowledgementTime).min().orElse(Clock.NEVER);
        return candidates.stream()
                .allMatch(candidate -> candidate.sendTime() <= firstAcknowledgementTime || missing.contains(candidate));
    }

    private Result searchAllSets(long totalExcess, Mode mode) {
        long excess = totalExcess;
        candidates.sort(Comparator.comparingLong(Candidate::sendTime));
        int maxConcurrentCount = 0;
        // Each iteration assumes that the candidate before visibleEnd is the last-sent commit of the snapshot.
        for (int visibleEnd = candidates.size(); visibleEnd > 0; visibleEnd--) {
            List<Candidate> concurrent = excess == 0 ? List.of() : listConcurrent(visibleEnd - 1);
            maxConcurrentCount = Math.max(maxConcurrentCount, concurrent.size());
            // Of too many concurrent commits, those that were sent first are assumed to be visible.
            concurrent =
                    concurrent.subList(Math.max(0, concurrent.size() - SubsetSums.MAX_VALUE_COUNT), concurrent.size());
            int mask = computeSubsetSums(concurrent).findSubset(excess);
            if (mask != SubsetSums.NOT_FOUND) {
                return createResult(listMissing(candidates.subList(visibleEnd, candidates.size()), concurrent, mask));
            }
            excess -= candidates.get(visibleEnd - 1).contribution();
        }
        if (maxConcurrentCount <= SubsetSums.MAX_VALUE_COUNT) {
            return createFailure(NO_SNAPSHOT);
        }
        String problem = "no snapshot was found, but the search is incomplete, because " + maxConcurrentCount
                + " commits have no known order";
        if (mode != Mode.EXACT || commitOrder == null) {
            return createFailure(problem);
        }
        try {
            List<Candidate> missing =
                    commitOrder.findMissing(candidates, totalExcess, observation, set -> isPossible(Set.copyOf(set)));
            return missing == null ? createFailure(NO_SNAPSHOT) : createResult(missing);
        } catch (SQLException exception) {
            return createFailure(problem + ", and " + exception.getMessage());
        }
    }

    private static Result createFailure(String problem) {
        return new Result(Verdict.createWrong(problem), _ -> false);
    }

    private boolean isCertain(Commit commit) {
        return observation.getStaleness(commit.getAcknowledgementTime()) > observation.maxStalenessNanos();
    }

    private List<Candidate> listConcurrent(int lastIndex) {
        List<Candidate> concurrent = new ArrayList<>();
        for (int index = 0; index < lastIndex; index++) {
            if (candidates.get(index).acknowledgementTime()
                    >= candidates.get(lastIndex).sendTime()) {
                concurrent.add(candidates.get(index));
            }
        }
        return concurrent;
    }

    private Result createResult(List<Candidate> missing) {
        long staleness = 0;
        for (Candidate candidate : missing) {
            staleness = Math.max(staleness, observation.getStaleness(candidate.acknowledgementTime()));
        }
        Set<Candidate> missingSet = Set.copyOf(missing);
        List<Commit> commits = new ArrayList<>();
        long maxSendTime = Long.MIN_VALUE;
        for (Candidate candidate : candidates) {
            if (!missingSet.contains(candidate)) {
                commits.add(candidate.commit());
                candidate.commit().markSeen(observation.responseTime());
                maxSendTime = Math.max(maxSendTime, candidate.sendTime());
            }
        }
        // The snapshot also holds the commits without a contribution that were acknowledged before this time.
        long lastSendTime = maxSendTime;
        Supplier<Set<Commit>> visible = Suppliers.memoize(() -> Set.copyOf(commits));
        return new Result(
                Verdict.judgeStaleness(staleness, observation),
                commit -> isCertain(commit)
                        || commit.getAcknowledgementTime() < lastSendTime
                        || visible.get().contains(commit));
    }

    static SubsetSums computeSubsetSums(List<Candidate> items) {
        long[] contributions = new long[items.size()];
        Arrays.setAll(contributions, index -> items.get(index).contribution());
        return new SubsetSums(contributions);
    }

    /** Returns {@code suffix}, followed by the members of {@code window} whose bits are set in {@code mask}. */
    static List<Candidate> listMissing(List<Candidate> suffix, List<Candidate> window, int mask) {
        List<Candidate> missing = new ArrayList<>(suffix);
        for (int bits = mask; bits != 0; bits &= bits - 1) {
            missing.add(window.get(Integer.numberOfTrailingZeros(bits)));
        }
        return missing;
    }
}
