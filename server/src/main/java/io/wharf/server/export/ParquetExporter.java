package io.wharf.server.export;

import io.wharf.duckdb.BatchSource;
import io.wharf.duckdb.DuckDbConnection;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbRelation;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.server.ParquetScans;
import io.wharf.server.ResultSets;
import io.wharf.server.UsageException;
import io.wharf.sql.parser.Parser;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Streams a query's result from a cursor to DuckDB's Parquet writer. */
public final class ParquetExporter {
    private static final long MEMORY_LIMIT_BYTES = 4L << 30;

    private ParquetExporter() {}

    /** Returns the row count. */
    public static long exportQuery(Connection connection, String query, OutputFile output)
            throws IOException, SQLException {
        // A COMMIT in a script would end the read-only transaction.
        int statementCount = Parser.parseStatements(query).size();
        if (statementCount > 1) {
            throw new UsageException("--query must be one statement, but has " + statementCount);
        }
        connection.setAutoCommit(false);
        connection.setReadOnly(true);
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.setFetchSize(ResultStream.BATCH_ROW_COUNT);
            try (ResultSet rows = statement.executeQuery(query)) {
                List<ExportColumn> columns = ResultSets.readColumns(rows).stream()
                        .map(ExportColumn::new)
                        .toList();
                checkNames(columns);
                return writeRows(new ResultStream(rows, columns), columns, output);
            }
        }
    }

    /** DuckDB would rename a column whose name differs from another only in letter case. */
    private static void checkNames(List<ExportColumn> columns) {
        if (columns.isEmpty()) {
            throw new UsageException("--query returns no columns, but a Parquet file needs at least one");
        }
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (ExportColumn column : columns) {
            if (!names.add(column.getName())) {
                throw column.createError("the name is not unique; rename the column with AS");
            }
        }
    }

    private static long writeRows(ResultStream rows, List<ExportColumn> columns, OutputFile output)
            throws IOException, SQLException {
        Path directory = output.getStagingDirectory();
        try (DuckDbInstance duckDb = DuckDbInstance.open(new DuckDbSettings(
                        1,
                        MEMORY_LIMIT_BYTES,
                        directory.resolve("spill"),
                        ParquetScans.listAllowedPaths(directory),
                        false));
                DuckDbConnection connection = duckDb.connect();
                DuckDbRelation relation = new DuckDbRelation(
                        columns.stream().map(ExportColumn::getVectorType).toList(),
                        ResultStream.BATCH_ROW_COUNT,
                        () -> new BatchSource(rows))) {
            // ROW_GROUP_SIZE_BYTES requires this setting. The instance's single thread still writes the rows in order.
            connection.setOrderPreserved(false);
            Path file = directory.resolve("rows.parquet");
            connection.execute(formatCopy(columns, ExportColumn::formatConversion, relation.getSql(), file));
            long rowCount = rows.finishReading();
            if (columns.stream().anyMatch(ExportColumn::isUnconstrainedNumeric)) {
                String source = ParquetScans.formatScan(file);
                file = directory.resolve("decimals.parquet");
                connection.execute(formatCopy(columns, ExportColumn::formatDecimalConversion, source, file));
            }
            output.publishFile(file);
            return rowCount;
        }
    }

    private static String formatCopy(
            List<ExportColumn> columns, BiFunction<ExportColumn, String, String> conversion, String source, Path file) {
        String selectList = IntStream.range(0, columns.size())
                .mapToObj(index -> conversion.apply(columns.get(index), "#" + (index + 1)))
                .collect(Collectors.joining(", "));
        return "COPY (SELECT %s FROM %s) TO %s (FORMAT parquet, ROW_GROUP_SIZE_BYTES '128MB')"
                .formatted(selectList, source, DuckDbTypes.quoteString(file.toString()));
    }
}
