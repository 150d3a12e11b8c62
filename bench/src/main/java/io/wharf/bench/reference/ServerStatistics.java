package io.wharf.bench.reference;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reports what Wharf's system views say about the cost of each shape, and about the table's size. */
final class ServerStatistics {
    private record Usage(long callCount, long rowCount, long fetchedBytes, double cpuMillis) {
        static final Usage NONE = new Usage(0, 0, 0, 0);

        Usage addUsage(Usage other, int sign) {
            return new Usage(
                    callCount + sign * other.callCount,
                    rowCount + sign * other.rowCount,
                    fetchedBytes + sign * other.fetchedBytes,
                    cpuMillis + sign * other.cpuMillis);
        }
    }

    private record Cost(long callCount, long fetchedBytesPerCall, long fetchedBytesPerRow, double cpuMillis) {}

    private record Storage(long megabytes, double bytesPerRow, long objectCount) {}

    private static final Pattern SHAPE_NAME = Pattern.compile("^select .*? as (\\w+)");

    private final Run run;
    private final String database;
    private Map<String, Usage> startUsage = Map.of();

    ServerStatistics(Run run, String database) {
        this.run = run;
        this.database = database;
    }

    void startMeasurement() throws SQLException {
        startUsage = readUsage();
    }

    /** Reports the statements since {@link #startMeasurement}. Only the node that ran a statement counts its bytes. */
    void reportCosts() throws SQLException {
        readUsage().forEach((shape, endUsage) -> {
            Usage usage = endUsage.addUsage(startUsage.getOrDefault(shape, Usage.NONE), -1);
            if (usage.callCount() > 0) {
                run.report()
                        .addRow(
                                "costs",
                                shape,
                                new Cost(
                                        usage.callCount(),
                                        usage.fetchedBytes() / usage.callCount(),
                                        usage.fetchedBytes() / Math.max(1, usage.rowCount()),
                                        usage.cpuMillis() / usage.callCount()));
            }
        });
    }

    /** Asks each node for its own statements, because the other nodes see them up to 30 s later. */
    private Map<String, Usage> readUsage() throws SQLException {
        Map<String, Usage> usages = new TreeMap<>();
        if (run.target().isPostgres()) {
            return usages;
        }
        List<Group> groups = List.of(Group.INGEST, Group.ETL, Group.DASHBOARDS);
        run.target().runOnEachNode(groups, database, connection -> {
            try (PreparedStatement statement =
                    connection.prepareStatement("SELECT count(*) FROM wharf_query_history")) {
                return statement.execute();
            }
        });
        visitRows("""
                SELECT query, sum(calls), sum("rows"), sum(fetched_bytes), sum(cpu_ms) FROM wharf_query_history
                WHERE datname = current_database() AND kind = 'statement' AND error_code IS NULL
                  AND group_name IN ('ingest', 'etl', 'dashboards') GROUP BY query""", row -> {
            String shape = findShape(row.getString(1).toLowerCase(Locale.ROOT));
            if (!shape.isEmpty()) {
                usages.merge(
                        shape,
                        new Usage(row.getLong(2), row.getLong(3), row.getLong(4), row.getDouble(5)),
                        (first, second) -> first.addUsage(second, 1));
            }
        });
        return usages;
    }

    /** Returns the label of a statement of the load, or else an empty text. */
    private static String findShape(String sql) {
        Matcher matcher = SHAPE_NAME.matcher(sql);
        if (matcher.find()) {
            return matcher.group(1);
        }
        return sql.startsWith("merge") ? "merge" : sql.contains("conflict") ? "upserts" : "";
    }

    /** Reports the stored bytes of one copy of the table and of each index. */
    void reportStorage() throws SQLException {
        if (run.target().isPostgres()) {
            return;
        }
        long[] totalBytes = {0};
        long[] rowCount = {1};
        visitRows("""
                SELECT 'files' AS name, file_bytes, file_count, live_rows FROM wharf_table_storage WHERE table_name = 'shipments'
                UNION ALL SELECT index_name::text, size_bytes, run_count, live_rows
                FROM wharf_index_storage JOIN wharf_table_storage USING (table_name) WHERE table_name = 'shipments'""", row -> {
            rowCount[0] = Math.max(1, row.getLong(4));
            totalBytes[0] += row.getLong(2);
            run.report()
                    .addRow(
                            "storage",
                            row.getString(1),
                            new Storage(
                                    row.getLong(2) / 1_000_000, (double) row.getLong(2) / rowCount[0], row.getLong(3)));
        });
        run.report().addValue("stored_bytes_per_row", (double) totalBytes[0] / rowCount[0]);
    }

    @FunctionalInterface
    private interface RowVisitor {
        void visitRow(ResultSet row) throws SQLException;
    }

    private void visitRows(String sql, RowVisitor visitor) throws SQLException {
        try (Client client = new Client(run.target(), Group.ETL, database)) {
            client.sendRequest(connection -> {
                try (PreparedStatement statement = connection.prepareStatement(sql);
                        ResultSet rows = statement.executeQuery()) {
                    while (rows.next()) {
                        visitor.visitRow(rows);
                    }
                    return true;
                }
            });
        }
    }
}
