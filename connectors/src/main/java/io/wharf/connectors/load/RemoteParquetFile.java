package io.wharf.connectors.load;

import io.wharf.data.vector.RowBatch;
import io.wharf.sql.command.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link ParquetFile} that a worker process reads. The worker closes it with the next file or the task. */
final class RemoteParquetFile implements InputFile {
    private final ParquetWorkerProcess worker;
    private final MeteredInput responses;
    private final RowErrors errors;
    private final List<ResultColumn> columns;
    private long precedingRowCount;
    private int batchRowCount;

    /** {@code responses} reads those of {@code worker}. */
    RemoteParquetFile(ParquetWorkerProcess worker, MeteredInput responses, TargetTable table, RowErrors errors) {
        this.worker = worker;
        this.responses = responses;
        this.errors = errors;
        columns =
                worker
                        .sendRequest(new ParquetMessage.OpenFile(), ParquetMessage.Columns.class, responses)
                        .indexes()
                        .stream()
                        .map(table.columns()::get)
                        .toList();
    }

    @Override
    public List<ResultColumn> getColumns() {
        return columns;
    }

    @Override
    public String getPositionUnit() {
        return "row";
    }

    @Override
    public long getLineNumber(int rowIndex) {
        return precedingRowCount + rowIndex + 1;
    }

    @Override
    public String formatRow(int rowIndex) {
        return worker.sendRequest(new ParquetMessage.FormatRow(rowIndex), ParquetMessage.RowText.class, responses)
                .text();
    }

    @Override
    public @Nullable RowBatch readBatch() {
        ParquetMessage.Rows rows =
                worker.sendRequest(new ParquetMessage.ReadBatch(), ParquetMessage.Rows.class, responses);
        RowBatch batch = rows.batch();
        precedingRowCount += batchRowCount;
        batchRowCount = batch == null ? 0 : batch.rowCount();
        rows.invalidRows().forEach(row -> errors.addError(row.rowIndex(), row.position(), row.error()));
        return batch;
    }
}
