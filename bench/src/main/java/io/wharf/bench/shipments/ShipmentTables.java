package io.wharf.bench.shipments;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Creates and loads the tables of a {@link Dataset}. */
public final class ShipmentTables {
    /** The column definitions of the shipments table and of the MERGE sources in the baseline profile, without the key. */
    public static final String COLUMNS = """
            shipment_id bigint NOT NULL, customer_id integer NOT NULL, carrier_id integer NOT NULL,
            origin_id integer NOT NULL, destination_id integer NOT NULL, status text NOT NULL,
            service_level text NOT NULL, tracking_code text NOT NULL, weight_grams integer NOT NULL,
            charge numeric(12,2) NOT NULL, scan_count integer NOT NULL, created_at timestamp NOT NULL""";

    /** The NOT NULL columns of a realistic dataset. */
    public static final String REALISTIC_COLUMN_NAMES =
            COLUMNS.replaceAll(" \\S+ NOT NULL", "") + ", declared_value, attributes";

    public static final String CREATE_SHIPMENTS = formatCreation(COLUMNS, PrimaryKey.BIGINT);

    public static final String CUSTOMER_INDEX =
            "CREATE INDEX IF NOT EXISTS by_customer ON shipments (customer_id, created_at)";

    /** The indexes that PostgreSQL needs to serve the dashboards. Wharf needs none on a cached table. */
    public static final List<String> DASHBOARD_INDEXES =
            List.of(CUSTOMER_INDEX, "CREATE INDEX ON shipments (created_at)");

    public static final int BLOCK_ROW_COUNT = 2000;

    private static final Pattern COLUMN_TYPE = Pattern.compile(" ([a-z]+)\\S* NOT NULL");

    private final Run run;
    private final String database;
    private final Dataset dataset;
    private final PrimaryKey primaryKey;

    public ShipmentTables(Run run, String database, Dataset dataset) {
        this(run, database, dataset, PrimaryKey.BIGINT);
    }

    public ShipmentTables(Run run, String database, Dataset dataset, PrimaryKey primaryKey) {
        this.primaryKey = primaryKey;
        this.run = run;
        this.database = database;
        this.dataset = dataset;
    }

    /** Returns the names of the NOT NULL columns' types, without modifiers. */
    public static List<String> listColumnTypes(Dataset dataset) {
        return listColumnTypes(formatColumns(dataset));
    }

    /** Returns the names of the NOT NULL columns' types in the definitions {@code columns}. */
    public static List<String> listColumnTypes(String columns) {
        return COLUMN_TYPE
                .matcher(columns)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private static String formatColumns(Dataset dataset) {
        String columns = dataset.hasUuidKeys() ? COLUMNS.replace("shipment_id bigint", "shipment_id uuid") : COLUMNS;
        return dataset.isRealistic()
                ? columns.replace("timestamp", "timestamptz")
                        + ", declared_value numeric NOT NULL, attributes jsonb NOT NULL, note text"
                : columns;
    }

    public String formatMerge(Dataset.Merge merge) {
        return formatMerge(merge, primaryKey, dataset.isRealistic());
    }

    public static String formatMerge(Dataset.Merge merge, PrimaryKey primaryKey, boolean hasFurtherColumns) {
        return "MERGE INTO shipments t USING " + merge.getSourceTable() + " s ON " + primaryKey.formatEquality() + "\n"
                + """
                WHEN MATCHED THEN UPDATE SET status = s.status, charge = t.charge + s.charge
                WHEN NOT MATCHED THEN INSERT VALUES (s.shipment_id, s.customer_id, s.carrier_id, s.origin_id, s.destination_id,
                  s.status, s.service_level, s.tracking_code, s.weight_grams, s.charge, s.scan_count, s.created_at"""
                + (hasFurtherColumns ? ", s.declared_value, s.attributes)" : ")");
    }

    /** Returns in COPY format the rows at positions {@code start} to {@code end - 1}, without the late ones. */
    public static byte[] formatRows(Dataset dataset, int start, int end) {
        RowText text = new RowText(end - start);
        Shipment row = new Shipment(dataset);
        for (int position = start; position < end; position++) {
            if (row.moveToRow(position, Dataset.Stage.LOADED)) {
                text.appendCopyRow(row);
            }
        }
        return text.toBytes();
    }

    /** Returns in COPY format the source rows {@code start} to {@code end - 1} of {@code merge}. */
    public static byte[] formatSourceRows(Dataset dataset, Dataset.Merge merge, int start, int end) {
        RowText text = new RowText(end - start);
        Shipment row = new Shipment(dataset);
        for (int sourceIndex = start; sourceIndex < end; sourceIndex++) {
            row.moveToSourceRow(merge, sourceIndex);
            text.appendSourceRow(row);
        }
        return text.toBytes();
    }

    /** Formats the rows {@code start} to {@code end - 1} in blocks, on all cores. */
    public static List<byte[]> formatBlocks(int start, int end, BiFunction<Integer, Integer, byte[]> formatRange) {
        return IntStream.range(0, Math.ceilDiv(end - start, BLOCK_ROW_COUNT))
                .parallel()
                .mapToObj(block -> formatBlock(start, end, block, formatRange))
                .toList();
    }

    /** Runs the steps of {@code setup} that create and fill the tables. */
    public void setUpTables(SetupOptions setup, List<String> postgresIndexes) throws SQLException {
        switch (setup.getStep()) {
            case ALL -> createTables(postgresIndexes);
            case CREATE -> createEmptyTables();
            case LOAD -> {
                readHistoryEnd();
                loadTables(setup.getShareIndex(), setup.getShareCount());
            }
            case INDEX, RUN -> readHistoryEnd();
        }
    }

    /** Replaces the database. PostgreSQL builds its key and {@code postgresIndexes} after the load, which is faster. */
    public void createTables(List<String> postgresIndexes) throws SQLException {
        long startTime = Clock.getNanos();
        createEmptyTables();
        loadTables(0, 1);
        if (run.target().isPostgres()) {
            try (Client client = new Client(run.target(), Group.ETL, database)) {
                run.printProgress("Building indexes and statistics");
                client.executeStatements("ALTER TABLE shipments ADD " + primaryKey.formatConstraint());
                client.executeStatements(postgresIndexes.toArray(String[]::new));
                client.executeStatements("VACUUM (FREEZE, ANALYZE)", "CHECKPOINT");
            }
        }
        run.report().addValue("load_seconds", Clock.getSecondsSince(startTime));
    }

    /** Runs {@code merge} in the ETL group, checks its row count, and returns its seconds, retries and commit included. */
    public double runMerge(Client client, Dataset.Merge merge) throws SQLException {
        return runMerge(run, client, merge, formatMerge(merge), dataset.getMergeRowCount(), dataset.isRealistic());
    }

    /** Runs {@code merge} as the statement {@code sql}. If {@code logsRun}, its transaction also inserts into {@code etl_runs}. */
    public static double runMerge(
            Run run, Client client, Dataset.Merge merge, String sql, long expectedRowCount, boolean logsRun)
            throws SQLException {
        long startTime = Clock.getNanos();
        AtomicInteger attemptCount = new AtomicInteger();
        long rowCount = client.sendRequest(connection -> attemptMerge(
                connection,
                merge,
                sql,
                attemptCount.incrementAndGet() > 1 && run.target().isPostgres(),
                logsRun));
        if (merge == Dataset.Merge.MAIN) {
            run.report().addValue("merge_attempts", attemptCount.get());
        }
        run.findings().checkCount("row count of MERGE", expectedRowCount, rowCount);
        return Clock.getSecondsSince(startTime);
    }

    /** Runs {@code merge} and rolls it back, so that the next MERGE meets warm caches and compiled code. */
    public void warmUpMerge(Client client, Dataset.Merge merge) throws SQLException {
        warmUpMerge(run, client, formatMerge(merge));
    }

    public static void warmUpMerge(Run run, Client client, String sql) throws SQLException {
        client.executeStatements("BEGIN", sql, "ROLLBACK");
        if (run.target().isPostgres()) {
            client.executeStatements("VACUUM shipments");
        }
    }

    private static String formatCreation(String columns, PrimaryKey primaryKey) {
        return "CREATE TABLE shipments (" + columns + ", " + primaryKey.formatConstraint() + ")";
    }

    /** On PostgreSQL, a MERGE that deadlocks with upserts does so on every plain retry, so a retry locks out the other writers. */
    private static long attemptMerge(
            Connection connection, Dataset.Merge merge, String sql, boolean locksTable, boolean logsRun)
            throws SQLException {
        try (Statement statement = connection.createStatement()) {
            if (!locksTable && !logsRun) {
                return statement.executeLargeUpdate(sql);
            }
            return Client.runTransaction(connection, _ -> {
                if (locksTable) {
                    statement.execute("LOCK TABLE shipments IN SHARE ROW EXCLUSIVE MODE");
                }
                long rowCount = statement.executeLargeUpdate(sql);
                if (logsRun) {
                    statement.execute(
                            "INSERT INTO etl_runs VALUES ('" + merge.getSourceTable() + "', " + rowCount + ", now())");
                }
                return rowCount;
            });
        }
    }

    private static byte[] formatBlock(int start, int end, int block, BiFunction<Integer, Integer, byte[]> formatRange) {
        return formatRange.apply(start + block * BLOCK_ROW_COUNT, Math.min(end, start + (block + 1) * BLOCK_ROW_COUNT));
    }

    /** Creates and fills the dimension tables, with a column for updates if {@code hasRevisions}. */
    public static void createDimensions(Client client, boolean hasRevisions) throws SQLException {
        String end = hasRevisions ? ", revision integer NOT NULL)" : ")";
        String rowEnd = hasRevisions ? "\t0\n" : "\n";
        client.executeStatements(
                "CREATE TABLE customers (customer_id integer PRIMARY KEY, name text NOT NULL, segment text NOT NULL"
                        + end,
                "CREATE TABLE carriers (carrier_id integer PRIMARY KEY, name text NOT NULL, mode text NOT NULL" + end,
                "CREATE TABLE locations (location_id integer PRIMARY KEY, city text NOT NULL, region text NOT NULL"
                        + end);
        loadDimension(
                client,
                "customers",
                Dimensions.CUSTOMER_COUNT,
                Dimensions::getCustomerName,
                Dimensions::getSegment,
                rowEnd);
        loadDimension(
                client, "carriers", Dimensions.CARRIER_COUNT, Dimensions::getCarrierName, Dimensions::getMode, rowEnd);
        loadDimension(
                client, "locations", Dimensions.LOCATION_COUNT, Dimensions::getCity, Dimensions::getRegion, rowEnd);
    }

    private static void loadDimension(
            Client client,
            String table,
            int rowCount,
            IntFunction<String> getName,
            IntFunction<String> getCategory,
            String rowEnd)
            throws SQLException {
        client.copyRows(
                table,
                1,
                _ -> IntStream.rangeClosed(1, rowCount)
                        .mapToObj(id -> id + "\t" + getName.apply(id) + "\t" + getCategory.apply(id) + rowEnd)
                        .collect(Collectors.joining())
                        .getBytes(StandardCharsets.UTF_8));
    }

    private void createEmptyTables() throws SQLException {
        run.target().recreateDatabase(database);
        try (Client client = new Client(run.target(), Group.ETL, database)) {
            createDimensions(client, dataset.isRealistic());
            String columns = formatColumns(dataset);
            String allColumns = dataset.isWide() ? columns + WideColumns.DEFINITIONS : columns;
            client.executeStatements(
                    run.target().isPostgres()
                            ? "CREATE TABLE shipments (" + allColumns + ") WITH (fillfactor = 70)"
                            : formatCreation(allColumns, primaryKey));
            if (dataset.isRealistic()) {
                client.executeStatements(
                        "CREATE TABLE etl_runs (source text NOT NULL, row_count bigint NOT NULL, started_at timestamptz NOT NULL)",
                        "CREATE TABLE history_end (micros bigint NOT NULL)",
                        "INSERT INTO history_end VALUES ("
                                + dataset.getWallClock().getHistoryEndMicros() + ")");
            }
            for (Dataset.Merge merge : dataset.listMerges()) {
                client.executeStatements("CREATE TABLE " + merge.getSourceTable() + " (" + columns + ")");
            }
        }
    }

    private void readHistoryEnd() throws SQLException {
        if (dataset.isRealistic()) {
            try (Client client = new Client(run.target(), Group.ETL, database)) {
                dataset.getWallClock().setHistoryEndMicros(client.queryLong("SELECT micros FROM history_end"));
            }
        }
    }

    private void loadTables(int shareIndex, int shareCount) {
        TableLoader loader = new TableLoader(run, database, shareIndex, shareCount);
        loader.loadTable(
                "shipments", dataset.getHistoryEnd(), (start, end) -> formatRows(dataset, (int) start, (int) end));
        for (Dataset.Merge merge : dataset.listMerges()) {
            loader.loadTable(
                    merge.getSourceTable(),
                    dataset.getMergeRowCount(),
                    (start, end) -> formatSourceRows(dataset, merge, (int) start, (int) end));
        }
    }
}
