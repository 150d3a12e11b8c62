package io.wharf.engine;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.function.Predicate;

/** Generates the steps of transactions: single statements, and the sequences that migrations and ETL jobs consist of. */
final class ModelScripts {
    static final List<String> TABLE_NAMES = List.of("a", "b", "c");
    private static final List<String> COLUMN_NAMES = List.of("x", "y", "z");
    private static final List<String> TYPES =
            List.of("smallint", "int", "bigint", "numeric(9)", "numeric(15)", "numeric(25)");

    private final Random random;
    private final int ddlPercent;
    private final ModelDdl ddl = new ModelDdl();

    ModelScripts(Random random, int ddlPercent) {
        this.ddlPercent = ddlPercent;
        this.random = random;
    }

    /** Most names exist in {@code view}. {@code history} has the committed states by version. */
    List<ModelStatement> generateScript(Map<Long, ModelTable> view, SortedMap<Long, Map<Long, ModelTable>> history) {
        Predicate<String> isTable =
                name -> ModelTransaction.findTable(view, name).isPresent();
        String table = chooseName(TABLE_NAMES, isTable);
        String newTable = chooseName(excludeName(TABLE_NAMES, table), isTable.negate());
        String otherTable = chooseName(TABLE_NAMES, isTable);
        String column = chooseName(COLUMN_NAMES, name -> hasColumn(view, table, name));
        String newColumn = chooseName(excludeName(COLUMN_NAMES, column), name -> !hasColumn(view, table, name));
        ModelDml target = new ModelDml(random, table, column);
        ModelDml other =
                new ModelDml(random, otherTable, chooseName(COLUMN_NAMES, name -> hasColumn(view, otherTable, name)));
        ModelDml copy = new ModelDml(random, newTable, column);
        String type = chooseElement(TYPES);
        ModelStatement addColumn = ddl.addColumn(
                table,
                newColumn,
                random.nextInt(4) == 0 ? type : "int",
                random.nextBoolean() ? null : Long.valueOf(random.nextInt(4)));
        if (view.isEmpty()) {
            return List.of(ddl.createTable(table, column), target.createLoad());
        } else if (isTable.test(table) && COLUMN_NAMES.stream().noneMatch(name -> hasColumn(view, table, name))) {
            return List.of(addColumn);
        } else if (random.nextInt(100) >= ddlPercent) {
            return List.of(random.nextInt(3) == 0 ? target.generateQuery(other) : target.generateWrite(other));
        }
        return switch (view.size() == TABLE_NAMES.size() && random.nextBoolean() ? 0 : random.nextInt(26)) {
            case 0 -> List.of(ddl.dropTable(table));
            case 1 -> List.of(ddl.cloneTable(newTable, table));
            case 2 -> List.of(ddl.renameTable(table, newTable));
            case 3 -> List.of(ddl.truncateTable(table));
            case 4 -> List.of(ddl.truncateTable(table), target.createLoad());
            case 5 -> {
                long version = chooseElement(List.copyOf(history.keySet()).reversed().stream()
                        .limit(8)
                        .toList());
                yield List.of(ddl.restoreTable(table, version, history.get(version)));
            }
            case 6 -> List.of(ddl.dropColumn(table, column));
            case 7 -> List.of(ddl.renameColumn(table, column, newColumn));
            case 8, 9 -> List.of(ddl.changeType(table, random.nextInt(3) == 0 ? "id" : column, type));
            case 10 -> List.of(ddl.rewriteColumn(table, column, type));
            case 11 ->
                List.of(
                        addColumn,
                        ddl.copyColumn(table, column, newColumn),
                        ddl.dropColumn(table, column),
                        ddl.renameColumn(table, newColumn, column));
            case 12 ->
                List.of(
                        ddl.renameTable(table, newTable),
                        ddl.createTable(table, column),
                        target.createCopy(copy),
                        ddl.dropTable(newTable));
            case 13 -> List.of(ddl.renameTable(table, newTable), ddl.cloneTable(table, newTable));
            case 14 ->
                List.of(
                        ddl.cloneTable(newTable, table),
                        ddl.truncateTable(table),
                        target.createCopy(copy),
                        ddl.dropTable(newTable));
            case 16, 17, 18, 19 ->
                List.of(ddl.changePrivilege(table, chooseElement(List.of("SELECT", "INSERT")), random.nextInt(3) > 0));
            case 15 -> List.of(target.createLoad());
            default -> List.of(addColumn, new ModelDml(random, table, newColumn).createSum());
        };
    }

    private static boolean hasColumn(Map<Long, ModelTable> view, String tableName, String columnName) {
        return ModelTransaction.findTable(view, tableName)
                .flatMap(table -> table.findColumn(columnName))
                .isPresent();
    }

    private static List<String> excludeName(List<String> names, String excluded) {
        return names.stream().filter(name -> !name.equals(excluded)).toList();
    }

    private String chooseName(List<String> names, Predicate<String> isPreferred) {
        List<String> preferred = names.stream().filter(isPreferred).toList();
        return chooseElement(preferred.isEmpty() || random.nextInt(100) == 0 ? names : preferred);
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
