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
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** Light load on other databases: about one insert from the ingest group and one count from the dev group a second each. */
final class OtherDatabasesLoad {
    private record Database(Client writer, Client reader, Counter rowCount) {}

    private final Run run;
    private final List<Database> databases = new ArrayList<>();
    private final LatencyRecorder recorder;
    private final AtomicLong lastEventId = new AtomicLong();

    OtherDatabasesLoad(Run run, String namePrefix, int databaseCount) throws SQLException {
        this.run = run;
        this.recorder = run.createRecorder("other databases");
        for (int index = 1; index <= databaseCount; index++) {
            String name = namePrefix + "_" + index;
            run.target().recreateDatabase(name);
            Database database = new Database(
                    new Client(run.target(), Group.INGEST, name),
                    new Client(run.target(), Group.DEV, name),
                    new Counter());
            database.writer()
                    .executeStatements("CREATE TABLE events (event_id bigint PRIMARY KEY, note text NOT NULL)");
            countEvents(database).checkResponse();
            databases.add(database);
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
        long rowCount = database.reader().queryLong("SELECT count(*) FROM events");
        Observation observation = Observation.finishQuery(sendTime, Observation.PROMISED_STALENESS);
        return () -> run.findings()
                .reportAnswer(
                        "count_events",
                        database.rowCount().checkValue(rowCount, observation).problem());
    }
}
