package io.wharf.executor.distributed;

import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.Cancellation;
import io.wharf.common.FutureResults;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ChangeWriter;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.bucket.BucketLoader.LoadReport;
import io.wharf.executor.bucket.BucketLoader.RejectedRow;
import io.wharf.executor.bucket.BucketStore;
import io.wharf.executor.bucket.BucketStore.BadRow;
import io.wharf.executor.bucket.BucketStore.LoadTask;
import io.wharf.executor.proto.WriteRequest;
import io.wharf.executor.proto.WriteResponse;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.table.TableStorage;
import io.wharf.table.write.PartTargets;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs the tasks of COPY from a bucket. A task only uploads new files, so running it twice does no harm. */
record LoadWorker(BucketStore store, QueryExecutor executor, TableStorage storage) {
    WriteResponse runRemoteTask(WriteRequest request, ExecutionContext context) {
        return runTask(
                request,
                executor.prepareQuery(PlanEncoding.decodePlan(request.getQuery().getPlan())),
                new Semaphore(1),
                context);
    }

    /** {@code query} turns input rows into changes. Each of its executions holds one of {@code queryPermits}. */
    WriteResponse runTask(WriteRequest request, PreparedQuery query, Semaphore queryPermits, ExecutionContext context) {
        // Parsing never blocks, so on a virtual thread it would delay the others of its carrier.
        return FutureResults.awaitResult(CompletableFuture.supplyAsync(
                () -> context.cancellation()
                        .runWithCancellableWaits(() -> writePart(
                                request,
                                rows -> {
                                    Cancellation.acquireCancellably(queryPermits, 1);
                                    try {
                                        return query.execute(context.withInputs(name -> name.equals(
                                                                Command.CopyFrom.INPUT_NAME)
                                                        ? List.of(rows)
                                                        : context.inputs().apply(name)))
                                                .readAllBatches();
                                    } finally {
                                        queryPermits.release();
                                    }
                                },
                                context.session().getTimeZone())),
                Thread.ofPlatform().name("bucket-load").daemon()::start));
    }

    private WriteResponse writePart(
            WriteRequest request, Function<RowBatch, List<RowBatch>> computeChanges, ZoneId timeZone) {
        LoadTask task = PlanEncoding.decodeValue(LoadTask.class, request.getLoadTask());
        PartTargets.Target target;
        try {
            target = PartTargets.decodeTarget(storage, request.getTarget());
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
        try (ChangeWriter writer = new ChangeWriter(
                Write.Kind.INSERT, Write.RepeatPolicy.FAIL, target.table(), List.of(), target.workspace())) {
            RowInserter inserter = new RowInserter(task, writer, computeChanges);
            store.readRanges(task, timeZone, inserter::startFile);
            return WriteResponse.newBuilder()
                    .setPart(writer.getTableWriter().finishPart())
                    .setRowCount(writer.getRowCount())
                    .setLoadReport(PlanEncoding.encodeValue(LoadReport.class, inserter.report))
                    .build();
        }
    }

    private static final class RowInserter implements BucketStore.RowConsumer {
        private final LoadTask task;
        private final ChangeWriter writer;
        private final Function<RowBatch, List<RowBatch>> computeChanges;
        private final LoadReport report = new LoadReport(new HashMap<>(), new HashMap<>(), new ArrayList<>());
        private String url = "";
        private long rejectedBytes;

        RowInserter(LoadTask task, ChangeWriter writer, Function<RowBatch, List<RowBatch>> computeChanges) {
            this.task = task;
            this.writer = writer;
            this.computeChanges = computeChanges;
        }

        RowInserter startFile(BucketStore.BucketFile file) {
            url = file.url();
            return this;
        }

        /** A batch that fails leaves the writer unchanged, so its bad rows are found by bisection. */
        @Override
        public void acceptRows(RowBatch rows, BiFunction<Integer, WharfException, BadRow> describeRow) {
            Cancellation.checkWait();
            try {
                List<RowBatch> changes = computeChanges.apply(rows);
                var _ = writer.applyBatch(
                        changes.size() == 1
                                ? changes.getFirst()
                                : RowBatch.concatenate(
                                        changes.getFirst().columns().stream()
                                                .map(ColumnVector::getType)
                                                .toList(),
                                        changes));
                report.rowCountsByUrl().merge(url, (long) rows.rowCount(), Long::sum);
            } catch (WharfException error) {
                if (!isRejectable(error) && error.getSqlState() != SqlState.INSUFFICIENT_PRIVILEGE) {
                    throw error;
                }
                if (rows.rowCount() == 1) {
                    rejectRow(describeRow.apply(0, error));
                    return;
                }
                int middle = rows.rowCount() / 2;
                acceptRows(rows.gather(IntStream.range(0, middle).toArray(), middle), describeRow);
                acceptRows(
                        rows.gather(IntStream.range(middle, rows.rowCount()).toArray(), rows.rowCount() - middle),
                        (index, cause) -> describeRow.apply(middle + index, cause));
            }
        }

        @Override
        public void rejectRow(BadRow row) {
            WharfException error = row.error();
            // Only the conversion of a value, such as a numeric NaN, passes 0A000 to this method.
            boolean isBadValue = isRejectable(error) || error.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED;
            if (task.bucket().rejectedRowTable().isEmpty() || !isBadValue) {
                throw error.withContext("COPY %s, file %s, line %d%s"
                        .formatted(
                                task.tableName(),
                                url,
                                row.lineNumber(),
                                row.columnName() == null ? "" : ", column " + row.columnName()));
            }
            RejectedRow rejected = new RejectedRow(
                    url,
                    row.lineNumber(),
                    row.columnName(),
                    error.getSqlState().getCode(),
                    replaceNulCharacters(String.valueOf(error.getMessage())),
                    replaceNulCharacters(row.text()));
            report.rejectedRows().add(rejected);
            rejectedBytes += rejected.estimateSizeBytes();
            rejected.checkLimits(
                    report.rejectedRows().size(), rejectedBytes, task.bucket().rejectLimit());
        }

        @Override
        public void addEmptyRows(long rowCount) {
            report.emptyRowCountsByUrl().merge(url, rowCount, Long::sum);
        }

        private static boolean isRejectable(WharfException error) {
            return error.getSqlState().isDataException()
                    || error.getSqlState() == SqlState.NOT_NULL_VIOLATION
                    || error.getSqlState() == SqlState.CHECK_VIOLATION;
        }

        private static String replaceNulCharacters(String text) {
            return text.replace('\0', '\uFFFD');
        }
    }
}
