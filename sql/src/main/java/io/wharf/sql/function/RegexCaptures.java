package io.wharf.sql.function;

import io.wharf.common.AllocationBudget;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.sql.function.RegexNode.Repetition;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Divides one match among the groups of its pattern as PostgreSQL does: from the left, each part takes the longest or
 * shortest text with which the rest still matches. RE2 would take the first alternative that fits. A position counts code
 * points from the start of the match.
 */
final class RegexCaptures {
    private static final long MAX_STEP_COUNT = 1L << 30;

    private final Function<RegexNode.Atom, RegexAtom> compileAtom;
    private final String searchedText;
    /** The offset in the text of each position. */
    private final int[] offsets;

    private final RegexMatcher.@Nullable Match[] groups;
    private long stepCount;

    private RegexCaptures(RegularExpressions.Compiled pattern, String text, String searchedText, int start, int end) {
        this.compileAtom = pattern.compileAtom();
        this.searchedText = searchedText;
        this.groups = new RegexMatcher.Match[pattern.whole().groupCount() + 1];
        this.offsets = new int[text.codePointCount(start, end) + 1];
        offsets[0] = start;
        for (int position = 1; position < offsets.length; position++) {
            offsets[position] = text.offsetByCodePoints(offsets[position - 1], 1);
        }
    }

    /** Returns the captures, by number, of the match from {@code start} to {@code end} in {@code searchedText}. */
    static RegexMatcher.@Nullable Match[] findCaptures(
            RegularExpressions.Compiled pattern, String text, String searchedText, int start, int end) {
        RegexCaptures captures = new RegexCaptures(pattern, text, searchedText, start, end);
        captures.assignCaptures(pattern.root(), 0, captures.offsets.length - 1);
        return captures.groups;
    }

    /** {@code node} must match from position {@code start} to {@code end}. */
    private void assignCaptures(RegexNode node, int start, int end) {
        if (!node.traits().hasCaptures()) {
            return;
        }
        switch (node) {
            case RegexNode.Atom _ -> {}
            case RegexNode.Capture capture -> {
                groups[capture.number()] = new RegexMatcher.Match(offsets[start], offsets[end]);
                assignCaptures(capture.body(), start, end);
            }
            case RegexNode.Alternation alternation ->
                alternation.branches().stream()
                        .filter(branch -> matchesRange(branch, start, end))
                        .findFirst()
                        .ifPresent(branch -> assignCaptures(branch, start, end));
            case RegexNode.Sequence sequence -> divideSequence(sequence.parts(), start, end);
            case Repetition repetition
            when repetition.minCount() > 0 -> {
                int lastStart = selectEnd(repetition.removeIteration(), start, findStarts(repetition.body(), end));
                assignCaptures(repetition.body(), lastStart, end);
            }
            case Repetition repetition -> divideOptionalRepetition(repetition, start, end);
        }
    }

    private void divideSequence(List<RegexNode> parts, int start, int end) {
        AllocationBudget.checkValueSize((long) parts.size() * end / Byte.SIZE);
        BitSet[] allowedEnds = new BitSet[parts.size()];
        allowedEnds[parts.size() - 1] = createSet(end);
        for (int index = parts.size() - 1; index > 0; index--) {
            allowedEnds[index - 1] = advancePositions(parts.get(index), allowedEnds[index], -1);
        }
        int partStart = start;
        for (int index = 0; index < parts.size(); index++) {
            int partEnd = selectEnd(parts.get(index), partStart, allowedEnds[index]);
            assignCaptures(parts.get(index), partStart, partEnd);
            partStart = partEnd;
        }
    }

    /** Each iteration follows the preference of the body, and only the last one captures. */
    private void divideOptionalRepetition(Repetition repetition, int start, int end) {
        RegexNode body = repetition.body();
        if (start == end) {
            if (!body.traits().prefersShortest() && matchesRange(body, start, end)) {
                assignCaptures(body, start, end);
            }
            return;
        }
        Repetition remaining = repetition.removeIteration();
        BitSet allowedEnds = findStarts(remaining, end);
        for (int iterationStart = start; ; ) {
            allowedEnds.clear(iterationStart);
            int iterationEnd = selectEnd(body, iterationStart, allowedEnds);
            if (iterationEnd == end) {
                assignCaptures(body, iterationStart, end);
                return;
            }
            iterationStart = iterationEnd;
            if (remaining.maxCount() != Repetition.UNBOUNDED) {
                remaining = remaining.removeIteration();
                allowedEnds = findStarts(remaining, end);
            }
        }
    }

    /** Returns the one of {@code allowedEnds} that {@code node} prefers. It must reach one from {@code start}. */
    private int selectEnd(RegexNode node, int start, BitSet allowedEnds) {
        BitSet ends = advancePositions(node, createSet(start), 1);
        ends.and(allowedEnds);
        return node.traits().prefersShortest() ? ends.nextSetBit(0) : ends.length() - 1;
    }

    private boolean matchesRange(RegexNode node, int start, int end) {
        return advancePositions(node, createSet(start), 1).get(end);
    }

    private BitSet findStarts(RegexNode node, int end) {
        return advancePositions(node, createSet(end), -1);
    }

    /** Returns a new set of the positions that {@code node} reaches from {@code origins}; {@code direction} is 1 or -1. */
    private BitSet advancePositions(RegexNode node, BitSet origins, int direction) {
        BitSet reached = new BitSet();
        if (origins.isEmpty()) {
            return reached;
        }
        countSteps(origins.length() / Long.SIZE + origins.cardinality());
        switch (node) {
            case RegexNode.Atom atom -> reached = advanceOverAtom(atom, origins, direction, false);
            case RegexNode.Capture capture -> reached = advancePositions(capture.body(), origins, direction);
            case RegexNode.Alternation alternation -> {
                for (RegexNode branch : alternation.branches()) {
                    reached.or(advancePositions(branch, origins, direction));
                }
            }
            case RegexNode.Sequence(List<RegexNode> parts, var _) -> {
                reached.or(origins);
                for (RegexNode part : direction > 0 ? parts : parts.reversed()) {
                    reached = advancePositions(part, reached, direction);
                }
            }
            case Repetition repetition -> reached = advanceOverRepetition(repetition, origins, direction);
        }
        return reached;
    }

    private BitSet advanceOverRepetition(Repetition repetition, BitSet origins, int direction) {
        BitSet frontier = origins;
        for (int count = 0; count < repetition.minCount(); count++) {
            frontier = advancePositions(repetition.body(), frontier, direction);
        }
        BitSet reached = (BitSet) frontier.clone();
        if (repetition.body() instanceof RegexNode.Atom atom && repetition.maxCount() == Repetition.UNBOUNDED) {
            reached.or(advanceOverAtom(atom, frontier, direction, true));
            return reached;
        }
        for (int count = repetition.minCount(); count < repetition.maxCount() && !frontier.isEmpty(); count++) {
            frontier = advancePositions(repetition.body(), frontier, direction);
            frontier.andNot(reached);
            reached.or(frontier);
        }
        return reached;
    }

    /** Returns the positions that one match of {@code atom} reaches, or if {@code repeats} one or more. */
    private BitSet advanceOverAtom(RegexNode.Atom atom, BitSet origins, int direction, boolean repeats) {
        RegexAtom compiled = compileAtom.apply(atom);
        BitSet reached = new BitSet();
        for (int origin = origins.nextSetBit(0); origin >= 0; origin = origins.nextSetBit(origin + 1)) {
            int position = origin;
            do {
                int next = atom.isAssertion() ? position : position + direction;
                if (next < 0
                        || next == offsets.length
                        || reached.get(next)
                        || !compiled.matchesAt(searchedText, offsets[Math.min(position, next)])) {
                    break;
                }
                countSteps(1);
                reached.set(next);
                position = next;
            } while (repeats);
        }
        return reached;
    }

    private void countSteps(long count) {
        CancellationPoints.reportStep();
        stepCount += count;
        if (stepCount > MAX_STEP_COUNT) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "finding the captures of a regular expression takes more than " + MAX_STEP_COUNT + " steps");
        }
    }

    private static BitSet createSet(int position) {
        BitSet set = new BitSet(position + 1);
        set.set(position);
        return set;
    }
}
