package io.wharf.connectors.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.harness.PostgresServer;
import io.wharf.cluster.harness.Programs;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class PublisherTimeZoneTest {
    @Test
    void sendsTimesInUtcWhateverTheZoneOfTheHost() throws Exception {
        TimeZone hostZone = TimeZone.getDefault();
        try (PostgresServer postgres = PostgresServer.start(Path.of(Programs.getPostgresProgram("")), Map.of())) {
            TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
            String connection = "host=127.0.0.1 port=%d dbname=postgres user=%s password=%s"
                    .formatted(postgres.getPort(), PostgresServer.USER, postgres.getPassword());
            try (Publisher publisher = new Publisher(
                    new Subscription("orders", "admin", connection, List.of(), "", Map.of(), List.of()), true)) {
                assertThat(publisher.runSql("SELECT timestamptz '2024-01-01 23:30+00'::text"))
                        .containsExactly(List.of("2024-01-01 23:30:00+00"));
            }
        } finally {
            TimeZone.setDefault(hostZone);
        }
    }
}
