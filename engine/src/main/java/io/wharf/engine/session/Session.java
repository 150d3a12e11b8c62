package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SqlType;
import io.wharf.engine.access.RoleEditor;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.api.SqlSession;
import io.wharf.engine.api.SqlSession.StatementResult;
import io.wharf.engine.api.SqlSession.TransactionStatus;
import io.wharf.engine.history.HistoryEntry;
import io.wharf.engine.statement.SharedStatement;
import io.wharf.engine.statement.StatementHandle;
import io.wharf.engine.transaction.SessionDatabase;
import io.wharf.engine.transaction.Transaction;
import io.wharf.engine.transaction.TransactionManager;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.ResultColumn;
import io.wharf.sql.parser.ParsedStatement;
import io.wharf.store.StoreUnavailableException;
import java.lang.annotation.Retention;
import java.sql.PreparedStatement;
import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The entry points of one session. It routes each statement, and translates storage failures. */
public final class Session implements SqlSession {
    private record UtilityHandle(
            SharedStatement statement, Command.Utility command, List<SqlType> parameterTypes, UtilityExecutor executor)
            implements PreparedStatement {
        @Override
        public List<SqlType> getParameterTypes() {
            return parameterTypes;
        }

        @Override
        public @Nullable List<ResultColumn> getResultColumns() {
            return executor.getResultColumns(command);
        }
    }

    /** DDL that did not bind when it was prepared. As in PostgreSQL, only the catalog at its execution counts. */
    private record UnboundDdl(SharedStatement statement) implements PreparedStatement {
        @Override
        public List<SqlType> getParameterTypes() {
            return List.of();
        }

        @Override
        public @Nullable List<ResultColumn> getResultColumns() {
            return null;
        }
    }

    private static final Pattern DEFINITION_KEYWORD = Pattern.compile("(?i)create|alter|drop|grant|revoke");

    private final SessionState state;
    private final CommandExecutor commands;
    private final UtilityExecutor utilities;
    private final BiConsumer<String, String> settingReporter;

    public Session(
            NodeServices services,
            SessionDatabase database,
            String userName,
            int processId,
            Map<String, String> startupSettings,
            SessionClient client) {
        state = new SessionState(services, database, userName, processId, startupSettings, client);
        commands = new CommandExecutor(state);
        utilities = new UtilityExecutor(state, commands);
        settingReporter = client::reportSetting;
        services.sessions()
                .addSession(
                        state,
                        RoleEditor.getRole(state.loginAccess.getPrincipal().getPolicy(), userName));
        state.settings.reportChanges(settingReporter);
    }

    @Override
    public List<ParsedStatement> parseStatements(String sql) {
        return parseStatements(sql, null);
    }

    @Override
    public List<ParsedStatement> parseStatements(String sql, @Nullable LongConsumer reserveTokens) {
        List<SharedStatement> statements = runPreparation(() -> state.parseStatements(sql, reserveTokens));
        UtilityExecutor.checkQueryString(statements);
        return Collections.unmodifiableList(statements);
    }

    @Override
    public PreparedStatement prepareStatement(ParsedStatement statement, List<SqlType> parameterTypes) {
        SharedStatement shared = (SharedStatement) statement;
        Command.Utility utility = shared.findUtility();
        if (utility != null) {
            return new UtilityHandle(shared, utility, parameterTypes, utilities);
        }
        try {
            return runPreparation(() -> commands.prepareStatement(shared, parameterTypes));
        } catch (WharfException e) {
            if (shared.isPlainDdl() && parameterTypes.isEmpty() && CommandExecutor.dependsOnCatalog(e)) {
                return new UnboundDdl(shared);
            }
            recordWithoutRun(shared, shared.isDdl(), TransactionManager.readClockMicros(), e.getSqlState());
            throw e;
        } catch (StoreUnavailableException e) {
            throw StorageErrors.translateError(e);
        }
    }

    @Override
    public Retention retainStatement(@Nullable PreparedStatement statement, long extraBytes) {
        return state.services.sessionMemory().retainStatement(statement, extraBytes);
    }

    @Override
    public StatementResult executeStatement(
            PreparedStatement statement, List<@Nullable Object> parameters, boolean endsImplicitTransaction) {
        boolean endsTransaction = endsImplicitTransaction && !state.transactions.isInBlock();
        try {
            PreparedStatement bound = statement instanceof UnboundDdl ddl ? bindDdl(ddl.statement()) : statement;
            if (bound instanceof StatementHandle handle) {
                if (handle.getLastPlan().getCommand() instanceof Command.Execute execute
                        && !(state.namedStatements.getStatement(execute.name()) instanceof StatementHandle)) {
                    PreparedStatement target = state.namedStatements.getStatement(execute.name());
                    handle.requireResultColumns(target.getResultColumns());
                    return executeStatement(target, List.of(), endsImplicitTransaction);
                }
                state.client.admitStatement(handle.getText());
                return commands.executeStatement(handle, parameters, endsTransaction);
            }
            state.activeStatement.deactivateRun();
            Command.Utility command = ((UtilityHandle) statement).command();
            if (isCancellable(command)) {
                state.activeStatement.continueRequest();
            }
            StatementResult result = executeUtility((UtilityHandle) statement, endsTransaction);
            state.settings.reportChanges(settingReporter);
            return result;
        } catch (StoreUnavailableException e) {
            throw StorageErrors.translateError(e);
        } catch (WharfException e) {
            throw state.redactViolation(e);
        }
    }

    private StatementHandle bindDdl(SharedStatement statement) {
        try {
            return runPreparation(() -> commands.prepareStatement(statement, List.of()));
        } catch (WharfException error) {
            recordWithoutRun(statement, true, TransactionManager.readClockMicros(), error.getSqlState());
            throw error;
        }
    }

    private StatementResult executeUtility(UtilityHandle utility, boolean endsTransaction) {
        long startMicros = TransactionManager.readClockMicros();
        SqlState errorState = SqlState.CANNOT_CONNECT_NOW;
        // The normalized text has no password.
        state.activeStatement.setUtility(
                new ClusterActivity.Statement(utility.statement().getNormalizedText(), startMicros, null, 0));
        try {
            StatementResult result = runPhase(() -> utilities.executeUtility(utility.command(), endsTransaction));
            errorState = null;
            return result;
        } catch (WharfException error) {
            errorState = error.getSqlState();
            throw error;
        } finally {
            state.activeStatement.setUtility(null);
            recordWithoutRun(
                    utility.statement(),
                    DEFINITION_KEYWORD
                            .matcher(utility.statement().getNormalizedText())
                            .lookingAt(),
                    startMicros,
                    errorState);
        }
    }

    private void recordWithoutRun(
            SharedStatement statement, boolean isDefinition, long startMicros, @Nullable SqlState error) {
        state.recordStatement(
                statement.getNormalizedText(),
                isDefinition,
                error,
                HistoryEntry.Usage.createForCalls(1, startMicros, TransactionManager.readClockMicros(), 0, 0));
    }

    @Override
    public boolean canBatch(PreparedStatement previous, PreparedStatement next) {
        return previous instanceof StatementHandle first
                && next instanceof StatementHandle second
                && BatchExecutor.canBatch(first, second);
    }

    @Override
    public List<StatementResult> tryExecuteBatch(
            List<SqlSession.Execution> executions, boolean endsImplicitTransaction) {
        try {
            if (executions.getFirst().statement() instanceof StatementHandle handle) {
                state.client.admitStatement(handle.getText());
            }
            return new BatchExecutor(state)
                    .tryExecuteBatch(executions, endsImplicitTransaction && !state.transactions.isInBlock());
        } catch (StoreUnavailableException e) {
            throw StorageErrors.translateError(e);
        } catch (WharfException e) {
            throw state.redactViolation(e);
        }
    }

    @Override
    public void finishImplicitTransaction() {
        try {
            if (state.transactions.isInImplicitTransaction()) {
                var _ = runPhase(() -> {
                    state.transactions.commitTransaction();
                    return true;
                });
            }
        } catch (StoreUnavailableException e) {
            throw StorageErrors.translateError(e);
        } catch (WharfException e) {
            Optional.ofNullable(state.activeStatement.findRun()).ifPresent(run -> run.setErrorState(e.getSqlState()));
            throw state.redactViolation(e);
        }
        becomeIdle();
    }

    @Override
    public void failTransaction() {
        state.activeStatement.deactivateRun(true);
        state.transactions.failTransaction();
        becomeIdle();
    }

    @Override
    public boolean mayHaveCommitted() {
        return state.database.mayHaveCommitted();
    }

    @Override
    public void acknowledgeCommit() {
        if (!state.createdDatabase) {
            state.database.acknowledgeCommit();
        }
    }

    @Override
    public TransactionStatus getTransactionStatus() {
        return state.transactions.getStatus();
    }

    @Override
    public SchemaCatalog peekCatalog() {
        return state.transactions.getTransaction().peekCatalog(false);
    }

    @Override
    public ZoneId getTimeZone() {
        return state.settings.getValues().getTimeZone();
    }

    @Override
    public @Nullable List<ResultColumn> findCursorColumns(String name) {
        return state.cursors.findDeclaredColumns(name);
    }

    @Override
    public StatementResult fetchCursor(String name, long maxRowCount) {
        Transaction _ = state.transactions.getTransaction();
        state.activeStatement.deactivateRun();
        return Results.createCounted("SELECT", state.cursors.fetchRows(name, maxRowCount));
    }

    @Override
    public void closeCursor(String name) {
        state.cursors.closeCursor(name);
    }

    @Override
    public @Nullable PreparedStatement findStatement(String name) {
        return state.namedStatements.findSqlStatement(name);
    }

    @Override
    public void closeStatement(String name) {
        state.namedStatements.deallocateStatement(name);
    }

    @Override
    public void addQueueDelay(long delayNanos) {
        state.activeStatement.addQueueDelay(delayNanos);
    }

    @Override
    public long getIdleTimeoutMillis() {
        return state.transactions.isInBlock() ? state.settings.getValues().getIdleTransactionTimeoutMillis() : 0;
    }

    @Override
    public void cancelStatement() {
        state.activeStatement.cancelRun();
    }

    @Override
    public void close() {
        state.activeStatement.deactivateRun();
        state.services.sessions().removeSession(state);
        state.transactions.rollbackTransaction();
        state.cursors.closeAllCursors();
        state.locks.releaseSessionLocks();
        state.namedStatements.removeAllStatements();
        state.settings.releaseHeap();
        boolean hadUnacknowledgedCommit = state.database.mayHaveCommitted();
        state.dropTemporarySchema();
        if (!hadUnacknowledgedCommit) {
            // The drop is no commit of the client, so it must not turn the error that ends the session into 40003.
            state.database.acknowledgeCommit();
        }
    }

    /**
     * Drivers send a statement after BEGIN or SAVEPOINT without waiting for the result. If those failed, the statement would commit
     * alone, or the driver would roll back to an earlier savepoint of the same name.
     */
    private static boolean isCancellable(Command.Utility command) {
        return switch (command) {
            case Command.Begin _,
                    Command.Savepoint _,
                    Command.ReleaseSavepoint _,
                    Command.RollbackToSavepoint _,
                    Command.Rollback _ -> false;
            default -> true;
        };
    }

    private void becomeIdle() {
        state.activeStatement.finishRequest();
        state.settings.reportChanges(settingReporter);
    }

    private <T> T runPhase(Supplier<T> work) {
        return state.activeStatement.runPhase(state.getStatementTimeoutMillis(), work);
    }

    private <T> T runPreparation(Supplier<T> work) {
        return state.activeStatement.prepareNextRun(state.getStatementTimeoutMillis(), work);
    }
}
