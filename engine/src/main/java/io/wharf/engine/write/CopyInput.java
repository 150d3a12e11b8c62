package io.wharf.engine.write;

import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.admission.WriteAdmission;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.sql.command.ResultColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The rows of COPY FROM STDIN. A small input is kept, so that its statement can run again. */
public final class CopyInput implements AutoCloseable {
    private final List<ResultColumn> columns;
    private final RowStream stream;
    private final List<RowBatch> firstBatches;
    private boolean exhausted;
    private boolean fullyBuffered;

    /**
     * Reads {@code stream} to its end, or until the statement is known to be bulk, and charges the rows to {@code
     * reservation}. A failure closes the stream and releases the reservation.
     */
    public CopyInput(List<ResultColumn> columns, RowStream stream, WriteReservation reservation) {
        this.columns = columns;
        this.stream = stream;
        try {
            this.firstBatches = readFirstBatches(reservation);
        } catch (RuntimeException | Error e) {
            reservation.releaseAll();
            stream.close();
            throw e;
        }
        this.fullyBuffered = exhausted;
    }

    /** Returns whether {@link #forEachChunk} may be called more than once. */
    boolean isFullyBuffered() {
        return fullyBuffered;
    }

    List<ResultColumn> getColumns() {
        return columns;
    }

    /** Passes the rows to {@code consumer} in chunks of bounded size. */
    void forEachChunk(Consumer<List<RowBatch>> consumer) {
        consumer.accept(firstBatches);
        while (!exhausted) {
            RowBatch batch = stream.readBatch();
            exhausted = batch == null;
            if (batch != null) {
                consumer.accept(List.of(batch));
            }
        }
    }

    @Override
    public void close() {
        stream.close();
    }

    private List<RowBatch> readFirstBatches(WriteReservation reservation) {
        List<RowBatch> batches = new ArrayList<>();
        for (long sizeBytes = 0; sizeBytes <= WriteAdmission.BULK_THRESHOLD_BYTES; ) {
            RowBatch batch = stream.readBatch();
            if (batch == null) {
                exhausted = true;
                break;
            }
            reservation.addRetainedRows(batch.getSizeBytes());
            batches.add(batch);
            sizeBytes += batch.getSizeBytes();
        }
        return batches;
    }
}
