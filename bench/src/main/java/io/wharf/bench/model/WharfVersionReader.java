package io.wharf.bench.model;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Target;
import io.wharf.bench.shipments.Dataset;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads past versions in the science group, whose node rebuilds them from the log, without the dashboards' caches. */
public record WharfVersionReader(Target target, String database, Dataset dataset) implements VersionReader {
    private static final String UNDEFINED_TABLE = "42P01";

    @Override
    public void retainVersions() throws SQLException {
        try (Client client = createClient()) {
            client.executeStatements("ALTER DATABASE " + database + " SET history_retention = '1 hour'");
        }
    }

    @Override
    public Range readRange() throws SQLException {
        long[] row = runQuery("SELECT oldest_version, current_version FROM wharf_history", List.of())
                .rows()
                .getFirst();
        return new Range(row[0], row[1]);
    }

    @Override
    public Set<Integer> listExistingRows(long version, List<Integer> positions) throws SQLException {
        String sql =
                "SELECT shipment_id FROM shipments FOR VERSION AS OF %d WHERE shipment_id IN (SELECT unnest(?::%s[]))"
                        .formatted(version, dataset.hasUuidKeys() ? "uuid" : "bigint");
        String keys = positions.stream()
                .map(position -> dataset.getKey(position).toString())
                .collect(Collectors.joining(",", "{", "}"));
        Answer answer;
        try {
            answer = runQuery(sql, List.of(keys));
        } catch (SQLException exception) {
            // The oldest versions precede the table.
            if (!UNDEFINED_TABLE.equals(exception.getSQLState())) {
                throw exception;
            }
            return Set.of();
        }
        Set<Long> shipmentIds = answer.rows().stream().map(row -> row[0]).collect(Collectors.toSet());
        return positions.stream()
                .filter(position -> shipmentIds.contains(dataset.getShipmentId(position)))
                .collect(Collectors.toSet());
    }

    private Answer runQuery(String sql, List<?> parameters) throws SQLException {
        try (Client client = createClient()) {
            return client.sendRequest(connection -> Answer.runQuery(connection, sql, parameters));
        }
    }

    private Client createClient() throws SQLException {
        if (target.isPostgres()) {
            throw new SQLFeatureNotSupportedException("PostgreSQL has no past versions");
        }
        return new Client(target, Group.SCIENCE, database);
    }
}
