package io.wharf.server.warmup;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Sends random statements on one connection. Not thread-safe. */
final class WarmupClient implements AutoCloseable {
    private record Template(String sql, List<WarmupColumn> parameters) {}

    private static final Pattern PLACEHOLDER = Pattern.compile("(?<!:):([a-z]+)");
    private static final List<WarmupColumn> COLUMNS = List.of(WarmupColumn.values());
    private static final List<Template> QUERIES = readTemplates("queries.sql");
    private static final List<Template> WRITES = readTemplates("writes.sql");
    private static final String INSERT = "INSERT INTO %s (" + WarmupColumn.joinColumns(Enum::name) + ") VALUES ";
    private static final String PARAMETER_ROW = "(" + WarmupColumn.joinColumns(_ -> "?") + ")";
    private static final String ON_CONFLICT = " ON CONFLICT (id) DO UPDATE SET label = excluded.label,"
            + " amount = excluded.amount, created = excluded.created, total = facts.total + 1";

    private final Connection connection;
    private final AtomicLong nextId;
    private final SplittableRandom random = new SplittableRandom();

    /** @param nextId the lowest id that no client has inserted */
    WarmupClient(Connection connection, AtomicLong nextId) {
        this.connection = connection;
        this.nextId = nextId;
    }

    void runQuery() throws SQLException {
        runTemplate(QUERIES);
    }

    /** Returns the number of rows that it sent. Most batches are small, because the JVM compiles a method after a number of calls. */
    int runWrite() throws SQLException, IOException {
        int rowCount = random.nextInt(30) == 0 ? 400 : 1 << random.nextInt(5);
        boolean inTransactionBlock = random.nextInt(4) == 0;
        connection.setAutoCommit(!inTransactionBlock);
        switch (random.nextInt(12)) {
            case 0, 1 -> {
                boolean csv = random.nextBoolean();
                copyRows("facts", formatRows(allocateIds(rowCount), csv), csv);
            }
            case 2, 3 -> insertRows("facts", allocateIds(rowCount), "");
            case 4, 5 ->
                insertRows(
                        "facts",
                        LongStream.generate(this::chooseId).limit(rowCount).distinct(),
                        ON_CONFLICT);
            case 6, 7 -> insertRows("wide AS facts", chooseWideIds(rowCount), ON_CONFLICT + ", " + chooseIncrement());
            case 8 -> updateWideRows(chooseWideIds(rowCount));
            case 9, 10 ->
                insertRows(
                        "history AS facts",
                        LongStream.generate(this::chooseId).limit(rowCount).distinct(),
                        ON_CONFLICT);
            default -> runTemplate(WRITES);
        }
        connection.setAutoCommit(true);
        return rowCount;
    }

    /** Returns the input of a COPY in CSV or text format. */
    String formatRows(LongStream ids, boolean csv) {
        StringBuilder text = new StringBuilder();
        for (long id : ids.toArray()) {
            for (WarmupColumn column : COLUMNS) {
                text.append(
                        switch (column.generateValue(id, random)) {
                            case null -> csv ? "" : "\\N";
                            case Temporal time
                            when id % 8 != 0 ->
                                time.toString().replace('T', ' ').replace("Z", "+00");
                            case Object value -> value.toString();
                        });
                text.append(csv ? ',' : '\t');
            }
            text.setCharAt(text.length() - 1, '\n');
        }
        return text.toString();
    }

    void copyRows(String tableName, String rows, boolean csv) throws SQLException, IOException {
        connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + tableName + " FROM STDIN" + (csv ? " (FORMAT csv)" : ""), new StringReader(rows));
    }

    void runStatement(String sql) throws SQLException {
        runStatement(sql, new ArrayList<>());
    }

    private void runStatement(String sql, List<@Nullable Object> parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.size(); index++) {
                statement.setObject(index + 1, parameters.get(index));
            }
            statement.execute();
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private void runTemplate(List<Template> templates) throws SQLException {
        Template template = templates.get(random.nextInt(templates.size()));
        List<@Nullable Object> parameters = new ArrayList<>();
        template.parameters.forEach(column -> parameters.add(column.generateValue(chooseId(), random)));
        runStatement(template.sql, parameters);
    }

    private void insertRows(String target, LongStream ids, String suffix) throws SQLException {
        List<@Nullable Object> parameters = new ArrayList<>();
        ids.forEach(id -> COLUMNS.forEach(column -> parameters.add(column.generateValue(id, random))));
        List<String> rows = Collections.nCopies(parameters.size() / COLUMNS.size(), PARAMETER_ROW);
        runStatement(INSERT.formatted(target) + String.join(", ", rows) + suffix, parameters);
    }

    private void updateWideRows(LongStream ids) throws SQLException {
        try (PreparedStatement statement =
                connection.prepareStatement("UPDATE wide facts SET note = ?, " + chooseIncrement() + " WHERE id = ?")) {
            for (long id : ids.toArray()) {
                statement.setString(1, (String) WarmupColumn.NOTE.generateValue(id, random));
                statement.setLong(2, id);
                statement.addBatch();
            }
            statement.executeBatch();
        }
    }

    private String chooseIncrement() {
        return "counter%1$d = facts.counter%1$d + 1".formatted(random.nextInt(3));
    }

    private LongStream chooseWideIds(int count) {
        return random.doubles(count)
                .mapToLong(exponent -> (long) Math.pow(WarmupWorkload.WIDE_ROW_COUNT, exponent))
                .distinct();
    }

    private LongStream allocateIds(int rowCount) {
        long firstId = nextId.getAndAdd(rowCount);
        return LongStream.range(firstId, firstId + rowCount);
    }

    /** Half of the ids are skewed towards the newest rows, which are not in a file yet. */
    private long chooseId() {
        long idCount = nextId.get();
        return random.nextBoolean()
                ? random.nextLong(idCount)
                : idCount - (long) Math.pow((double) idCount, random.nextDouble());
    }

    private static List<Template> readTemplates(String resourceName) {
        try {
            return Resources.readLines(Resources.getResource(WarmupClient.class, resourceName), StandardCharsets.UTF_8)
                    .stream()
                    .filter(line -> !line.startsWith("--"))
                    .map(line -> new Template(
                            PLACEHOLDER.matcher(line).replaceAll("?"),
                            PLACEHOLDER
                                    .matcher(line)
                                    .results()
                                    .map(match ->
                                            WarmupColumn.valueOf(match.group(1).toUpperCase(Locale.ROOT)))
                                    .toList()))
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
