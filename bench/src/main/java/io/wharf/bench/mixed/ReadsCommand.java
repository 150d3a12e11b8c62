package io.wharf.bench.mixed;

import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Load;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Schedule;
import io.wharf.bench.harness.Timeline;
import io.wharf.bench.harness.WorkloadCommand;
import io.wharf.bench.model.HotKeys;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.DatasetOptions;
import io.wharf.bench.shipments.SetupOptions;
import io.wharf.bench.shipments.ShipmentTables;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The read capacity of a group. It writes nothing, so one load serves runs on groups of different sizes. */
@Command(
        name = "reads",
        description = "Measures dashboard throughput, and then the time of scans, on an unchanging table.")
public final class ReadsCommand extends WorkloadCommand {
    private static final String DATABASE = "bench_reads";
    private static final String CLOSED_LOOP = "closed loop";
    private static final String SCANS = "scans";

    @Mixin
    private final DatasetOptions datasetOptions = new DatasetOptions();

    @Mixin
    private final SetupOptions setupOptions = new SetupOptions();

    @Option(
            names = "--connections",
            description = "The number of dashboard connections, which are always busy; 0 for none.")
    private int connectionCount = 200;

    @Option(
            names = "--scans",
            description = "The number of connections that scan the whole table repeatedly; 0 for none.")
    private int scanCount = 1;

    @Option(names = "--warmup-seconds", description = "How long each load runs before it is measured.")
    private int warmupSeconds = 30;

    @Option(names = "--seconds", description = "How long each load is measured.")
    private int seconds = 30;

    @Override
    protected void validateOptions() {
        requireOption(datasetOptions.isValid(0), DatasetOptions.LIMITS);
        requireOption(setupOptions.isValid(), SetupOptions.LIMITS);
        requireOption(
                connectionCount >= 0 && scanCount >= 0 && warmupSeconds >= 0 && seconds > 0,
                "--seconds must be positive, and the other counts must not be negative");
    }

    @Override
    protected void runWorkload(Run run) throws SQLException {
        Dataset dataset = datasetOptions.createDataset(run, 0, false);
        new ShipmentTables(run, DATABASE, dataset).setUpTables(setupOptions, ShipmentTables.DASHBOARD_INDEXES);
        if (!setupOptions.runsWorkload()) {
            return;
        }
        TableModel model = new TableModel(dataset);
        if (connectionCount > 0) {
            DashboardLoad dashboards = new DashboardLoad(
                    run, DATABASE, model, new HotKeys(dataset, 0), connectionCount, Integer.MAX_VALUE, 0);
            try {
                Load load = dashboards.startLoad(Schedule.createClosedLoop());
                measurePhase(run, CLOSED_LOOP);
                Load.stopLoads(List.of(load));
            } finally {
                dashboards.closeClients();
            }
            dashboards.getRecorder().reportPhases(run.report(), List.of(CLOSED_LOOP));
        }
        if (scanCount > 0) {
            ScienceLoad science = new ScienceLoad(run, DATABASE, model, scanCount);
            Load load = science.startLoad();
            measurePhase(run, SCANS);
            load.cancelLoad();
            science.getRecorder()
                    .summarizeShapes(List.of(SCANS))
                    .forEach((shape, summary) -> run.report().addRow("latency", shape, summary));
        }
    }

    private void measurePhase(Run run, String phase) {
        run.printProgress("Warming up for %d s, then measuring for %d s: %s".formatted(warmupSeconds, seconds, phase));
        Clock.sleep(Duration.ofSeconds(warmupSeconds));
        run.timeline().runPhase(phase, Duration.ofSeconds(seconds));
        run.timeline().startPhase(Timeline.UNMEASURED);
    }
}
