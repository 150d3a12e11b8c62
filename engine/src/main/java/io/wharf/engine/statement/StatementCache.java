package io.wharf.engine.statement;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.ast.ListedRows;
import io.wharf.sql.command.AccessCommand;
import io.wharf.sql.parser.ExtractedLiterals;
import io.wharf.sql.parser.Parser;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's parsed statement texts and, through them, their plans. Thread-safe and bounded. */
public final class StatementCache {
    /** A longer text without parameters is nearly always a one-off statement with literal rows, and bypasses the cache. */
    private static final int MAX_LITERAL_TEXT_LENGTH = 8192;

    private static final int MAX_TEXT_LENGTH = 256 << 10;

    private static final long BYTES_PER_ENTRY = 256;
    private static final int RECENT_HASH_COUNT = 1 << 16;

    private record Key(String databaseId, String sql, boolean isTemplate) {}

    /** {@code sizeBytes} counts the text, the syntax trees and the plans. */
    private record Entry(List<SharedStatement> statements, Supplier<Long> tokenCount, long sizeBytes) {}

    private final QueryExecutor executor;
    private final AtomicIntegerArray recentHashes = new AtomicIntegerArray(RECENT_HASH_COUNT);
    private final Cache<Key, Entry> entries = MemoryPool.HEAP.registerCache(
            MemoryUse.PLAN_CACHE,
            Caffeine.newBuilder()
                    .maximumWeight(MemoryUse.PLAN_CACHE.getLimitBytes())
                    .<Key, Entry>weigher((_, entry) -> Ints.saturatedCast(entry.sizeBytes()))
                    .evictionListener((_, entry, _) ->
                            Objects.requireNonNull(entry).statements().forEach(SharedStatement::stopCaching))
                    .executor(Runnable::run)
                    .build());

    public StatementCache(QueryExecutor executor) {
        this.executor = executor;
    }

    /** Returns the statements in {@code sql}. Sessions of one database get the same instances. {@code reserveTokens} is that of {@link Parser#parseStatements}. */
    public List<SharedStatement> parseStatements(String databaseId, String sql, @Nullable LongConsumer reserveTokens) {
        if (sql.length() > MAX_TEXT_LENGTH || (sql.length() > MAX_LITERAL_TEXT_LENGTH && !sql.contains("$1"))) {
            return parseText(sql, reserveTokens);
        }
        Key key = new Key(databaseId, sql, false);
        Entry cached = entries.getIfPresent(key);
        if (cached != null) {
            if (reserveTokens != null) {
                reserveTokens.accept(cached.tokenCount().get());
            }
            return cached.statements();
        }
        List<SharedStatement> statements = parseText(sql, reserveTokens);
        boolean mayHoldPassword =
                statements.stream().anyMatch(statement -> statement.findUtility() instanceof AccessCommand);
        if (mayHoldPassword) {
            return statements;
        }
        boolean isCommented =
                statements.size() == 1 && statements.getFirst().getSyntax().hasOuterComment();
        if ((sql.contains("$1")
                        && !isCommented
                        && statements.stream()
                                .allMatch(statement -> statement.getSyntax().listedRows() == null))
                || recordText(key)) {
            return addStatements(key, statements);
        }
        // Tracing libraries add a comment that differs in each call.
        if (isCommented && statements.getFirst().getSyntax().listedRows() == null) {
            statements
                    .getFirst()
                    .sharePlansOf(
                            parseStatements(databaseId, statements.getFirst().getText(), null)
                                    .getFirst());
        }
        return statements;
    }

    /** Returns the statement that all writes share which differ from {@code write} only in their listed {@code rows}. */
    SharedStatement parseTemplate(String databaseId, SharedStatement write, ListedRows rows) {
        Key key = new Key(databaseId, write.getSyntax().formatTemplate(), true);
        Entry cached = entries.getIfPresent(key);
        if (cached != null) {
            return cached.statements().getFirst();
        }
        SharedStatement template = new SharedStatement(
                Parser.parseTemplate(key.sql(), write.getSyntax().insertsListedRows()), executor);
        return rows.getParameterCount() > 0 || recordText(key)
                ? addStatements(key, List.of(template)).getFirst()
                : template;
    }

    /** Returns the statement with the text of {@code literals}, or null unless another statement has had that form recently. */
    @Nullable
    SharedStatement findRecurringForm(String databaseId, SharedStatement statement, ExtractedLiterals literals) {
        Key key = new Key(databaseId, literals.sql(), false);
        Entry cached = entries.getIfPresent(key);
        if (cached != null) {
            return cached.statements().getFirst();
        }
        // A text that recurs has already recorded its form.
        return !statement.isCached() && recordText(key)
                ? addStatements(key, parseText(key.sql(), null)).getFirst()
                : null;
    }

    private List<SharedStatement> addStatements(Key key, List<SharedStatement> statements) {
        return entries.get(key, _ -> createEntry(key, statements)).statements();
    }

    private Entry createEntry(Key key, List<SharedStatement> statements) {
        LongConsumer sizeListener = addedBytes -> entries.asMap()
                .computeIfPresent(
                        key,
                        (_, entry) -> entry.statements().equals(statements)
                                ? new Entry(statements, entry.tokenCount(), entry.sizeBytes() + addedBytes)
                                : entry);
        long sizeBytes = BYTES_PER_ENTRY + (long) Character.BYTES * key.sql().length();
        for (SharedStatement statement : statements) {
            statement.startCaching(sizeListener);
            sizeBytes += statement.estimateSyntaxBytes();
        }
        return new Entry(statements, Suppliers.memoize(() -> Parser.countTokens(key.sql())), sizeBytes);
    }

    /**
     * Returns whether {@code key} was recorded recently. The plans of texts whose constants never repeat would live just long enough
     * for the garbage collector to copy them.
     */
    private boolean recordText(Key key) {
        int hash = key.hashCode();
        return recentHashes.getAndSet(Math.floorMod(hash, RECENT_HASH_COUNT), hash) == hash;
    }

    private List<SharedStatement> parseText(String sql, @Nullable LongConsumer reserveTokens) {
        return Parser.parseStatements(sql, reserveTokens).stream()
                .map(syntax -> new SharedStatement(syntax, executor))
                .toList();
    }
}
