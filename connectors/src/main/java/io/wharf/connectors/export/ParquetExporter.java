package io.wharf.connectors.export;

import io.wharf.common.UsageException;
import io.wharf.connectors.ResultSets;
import io.wharf.sql.command.ResultColumn;
import io.wharf.sql.parser.Parser;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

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
                List<ResultColumn> columns = ResultSets.readColumns(rows);
                if (columns.isEmpty()) {
                    throw new UsageException("--query returns no columns, but a Parquet file needs at least one");
                }
                ParquetEncoder encoder = new ParquetEncoder(columns, "snappy", MEMORY_LIMIT_BYTES);
                ResultStream stream = new ResultStream(rows, encoder.getVectorTypes());
                Path file = encoder.writeFile(stream, output.getStagingDirectory());
                long rowCount = stream.finishReading();
                output.publishFile(file);
                return rowCount;
            }
        }
    }
}
