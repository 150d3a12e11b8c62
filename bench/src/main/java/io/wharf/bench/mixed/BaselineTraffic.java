package io.wharf.bench.mixed;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.LatencyRecorder;
import io.wharf.bench.harness.Load;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Schedule;
import io.wharf.bench.harness.Traffic;
import io.wharf.bench.model.HotKeys;
import io.wharf.bench.model.Reconciliation;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.model.WharfVersionReader;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.ShipmentTables;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The traffic of the baseline profile and of those that extend it. Its windows are short, and its answers are checked during the run. */
public final class BaselineTraffic implements Traffic {
    private final Run run;
    private final String database;
    private final TableModel model;
    private final HotKeys hotKeys;
    private final ScienceLoad science;
    private final IngestLoad ingest;
    private final @Nullable DimensionLoad dimensions;
    private final DashboardLoad dashboards;

    /** Opens the connections, and prepares the dashboards' statements. A positive {@code statementCount} replaces the standard ones. */
    public BaselineTraffic(
            Run run,
            String database,
            OpenLoop.Options options,
            TableModel model,
            int mergedHotKeyCount,
            int scanCount,
            int statementCount)
            throws SQLException {
        this.run = run;
        this.database = database;
        this.model = model;
        Dataset dataset = model.getDataset();
        this.science = new ScienceLoad(run, database, model, scanCount);
        model.setVersionReader(new WharfVersionReader(run.target(), database, dataset));
        this.hotKeys = new HotKeys(dataset, mergedHotKeyCount);
        if (dataset.isWide()) {
            HistorySearches.createIndexes(run, database);
        }
        run.printProgress("Opening %,d dashboard connections".formatted(options.getConnectionCount()));
        this.ingest = new IngestLoad(run, database, model, hotKeys, options.getMultiple());
        this.dimensions = dataset.isRealistic() ? new DimensionLoad(run, database) : null;
        this.dashboards = new DashboardLoad(
                run,
                database,
                model,
                hotKeys,
                options.getConnectionCount(),
                options.getDashboardRowCount(),
                statementCount);
        dashboards.prepareStatements(Duration.ofSeconds(options.getWarmupSeconds()));
    }

    @Override
    public LatencyRecorder getIngestRecorder() {
        return ingest.getRecorder();
    }

    @Override
    public LatencyRecorder getDashboardRecorder() {
        return dashboards.getRecorder();
    }

    @Override
    public List<LatencyRecorder> listBackgroundRecorders() {
        return List.of(science.getRecorder());
    }

    @Override
    public List<Load> startIngest(double rowsPerSecond) {
        List<Load> loads = new ArrayList<>(ingest.startLoads(rowsPerSecond));
        if (dimensions != null) {
            loads.add(dimensions.startLoad(ingest.getRecorder()));
        }
        return loads;
    }

    @Override
    public Load startDashboards(Schedule schedule) {
        return dashboards.startLoad(schedule);
    }

    @Override
    public List<Load> startBackgroundLoads() {
        return List.of(science.startLoad());
    }

    @Override
    public boolean hasDashboardConnections() {
        return dashboards.isConnected();
    }

    @Override
    public void startMeasurement() {
        dashboards.startStalenessRecording();
    }

    @Override
    public void stopMeasurement() {
        dashboards.stopStalenessRecording();
    }

    @Override
    public double runMerge(Client client) throws SQLException {
        ShipmentTables tables = new ShipmentTables(run, database, model.getDataset());
        return model.getMergeCommit().trackWrite(client, writer -> tables.runMerge(writer, Dataset.Merge.MAIN));
    }

    @Override
    public void closeClients() {
        ingest.closeClients();
        if (dimensions != null) {
            dimensions.closeClients();
        }
        dashboards.closeClients();
    }

    @Override
    public void checkResults() throws SQLException {
        dashboards.reportStaleness();
        Reconciliation.reportReconciliation(run, database, model, hotKeys);
        if (dimensions != null) {
            dimensions.reconcileTables();
        }
    }
}
