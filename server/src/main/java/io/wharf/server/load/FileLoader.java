package io.wharf.server.load;

import io.wharf.common.WharfException;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.vector.RowBatch;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.pgwire.copy.CopyEncoder;
import io.wharf.server.UsageException;
import io.wharf.sql.command.CopyOptions;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.ZipException;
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

    public FileLoader(Connection connection, String tableName, List<String> skippedFieldNames, CsvDialect dialect)
            throws SQLException {
        this.connection = connection.unwrap(PGConnection.class);
        this.table = TargetTable.readTable(connection, tableName, skippedFieldNames);
        this.dialect = dialect;
    }

    /** Returns the row count. An error names the file and, where it is known, the line and column. */
    public long loadFile(Path path, DoubleConsumer progressListener) throws IOException {
        boolean parquet = path.toString().toLowerCase(Locale.ROOT).endsWith(".parquet");
        try (InputFile file = parquet ? new ParquetFile(path, table) : new CsvFile(path, table, dialect)) {
            return copyRows(file, progressListener);
        } catch (UsageException | WharfException | ZipException | EOFException exception) {
            throw new UsageException(path + ": " + exception.getMessage() + "\nNothing was loaded.", exception);
        }
    }

    private long copyRows(InputFile file, DoubleConsumer progressListener) {
        String columnList = file.getColumns().stream()
                .map(column -> DuckDbTypes.quoteIdentifier(column.name()))
                .collect(Collectors.joining(", "));
        CopyEncoder encoder = new CopyEncoder(file.getColumns(), TEXT_FORMAT, ZoneOffset.UTC);
        OutputBuffer buffer = new OutputBuffer(0);
        try {
            CopyIn copy = connection.getCopyAPI().copyIn("COPY " + table.name() + " (" + columnList + ") FROM STDIN");
            for (RowBatch batch = file.readBatch(); batch != null; batch = file.readBatch()) {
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
