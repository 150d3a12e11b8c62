package io.wharf.bench.mixed;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Findings;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.LatencyRecorder;
import io.wharf.bench.harness.Load;
import io.wharf.bench.harness.Report;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Schedule;
import io.wharf.bench.harness.ServerCpu;
import io.wharf.bench.harness.Tasks;
import io.wharf.bench.harness.Timeline;
import io.wharf.bench.harness.Traffic;
import io.wharf.bench.harness.WorkloadCommand;
import io.wharf.bench.model.Commit;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.reference.ReferenceOptions;
import io.wharf.bench.reference.ReferenceTables;
import io.wharf.bench.reference.ReferenceTraffic;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.DatasetOptions;
import io.wharf.bench.shipments.Profile;
import io.wharf.bench.shipments.SetupOptions;
import io.wharf.bench.shipments.ShipmentTables;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The main job: ingest and dashboards on one table, while another group merges into it and others scan it. */
@Command(name = "mixed", description = "Runs ingest, dashboards, scans and a bulk MERGE on one table.")
public final class MixedCommand extends WorkloadCommand {
    private record Headline(double p99Millis, double worstWindowP99Millis, long missCount) {}

    @FunctionalInterface
    private interface Connector {
        Traffic connectClients(int mergedHotKeyCount) throws SQLException;
    }

    /** A profile whose tables are set up. {@code trialMerge} returns the seconds of a warm MERGE of other rows. */
    private record PreparedJob(Commit.Write<Double> trialMerge, Connector connector) {}

    private static final String DATABASE = "bench_mixed";
    private static final String BEFORE = "before MERGE";
    private static final String DURING = "during MERGE";
    private static final String AFTER = "after MERGE";
    private static final String DURING_DELETE = "during DELETE";
    private static final String AFTER_DELETE = "after DELETE";
    private static final String BURST = "burst";
    private static final String CLOSED_LOOP = "closed loop";
    private static final List<String> SCORED_PHASES = List.of(DURING, AFTER);
    private static final double MAX_P99_MILLIS = 200;
    private static final Duration BURST_INTERVAL = Duration.ofSeconds(2);

    @Mixin
    private final DatasetOptions datasetOptions = new DatasetOptions();

    @Mixin
    private final SetupOptions setupOptions = new SetupOptions();

    @Mixin
    private final OpenLoop.Options loadOptions = new OpenLoop.Options();

    @Option(names = "--profile", description = "The form of the workload: reference, baseline, statements or wide.")
    private Profile profile = Profile.REFERENCE;

    @Mixin
    private final ReferenceOptions referenceOptions = new ReferenceOptions();

    @Option(names = "--statements", description = "The number of distinct statements of the statements profile.")
    private int statementCount = 5000;

    @Option(names = "--uuid-keys", description = "Use random uuid primary keys instead of integers.")
    private boolean uuidKeys;

    @Option(names = "--merge-rows", description = "The number of source rows of the MERGE; at most half of --rows.")
    private int mergeRowCount = 500_000;

    @Option(
            names = "--merge-hot-keys",
            description =
                    "How many of the keys that ingest upserts most often the MERGE updates too; capped at half of --merge-rows.")
    private int mergedHotKeyCount = 500;

    @Option(names = "--merge-alone", description = "First time a warm MERGE of the same size without load.")
    private boolean mergeAlone;

    @Option(names = "--merge-timeout-seconds", description = "When to abandon the MERGE, and the DELETE.")
    private int mergeTimeoutSeconds = 600;

    @Option(names = "--before-seconds", description = "How long the load is measured before the MERGE.")
    private int beforeSeconds = 15;

    @Option(names = "--after-seconds", description = "How long the load is measured after the MERGE.")
    private int afterSeconds = 20;

    @Option(names = "--bursts", description = "How many times all dashboards then send a query at one instant.")
    private int burstCount = 3;

    @Option(names = "--closed-loop-seconds", description = "How long all dashboards are then always busy.")
    private int closedLoopSeconds = 10;

    @Option(names = "--scans", description = "The number of connections that scan the whole table repeatedly.")
    private int scanCount = 2;

    @Option(names = "--other-databases", description = "The number of other databases with light load.")
    private int otherDatabaseCount = 39;

    @Option(names = "--other-rows", description = "The shipments that each other database holds besides its events.")
    private int otherRowCount;

    @Option(
            names = "--find-capacity",
            description =
                    "Repeat the run, starting at --multiple, to find the highest multiple with every 10 s under 200 ms and no refusal.")
    private boolean findsCapacity;

    @Option(
            names = "--planned-restart",
            description =
                    "Nodes are restarted during the run: a request that is repeated after its session has ended does not count as failed.")
    private boolean hasPlannedRestart;

    @Override
    protected void validateOptions() {
        requireOption(
                !(profile == Profile.WIDE && datasetOptions.hasRandomKeys()),
                "--profile wide and --random-keys exclude each other, because tracking codes would repeat");
        requireOption(
                !(profile == Profile.REFERENCE && uuidKeys), "--profile reference has --random-keys, not --uuid-keys");
        requireOption(referenceOptions.isValid(), ReferenceOptions.LIMITS);
        requireOption(
                !findsCapacity || (setupOptions.createsTables() && setupOptions.runsWorkload()),
                "--find-capacity requires --step all");
        requireOption(datasetOptions.isValid(mergeRowCount, profile) && mergeRowCount > 0, DatasetOptions.LIMITS);
        requireOption(loadOptions.isValid(), OpenLoop.Options.LIMITS);
        requireOption(
                !(uuidKeys && datasetOptions.hasRandomKeys()), "--uuid-keys and --random-keys exclude each other");
        requireOption(
                statementCount > 0 && statementCount <= GeneratedStatements.MAX_STATEMENT_COUNT,
                "--statements must be from 1 to %,d".formatted(GeneratedStatements.MAX_STATEMENT_COUNT));
        requireOption(setupOptions.isValid(), SetupOptions.LIMITS);
        requireOption(
                IntStream.of(
                                mergedHotKeyCount,
                                mergeTimeoutSeconds,
                                beforeSeconds,
                                afterSeconds,
                                burstCount,
                                closedLoopSeconds,
                                scanCount,
                                otherDatabaseCount,
                                otherRowCount)
                        .allMatch(value -> value >= 0),
                "counts and durations must not be negative");
    }

    /** Parallel workers would let the scans take cores from ingest and dashboards. */
    @Override
    protected Map<String, String> getPostgresSettings() {
        return Map.of("max_parallel_workers_per_gather", "0");
    }

    @Override
    protected void runWorkload(Run run) throws SQLException {
        run.report().addValue("profile", profile.toString());
        if (findsCapacity) {
            run.report()
                    .addValue(
                            "capacity_multiple",
                            CapacitySearch.findCapacity(
                                    loadOptions.getMultiple(), multiple -> runTrial(run, multiple)));
        } else {
            runJob(run);
        }
    }

    /** Returns whether the load holds. A trial above the capacity may have failed requests, but no wrong answer. */
    private boolean runTrial(Run run, double multiple) throws SQLException {
        loadOptions.setMultiple(multiple);
        Findings findings = new Findings();
        Map<String, Headline> headlines =
                runJob(new Run(run.target(), run.seed(), new Report(), findings, new Timeline(), run.progress()));
        run.findings().addAnswers(findings);
        headlines.forEach(
                (group, headline) -> run.report().addRow("trials", group + " at " + multiple + "x", headline));
        return findings.isClean()
                && headlines.values().stream()
                        .allMatch(headline ->
                                headline.missCount() == 0 && headline.worstWindowP99Millis() < MAX_P99_MILLIS);
    }

    /** Returns the headline figures by group. */
    private Map<String, Headline> runJob(Run run) throws SQLException {
        if (!hasPlannedRestart) {
            run.target().reportSessionEndsTo(run.findings());
        }
        int hotKeyCount = Math.min(mergedHotKeyCount, mergeRowCount / 2);
        PreparedJob job = profile == Profile.REFERENCE ? prepareReferenceJob(run) : prepareBaselineJob(run);
        OtherDatabasesLoad otherDatabases = new OtherDatabasesLoad(run, DATABASE, otherDatabaseCount, otherRowCount);
        otherDatabases.setUpDatabases(setupOptions);
        if (!setupOptions.runsWorkload()) {
            return Map.of();
        }
        run.report().addValue("merge_hot_keys", hotKeyCount);
        if (mergeAlone) {
            run.printProgress("Running a MERGE without load");
            try (Client client = new Client(run.target(), Group.ETL, DATABASE)) {
                run.report().addValue("merge_alone_seconds", job.trialMerge().run(client));
            }
        }
        otherDatabases.connectClients();
        Traffic traffic = job.connector().connectClients(hotKeyCount);
        try (OpenLoop load = new OpenLoop(run, loadOptions, traffic)) {
            List<Load> backgroundLoads = traffic.startBackgroundLoads();
            List<Load> lightLoads = otherDatabases.startLoads();
            load.startLoads();
            run.report().addValue("merge_start_second", load.getElapsedSeconds() + beforeSeconds);
            ServerCpu cpu = new ServerCpu(run.target());
            runMergePhases(run, traffic);
            load.reportCpu(cpu);
            load.stopDashboards();
            runHarderForms(run, traffic);
            backgroundLoads.forEach(Load::cancelLoad);
            Load.stopLoads(lightLoads);
            load.close();
            load.reportWindows();
            Map<String, Headline> headlines = reportLatencies(
                    run,
                    load.getRecorders(),
                    Stream.concat(traffic.listBackgroundRecorders().stream(), Stream.of(otherDatabases.getRecorder()))
                            .toList());
            load.checkResults();
            otherDatabases.reconcileShipments();
            return headlines;
        } finally {
            otherDatabases.closeClients();
        }
    }

    private PreparedJob prepareReferenceJob(Run run) throws SQLException {
        ReferenceTables tables = ReferenceTables.setUpTables(
                run,
                DATABASE,
                setupOptions,
                referenceOptions,
                datasetOptions.getRowCount(),
                mergeRowCount,
                mergeAlone,
                datasetOptions.hasRandomKeys());
        return new PreparedJob(
                client -> {
                    tables.warmUpMerge(client, Dataset.Merge.TRIAL);
                    return tables.runMerge(client, Dataset.Merge.TRIAL);
                },
                hotKeyCount -> new ReferenceTraffic(
                        run,
                        DATABASE,
                        referenceOptions,
                        tables,
                        loadOptions.getMultiple(),
                        loadOptions.getConnectionCount(),
                        hotKeyCount,
                        scanCount));
    }

    private PreparedJob prepareBaselineJob(Run run) throws SQLException {
        Dataset dataset = datasetOptions.createDataset(run, mergeRowCount, mergeAlone, profile, uuidKeys);
        ShipmentTables tables = new ShipmentTables(run, DATABASE, dataset);
        tables.setUpTables(setupOptions, ShipmentTables.DASHBOARD_INDEXES);
        if (setupOptions.getStep() == SetupOptions.Step.INDEX) {
            HistorySearches.createIndexes(run, DATABASE);
        }
        int generatedCount = profile == Profile.STATEMENTS ? statementCount : 0;
        if (generatedCount > 0) {
            run.report().addValue("dashboard_statements", generatedCount);
        }
        return new PreparedJob(
                client -> {
                    tables.warmUpMerge(client, Dataset.Merge.TRIAL);
                    return tables.runMerge(client, Dataset.Merge.TRIAL);
                },
                hotKeyCount -> new BaselineTraffic(
                        run, DATABASE, loadOptions, new TableModel(dataset), hotKeyCount, scanCount, generatedCount));
    }

    private void runMergePhases(Run run, Traffic traffic) {
        run.printProgress("Measuring for " + beforeSeconds + " s before the MERGE");
        run.timeline().runPhase(BEFORE, Duration.ofSeconds(beforeSeconds));
        boolean hasCommitted = runBulkWrite(run, new Traffic.BulkWrite("MERGE", traffic::runMerge));
        for (Traffic.BulkWrite write : traffic.listLaterWrites()) {
            hasCommitted = hasCommitted && runBulkWrite(run, write);
        }
        run.timeline().startPhase(Timeline.UNMEASURED);
    }

    /** Runs the phases during and after {@code write}, and returns whether it has committed. */
    private boolean runBulkWrite(Run run, Traffic.BulkWrite write) {
        Client client =
                Client.connectClients(run.target(), Group.ETL, DATABASE, 1).getFirst();
        run.printProgress("Running the " + write.name());
        run.timeline().startPhase("during " + write.name());
        CompletableFuture<Void> timeout = CompletableFuture.runAsync(
                () -> Tasks.runConcurrently(List.of(client), Client::cancelAndClose),
                CompletableFuture.delayedExecutor(mergeTimeoutSeconds, TimeUnit.SECONDS));
        long startTime = Clock.getNanos();
        boolean hasCommitted = false;
        try (client) {
            run.report()
                    .addValue(
                            write.name().toLowerCase(Locale.ROOT) + "_seconds",
                            write.statement().runStatement(client));
            hasCommitted = true;
        } catch (SQLException exception) {
            boolean timedOut = Clock.getSecondsSince(startTime) >= mergeTimeoutSeconds;
            run.findings()
                    .reportFailure(
                            write.name(),
                            timedOut
                                    ? "not finished within --merge-timeout-seconds"
                                    : exception.getSQLState() + " " + exception.getMessage());
        } finally {
            timeout.cancel(false);
        }
        run.printProgress("Measuring for " + afterSeconds + " s after the " + write.name());
        run.timeline().runPhase("after " + write.name(), Duration.ofSeconds(afterSeconds));
        return hasCommitted;
    }

    /** Runs the burst and closed-loop forms of the dashboards, while the other groups' load continues. */
    private void runHarderForms(Run run, Traffic traffic) {
        if (burstCount > 0 && traffic.hasDashboardConnections()) {
            run.printProgress("Sending " + burstCount + " bursts");
            runForm(
                    run,
                    BURST,
                    BURST_INTERVAL.multipliedBy(2L * burstCount + 1).dividedBy(2),
                    () -> traffic.startDashboards(
                            Schedule.createBursts(loadOptions.getConnectionCount(), BURST_INTERVAL)));
        }
        if (closedLoopSeconds > 0 && traffic.hasDashboardConnections()) {
            run.printProgress("Keeping all dashboards busy for " + closedLoopSeconds + " s");
            runForm(
                    run,
                    CLOSED_LOOP,
                    Duration.ofSeconds(closedLoopSeconds),
                    () -> traffic.startDashboards(Schedule.createClosedLoop()));
        }
    }

    private static void runForm(Run run, String phase, Duration duration, Supplier<Load> startLoad) {
        run.timeline().startPhase(phase);
        Load load = startLoad.get();
        Clock.sleep(duration);
        run.timeline().startPhase(Timeline.UNMEASURED);
        Load.stopLoads(List.of(load));
    }

    private static Map<String, Headline> reportLatencies(
            Run run, List<LatencyRecorder> scored, List<LatencyRecorder> background) {
        Report report = run.report();
        List<LatencyRecorder> recorders =
                Stream.concat(scored.stream(), background.stream()).toList();
        for (LatencyRecorder recorder : recorders) {
            recorder.summarizeShapes(SCORED_PHASES)
                    .forEach((shape, summary) -> report.addRow("shapes_from_merge_start", shape, summary));
        }
        for (LatencyRecorder recorder : recorders) {
            recorder.reportPhases(
                    report,
                    scored.contains(recorder)
                            ? List.of(BEFORE, DURING, AFTER, DURING_DELETE, AFTER_DELETE, BURST, CLOSED_LOOP)
                            : List.of(BEFORE, DURING, AFTER));
        }
        Map<String, Headline> headlines = new LinkedHashMap<>();
        double worseP99Millis = 0;
        for (LatencyRecorder recorder : scored) {
            LatencyRecorder.Summary summary = recorder.summarizePhases(SCORED_PHASES);
            headlines.put(
                    recorder.getGroupName(),
                    new Headline(
                            summary.p99Millis(), recorder.findWorstWindowMillis(SCORED_PHASES), summary.missCount()));
            worseP99Millis = Math.max(worseP99Millis, summary.p99Millis());
        }
        headlines.forEach((group, headline) -> report.addRow("from_merge_start", group, headline));
        report.addValue("worse_p99_millis", worseP99Millis);
        return headlines;
    }
}
