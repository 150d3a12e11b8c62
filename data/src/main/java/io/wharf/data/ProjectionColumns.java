package io.wharf.data;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the columns of a projection's entries from its definition. Their order is part of the stored format. Immutable. */
public final class ProjectionColumns {
    /** A stored measure. {@code function} is count, sum, min or max. */
    public record Measure(String function, int columnIndex) {}

    /** Returns the months, days or microseconds of an interval, by the index of that field. Intervals are summed by field. */
    public static final String INTERVAL_FIELD_FUNCTION = "wharf_interval_field";

    public static final int INTERVAL_FIELD_COUNT = 3;

    private static final Set<TypeKind> INTEGER_KINDS = Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);
    private static final Set<TypeKind> TIME_KINDS = Set.of(TypeKind.TIMESTAMPTZ, TypeKind.TIMESTAMP, TypeKind.DATE);

    /** A column of these types is stored only if the definition names it by itself, not because an expression reads it. */
    private static final Set<TypeKind> LARGE_KINDS =
            Set.of(TypeKind.JSON, TypeKind.JSONB, TypeKind.ARRAY, TypeKind.BYTEA);

    private final TableDefinition table;
    private final IndexDefinition index;
    private final List<IndexDefinition.Key> values = new ArrayList<>();
    private final Set<List<Integer>> groupings = new LinkedHashSet<>();
    private final Set<Measure> measures = new LinkedHashSet<>();

    public ProjectionColumns(TableDefinition table, IndexDefinition index) {
        this.table = table;
        this.index = index;
        ProjectionDefinition projection = Objects.requireNonNull(index.projection());
        index.keys().forEach(key -> values.add(IndexDefinition.Key.createValue(key.columnId(), key.expressionSql())));
        for (int columnId : index.columnIds()) {
            if (index.includedColumnIds().contains(columnId)
                    || !LARGE_KINDS.contains(
                            table.getColumnById(columnId).type().kind())) {
                var _ = addValue(IndexDefinition.Key.createValue(columnId, null));
            }
        }
        for (List<IndexDefinition.Key> grouping : projection.groupings()) {
            groupings.add(grouping.stream()
                    .map(this::addValue)
                    .filter(columnIndex -> columnIndex >= getPrefixColumnCount())
                    .distinct()
                    .toList());
        }
        if (groupings.isEmpty()) {
            groupings.add(List.of());
        }
        for (ProjectionDefinition.Measure measure : projection.measures()) {
            if (!measure.sumsIntervals()) {
                addMeasure(measure, measure.argument());
            }
            for (int fieldIndex = 0; measure.sumsIntervals() && fieldIndex < INTERVAL_FIELD_COUNT; fieldIndex++) {
                String argumentSql = formatValue(Objects.requireNonNull(measure.argument()));
                addMeasure(
                        measure,
                        IndexDefinition.Key.createValue(
                                0, INTERVAL_FIELD_FUNCTION + "(" + argumentSql + ", " + fieldIndex + ")"));
            }
        }
    }

    private int addValue(IndexDefinition.Key value) {
        if (!values.contains(value)) {
            values.add(value);
        }
        return values.indexOf(value);
    }

    /** A measure with a filter is the measure of a column that is NULL in the other rows. Every total has the row count. */
    private void addMeasure(ProjectionDefinition.Measure measure, IndexDefinition.@Nullable Key argument) {
        IndexDefinition.Key value = argument;
        if (measure.filterSql() != null) {
            value = IndexDefinition.Key.createValue(
                    0,
                    "CASE WHEN (%s) THEN (%s) END"
                            .formatted(measure.filterSql(), value == null ? "true" : formatValue(value)));
        }
        if (value == null) {
            return;
        }
        int columnIndex = addValue(value);
        if (measure.function().equals("sum") || measure.function().equals("avg")) {
            measures.add(new Measure("sum", columnIndex));
            measures.add(new Measure("count", columnIndex));
        } else {
            measures.add(new Measure(measure.function(), columnIndex));
        }
    }

    private String formatValue(IndexDefinition.Key value) {
        return value.expressionSql() != null
                ? value.expressionSql()
                : '"' + table.getColumnById(value.columnId()).name().replace("\"", "\"\"") + '"';
    }

    public int getPrefixColumnCount() {
        return index.keys().size() - 1;
    }

    /** Returns the prefix columns, the time column, and then all others. */
    public List<IndexDefinition.Key> listValues() {
        return List.copyOf(values);
    }

    public List<List<Integer>> listGroupings() {
        return List.copyOf(groupings);
    }

    public List<Measure> listMeasures() {
        return List.copyOf(measures);
    }

    /** Returns an index with this one's predicate and input, whose keys are the first {@code columnCount} of {@link #listValues}. */
    public IndexDefinition describeEntries(int columnCount) {
        return new IndexDefinition(
                index.name(),
                index.method(),
                List.copyOf(values.subList(0, columnCount)),
                List.of(),
                index.predicateSql(),
                index.columnIds());
    }

    /** Returns why the projection cannot be stored if its columns have {@code types}, or empty if it can. */
    public Optional<WharfException> findTypeError(List<SqlType> types) {
        int timeIndex = getPrefixColumnCount();
        TypeKind timeKind = types.get(timeIndex).kind();
        if (values.get(timeIndex).expressionSql() != null
                || !(TIME_KINDS.contains(timeKind) || INTEGER_KINDS.contains(timeKind))) {
            return createError("the last key", timeIndex, types, "It must be a timestamp, date or integer column.");
        }
        for (int columnIndex = 0; columnIndex < timeIndex; columnIndex++) {
            if (!isKeyType(types.get(columnIndex))) {
                return createError(
                        "a key", columnIndex, types, "Use an integer, short numeric, time, text or uuid value.");
            }
        }
        for (int columnIndex : groupings.stream().flatMap(List::stream).toList()) {
            if (columnIndex == timeIndex) {
                return createError("a group", columnIndex, types, "Totals are always stored by the last key.");
            } else if (!isKeyType(types.get(columnIndex))) {
                return createError(
                        "a group", columnIndex, types, "Use an integer, short numeric, time, text or uuid value.");
            }
        }
        for (Measure measure : measures) {
            if (!supportsMeasure(measure.function, types.get(measure.columnIndex))) {
                return createError(
                        "the argument of " + measure.function,
                        measure.columnIndex,
                        types,
                        "Totals hold sums of numbers and intervals, and extremes of numbers, times and intervals. "
                                + "For other aggregates, list the column in INCLUDE.");
            }
        }
        return Optional.empty();
    }

    /** Returns whether a total can hold {@code function}, one of count, sum, min and max, of values of {@code type}. */
    public static boolean supportsMeasure(String function, SqlType type) {
        return switch (function) {
            case "count" -> true;
            case "sum" ->
                INTEGER_KINDS.contains(type.kind())
                        || type.kind() == TypeKind.NUMERIC
                        || type.getVectorKind() == VectorKind.DOUBLE;
            default ->
                type.getVectorKind() == VectorKind.LONG
                        || type.getVectorKind() == VectorKind.DOUBLE
                        || type.kind() == TypeKind.NUMERIC
                        || type.kind() == TypeKind.INTERVAL;
        };
    }

    /** Returns whether equal values of {@code type} have equal bytes. */
    public static boolean isKeyType(SqlType type) {
        return type.getVectorKind() == VectorKind.LONG
                || (type.getVectorKind() == VectorKind.BYTES
                        && type.kind() != TypeKind.JSON
                        && type.kind() != TypeKind.JSONB);
    }

    private Optional<WharfException> createError(String role, int columnIndex, List<SqlType> types, String hint) {
        return Optional.of(new WharfException(
                        SqlState.INVALID_OBJECT_DEFINITION,
                        "%s of type %s cannot be %s of %s"
                                .formatted(
                                        formatValue(values.get(columnIndex)),
                                        types.get(columnIndex),
                                        role,
                                        index.name().isEmpty()
                                                ? "a projection"
                                                : "projection \"" + index.name() + "\""))
                .withHint(hint));
    }
}
