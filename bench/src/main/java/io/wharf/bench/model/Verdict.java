package io.wharf.bench.model;

import org.jspecify.annotations.Nullable;

/**
 * The result of checking one answer.
 *
 * @param problem why the answer is wrong, or null if it is right
 * @param stalenessNanos how long before the query the oldest write that the answer lacks was acknowledged
 */
public record Verdict(@Nullable String problem, long stalenessNanos) {
    public static Verdict createWrong(String problem) {
        return new Verdict(problem, 0);
    }

    static Verdict judgeStaleness(long stalenessNanos, Observation observation) {
        boolean tooStale = stalenessNanos > observation.maxStalenessNanos();
        return new Verdict(
                tooStale
                        ? "it lacks a write that was acknowledged " + stalenessNanos / 1_000_000
                                + " ms before the query"
                        : null,
                stalenessNanos);
    }

    /** Returns the worse of the two verdicts. */
    public Verdict combineWith(Verdict other) {
        return new Verdict(problem != null ? problem : other.problem, Math.max(stalenessNanos, other.stalenessNanos));
    }
}
