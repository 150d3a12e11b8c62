package io.wharf.cluster.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.wharf.bench.harness.PostgresServer;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares PostgreSQL with a group of three nodes that distributes every query, however small its tables are. */
class DistributedDifferentialTest {
    private static final String NODE = "ingest-0";
    private static final String SCRIPTS =
            "queries,analytics,subquery_shapes,subquery_comparisons,shared_subqueries,late_projections,quotients";
    private static final int GENERATED_STATEMENT_COUNT = 60;

    private static TestCluster cluster;
    private static PostgresServer postgres;
    private static Comparison comparison;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        postgres = Comparison.startPostgres();
        cluster = TestCluster.startConfigured(
                directory, "[compute]\ndistributed_scan_rows = 1\n", "ingest", "ingest", "ingest");
        comparison = Comparison.create(postgres, cluster, NODE);
    }

    @AfterAll
    static void stopServers() throws IOException {
        postgres.close();
        cluster.close();
    }

    private static List<List<String>> listScripts() throws IOException {
        List<List<String>> scripts = new ArrayList<>();
        for (String name : Splitter.on(',').split(System.getProperty("wharf.differential.scripts", SCRIPTS))) {
            scripts.add(Script.readLines(name));
        }
        for (long seed : DifferentialTest.listSeeds().toArray()) {
            scripts.add(StatementGenerator.generateScript(seed, GENERATED_STATEMENT_COUNT));
            scripts.add(
                    StatementGenerator.generateScript("facts", "computed_columns", seed, GENERATED_STATEMENT_COUNT));
            scripts.add(StatementGenerator.generateScript("orders", "nested_queries", seed, GENERATED_STATEMENT_COUNT));
        }
        return scripts;
    }

    @Test
    void scriptsMatchPostgres() throws Exception {
        List<Future<List<String>>> runs = new ArrayList<>();
        try (ExecutorService threads =
                Executors.newFixedThreadPool(Math.min(4, Runtime.getRuntime().availableProcessors()))) {
            for (List<String> lines : listScripts()) {
                runs.add(threads.submit(() -> comparison.findDifferences(
                        Script.parseSteps(lines, Variant.FILES_GENERAL), Variant.FILES_GENERAL)));
            }
        }
        List<String> differences = new ArrayList<>();
        for (Future<List<String>> run : runs) {
            differences.addAll(run.get());
        }
        assertThat(String.join("\n", differences)).isEmpty();
        assertThat(cluster.readMetric("ingest-2", "wharf_exchange_received_bytes_total"))
                .isPositive();
    }
}
