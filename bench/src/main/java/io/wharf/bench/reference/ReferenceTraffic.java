package io.wharf.bench.reference;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.LatencyRecorder;
import io.wharf.bench.harness.Load;
import io.wharf.bench.harness.Request;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Schedule;
import io.wharf.bench.harness.Tasks;
import io.wharf.bench.harness.Traffic;
import io.wharf.bench.model.StalenessRecorder;
import io.wharf.bench.model.Verdict;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Hashing;
import io.wharf.bench.shipments.WallClock;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** The traffic of the reference load. It records every write and every answer, and checks the answers after the run. */
public final class ReferenceTraffic implements Traffic {
    private static final int HEAVY_CONNECTION_COUNT = 20;

    /** The totals of one round of checks take up to this share of the heap. */
    private static final int HEAP_DIVISOR = 4;

    private final Run run;
    private final String database;
    private final ReferenceOptions options;
    private final ReferenceTables tables;
    private final WriteLog log;
    private final QueryMix queries;
    private final ReferenceIngest ingest;
    private final ServerStatistics statistics;
    private final List<Client> dashboardClients;
    private final List<Client> heavyClients;
    private final List<Client> scanClients = new ArrayList<>();
    private final LatencyRecorder dashboardRecorder;
    private final LatencyRecorder heavyRecorder;
    private final LatencyRecorder scanRecorder;
    private final StalenessRecorder staleness = new StalenessRecorder();
    private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
    private final AtomicLong queryCount = new AtomicLong();
    private CompletableFuture<Void> statisticsStart = CompletableFuture.completedFuture(null);

    /** Opens the connections. */
    public ReferenceTraffic(
            Run run,
            String database,
            ReferenceOptions options,
            ReferenceTables tables,
            double loadMultiple,
            int connectionCount,
            int mergedHotKeyCount,
            int scanCount) {
        this.run = run;
        this.database = database;
        this.options = options;
        this.tables = tables;
        this.log = new WriteLog(tables.getHistory());
        UpdateGenerator updates = new UpdateGenerator(log, options.getOldUpdateFraction(), mergedHotKeyCount);
        this.queries = new QueryMix(log, updates);
        this.statistics = new ServerStatistics(run, database);
        run.report().addValue("update_percent", Math.round(100 * options.getUpdateFraction()));
        run.printProgress("Opening %,d dashboard connections".formatted(connectionCount));
        // pgjdbc gives each session the JVM's time zone, on which the calendar buckets depend.
        TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
        this.ingest = new ReferenceIngest(run, database, log, updates, options.getUpdateFraction(), loadMultiple);
        this.dashboardClients = Client.connectClients(run.target(), Group.DASHBOARDS, database, connectionCount);
        this.heavyClients = Client.connectClients(
                run.target(),
                Group.DASHBOARDS,
                database,
                options.getHeavyQueriesPerSecond() > 0 ? Math.min(connectionCount, HEAVY_CONNECTION_COUNT) : 0);
        scanClients.addAll(Client.connectClients(run.target(), Group.SCIENCE, database, scanCount - scanCount / 2));
        scanClients.addAll(Client.connectClients(run.target(), Group.DEV, database, scanCount / 2));
        this.dashboardRecorder = run.createRecorder(Group.DASHBOARDS.getName());
        this.heavyRecorder = run.createRecorder("heavy dashboards");
        this.scanRecorder = run.createRecorder("science and dev");
    }

    @Override
    public LatencyRecorder getIngestRecorder() {
        return ingest.getRecorder();
    }

    @Override
    public LatencyRecorder getDashboardRecorder() {
        return dashboardRecorder;
    }

    @Override
    public List<LatencyRecorder> listBackgroundRecorders() {
        return List.of(heavyRecorder, scanRecorder);
    }

    @Override
    public List<Load> startIngest(double rowsPerSecond) {
        return ingest.startLoads(rowsPerSecond);
    }

    /** Only this load uses virtual threads, so that no other group's work delays it inside the client. */
    @Override
    public Load startDashboards(Schedule schedule) {
        return new Load(
                dashboardClients,
                schedule,
                _ -> createRequest(queries.getDashboardTemplates()),
                dashboardRecorder,
                Thread.ofVirtual());
    }

    @Override
    public List<Load> startBackgroundLoads() {
        List<QueryMix.Template> scans = queries.getScanTemplates();
        return List.of(
                new Load(
                        heavyClients,
                        Schedule.createPoisson(options.getHeavyQueriesPerSecond(), run.seed() + 4),
                        _ -> createRequest(queries.getHeavyTemplates()),
                        heavyRecorder),
                new Load(scanClients, Schedule.createClosedLoop(), _ -> createRequest(scans), scanRecorder));
    }

    /** The parameters are drawn at the send time, because they depend on the clock and on the newest row. */
    private Request createRequest(List<QueryMix.Template> templates) {
        SplittableRandom random = new SplittableRandom(Hashing.combineHash(~run.seed(), queryCount.getAndIncrement()));
        QueryMix.Template template = templates.get(random.nextInt(templates.size()));
        Request request = client -> {
            responses.add(
                    Response.runQuery(client, template.factory().drawQuery(random, WallClock.getCurrentMicros())));
            return Request.Check.NONE;
        };
        return request.withShape(template.shapeName());
    }

    @Override
    public boolean hasDashboardConnections() {
        return !dashboardClients.getFirst().isClosed();
    }

    @Override
    public void startMeasurement() {
        staleness.startRecording();
        statisticsStart = Tasks.startConcurrently(List.of(statistics), ServerStatistics::startMeasurement);
    }

    @Override
    public void stopMeasurement() {
        staleness.stopRecording();
    }

    @Override
    public double runMerge(Client client) throws SQLException {
        return log.getMergeCommit().trackWrite(client, writer -> tables.runMerge(writer, Dataset.Merge.MAIN));
    }

    @Override
    public List<BulkWrite> listLaterWrites() {
        return tables.getHistory().getExpiredRowEnd() == 0
                ? List.of()
                : List.of(
                        new BulkWrite("DELETE", client -> log.getDeleteCommit().trackWrite(client, tables::runDelete)));
    }

    @Override
    public void closeClients() {
        ingest.closeClients();
        for (List<Client> clients : List.of(dashboardClients, heavyClients, scanClients)) {
            Tasks.runConcurrently(clients, Client::close);
        }
    }

    @Override
    public void checkResults() throws SQLException {
        try (Client client = new Client(run.target(), Group.ETL, database)) {
            ingest.resolveUnknownOutcomes(client);
            // The server scans the table while the client checks the answers.
            AtomicReference<TableReconciliation.TableSums> sums = new AtomicReference<>();
            CompletableFuture<Void> scan =
                    Tasks.startConcurrently(List.of(client), reader -> sums.set(TableReconciliation.readSums(reader)));
            run.printProgress("Checking %,d answers".formatted(responses.size()));
            long startTime = Clock.getNanos();
            CommitIndex commits = new CommitIndex(log);
            new ResponseChecker(commits, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR, this::reportVerdict)
                    .checkResponses(List.copyOf(responses));
            responses.clear();
            run.report().addValue("check_seconds", Clock.getSecondsSince(startTime));
            staleness.addToReport(run.report());
            run.printProgress("Reconciling the table with the model");
            scan.join();
            Verdict verdict = TableReconciliation.reconcileTable(Objects.requireNonNull(sums.get()), commits);
            run.findings().reportAnswer("reconciliation", verdict.problem());
            run.report().addValue("reconciliation", verdict.problem() == null ? "exact" : "failed");
        }
        statisticsStart.join();
        statistics.reportCosts();
        statistics.reportStorage();
    }

    private void reportVerdict(Response response, Verdict verdict) {
        Query query = response.query();
        if (!query.shapeName().startsWith(QueryMix.SCAN_PREFIX)) {
            staleness.recordAnswer(response.observation(), verdict);
        }
        run.findings()
                .reportAnswer(
                        query.shapeName(),
                        verdict.problem() == null
                                ? null
                                : "parameters " + query.parameters() + "; " + response.answer() + "; "
                                        + verdict.problem() + "; " + response.observation() + "; " + query.sql());
    }
}
