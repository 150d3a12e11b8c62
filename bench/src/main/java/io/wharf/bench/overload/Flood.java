package io.wharf.bench.overload;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Findings;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Request;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Tasks;
import io.wharf.bench.harness.Timeline;
import io.wharf.bench.mixed.ScienceLoad;
import io.wharf.bench.model.Column;
import io.wharf.bench.model.ScanChecker;
import io.wharf.bench.model.Shape;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.shipments.ShipmentTables;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/** Clients of one group that send one kind of request without pause, and that ignore the server's retry hints. */
final class Flood {
    /**
     * The counts of one flood.
     *
     * @param capacityPerSecond the successes of a few clients just before the flood
     * @param refusalsWithoutHint the refusals whose hint has no {@code retry_after_ms}
     */
    record Outcome(
            int clientCount,
            double capacityPerSecond,
            double successesPerSecond,
            long refusalCount,
            long refusalsWithoutHint,
            long errorCount) {}

    private static final Duration DELAY_AFTER_ERROR = Duration.ofMillis(20);
    private static final int COPY_BLOCK_COUNT = 1000;
    private static final Shape SELF_JOIN =
            Shape.createAggregate("self_join", """
            SELECT a.service_level, count(*), sum(b.charge), sum(b.charge * {factor})
            FROM shipments a JOIN shipments b ON a.tracking_code = b.tracking_code AND a.shipment_id = b.shipment_id
            GROUP BY a.service_level""", List.of(Column.SERVICE_LEVEL), Column.COUNT, Column.CHARGE);

    private final Run run;
    private final String database;
    private final Group group;
    private final FloodKind kind;
    private final Client.Attempt<Request.Check> request;
    private final LongAdder successCount = new LongAdder();
    private final LongAdder refusalCount = new LongAdder();
    private final LongAdder refusalsWithoutHint = new LongAdder();
    private final LongAdder errorCount = new LongAdder();
    private volatile CompletableFuture<Boolean> stopped = new CompletableFuture<>();

    /** Requires the tables that {@link #createTables} creates. */
    Flood(Run run, String database, Group group, FloodKind kind, TableModel model, ArchiveTable archive) {
        this.run = run;
        this.database = database;
        this.group = group;
        this.kind = kind;
        this.request = switch (kind) {
            case SCANS -> createScan(new ScanChecker(model, ScienceLoad.SHAPES.getFirst()), run.findings());
            case JOINS -> createScan(new ScanChecker(model, SELF_JOIN), run.findings());
            case COLD_READS -> archive::readRandomPart;
            case COMMITS -> connection -> executeStatement(connection, "INSERT INTO flood_events VALUES (1)");
            case COPIES -> createCopy(ShipmentTables.formatRows(model.getDataset(), 0, ShipmentTables.BLOCK_ROW_COUNT));
            case CONNECTIONS -> Flood::sendOnlyQuery;
            case UNREAD -> this::startExport;
        };
    }

    static void createTables(Client client) throws SQLException {
        client.executeStatements(
                "CREATE TABLE flood_events (amount integer)",
                "CREATE TABLE flood_rows (" + ShipmentTables.COLUMNS + ")");
    }

    /** Measures the group's capacity for {@code duration}, and then floods for as long, as one phase of the timeline. */
    Outcome runFlood(int clientCount, Duration duration) {
        double capacity = kind.getCapacityClientCount() == 0
                ? 0
                : measureSuccessRate(kind.getCapacityClientCount(), Timeline.UNMEASURED, duration, true);
        double goodput = measureSuccessRate(clientCount, kind.getPhase(), duration, false);
        return new Outcome(
                clientCount, capacity, goodput, refusalCount.sum(), refusalsWithoutHint.sum(), errorCount.sum());
    }

    /** Returns the successes per second within {@code duration}, and then cancels what still runs. */
    private double measureSuccessRate(int clientCount, String phase, Duration duration, boolean warmsUp) {
        List<Client> clients = Stream.generate(() -> new Client(run.target(), group, database))
                .limit(clientCount)
                .toList();
        stopped = new CompletableFuture<>();
        CompletableFuture<Void> workers = Tasks.startConcurrently(clients, this::sendRequests);
        if (warmsUp) {
            run.timeline().runPhase(Timeline.UNMEASURED, duration.dividedBy(2));
        }
        successCount.reset();
        refusalCount.reset();
        run.timeline().runPhase(phase, duration);
        double successesPerSecond = (double) successCount.sum() / (double) duration.toSeconds();
        stopped.complete(true);
        Tasks.runConcurrently(clients, Client::cancelAndClose);
        workers.join();
        return successesPerSecond;
    }

    private void sendRequests(Client client) {
        while (!stopped.isDone()) {
            try {
                request.run(client.getConnection()).checkResponse();
                successCount.increment();
            } catch (SQLException exception) {
                if (!stopped.isDone()) {
                    countError(exception);
                    Clock.sleep(DELAY_AFTER_ERROR);
                }
            }
        }
    }

    private void countError(SQLException exception) {
        if (!Client.isRefusal(exception)) {
            errorCount.increment();
            run.findings().reportFailure(kind.getPhase(), exception.getSQLState() + " " + exception.getMessage());
            return;
        }
        refusalCount.increment();
        boolean hasHint = exception instanceof PSQLException error
                && error.getServerErrorMessage() != null
                && String.valueOf(error.getServerErrorMessage().getHint()).contains("retry_after_ms");
        refusalsWithoutHint.add(hasHint ? 0 : 1);
    }

    private static Client.Attempt<Request.Check> createScan(ScanChecker checker, Findings findings) {
        return connection -> checker.runQuery(connection, findings);
    }

    private static Client.Attempt<Request.Check> createCopy(byte[] block) {
        return connection -> {
            Client.copyRows(connection, "flood_rows", COPY_BLOCK_COUNT, _ -> block);
            return Request.Check.NONE;
        };
    }

    private static Request.Check sendOnlyQuery(Connection connection) throws SQLException {
        try (connection) {
            return executeStatement(connection, "SELECT 1");
        }
    }

    private Request.Check startExport(Connection connection) throws SQLException {
        connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY shipments TO STDOUT");
        stopped.join();
        return Request.Check.NONE;
    }

    private static Request.Check executeStatement(Connection connection, String sql) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.execute();
        }
        return Request.Check.NONE;
    }
}
