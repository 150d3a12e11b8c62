package io.wharf.engine.transaction;

import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.ValueSizes;
import io.wharf.engine.incremental.RerunRequiredException;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.write.LockingStatement;
import io.wharf.engine.write.LoggedStatement;
import io.wharf.engine.write.LoggedWrite;
import io.wharf.engine.write.StatementScope;
import io.wharf.engine.write.WriteStatement;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements of an open transaction. After a conflict, it moves them in order to a newer snapshot, with the outcome of
 * a run of the whole transaction on it. The client cannot observe that, because each result that it has seen must repeat.
 */
final class TransactionLog {
    /** These bound the memory of the log, and the time of a round. */
    private static final int MAX_WRITE_COUNT = 50_000;

    private static final int MAX_QUERY_COUNT = 1000;
    /** Most transactions that start with many queries never write. */
    private static final int MAX_LEADING_QUERY_COUNT = 32;

    private static final int MAX_KEPT_SMALL_RUN_COUNT = 100;
    private static final int MAX_RETAINED_BULK_RUN_COUNT = 4;

    /** Rounds that take this long in all, and several times as long as the transaction, do not converge. */
    private static final Duration MIN_CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

    private static final int CATCH_UP_TIMEOUT_FACTOR = 4;

    private static final long BYTES_PER_EXECUTION = 1024;

    /** A larger log leaves a quarter of the node's budget to the smaller ones. */
    private static final long MAX_SMALL_LOG_BYTES = 1 << 20;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final MemoryAccount account;
    /** The plans and syntax trees that are counted, each once. */
    private final Set<Object> accountedObjects = new HashSet<>(0);

    private long accountedBytes;

    /** What the node's heap had no room for, if that has disabled the log. */
    private @Nullable String excessSubject;

    private final List<LoggedStatement> statements = new ArrayList<>(0);
    private final List<WriteStatement> writes = new ArrayList<>(0);

    /** The SELECT FOR UPDATE statements that ran in a transaction block. */
    private final List<LockingStatement> blockLocks = new ArrayList<>(0);
    /** The committed catalog under which all statements were bound, or null if there were several. */
    private @Nullable SchemaCatalog catalog;

    private @Nullable String disabledReason;
    private boolean hasLocks;
    private long runNanos;
    private long catchUpNanos;
    /** It does not count toward the timeout, since one round may build an index of the whole target. */
    private long longestRoundNanos;

    TransactionLog(MemoryAccount account) {
        this.account = account;
    }

    boolean isEnabled() {
        return disabledReason == null;
    }

    boolean hasStatements() {
        return !statements.isEmpty();
    }

    boolean hasOnlyWrites() {
        return isEnabled() && statements.size() == writes.size();
    }

    /** Returns whether the statements, which are all point writes, may run again although they have met no conflict. */
    boolean allowsRerun() {
        boolean returnsGeneratedValues =
                writes.stream().anyMatch(write -> write.getPlan().getQueries().getResultColumns() != null)
                        && writes.stream()
                                .anyMatch(write -> write.getPlan()
                                        .getQueries()
                                        .findPointWrite()
                                        .orElseThrow()
                                        .isVolatile());
        return !returnsGeneratedValues
                && statements.stream().allMatch(statement -> ((LoggedWrite) statement).canAlwaysCatchUp());
    }

    /**
     * Returns whether the statements are the TRUNCATE of a partition and then inserts, whose results do not depend on the snapshot. A parallel
     * pg_restore sends them while it adds the keys of the partitioned table.
     */
    boolean isPartitionReload() {
        return hasOnlyWrites()
                && !writes.isEmpty()
                && ((LoggedWrite) statements.getFirst()).truncatesPartition()
                && writes.stream().skip(1).map(WriteStatement::getPlan).allMatch(TransactionLog::isBlindInsert);
    }

    private static boolean isBlindInsert(BoundPlan plan) {
        return plan.getCommand() instanceof Command.CopyFrom
                || (plan.getCommand() instanceof Write write
                        && write.kind() == Write.Kind.INSERT
                        && write.returning().isEmpty()
                        && plan.getBoundStatement().readTableIds().isEmpty());
    }

    List<WriteStatement> getWrites() {
        return writes;
    }

    void addWrite(WriteStatement statement, Workspace before, Workspace after, boolean inBlock, long durationNanos) {
        if (writes.size() == MAX_WRITE_COUNT) {
            disableLog("has over %d writes".formatted(MAX_WRITE_COUNT));
        }
        if (isEnabled()) {
            runNanos += durationNanos;
            writes.add(statement);
            boolean keepsRun = !statement.isSmall()
                    || statement.getPlan().getCommand() instanceof Command.CopyFrom
                    || writes.size() <= MAX_KEPT_SMALL_RUN_COUNT;
            addStatement(new LoggedWrite(statement, before, after, inBlock, keepsRun), before.getBase());
        }
    }

    void addLocks(LockingStatement statement, DatabaseState base, boolean inBlock, long durationNanos) {
        runNanos += durationNanos;
        hasLocks = true;
        addQuery(statement, base);
        if (isEnabled() && inBlock) {
            blockLocks.add(statement);
        }
    }

    void addQuery(LoggedStatement query, DatabaseState base) {
        if (writes.isEmpty() && !hasLocks && statements.size() == MAX_LEADING_QUERY_COUNT) {
            disableLog("has over %d queries before its first write".formatted(MAX_LEADING_QUERY_COUNT));
        } else if (statements.size() - writes.size() == MAX_QUERY_COUNT) {
            disableLog("has over %d queries".formatted(MAX_QUERY_COUNT));
        }
        if (isEnabled()) {
            addStatement(query, base);
        }
    }

    /** Reserves the heap that the last statement retains, including {@code extraBytes}, or disables the log. */
    void accountStatement(BoundPlan plan, StatementScope scope, long extraBytes) {
        if (!isEnabled()) {
            return;
        }
        long sizeBytes = BYTES_PER_EXECUTION
                + extraBytes
                + ValueSizes.estimateSizeBytes(scope.getParameters())
                + (accountedObjects.add(plan) ? plan.estimateSizeBytes() : 0)
                + (accountedObjects.add(scope.getSharedStatement())
                        ? scope.getSharedStatement().estimateSyntaxBytes()
                        : 0);
        long limitBytes =
                accountedBytes > MAX_SMALL_LOG_BYTES ? account.getLimitBytes() / 4 * 3 : account.getLimitBytes();
        if (account.tryAcquireBytes(sizeBytes, limitBytes)) {
            accountedBytes += sizeBytes;
        } else {
            disableForMemory("statements");
        }
    }

    /** Makes each later conflict error 53000, because the heap has no room for the transaction's {@code subject}. */
    void disableForMemory(String subject) {
        if (isEnabled()) {
            excessSubject = subject;
            disableLog("holds too many %s in memory".formatted(subject));
        }
    }

    /** Makes each later conflict error 40001. {@code reason} completes "The transaction ...". */
    void disableLog(String reason) {
        if (isEnabled()) {
            disabledReason = reason;
            if (accountedBytes > 0) {
                account.addBytes(-accountedBytes);
            }
            accountedObjects.clear();
            writes.forEach(statement -> statement.getReservation().releaseAll());
            statements.forEach(LoggedStatement::releaseSnapshot);
            writes.clear();
            blockLocks.clear();
            statements.clear();
        }
    }

    /** Drops the references to the snapshots of all but the last bulk writes. The other statements then catch up by running again. */
    void releaseSnapshots() {
        int bulkRunCount = 0;
        for (LoggedStatement statement : statements.reversed()) {
            if (!(statement instanceof LoggedWrite write && write.hasBulkRun())
                    || ++bulkRunCount > MAX_RETAINED_BULK_RUN_COUNT) {
                statement.releaseSnapshot();
            }
        }
    }

    void fixResults() {
        statements.forEach(LoggedStatement::fixResult);
    }

    /** Returns the transaction's changes on {@code newer}, where they met {@code conflict}. */
    Workspace catchUp(DatabaseState newer, WharfException conflict, boolean committing) {
        if (excessSubject != null) {
            throw WharfException.createOverloaded(
                            "the transaction cannot catch up with a conflicting commit, because its %s exceeded this node's heap for them; divide it or use bulk statements"
                                    .formatted(excessSubject),
                            RETRY_DELAY)
                    .withDetail(String.valueOf(conflict.getMessage()));
        }
        if (disabledReason != null) {
            throw conflict.withHint("The transaction cannot catch up with concurrent commits, because it %s."
                    .formatted(disabledReason));
        }
        if (statements.stream()
                        .anyMatch(statement -> statement instanceof LoggedWrite write && !write.canCatchUp(newer))
                || blockLocks.stream().anyMatch(locks -> !locks.canCatchUp(newer))) {
            throw conflict.withHint(
                    "Another transaction changed a row that this one updates or deletes by key. Retry the transaction.");
        }
        // One VACUUM FULL sets several fences, each of which can force a whole run, however few keys have changed.
        boolean isFenced = streamLoggedWrites().anyMatch(write -> write.inheritsErasedFiles(newer));
        if (isFenced) {
            streamLoggedWrites().forEach(LoggedWrite::resetRerunCount);
        } else if (!isSingleSmallWrite()
                && catchUpNanos - longestRoundNanos
                        > Math.max(MIN_CATCH_UP_TIMEOUT.toNanos(), CATCH_UP_TIMEOUT_FACTOR * runNanos)) {
            throw conflict.withHint("Concurrent commits change the transaction's inputs faster than it can catch up."
                    + " Fix its sources first with a staging table or FOR VERSION AS OF.");
        }
        long startNanos = System.nanoTime();
        boolean catalogChanged = !newer.getCatalog().equals(catalog);
        Workspace workspace = Workspace.begin(newer);
        try {
            for (LoggedStatement statement : statements) {
                Command.ChangeSchema previousChange = findSchemaChange(statement);
                workspace = statement.catchUp(workspace, catalogChanged);
                catalogChanged |= !Objects.equals(previousChange, findSchemaChange(statement));
                if ((!committing || isFenced) && statement instanceof LoggedWrite write) {
                    write.resetRerunCount();
                }
            }
        } catch (RerunRequiredException e) {
            throw conflict.withHint(
                    "A statement cannot catch up with concurrent commits, because it %s.".formatted(e.getMessage()));
        }
        catalog = newer.getCatalog();
        long roundNanos = isFenced ? 0 : System.nanoTime() - startNanos;
        catchUpNanos += roundNanos;
        longestRoundNanos = Math.max(longestRoundNanos, roundNanos);
        return workspace;
    }

    private Stream<LoggedWrite> streamLoggedWrites() {
        return statements.stream().filter(LoggedWrite.class::isInstance).map(LoggedWrite.class::cast);
    }

    /** Returns whether each round does a bounded amount of work, so that a slow one shows only a slow machine. */
    private boolean isSingleSmallWrite() {
        return statements.size() == 1 && hasOnlyWrites() && writes.getFirst().isSmall();
    }

    private static Command.@Nullable ChangeSchema findSchemaChange(LoggedStatement statement) {
        return statement instanceof LoggedWrite write ? write.findLastSchemaChange() : null;
    }

    /** Runs the statements, which are all small writes, again after the changes of {@code start}. */
    Workspace rerunWrites(Workspace start) {
        Workspace workspace = start;
        for (LoggedStatement statement : statements) {
            workspace = ((LoggedWrite) statement).restartStatement(workspace);
        }
        catalog = start.getBase().getCatalog();
        return workspace;
    }

    private void addStatement(LoggedStatement statement, DatabaseState base) {
        catalog = statements.isEmpty() || base.getCatalog().equals(catalog) ? base.getCatalog() : null;
        statements.add(statement);
    }
}
