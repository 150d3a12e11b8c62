package io.wharf.bench.reference;

/** The row count, charge and weight of each cell of a window. Only {@link #addCells} and {@link #raiseMaxWeight} are thread-safe. */
final class Totals {
    /** Receives the measures of a cell or of a signed row. */
    @FunctionalInterface
    interface CellVisitor {
        void visitCell(int bucket, int group, long rowCount, long chargeCents, long weightGrams);
    }

    static final int MEASURE_COUNT = 3;

    private final Window window;
    private final long[] cells;
    private int maxWeightGrams;

    Totals(Window window) {
        this.window = window;
        this.cells = new long[window.getCellCount() * MEASURE_COUNT];
    }

    static void addToCell(long[] cells, int cell, ShipmentRow row, long sign) {
        cells[cell * MEASURE_COUNT] += sign;
        cells[cell * MEASURE_COUNT + 1] += sign * row.getChargeCents();
        cells[cell * MEASURE_COUNT + 2] += sign * row.getWeightGrams();
    }

    Window getWindow() {
        return window;
    }

    /** Returns the weight of the heaviest row that was ever added. No write changes a weight, or deletes a row. */
    int getMaxWeightGrams() {
        return maxWeightGrams;
    }

    synchronized void raiseMaxWeight(int weightGrams) {
        maxWeightGrams = Math.max(maxWeightGrams, weightGrams);
    }

    /** Requires that the window contains {@code row}. */
    void addRow(ShipmentRow row, int sign) {
        int firstCell =
                window.getBucket(row.getCreatedMicros()) * window.grouping().getGroupCount();
        addToCell(cells, firstCell + row.getGroup(window.grouping()), row, sign);
        maxWeightGrams = Math.max(maxWeightGrams, row.getWeightGrams());
    }

    /** Adds {@code sign} times {@code cellCount} cells of {@code values} from {@code firstCell} to those from the first of {@code bucket}. */
    synchronized void addCells(int bucket, long[] values, int firstCell, int cellCount, int sign) {
        int start = bucket * window.grouping().getGroupCount() * MEASURE_COUNT;
        for (int offset = 0; offset < cellCount * MEASURE_COUNT; offset++) {
            cells[start + offset] += sign * values[firstCell * MEASURE_COUNT + offset];
        }
    }

    void addTotals(Totals other) {
        addCells(0, other.cells, 0, window.getCellCount(), 1);
        raiseMaxWeight(other.maxWeightGrams);
    }

    /** Visits the cells that are not all zero, in ascending order of bucket and group. */
    void visitCells(CellVisitor visitor) {
        int groupCount = window.grouping().getGroupCount();
        for (int start = 0; start < cells.length; start += MEASURE_COUNT) {
            if ((cells[start] | cells[start + 1] | cells[start + 2]) != 0) {
                int cell = start / MEASURE_COUNT;
                visitor.visitCell(
                        cell / groupCount, cell % groupCount, cells[start], cells[start + 1], cells[start + 2]);
            }
        }
    }
}
