package io.wharf.bench.overload;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.LatencyRecorder;
import io.wharf.bench.harness.Load;
import io.wharf.bench.harness.Report;
import io.wharf.bench.harness.Request;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Schedule;
import io.wharf.bench.harness.Tasks;
import io.wharf.bench.harness.Timeline;
import io.wharf.bench.harness.WorkloadCommand;
import io.wharf.bench.mixed.BaselineTraffic;
import io.wharf.bench.mixed.OpenLoop;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.DatasetOptions;
import io.wharf.bench.shipments.ShipmentTables;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Ingest and dashboards at the reference load, while one group floods in several ways in turn. */
@Command(name = "overload", description = "Measures ingest and dashboards while one group overloads itself.")
public final class OverloadCommand extends WorkloadCommand {
    private static final String DATABASE = "bench_overload";
    private static final String BASELINE = "no flood";
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(3);
    // Small commits from the etl group, which pass through the owner's node even when that node floods.
    private static final int WRITER_COUNT = 20;
    private static final int WRITES_PER_SECOND = 100;

    @Mixin
    private final DatasetOptions datasetOptions = new DatasetOptions();

    @Mixin
    private final OpenLoop.Options loadOptions = new OpenLoop.Options();

    @Option(
            names = "--group",
            description = "The group that floods: ${COMPLETION-CANDIDATES}. INGEST owns the database.")
    private Group group = Group.SCIENCE;

    @Option(
            names = "--floods",
            split = ",",
            paramLabel = "KIND",
            description = "The floods, in order: ${COMPLETION-CANDIDATES}.")
    private List<FloodKind> kinds = List.of(FloodKind.values());

    @Option(names = "--intensity", description = "The multiple of the number of clients that keep a small node busy.")
    private int intensity = 10;

    @Option(names = "--seconds", description = "How long each flood lasts.")
    private int seconds = 15;

    @Option(
            names = "--archive-mb",
            description = "The size of the table that COLD_READS reads. Make compute.cache_mb smaller.")
    private int archiveMegabytes = 2048;

    @Override
    protected void validateOptions() {
        requireOption(datasetOptions.isValid(0), DatasetOptions.LIMITS);
        requireOption(
                loadOptions.isValid() && intensity > 0 && seconds > 0 && archiveMegabytes > 0,
                "--multiple, --connections, --intensity, --seconds and --archive-mb must be positive");
    }

    @Override
    protected void runWorkload(Run run) throws SQLException {
        Dataset dataset = datasetOptions.createDataset(run, 0, false);
        new ShipmentTables(run, DATABASE, dataset).createTables(ShipmentTables.DASHBOARD_INDEXES);
        try (Client client = new Client(run.target(), Group.ETL, DATABASE)) {
            Flood.createTables(client);
            client.executeStatements("CREATE TABLE etl_events (amount integer)");
        }
        ArchiveTable archive = new ArchiveTable(run, archiveMegabytes);
        if (kinds.contains(FloodKind.COLD_READS)) {
            archive.createTable(DATABASE);
        }
        run.report().addValue("flooding_group", group.getName());
        TableModel model = new TableModel(dataset);
        List<Flood> floods = kinds.stream()
                .map(kind -> new Flood(run, DATABASE, group, kind, model, archive))
                .toList();
        try (OpenLoop load =
                new OpenLoop(run, loadOptions, new BaselineTraffic(run, DATABASE, loadOptions, model, 0, 0, 0))) {
            load.startLoads();
            List<Client> writers = Client.connectClients(run.target(), Group.ETL, DATABASE, WRITER_COUNT);
            LatencyRecorder writerRecorder = run.createRecorder(Group.ETL.getName());
            Request insert = client -> {
                client.executeUpdate("INSERT INTO etl_events VALUES (?)", List.of(1));
                return Request.Check.NONE;
            };
            Load writes = new Load(
                    writers, Schedule.createPoisson(WRITES_PER_SECOND, run.seed()), _ -> insert, writerRecorder);
            run.timeline().runPhase(Timeline.UNMEASURED, RECOVERY_TIME);
            run.timeline().runPhase(BASELINE, Duration.ofSeconds(seconds));
            for (int index = 0; index < kinds.size(); index++) {
                FloodKind kind = kinds.get(index);
                run.printProgress("Starting the " + kind.getPhase());
                run.report()
                        .addRow(
                                "floods",
                                kind.getPhase(),
                                floods.get(index)
                                        .runFlood(kind.getClientCount(intensity), Duration.ofSeconds(seconds)));
                run.timeline().runPhase(Timeline.UNMEASURED, RECOVERY_TIME);
            }
            Load.stopLoads(List.of(writes));
            Tasks.runConcurrently(writers, Client::close);
            load.close();
            reportLatencies(
                    run.report(),
                    Stream.concat(load.getRecorders().stream(), Stream.of(writerRecorder))
                            .toList());
            load.checkResults();
        }
    }

    private void reportLatencies(Report report, List<LatencyRecorder> recorders) {
        List<String> phases = Stream.concat(Stream.of(BASELINE), kinds.stream().map(FloodKind::getPhase))
                .toList();
        recorders.forEach(recorder -> recorder.reportPhases(report, phases));
        boolean isolated = recorders.stream()
                .filter(recorder -> !recorder.getGroupName().equals(group.getName()))
                .flatMap(recorder -> phases.stream().map(phase -> recorder.summarizePhases(List.of(phase))))
                .allMatch(summary ->
                        summary.missCount() == 0 && summary.p99Millis() < LatencyRecorder.LATENCY_LIMIT.toMillis());
        report.addValue("other_groups_isolated", isolated);
    }
}
