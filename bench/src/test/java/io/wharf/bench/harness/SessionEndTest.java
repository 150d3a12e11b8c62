package io.wharf.bench.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIfEnvironmentVariable(named = "WHARF_POSTGRES_BIN", matches = ".+")
@Tag("slow")
class SessionEndTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsARepeatedRequestAsFailedUnlessARestartIsPlanned(boolean hasPlannedRestart)
            throws IOException, SQLException {
        try (PostgresServer server = PostgresServer.start(Path.of(System.getenv("WHARF_POSTGRES_BIN")), Map.of());
                Client administrator = new Client(Target.of(server), Group.DEV, "postgres")) {
            Target target = Target.of(server);
            Findings findings = new Findings();
            if (!hasPlannedRestart) {
                target.reportSessionEndsTo(findings);
            }
            try (Client client = new Client(target, Group.INGEST, "postgres")) {
                client.executeStatements("CREATE TABLE events (id int)");
                assertThat(findings.isClean()).isTrue();

                AtomicInteger attemptCount = new AtomicInteger();
                client.sendRequest(_ -> {
                    if (attemptCount.incrementAndGet() == 1) {
                        throw new SQLException("terminating connection", "57P01");
                    }
                    return true;
                });
                assertThat(client.getMissCount()).isEqualTo(hasPlannedRestart ? 0 : 1);

                long backendId = client.queryLong("SELECT pg_backend_pid()");
                assertThat(administrator.queryLong("SELECT pg_terminate_backend(" + backendId + ", 60000)::int"))
                        .isOne();
                assertThat(client.copyRows("events", 1, _ -> new byte[] {'1', '\n'}))
                        .isOne();
                assertThat(client.queryLong("SELECT count(*) FROM events")).isOne();
                assertThat(client.getMissCount()).isEqualTo(hasPlannedRestart ? 0 : 2);
            }
            Report report = new Report();
            findings.addToReport(report);
            assertThat(report.formatJson()).contains("\"failed_requests\" : " + (hasPlannedRestart ? 0 : 2));
        }
    }
}
