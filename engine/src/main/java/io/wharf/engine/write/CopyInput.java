package io.wharf.engine.write;

import io.wharf.common.Cancellation;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.admission.WriteAdmission;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.ResultColumn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of COPY FROM STDIN. A small input is kept, so that its statement can run again. */
public final class CopyInput implements AutoCloseable {
    /** A bulk statement that waits this long for one batch gives up its permit. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

    private final Cancellation cancellation;
    private final List<ResultColumn> columns;
    private RowStream stream;
    private final List<RowBatch> firstBatches;
    private boolean exhausted;
    private boolean fullyBuffered;

    /**
     * Reads {@code stream} to its end, or until the statement is known to be bulk, and charges the rows to {@code
     * reservation}. A failure closes the stream and releases the reservation.
     */
    public CopyInput(
            List<ResultColumn> columns, RowStream stream, WriteReservation reservation, Cancellation cancellation) {
        this.cancellation = cancellation;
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

    /** Throws 40001 unless {@code copy} has {@code parsedColumns}, as which its input was parsed. */
    public static void requireSameColumns(List<ResultColumn> parsedColumns, Command.CopyFrom copy) {
        if (!copy.columns().equals(parsedColumns)) {
            throw new WharfException(SqlState.SERIALIZATION_FAILURE, "the table's columns changed during COPY");
        }
    }

    /** Returns whether {@link #forEachChunk} may be called more than once. */
    boolean isFullyBuffered() {
        return fullyBuffered;
    }

    List<ResultColumn> getColumns() {
        return columns;
    }

    /** Passes the rows to {@code consumer} in chunks of bounded size, and runs {@code idleAction} while the client sends none. */
    void forEachChunk(Consumer<List<RowBatch>> consumer, Runnable idleAction) {
        consumer.accept(firstBatches);
        if (!fullyBuffered) {
            firstBatches.clear();
        }
        while (!exhausted) {
            RowBatch batch = readBatch(idleAction);
            exhausted = batch == null;
            if (batch != null) {
                consumer.accept(List.of(batch));
            }
        }
    }

    @Override
    public void close() {
        stream.close();
        // The transaction's log outlives the stream, whose buffers no budget covers.
        stream = () -> {
            throw new IllegalStateException("the input of COPY is closed");
        };
    }

    private @Nullable RowBatch readBatch(Runnable idleAction) {
        long startNanos = System.nanoTime();
        return CancellationPoints.runCancellable(
                        () -> {
                            cancellation.throwIfCancelled();
                            if (System.nanoTime() - startNanos > IDLE_TIMEOUT.toNanos()) {
                                var _ = CancellationPoints.runCancellable(cancellation::throwIfCancelled, () -> {
                                    idleAction.run();
                                    return true;
                                });
                            }
                        },
                        () -> Optional.ofNullable(stream.readBatch()))
                .orElse(null);
    }

    private List<RowBatch> readFirstBatches(WriteReservation reservation) {
        List<RowBatch> batches = new ArrayList<>();
        for (long sizeBytes = 0; sizeBytes <= WriteAdmission.BULK_THRESHOLD_BYTES; ) {
            RowBatch batch = readBatch(() -> {});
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
