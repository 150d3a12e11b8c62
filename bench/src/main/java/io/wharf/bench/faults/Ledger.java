package io.wharf.bench.faults;

import com.google.common.primitives.ImmutableLongArray;
import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** The tables of one database and the statements on them. The counters are the rows of {@code entries} with the keys 1 to {@code counterCount}. */
record Ledger(int counterCount) {
    static final int COPY_ROW_COUNT = 500;
    static final int HOT_KEY_COUNT = 10;

    private static final long FIRST_OWN_KEY = 1L << 32;
    private static final long MILLIS_PER_CONTESTED_KEY = 100;

    /** A write that is ready to be sent. {@code hotKey} selects its account or counter. */
    record Change(WriteKind kind, long writeId, int writerId, long firstKey, int hotKey, int amount) {
        private String formatRow(long key) {
            return key + ", " + writerId + ", " + writeId + ", " + amount;
        }
    }

    void createTables(Client client) throws SQLException {
        client.executeStatements(
                "CREATE TABLE entries (id bigint PRIMARY KEY, writer_id integer, write_id bigint, amount bigint)",
                "INSERT INTO entries SELECT id, 0, 0, 0 FROM generate_series(1, %d) id".formatted(counterCount));
        for (String table : List.of("checking", "savings")) {
            client.executeStatements(
                    "CREATE TABLE %s (id integer PRIMARY KEY, balance bigint)".formatted(table),
                    "INSERT INTO %s SELECT id, 0 FROM generate_series(1, %d) id".formatted(table, HOT_KEY_COUNT));
        }
    }

    static Change createChange(WriteKind kind, long writeId, int writerId, SplittableRandom random) {
        long firstKey = kind == WriteKind.KEY_RACE
                ? -TimeUnit.NANOSECONDS.toMillis(Clock.getNanos()) / MILLIS_PER_CONTESTED_KEY
                : FIRST_OWN_KEY + writeId * COPY_ROW_COUNT;
        return new Change(
                kind, writeId, writerId, firstKey, 1 + random.nextInt(HOT_KEY_COUNT), 1 + random.nextInt(10_000));
    }

    Effect computeEffect(Change change) {
        long amount = change.amount;
        return switch (change.kind) {
            case TRANSFER -> new Effect(1, amount, 0, amount);
            case INCREMENT -> new Effect(1, amount, amount, 0);
            case KEY_RACE, INSERT -> new Effect(1, amount, 0, 0);
            case COPY -> new Effect(COPY_ROW_COUNT, amount * COPY_ROW_COUNT, 0, 0);
            case MERGE -> new Effect(1, amount, amount * counterCount, 0);
        };
    }

    /** Makes one attempt. A failure may leave a transaction block open. */
    void sendChange(Connection connection, Change change) throws SQLException {
        String ownRow = change.formatRow(change.firstKey);
        String insert = "INSERT INTO entries VALUES (" + ownRow + ")";
        try (Statement statement = connection.createStatement()) {
            switch (change.kind) {
                case TRANSFER -> {
                    statement.execute("BEGIN");
                    addToBalance(statement, "checking", change.hotKey, -change.amount);
                    addToBalance(statement, "savings", 1 + change.amount % HOT_KEY_COUNT, change.amount);
                    statement.execute(insert);
                    statement.execute("COMMIT");
                }
                case INCREMENT ->
                    statement.execute(
                            "%s, (%d, 0, 0, %d) ON CONFLICT (id) DO UPDATE SET amount = entries.amount + excluded.amount"
                                    .formatted(insert, change.hotKey, change.amount));
                case KEY_RACE, INSERT -> statement.execute(insert);
                case COPY -> Client.copyRows(connection, "entries", 1, _ -> formatCopyRows(change));
                case MERGE ->
                    statement.execute("""
                        MERGE INTO entries
                        USING (SELECT id::bigint FROM generate_series(1, %d) id UNION ALL SELECT %d) source ON entries.id = source.id
                        WHEN MATCHED THEN UPDATE SET amount = entries.amount + %d
                        WHEN NOT MATCHED THEN INSERT VALUES (source.id, %d, %d, %d)
                        """.formatted(
                                    counterCount,
                                    change.firstKey,
                                    change.amount,
                                    change.writerId,
                                    change.writeId,
                                    change.amount));
            }
        }
    }

    /** Reads the three tables in one transaction block, which a failure may leave open. */
    static Snapshot readSnapshot(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("BEGIN");
            long checkingBalance = queryLong(statement, "SELECT sum(balance) FROM checking");
            ImmutableLongArray.Builder rowCounts = ImmutableLongArray.builder();
            ImmutableLongArray.Builder rowAmounts = ImmutableLongArray.builder();
            try (ResultSet rows = statement.executeQuery(
                    "SELECT writer_id, count(*), sum(amount) FROM entries GROUP BY 1 ORDER BY 1")) {
                for (int nextWriterId = 0; rows.next(); nextWriterId = rows.getInt(1) + 1) {
                    long[] absentWriters = new long[rows.getInt(1) - nextWriterId];
                    rowCounts.addAll(absentWriters).add(rows.getLong(2));
                    rowAmounts.addAll(absentWriters).add(rows.getLong(3));
                }
            }
            long savingsBalance = queryLong(statement, "SELECT sum(balance) FROM savings");
            statement.execute("COMMIT");
            return new Snapshot(
                    rowCounts.build().trimmed(), rowAmounts.build().trimmed(), checkingBalance, savingsBalance);
        }
    }

    static FinalState readFinalState(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            Map<Long, FinalState.Rows> rowsByWriteId = new HashMap<>();
            try (ResultSet rows = statement.executeQuery(
                    "SELECT write_id, count(*), sum(amount) FROM entries WHERE write_id <> 0 GROUP BY 1")) {
                while (rows.next()) {
                    rowsByWriteId.put(rows.getLong(1), new FinalState.Rows(rows.getLong(2), rows.getLong(3)));
                }
            }
            return new FinalState(
                    rowsByWriteId, queryLong(statement, "SELECT count(*) - count(DISTINCT id) FROM entries"));
        }
    }

    private static void addToBalance(Statement statement, String table, int accountId, int amount) throws SQLException {
        long balance = queryLong(statement, "SELECT balance FROM %s WHERE id = %d".formatted(table, accountId));
        statement.execute("UPDATE %s SET balance = %d WHERE id = %d".formatted(table, balance + amount, accountId));
    }

    private static byte[] formatCopyRows(Change change) {
        StringBuilder text = new StringBuilder();
        String otherColumns = "\t" + change.writerId + "\t" + change.writeId + "\t" + change.amount + "\n";
        for (int index = 0; index < COPY_ROW_COUNT; index++) {
            text.append(change.firstKey + index).append(otherColumns);
        }
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }

    private static long queryLong(Statement statement, String sql) throws SQLException {
        try (ResultSet rows = statement.executeQuery(sql)) {
            if (!rows.next()) {
                throw new SQLException("no row from " + sql);
            }
            return rows.getLong(1);
        }
    }
}
