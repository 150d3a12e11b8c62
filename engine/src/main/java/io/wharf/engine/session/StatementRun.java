package io.wharf.engine.session;

import com.google.common.base.Suppliers;
import io.wharf.commit.TransactionOutcome;
import io.wharf.common.Cancellation;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SessionContext;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.settings.SettingValues;
import io.wharf.engine.settings.Settings;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.statement.StatementHandle;
import io.wharf.engine.transaction.TransactionManager;
import io.wharf.engine.write.StatementScope;
import io.wharf.executor.ExecutionContext;
import io.wharf.sql.system.SystemRows;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.DatabaseSnapshot;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One execution of a prepared statement, with the settings and the time at which it started. */
final class StatementRun implements StatementScope, SessionContext {
    private static final int MAX_DISPLAY_LENGTH = 1024;

    private final SessionState session;
    private final StatementHandle statement;
    private final List<@Nullable Object> parameters;
    private final SettingValues settingValues;
    private final long transactionStartMicros;
    private final long statementStartMicros = TransactionManager.readClockMicros();
    private final Cancellation cancellation = new Cancellation();
    private volatile long changedRowCount;
    private boolean recorded;
    private @Nullable SchemaCatalog lastCatalog;

    StatementRun(SessionState session, StatementHandle statement, List<@Nullable Object> parameters) {
        this.session = session;
        this.statement = statement;
        this.parameters = parameters;
        this.settingValues = session.settings.getValues();
        this.transactionStartMicros = Math.min(
                statementStartMicros, session.transactions.getTransaction().getStartMicros());
    }

    StatementHandle getStatement() {
        return statement;
    }

    /** Returns the start of the statement's text. */
    String getDisplayText() {
        String text = statement.getText();
        return text.substring(0, Math.min(text.length(), MAX_DISPLAY_LENGTH));
    }

    /** Adds the run to the node's history. A portal or cursor that is read in parts is recorded after the first. */
    void recordHistory(boolean failed) {
        if (!recorded) {
            recorded = true;
            session.services
                    .history()
                    .addEntry(new StatementHistory.Entry(
                            session.processId,
                            getDatabaseName(),
                            session.userName,
                            statementStartMicros,
                            TransactionManager.readClockMicros() - statementStartMicros,
                            changedRowCount,
                            failed,
                            getDisplayText()));
        }
    }

    SettingValues getSettingValues() {
        return settingValues;
    }

    long getChangedRowCount() {
        return changedRowCount;
    }

    @Override
    public BoundPlan bindPlan(SchemaCatalog catalog) {
        BoundPlan plan = statement.refreshPlan(session.createEnvironment(catalog, settingValues));
        session.access.checkStatement(plan.getBoundStatement(), catalog);
        return plan;
    }

    @Override
    public ExecutionContext createContext(DatabaseSnapshot snapshot, Map<String, List<RowBatch>> inputs) {
        lastCatalog = snapshot.getCatalog();
        Supplier<SystemRows> systemRows = Suppliers.memoize(() -> createSystemRows(snapshot));
        Function<String, List<RowBatch>> readInput = name -> Objects.requireNonNullElseGet(
                inputs.get(name), () -> List.of(systemRows.get().readRelation(name)));
        return new ExecutionContext(snapshot, parameters, readInput, this, cancellation);
    }

    private SystemRows createSystemRows(DatabaseSnapshot snapshot) {
        List<String> searchPath =
                session.createEnvironment(snapshot.getCatalog(), settingValues).searchPath();
        return new SystemRows(snapshot.getCatalog(), searchPath, new SessionInformation(session, snapshot));
    }

    @Override
    public Cancellation getCancellation() {
        return cancellation;
    }

    @Override
    public void reportProgress(long rowCount) {
        changedRowCount = rowCount;
    }

    @Override
    public ZoneId getTimeZone() {
        return settingValues.getTimeZone();
    }

    @Override
    public long getTransactionStartMicros() {
        return transactionStartMicros;
    }

    @Override
    public long getStatementStartMicros() {
        return statementStartMicros;
    }

    @Override
    public String getUserName() {
        return session.userName;
    }

    @Override
    public String getDatabaseName() {
        return session.getDatabaseName();
    }

    @Override
    public int getProcessId() {
        return session.processId;
    }

    @Override
    public List<String> getSearchPath() {
        Set<String> schemaNames = Objects.requireNonNull(lastCatalog).getSchemaNames();
        return settingValues.getSearchPath().stream()
                .filter(name ->
                        schemaNames.contains(name) || name.equals("pg_catalog") || name.equals("information_schema"))
                .toList();
    }

    @Override
    public @Nullable String findSetting(String name) {
        return session.findSetting(name);
    }

    @Override
    public synchronized boolean cancelBackend(int processId, boolean disconnect) {
        return session.services.sessions().cancelStatement(processId, disconnect, session.access.getPrincipal());
    }

    @Override
    public long takeCounterNumber(long counterId) {
        try {
            return session.database.getDatabase().takeCounterNumber(counterId);
        } catch (StoreUnavailableException e) {
            throw StorageErrors.translateError(e);
        }
    }

    @Override
    public String findTransactionStatus(String transactionId) {
        TransactionOutcome outcome = session.database.getDatabase().findOutcome(transactionId);
        return outcome.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    @Override
    public synchronized void changeSetting(String name, String value, boolean transactionLocal) {
        session.changeSetting(Settings.getSetting(name), value, transactionLocal);
    }
}
