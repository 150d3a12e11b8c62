package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.cluster.harness.KnownIssue;
import io.wharf.common.SqlState;
import io.wharf.engine.Engine;
import io.wharf.engine.EngineOptions;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.api.SqlSession;
import io.wharf.executor.QueryExecutor;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Storage fails while one query string changes the settings of two databases. */
class DatabaseSettingFaultTest extends InProcessCluster {
    @Test
    void appliesLaterSettingAfterUnconfirmedOne() {
        assertThat(changeRetentions(FaultyStore.LOSE_RESPONSE)).containsExactly(true, true);
    }

    @Test
    @KnownIssue(failurePattern = "all settings or none")
    void appliesAllSettingsOrNone() {
        assertThat(changeRetentions(FaultyStore.LOSE_REQUEST).stream().distinct())
                .as("all settings or none")
                .hasSize(1);
    }

    /** Injects {@code fault} for the first database, and returns whether each database has its setting. */
    private List<Boolean> changeRetentions(FaultyStore.Fault fault) {
        catalog.putRole(new Role("admin", true, ScramVerifier.createFromPassword("secret")));
        InProcessNode node = startNode("ingest-0");
        List<CounterTable> tables = List.of(node.createCounters("a"), node.createCounters("b"));
        node.store.injectAlways(
                FaultyStore.Operation.WRITE, tables.getFirst().database.getId() + "/root", fault);
        try (Engine engine = new Engine(
                        catalog,
                        node.service,
                        Reflection.newProxy(QueryExecutor.class, (_, _, _) -> null),
                        (_, _) -> Optional.empty(),
                        EngineOptions.createDefault(node.nodeId, "ingest"));
                SqlSession session = engine.openSession(
                        "admin", "a", 1, Map.of(), Reflection.newProxy(SessionClient.class, (_, _, _) -> null))) {
            for (SqlSession.ParsedStatement statement : session.parseStatements(
                    "ALTER DATABASE a SET history_retention = '1 day'; ALTER DATABASE b SET history_retention = '1 day'")) {
                var _ = session.executeStatement(session.prepareStatement(statement, List.of()), List.of(), false);
            }
            assertFailsWith(SqlState.STATEMENT_COMPLETION_UNKNOWN, session::finishImplicitTransaction);
        }
        return tables.stream()
                .map(table -> openLog(table).readRoot().history() != null)
                .toList();
    }
}
