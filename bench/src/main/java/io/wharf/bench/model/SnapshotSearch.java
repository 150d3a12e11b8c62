package io.wharf.bench.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the set of commits that explains an answer. The fingerprint of a right answer is the sum of the contributions of
 * the commits in its snapshot. That set must be possible in a serial order: it holds only commits that were sent before
 * the response, and with each commit, all that were acknowledged before that one was sent.
 */
final class SnapshotSearch {
    /** The search is exponential in half the number of commits that were in flight together. */
    private static final int MAX_CONCURRENT_COMMITS = 30;

    private record Candidate(Commit commit, long sendTime, long acknowledgementTime, long contribution) {}

    /** @param visible tells which commits the answer is known to include */
    record Result(Verdict verdict, Predicate<Commit> visible) {}

    private final Observation observation;
    private final List<Candidate> candidates = new ArrayList<>();
    private long certainSum;

    SnapshotSearch(Observation observation) {
        this.observation = observation;
    }

    /** Adds what {@code commit} adds to the fingerprint; null stands for the rows that were loaded before the run. */
    void addContribution(@Nullable Commit commit, long contribution) {
        if (commit == null || isCertain(commit)) {
            certainSum += contribution;
        } else if (contribution != 0 && commit.getSendTime() <= observation.responseTime()) {
            candidates.add(new Candidate(commit, commit.getSendTime(), commit.getAcknowledgementTime(), contribution));
        }
    }

    Result findSnapshot(long fingerprint) {
        long excess = certainSum - fingerprint;
        for (Candidate candidate : candidates) {
            excess += candidate.contribution();
        }
        // Commits are mostly acknowledged in their serial order, so a prefix of that order usually explains the answer.
        candidates.sort(
                Comparator.comparingLong(Candidate::acknowledgementTime).thenComparingLong(Candidate::sendTime));
        int prefixEnd = candidates.size();
        long prefixExcess = excess;
        while (prefixExcess != 0 && prefixEnd > 0) {
            prefixExcess -= candidates.get(--prefixEnd).contribution();
        }
        if (prefixExcess == 0) {
            return createResult(candidates.subList(prefixEnd, candidates.size()));
        }
        candidates.sort(Comparator.comparingLong(Candidate::sendTime));
        // Each iteration assumes that the candidate before visibleEnd is the last-sent commit of the snapshot.
        for (int visibleEnd = candidates.size(); visibleEnd > 0; visibleEnd--) {
            List<Candidate> concurrent = listConcurrent(visibleEnd - 1);
            if (concurrent.size() > MAX_CONCURRENT_COMMITS && excess != 0) {
                return new Result(
                        Verdict.createWrong(
                                "it cannot be checked, because " + concurrent.size() + " commits have no known order"),
                        _ -> false);
            }
            List<Candidate> missing = findSubset(concurrent, excess);
            if (missing != null) {
                missing.addAll(candidates.subList(visibleEnd, candidates.size()));
                return createResult(missing);
            }
            excess -= candidates.get(visibleEnd - 1).contribution();
        }
        return new Result(Verdict.createWrong("no snapshot that is recent enough has this answer"), _ -> false);
    }

    private boolean isCertain(Commit commit) {
        return observation.getStaleness(commit.getAcknowledgementTime()) > observation.maxStalenessNanos();
    }

    private static boolean containsCommit(List<Candidate> items, Commit commit) {
        for (Candidate item : items) {
            if (item.commit() == commit) {
                return true;
            }
        }
        return false;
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
        return new Result(
                Verdict.judgeStaleness(staleness, observation),
                commit ->
                        isCertain(commit) || (containsCommit(candidates, commit) && !containsCommit(missing, commit)));
    }

    /** Returns a subset whose contributions add up to {@code sum}, by matching the subsets of the two halves. */
    private static @Nullable List<Candidate> findSubset(List<Candidate> items, long sum) {
        List<Candidate> subset = new ArrayList<>();
        if (sum == 0) {
            return subset;
        }
        int half = items.size() / 2;
        long[] lowSums = computeSubsetSums(items.subList(0, half));
        long[] highSums = computeSubsetSums(items.subList(half, items.size()));
        // A chained hash table of lowSums. Its entries are masks plus one, and zero ends a chain.
        int[] buckets = new int[2 * lowSums.length];
        int[] nextEntries = new int[lowSums.length];
        for (int mask = 0; mask < lowSums.length; mask++) {
            int bucket = Long.hashCode(lowSums[mask]) & (buckets.length - 1);
            nextEntries[mask] = buckets[bucket];
            buckets[bucket] = mask + 1;
        }
        for (int highMask = 0; highMask < highSums.length; highMask++) {
            long lowSum = sum - highSums[highMask];
            int entry = buckets[Long.hashCode(lowSum) & (buckets.length - 1)];
            while (entry != 0 && lowSums[entry - 1] != lowSum) {
                entry = nextEntries[entry - 1];
            }
            if (entry != 0) {
                for (int mask = highMask << half | (entry - 1); mask != 0; mask &= mask - 1) {
                    subset.add(items.get(Integer.numberOfTrailingZeros(mask)));
                }
                return subset;
            }
        }
        return null;
    }

    private static long[] computeSubsetSums(List<Candidate> items) {
        long[] sums = new long[1 << items.size()];
        for (int mask = 1; mask < sums.length; mask++) {
            sums[mask] = sums[mask & (mask - 1)]
                    + items.get(Integer.numberOfTrailingZeros(mask)).contribution();
        }
        return sums;
    }
}
