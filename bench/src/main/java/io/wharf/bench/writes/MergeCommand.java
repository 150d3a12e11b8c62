package io.wharf.bench.writes;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.DuckDbPeer;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.WorkloadCommand;
import io.wharf.bench.model.Reconciliation;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.DatasetOptions;
import io.wharf.bench.shipments.PrimaryKey;
import io.wharf.bench.shipments.ShipmentTables;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.function.BiFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Two MERGE statements of the same size on different rows, without other load. */
@Command(name = "merge", description = "Times a bulk MERGE, commit included.")
public final class MergeCommand extends WorkloadCommand {
    private record Timing(double firstSeconds, double secondSeconds) {}

    private static final String DATABASE = "bench_merge";
    private static final int DUCKDB_COPY_ROW_COUNT = 2_000_000;

    @Mixin
    private final DatasetOptions datasetOptions = new DatasetOptions();

    @Option(names = "--merge-rows", description = "The number of source rows of each MERGE; at most half of --rows.")
    private int mergeRowCount = 500_000;

    @Option(names = "--duckdb", description = "Also time DuckDB's native MERGE into a table with a primary key.")
    private boolean compareWithDuckDb;

    @Option(names = "--primary-key", description = "The type of the primary key: ${COMPLETION-CANDIDATES}.")
    private PrimaryKey primaryKey = PrimaryKey.BIGINT;

    @Option(
            names = "--warmup-runs",
            description = "How often the second MERGE runs and is rolled back before it is timed.")
    private int warmupRunCount;

    @Override
    protected void validateOptions() {
        requireOption(warmupRunCount >= 0, "--warmup-runs must not be negative");
        requireOption(
                primaryKey != PrimaryKey.TEXT || !datasetOptions.hasRandomKeys(),
                "with --random-keys, the tracking codes of --primary-key TEXT are not unique");
        requireOption(datasetOptions.isValid(mergeRowCount) && mergeRowCount > 0, DatasetOptions.LIMITS);
    }

    @Override
    protected void runWorkload(Run run) throws SQLException, IOException {
        Dataset dataset = datasetOptions.createDataset(run, mergeRowCount, true);
        ShipmentTables tables = new ShipmentTables(run, DATABASE, dataset, primaryKey);
        tables.createTables(List.of());
        run.printProgress("Merging");
        try (Client client =
                Client.connectClients(run.target(), Group.ETL, DATABASE, 1).getFirst()) {
            double firstSeconds = tables.runMerge(client, Dataset.Merge.TRIAL);
            for (int count = 0; count < warmupRunCount; count++) {
                tables.warmUpMerge(client, Dataset.Merge.MAIN);
            }
            run.report()
                    .addRow(
                            "merge",
                            run.target().getName(),
                            new Timing(firstSeconds, tables.runMerge(client, Dataset.Merge.MAIN)));
        }
        TableModel model = new TableModel(dataset);
        model.getMergeCommit().markCommitted();
        Reconciliation.reportReconciliation(run, DATABASE, model, null);
        if (compareWithDuckDb) {
            runOnDuckDb(run, tables, model);
        }
    }

    private void runOnDuckDb(Run run, ShipmentTables tables, TableModel model) throws SQLException, IOException {
        Dataset dataset = model.getDataset();
        run.printProgress("Loading DuckDB");
        try (DuckDbPeer duckDb = new DuckDbPeer()) {
            loadTable(
                    duckDb,
                    "shipments",
                    dataset.getHistoryEnd(),
                    (start, end) -> ShipmentTables.formatRows(dataset, start, end));
            for (Dataset.Merge merge : dataset.listMerges()) {
                loadTable(
                        duckDb,
                        merge.getSourceTable(),
                        dataset.getMergeRowCount(),
                        (start, end) -> ShipmentTables.formatSourceRows(dataset, merge, start, end));
            }
            // The time of a MERGE includes its durable commit, but not the checkpoint that would follow.
            duckDb.executeStatement("ALTER TABLE shipments ADD " + primaryKey.formatConstraint()
                    + "; CHECKPOINT; SET checkpoint_threshold = '1TB'");
            run.printProgress("Merging in DuckDB");
            double firstSeconds = duckDb.executeStatement(tables.formatMerge(Dataset.Merge.TRIAL));
            String secondMerge = tables.formatMerge(Dataset.Merge.MAIN);
            for (int count = 0; count < warmupRunCount; count++) {
                duckDb.executeStatement("BEGIN; " + secondMerge + "; ROLLBACK");
            }
            run.report().addRow("merge", "DuckDB", new Timing(firstSeconds, duckDb.executeStatement(secondMerge)));
            run.findings()
                    .reportAnswer(
                            "reconciliation of DuckDB",
                            Reconciliation.reconcileTable(duckDb.getConnection(), model)
                                    .problem());
        }
    }

    private static void loadTable(
            DuckDbPeer duckDb, String table, int rowCount, BiFunction<Integer, Integer, byte[]> formatRange)
            throws SQLException {
        duckDb.executeStatement("CREATE TABLE " + table + " (" + ShipmentTables.COLUMNS + ")");
        for (int start = 0; start < rowCount; start += DUCKDB_COPY_ROW_COUNT) {
            duckDb.copyRows(
                    table,
                    ShipmentTables.formatBlocks(start, Math.min(rowCount, start + DUCKDB_COPY_ROW_COUNT), formatRange));
        }
    }
}
