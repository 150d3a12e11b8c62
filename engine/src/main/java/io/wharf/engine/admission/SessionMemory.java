package io.wharf.engine.admission;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ValueSizes;
import io.wharf.engine.api.SqlSession;
import io.wharf.engine.statement.SharedStatement;
import io.wharf.engine.statement.StatementHandle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bounds the heap that the sessions of one node keep between requests. Thread-safe. */
public final class SessionMemory {
    /** The heap for named prepared statements and portals, for the rows that clients have not read, and for the flushed rows of open snapshots. */
    public record Limits(long maxStatementBytes, long maxUnreadResultBytes, long maxSnapshotBytes) {
        public static Limits createDefault() {
            return new Limits(
                    MemoryUse.PREPARED_STATEMENTS.getLimitBytes(),
                    MemoryUse.UNREAD_RESULTS.getLimitBytes(),
                    Runtime.getRuntime().maxMemory() / 3);
        }
    }

    // The syntax tree, the plan and its operators: see journal/isolation.md for the measurements.
    private static final long BYTES_PER_STATEMENT = 4096;
    private static final long BYTES_PER_CHARACTER = 24;
    private static final long BYTES_PER_HANDLE = 256;

    /** A cursor may hold a small result, which no other limit counts. */
    private static final long BYTES_PER_CURSOR = 32 << 10;

    private final MemoryAccount stateAccount = MemoryPool.HEAP.openAccount(MemoryUse.SESSION_STATE);
    private final MemoryAccount logAccount = MemoryPool.HEAP.openAccount(MemoryUse.TRANSACTION_LOGS);
    private final Limits limits;
    private final MemoryAccount statementAccount;
    private final MemoryAccount resultAccount;
    private final Multiset<SharedStatement> retainedStatements = ConcurrentHashMultiset.create();

    public SessionMemory(Limits limits) {
        this.limits = limits;
        statementAccount = MemoryPool.HEAP.openAccount(MemoryUse.PREPARED_STATEMENTS, limits.maxStatementBytes);
        resultAccount = MemoryPool.HEAP.openAccount(MemoryUse.UNREAD_RESULTS, limits.maxUnreadResultBytes);
    }

    public Limits getLimits() {
        return limits;
    }

    public MemoryAccount getResultAccount() {
        return resultAccount;
    }

    public MemoryAccount getStateAccount() {
        return stateAccount;
    }

    public MemoryAccount getLogAccount() {
        return logAccount;
    }

    /** Returns the heap for the syntax tree and the plan of {@code sql}. */
    public static long estimatePlanBytes(String sql) {
        return BYTES_PER_STATEMENT + BYTES_PER_CHARACTER * sql.length();
    }

    public SqlSession.Retention retainCursor(StatementHandle statement, List<@Nullable Object> parameters) {
        return retainStatement(statement, BYTES_PER_CURSOR + ValueSizes.estimateSizeBytes(parameters));
    }

    /** See {@link SqlSession#retainStatement}. A statement that several sessions share counts once. */
    public SqlSession.Retention retainStatement(SqlSession.@Nullable PreparedStatement statement, long extraBytes) {
        long ownBytes = BYTES_PER_HANDLE + extraBytes;
        statementAccount.acquireBytes(ownBytes);
        if (!(statement instanceof StatementHandle handle)) {
            return () -> statementAccount.addBytes(-ownBytes);
        }
        SharedStatement shared = handle.getSharedStatement();
        long sharedBytes = estimatePlanBytes(shared.getText());
        SqlSession.Retention retention = () ->
                statementAccount.addBytes(-ownBytes - (retainedStatements.remove(shared, 1) == 1 ? sharedBytes : 0));
        if (retainedStatements.add(shared, 1) == 0) {
            statementAccount.addBytes(sharedBytes);
            try {
                statementAccount.requireFreeBytes();
            } catch (WharfException refusal) {
                retention.close();
                throw refusal;
            }
        }
        return retention;
    }
}
