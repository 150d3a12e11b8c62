package io.wharf.engine;

import com.google.common.collect.Sets;
import io.wharf.engine.ModelTable.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Generates queries and writes on one column of one table. The model of every write is a MERGE by key, so a new form of
 * write needs only its SQL text, a {@link Source} and a list of {@link Clause}s in {@link #generateWrite}.
 */
final class ModelDml {
    static final int KEY_COUNT = 200;

    /** A row of the full join of the target {@code t} and the source {@code s}. */
    private record Pair(
            long key, @Nullable Long target, @Nullable Long source) {}

    /** A query with the columns {@code (id, n)} and distinct ids. */
    private record Source(String sql, Function<ModelTransaction, Map<Long, @Nullable Long>> model) {}

    private record Condition(String sql, Predicate<Pair> model) {}

    private record Value(String sql, Function<Pair, @Nullable Long> model) {}

    private enum Match {
        MATCHED,
        NOT_MATCHED,
        NOT_MATCHED_BY_SOURCE
    }

    private enum Action {
        ASSIGN,
        DELETE,
        SKIP,
        VIOLATE_KEY
    }

    private record Clause(Match match, Condition condition, Action action, Value value) {}

    private static final Source NO_SOURCE = new Source("", _ -> Map.of());
    private static final Condition ALWAYS = new Condition("true", _ -> true);
    private static final Value SOURCE_VALUE = new Value("s.n", Pair::source);
    private static final Clause INSERT = new Clause(Match.NOT_MATCHED, ALWAYS, Action.ASSIGN, SOURCE_VALUE);

    private final Random random;
    private final String tableName;
    private final String columnName;

    ModelDml(Random random, String tableName, String columnName) {
        this.random = random;
        this.tableName = tableName;
        this.columnName = columnName;
    }

    /** The few texts recur, so that plans, columns and zone summaries are cached. */
    ModelStatement generateQuery(ModelDml other) {
        long constant = random.nextInt(4);
        return switch (random.nextInt(6)) {
            case 0 ->
                ModelStatement.createQuery(
                        expandNames("SELECT * FROM :table"),
                        transaction -> transaction.readTable(tableName).formatRows());
            case 1 -> createLookup("id = " + constant, entry -> entry.getKey() == constant);
            case 2 -> createLookup(":column = " + constant, entry -> Objects.equals(entry.getValue(), constant));
            case 3 ->
                ModelStatement.createQuery(
                        expandNames("SELECT count(*) FROM :table t JOIN %s s ON s.id = t.:column"
                                .formatted(other.tableName)),
                        transaction -> {
                            ModelTable joined = transaction.readTable(other.tableName);
                            return List.of(String.valueOf(readValues(transaction).values().stream()
                                    .filter(value ->
                                            value != null && joined.rows().containsKey(value))
                                    .count()));
                        });
            default -> createSum();
        };
    }

    ModelStatement createSum() {
        return ModelStatement.createQuery(expandNames("SELECT count(*), sum(:column) FROM :table"), transaction -> {
            Map<Long, @Nullable Long> values = readValues(transaction);
            return List.of(values.size() + "|"
                    + values.values().stream()
                            .filter(Objects::nonNull)
                            .reduce(Long::sum)
                            .orElse(null));
        });
    }

    /** Returns a write whose source may be the table and column of {@code other}. */
    ModelStatement generateWrite(ModelDml other) {
        Source source = random.nextInt(4) == 0 ? other.createTableSource() : generateLiteralSource();
        String from = "(%s) s (id, n)".formatted(source.sql);
        String insert = "INSERT INTO :table AS t (id, :column) " + source.sql;
        Clause update = generateClause(Match.MATCHED, Action.ASSIGN);
        Clause delete = generateClause(Match.MATCHED, Action.DELETE);
        Clause plainUpdate = generateClause(Match.NOT_MATCHED_BY_SOURCE, Action.ASSIGN);
        Clause plainDelete = generateClause(Match.NOT_MATCHED_BY_SOURCE, Action.DELETE);
        return switch (random.nextInt(16)) {
            case 0 ->
                createWrite(
                        insert, source, INSERT, new Clause(Match.MATCHED, ALWAYS, Action.VIOLATE_KEY, SOURCE_VALUE));
            case 1 -> createWrite(insert + " ON CONFLICT DO NOTHING", source, INSERT);
            case 2, 3, 4 ->
                createWrite(
                        insert
                                + " ON CONFLICT (id) DO UPDATE SET :column = %s WHERE %s"
                                        .formatted(update.value.sql, update.condition.sql)
                                        .replace("s.n", "excluded.:column"),
                        source,
                        INSERT,
                        update);
            case 5 ->
                createWrite(
                        "INSERT INTO :table AS t (id, :column) SELECT * FROM %s WHERE NOT EXISTS (SELECT 1 FROM :table e WHERE e.id = s.id)"
                                .formatted(from),
                        source,
                        INSERT);
            case 6, 7 ->
                createWrite(
                        "UPDATE :table t SET :column = %s WHERE %s"
                                .formatted(plainUpdate.value.sql, plainUpdate.condition.sql),
                        NO_SOURCE,
                        plainUpdate);
            case 8 ->
                createWrite(
                        "UPDATE :table t SET :column = %s FROM %s WHERE t.id = s.id AND %s"
                                .formatted(update.value.sql, from, update.condition.sql),
                        source,
                        update);
            case 9 -> createWrite("DELETE FROM :table t WHERE " + plainDelete.condition.sql, NO_SOURCE, plainDelete);
            case 10 ->
                createWrite(
                        "DELETE FROM :table t USING %s WHERE t.id = s.id AND %s".formatted(from, delete.condition.sql),
                        source,
                        delete);
            case 11 ->
                createWrite(
                        "DELETE FROM :table t WHERE t.id NOT IN (SELECT id FROM %s) AND %s"
                                .formatted(from, plainDelete.condition.sql),
                        source,
                        plainDelete);
            default -> {
                List<Clause> clauses = generateMergeClauses();
                yield createWrite(
                        "MERGE INTO :table t USING %s ON t.id = s.id %s"
                                .formatted(
                                        from,
                                        clauses.stream()
                                                .map(ModelDml::formatClause)
                                                .collect(Collectors.joining(" "))),
                        source,
                        clauses.toArray(Clause[]::new));
            }
        };
    }

    /** Returns the insert of the keys and values of {@code other} that the table lacks. */
    ModelStatement createCopy(ModelDml other) {
        return createFill(other.createTableSource());
    }

    /** Returns the insert of enough rows for a file and for a zone summary. */
    ModelStatement createLoad() {
        return createFill(createSeriesSource(0, KEY_COUNT * 3 / 4));
    }

    private ModelStatement createFill(Source source) {
        return createWrite(
                "INSERT INTO :table AS t (id, :column) %s ON CONFLICT DO NOTHING".formatted(source.sql),
                source,
                INSERT);
    }

    private List<Clause> generateMergeClauses() {
        List<Clause> clauses = new ArrayList<>();
        for (int remainingCount = 1 + random.nextInt(4); remainingCount > 0; remainingCount--) {
            Match match = Match.values()[random.nextInt(Match.values().length)];
            List<Action> actions = List.of(
                    Action.ASSIGN,
                    Action.ASSIGN,
                    Action.SKIP,
                    match == Match.NOT_MATCHED ? Action.ASSIGN : Action.DELETE);
            if (clauses.stream().noneMatch(clause -> clause.match == match && clause.condition.equals(ALWAYS))) {
                clauses.add(generateClause(match, actions.get(random.nextInt(actions.size()))));
            }
        }
        return clauses;
    }

    private static String formatClause(Clause clause) {
        String action = switch (clause.action) {
            case ASSIGN ->
                clause.match == Match.NOT_MATCHED
                        ? "INSERT (id, :column) VALUES (s.id, %s)".formatted(clause.value.sql)
                        : "UPDATE SET :column = " + clause.value.sql;
            case DELETE -> "DELETE";
            default -> "DO NOTHING";
        };
        return "WHEN %s%s THEN %s"
                .formatted(
                        clause.match.name().replace('_', ' '),
                        clause.condition.equals(ALWAYS) ? "" : " AND " + clause.condition.sql,
                        action);
    }

    private Clause generateClause(Match match, Action action) {
        String id = match == Match.NOT_MATCHED ? "s.id" : "t.id";
        long key = generateKey();
        long constant = random.nextInt(7);
        List<Condition> conditions = new ArrayList<>(List.of(
                ALWAYS,
                new Condition(id + " % 7 = " + constant, pair -> pair.key % 7 == constant),
                new Condition(id + " = " + key, pair -> pair.key == key)));
        List<Value> values = new ArrayList<>(List.of(new Value(String.valueOf(constant), _ -> constant)));
        if (match != Match.NOT_MATCHED) {
            conditions.add(new Condition("t.:column = " + constant, pair -> Objects.equals(pair.target, constant)));
            values.add(new Value("t.:column + 1", pair -> pair.target == null ? null : pair.target + 1));
        }
        if (match != Match.NOT_MATCHED_BY_SOURCE) {
            conditions.add(new Condition("s.n > 1", pair -> pair.source != null && pair.source > 1));
            values.add(SOURCE_VALUE);
        }
        if (match == Match.MATCHED) {
            conditions.add(
                    new Condition("t.:column IS DISTINCT FROM s.n", pair -> !Objects.equals(pair.target, pair.source)));
        }
        return new Clause(
                match,
                conditions.get(random.nextInt(conditions.size())),
                action,
                values.get(random.nextInt(values.size())));
    }

    /** Half of the keys are among four hot ones. */
    private long generateKey() {
        return random.nextInt(random.nextBoolean() ? 4 : KEY_COUNT);
    }

    private Source generateLiteralSource() {
        if (random.nextInt(3) == 0) {
            long firstKey = generateKey();
            return createSeriesSource(firstKey, random.nextLong(firstKey, KEY_COUNT));
        }
        Map<Long, @Nullable Long> values = new TreeMap<>();
        for (int remainingCount = 1 + random.nextInt(3); remainingCount > 0; remainingCount--) {
            values.put(generateKey(), random.nextInt(8) == 0 ? null : Long.valueOf(random.nextInt(7)));
        }
        return new Source(
                values.entrySet().stream()
                        .map(entry -> "(%d, %d::int)".formatted(entry.getKey(), entry.getValue()))
                        .collect(Collectors.joining(", ", "VALUES ", "")),
                _ -> values);
    }

    private static Source createSeriesSource(long firstKey, long lastKey) {
        return new Source(
                "SELECT g, g %% 5 FROM generate_series(%d, %d) g".formatted(firstKey, lastKey),
                _ -> LongStream.rangeClosed(firstKey, lastKey)
                        .boxed()
                        .collect(Collectors.toMap(key -> key, key -> key % 5)));
    }

    private Source createTableSource() {
        return new Source(expandNames("SELECT o.id, o.:column FROM :table o"), this::readValues);
    }

    private ModelStatement createLookup(String condition, Predicate<Map.Entry<Long, @Nullable Long>> isSelected) {
        return ModelStatement.createQuery(
                expandNames("SELECT id, :column FROM :table WHERE " + condition),
                transaction -> readValues(transaction).entrySet().stream()
                        .filter(isSelected)
                        .map(entry -> entry.getKey() + "|" + entry.getValue())
                        .toList());
    }

    private Map<Long, @Nullable Long> readValues(ModelTransaction transaction) {
        ModelTable table = transaction.readTable(tableName);
        Column column = table.getColumn(columnName);
        Map<Long, @Nullable Long> values = new TreeMap<>();
        table.rows().forEach((key, row) -> values.put(key, column.getValue(row)));
        return values;
    }

    private ModelStatement createWrite(String sql, Source source, Clause... clauses) {
        // The model always resolves the column, so the statement must name it.
        boolean returnsRows = random.nextInt(4) == 0 || !sql.contains(":column");
        String tagPrefix = sql.startsWith("INSERT") ? "INSERT 0 " : sql.substring(0, sql.indexOf(' ') + 1);
        return new ModelStatement(expandNames(sql + (returnsRows ? " RETURNING t.id, t.:column" : "")), transaction -> {
            List<String> changedRows = applyClauses(transaction, source, List.of(clauses));
            return new TestSession.Result(tagPrefix + changedRows.size(), returnsRows ? changedRows : List.of());
        });
    }

    /** Returns the key and the value of each changed row. */
    private List<String> applyClauses(ModelTransaction transaction, Source source, List<Clause> clauses) {
        boolean isPlainInsert = clauses.getLast().action == Action.VIOLATE_KEY;
        ModelTable table = isPlainInsert ? transaction.getTable(tableName) : transaction.readTable(tableName);
        Column column = table.getColumn(columnName);
        Map<Long, @Nullable Long> sourceValues = source.model.apply(transaction);
        Map<Long, Map<Long, @Nullable Long>> rows = new TreeMap<>(table.rows());
        List<String> changedRows = new ArrayList<>();
        for (long key : Sets.union(table.rows().keySet(), sourceValues.keySet())) {
            Map<Long, @Nullable Long> row = rows.getOrDefault(key, Map.of());
            Pair pair = new Pair(key, column.getValue(row), sourceValues.get(key));
            Match match = !rows.containsKey(key)
                    ? Match.NOT_MATCHED
                    : sourceValues.containsKey(key) ? Match.MATCHED : Match.NOT_MATCHED_BY_SOURCE;
            clauses.stream()
                    .filter(clause -> clause.match == match && clause.condition.model.test(pair))
                    .findFirst()
                    .ifPresent(clause -> {
                        switch (clause.action) {
                            case ASSIGN -> {
                                Long value = clause.value.model.apply(pair);
                                rows.put(key, column.withValue(row, value));
                                changedRows.add(key + "|" + value);
                            }
                            case DELETE -> {
                                rows.remove(key);
                                changedRows.add(key + "|" + pair.target);
                            }
                            case SKIP -> {}
                            case VIOLATE_KEY -> throw new ModelTransaction.Failure("23505");
                        }
                    });
        }
        transaction.putTable(table.withRows(rows));
        return changedRows;
    }

    private String expandNames(String sql) {
        return sql.replace(":table", tableName).replace(":column", columnName);
    }
}
