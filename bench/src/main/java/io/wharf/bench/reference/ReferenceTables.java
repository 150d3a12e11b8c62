package io.wharf.bench.reference;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Dataset.Merge;
import io.wharf.bench.shipments.PrimaryKey;
import io.wharf.bench.shipments.SetupOptions;
import io.wharf.bench.shipments.ShipmentTables;
import io.wharf.bench.shipments.TableLoader;
import io.wharf.bench.shipments.WallClock;
import java.sql.SQLException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.stream.Stream;

/** Creates, loads and indexes the tables of the reference load. */
public final class ReferenceTables {
    static final String COLUMNS = ShipmentTables.COLUMNS.replace("timestamp", "timestamptz");

    private static final String CANCELLED_STATUS = "cancelled";
    private static final String TRACKING_INDEX =
            "CREATE INDEX IF NOT EXISTS by_tracking_code ON shipments (tracking_code)";
    private static final String MEASURES = "measures = 'count(*), sum(charge), sum(weight_grams), max(weight_grams)'";

    private static final List<String> PROJECTIONS = List.of(
            "CREATE INDEX IF NOT EXISTS by_customer ON shipments USING projection (customer_id, created_at)"
                    + " INCLUDE (shipment_id, status, carrier_id, destination_id, charge, weight_grams)"
                    + " WITH (groups = 'status; carrier_id', " + MEASURES + ")",
            "CREATE INDEX IF NOT EXISTS by_time ON shipments USING projection (created_at)"
                    + " INCLUDE (customer_id, status, carrier_id, destination_id, charge, weight_grams)"
                    + " WITH (groups = 'status; carrier_id; carrier_id, status; destination_id; customer_id', "
                    + MEASURES + ")");

    private static final List<String> B_TREES =
            List.of(ShipmentTables.CUSTOMER_INDEX, "CREATE INDEX IF NOT EXISTS by_time ON shipments (created_at)");

    private static final Duration BUILD_TIMEOUT = Duration.ofMinutes(30);
    private static final int POLLS_PER_MESSAGE = 15;

    /** The merges count as ended with this many runs in each index, or once no size has changed for {@link #SETTLED_PERIOD}. */
    private static final int SETTLED_RUN_COUNT = 10;

    private static final Duration SETTLED_PERIOD = Duration.ofSeconds(30);

    private final Run run;
    private final String database;
    private final ReferenceOptions options;
    private final History history;

    private ReferenceTables(Run run, String database, ReferenceOptions options, History history) {
        this.run = run;
        this.database = database;
        this.options = options;
        this.history = history;
    }

    /** Runs the steps of {@code setup} that precede the workload. */
    public static ReferenceTables setUpTables(
            Run run,
            String database,
            SetupOptions setup,
            ReferenceOptions options,
            long rowCount,
            long mergeRowCount,
            boolean hasTrialMerge,
            boolean hasRandomKeys)
            throws SQLException {
        History.Size size =
                new History.Size(options.getPeriod(), rowCount, mergeRowCount, hasTrialMerge, hasRandomKeys);
        run.report().addValue("data_set", size.period().toString());
        run.report().addValue("table_rows", rowCount);
        run.report().addValue("keys", hasRandomKeys ? "random" : "increasing");
        run.report().addValue("merge_rows", mergeRowCount);
        String parameters = size + " with seed " + run.seed();
        long endMicros = setup.createsTables()
                ? WallClock.getCurrentMicros() + options.getHistoryDelaySeconds() * 1_000_000L
                : readHistoryEnd(run, database, parameters);
        ReferenceTables tables = new ReferenceTables(
                run, database, options, new History(run.seed(), size, endMicros, options.getDeleteFraction()));
        tables.runSteps(setup, parameters);
        return tables;
    }

    private static long readHistoryEnd(Run run, String database, String parameters) throws SQLException {
        try (Client client = new Client(run.target(), Group.ETL, database)) {
            if (client.queryLong("SELECT count(*) FROM history_end WHERE parameters = '" + parameters + "'") == 0) {
                throw new SQLException("--step create had other options than " + parameters, "22023");
            }
            return client.queryLong("SELECT micros FROM history_end");
        }
    }

    /** Wharf's writers fill the indexes that exist. PostgreSQL is faster if it builds them after the load. */
    private void runSteps(SetupOptions setup, String parameters) throws SQLException {
        boolean isPostgres = run.target().isPostgres();
        boolean isWholeRun = setup.getStep() == SetupOptions.Step.ALL;
        if (setup.createsTables()) {
            createTables(parameters);
        }
        if (setup.getStep() == SetupOptions.Step.INDEX || (isWholeRun && !isPostgres)) {
            createIndexes();
        }
        if (setup.loadsRows()) {
            long startTime = Clock.getNanos();
            loadTables(new TableLoader(run, database, setup.getShareIndex(), setup.getShareCount()));
            run.report().addValue("load_seconds", Clock.getSecondsSince(startTime));
        }
        if (setup.runsWorkload()) {
            try (Client client = new Client(run.target(), Group.ETL, database)) {
                if (client.queryLong("SELECT run_count FROM history_end") == 0) {
                    if (isPostgres || !isWholeRun) {
                        createIndexes();
                    }
                    finishLoad(client);
                } else {
                    restoreLoad(client);
                }
                client.executeStatements("UPDATE history_end SET run_count = run_count + 1");
            }
        }
    }

    private void finishLoad(Client client) throws SQLException {
        if (run.target().isPostgres()) {
            client.executeStatements("VACUUM (FREEZE, ANALYZE)", "CHECKPOINT");
            return;
        }
        waitForIndexes(client);
        if (options.keepsLoad()) {
            client.executeStatements("CREATE TABLE loaded_shipments CLONE shipments");
        }
    }

    private void restoreLoad(Client client) throws SQLException {
        if (client.queryLong("SELECT count(*) FROM pg_class WHERE relname = 'loaded_shipments'") == 0) {
            throw new SQLException("an earlier run without --keep-load has changed the table; load it again", "55000");
        }
        client.executeStatements("DROP TABLE IF EXISTS shipments", "CREATE TABLE shipments CLONE loaded_shipments");
        waitForIndexes(client);
    }

    /** Waits until the indexes cover the table, and then for a limited time until their merges have ended. */
    private void waitForIndexes(Client client) throws SQLException {
        String indexes = " FROM wharf_index_storage WHERE table_name = 'shipments'";
        long startTime = Clock.getNanos();
        long changeTime = startTime;
        long previousBytes = 0;
        for (int pollCount = 1; ; pollCount++) {
            boolean isComplete = client.queryLong("SELECT count(*)" + indexes + " AND unindexed_files > 0") == 0;
            long runCount = client.queryLong("SELECT max(run_count)" + indexes);
            long sizeBytes = client.queryLong("SELECT sum(size_bytes)" + indexes);
            changeTime = sizeBytes == previousBytes ? changeTime : Clock.getNanos();
            previousBytes = sizeBytes;
            double seconds = Clock.getSecondsSince(startTime);
            if (isComplete
                    && (runCount <= SETTLED_RUN_COUNT
                            || Clock.getSecondsSince(changeTime) > SETTLED_PERIOD.toSeconds()
                            || seconds >= options.getMaxIndexWaitSeconds())) {
                run.report().addValue("index_wait_seconds", seconds);
                run.report().addValue("max_index_runs_at_start", runCount);
                return;
            }
            if (seconds > BUILD_TIMEOUT.toSeconds()) {
                throw new SQLException("the indexes are incomplete after " + BUILD_TIMEOUT, "57014");
            }
            if (pollCount % POLLS_PER_MESSAGE == 1) {
                run.printProgress("Waiting for the indexes: one has %,d runs".formatted(runCount));
            }
            Clock.sleep(Duration.ofSeconds(1));
        }
    }

    History getHistory() {
        return history;
    }

    private void createTables(String parameters) throws SQLException {
        run.target().recreateDatabase(database);
        try (Client client = new Client(run.target(), Group.ETL, database)) {
            ShipmentTables.createDimensions(client, false);
            client.executeStatements(
                    "CREATE TABLE shipments (" + COLUMNS + ", " + PrimaryKey.BIGINT.formatConstraint() + ")"
                            + (run.target().isPostgres() ? " WITH (fillfactor = 70)" : ""),
                    "CREATE TABLE history_end (micros bigint NOT NULL, parameters text NOT NULL, run_count integer NOT NULL)",
                    "INSERT INTO history_end VALUES (" + history.getEndMicros() + ", '" + parameters + "', 0)");
            for (Merge merge : history.listMerges()) {
                client.executeStatements("CREATE TABLE " + merge.getSourceTable() + " (" + COLUMNS + ")");
            }
        }
    }

    private void createIndexes() throws SQLException {
        run.printProgress("Creating the indexes");
        List<String> indexes = run.target().isPostgres() || options.omitsProjections() ? B_TREES : PROJECTIONS;
        try (Client client = new Client(run.target(), Group.ETL, database)) {
            client.executeStatements(
                    Stream.concat(indexes.stream(), Stream.of(TRACKING_INDEX)).toArray(String[]::new));
        }
    }

    private void loadTables(TableLoader loader) {
        loader.loadTable("shipments", history.getRowCount(), this::formatRows, this::deleteCancelledRows);
        for (Merge merge : history.listMerges()) {
            loader.loadTable(
                    merge.getSourceTable(),
                    history.getSize().mergeRowCount(),
                    (start, end) -> formatSourceRows(merge, start, end));
        }
    }

    private byte[] formatRows(long startPosition, long endPosition) {
        ShipmentText text = new ShipmentText((int) (endPosition - startPosition));
        ShipmentRow row = new ShipmentRow(history);
        for (long position = startPosition; position < endPosition; position++) {
            long index = history.findIndexAt(position);
            if (index != History.NO_INDEX && history.moveToCopiedRow(row, index)) {
                text.appendCopyRow(row, row.isCancelled() ? CANCELLED_STATUS : row.getStatusName());
            }
        }
        return text.toBytes();
    }

    /** Random keys have no range, so each statement then deletes all cancelled rows that it sees. */
    private void deleteCancelledRows(Client client, long startPosition, long endPosition) throws SQLException {
        String range = " AND shipment_id >= %d AND shipment_id < %d"
                .formatted(History.getMinShipmentId(startPosition), History.getMinShipmentId(endPosition));
        client.executeStatements("DELETE FROM shipments WHERE status = '" + CANCELLED_STATUS + "'"
                + (history.getSize().hasRandomKeys() ? "" : range));
    }

    /** A source row is a whole new row, or has the new status and the amount to add to the charge. */
    private byte[] formatSourceRows(Merge merge, long start, long end) {
        ShipmentText text = new ShipmentText((int) (end - start));
        ShipmentRow row = new ShipmentRow(history);
        for (long sourceNumber = start; sourceNumber < end; sourceNumber++) {
            if (history.moveToLoadedRow(row, history.getSourceIndex(merge, sourceNumber))) {
                row.applyMerge();
                row.setVersion(row.getStatus(), row.getMergeSurchargeCents());
            }
            text.appendCopyRow(row, row.getStatusName());
        }
        return text.toBytes();
    }

    /** Runs {@code merge}, checks its row count, and returns its seconds. */
    public double runMerge(Client client, Merge merge) throws SQLException {
        return ShipmentTables.runMerge(
                run, client, merge, formatMerge(merge), history.getSize().mergeRowCount(), false);
    }

    /** Deletes the expired rows, and returns the seconds. */
    double runDelete(Client client) throws SQLException {
        OffsetDateTime cutoff = Dataset.toTime(history.getMinCreatedMicros(history.getExpiredRowEnd()));
        long startTime = Clock.getNanos();
        client.executeStatements("DELETE FROM shipments WHERE created_at < '" + cutoff + "'");
        return Clock.getSecondsSince(startTime);
    }

    /** Runs {@code merge} and rolls it back. */
    public void warmUpMerge(Client client, Merge merge) throws SQLException {
        ShipmentTables.warmUpMerge(run, client, formatMerge(merge));
    }

    private static String formatMerge(Merge merge) {
        return ShipmentTables.formatMerge(merge, PrimaryKey.BIGINT, false);
    }
}
