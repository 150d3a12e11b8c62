package io.wharf.connectors.load;

import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.pgwire.copy.CopyDecoder;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.util.List;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** A file in PostgreSQL's text or CSV format, whose fields are {@code columns} in order. */
final class DelimitedFile implements InputFile {
    private static final int CHUNK_BYTES = 64 << 10;

    private final List<ResultColumn> columns;
    private final CopyDecoder decoder;
    private final RowErrors errors;

    /** An error that ends the file has the context "COPY {@code subject}, line N". */
    DelimitedFile(
            InputStream input,
            String subject,
            List<ResultColumn> columns,
            CopyOptions options,
            ZoneId timeZone,
            RowErrors errors)
            throws IOException {
        this.columns = columns;
        this.errors = errors;
        InputStream content = BOMInputStream.builder().setInputStream(input).get();
        byte[] chunk = new byte[CHUNK_BYTES];
        decoder = new CopyDecoder(
                target -> {
                    try {
                        int length = content.readNBytes(chunk, 0, chunk.length);
                        target.writeBytes(chunk, 0, length);
                        return length > 0;
                    } catch (IOException exception) {
                        throw new UncheckedIOException(exception);
                    }
                },
                subject,
                // RowConverter counts the elements of a value before it parses them.
                columns.stream()
                        .map(column -> ObjectMeter.hasElements(column.type())
                                ? new ResultColumn(column.name(), SqlType.TEXT)
                                : column)
                        .toList(),
                options,
                timeZone);
        decoder.keepBadRows();
    }

    @Override
    public List<ResultColumn> getColumns() {
        return columns;
    }

    @Override
    public long getLineNumber(int rowIndex) {
        return decoder.getLastOrigins().getLineNumber(rowIndex);
    }

    @Override
    public String formatRow(int rowIndex) {
        return decoder.getLastOrigins().getRowText(rowIndex);
    }

    @Override
    public @Nullable RowBatch readBatch() {
        RowBatch batch = decoder.readBatch();
        if (batch != null) {
            decoder.getLastOrigins()
                    .getErrors()
                    .forEach((rowIndex, error) -> errors.addError(rowIndex, "line " + getLineNumber(rowIndex), error));
        }
        return batch;
    }
}
