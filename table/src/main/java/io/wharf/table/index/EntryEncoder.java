package io.wharf.table.index;

import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.run.KeyFields;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.KeyWriter;
import java.util.Arrays;
import java.util.List;

/** Computes the stored keys of rows. One thread uses it. */
final class EntryEncoder {
    interface KeyConsumer {
        /** The first {@code keyLength} bytes of {@code key} are valid during the call. */
        void acceptKey(int rowIndex, byte[] key, int keyLength);
    }

    /** Bounds the intermediate vectors of expressions. */
    private static final int MAX_EVALUATED_ROW_COUNT = 4096;

    private final IndexLayout layout;
    private final List<Integer> includedIndexes;
    private final KeyWriter writer = new KeyWriter();

    EntryEncoder(IndexLayout layout) {
        this.layout = layout;
        includedIndexes = layout.listIncludedColumns().stream()
                .map(layout.getInputColumns()::indexOf)
                .toList();
    }

    /** Passes, in order, the key of each row that the index holds. {@code input} has {@link IndexLayout#getInputColumns}. */
    void encodeRows(RowBatch input, KeyConsumer consumer) {
        int stepRowCount = layout.getDefinition().hasExpressions() ? MAX_EVALUATED_ROW_COUNT : input.rowCount();
        for (int start = 0; start < input.rowCount(); start += stepRowCount) {
            encodeRange(input, start, Math.min(input.rowCount(), start + stepRowCount), consumer);
        }
    }

    private void encodeRange(RowBatch input, int start, int end, KeyConsumer consumer) {
        CancellationPoints.reportSteps(end - start);
        IndexCompiler.Program program = layout.getProgram();
        RowBatch rows =
                end - start == input.rowCount() ? input : input.gather(Indexes.createRange(start, end), end - start);
        int[] selectedIndexes;
        RowBatch keys;
        try {
            selectedIndexes = program.selectRows(rows);
            rows = selectedIndexes.length == rows.rowCount()
                    ? rows
                    : rows.gather(selectedIndexes, selectedIndexes.length);
            keys = program.computeKeys(rows);
        } catch (WharfException failure) {
            if (!IndexCompiler.dependsOnRow(failure) && !mayDependOnSize(failure, end - start)) {
                throw failure;
            } else if (end - start == 1) {
                consumer.acceptKey(start, KeySpan.FAILURES.start(), 1);
            } else {
                encodeRange(input, start, (start + end) >>> 1, consumer);
                encodeRange(input, (start + end) >>> 1, end, consumer);
            }
            return;
        }
        ColumnVector[] keyVectors = keys.columns().toArray(ColumnVector[]::new);
        ColumnVector[] includedVectors =
                rows.selectColumns(includedIndexes).columns().toArray(ColumnVector[]::new);
        for (int row = 0; row < selectedIndexes.length; row++) {
            writer.clearKey();
            appendFields(keyVectors, row);
            if (writer.getLength() < KeyFields.PREFIX_BYTES) {
                appendFields(includedVectors, row);
            }
            writer.shortenKey(writer.getLength() >= KeyFields.PREFIX_BYTES
                    && layout.getDefinition().isUnique()
                    && hasNull(keyVectors, row));
            consumer.acceptKey(start + selectedIndexes[row], writer.getBytes(), writer.getLength());
        }
    }

    /** The limit depends on this node's heap. A unique index must have the key of each row that another node has accepted. */
    private boolean mayDependOnSize(WharfException failure, int rowCount) {
        return failure.getSqlState() == SqlState.OUT_OF_MEMORY
                && (rowCount > 1 || !layout.getDefinition().isUnique());
    }

    private void appendFields(ColumnVector[] vectors, int row) {
        for (ColumnVector vector : vectors) {
            writer.appendValue(vector, row);
        }
    }

    private static boolean hasNull(ColumnVector[] vectors, int row) {
        return Arrays.stream(vectors).anyMatch(vector -> vector.isNull(row));
    }
}
