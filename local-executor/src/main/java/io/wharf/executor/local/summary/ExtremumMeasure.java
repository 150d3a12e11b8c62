package io.wharf.executor.local.summary;

import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The minimum or maximum. It keeps the most extreme values of each group, so that a subtraction rarely removes them all. */
final class ExtremumMeasure extends Measure {
    private static final int MAX_CANDIDATE_COUNT = 32;
    private static final int BYTES_PER_GROUP = 96;
    private static final int BYTES_PER_CANDIDATE = 56;

    private record Candidate(Object value, long count) {}

    /**
     * All values of a group that are at least as extreme as {@code bound}, the most extreme first.
     *
     * @param bound null if the group has no other value
     */
    private record Candidates(
            List<Candidate> values, @Nullable Object bound, long sizeBytes) {
        static final Candidates EMPTY = new Candidates(List.of(), null, 0);
    }

    private final int direction;
    /** The candidates of a LONG type are slot values. */
    private final SqlType type;

    private Candidates[] groups = new Candidates[0];
    private long candidateBytes;
    private boolean exact = true;

    /** {@code direction} is 1 for the maximum and -1 for the minimum. */
    ExtremumMeasure(int direction, SqlType type) {
        this.type = type;
        this.direction = direction;
    }

    @Override
    ExtremumMeasure createEmpty() {
        return new ExtremumMeasure(direction, type);
    }

    @Override
    void resizeValues(int groupCount) {
        int previousCount = groups.length;
        groups = Arrays.copyOf(groups, groupCount);
        Arrays.fill(groups, previousCount, groupCount, Candidates.EMPTY);
    }

    @Override
    void accumulateValues(int[] groupIds, ColumnVector values) {
        Int2ObjectOpenHashMap<List<Candidate>> additions = new Int2ObjectOpenHashMap<>();
        for (int step = 0; step < groupIds.length; step++) {
            // Values often ascend, and a value costs least if it follows the more extreme ones.
            int index = direction > 0 ? groupIds.length - 1 - step : step;
            if (isBeyondBound(values, index, groups[groupIds[index]].bound())) {
                continue;
            }
            List<Candidate> added = additions.computeIfAbsent(groupIds[index], _ -> new ArrayList<>());
            if (added.size() <= MAX_CANDIDATE_COUNT
                    || !isBeyondBound(values, index, added.getLast().value())) {
                insertValue(
                        added,
                        values instanceof LongVector longs
                                ? (Object) longs.getLong(index)
                                : Objects.requireNonNull(values.getValue(index)));
            }
        }
        // A list that has dropped a value is longer than MAX_CANDIDATE_COUNT, so the merge gives it a bound.
        additions.forEach((groupId, added) -> mergeCandidates(groupId, new Candidates(added, null, 0), 1));
    }

    private boolean isBeyondBound(ColumnVector values, int index, @Nullable Object bound) {
        if (bound == null) {
            return false;
        }
        return (bound instanceof Long slot && values instanceof LongVector longs)
                ? (direction > 0 ? longs.getLong(index) < slot : longs.getLong(index) > slot)
                : compareValues(Objects.requireNonNull(values.getValue(index)), bound) > 0;
    }

    private void insertValue(List<Candidate> candidates, Object value) {
        Candidate candidate = new Candidate(value, 1);
        int index = Collections.binarySearch(
                candidates, candidate, (left, right) -> compareValues(left.value(), right.value()));
        if (index >= 0) {
            candidates.set(index, new Candidate(value, candidates.get(index).count() + 1));
            return;
        }
        candidates.add(-index - 1, candidate);
        if (candidates.size() > MAX_CANDIDATE_COUNT + 1) {
            candidates.removeLast();
        }
    }

    /** The more extreme value is less. Equal values that print differently, such as 1.0 and 1.00, are separate candidates. */
    private int compareValues(Object left, Object right) {
        if (left instanceof Long leftSlot && right instanceof Long rightSlot) {
            return direction > 0 ? rightSlot.compareTo(leftSlot) : leftSlot.compareTo(rightSlot);
        }
        int order = direction > 0 ? Values.compareValues(right, left) : Values.compareValues(left, right);
        return order != 0 || Objects.deepEquals(left, right)
                ? order
                : left.toString().compareTo(right.toString());
    }

    @Override
    void mergeValues(int[] targetIds, Measure source, int[] sourceIds, int sign) {
        for (int index = 0; index < targetIds.length; index++) {
            if (source.counts[sourceIds[index]] > 0) {
                mergeCandidates(targetIds[index], ((ExtremumMeasure) source).groups[sourceIds[index]], sign);
            }
        }
    }

    private void mergeCandidates(int groupId, Candidates other, int sign) {
        Candidates own = groups[groupId];
        Candidates merged = counts[groupId] == 0 ? Candidates.EMPTY : combineCandidates(own, other, sign);
        exact &= counts[groupId] == 0 || !merged.values().isEmpty();
        candidateBytes += merged.sizeBytes() - own.sizeBytes();
        groups[groupId] = merged;
    }

    private Candidates combineCandidates(Candidates own, Candidates other, int sign) {
        if (hidesCandidates(own, other)) {
            return own;
        }
        Object bound = chooseTighterBound(own.bound(), other.bound());
        List<Candidate> left = own.values();
        List<Candidate> right = other.values();
        List<Candidate> merged = new ArrayList<>(Math.min(MAX_CANDIDATE_COUNT, left.size() + right.size()));
        long sizeBytes = 0;
        for (int leftIndex = 0, rightIndex = 0; leftIndex < left.size() || rightIndex < right.size(); ) {
            int order = leftIndex == left.size()
                    ? 1
                    : rightIndex == right.size()
                            ? -1
                            : compareValues(
                                    left.get(leftIndex).value(),
                                    right.get(rightIndex).value());
            Candidate next = order <= 0 ? left.get(leftIndex++) : right.get(rightIndex++);
            if (order == 0) {
                next = new Candidate(
                        next.value(),
                        next.count() + sign * right.get(rightIndex++).count());
            }
            if (bound != null && compareValues(next.value(), bound) > 0) {
                break;
            }
            if (merged.size() == MAX_CANDIDATE_COUNT) {
                bound = merged.getLast().value();
                break;
            }
            if (next.count() > 0) {
                merged.add(next);
                sizeBytes += BYTES_PER_CANDIDATE + getLength(next.value());
            }
        }
        return new Candidates(merged, bound, sizeBytes);
    }

    /** Returns whether all values of {@code other} are beyond the bound of {@code own}. */
    private boolean hidesCandidates(Candidates own, Candidates other) {
        return own.bound() != null
                && !other.values().isEmpty()
                && compareValues(other.values().getFirst().value(), own.bound()) > 0;
    }

    private @Nullable Object chooseTighterBound(@Nullable Object first, @Nullable Object second) {
        return first == null || (second != null && compareValues(second, first) < 0) ? second : first;
    }

    private static int getLength(Object value) {
        return value instanceof String text ? text.length() : value instanceof byte[] bytes ? bytes.length : 0;
    }

    @Override
    Measure copyValues() {
        ExtremumMeasure copy = createEmpty();
        copy.groups = groups.clone();
        copy.candidateBytes = candidateBytes;
        copy.exact = exact;
        return copy;
    }

    @Override
    boolean isExact() {
        return exact;
    }

    @Override
    @Nullable
    Object getResult(int groupId) {
        if (counts[groupId] == 0) {
            return null;
        }
        Object value = groups[groupId].values().getFirst().value();
        return type.getVectorKind() == VectorKind.LONG ? LongVector.boxValue(type, (Long) value) : value;
    }

    @Override
    long getSizeBytes() {
        return (long) BYTES_PER_GROUP * counts.length + candidateBytes;
    }
}
