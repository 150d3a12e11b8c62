package io.wharf.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A table of {@link SerialModelTest}: the primary key {@code id} and integer columns. Its collections are never modified.
 *
 * @param rows by key, the values by column id, without those that equal the column's default
 * @param privileges those of PUBLIC
 */
record ModelTable(
        long id, Definition definition, SortedMap<Long, Map<Long, @Nullable Long>> rows, Set<String> privileges) {
    record Column(long id, String name, @Nullable Long defaultValue) {
        @Nullable
        Long getValue(Map<Long, @Nullable Long> row) {
            return row.getOrDefault(id, defaultValue);
        }

        Map<Long, @Nullable Long> withValue(Map<Long, @Nullable Long> row, @Nullable Long value) {
            Map<Long, @Nullable Long> updated = new HashMap<>(row);
            updated.put(id, value);
            updated.remove(id, defaultValue);
            return updated;
        }
    }

    /** {@code generation} changes when the table is truncated, restored or rewritten. */
    record Definition(String name, List<Column> columns, long generation) {}

    String getName() {
        return definition.name;
    }

    List<Column> getColumns() {
        return definition.columns;
    }

    Optional<Column> findColumn(String name) {
        return getColumns().stream().filter(column -> column.name.equals(name)).findFirst();
    }

    Column getColumn(String name) {
        return findColumn(name).orElseThrow(() -> new ModelTransaction.Failure("42703"));
    }

    ModelTable withRows(Map<Long, Map<Long, @Nullable Long>> newRows) {
        return new ModelTable(id, definition, new TreeMap<>(newRows), privileges);
    }

    ModelTable withName(String name) {
        return new ModelTable(id, new Definition(name, getColumns(), definition.generation), rows, privileges);
    }

    ModelTable withColumns(List<Column> columns) {
        if (columns.stream().map(Column::name).distinct().count() < columns.size()) {
            throw new ModelTransaction.Failure("42701");
        }
        return new ModelTable(id, new Definition(getName(), columns, definition.generation), rows, privileges);
    }

    ModelTable withPrivileges(Set<String> newPrivileges) {
        return new ModelTable(id, definition, rows, new TreeSet<>(newPrivileges));
    }

    ModelTable withGeneration(long generation) {
        return new ModelTable(id, new Definition(getName(), getColumns(), generation), rows, privileges);
    }

    /** Returns the result of {@code SELECT * ... ORDER BY id}, as {@link TestSession} renders it. */
    List<String> formatRows() {
        List<String> lines = new ArrayList<>();
        rows.forEach((key, row) -> {
            StringBuilder line = new StringBuilder(key.toString());
            getColumns().forEach(column -> line.append('|').append(column.getValue(row)));
            lines.add(line.toString());
        });
        return lines;
    }
}
