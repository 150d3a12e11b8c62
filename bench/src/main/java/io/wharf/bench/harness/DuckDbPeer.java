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

    /** Appends blocks of rows in the text format of COPY, without escapes, to {@code table}. */
    public synchronized void copyRows(String table, List<byte[]> blocks) throws SQLException {
        try (OutputStream output = Files.newOutputStream(directory.resolve("rows.tsv"))) {
            for (byte[] block : blocks) {
                output.write(block);
            }
        } catch (IOException exception) {
            throw new SQLException(exception);
        }
        executeStatement("COPY " + table + " FROM " + quoteFile("rows.tsv")
                + " (FORMAT csv, DELIMITER '\t', HEADER false, AUTO_DETECT false)");
    }

    @Override
    public void close() throws SQLException, IOException {
        connection.close();
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
