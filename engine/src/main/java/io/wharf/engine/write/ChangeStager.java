package io.wharf.engine.write;

import io.wharf.common.AllocationBudget;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.NullVectors;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.executor.ChangeWriter;
import io.wharf.sql.command.Write;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stages the rows of a {@link Write#changes} query in a workspace, and collects the RETURNING rows. */
final class ChangeStager implements AutoCloseable {
    /** The mean size of the batches in which changes are spilled. */
    private static final long SPILLED_BATCH_BYTES = 1 << 20;

    private final Write write;
    private final DatabaseSnapshot snapshot;
    private final ChangeWriter writer;
    private final WriteReservation reservation;
    private final StatementScope scope;
    private final List<RowBatch> returnedRows = new ArrayList<>();
    private @Nullable ChangedKeys changedKeys;
    private @Nullable AssignedKeys assignedKeys;
    private Consumer<RowBatch> orphanRecorder = _ -> {};
    private boolean isNumbered;

    ChangeStager(Write write, Workspace workspace, WriteReservation reservation, StatementScope scope) {
        this.reservation = reservation;
        this.scope = scope;
        this.write = write;
        this.snapshot = workspace.getSnapshot();
        this.writer = new ChangeWriter(
                write.kind(), write.repeatPolicy(), write.table(), write.inheritedColumnIndexes(), workspace);
        if (!write.arbiterNames().isEmpty()) {
            writer.getTableWriter().setArbiters(write.arbiterNames());
        }
        if (write.keepsUniqueKeys()) {
            writer.getTableWriter().assumeKeptUniqueKeys();
        }
        if (write.replacesKeys()) {
            writer.getTableWriter().assumeVacantKeys();
        }
    }

    /** See {@link TableWriter#extendInlineLimit}. */
    void extendInlineLimit() {
        writer.getTableWriter().extendInlineLimit();
    }

    /** Adds the later changes to {@code keys}, unless it is null. */
    void recordKeys(@Nullable ChangedKeys keys) {
        changedKeys = keys;
    }

    /** Adds the later changes to {@code keys}, unless it is null. */
    void recordAssignments(@Nullable AssignedKeys keys) {
        assignedKeys = keys;
        if (keys != null) {
            recordOrphanChanges(keys.getOrphanChanges());
        }
    }

    /** Adds the later changes to {@code changes}. {@link #recordAssignments} includes this. */
    void recordOrphanChanges(OrphanChanges changes) {
        orphanRecorder = changes.startWrite(write, snapshot, reservation);
    }

    /** Applies all of {@code changes}, and closes the stream. */
    void applyChanges(RowStream changes) {
        try (changes) {
            for (ResultSpool spool = applyUntilSpill(changes); spool != null; spool = applyUntilSpill(changes)) {
                applySpilledChanges(spool);
            }
        }
    }

    /** Returns null at the end of {@code stream}, or else the computed changes that must wait for a bulk permit and do not fit the heap. */
    private @Nullable ResultSpool applyUntilSpill(RowStream stream) {
        for (RowBatch batch = stream.readBatch(); batch != null; batch = stream.readBatch()) {
            RowBatch changes = deleteOldRows(batch);
            long sizeBytes = NullVectors.measureUnsharedBytes(changes);
            long bufferedBytes = stream.getBufferedBytes();
            if (!reservation.tryAddChanges(sizeBytes, bufferedBytes, scope.getCancellation())) {
                return AllocationBudget.NODE.runWithRetainedBytes(
                        sizeBytes + bufferedBytes, () -> spillChanges(changes, stream));
            }
            insertNewRows(changes);
        }
        return null;
    }

    /** Spills {@code changes}, and those of the batches that {@code stream} has buffered. Their old rows are deleted. */
    private ResultSpool spillChanges(RowBatch changes, RowStream stream) {
        ResultSpool spool = new ResultSpool(
                reservation.getSpillDirectory(),
                changes.columns().stream().map(ColumnVector::getType).toList());
        try {
            spillBatch(changes, spool);
            while (stream.getBufferedBytes() > 0) {
                spillBatch(deleteOldRows(Objects.requireNonNull(stream.readBatch())), spool);
            }
            return spool;
        } catch (RuntimeException failure) {
            spool.close();
            throw failure;
        }
    }

    private void spillBatch(RowBatch changes, ResultSpool spool) {
        int sliceRowCount = (int) Math.ceilDiv(changes.rowCount(), 1 + changes.getSizeBytes() / SPILLED_BATCH_BYTES);
        for (int start = 0; start < changes.rowCount(); start += sliceRowCount) {
            scope.getCancellation().throwIfCancelled();
            int[] rowIndexes = Indexes.createRange(start, Math.min(changes.rowCount(), start + sliceRowCount));
            spool.addBatch(changes.gather(rowIndexes, rowIndexes.length));
        }
    }

    private void applySpilledChanges(ResultSpool spool) {
        try (spool) {
            reservation.acquireBulkPermit(scope.getCancellation());
            for (RowBatch changes = spool.readBatch(); changes != null; changes = spool.readBatch()) {
                scope.getCancellation().throwIfCancelled();
                insertNewRows(changes);
            }
        }
    }

    /** {@code batch} may have the row numbers of {@link SourceOrder#numberChanges}, by which the RETURNING rows are then sorted. */
    void applyBatch(RowBatch batch) {
        RowBatch changes = deleteOldRows(batch);
        reservation.addChanges(NullVectors.measureUnsharedBytes(changes), scope.getCancellation());
        insertNewRows(changes);
    }

    /** Returns the changes of {@code batch} that take effect. */
    private RowBatch deleteOldRows(RowBatch batch) {
        isNumbered = batch.columns().size()
                > Write.FIRST_COLUMN_INDEX
                        + write.table().columns().size()
                        + write.returning().size();
        scope.getCancellation().throwIfCancelled();
        return writer.deleteOldRows(batch);
    }

    private void insertNewRows(RowBatch changes) {
        if (changedKeys != null) {
            changedKeys.addChanges(changes, reservation);
        }
        if (assignedKeys != null) {
            assignedKeys.addChanges(write, changes, snapshot, reservation);
        }
        orphanRecorder.accept(changes);
        RowBatch returned = writer.insertNewRows(changes);
        if (returned != null && returned.rowCount() > 0) {
            reservation.addRetainedRows(returned.getSizeBytes());
            returnedRows.add(returned);
        }
        scope.reportProgress(writer.getRowCount());
    }

    /** Inserts {@code rows}, which have the table's columns and have passed its checks. They do not count in {@link #getRowCount}. */
    void reinsertRows(RowBatch rows) {
        scope.getCancellation().throwIfCancelled();
        reservation.addChanges(rows.getSizeBytes(), scope.getCancellation());
        writer.getTableWriter().appendRows(rows);
    }

    /** Writes the buffered rows to a file, and lets another bulk statement run until the next {@link #applyBatch}. */
    void releaseBulkPermit() {
        writer.getTableWriter().endFile();
        reservation.finishRun();
    }

    /** Checks the keys, and returns the workspace with the changes. */
    Workspace finishChanges() {
        return writer.getTableWriter().finish();
    }

    long getRowCount() {
        return writer.getRowCount();
    }

    ReturnedRows getReturnedRows() {
        return isNumbered ? ReturnedRows.createNumbered(write, returnedRows) : new ReturnedRows(write, returnedRows);
    }

    @Override
    public void close() {
        writer.close();
    }
}
