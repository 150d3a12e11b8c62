package io.wharf.sql.system;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.ProjectionDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.ColumnNames;
import io.wharf.sql.parser.Keywords;
import io.wharf.sql.parser.Parser;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes the keys and included columns of {@code index}, an index of {@code table}, as the catalogs show them. */
public record IndexColumns(TableDefinition table, IndexDefinition index) {
    /** Returns the keys, then the included columns. An expression is named like a result column, and has the type text. */
    public List<ColumnDefinition> listColumns() {
        return Stream.concat(
                        index.keys().stream().map(this::describeKey),
                        index.includedColumnIds().stream().map(this::getColumn))
                .map(column -> new ColumnDefinition(column.id(), column.name(), column.type(), false))
                .toList();
    }

    /** Returns the column number of each of {@link #listColumns}, or 0 for an expression. */
    List<Long> listColumnNumbers() {

        return listColumns().stream()
                .map(column -> ObjectIdentifiers.getColumnNumber(table, column.id()))
                .toList();
    }

    /** Returns the text of each of {@link #listColumns}, without options. */
    List<String> listTexts() {
        return Stream.concat(
                        index.keys().stream().map(this::formatValue),
                        index.includedColumnIds().stream().map(this::quoteColumn))
                .toList();
    }

    String formatKeys() {
        return index.keys().stream()
                .map(key -> formatValue(key)
                        + (key.operatorClass().isEmpty() ? "" : " " + Keywords.quoteIdentifier(key.operatorClass()))
                        + (key.descending() ? " DESC" : "")
                        + (key.nullsFirst() == key.descending()
                                ? ""
                                : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    /** Returns the statement that creates the index under a generated name. */
    public String formatUnnamedDefinition() {
        return "CREATE INDEX ON " + Keywords.quoteIdentifier(table.schemaName()) + "."
                + Keywords.quoteIdentifier(table.name()) + " " + formatClauses();
    }

    /** Returns the part of CREATE INDEX from USING on. */
    String formatClauses() {
        return "USING " + index.method() + " " + formatKeys() + formatIncludedColumns() + formatNullTreatment()
                + formatOptions() + (index.predicateSql() == null ? "" : " WHERE (" + index.predicateSql() + ")");
    }

    private String formatOptions() {
        ProjectionDefinition projection = index.projection();
        if (projection == null) {
            return "";
        }
        String groupings = projection.groupings().stream()
                .map(grouping -> grouping.stream().map(this::formatValue).collect(Collectors.joining(", ")))
                .collect(Collectors.joining("; "));
        String measures = projection.measures().stream()
                .map(measure -> measure.function() + "("
                        + (measure.argument() == null ? "*" : formatValue(measure.argument())) + ")"
                        + (measure.filterSql() == null ? "" : " FILTER (WHERE " + measure.filterSql() + ")"))
                .collect(Collectors.joining(", "));
        return " WITH (groups='%s', measures='%s')"
                .formatted(groupings.replace("'", "''"), measures.replace("'", "''"));
    }

    String formatUniqueConstraint() {
        return "UNIQUE" + formatNullTreatment() + " " + formatKeys() + formatIncludedColumns();
    }

    private String formatNullTreatment() {
        return index.nullsNotDistinct() ? " NULLS NOT DISTINCT" : "";
    }

    private String formatIncludedColumns() {
        return index.includedColumnIds().isEmpty()
                ? ""
                : index.includedColumnIds().stream()
                        .map(this::quoteColumn)
                        .collect(Collectors.joining(", ", " INCLUDE (", ")"));
    }

    private ColumnDefinition describeKey(IndexDefinition.Key key) {
        if (key.expressionSql() == null) {
            return getColumn(key.columnId());
        }
        String name = ColumnNames.deriveName(Parser.parseExpression(key.expressionSql()), Map.of());
        return new ColumnDefinition(-1, name.equals(ColumnNames.UNNAMED) ? "expr" : name, SqlType.TEXT, false);
    }

    private String formatValue(IndexDefinition.Key key) {
        return key.expressionSql() == null ? quoteColumn(key.columnId()) : key.expressionSql();
    }

    private String quoteColumn(int columnId) {
        return Keywords.quoteIdentifier(getColumn(columnId).name());
    }

    private ColumnDefinition getColumn(int columnId) {
        return table.columns().stream()
                .filter(column -> column.id() == columnId)
                .findFirst()
                .orElseThrow();
    }
}
