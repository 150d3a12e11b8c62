package io.wharf.cluster.differential;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random tables with composite keys and foreign keys. Key values are 1 to 3, and {@code label} identifies a row. Foreign keys that share a
 * column, or of which one changes the table's key, cascade: PostgreSQL's result for different actions then depends on the physical order of the rows.
 */
final class ForeignKeyGraph {
    private static final List<String> COLUMN_NAMES = List.of("a", "b", "c");
    private static final List<Integer> VALUES = List.of(1, 2, 3);
    private static final List<String> OTHER_ACTIONS = List.of("SET NULL", "SET DEFAULT", "NO ACTION", "RESTRICT");

    private record Table(String name, List<Integer> keyIndexes, List<List<Integer>> rows) {}

    private record Reference(List<Integer> indexes, Table parent) {}

    /**
     * A statement for each server. They differ for a permutation of keys, which PostgreSQL applies row by row: it gets unused keys, which are
     * equal to Wharf's modulo 100.
     */
    record Write(String wharfSql, String postgresSql) {
        boolean isPermutation() {
            return !wharfSql.equals(postgresSql);
        }
    }

    private final Random random;
    private final int cascadePercent;
    private final List<Table> tables = new ArrayList<>();
    private final List<String> linkQueries = new ArrayList<>();
    private final List<String> setupStatements = new ArrayList<>();

    ForeignKeyGraph(Random random) {
        this.random = random;
        cascadePercent = random.nextBoolean() ? 100 : 50;
        for (int count = random.nextInt(3, 6); count > 0; count--) {
            addTable();
        }
    }

    String formatSetup() {
        return String.join(";\n", setupStatements);
    }

    /** Returns a query for one string with all rows. */
    String formatQuery() {
        return tables.stream()
                .map(table -> "SELECT '%s' || ARRAY[label, a %% 100, b %% 100, c %% 100]::text FROM %1$s"
                        .formatted(table.name))
                .collect(Collectors.joining(
                        " UNION ALL ",
                        "SELECT string_agg(line, ' ' ORDER BY line COLLATE \"C\") FROM (",
                        ") r (line)"));
    }

    /** Returns a query for the labels of each child and its parent, by each foreign key. */
    String formatLinkQuery() {
        return Stream.concat(Stream.of("SELECT ''"), linkQueries.stream()).collect(Collectors.joining(" UNION ALL "));
    }

    /** Returns whether a table has several foreign keys, so that one statement can reach a row more than once. */
    boolean hasSeveralPaths() {
        return linkQueries.size() >= tables.size();
    }

    boolean hasOnlyCascades() {
        return cascadePercent == 100;
    }

    Write generateWrite() {
        Table table = tables.get(random.nextBoolean() ? 0 : random.nextInt(tables.size()));
        List<Integer> indexes = table.keyIndexes.subList(0, random.nextInt(table.keyIndexes.size()) + 1);
        String assignments = formatColumns(indexes, "%1$s = %1$s + 100");
        String condition = "label % 3 = " + random.nextInt(3);
        String sql = switch (random.nextInt(6)) {
            case 0 -> "UPDATE %s SET %s".formatted(table.name, assignments);
            case 1 -> "UPDATE %s SET %s WHERE %s".formatted(table.name, assignments, condition);
            case 2 -> "DELETE FROM %s WHERE %s".formatted(table.name, condition);
            case 3 ->
                "MERGE INTO %s USING (SELECT) s ON true WHEN MATCHED AND %s THEN DELETE WHEN MATCHED THEN UPDATE SET %s"
                        .formatted(table.name, condition, assignments);
            default -> "";
        };
        String update = "UPDATE " + table.name + " SET ";
        return sql.isEmpty()
                ? new Write(
                        update + formatColumns(indexes, "%1$s = %1$s %% 3 + 1"),
                        update + formatColumns(indexes, "%1$s = %1$s %% 3 + 101"))
                : new Write(sql, sql);
    }

    private void addTable() {
        String name = "t" + tables.size();
        List<Integer> keyIndexes = selectIndexes(random.nextInt(tables.isEmpty() ? 2 : 3) + 1);
        List<List<Integer>> rows = new ArrayList<>(Lists.cartesianProduct(VALUES, VALUES, VALUES));
        Collections.shuffle(rows, random);
        List<Reference> references = new ArrayList<>();
        for (int count = tables.isEmpty() ? 0 : random.nextInt(1, 4); count > 0; count--) {
            Table parent = tables.get(random.nextInt(tables.size()));
            List<Integer> indexes = selectIndexes(parent.keyIndexes.size());
            rows.removeIf(row -> !containsKey(parent, projectRow(row, indexes)));
            references.add(new Reference(indexes, parent));
        }
        Set<List<Integer>> keys = new HashSet<>();
        rows.removeIf(row -> !keys.add(projectRow(row, keyIndexes)));
        Table table = new Table(name, keyIndexes, rows);
        List<Integer> ownIndexes = selectIndexes(keyIndexes.size());
        if (random.nextInt(4) == 0
                && Collections.disjoint(ownIndexes, keyIndexes)
                && rows.stream().allMatch(row -> containsKey(table, projectRow(row, ownIndexes)))) {
            references.add(new Reference(ownIndexes, table));
        }
        tables.add(table);
        setupStatements.add("CREATE TABLE %s (label int, a int DEFAULT 1, b int, c bigint, UNIQUE (%s))"
                .formatted(name, formatColumns(keyIndexes, "%s")));
        if (!rows.isEmpty()) {
            setupStatements.add(IntStream.range(0, rows.size())
                    .mapToObj(label -> "(%d, %d, %d, %d)"
                            .formatted(
                                    label,
                                    rows.get(label).get(0),
                                    rows.get(label).get(1),
                                    rows.get(label).get(2)))
                    .collect(Collectors.joining(", ", "INSERT INTO " + name + " VALUES ", "")));
        }
        for (Reference reference : references) {
            long overlapCount = references.stream()
                    .filter(other -> !Collections.disjoint(other.indexes, reference.indexes))
                    .count();
            addForeignKey(
                    name,
                    reference.indexes,
                    reference.parent,
                    overlapCount > 1
                            || (references.size() > 1 && !Collections.disjoint(reference.indexes, keyIndexes)));
        }
    }

    private void addForeignKey(String childName, List<Integer> indexes, Table parent, boolean mustCascade) {
        linkQueries.add("SELECT concat_ws(':', %d, c.label, p.label) FROM %s c JOIN %s p ON (%s) = (%s)"
                .formatted(
                        linkQueries.size(),
                        childName,
                        parent.name,
                        formatColumns(indexes, "c.%s"),
                        formatColumns(parent.keyIndexes, "p.%s")));
        setupStatements.add("ALTER TABLE %s ADD FOREIGN KEY (%s) REFERENCES %s (%s) ON UPDATE %s ON DELETE %s"
                .formatted(
                        childName,
                        formatColumns(indexes, "%s"),
                        parent.name,
                        formatColumns(parent.keyIndexes, "%s"),
                        mustCascade ? "CASCADE" : selectAction(),
                        mustCascade ? "CASCADE" : selectAction()));
    }

    private String selectAction() {
        return random.nextInt(100) < cascadePercent
                ? "CASCADE"
                : OTHER_ACTIONS.get(random.nextInt(OTHER_ACTIONS.size()));
    }

    private List<Integer> selectIndexes(int count) {
        List<Integer> indexes = new ArrayList<>(List.of(0, 1, 2));
        Collections.shuffle(indexes, random);
        return indexes.subList(0, count);
    }

    private static boolean containsKey(Table table, List<Integer> key) {
        return table.rows.stream()
                .anyMatch(row -> projectRow(row, table.keyIndexes).equals(key));
    }

    private static List<Integer> projectRow(List<Integer> row, List<Integer> indexes) {
        return indexes.stream().map(row::get).toList();
    }

    private static String formatColumns(List<Integer> indexes, String format) {
        return indexes.stream()
                .map(index -> format.formatted(COLUMN_NAMES.get(index)))
                .collect(Collectors.joining(", "));
    }
}
