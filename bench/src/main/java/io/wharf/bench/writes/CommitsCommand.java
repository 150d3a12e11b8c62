package io.wharf.bench.writes;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.LatencyRecorder;
import io.wharf.bench.harness.Load;
import io.wharf.bench.harness.Request;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Schedule;
import io.wharf.bench.harness.Tasks;
import io.wharf.bench.harness.Timeline;
import io.wharf.bench.harness.WorkloadCommand;
import io.wharf.bench.shipments.Hashing;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Autocommit inserts of one row each into one table, from all groups. */
@Command(name = "commits", description = "Measures single-row commits to one table from all groups.")
public final class CommitsCommand extends WorkloadCommand {
    private static final String DATABASE = "bench_commits";
    private static final String MEASURED = "measured";

    @Option(names = "--connections", description = "The number of connections in each of the five groups.")
    private int connectionCount = 50;

    @Option(
            names = "--rate",
            description = "The commits a second of all groups, open loop. With 0, every connection is always busy.")
    private int commitsPerSecond;

    @Option(names = "--warmup-seconds", description = "How long the load runs before it is measured.")
    private int warmupSeconds = 10;

    @Option(names = "--seconds", description = "How long the load is measured.")
    private int seconds = 20;

    private final AtomicLong lastEventId = new AtomicLong();
    private final LongAdder acknowledgedCount = new LongAdder();
    private final LongAdder acknowledgedAmount = new LongAdder();

    @Override
    protected void validateOptions() {
        requireOption(connectionCount > 0 && seconds > 0, "--connections and --seconds must be positive");
        requireOption(commitsPerSecond >= 0 && warmupSeconds >= 0, "--rate and --warmup-seconds must not be negative");
    }

    @Override
    protected void runWorkload(Run run) throws SQLException {
        run.target().recreateDatabase(DATABASE);
        try (Client client = new Client(run.target(), Group.INGEST, DATABASE)) {
            client.executeStatements(
                    "CREATE TABLE events (event_id bigint PRIMARY KEY, amount integer NOT NULL, note text NOT NULL)");
        }
        List<List<Client>> groupClients = Stream.of(Group.values())
                .map(group -> Client.connectClients(run.target(), group, DATABASE, connectionCount))
                .toList();
        List<LatencyRecorder> recorders = Stream.of(Group.values())
                .map(group -> run.createRecorder(group.getName()))
                .toList();
        List<Load> loads = new ArrayList<>();
        for (int index = 0; index < groupClients.size(); index++) {
            Schedule schedule = commitsPerSecond == 0
                    ? Schedule.createClosedLoop()
                    : Schedule.createPoisson((double) commitsPerSecond / groupClients.size(), run.seed() + index);
            loads.add(new Load(
                    groupClients.get(index),
                    schedule,
                    _ -> client -> insertEvent(client, run.seed()),
                    recorders.get(index)));
        }
        run.printProgress("Committing for " + (warmupSeconds + seconds) + " s");
        Clock.sleep(Duration.ofSeconds(warmupSeconds));
        long startCount = acknowledgedCount.sum();
        run.timeline().runPhase(MEASURED, Duration.ofSeconds(seconds));
        run.timeline().startPhase(Timeline.UNMEASURED);
        run.report().addValue("commits_per_second", (acknowledgedCount.sum() - startCount) / seconds);
        Load.stopLoads(loads);
        groupClients.forEach(clients -> Tasks.runConcurrently(clients, Client::close));
        recorders.forEach(recorder -> recorder.reportPhases(run.report(), List.of(MEASURED)));
        try (Client client = new Client(run.target(), Group.SCIENCE, DATABASE)) {
            run.findings()
                    .checkCount("row count", acknowledgedCount.sum(), client.queryLong("SELECT count(*) FROM events"));
            run.findings()
                    .checkCount(
                            "sum of amounts",
                            acknowledgedAmount.sum(),
                            client.queryLong("SELECT sum(amount) FROM events"));
        }
    }

    private Request.Check insertEvent(Client client, long seed) throws SQLException {
        long eventId = lastEventId.incrementAndGet();
        int amount = (int) Hashing.combineHash(seed, eventId);
        client.executeUpdate(
                "INSERT INTO events VALUES (?, ?, ?)", List.of(eventId, amount, "scanned at gate " + eventId % 100));
        acknowledgedCount.increment();
        acknowledgedAmount.add(amount);
        return Request.Check.NONE;
    }
}
