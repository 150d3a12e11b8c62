package io.wharf.bench.mixed;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.LatencyRecorder;
import io.wharf.bench.harness.Load;
import io.wharf.bench.harness.Request;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Schedule;
import io.wharf.bench.harness.Tasks;
import io.wharf.bench.model.Counter;
import io.wharf.bench.model.Observation;
import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.Hashing;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Two updates a second of each dimension table. They increment {@code revision}, which no dashboard reads. */
final class DimensionLoad {
    private record Dimension(String table, String keyColumn, int rowCount, Counter revisionSum) {}

    private static final int CONNECTION_COUNT = 3;
    private static final double UPDATES_PER_SECOND = 2;

    private final List<Dimension> dimensions = List.of(
            new Dimension("customers", "customer_id", Dimensions.CUSTOMER_COUNT, new Counter()),
            new Dimension("carriers", "carrier_id", Dimensions.CARRIER_COUNT, new Counter()),
            new Dimension("locations", "location_id", Dimensions.LOCATION_COUNT, new Counter()));
    private final Run run;
    private final String database;
    private final List<Client> clients;
    private final AtomicInteger requestCount = new AtomicInteger();

    DimensionLoad(Run run, String database) {
        this.run = run;
        this.database = database;
        this.clients = Client.connectClients(run.target(), Group.INGEST, database, CONNECTION_COUNT);
    }

    Load startLoad(LatencyRecorder recorder) {
        return new Load(
                clients,
                Schedule.createPoisson(UPDATES_PER_SECOND * dimensions.size(), run.seed() + 3),
                _ -> createUpdate(),
                recorder);
    }

    void closeClients() {
        Tasks.runConcurrently(clients, Client::close);
    }

    /** Requires that each table holds every acknowledged update exactly once. */
    void reconcileTables() throws SQLException {
        try (Client client = new Client(run.target(), Group.SCIENCE, database)) {
            for (Dimension dimension : dimensions) {
                long sendTime = Clock.getNanos();
                long sum = client.queryLong("SELECT sum(revision) FROM " + dimension.table());
                Observation observation = Observation.finishQuery(sendTime, Duration.ZERO);
                run.findings()
                        .reportAnswer(
                                "reconciliation of " + dimension.table(),
                                dimension
                                        .revisionSum()
                                        .checkValue(sum, observation)
                                        .problem());
            }
        }
    }

    private Request createUpdate() {
        int requestIndex = requestCount.getAndIncrement();
        Dimension dimension = dimensions.get(requestIndex % dimensions.size());
        int key = 1 + Math.floorMod(Hashing.combineHash(run.seed() + 3, requestIndex), dimension.rowCount());
        String sql = "UPDATE %s SET revision = revision + 1 WHERE %s = ?"
                .formatted(dimension.table(), dimension.keyColumn());
        Request request = client -> {
            long rowCount = Counter.trackIncrement(
                    List.of(dimension.revisionSum()), client, writer -> writer.executeUpdate(sql, List.of(key)));
            return () -> run.findings().checkCount("row count of dimension_update", 1, rowCount);
        };
        return request.withShape("dimension_update");
    }
}
