package io.wharf.data.vector;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** Batches with the same columns, whose rows are numbered consecutively. */
public final class BatchList {
    private final List<RowBatch> batches;

    /** One for each batch, and then the row count. */
    private final int[] firstRowNumbers;

    /** None of {@code batches} is empty. */
    public BatchList(List<RowBatch> batches) {
        this.batches = batches;
        firstRowNumbers = new int[batches.size() + 1];
        for (int index = 0; index < batches.size(); index++) {
            firstRowNumbers[index + 1] =
                    Math.addExact(firstRowNumbers[index], batches.get(index).rowCount());
        }
    }

    public List<RowBatch> getBatches() {
        return batches;
    }

    public int getFirstRowNumber(int batchIndex) {
        return firstRowNumbers[batchIndex];
    }

    public int getRowCount() {
        return firstRowNumbers[batches.size()];
    }

    /** Returns the function from the index of a column to its values in the rows with {@code rowNumbers}, of which there is at least one. */
    public IntFunction<ColumnVector> selectRows(int[] rowNumbers) {
        // Consecutive rows of one batch form a run, which is copied in one loop.
        int[] rowIndexes = new int[rowNumbers.length];
        int[] runBatches = new int[rowNumbers.length];
        int[] runStarts = new int[rowNumbers.length + 1];
        int runCount = 0;
        int batch = 0;
        for (int index = 0; index < rowNumbers.length; index++) {
            int rowNumber = rowNumbers[index];
            if (index == 0 || rowNumber < firstRowNumbers[batch] || rowNumber >= firstRowNumbers[batch + 1]) {
                int found = Arrays.binarySearch(firstRowNumbers, rowNumber);
                batch = found < 0 ? -found - 2 : found;
                runBatches[runCount] = batch;
                runStarts[runCount++] = index;
            }
            rowIndexes[index] = rowNumber - firstRowNumbers[batch];
        }
        runStarts[runCount] = rowNumbers.length;
        int lastRun = runCount - 1;
        return columnIndex -> {
            ColumnVector[] vectors =
                    batches.stream().map(rows -> rows.getColumn(columnIndex)).toArray(ColumnVector[]::new);
            VectorBuilder builder = new VectorBuilder(vectors[0].getType(), rowNumbers.length);
            for (int run = 0; run <= lastRun; run++) {
                builder.appendSelected(vectors[runBatches[run]], rowIndexes, runStarts[run], runStarts[run + 1]);
            }
            return builder.build();
        };
    }
}
