package io.wharf.bench.shipments;

import io.wharf.bench.harness.Client;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The ways in which a client sends an upsert of many rows. */
public enum UpsertForm {
    /** One statement with a parameter for each value. */
    VALUES("upsert"),
    /** One statement with an array parameter for each column. */
    UNNEST("upsert_unnest"),
    /** A JDBC batch of single-row statements, with autocommit. */
    BATCH("upsert_batch"),
    /** The same batch in a transaction. */
    TRANSACTION("upsert_transaction");

    /** pgjdbc divides a batch of 256 statements or more into several implicit transactions, which a retry would repeat. */
    private static final int MAX_ATOMIC_BATCH_SIZE = 250;

    private final String shapeName;

    UpsertForm(String shapeName) {
        this.shapeName = shapeName;
    }

    public String getShapeName() {
        return shapeName;
    }

    /** Returns how many rows one call of {@link #sendRows} commits atomically. */
    public int getCommitRowCount() {
        return this == BATCH ? MAX_ATOMIC_BATCH_SIZE : Dataset.BATCH_ROW_COUNT;
    }

    public String formatStatement(List<String> columnTypes, String assignments) {
        String row = formatRow(columnTypes);
        String source = switch (this) {
            case VALUES -> "VALUES " + String.join(",", Collections.nCopies(getCommitRowCount(), row));
            case UNNEST -> "SELECT * FROM unnest" + row;
            case BATCH, TRANSACTION -> "VALUES " + row;
        };
        return "INSERT INTO shipments " + source + " ON CONFLICT (shipment_id) DO UPDATE SET " + assignments;
    }

    /** Returns the statement that records an event in the wide profile. Its rows are those of {@link #listEventParameters}. */
    public String formatEventStatement(List<String> columnTypes, int eventKind) {
        String names = String.join(", ", WideColumns.listEventColumns(eventKind));
        String sourceAssignments = WideColumns.formatAssignments(eventKind, name -> "s." + name);
        return switch (this) {
            case VALUES, TRANSACTION ->
                "INSERT INTO shipments (%s, %s) VALUES %s ON CONFLICT (shipment_id) DO UPDATE SET %s"
                        .formatted(
                                ShipmentTables.REALISTIC_COLUMN_NAMES,
                                names,
                                String.join(
                                        ",",
                                        Collections.nCopies(
                                                this == VALUES ? getCommitRowCount() : 1, formatRow(columnTypes))),
                                WideColumns.formatAssignments(eventKind, name -> "excluded." + name));
            case BATCH ->
                "UPDATE shipments SET %s WHERE shipment_id = ?"
                        .formatted(WideColumns.formatAssignments(eventKind, _ -> "?"));
            case UNNEST ->
                "MERGE INTO shipments USING unnest%s s (id, %s) ON shipment_id = s.id WHEN MATCHED THEN UPDATE SET %s"
                        .formatted(formatRow(columnTypes), names, sourceAssignments);
        };
    }

    /** Orders the values or types of a shipment's NOT NULL columns and of an event as {@link #formatEventStatement} needs them. */
    public <T> List<T> listEventParameters(List<T> shipment, List<T> event) {
        return (this == BATCH
                        ? Stream.concat(event.stream(), Stream.of(shipment.getFirst()))
                        : Stream.concat(shipment.stream().limit(this == UNNEST ? 1 : shipment.size()), event.stream()))
                .toList();
    }

    private String formatRow(List<String> columnTypes) {
        return columnTypes.stream()
                .map(type -> type.equals("jsonb") && this != UNNEST ? "?::jsonb" : "?")
                .collect(Collectors.joining(",", "(", ")"));
    }

    /** Makes one attempt with {@code sql} from {@link #formatStatement}, and returns the row count. */
    public long sendRows(Connection connection, String sql, List<String> columnTypes, List<List<Object>> rows)
            throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            return switch (this) {
                case VALUES -> {
                    for (int index = 0; index < rows.size(); index++) {
                        bindRow(statement, index * columnTypes.size(), rows.get(index));
                    }
                    yield statement.executeLargeUpdate();
                }
                case UNNEST -> {
                    for (int column = 0; column < columnTypes.size(); column++) {
                        Object[] values = new Object[rows.size()];
                        for (int index = 0; index < values.length; index++) {
                            values[index] = rows.get(index).get(column);
                        }
                        statement.setArray(column + 1, connection.createArrayOf(columnTypes.get(column), values));
                    }
                    yield statement.executeLargeUpdate();
                }
                case BATCH -> executeBatch(statement, rows);
                case TRANSACTION -> Client.runTransaction(connection, _ -> executeBatch(statement, rows));
            };
        }
    }

    private static long executeBatch(PreparedStatement statement, List<List<Object>> rows) throws SQLException {
        for (List<Object> row : rows) {
            bindRow(statement, 0, row);
            statement.addBatch();
        }
        return Arrays.stream(statement.executeBatch()).sum();
    }

    private static void bindRow(PreparedStatement statement, int parameterOffset, List<Object> row)
            throws SQLException {
        for (int column = 0; column < row.size(); column++) {
            statement.setObject(parameterOffset + column + 1, row.get(column));
        }
    }
}
