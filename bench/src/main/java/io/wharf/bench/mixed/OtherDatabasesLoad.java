package io.wharf.bench.mixed;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.LatencyRecorder;
import io.wharf.bench.harness.Load;
import io.wharf.bench.harness.Request;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Schedule;
import io.wharf.bench.model.Counter;
import io.wharf.bench.model.Observation;
import io.wharf.bench.model.Reconciliation;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Profile;
import io.wharf.bench.shipments.SetupOptions;
import io.wharf.bench.shipments.ShipmentTables;
import io.wharf.bench.shipments.TableLoader;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Light load on other databases: about one insert from the ingest group and one count from the dev group a second each. */
final class OtherDatabasesLoad {
    /** {@code rowCount} counts the events after the {@code initialRowCount} of earlier runs. */
    private record Database(Client writer, Client reader, long initialRowCount, Counter rowCount) {}

    private final Run run;
    private final List<String> names;
    private final Dataset dataset;
    private final List<Database> databases = new ArrayList<>();
    private final LatencyRecorder recorder;
    private final AtomicLong lastEventId = new AtomicLong();

    /** With a positive {@code shipmentCount}, each database also has a shipments table that no request changes. */
    OtherDatabasesLoad(Run run, String namePrefix, int databaseCount, int shipmentCount) {
        this.run = run;
        this.recorder = run.createRecorder("other databases");
        this.names = IntStream.rangeClosed(1, databaseCount)
                .mapToObj(index -> namePrefix + "_" + index)
                .toList();
        this.dataset = new Dataset(run.seed(), shipmentCount, 0, false, Dataset.Keys.INCREASING, Profile.BASELINE);
    }

    /** A share of the load is a subset of the databases. */
    void setUpDatabases(SetupOptions setup) throws SQLException {
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index);
            if (setup.createsTables()) {
                run.target().recreateDatabase(name);
                try (Client client = new Client(run.target(), Group.INGEST, name)) {
                    client.executeStatements(
                            "CREATE TABLE events (event_id bigint PRIMARY KEY, note text NOT NULL)",
                            ShipmentTables.CREATE_SHIPMENTS);
                }
            }
            if (dataset.getHistoryEnd() > 0
                    && setup.loadsRows()
                    && index % setup.getShareCount() == setup.getShareIndex()) {
                new TableLoader(run, name, 0, 1)
                        .loadTable(
                                "shipments",
                                dataset.getHistoryEnd(),
                                (start, end) -> ShipmentTables.formatRows(dataset, (int) start, (int) end));
            }
        }
    }

    void connectClients() throws SQLException {
        for (String name : names) {
            Client writer = new Client(run.target(), Group.INGEST, name);
            lastEventId.accumulateAndGet(writer.queryLong("SELECT max(event_id) FROM events"), Math::max);
            Database database = new Database(
                    writer,
                    new Client(run.target(), Group.DEV, name),
                    writer.queryLong("SELECT count(*) FROM events"),
                    new Counter());
            countEvents(database).checkResponse();
            databases.add(database);
        }
    }

    void reconcileShipments() throws SQLException {
        if (dataset.getHistoryEnd() == 0) {
            return;
        }
        run.printProgress("Reconciling the other databases");
        TableModel model = new TableModel(dataset);
        for (String name : names) {
            try (Client client = new Client(run.target(), Group.SCIENCE, name)) {
                run.findings()
                        .reportAnswer(
                                "reconciliation of " + name,
                                client.sendRequest(connection -> Reconciliation.reconcileTable(connection, model))
                                        .problem());
            }
        }
    }

    LatencyRecorder getRecorder() {
        return recorder;
    }

    List<Load> startLoads() {
        Map<Client, Request> requests = new HashMap<>();
        for (Database database : databases) {
            Request insert = _ -> insertEvent(database);
            Request count = _ -> countEvents(database);
            requests.put(database.writer(), insert.withShape("insert_event"));
            requests.put(database.reader(), count.withShape("count_events"));
        }
        Schedule schedule = Schedule.createPoisson(Math.max(1, requests.size()), run.seed() + 3);
        return List.of(new Load(
                List.copyOf(requests.keySet()),
                schedule,
                client -> Objects.requireNonNull(requests.get(client)),
                recorder));
    }

    void closeClients() throws SQLException {
        for (Database database : databases) {
            database.writer().close();
            database.reader().close();
        }
    }

    private Request.Check insertEvent(Database database) throws SQLException {
        Counter.trackIncrement(
                List.of(database.rowCount()),
                database.writer(),
                client -> client.executeUpdate(
                        "INSERT INTO events VALUES (?, 'arrived')", List.of(lastEventId.incrementAndGet())));
        return Request.Check.NONE;
    }

    private Request.Check countEvents(Database database) throws SQLException {
        long sendTime = Clock.getNanos();
        long rowCount = database.reader().queryLong("SELECT count(*) FROM events") - database.initialRowCount();
        Observation observation = Observation.finishQuery(sendTime, Observation.PROMISED_STALENESS);
        return () -> run.findings()
                .reportAnswer(
                        "count_events",
                        database.rowCount().checkValue(rowCount, observation).problem());
    }
}
