package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.maintenance.collection.GarbageCollector;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The default of an added column is in the table's definition, and after a rewrite also in files and their statistics. */
class DefaultErasureTest extends InProcessCluster {
    private static final String SECRET = "Kq7xW2pZ";

    @ParameterizedTest
    @ValueSource(strings = {"", "VACUUM FULL counters"})
    void vacuumErasesDefaultOfDroppedColumn(String rewriteSql) {
        catalog.putRole(new Role("admin", true, ScramVerifier.createFromPassword("secret")));
        InProcessNode node = startNode("ingest-0");
        CounterTable table = node.createCounters(DATABASE);
        table.putCounter(1, 1);
        try (InProcessEngine engine = new InProcessEngine(node)) {
            engine.executeString(DATABASE, "ALTER TABLE counters ADD code text DEFAULT '" + SECRET + "'");
            engine.executeString(DATABASE, rewriteSql);
            waitUntilAsserted(() -> assertThat(listKeysWithSecret())
                    .anyMatch(key -> key.startsWith(openLog(table).getCheckpointPrefix())));
            engine.executeString(DATABASE, "ALTER TABLE counters DROP code");
            engine.executeString(DATABASE, "VACUUM FULL counters");
        }
        GarbageCollector collector = new GarbageCollector(node.service, Duration.ZERO);
        waitUntilAsserted(() -> {
            collector.collectGarbage();
            assertThat(listKeysWithSecret()).isEmpty();
        });
    }

    private List<String> listKeysWithSecret() {
        return store.listAllObjects("").stream()
                .map(object -> object.key())
                .filter(key -> store.getObject(key)
                        .filter(object -> object.content().toStringUtf8().contains(SECRET))
                        .isPresent())
                .toList();
    }
}
