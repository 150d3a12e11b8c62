package io.wharf.engine.write;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.sql.command.Write;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableWriter;
import io.wharf.table.TableWriter.RepeatedKeyPolicy;
import io.wharf.table.Workspace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Stages the rows of a {@link Write#changes} query in a workspace, and collects the RETURNING rows. */
final class ChangeApplier implements AutoCloseable {
    private static final BitSet NO_ROWS = new BitSet();

    private final Write write;
    private final TableWriter writer;
    private final WriteReservation reservation;
    private final StatementScope scope;
    private final List<RowBatch> returnedRows = new ArrayList<>();
    private long rowCount;

    ChangeApplier(Write write, Workspace workspace, WriteReservation reservation, StatementScope scope) {
        this.write = write;
        this.reservation = reservation;
        this.scope = scope;
        this.writer = workspace.openWriter(
                write.table().id(),
                switch (write.repeatPolicy()) {
                    case FAIL, SKIP_REPEATED_ADDRESS -> RepeatedKeyPolicy.UNIQUE_VIOLATION;
                    case FAIL_AS_CARDINALITY_VIOLATION -> RepeatedKeyPolicy.CARDINALITY_VIOLATION;
                    case SKIP_REPEATED_KEY -> RepeatedKeyPolicy.SKIP;
                });
    }

    /** Applies all of {@code changes}, and closes the stream. */
    void applyChanges(RowStream changes) {
        try (changes) {
            for (RowBatch batch = changes.readBatch(); batch != null; batch = changes.readBatch()) {
                scope.getCancellation().throwIfCancelled();
                reservation.addChanges(batch.getSizeBytes(), scope.getCancellation());
                applyBatch(batch);
                scope.reportProgress(rowCount);
            }
        }
    }

    /** Checks the keys, and returns the workspace with the changes. */
    Workspace finishChanges() {
        return writer.finish();
    }

    long getRowCount() {
        return rowCount;
    }

    List<RowBatch> getReturnedRows() {
        return returnedRows;
    }

    @Override
    public void close() {
        writer.close();
    }

    private void applyBatch(RowBatch batch) {
        RowBatch changes = dropRows(batch, deleteOldRows(batch));
        int returningIndex = Write.FIRST_COLUMN_INDEX + write.table().columns().size();
        int[] insertIndexes = new int[changes.rowCount()];
        int insertCount = 0;
        long[] insertFlags = ((LongVector) changes.getColumn(Write.INSERTS_ROW_INDEX)).getValues();
        for (int rowIndex = 0; rowIndex < changes.rowCount(); rowIndex++) {
            insertIndexes[insertCount] = rowIndex;
            insertCount += (int) insertFlags[rowIndex];
        }
        BitSet skippedRows = new BitSet(0);
        if (insertCount > 0) {
            RowBatch newRows = sliceColumns(changes, Write.FIRST_COLUMN_INDEX, returningIndex);
            BitSet skipped = writer.appendRows(
                    insertCount == newRows.rowCount() ? newRows : newRows.gather(insertIndexes, insertCount));
            for (int index = skipped.nextSetBit(0); index >= 0; index = skipped.nextSetBit(index + 1)) {
                skippedRows.set(insertIndexes[index]);
            }
        }
        rowCount += changes.rowCount() - skippedRows.cardinality();
        if (!write.returning().isEmpty()) {
            RowBatch returned = dropRows(
                    sliceColumns(changes, returningIndex, changes.columns().size()), skippedRows);
            reservation.addRetainedRows(returned.getSizeBytes());
            returnedRows.add(returned);
        }
    }

    /** Returns the indexes of the changes to skip, because the statement already changed their row. */
    private BitSet deleteOldRows(RowBatch changes) {
        LongVector addressVector = (LongVector) changes.getColumn(Write.DELETED_ADDRESS_INDEX);
        long[] addresses = addressVector.getValues();
        boolean[] nulls = addressVector.getNulls();
        if (nulls != null) {
            addresses = Arrays.copyOf(addresses, changes.rowCount());
            boolean deletesRows = false;
            for (int rowIndex = 0; rowIndex < addresses.length; rowIndex++) {
                if (nulls[rowIndex]) {
                    addresses[rowIndex] = TableSnapshot.ABSENT;
                } else {
                    deletesRows = true;
                }
            }
            if (!deletesRows) {
                return NO_ROWS;
            }
        }
        BitSet repeatedRows = writer.deleteRows(addresses, changes.rowCount());
        if (!repeatedRows.isEmpty() && write.repeatPolicy() != Write.RepeatPolicy.SKIP_REPEATED_ADDRESS) {
            throw new WharfException(
                            SqlState.CARDINALITY_VIOLATION,
                            (write.kind() == Write.Kind.MERGE ? "MERGE" : "ON CONFLICT DO UPDATE")
                                    + " command cannot affect row a second time")
                    .withHint("Ensure that not more than one source row matches any one target row.");
        }
        return repeatedRows;
    }

    private static RowBatch sliceColumns(RowBatch batch, int fromIndex, int toIndex) {
        return new RowBatch(batch.columns().subList(fromIndex, toIndex), batch.rowCount());
    }

    private static RowBatch dropRows(RowBatch batch, BitSet droppedRows) {
        if (droppedRows.isEmpty()) {
            return batch;
        }
        int[] keptIndexes = IntStream.range(0, batch.rowCount())
                .filter(rowIndex -> !droppedRows.get(rowIndex))
                .toArray();
        return batch.gather(keptIndexes, keptIndexes.length);
    }
}
