package io.wharf.connectors.load;

import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.pgwire.copy.RowOrigins.RowError;
import io.wharf.sql.command.BucketOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between a node and a {@link ParquetWorker}. Each request gets one response, which may be a {@link Failure}. */
sealed interface ParquetMessage {
    /** Precedes the other requests of a task, whose file is {@link ParquetDownload#FILE_NAME} in {@code directory}. The response is {@link Done}. */
    record StartTask(String directory, TargetTable table, BucketOptions options, String timeZoneId)
            implements ParquetMessage {}

    /** Closes the file and deletes the directory. The response is {@link Done}. */
    record EndTask() implements ParquetMessage {}

    record Done() implements ParquetMessage {}

    /** The file is the footer of an object of {@code sizeBytes}. The response is a {@link Selection}. */
    record SelectRowGroups(long sizeBytes, long startOffset, long endOffset) implements ParquetMessage {}

    /** The bytes of the object that the file needs, and the number of rows before them. */
    record Selection(long startOffset, long endOffset, long precedingRowCount) implements ParquetMessage {}

    /** The response is {@link Columns}. */
    record OpenFile() implements ParquetMessage {}

    /** The index in the table of each batch column. */
    record Columns(List<Integer> indexes) implements ParquetMessage {}

    /** The response is {@link Rows}. */
    record ReadBatch() implements ParquetMessage {}

    /** {@code batch} is null at the end of the file. */
    record Rows(@Nullable RowBatch batch, List<InvalidRow> invalidRows) implements ParquetMessage {}

    record InvalidRow(int rowIndex, String position, RowError error) {}

    /** The response is a {@link RowText}. */
    record FormatRow(int rowIndex) implements ParquetMessage {}

    record RowText(String text) implements ParquetMessage {}

    record Failure(WharfException error) implements ParquetMessage {}
}
