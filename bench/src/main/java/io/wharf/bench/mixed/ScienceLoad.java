package io.wharf.bench.mixed;

import static io.wharf.bench.model.Column.CHARGE;
import static io.wharf.bench.model.Column.COUNT;
import static io.wharf.bench.model.Column.SERVICE_LEVEL;
import static io.wharf.bench.model.Column.STATUS;
import static io.wharf.bench.model.Column.WEIGHT;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.LatencyRecorder;
import io.wharf.bench.harness.Load;
import io.wharf.bench.harness.Request;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Schedule;
import io.wharf.bench.model.ScanChecker;
import io.wharf.bench.model.Shape;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.shipments.Dimensions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Scans and joins of the whole table, one after another on each connection, in the science and dev groups. */
public final class ScienceLoad {
    public static final List<Shape> SHAPES = List.of(
            Shape.createAggregate("scan_statuses", """
                    SELECT status, service_level, count(*), sum(weight_grams), sum(charge), sum(charge * {factor})
                    FROM shipments GROUP BY status, service_level""", List.of(STATUS, SERVICE_LEVEL), COUNT, WEIGHT, CHARGE),
            Shape.createAggregate(
                    "scan_segments",
                    """
                    SELECT c.segment, k.mode, count(*), sum(s.charge), sum(s.charge * {factor})
                    FROM shipments s JOIN customers c ON c.customer_id = s.customer_id JOIN carriers k ON k.carrier_id = s.carrier_id
                    GROUP BY c.segment, k.mode""",
                    List.of(
                            row -> Dimensions.getSegment(row.getCustomerId()).hashCode(),
                            row -> Dimensions.getMode(row.getCarrierId()).hashCode()),
                    COUNT,
                    CHARGE));

    private final Run run;
    private final List<ScanChecker> checkers;
    private final List<Client> clients = new ArrayList<>();
    private final LatencyRecorder recorder;
    private final AtomicInteger requestCount = new AtomicInteger();

    public ScienceLoad(Run run, String database, TableModel model, int connectionCount) {
        this.run = run;
        this.checkers = connectionCount == 0
                ? List.of()
                : SHAPES.stream().map(shape -> new ScanChecker(model, shape)).toList();
        this.recorder = run.createRecorder("science and dev");
        clients.addAll(
                Client.connectClients(run.target(), Group.SCIENCE, database, connectionCount - connectionCount / 2));
        clients.addAll(Client.connectClients(run.target(), Group.DEV, database, connectionCount / 2));
    }

    public LatencyRecorder getRecorder() {
        return recorder;
    }

    public Load startLoad() {
        return new Load(clients, Schedule.createClosedLoop(), _ -> createRequest(), recorder);
    }

    private Request createRequest() {
        ScanChecker checker = checkers.get(requestCount.getAndIncrement() % checkers.size());
        Request request = client -> client.sendRequest(connection -> checker.runQuery(connection, run.findings()));
        return request.withShape(checker.getShape().name());
    }
}
