package io.wharf.bench.harness;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;

/** A DuckDB database in a temporary directory, on all of this process's cores, as a peer for MERGE and scans. */
public final class DuckDbPeer implements AutoCloseable {
    private final Path directory;
    private final Connection connection;

    public DuckDbPeer() throws IOException, SQLException {
        directory = Files.createTempDirectory("wharf-duckdb-peer");
        Properties properties = new Properties();
        properties.setProperty("threads", Integer.toString(Runtime.getRuntime().availableProcessors()));
        properties.setProperty("autoinstall_known_extensions", "false");
        connection = DriverManager.getConnection("jdbc:duckdb:" + directory.resolve("peer.duckdb"), properties);
    }

    public Connection getConnection() {
        return connection;
    }

    /** Returns an SQL literal with the path of a file in the temporary directory. */
    public String quoteFile(String name) {
        return "'" + directory.resolve(name).toString().replace("'", "''") + "'";
    }

    /** Runs {@code sql}, and returns its seconds. */
    public double executeStatement(String sql) throws SQLException {
        long startTime = Clock.getNanos();
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
        return Clock.getSecondsSince(startTime);
    }

    /** Appends blocks of rows in the text format of COPY, with no escape but that of NULL, to {@code table}. */
    public synchronized void copyRows(String table, List<byte[]> blocks) throws SQLException {
        try (OutputStream output = Files.newOutputStream(directory.resolve("rows.tsv"))) {
            for (byte[] block : blocks) {
                output.write(block);
            }
        } catch (IOException exception) {
            throw new SQLException(exception);
        }
        executeStatement("COPY " + table + " FROM " + quoteFile("rows.tsv")
                + " (FORMAT csv, DELIMITER '\t', NULLSTR '\\N', HEADER false, AUTO_DETECT false)");
    }

    /** Replaces {@code table} by {@code view}, which reads a Parquet file with Wharf's encoding. */
    public void convertToParquet(String table, String view) throws SQLException {
        String file = quoteFile(view + ".parquet");
        executeStatement("COPY " + table + " TO " + file
                + " (FORMAT parquet, PARQUET_VERSION v2, COMPRESSION zstd, COMPRESSION_LEVEL 1)");
        executeStatement("DROP TABLE " + table + "; CREATE VIEW " + view + " AS FROM read_parquet(" + file + ")");
        executeStatement("SET parquet_metadata_cache = true");
    }

    @Override
    public void close() throws SQLException, IOException {
        connection.close();
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
