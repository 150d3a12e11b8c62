package io.wharf.table.write;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowReader;
import io.wharf.table.index.IndexLayout;
import io.wharf.table.state.TableState;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The errors of writes, with PostgreSQL's messages and details. */
public final class TableErrors {
    private static final int MAX_PRINTED_VALUE_LENGTH = 64;

    private TableErrors() {}

    public static WharfException createSerializationFailure(String reason) {
        return createSerializationFailure(reason, null);
    }

    public static WharfException createSerializationFailure(String reason, @Nullable WharfException cause) {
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
        return createUniqueViolation(table, getPrimaryLayout(table), rowAddress);
    }

    static WharfException createUniqueViolation(TableState table, RowBatch keys, int keyIndex) {
        return createUniqueViolation(
                table.getDefinition(), table.getDefinition().describePrimaryKey(), keys, keyIndex);
    }

    /** Throws instead if an expression of the index fails for the row. */
    static WharfException createUniqueViolation(TableState table, IndexLayout layout, long rowAddress) {
        return createUniqueViolation(
                table.getDefinition(), layout.getDefinition(), readKey(table, layout, rowAddress), 0);
    }

    private static WharfException createUniqueViolation(
            TableDefinition table, IndexDefinition index, RowBatch keys, int keyIndex) {
        return new WharfException(
                        SqlState.UNIQUE_VIOLATION,
                        "duplicate key value violates unique constraint \"%s\"".formatted(index.name()))
                .withSubject(new WharfException.Subject(table.schemaName(), table.name(), null, index.name()))
                .withDetail(describeKey(table, index, keys, keyIndex) + " already exists.");
    }

    static WharfException createExistingDuplicateError(TableState table, long rowAddress) {
        return createExistingDuplicateError(table, getPrimaryLayout(table), rowAddress);
    }

    static WharfException createExistingDuplicateError(TableState table, IndexLayout layout, long rowAddress) {
        return new WharfException(
                        SqlState.UNIQUE_VIOLATION,
                        "could not create unique index \"%s\""
                                .formatted(layout.getDefinition().name()))
                .withSubject(new WharfException.Subject(
                        table.getDefinition().schemaName(),
                        table.getDefinition().name(),
                        null,
                        layout.getDefinition().name()))
                .withDetail(describeKey(
                                table.getDefinition(), layout.getDefinition(), readKey(table, layout, rowAddress), 0)
                        + " is duplicated.");
    }

    static WharfException createCardinalityViolation() {
        return new WharfException(
                        SqlState.CARDINALITY_VIOLATION, "ON CONFLICT DO UPDATE command cannot affect row a second time")
                .withHint(
                        "Ensure that no rows proposed for insertion within the same command have duplicate constrained values.");
    }

    private static IndexLayout getPrimaryLayout(TableState table) {
        return Objects.requireNonNull(table.getIndexes().findPrimaryIndex()).layout();
    }

    private static RowBatch readKey(TableState table, IndexLayout layout, long rowAddress) {
        RowBatch input = RowReader.readAddresses(
                table, layout.getInputColumns(), new long[] {rowAddress}, RowReader::readPositions);
        var _ = layout.getProgram().selectRows(input);
        return layout.getProgram().computeKeys(input);
    }

    private static String describeKey(TableDefinition table, IndexDefinition index, RowBatch keys, int keyIndex) {
        String names = index.keys().stream()
                .map(key -> key.expressionSql() == null
                        ? quoteName(table.getColumnById(key.columnId()).name())
                        : key.expressionSql())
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
