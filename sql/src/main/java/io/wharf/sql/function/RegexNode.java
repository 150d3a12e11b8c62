package io.wharf.sql.function;

import com.google.common.primitives.Ints;
import java.util.List;

/** A part of a regular expression, with the properties by which PostgreSQL chooses among its possible matches. */
sealed interface RegexNode {
    enum Preference {
        NONE,
        LONGEST,
        SHORTEST
    }

    /**
     * The properties of a node and its descendants.
     *
     * @param preference that of the first quantifier or alternation
     * @param isMixed whether the node contains both preferences
     */
    record Traits(Preference preference, boolean isMixed, boolean hasCaptures) {
        static final Traits NONE = of(Preference.NONE);

        static Traits of(Preference preference) {
            return new Traits(preference, false, false);
        }

        Traits append(Traits next) {
            boolean isNeutral = preference == Preference.NONE;
            boolean conflicts = !isNeutral && next.preference != Preference.NONE && next.preference != preference;
            return new Traits(
                    isNeutral ? next.preference : preference,
                    isMixed || next.isMixed || conflicts,
                    hasCaptures || next.hasCaptures);
        }

        Traits appendAll(List<RegexNode> nodes) {
            return nodes.stream().map(RegexNode::traits).reduce(this, Traits::append);
        }

        boolean prefersShortest() {
            return preference == Preference.SHORTEST;
        }
    }

    Traits traits();

    /** Returns the approximate number of RE2 instructions, in which repetitions are unrolled, up to {@link Integer#MAX_VALUE}. */
    default int estimateProgramSize() {
        return Ints.saturatedCast(
                switch (this) {
                    case Atom _ -> 1;
                    case Sequence sequence -> Math.max(1, sumProgramSizes(sequence.parts()));
                    case Alternation alternation ->
                        alternation.branches().size() + sumProgramSizes(alternation.branches());
                    case Capture capture -> 2L + capture.body().estimateProgramSize();
                    case Repetition(RegexNode body, int minCount, int maxCount, Traits _) ->
                        maxCount == Repetition.UNBOUNDED
                                ? 1 + Math.max(1L, minCount) * body.estimateProgramSize()
                                : Math.max(0, maxCount - minCount) + (long) maxCount * body.estimateProgramSize();
                });
    }

    private static long sumProgramSizes(List<RegexNode> nodes) {
        return nodes.stream().mapToLong(RegexNode::estimateProgramSize).sum();
    }

    /** Matches one character, or if {@code isAssertion} the empty text, as {@code ^} does. */
    record Atom(String pattern, boolean isAssertion) implements RegexNode {
        @Override
        public Traits traits() {
            return Traits.NONE;
        }
    }

    record Sequence(List<RegexNode> parts, Traits traits) implements RegexNode {}

    record Alternation(List<RegexNode> branches, Traits traits) implements RegexNode {}

    record Capture(int number, RegexNode body, Traits traits) implements RegexNode {}

    record Repetition(RegexNode body, int minCount, int maxCount, Traits traits) implements RegexNode {
        static final int UNBOUNDED = Integer.MAX_VALUE;

        /** Returns what remains after one iteration. */
        Repetition removeIteration() {
            return new Repetition(
                    body, Math.max(minCount - 1, 0), maxCount == UNBOUNDED ? UNBOUNDED : maxCount - 1, traits);
        }
    }
}
