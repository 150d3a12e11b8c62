package io.wharf.engine.write;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.commit.Database;
import io.wharf.sql.command.Write;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Routes a node's small implicit transactions to a {@link WriteCombiner} of their table. Thread-safe. */
public final class WriteCombiners {
    /** What {@link #commitStatements} returns for statements that it did not apply. */
    public static final long NOT_COMBINED = -1;

    /** A larger transaction does not travel inline, and its upload would delay the others. */
    static final int MAX_COMBINED_ROW_COUNT = 8192;

    /** A larger insert already spreads the cost of its commit over enough rows. */
    private static final int MAX_COMBINED_INSERT_ROW_COUNT = 16;

    /** Inserts rarely conflict, so a second commit may start while the first waits for storage. */
    private static final int MAX_INSERT_COMMITS_IN_FLIGHT = 2;

    private record Key(Database database, long tableId, boolean onlyInserts) {}

    private final Cache<Key, WriteCombiner> combiners =
            Caffeine.newBuilder().weakValues().build();

    /** Returns whether {@code statements} are point writes that may conflict on hot keys, or insert very few rows. */
    public static boolean canCombine(List<WriteStatement> statements) {
        long rowCount = countRows(statements);
        return rowCount
                <= (findReadingWrite(statements) == null ? MAX_COMBINED_INSERT_ROW_COUNT : MAX_COMBINED_ROW_COUNT);
    }

    /**
     * Runs the statements of {@code transaction}, for which {@link #canCombine} holds, on a snapshot at or after {@code minVersion}, and
     * commits all of them or none. An overload of their table is error 53000.
     *
     * @return the commit's version, or {@link #NOT_COMBINED} if they waited too long, or one failed or left a listed row
     *     unchanged. Such an outcome may rest on a stale snapshot or on uncommitted rows, so the caller runs the
     *     statements on their own
     */
    public long commitStatements(Database database, PointTransaction transaction, long minVersion) {
        List<WriteStatement> statements = transaction.statements();
        WriteStatement readingWrite = findReadingWrite(statements);
        Write write = (Write) Objects.requireNonNullElse(readingWrite, statements.getFirst())
                .getPlan()
                .getCommand();
        WriteCombiner combiner = combiners.get(
                new Key(database, write.table().id(), readingWrite == null),
                key -> new WriteCombiner(
                        key.database(), key.tableId(), key.onlyInserts() ? MAX_INSERT_COMMITS_IN_FLIGHT : 1));
        return combiner.commitStatements(transaction, (int) countRows(statements), minVersion);
    }

    /** Counts a statement that is not a point write as too many rows. */
    private static long countRows(List<WriteStatement> statements) {
        long rowCount = 0;
        for (WriteStatement statement : statements) {
            rowCount += statement.findPointRowCount().orElse(Integer.MAX_VALUE);
        }
        return rowCount;
    }

    private static @Nullable WriteStatement findReadingWrite(List<WriteStatement> statements) {
        for (WriteStatement statement : statements) {
            if (!statement.getPlan().getBoundStatement().readTableIds().isEmpty()) {
                return statement;
            }
        }
        return null;
    }
}
