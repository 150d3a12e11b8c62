package io.wharf.engine;

import static io.wharf.engine.ModelStatement.createCommand;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.wharf.engine.ModelTable.Column;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates DDL statements with their models. Ids are assigned here, so that each run of a model yields the same state. */
final class ModelDdl {
    private long nextId;

    ModelStatement createTable(String name, String columnName) {
        long id = nextId++;
        ModelTable table = new ModelTable(
                id,
                new ModelTable.Definition(name, List.of(new Column(id, columnName, null)), id),
                new TreeMap<>(),
                Set.of());
        return createCommand(
                "CREATE TABLE %s (id int PRIMARY KEY, %s int)".formatted(name, columnName),
                "CREATE TABLE",
                transaction -> transaction.putTable(table));
    }

    ModelStatement cloneTable(String name, String sourceName) {
        long id = nextId++;
        return createCommand("CREATE TABLE %s CLONE %s".formatted(name, sourceName), "CREATE TABLE", transaction -> {
            ModelTable source = transaction.readTable(sourceName).withName(name);
            transaction.putTable(new ModelTable(id, source.definition(), source.rows(), Set.of()));
        });
    }

    ModelStatement restoreTable(String name, long version, Map<Long, ModelTable> pastState) {
        long id = nextId++;
        return createCommand(
                "RESTORE TABLE %s TO VERSION AS OF %d".formatted(name, version), "RESTORE TABLE", transaction -> {
                    ModelTable past =
                            new ModelTransaction(pastState).getTable(name).withGeneration(id);
                    Optional<ModelTable> current = ModelTransaction.findTable(transaction.changes.view(), name);
                    transaction.putTable(
                            current.isPresent()
                                    ? past.withPrivileges(current.get().privileges())
                                    : new ModelTable(id, past.definition(), past.rows(), Set.of()));
                });
    }

    ModelStatement dropTable(String name) {
        return createCommand("DROP TABLE " + name, "DROP TABLE", transaction -> transaction.dropTable(name));
    }

    ModelStatement truncateTable(String name) {
        long id = nextId++;
        return createCommand(
                "TRUNCATE " + name,
                "TRUNCATE TABLE",
                transaction -> transaction.putTable(
                        transaction.getTable(name).withRows(Map.of()).withGeneration(id)));
    }

    ModelStatement changePrivilege(String tableName, String privilege, boolean grants) {
        String tag = grants ? "GRANT" : "REVOKE";
        return createCommand(
                "%s %s ON %s %s PUBLIC".formatted(tag, privilege, tableName, grants ? "TO" : "FROM"),
                tag,
                transaction -> {
                    ModelTable table = transaction.getTable(tableName);
                    transaction.putTable(table.withPrivileges(
                            grants
                                    ? Sets.union(table.privileges(), Set.of(privilege))
                                    : Sets.difference(table.privileges(), Set.of(privilege))));
                });
    }

    ModelStatement renameTable(String name, String newName) {
        return alterTable(name, "RENAME TO " + newName, table -> table.withName(newName));
    }

    ModelStatement addColumn(String tableName, String name, String type, @Nullable Long defaultValue) {
        Column column = new Column(nextId++, name, defaultValue);
        return alterTable(
                tableName,
                "ADD %s %s DEFAULT %d".formatted(name, type, defaultValue),
                table -> table.withColumns(Stream.concat(table.getColumns().stream(), Stream.of(column))
                        .toList()));
    }

    ModelStatement dropColumn(String tableName, String name) {
        return alterTable(tableName, "DROP " + name, table -> {
            Column dropped = table.getColumn(name);
            return table.withColumns(table.getColumns().stream()
                    .filter(column -> !column.equals(dropped))
                    .toList());
        });
    }

    ModelStatement renameColumn(String tableName, String name, String newName) {
        return alterTable(tableName, "RENAME %s TO %s".formatted(name, newName), table -> {
            Column renamed = table.getColumn(name);
            return table.withColumns(table.getColumns().stream()
                    .map(column ->
                            column.equals(renamed) ? new Column(column.id(), newName, column.defaultValue()) : column)
                    .toList());
        });
    }

    ModelStatement copyColumn(String tableName, String sourceName, String targetName) {
        return new ModelStatement("UPDATE %s SET %s = %s".formatted(tableName, targetName, sourceName), transaction -> {
            ModelTable table = transaction.readTable(tableName);
            transaction.putTable(assignColumn(table, sourceName, targetName, value -> value));
            return new TestSession.Result("UPDATE " + table.rows().size(), List.of());
        });
    }

    /** Every type holds all values of the model, so neither a widening nor a rewrite changes it. */
    ModelStatement changeType(String tableName, String name, String type) {
        return alterTable(
                tableName,
                "ALTER %s TYPE %s".formatted(name, type),
                table -> name.equals("id") ? table : assignColumn(table, name, name, value -> value));
    }

    ModelStatement rewriteColumn(String tableName, String name, String type) {
        long id = nextId++;
        return createCommand(
                "ALTER TABLE %s ALTER %s TYPE %s USING coalesce(%s + 1, 0)".formatted(tableName, name, type, name),
                "ALTER TABLE",
                transaction -> transaction.putTable(assignColumn(
                                transaction.readTable(tableName), name, name, value -> value == null ? 0 : value + 1)
                        .withGeneration(id)));
    }

    private static ModelTable assignColumn(
            ModelTable table, String sourceName, String targetName, UnaryOperator<@Nullable Long> conversion) {
        Column source = table.getColumn(sourceName);
        Column target = table.getColumn(targetName);
        return table.withRows(Maps.transformValues(
                table.rows(), row -> target.withValue(row, conversion.apply(source.getValue(row)))));
    }

    private static ModelStatement alterTable(String name, String action, UnaryOperator<ModelTable> change) {
        return createCommand(
                "ALTER TABLE %s %s".formatted(name, action),
                "ALTER TABLE",
                transaction -> transaction.putTable(change.apply(transaction.getTable(name))));
    }
}
