package io.wharf.engine.statement;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.command.AccessCommand;
import io.wharf.sql.parser.Parser;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** A node's parsed statement texts and, through them, their plans. Thread-safe and bounded. */
public final class StatementCache {
    /** A longer text without parameters is nearly always a one-off statement with literal rows, and bypasses the cache. */
    private static final int MAX_LITERAL_TEXT_LENGTH = 8192;

    private static final int MAX_TEXT_LENGTH = 256 << 10;

    private static final long MAX_TOTAL_TEXT_LENGTH = 2 << 20;
    private static final int MIN_ENTRY_WEIGHT = 128;

    private static final int RECENT_HASH_COUNT = 1 << 16;

    private record Key(String databaseId, String sql) {}

    private final QueryExecutor executor;
    private final AtomicIntegerArray recentHashes = new AtomicIntegerArray(RECENT_HASH_COUNT);
    private final Cache<Key, List<SharedStatement>> statementsByText = Caffeine.newBuilder()
            .maximumWeight(MAX_TOTAL_TEXT_LENGTH)
            .<Key, List<SharedStatement>>weigher((key, _) -> Math.max(key.sql().length(), MIN_ENTRY_WEIGHT))
            .executor(Runnable::run)
            .build();

    public StatementCache(QueryExecutor executor) {
        this.executor = executor;
    }

    /** Returns the statements in {@code sql}. Sessions of one database get the same instances. */
    public List<SharedStatement> parseStatements(String databaseId, String sql) {
        if (sql.length() > MAX_TEXT_LENGTH || (sql.length() > MAX_LITERAL_TEXT_LENGTH && !sql.contains("$1"))) {
            return parseText(sql);
        }
        Key key = new Key(databaseId, sql);
        List<SharedStatement> cached = statementsByText.getIfPresent(key);
        if (cached != null) {
            return cached;
        }
        List<SharedStatement> statements = parseText(sql);
        boolean mayHoldPassword =
                statements.stream().anyMatch(statement -> statement.findUtility() instanceof AccessCommand);
        return mayHoldPassword || !(sql.contains("$1") || recordText(key))
                ? statements
                : statementsByText.get(key, _ -> statements);
    }

    /**
     * Returns whether {@code key} was recorded recently. The plans of texts whose constants never repeat would live just long enough
     * for the garbage collector to copy them.
     */
    private boolean recordText(Key key) {
        int hash = key.hashCode();
        return recentHashes.getAndSet(Math.floorMod(hash, RECENT_HASH_COUNT), hash) == hash;
    }

    private List<SharedStatement> parseText(String sql) {
        return Parser.parseStatements(sql).stream()
                .map(syntax -> new SharedStatement(syntax, executor))
                .toList();
    }
}
