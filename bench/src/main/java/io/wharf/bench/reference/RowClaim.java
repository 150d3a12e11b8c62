package io.wharf.bench.reference;

import io.wharf.bench.model.Answer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer of a {@link RowShape}. Its fingerprint has all of its values. */
final class RowClaim implements Claim {
    private static final long COUNT_COEFFICIENT = 0xD6E8FEB86659FD93L;

    private final RowShape shape;
    private final Answer answer;
    private final List<Long> rowIndexes;

    /** A window of which the answer has all rows, and their number. */
    private final @Nullable Window window;

    private final long windowRowCount;
    private final @Nullable String problem;

    private RowClaim(
            RowShape shape,
            Answer answer,
            List<Long> rowIndexes,
            @Nullable Window window,
            long windowRowCount,
            @Nullable String problem) {
        this.shape = shape;
        this.answer = answer;
        this.rowIndexes = rowIndexes.stream().distinct().toList();
        this.window = window;
        this.windowRowCount = windowRowCount;
        this.problem = problem;
    }

    /** Returns the claim that {@code answer} has those of the rows at {@code rowIndexes} that exist. */
    static RowClaim createLookup(RowShape shape, List<Long> rowIndexes, Answer answer) {
        return new RowClaim(shape, answer, rowIndexes, null, 0, null);
    }

    /**
     * Returns the claim that {@code answer} has a customer's newest {@code limit} rows in {@code window}. That holds if each is a
     * row of the window, and the window has no other that is newer than the last of them.
     */
    static RowClaim createLatest(RowShape shape, History history, Window window, int limit, Answer answer) {
        int timeColumn = shape.columns().indexOf(RowShape.CREATED_AT);
        ShipmentRow row = new ShipmentRow(history);
        List<Long> indexes = new ArrayList<>();
        long lastMicros = Long.MAX_VALUE;
        for (long[] values : answer.rows()) {
            long index = history.findIndex(values[0]);
            row.moveToRow(index, values[timeColumn]);
            String problem = index == History.NO_INDEX || !window.containsRow(row)
                    ? "shipment " + values[0] + " is not in the window"
                    : values[timeColumn] > lastMicros
                            ? "it is not sorted by created_at"
                            : indexes.size() == limit ? "it exceeds the limit of " + limit + " rows" : null;
            if (problem != null) {
                return new RowClaim(shape, answer, List.of(), null, 0, problem);
            }
            indexes.add(index);
            lastMicros = values[timeColumn];
        }
        long startMicros = indexes.size() < limit ? window.startMicros() : lastMicros + 1;
        return new RowClaim(
                shape,
                answer,
                indexes,
                new Window(
                        window.filter(),
                        window.filterGroup(),
                        startMicros,
                        window.endMicros(),
                        Attribute.NONE,
                        0,
                        false),
                answer.rows().stream()
                        .filter(values -> values[timeColumn] >= startMicros)
                        .count(),
                null);
    }

    @Override
    public @Nullable String findFormProblem() {
        return problem != null
                ? problem
                : answer.findScaleProblem(shape.columns().stream()
                        .mapToInt(RowShape.Column::scale)
                        .toArray());
    }

    @Override
    public long computeAnswerFingerprint() {
        return windowRowCount * COUNT_COEFFICIENT
                + answer.rows().stream()
                        .mapToLong(values -> shape.computeFingerprint(column -> values[column]))
                        .sum();
    }

    @Override
    public @Nullable Window getWindow() {
        return window;
    }

    @Override
    public long computeCellFingerprint(int bucket, int group, long rowCount, long chargeCents, long weightGrams) {
        return rowCount * COUNT_COEFFICIENT;
    }

    @Override
    public List<Long> listRowIndexes() {
        return rowIndexes;
    }

    @Override
    public long computeRowFingerprint(ShipmentRow row) {
        return shape.computeFingerprint(
                column -> shape.columns().get(column).getCode().applyAsLong(row));
    }

    @Override
    public boolean matchesTotals(Totals totals) {
        return true;
    }

    @Override
    public String describeTotals(Totals totals) {
        long[] rowCount = {0};
        totals.visitCells((_, _, count, _, _) -> rowCount[0] += count);
        return rowCount[0] + " rows from " + totals.getWindow().startMicros() + ", of which it has " + windowRowCount;
    }
}
