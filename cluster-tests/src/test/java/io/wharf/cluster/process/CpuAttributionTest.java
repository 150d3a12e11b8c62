package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class CpuAttributionTest {
    private static final String NODE = "ingest-0";

    @Test
    void chargesTheStatementThatComputes(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest");
                Connection sleeper = cluster.openConnection(NODE);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.executeSql(NODE, "CREATE TABLE numbers AS SELECT n::float8 FROM generate_series(1, 500000) n");
            TestCluster.executeSql(sleeper, "SELECT pg_sleep(0)");
            long startGroupMillis = readGroupMillis(cluster);
            Future<?> join = threads.submit(() ->
                    assertThatThrownBy(() -> cluster.executeSql(NODE, """
                            SET statement_timeout = '4s';
                            SELECT count(*) FROM numbers a, numbers b WHERE a.n * b.n = a.n + b.n + 0.5""")).hasMessageContaining("statement timeout"));
            while (!join.isDone()) {
                TestCluster.executeSql(sleeper, "SELECT pg_sleep(0.5)");
            }
            join.get();

            long joinMillis = readStatementMillis(cluster, "%numbers a%");
            assertThat(joinMillis).isGreaterThan(5 * readStatementMillis(cluster, "%pg_sleep%"));
            assertThat(readGroupMillis(cluster) - startGroupMillis).isGreaterThanOrEqualTo(joinMillis);
        }
    }

    private static long readStatementMillis(TestCluster cluster, String queryPattern) throws SQLException {
        return cluster.queryLong(
                NODE,
                "SELECT sum(cpu_ms)::bigint FROM wharf_query_history WHERE query LIKE '%s'".formatted(queryPattern));
    }

    private static long readGroupMillis(TestCluster cluster) throws SQLException {
        return cluster.queryLong(NODE, "SELECT (1000 * sum(cpu_seconds))::bigint FROM wharf_group_usage");
    }
}
