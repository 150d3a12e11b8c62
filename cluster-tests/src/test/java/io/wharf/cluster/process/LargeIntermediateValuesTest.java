package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.CountingOutputStream;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Queries whose series, function arguments, function results or rows would exceed a query worker's heap as one batch. */
class LargeIntermediateValuesTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.start(directory, "ingest");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void generatesNumericSeriesUpToItsLimit() throws SQLException {
        assertThat(queryValue("SELECT count(*) FROM generate_series(1::numeric, 10000000)"))
                .isEqualTo("10000000");
    }

    @Test
    void appliesFunctionToWideValues() throws SQLException {
        assertThat(
                        queryValue(
                                "SELECT sum(length(format('%s:', repeat(md5(i::text), 8000)))) FROM generate_series(1, 2048) i"))
                .isEqualTo("524290048");
    }

    @Test
    void streamsWideRows() throws SQLException, IOException {
        try (Connection connection = cluster.openConnection("ingest-0");
                CountingOutputStream output = new CountingOutputStream(OutputStream.nullOutputStream())) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut(
                            "COPY (SELECT repeat(md5(i::text), 8000) FROM generate_series(1, 1500) i) TO STDOUT",
                            output);
            assertThat(output.getCount()).isEqualTo(1500L * 256_001);
        }
    }

    private static String queryValue(String sql) throws SQLException {
        try (Connection connection = cluster.openConnection("ingest-0", "wharf", new Properties());
                Statement statement = connection.createStatement()) {
            statement.execute("SET enable_local_executor = off");
            try (ResultSet rows = statement.executeQuery(sql)) {
                assertThat(rows.next()).isTrue();
                return rows.getString(1);
            }
        }
    }
}
