package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.commit.log.HistoryRetention;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.maintenance.collection.GarbageCollector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node or storage fails while a query string changes the settings of databases. */
class DatabaseSettingFaultTest extends InProcessCluster {
    private static final String POLICY_KEY = "catalog/access-policy";
    private static final String SET_RETENTIONS =
            "ALTER DATABASE a SET history_retention = '1 day'; ALTER DATABASE b SET history_retention = '1 day'";

    private final Map<InProcessNode, InProcessEngine> engines = new ConcurrentHashMap<>();
    private InProcessNode node;
    private InProcessNode otherNode;
    private List<CounterTable> tables;
    private String firstRootKey;

    @BeforeEach
    void createDatabases() {
        catalog.putRole(new Role("admin", true, ScramVerifier.createFromPassword("secret")));
        node = startNode("ingest-0");
        otherNode = startNode("etl-0");
        tables = List.of(otherNode.createCounters("a"), otherNode.createCounters("b"));
        firstRootKey = tables.getFirst().database.getId() + "/root";
    }

    @AfterEach
    void closeEngines() {
        engines.values().forEach(InProcessEngine::close);
    }

    @Test
    void appliesLaterSettingAfterUnconfirmedOne() {
        node.store.injectAlways(FaultyStore.Operation.WRITE, firstRootKey, FaultyStore.LOSE_RESPONSE);
        try {
            executeString(node, SET_RETENTIONS);
        } catch (WharfException e) {
            assertThat(e.getSqlState()).isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
        }
        assertThat(readRetentionDays()).containsExactly(1L, 1L);
    }

    @Test
    void anotherNodeAppliesMissingSetting() {
        node.store.injectAlways(FaultyStore.Operation.WRITE, firstRootKey, FaultyStore.LOSE_REQUEST);
        assertOutcomeUnknown(SET_RETENTIONS);
        executeString(otherNode, "");
        waitUntilAsserted(() -> assertThat(readRetentionDays()).containsExactly(1L, 1L));
    }

    @Test
    void successImpliesAppliedSettingsAfterAnySingleFault() {
        long days = 0;
        for (String key : List.of(POLICY_KEY, firstRootKey)) {
            for (var fault : List.of(FaultyStore.LOSE_REQUEST, FaultyStore.LOSE_RESPONSE)) {
                String sql = SET_RETENTIONS.replace("1 day", ++days + " days");
                node.store.injectOnce(FaultyStore.Operation.WRITE, key, fault);
                try {
                    executeString(node, sql);
                } catch (WharfException e) {
                    assertThat(e.getSqlState()).isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
                    // The retry runs beside the background recovery of the first attempt.
                    executeString(node, sql);
                }
                assertThat(readRetentionDays()).containsExactly(days, days);
                assertThat(catalog.readAccessPolicy().unappliedSettings()).isEmpty();
            }
        }
    }

    @Test
    void failureBeforeCommitAppliesNoSetting() {
        node.store.injectAlways(FaultyStore.Operation.WRITE, POLICY_KEY, FaultyStore.LOSE_RESPONSE);
        assertFailsWith(SqlState.CANNOT_CONNECT_NOW, () -> executeString(node, SET_RETENTIONS + "; CREATE SCHEMA s"));
        executeString(otherNode, "CREATE ROLE r");
        assertThat(readRetentionDays()).containsExactly(0L, 0L);
    }

    @Test
    void settingsFollowCommittedSchemaChange() {
        node.store.injectOnce(FaultyStore.Operation.WRITE, POLICY_KEY, request -> request.get());
        for (String key : List.of(POLICY_KEY, "/root", "catalog/topology")) {
            node.store.injectAlways(FaultyStore.Operation.WRITE, key, FaultyStore.LOSE_REQUEST);
        }
        assertOutcomeUnknown(SET_RETENTIONS + "; ALTER DATABASE b SET owner_group = 'ingest'; CREATE SCHEMA s");
        executeString(otherNode, "DROP SCHEMA s");
        waitUntilAsserted(() -> {
            assertThat(readRetentionDays()).containsExactly(1L, 1L);
            assertThat(catalog.readTopology().findDatabase("b").orElseThrow().preferredGroup())
                    .isEqualTo("ingest");
        });
    }

    @Test
    void collectorWaitsForCommittedRetention() {
        node.store.injectAlways(FaultyStore.Operation.WRITE, firstRootKey, FaultyStore.LOSE_REQUEST);
        assertOutcomeUnknown("ALTER DATABASE a SET history_retention = '1 day'");
        GarbageCollector collector = new GarbageCollector(otherNode.service, Duration.ZERO);
        for (CounterTable table : tables) {
            long version = table.putCounter(1, 1);
            waitUntil(() -> openLog(table).readRoot().checkpointVersion() >= version);
        }
        waitUntil(() -> {
            collector.collectGarbage();
            return openLog(tables.getLast()).readRoot().floorVersion() > 0;
        });
        assertThat(openLog(tables.getFirst()).readRoot().floorVersion()).isZero();
    }

    @Test
    void idleNodeAppliesMissingSetting() {
        executeString(otherNode, "");
        node.store.injectAlways(FaultyStore.Operation.WRITE, firstRootKey, FaultyStore.LOSE_REQUEST);
        assertOutcomeUnknown(SET_RETENTIONS);
        waitUntilAsserted(() -> assertThat(readRetentionDays()).containsExactly(1L, 1L));
    }

    @Test
    void idleNodeAbortsUndecidedRetentionSoThatCollectionResumes() {
        executeString(otherNode, "");
        node.store.injectAlways(FaultyStore.Operation.WRITE, POLICY_KEY, FaultyStore.LOSE_RESPONSE);
        assertFailsWith(SqlState.CANNOT_CONNECT_NOW, () -> executeString(node, SET_RETENTIONS + "; CREATE SCHEMA s"));
        assertThat(catalog.readAccessPolicy().pendingPolicy()).isNotNull();

        waitUntil(() -> {
            otherNode.advanceClock(Duration.ofSeconds(10));
            return catalog.readAccessPolicy().pendingPolicy() == null;
        });
        assertThat(readRetentionDays()).containsExactly(0L, 0L);
        trimLog(otherNode, tables.getLast(), tables.getLast().putCounter(1, 1));
    }

    @Test
    void unwritableRootBlocksNoOtherChange() {
        node.store.injectAlways(FaultyStore.Operation.WRITE, firstRootKey, FaultyStore.LOSE_REQUEST);
        assertOutcomeUnknown(SET_RETENTIONS);
        executeString(node, "CREATE ROLE r; ALTER DATABASE b SET history_retention = '2 days'; CREATE SCHEMA s");
        executeString(node, "GRANT CREATE ON DATABASE b TO r");
        executeString(node, "DROP OWNED BY r; DROP ROLE r");
        assertThat(readRetentionDays()).containsExactly(0L, 2L);
        executeString(otherNode, "");
        waitUntilAsserted(() -> assertThat(readRetentionDays()).containsExactly(1L, 2L));
    }

    @Test
    void pausedNodeDoesNotOverwriteLaterSetting() {
        for (FaultyStore.Operation operation : List.of(FaultyStore.Operation.READ, FaultyStore.Operation.WRITE)) {
            Gate gate =
                    node.store.pauseBefore(operation, tables.getLast().database.getId() + "/root");
            CompletableFuture<Boolean> paused = runInBackground(() -> {
                executeString(node, "ALTER DATABASE b SET history_retention = '1 day'");
                return true;
            });
            gate.awaitArrival();
            executeString(otherNode, "ALTER DATABASE b RESET history_retention");
            gate.openGate();
            getResult(paused);
            assertThat(readRetentionDays()).containsExactly(0L, 0L);
        }
    }

    /** A conditional put that the store has repeated after a lost response reports a mismatch. */
    @Test
    void repeatedPolicyWriteSucceedsAfterAnotherChange() {
        node.store.injectOnce(FaultyStore.Operation.WRITE, POLICY_KEY, request -> {
            var _ = request.get();
            executeString(otherNode, "CREATE ROLE second");
            return Optional.empty();
        });
        executeString(node, "CREATE ROLE first; " + SET_RETENTIONS);
        assertThat(catalog.readAccessPolicy().roles()).containsKeys("first", "second");

        node.store.injectOnce(FaultyStore.Operation.WRITE, POLICY_KEY, request -> {
            var _ = request.get();
            executeString(otherNode, "ALTER ROLE first NOLOGIN");
            return Optional.empty();
        });
        executeString(node, "ALTER ROLE first LOGIN; DROP ROLE second; CREATE ROLE second");
        assertThat(catalog.findRole("first").orElseThrow().canLogin()).isFalse();
    }

    @Test
    void committedRoleChangeSurvivesTheDropOfItsDatabase() {
        node.store.injectOnce(FaultyStore.Operation.WRITE, POLICY_KEY, request -> request.get());
        node.store.injectOnce(FaultyStore.Operation.WRITE, POLICY_KEY, request -> {
            otherNode.service.dropDatabase("a");
            engines.computeIfAbsent(otherNode, InProcessEngine::new).executeString("b", "CREATE ROLE second");
            return request.get();
        });
        executeString(node, "CREATE ROLE first; CREATE SCHEMA s");
        assertThat(catalog.readAccessPolicy().roles()).containsKeys("first", "second");
    }

    @Test
    void pausedNodeDoesNotRepeatRoleChangeAfterManyOthersAndDrop() {
        executeString(node, "CREATE ROLE member");
        node.store.injectOnce(FaultyStore.Operation.WRITE, POLICY_KEY, request -> request.get());
        node.store.injectOnce(FaultyStore.Operation.WRITE, POLICY_KEY, request -> {
            executeString(otherNode, "ALTER ROLE member NOLOGIN");
            for (int index = 0; index < 64; index++) {
                executeString(otherNode, "CREATE ROLE other" + index);
            }
            otherNode.service.dropDatabase("a");
            return request.get();
        });
        Throwable error = catchThrowable(() -> executeString(node, "ALTER ROLE member LOGIN; CREATE SCHEMA s"));
        assertThat(catalog.findRole("member").orElseThrow().canLogin()).isFalse();
        assertThat(error)
                .isInstanceOfSatisfying(
                        WharfException.class,
                        e -> assertThat(e.getSqlState()).isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN));
    }

    private void assertOutcomeUnknown(String sql) {
        assertFailsWith(SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> executeString(node, sql));
    }

    private void executeString(InProcessNode target, String sql) {
        engines.computeIfAbsent(target, InProcessEngine::new).executeString("a", sql);
    }

    private List<Long> readRetentionDays() {
        return tables.stream()
                .map(table -> {
                    HistoryRetention history = openLog(table).readRoot().history();
                    return history == null ? 0 : history.getDuration().toDays();
                })
                .toList();
    }
}
