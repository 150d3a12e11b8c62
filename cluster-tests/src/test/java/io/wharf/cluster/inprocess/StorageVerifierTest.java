package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wharf.catalog.JsonObjects;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.commit.Database;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.maintenance.collection.StorageVerifier;
import io.wharf.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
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
    void listingFindsAMissingFileWithoutReadingTheOthers() {
        startNode("etl-0").createCounters("listed").putRange(0, 20_000, 1);
        String key = store.listAllObjects("databases/").stream()
                .map(ObjectStore.ObjectSummary::key)
                .filter(name -> name.endsWith(".parquet"))
                .findFirst()
                .orElseThrow();
        FaultyStore source = new FaultyStore(store);
        source.injectOnce(FaultyStore.Operation.READ, key, FaultyStore.LOSE_REQUEST);
        assertThat(new StorageVerifier(source, createTableStorage(source))
                        .verifyListing()
                        .problems())
                .isEmpty();

        store.deleteObject(key);
        assertThat(new StorageVerifier(store, createTableStorage(store))
                        .verifyListing()
                        .problems())
                .singleElement()
                .asString()
                .endsWith(key + " is missing");
    }

    @Test
    void reportsADamagedLockTable() {
        String key = openLog(startNode("ingest-0").createCounters(DATABASE)).getLockTableKey();
        store.putObject(key, ByteString.copyFromUtf8("{"));

        assertThat(verifyStorage().problems()).singleElement().asString().contains(key);
    }

    @ParameterizedTest
    @ValueSource(strings = {".parquet", "/checkpoints/"})
    void reportsUnreadableObjectsOfEachDatabase(String keyPart) {
        InProcessNode owner = startNode("ingest-0");
        for (String name : List.of("first", "second")) {
            CounterTable counters = owner.createCounters(name);
            counters.putCounter(1, 1);
            counters.compactTable();
            awaitCheckpoint(counters, counters.putCounter(2, 2));
        }
        FaultyStore source = new FaultyStore(store);
        source.injectAlways(FaultyStore.Operation.READ, keyPart, FaultyStore.LOSE_REQUEST);
        assertThat(new StorageVerifier(source, createTableStorage(source))
                        .verifyCluster()
                        .problems())
                .allMatch(problem -> problem.contains("cannot be read"))
                .anyMatch(problem -> problem.contains("first"))
                .anyMatch(problem -> problem.contains("second"));
    }

    @Test
    void reportsADeletedCounter() {
        CounterTable counters = startNode("ingest-0").createCounters(DATABASE);
        assertThat(counters.database.takeCounterNumber(1)).isZero();
        store.deleteObject(openLog(counters).getCounterPrefix() + 1);

        assertThat(verifyStorage().problems())
                .as("the problems after a counter was deleted")
                .isNotEmpty();
    }

    @Test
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

    @Test
    void aDeletedCounterContinuesAboveItsNumbers() {
        CounterTable counters = startNode("ingest-0").createCounters(DATABASE);
        long maxNumber = LongStream.range(0, 5000)
                .map(_ -> counters.database.takeCounterNumber(1))
                .max()
                .orElseThrow();
        store.deleteObject(openLog(counters).getCounterPrefix() + 1);

        Database atOtherNode = startNode("etl-0").openCounters(DATABASE).database;
        assertThat(atOtherNode.readCounterLimit(1)).isGreaterThan(maxNumber);
        assertThat(atOtherNode.takeCounterNumber(1)).isGreaterThan(maxNumber);
        assertThat(verifyStorage().problems()).isEmpty();
    }

    @Test
    void reportsADeletedCounterThatOnlyAnEarlierReleaseHasUsed() {
        InProcessNode owner = startNode("ingest-0");
        CounterTable counters = owner.createCounters(DATABASE);
        String key = openLog(counters).getCounterPrefix() + -7;
        new JsonObjects(store).writeValue(key, Map.of("limit", 100_000, "reservationId", "earlier"));
        new GarbageCollector(owner.service, Duration.ZERO).collectGarbage();
        store.deleteObject(key);

        assertThat(verifyStorage().problems()).singleElement().asString().contains(key);
        assertThat(counters.database.takeCounterNumber(-7)).isGreaterThanOrEqualTo(100_000);
    }

    private void awaitCheckpoint(CounterTable counters, long version) {
        waitUntil(() -> openLog(counters).readRoot().checkpointVersion() >= version);
    }
}
