package io.wharf.table.write;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The errors of writes, with PostgreSQL's messages and details. */
public final class TableErrors {
    private static final int MAX_PRINTED_VALUE_LENGTH = 64;

    private TableErrors() {}

    public static WharfException createSerializationFailure(String reason) {
        return createSerializationFailure(reason, null);
    }

    static WharfException createSerializationFailure(String reason, @Nullable WharfException cause) {
        return new WharfException(SqlState.SERIALIZATION_FAILURE, "could not serialize access due to " + reason, cause);
    }

    static WharfException createNotNullViolation(
            TableDefinition table, ColumnDefinition column, RowBatch rows, int rowIndex) {
        return new WharfException(
                        SqlState.NOT_NULL_VIOLATION,
                        "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                                .formatted(column.name(), table.name()))
                .withSubject(new WharfException.Subject(table.schemaName(), table.name(), column.name(), null))
                .withDetail(
                        "Failing row contains (%s).".formatted(formatRow(rows, rowIndex, MAX_PRINTED_VALUE_LENGTH)));
    }

    static WharfException createExistingNullError(TableDefinition table, ColumnDefinition column) {
        return new WharfException(
                SqlState.NOT_NULL_VIOLATION,
                "column \"%s\" of relation \"%s\" contains null values".formatted(column.name(), table.name()));
    }

    static WharfException createUniqueViolation(TableState table, long rowAddress) {
        return createUniqueViolation(table, readKey(table, rowAddress), 0);
    }

    static WharfException createUniqueViolation(TableState table, RowBatch keys, int keyIndex) {
        return new WharfException(
                        SqlState.UNIQUE_VIOLATION,
                        "duplicate key value violates unique constraint \"%s\""
                                .formatted(table.getDefinition().getPrimaryKeyName()))
                .withSubject(describePrimaryKey(table.getDefinition()))
                .withDetail(describeKey(table, keys, keyIndex) + " already exists.");
    }

    static WharfException createExistingDuplicateError(TableState table, long rowAddress) {
        return new WharfException(
                        SqlState.UNIQUE_VIOLATION,
                        "could not create unique index \"%s\""
                                .formatted(table.getDefinition().getPrimaryKeyName()))
                .withDetail(describeKey(table, readKey(table, rowAddress), 0) + " is duplicated.");
    }

    static WharfException createCardinalityViolation() {
        return new WharfException(
                        SqlState.CARDINALITY_VIOLATION, "ON CONFLICT DO UPDATE command cannot affect row a second time")
                .withHint(
                        "Ensure that no rows proposed for insertion within the same command have duplicate constrained values.");
    }

    private static WharfException.Subject describePrimaryKey(TableDefinition table) {
        return new WharfException.Subject(table.schemaName(), table.name(), null, table.getPrimaryKeyName());
    }

    private static RowBatch readKey(TableState table, long rowAddress) {
        TableSegment segment = table.getSegmentOfAddress(rowAddress);
        int keyPosition = (int) (rowAddress - segment.getFirstRowId());
        return segment.loadRows(table.getKeyColumns(), keyPosition, position -> position == keyPosition);
    }

    private static String describeKey(TableState table, RowBatch keys, int keyIndex) {
        String names = table.getKeyColumns().stream()
                .map(column -> quoteName(column.name()))
                .collect(Collectors.joining(", "));
        return "Key (%s)=(%s)".formatted(names, formatRow(keys, keyIndex, Integer.MAX_VALUE));
    }

    private static String quoteName(String name) {
        return name.matches("[a-z_][a-z0-9_]*") ? name : '"' + name.replace("\"", "\"\"") + '"';
    }

    private static String formatRow(RowBatch rows, int rowIndex, int maxValueLength) {
        List<String> texts = new ArrayList<>();
        for (ColumnVector column : rows.columns()) {
            Object value = column.getValue(rowIndex);
            String text = value == null ? "null" : TextFormat.formatValue(value, column.getType(), ZoneOffset.UTC);
            texts.add(text.length() > maxValueLength ? text.substring(0, maxValueLength) + "..." : text);
        }
        return String.join(", ", texts);
    }
}
