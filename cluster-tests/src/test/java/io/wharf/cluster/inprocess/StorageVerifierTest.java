package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.cluster.harness.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorageVerifierTest extends InProcessCluster {
    @ParameterizedTest
    @ValueSource(strings = {".chunk", ".manifest", "access-policy", "/counters/", "/pins/", "/takeovers"})
    void reportsATruncatedObject(String keyPart) {
        InProcessNode owner = startNode("ingest-0");
        CounterTable counters = owner.createCounters(DATABASE);
        catalog.putRole(new Role("admin", true, ScramVerifier.createFromPassword("secret")));
        assertThat(counters.database.takeCounterNumber(1)).isZero();
        counters.putCounter(1, 1);
        counters.compactTable();
        awaitCheckpoint(counters, counters.putCounter(2, 2));
        waitUntil(() -> listKeys("").stream().anyMatch(candidate -> candidate.contains(keyPart)));
        String key = listKeys("").stream()
                .filter(candidate -> candidate.contains(keyPart))
                .findFirst()
                .orElseThrow();
        awaitCheckpoint(counters, counters.compactTable());
        owner.stopNode();
        assertThat(verifyStorage().problems()).isEmpty();

        ByteString content = store.getObject(key).orElseThrow().content();
        store.putObject(key, content.substring(0, content.size() / 2));

        assertThat(verifyStorage().problems()).singleElement().asString().contains(key);
    }

    @Test
    @KnownIssue(failurePattern = "the problems after a counter was deleted")
    void reportsADeletedCounter() {
        CounterTable counters = startNode("ingest-0").createCounters(DATABASE);
        assertThat(counters.database.takeCounterNumber(1)).isZero();
        store.deleteObject(openLog(counters).getCounterPrefix() + 1);

        assertThat(verifyStorage().problems())
                .as("the problems after a counter was deleted")
                .isNotEmpty();
    }

    @Test
    @KnownIssue(failurePattern = "the problems after the oldest checkpoint was deleted")
    void reportsADeletedCheckpointAtTheFloor() {
        InProcessNode owner = startNode("ingest-0");
        CounterTable counters = owner.createCounters(DATABASE);
        trimLog(owner, counters, counters.putCounter(1, 1));
        String key = openLog(counters).readRoot().checkpointKey();
        awaitCheckpoint(counters, counters.putCounter(2, 2));
        store.deleteObject(key);

        assertThat(verifyStorage().problems())
                .as("the problems after the oldest checkpoint was deleted")
                .isNotEmpty();
    }

    private void awaitCheckpoint(CounterTable counters, long version) {
        waitUntil(() -> openLog(counters).readRoot().checkpointVersion() >= version);
    }
}
