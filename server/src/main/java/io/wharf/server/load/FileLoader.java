package io.wharf.server.load;

import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.RowBatch;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.duckdb.NumericFields;
import io.wharf.pgwire.copy.CopyEncoder;
import io.wharf.server.UsageException;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.function.ObjDoubleConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Sends CSV and Parquet files to one table with COPY, within the connection's transaction. */
public final class FileLoader {
    private static final CopyOptions TEXT_FORMAT = new CopyOptions(
            CopyOptions.Format.TEXT, '\t', "\\N", CopyOptions.Header.ABSENT, '"', '"', Set.of(), Set.of(), Set.of());
    private static final Pattern COPY_CONTEXT = Pattern.compile("COPY .*?, line (\\d+)(, column [^:]*)?");

    private final PGConnection connection;
    private final TargetTable table;
    private final CsvDialect dialect;
    private final TimeOptions timeOptions;
    private final List<String> skippedTitles = new ArrayList<>();
    private long skippedRowCount;

    public FileLoader(
            Connection connection,
            String tableName,
            List<String> skippedFieldNames,
            CsvDialect dialect,
            TimeOptions timeOptions)
            throws SQLException {
        this.connection = connection.unwrap(PGConnection.class);
        this.table = TargetTable.readTable(connection, tableName, skippedFieldNames);
        this.dialect = dialect;
        this.timeOptions = timeOptions;
    }

    /** Returns the row count. An error names the file and, where it is known, the line and column. */
    public long loadFiles(List<SourceFile> files, ObjDoubleConsumer<Path> progressListener) throws IOException {
        long rowCount = 0;
        try (ParquetWorkspace workspace = new ParquetWorkspace(files)) {
            for (SourceFile file : files) {
                rowCount += loadFile(file, workspace, fraction -> progressListener.accept(file.path(), fraction));
            }
        }
        return rowCount;
    }

    /** Returns the number of title lines and empty rows in the loaded files. */
    public long getSkippedRowCount() {
        return skippedRowCount;
    }

    /** Returns the file, number and text of each title line in the loaded files. */
    public List<String> getSkippedTitles() {
        return skippedTitles;
    }

    private long loadFile(SourceFile source, ParquetWorkspace workspace, DoubleConsumer progressListener) {
        Path path = source.path();
        try (BufferedInputStream input = new BufferedInputStream(new FileInputStream(path.toFile()));
                InputFile file = openFile(path, input, workspace)) {
            long rowCount = copyRows(
                    new PartitionedFile(file, source, table, dialect, timeOptions.timeZone()), progressListener);
            if (file instanceof CsvFile csvFile) {
                skippedRowCount += csvFile.getSkippedRowCount();
                csvFile.describeTitleLines().forEach(line -> skippedTitles.add(path + ", " + line));
            }
            return rowCount;
        } catch (UsageException | WharfException | IOException exception) {
            throw new UsageException(
                    path + ": " + InputFile.describeError(exception) + "\nNothing was loaded.", exception);
        }
    }

    private InputFile openFile(Path path, BufferedInputStream input, ParquetWorkspace workspace) throws IOException {
        FileFormat format = FileFormat.detectFormat(input);
        return format == FileFormat.PARQUET
                ? new ParquetFile(path, table, dialect, timeOptions, workspace)
                : new CsvFile(
                        input,
                        Files.size(path),
                        format == FileFormat.GZIPPED_CSV,
                        table,
                        dialect,
                        timeOptions.timeZone());
    }

    private long copyRows(InputFile file, DoubleConsumer progressListener) {
        String columnList = file.getColumns().stream()
                .map(column -> DuckDbTypes.quoteIdentifier(column.name()))
                .collect(Collectors.joining(", "));
        CopyEncoder encoder = new CopyEncoder(file.getColumns(), TEXT_FORMAT, ZoneOffset.UTC);
        OutputBuffer buffer = new OutputBuffer(0);
        try {
            CopyIn copy = connection.getCopyAPI().copyIn("COPY " + table.name() + " (" + columnList + ") FROM STDIN");
            long rowCount = 0;
            for (RowBatch batch = file.readBatch(); batch != null; batch = file.readBatch()) {
                checkNumericRange(file, batch, rowCount);
                rowCount += batch.rowCount();
                buffer.truncate(0);
                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                    encoder.writeRow(batch, rowIndex, buffer);
                }
                copy.writeToCopy(buffer.getBytes(), 0, buffer.size());
                progressListener.accept(file.getProgress());
            }
            return copy.endCopy();
        } catch (SQLException exception) {
            throw new UsageException(describeError(exception, file), exception);
        }
    }

    /** The server checks an unconstrained numeric only when it stores it, where it knows neither row nor column. */
    private static void checkNumericRange(InputFile file, RowBatch batch, long precedingRowCount) {
        List<ResultColumn> columns = file.getColumns();
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            SqlType type = columns.get(columnIndex).type();
            if (!Objects.requireNonNullElse(type.elementType(), type).equals(SqlType.NUMERIC)) {
                continue;
            }
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                try {
                    if (batch.getColumn(columnIndex).getValue(rowIndex) instanceof String text) {
                        NumericFields.checkRange(TextFormat.parseValue(text, type, ZoneOffset.UTC));
                    }
                } catch (WharfException exception) {
                    throw InputFile.createValueError(
                            file.describeRow(precedingRowCount + rowIndex + 1), columns.get(columnIndex), exception);
                }
            }
        }
    }

    private static String describeError(SQLException exception, InputFile file) {
        ServerErrorMessage error =
                exception instanceof PSQLException driverError ? driverError.getServerErrorMessage() : null;
        Matcher context = COPY_CONTEXT.matcher(error == null ? "" : Objects.toString(error.getWhere(), ""));
        if (error == null || !context.lookingAt()) {
            return String.valueOf(exception.getMessage());
        }
        return file.describeRow(Long.parseLong(context.group(1))) + Objects.toString(context.group(2), "") + ": "
                + error.getMessage();
    }
}
