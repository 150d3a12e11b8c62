package io.wharf.engine.admission;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ValueSizes;
import io.wharf.engine.api.SqlSession;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.statement.StatementHandle;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Bounds the heap that the sessions of one node keep between requests. Thread-safe. */
public final class SessionMemory {
    /** The heap for named prepared statements and portals, for the rows that clients have not read, and for the flushed rows of open snapshots. */
    public record Limits(long maxStatementBytes, long maxUnreadResultBytes, long maxSnapshotBytes) {
        public static Limits createDefault() {
            return new Limits(
                    MemoryUse.PREPARED_STATEMENTS.getLimitBytes(),
                    MemoryUse.UNREAD_RESULTS.getLimitBytes(),
                    MemoryUse.OPEN_SNAPSHOTS.getLimitBytes());
        }
    }

    private static final long BYTES_PER_HANDLE = 280;

    /** A cursor may hold a small result, which no other limit counts. */
    private static final long BYTES_PER_CURSOR = 32 << 10;

    private final MemoryAccount stateAccount = MemoryPool.HEAP.openAccount(MemoryUse.SESSION_STATE);
    private final MemoryAccount logAccount = MemoryPool.HEAP.openAccount(MemoryUse.TRANSACTION_LOGS);
    private final Limits limits;
    private final MemoryAccount statementAccount;
    private final MemoryAccount resultAccount;
    /** The reference counts of the shared statements and plans of the retained handles. */
    private final Multiset<Object> retainedObjects = ConcurrentHashMultiset.create();

    /** One instance for all handles, of which a node has millions. */
    private final BiConsumer<BoundPlan, BoundPlan> planListener = this::replacePlan;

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

    public SqlSession.Retention retainCursor(StatementHandle statement, List<@Nullable Object> parameters) {
        return retainStatement(statement, BYTES_PER_CURSOR + ValueSizes.estimateSizeBytes(parameters));
    }

    /** See {@link SqlSession#retainStatement}. A statement that several sessions share counts once. */
    public SqlSession.Retention retainStatement(SqlSession.@Nullable PreparedStatement statement, long extraBytes) {
        long ownBytes = BYTES_PER_HANDLE
                + extraBytes
                + (statement instanceof StatementHandle write ? write.estimateListedRowBytes() : 0);
        statementAccount.acquireBytes(ownBytes);
        if (!(statement instanceof StatementHandle handle)) {
            return () -> statementAccount.addBytes(-ownBytes);
        }
        SqlSession.Retention retention = () -> {
            statementAccount.addBytes(-ownBytes);
            releaseHandle(handle);
        };
        if (retainHandle(handle)) {
            requireFreeBytes(retention);
        }
        return retention;
    }

    /** Returns whether that added bytes to the account. */
    private boolean retainHandle(StatementHandle handle) {
        if (!handle.addReference(planListener)) {
            return false;
        }
        boolean addsSyntax = retainObject(
                handle.getSharedStatement(), handle.getSharedStatement().estimateSyntaxBytes());
        boolean addsPlan =
                retainObject(handle.getLastPlan(), handle.getLastPlan().estimateSizeBytes());
        return addsSyntax || addsPlan;
    }

    private void replacePlan(BoundPlan oldPlan, BoundPlan newPlan) {
        if (retainObject(newPlan, newPlan.estimateSizeBytes())
                && newPlan.estimateSizeBytes() > oldPlan.estimateSizeBytes()) {
            requireFreeBytes(() -> releaseObject(newPlan, newPlan.estimateSizeBytes()));
        }
        releaseObject(oldPlan, oldPlan.estimateSizeBytes());
    }

    private void releaseHandle(StatementHandle handle) {
        if (handle.removeReference()) {
            releaseObject(
                    handle.getSharedStatement(), handle.getSharedStatement().estimateSyntaxBytes());
            releaseObject(handle.getLastPlan(), handle.getLastPlan().estimateSizeBytes());
        }
    }

    /** Returns whether this is the first reference to {@code object}. */
    private boolean retainObject(Object object, long sizeBytes) {
        boolean isFirst = retainedObjects.add(object, 1) == 0;
        statementAccount.addBytes(isFirst ? sizeBytes : 0);
        return isFirst;
    }

    private void releaseObject(Object object, long sizeBytes) {
        statementAccount.addBytes(retainedObjects.remove(object, 1) == 1 ? -sizeBytes : 0);
    }

    /** Closes {@code retention} and throws 53000 if the account is full. */
    private void requireFreeBytes(SqlSession.Retention retention) {
        try {
            statementAccount.requireFreeBytes();
        } catch (WharfException refusal) {
            retention.close();
            throw refusal;
        }
    }
}
