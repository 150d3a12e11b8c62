package io.wharf.connectors.load;

import com.google.common.io.CountingInputStream;
import io.wharf.common.UsageException;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.RowBatch;
import io.wharf.duckdb.NumericFields;
import io.wharf.sql.command.ResultColumn;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.function.ObjDoubleConsumer;
import org.postgresql.PGConnection;

/** Sends CSV, JSON lines and Parquet files to one table with COPY, within the connection's transaction. */
public final class FileLoader {
    private final PGConnection connection;
    private final TargetTable table;
    private final Set<String> defaultColumnNames;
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
        this.defaultColumnNames = table.readDefaultColumnNames(connection);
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
        try (CountingInputStream rawInput = new CountingInputStream(new FileInputStream(path.toFile()));
                BufferedInputStream input = FileFormat.openContent(rawInput)) {
            if (source.isListed() && FileFormat.isDecompressed(input) && FileFormat.isEmpty(input)) {
                return 0;
            }
            double sizeBytes = (double) Math.max(1, Files.size(path));
            try (InputFile file = openFile(path, input, workspace)) {
                long rowCount = copyRows(
                        new PartitionedFile(
                                file,
                                source.getDirectoryNames(),
                                source.directoryDepth(),
                                table,
                                dialect,
                                timeOptions.timeZone(),
                                RowErrors.THROW),
                        () -> progressListener.accept(
                                file instanceof ParquetFile parquetFile
                                        ? parquetFile.getProgress()
                                        : (double) rawInput.getCount() / sizeBytes));
                if (file instanceof CsvFile csvFile) {
                    skippedRowCount += csvFile.getSkippedRowCount();
                    csvFile.describeTitleLines().forEach(line -> skippedTitles.add(path + ", " + line));
                }
                return rowCount;
            }
        } catch (UsageException | WharfException | IOException exception) {
            throw new UsageException(
                    path + ": " + InputFile.describeError(exception) + "\nNothing was loaded.", exception);
        }
    }

    private InputFile openFile(Path path, BufferedInputStream input, ParquetWorkspace workspace) throws IOException {
        return switch (FileFormat.detectFormat(input, dialect.encoding())) {
            case PARQUET -> openParquetFile(path, input, workspace);
            case JSON_LINES ->
                new JsonLinesFile(
                        FileFormat.convertToUtf8(input, dialect.encoding()),
                        table,
                        dialect,
                        timeOptions.timeZone(),
                        RowErrors.THROW,
                        ObjectMeter.UNLIMITED);
            case CSV ->
                new CsvFile(input, table, dialect, timeOptions.timeZone(), RowErrors.THROW, ObjectMeter.UNLIMITED);
        };
    }

    private ParquetFile openParquetFile(Path path, BufferedInputStream input, ParquetWorkspace workspace)
            throws IOException {
        Path plainFile = path;
        if (FileFormat.isDecompressed(input)) {
            plainFile = workspace.getTemporaryFile().resolveSibling("decompressed.parquet");
            Files.copy(input, plainFile, StandardCopyOption.REPLACE_EXISTING);
        }
        try {
            return new ParquetFile(plainFile, table, dialect, timeOptions, workspace, false, RowErrors.THROW);
        } catch (UsageException | WharfException exception) {
            throw exception;
        } catch (RuntimeException | StackOverflowError failure) {
            throw ParquetFile.createDamageError(failure);
        }
    }

    private long copyRows(InputFile file, Runnable progressListener) {
        CopySender sender = new CopySender(connection, table.name(), file, defaultColumnNames);
        for (RowBatch batch = file.readBatch(); batch != null; batch = file.readBatch()) {
            checkNumericRange(file, batch);
            sender.sendBatch(batch);
            progressListener.run();
        }
        return sender.finishRows();
    }

    /** The server checks an unconstrained numeric only when it stores it, where it knows neither row nor column. */
    private static void checkNumericRange(InputFile file, RowBatch batch) {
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
                            file.getPositionUnit() + " " + file.getLineNumber(rowIndex),
                            columns.get(columnIndex),
                            exception);
                }
            }
        }
    }
}
