package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** It has its own cluster, because the query can exhaust a worker's memory. */
class LongJsonArrayJoinTest {
    private static final List<String> JOINS = List.of(
            "json_array_elements_text(list) item JOIN codes ON code = item::int",
            "json_array_elements_text(list) item LEFT JOIN codes ON code = item::int + 1",
            "codes JOIN json_array_elements_text(list) item ON code = item::int");

    @Test
    void joinsTheElementsAfterAComma(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            cluster.executeSql("ingest-0", """
                    CREATE TABLE codes AS SELECT generate_series(1, 30000) AS code;
                    CREATE TABLE lists AS SELECT json_agg(code) AS list FROM codes""");

            for (String join : JOINS) {
                String query = "SELECT count(*) FROM lists, %s WHERE json_typeof(list) = 'array'".formatted(join);
                assertThat(cluster.queryLong("ingest-0", query)).as(join).isEqualTo(30_000);
            }
        }
    }
}
