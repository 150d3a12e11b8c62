package io.wharf.engine.session;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import io.wharf.commit.Database;
import io.wharf.commit.TransactionOutcome;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.Generator;
import io.wharf.data.LockRequest;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.SequenceUse;
import io.wharf.data.SessionContext;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.access.Principal;
import io.wharf.engine.access.RedactedErrors;
import io.wharf.engine.access.Securable;
import io.wharf.engine.access.SessionAccess;
import io.wharf.engine.settings.SettingValues;
import io.wharf.engine.settings.Settings;
import io.wharf.engine.transaction.Transaction;
import io.wharf.engine.transaction.TransactionManager;
import io.wharf.executor.ExecutionContext;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.ListedValues;
import io.wharf.sql.binder.SequenceBinder;
import io.wharf.sql.binder.ViewTexts;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.SequenceReferences;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.system.RelationIndex;
import io.wharf.sql.system.SystemRows;
import io.wharf.sql.system.UserObjectNames;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.DatabaseSnapshot;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What expressions see of the session: the parameters, the settings and the time at which one statement started. */
final class StatementContext implements SessionContext {
    /** Later statements change these relations, so each run of a statement gets the rows of the first. */
    private static final Set<String> SESSION_RELATION_NAMES = Set.of("pg_catalog.pg_settings", "pg_catalog.pg_cursors");

    private record SequenceCall(String reference, SequenceUse use, SchemaCatalog catalog) {}

    private final Map<SequenceCall, Generator> generatorsByCall = new HashMap<>(0);
    private final SessionAccess access;
    private final Map<String, RowBatch> sessionRelations = new ConcurrentHashMap<>();
    private final SessionState session;
    private final Transaction transaction;
    private final List<@Nullable Object> parameters;
    private final SettingValues settingValues;
    private final long transactionStartMicros;
    private final long statementStartMicros;
    /** Null unless the expressions are those of a role that must not change the session. */
    private final @Nullable IsolatedSession isolation;

    private final CurrentValues.StatementValues currentValues;

    private final Cancellation cancellation;
    private @Nullable SchemaCatalog lastCatalog;
    private volatile List<String> boundSearchPath;
    private volatile List<ColumnDefinition> listedColumns = List.of();
    private volatile boolean settingsFrozen;
    private volatile boolean isQuery;
    /** Whether later statements may run before this one has produced all its rows. Its volatile calls never run again. */
    private volatile boolean streamsRows;
    /** A statement on tables may run again, and may evaluate a call for rows that it does not return. */
    private volatile boolean mayCallLockFunctions;

    private volatile BooleanSupplier canReadViewSources = () -> true;
    private volatile boolean hasRowSecurity;

    StatementContext(SessionState session, List<@Nullable Object> parameters, Cancellation cancellation) {
        this(session, parameters, cancellation, null);
    }

    /** {@code batchContext} is that of the batch to which this execution belongs, if any. */
    StatementContext(
            SessionState session,
            List<@Nullable Object> parameters,
            Cancellation cancellation,
            @Nullable StatementContext batchContext) {
        this.cancellation = cancellation;
        this.session = session;
        this.access = session.getAccess();
        this.parameters = parameters;
        this.settingValues = session.settings.getValues();
        this.boundSearchPath = settingValues.getSearchPath();
        this.transaction = session.transactions.getTransaction();
        this.statementStartMicros = TransactionManager.readClockMicros();
        this.transactionStartMicros = Math.min(statementStartMicros, transaction.getStartMicros());
        this.isolation = session.client.isolatesExpressions() ? new IsolatedSession(settingValues) : null;
        this.currentValues = batchContext != null
                ? batchContext.currentValues
                : (isolation == null ? session.currentValues : isolation.currentValues)
                        .startStatement(transaction.mayRerunStatements());
    }

    private StatementContext(StatementContext caller, SessionAccess owner, SchemaCatalog catalog) {
        Principal principal = owner.getPrincipal();
        this.cancellation = caller.cancellation;
        this.session = caller.session;
        this.access = owner;
        this.parameters = caller.parameters;
        SettingValues ownerValues = caller.settingValues.withRole(principal.getRoleName(), principal.isSuperuser());
        // The session of a cycle can be a superuser's, whose name must select no rows in a policy.
        this.settingValues = session.client.findRefreshCycle() == null
                ? ownerValues
                : ownerValues.withValue(Settings.SESSION_AUTHORIZATION, principal.getRoleName());
        this.boundSearchPath = new SearchPathFilter(owner, false)
                .bindWithPath(settingValues.getSearchPath(), catalog, Function.identity());
        this.transaction = caller.transaction;
        this.statementStartMicros = caller.statementStartMicros;
        this.transactionStartMicros = caller.transactionStartMicros;
        this.isolation = new IsolatedSession(settingValues);
        this.currentValues = isolation.currentValues.startStatement(false);
        this.settingsFrozen = caller.settingsFrozen;
        this.canReadViewSources = () -> caller.canReadViewSources.getAsBoolean();
    }

    /** Returns the context for the stored expressions of {@code relation}, which have the rights of its owner and cannot change the session. */
    StatementContext createOwnerContext(RelationDefinition relation, SchemaCatalog catalog) {
        return new StatementContext(this, access.createOwnerAccess(relation, catalog), catalog);
    }

    SettingValues getSettingValues() {
        return settingValues;
    }

    void setBoundSearchPath(List<String> searchPath) {
        boundSearchPath = searchPath;
    }

    void setBoundStatement(BoundStatement statement) {
        isQuery = statement.command() instanceof Command.Query;
        streamsRows = isQuery || statement.command() instanceof Command.DeclareCursor;
        hasRowSecurity = statement.uses().hidesRows();
        mayCallLockFunctions = isQuery && statement.readTableIds().isEmpty();
    }

    void setListedColumns(List<ColumnDefinition> columns) {
        listedColumns = columns;
    }

    void setViewSourceCheck(BooleanSupplier check) {
        canReadViewSources = check;
    }

    /** Returns whether a view or a policy of the statement may hide rows that the user cannot read directly. */
    boolean hasHiddenRows() {
        return hasRowSecurity || !canReadViewSources.getAsBoolean();
    }

    /** Returns {@code error} of a running query, without its values if they may be of a row that a view hides from the user. */
    WharfException redactError(WharfException error) {
        if (error.getRetryAfter().isPositive() && hasHiddenRows()) {
            // The definition of a projection could quote the view or policy.
            return error.copyRefusal("");
        }
        return RedactedErrors.mayShowValue(error) && !canReadViewSources.getAsBoolean()
                ? RedactedErrors.removeValues(error)
                : error;
    }

    /** Hides from a later run what was set after the statement started. */
    void freezeSettings() {
        settingsFrozen = true;
    }

    List<@Nullable Object> getParameters() {
        return parameters;
    }

    Cancellation getCancellation() {
        return cancellation;
    }

    ExecutionContext createContext(DatabaseSnapshot snapshot, Map<String, List<RowBatch>> inputs) {
        lastCatalog = snapshot.getCatalog();
        Supplier<SystemRows> systemRows = Suppliers.memoize(() -> createSystemRows(snapshot));
        Function<String, List<RowBatch>> readInput = name -> name.equals(Plan.InputRelation.LISTED_ROWS_NAME)
                ? List.of(decodeListedRows())
                : Objects.requireNonNullElseGet(
                        inputs.get(name),
                        () -> List.of(
                                SESSION_RELATION_NAMES.contains(name)
                                        ? sessionRelations.computeIfAbsent(name, systemRows.get()::readRelation)
                                        : systemRows.get().readRelation(name)));
        return new ExecutionContext(snapshot, parameters, readInput, this, cancellation);
    }

    private RowBatch decodeListedRows() {
        return Objects.requireNonNull(ListedValues.findAmong(parameters)).decodeRows(listedColumns, getTimeZone());
    }

    private SystemRows createSystemRows(DatabaseSnapshot snapshot) {
        // These rows replace those of the statement's earlier runs.
        session.activeStatement.getCatalogMemory().releaseBytes();
        return new SystemRows(
                session.getVisibleCatalog(snapshot.getCatalog()),
                boundSearchPath,
                new SessionInformation(session, access, isolation, snapshot, transaction),
                session.activeStatement.getCatalogMemory());
    }

    CurrentValues.StatementValues getCurrentValues() {
        if (streamsRows) {
            currentValues.moveToEnd();
        }
        return currentValues;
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
        return settingValues.getCurrentUserName();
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
                .filter(boundSearchPath::contains)
                .filter(name ->
                        schemaNames.contains(name) || name.equals("pg_catalog") || name.equals("information_schema"))
                .toList();
    }

    @Override
    public @Nullable String findSetting(String name) {
        if (isolation != null) {
            return isolation.findSetting(session, name);
        }
        String frozenValue = settingsFrozen ? settingValues.findValue(name.toLowerCase(Locale.ROOT)) : null;
        return frozenValue != null || (settingsFrozen && name.contains(".")) ? frozenValue : session.findSetting(name);
    }

    @Override
    public synchronized long computeDatabaseSizeBytes(String databaseName) {
        Database database = session.services.commitService().openDatabase(databaseName);
        if (!access.getPrincipal()
                .hasPrivilege(Securable.createForDatabase(database.getId(), databaseName), Privilege.CONNECT)) {
            throw new WharfException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for database " + databaseName);
        }
        try (var pinned = database.acquireSnapshot(0, true)) {
            var snapshot = pinned.getState();
            return snapshot.getCatalog().getRelations().stream()
                    .filter(TableDefinition.class::isInstance)
                    .mapToLong(table -> SessionInformation.computeSizeBytes(snapshot, table.id()))
                    .sum();
        }
    }

    @Override
    public synchronized boolean cancelBackend(int processId, boolean disconnect) {
        return session.services.canceller().cancelAsUser(processId, disconnect, access.getPrincipal());
    }

    @Override
    public long takeNextValue(Generator generator) {
        getCurrentValues().checkNextValue(generator);
        try {
            long value = session.database.getDatabase().getGenerators().takeValue(generator);
            getCurrentValues().recordNextValue(generator, value);
            return value;
        } catch (StoreUnavailableException e) {
            throw StorageErrors.translateError(e);
        }
    }

    @Override
    public synchronized Generator resolveSequence(String reference, SequenceUse use) {
        return generatorsByCall.computeIfAbsent(
                new SequenceCall(reference, use, Objects.requireNonNull(lastCatalog)), this::authorizeCall);
    }

    private Generator authorizeCall(SequenceCall call) {
        // A counter that another node has just replaced by RESTART must not be used. Only a write detects that at its
        // commit.
        SchemaCatalog catalog = (call.use == SequenceUse.SET || (isQuery && call.use == SequenceUse.ADVANCE))
                        && !transaction.hasChanges()
                ? session.database.getCatalog(true)
                : call.catalog;
        SequenceDefinition sequence;
        try {
            sequence = SequenceBinder.resolveReference(call.reference, createEnvironment(catalog));
        } catch (WharfException e) {
            if (transaction.hasChanges()) {
                throw e;
            }
            catalog = session.database.getCatalog(true);
            sequence = SequenceBinder.resolveReference(call.reference, createEnvironment(catalog));
        }
        boolean isNamed = call.use == SequenceUse.SCAN
                || (SequenceReferences.findId(call.reference) == null && Longs.tryParse(call.reference) == null);
        access.checkSequenceUse(sequence, call.use, isNamed, catalog, transaction);
        if ((call.use == SequenceUse.ADVANCE || call.use == SequenceUse.SET)
                && !settingsFrozen
                && !session.isOwnTemporarySchema(sequence.schemaName())) {
            session.transactions.requireWritable(call.use == SequenceUse.SET ? "setval()" : "nextval()");
        }
        if (call.use == SequenceUse.INSPECT && isQuery && !transaction.hasChanges()) {
            // currval follows the counter that an earlier nextval has found.
            sequence = RelationIndex.of(session.database.getCatalog(false))
                    .findSequence(sequence.id())
                    .orElse(sequence);
        }
        return sequence.createGenerator();
    }

    private BindEnvironment createEnvironment(SchemaCatalog catalog) {
        return new BindEnvironment(
                session.getVisibleCatalog(catalog), getDatabaseName(), boundSearchPath, getTimeZone());
    }

    @Override
    public Generator.State readGeneratorState(Generator generator) {
        try {
            return session.database.getDatabase().getGenerators().readState(generator);
        } catch (StoreUnavailableException e) {
            throw StorageErrors.translateError(e);
        }
    }

    @Override
    public synchronized void setGeneratorState(Generator generator, Generator.State state) {
        session.database.getDatabase().getGenerators().setState(generator, state);
        getCurrentValues().recordSetValue(generator, state);
    }

    @Override
    public synchronized long getCurrentValue(@Nullable Generator generator) {
        // Another run of an earlier insert could generate other values than the one that is returned.
        String reason = "called currval or lastval";
        if (settingsFrozen && !streamsRows) {
            // A catch-up has reached a call that the first run skipped.
            throw CurrentValues.createConflict(reason);
        }
        transaction.disableCatchUp(reason);
        return getCurrentValues().getValue(generator);
    }

    @Override
    public @Nullable String findViewText(long oid) {
        BindEnvironment environment = createEnvironment(Objects.requireNonNull(lastCatalog));
        return RelationIndex.of(environment.catalog())
                                .findByOid(oid)
                                .map(RelationDefinition::describeAsView)
                                .orElse(null)
                        instanceof ViewDefinition view
                ? createObjectNames().expandReferences(ViewTexts.formatQuery(view, environment))
                : null;
    }

    @Override
    public Optional<String> findTypeName(long oid) {
        return createObjectNames().findTypeName(oid);
    }

    @Override
    public Optional<Long> findTypeOid(String typeName) {
        return createObjectNames().findTypeOid(typeName);
    }

    private UserObjectNames createObjectNames() {
        return new UserObjectNames(session.getVisibleCatalog(Objects.requireNonNull(lastCatalog)), boundSearchPath);
    }

    @Override
    public String findTransactionStatus(String transactionId) {
        TransactionOutcome outcome = session.database.getDatabase().findOutcome(transactionId);
        return outcome.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    @Override
    public synchronized void changeSetting(String name, @Nullable String value, boolean transactionLocal) {
        if (isolation == null) {
            session.changeSetting(Settings.getSetting(name), value, transactionLocal);
        } else {
            isolation.changeSetting(Settings.getSetting(name), value);
        }
    }

    @Override
    public boolean acquireLock(LockRequest request, boolean untilTransactionEnd, boolean waits) {
        return callLockFunction(locks -> locks.acquireLock(request, untilTransactionEnd, waits));
    }

    @Override
    public boolean releaseLock(@Nullable LockRequest request) {
        return callLockFunction(locks -> locks.releaseLock(request));
    }

    @Override
    public String exportSnapshot() {
        return callLockFunction(LockCommands::exportSnapshot);
    }

    private synchronized <T> T callLockFunction(Function<LockCommands, T> function) {
        if (!mayCallLockFunctions || isolation != null) {
            throw WharfException.createUnsupported(
                            "an advisory lock function or pg_export_snapshot in a write, a cursor or a query on tables")
                    .withHint("Call it in a SELECT of its own.");
        }
        cancellation.throwIfCancelled();
        try {
            return cancellation.runWithCancellableWaits(() -> function.apply(new LockCommands(session)));
        } catch (StoreUnavailableException e) {
            throw StorageErrors.translateError(e);
        }
    }
}
