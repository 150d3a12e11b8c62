package io.wharf.bench.reference;

import com.google.common.primitives.Longs;
import io.wharf.bench.model.Answer;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Hashing;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The answer of an {@link AggregateShape}. Its fingerprint has the sums of the returned groups. */
final class AggregateClaim implements Claim {
    private static final int SORT_COLUMN = 2;

    private final AggregateShape shape;
    private final Window window;
    private final Answer answer;
    private final int keyCount;

    /** The returned keys, if the limit may have cut off others. */
    private final long @Nullable [] limitedKeys;

    AggregateClaim(AggregateShape shape, Window window, Answer answer) {
        this.shape = shape;
        this.window = window;
        this.answer = answer;
        this.keyCount = shape.getKeyCount();
        this.limitedKeys = shape.limit() > 0 && answer.rows().size() >= shape.limit()
                ? answer.rows().stream().mapToLong(row -> row[0]).toArray()
                : null;
    }

    @Override
    public @Nullable String findFormProblem() {
        return answer.findScaleProblem(IntStream.concat(
                        IntStream.range(0, keyCount).map(_ -> 0),
                        shape.measures().stream().mapToInt(Measure::scale))
                .toArray());
    }

    @Override
    public long computeAnswerFingerprint() {
        long fingerprint = 0;
        for (long[] row : answer.rows()) {
            for (int index = 0; index < shape.measures().size(); index++) {
                long value = row[keyCount + index];
                if (shape.measures().get(index).term() != null && value != Dataset.NULL_CODE) {
                    fingerprint += getCoefficient(keyCount == 0 ? 0 : row[0], index) * value;
                }
            }
        }
        return fingerprint;
    }

    private static long getCoefficient(long key, int measureIndex) {
        return Hashing.combineHash(key, measureIndex) | 1;
    }

    @Override
    public Window getWindow() {
        return window;
    }

    private long getKey(int bucket, int group) {
        AggregateShape.Key key = shape.key();
        return key != null
                ? key.getCode().applyAsLong(group)
                : shape.isCalendar() ? window.getBucketStartMicros(bucket) : 0;
    }

    @Override
    public long computeCellFingerprint(int bucket, int group, long rowCount, long chargeCents, long weightGrams) {
        long key = getKey(bucket, group);
        if (limitedKeys != null && !Longs.contains(limitedKeys, key)) {
            return 0;
        }
        long fingerprint = 0;
        for (int index = 0; index < shape.measures().size(); index++) {
            Measure.Term term = shape.measures().get(index).term();
            if (term != null) {
                fingerprint += getCoefficient(key, index) * term.computeTerm(group, rowCount, chargeCents, weightGrams);
            }
        }
        return fingerprint;
    }

    /** Returns the rows of the right answer without a limit, by key. Calendar buckets ascend. */
    private Map<Long, long[]> computeRows(Totals totals) {
        List<Measure> measures = shape.measures();
        Map<Long, long[]> rows = new LinkedHashMap<>();
        totals.visitCells((bucket, group, count, charge, weight) -> {
            long key = getKey(bucket, group);
            long[] row = rows.computeIfAbsent(key, _ -> new long[keyCount + measures.size()]);
            Arrays.fill(row, 0, keyCount, key);
            for (int index = 0; index < measures.size(); index++) {
                Measure.Term term = measures.get(index).term();
                row[keyCount + index] += term == null ? 0 : term.computeTerm(group, count, charge, weight);
            }
        });
        if (keyCount > 0) {
            return rows;
        }
        long[] row = rows.get(0L);
        if (row == null) {
            return Map.of(0L, measures.stream().mapToLong(Measure::emptyValue).toArray());
        }
        for (int index = 0; index < measures.size(); index++) {
            var computeValue = measures.get(index).computeValue();
            if (computeValue != null) {
                row[index] = computeValue.applyAsLong(totals);
            }
        }
        return rows;
    }

    private List<long[]> applyLimit(Map<Long, long[]> rows) {
        return shape.limit() == 0
                ? List.copyOf(rows.values())
                : rows.values().stream()
                        .sorted(Comparator.comparingLong(row -> -row[SORT_COLUMN]))
                        .limit(shape.limit())
                        .toList();
    }

    /** No write lowers the charge of a group that is sorted, so the smallest snapshot with the fingerprint decides about omitted groups. */
    @Override
    public boolean matchesTotals(Totals totals) {
        Map<Long, long[]> unmatchedRows = new LinkedHashMap<>(computeRows(totals));
        List<long[]> orderedRows = applyLimit(unmatchedRows);
        if (orderedRows.size() != answer.rows().size()) {
            return false;
        }
        for (int index = 0; index < orderedRows.size(); index++) {
            long[] row = answer.rows().get(index);
            long[] orderedRow = orderedRows.get(index);
            if (!Arrays.equals(row, unmatchedRows.remove(keyCount == 0 ? 0 : row[0]))
                    || (shape.isCalendar() && row[0] != orderedRow[0])
                    || (shape.limit() > 0 && row[SORT_COLUMN] != orderedRow[SORT_COLUMN])) {
                return false;
            }
        }
        return true;
    }

    @Override
    public String describeTotals(Totals totals) {
        return applyLimit(computeRows(totals)).stream()
                .map(Arrays::toString)
                .toList()
                .toString();
    }
}
