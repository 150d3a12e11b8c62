package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConcurrentVacuumTest extends EngineTestBase {
    @Test
    void skipsTablesThatAreDroppedMeanwhile() throws Exception {
        List<String> tableNames =
                IntStream.range(0, 200).mapToObj(index -> "staging_" + index).toList();
        tableNames.forEach(name -> local.execute("CREATE TABLE " + name + " AS SELECT 1 AS id"));
        String versionQuery = "SELECT current_version FROM wharf_history";
        String initialVersion = remote.queryValue(versionQuery);

        runConcurrently(2, index -> {
            if (index == 0) {
                local.execute("VACUUM FULL");
            } else {
                await().pollInterval(Duration.ofMillis(1))
                        .atMost(Duration.ofMinutes(1))
                        .until(() -> !remote.queryValue(versionQuery).equals(initialVersion));
                remote.execute("DROP TABLE " + String.join(", ", tableNames));
            }
        });

        assertThat(local.query("SELECT file_count FROM wharf_table_storage")).containsExactly("1");
    }
}
