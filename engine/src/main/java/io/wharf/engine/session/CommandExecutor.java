package io.wharf.engine.session;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.engine.api.SqlSession.StatementResult;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.engine.statement.SharedStatement;
import io.wharf.engine.statement.StatementHandle;
import io.wharf.engine.transaction.Transaction;
import io.wharf.engine.write.CopyInput;
import io.wharf.engine.write.LockingStatement;
import io.wharf.engine.write.LoggedQuery;
import io.wharf.engine.write.WriteStatement;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryProfile;
import io.wharf.executor.explain.PlanText;
import io.wharf.sql.command.AccessEdit;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Plans;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.cache.ReadStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Executes the statements of one session that read or write its database. */
final class CommandExecutor {
    /** The SQLSTATE classes of bind errors that depend on the catalog: literals, dependents, schemas, and names and types. */
    private static final Set<String> CATALOG_ERROR_CLASSES = Set.of("22", "2B", "3F", "42");

    private final SessionState session;

    CommandExecutor(SessionState session) {
        this.session = session;
    }

    /** An error that DDL on another node may just have resolved is reported only after a head confirmation. */
    StatementHandle prepareStatement(SharedStatement statement, List<SqlType> parameterTypes) {
        if (statement.createsTemporaryRelation()) {
            session.enableTemporarySchema();
        }
        Transaction transaction = session.transactions.getTransaction();
        try {
            return bindStatement(statement, false, parameterTypes);
        } catch (WharfException e) {
            if (!transaction.canAdvanceSnapshot() || !dependsOnCatalog(e)) {
                throw e;
            }
        }
        return bindStatement(statement, true, parameterTypes);
    }

    static boolean dependsOnCatalog(WharfException bindError) {
        return CATALOG_ERROR_CLASSES.contains(bindError.getSqlState().getCode().substring(0, 2));
    }

    private StatementHandle bindStatement(
            SharedStatement statement, boolean confirmsHead, List<SqlType> parameterTypes) {
        SchemaCatalog catalog = session.transactions.getTransaction().peekCatalog(confirmsHead);
        DeclaredParameters declared = DeclaredParameters.resolveTypes(session, statement, parameterTypes, catalog);
        StatementHandle handle = session.bindInEnvironment(
                catalog,
                session.settings.getValues(),
                new SearchPathFilter(session.getAccess(), false),
                environment -> StatementHandle.prepareStatement(
                        declared.statement(),
                        session.services.statementCache(),
                        session.database.getDatabase().getId(),
                        environment,
                        declared.types(),
                        new PreparationCatalogs(session, catalog, confirmsHead)));
        if (handle.getLastPlan().getCommand() instanceof Command.Execute execute) {
            handle.adoptResultColumns(session.namedStatements.getStatement(execute.name()));
        }
        return handle;
    }

    StatementResult executeStatement(
            StatementHandle statement, List<@Nullable Object> parameters, boolean endsTransaction) {
        StatementRun run = new StatementRun(session, statement, parameters);
        session.activeStatement.activateRun(run);
        return run.measureWork(
                () -> run.getCancellation().runWithCancellableWaits(() -> executeRun(run, endsTransaction)));
    }

    private StatementResult executeRun(StatementRun run, boolean endsTransaction) {
        StatementHandle statement = run.getStatement();
        return switch (statement.getLastPlan().getCommand()) {
            case Command.Query _ -> Results.createCounted("SELECT", startQuery(run, endsTransaction));
            case Command.LockingQuery _ -> executeLockingQuery(run);
            case Command.CopyFrom copy
            when copy.bucket() != null -> new BucketCopy(session, run).loadFiles(endsTransaction);
            case Command.CopyTo _ -> executeCopyTo(run, endsTransaction);
            case Command.Explain explain -> executeExplain(run, explain);
            case Command.DeclareCursor _ -> declareCursor(run);
            case Command.Execute execute -> {
                StatementHandle target = (StatementHandle) session.namedStatements.getStatement(execute.name());
                statement.requireResultColumns(target.getResultColumns());
                yield executeStatement(
                        target, evaluateArguments(run, execute, target.getParameterTypes()), endsTransaction);
            }
            default -> executeWriteForResult(run, endsTransaction);
        };
    }

    private StatementResult executeWriteForResult(StatementRun run, boolean endsTransaction) {
        Transaction transaction = session.transactions.getTransaction();
        WriteStatement write =
                new ViewStatements(session, run).runAfterSources(() -> executeWrite(run, endsTransaction));
        session.activeStatement.stopTimeout();
        return Results.createForWrite(write, transaction.prefersWithheldResults());
    }

    private StatementResult executeLockingQuery(StatementRun run) {
        run.requireWritable("SELECT FOR UPDATE");
        NodeServices services = session.services;
        Transaction transaction = session.transactions.getTransaction();
        LockingStatement statement = new LockingStatement(
                run.getStatement().getLastPlan(),
                run,
                services.admission().createReservation(),
                services.spillDirectory());
        try {
            transaction.stageLocks(statement);
        } catch (RuntimeException e) {
            statement.close();
            throw e;
        }
        return Results.createForLockingQuery(
                statement,
                new QueryStream(
                        statement,
                        run,
                        session.activeStatement,
                        transaction,
                        services.sessionMemory().getResultAccount()));
    }

    private RowStream startQuery(StatementRun run, boolean endsTransaction) {
        Transaction transaction = session.transactions.getTransaction();
        DatabaseSnapshot snapshot = transaction.getStatementSnapshot(endsTransaction);
        BoundPlan plan = run.bindPlan(snapshot.getCatalog());
        transaction.recordReads(plan);
        RowStream rows = CancellationPoints.runCancellable(
                run.getCancellation()::throwIfCancelled,
                () -> plan.getQueries().getMainQuery().execute(run.createContext(snapshot, Map.of())));
        RowStream stream = new QueryStream(
                rows,
                run,
                session.activeStatement,
                transaction,
                session.services.sessionMemory().getResultAccount());
        if (!transaction.logsQuery(endsTransaction)) {
            return stream;
        }
        LoggedQuery query =
                new LoggedQuery(plan, run, snapshot, stream, session.services.executor(), session.services.admission());
        transaction.logQuery(query);
        return query;
    }

    private StatementResult declareCursor(StatementRun run) {
        SchemaCatalog catalog = session.transactions.getTransaction().peekCatalog(false);
        Command.DeclareCursor cursor =
                (Command.DeclareCursor) run.bindPlan(catalog).getCommand();
        if (!cursor.withHold()) {
            session.transactions.requireBlock("DECLARE CURSOR");
        }
        session.cursors.declareCursor(
                cursor.name(),
                cursor.query().columns(),
                cursor.withHold(),
                () -> session.services.sessionMemory().retainCursor(run.getStatement(), run.getParameters()),
                () -> startQuery(run, false));
        return Results.createEmpty("DECLARE CURSOR");
    }

    private List<@Nullable Object> evaluateArguments(StatementRun run, Command.Execute execute, List<SqlType> types) {
        List<SqlType> argumentTypes = execute.arguments().plan().getOutputTypes();
        if (argumentTypes.size() != types.size()) {
            throw new WharfException(
                            SqlState.SYNTAX_ERROR,
                            "wrong number of parameters for prepared statement \"%s\"".formatted(execute.name()))
                    .withDetail("Expected %d parameters but got %d.".formatted(types.size(), argumentTypes.size()));
        }
        if (!run.getStatement().getLastPlan().getBoundStatement().readTableIds().isEmpty()) {
            throw WharfException.createUnsupported("a subquery in an EXECUTE parameter");
        }
        List<@Nullable Object> arguments;
        try (PinnedSnapshot pin = session.database.acquireSnapshot(false)) {
            PreparedQuery query = run.getStatement().getLastPlan().getQueries().getMainQuery();
            RowStream rows = query.execute(run.createContext(pin.getState(), Map.of()));
            arguments =
                    RowBatch.concatenate(argumentTypes, rows.readAllBatches()).getRow(0);
        }
        for (int index = 0; index < types.size(); index++) {
            SqlType sourceType =
                    argumentTypes.get(index).equals(SqlType.TEXT) ? SqlType.UNKNOWN : argumentTypes.get(index);
            if (Casts.findCastContext(sourceType, types.get(index)).orElse(CastContext.EXPLICIT)
                    == CastContext.EXPLICIT) {
                throw new WharfException(
                        SqlState.DATATYPE_MISMATCH,
                        "parameter $%d of type %s cannot be coerced to the expected type %s"
                                .formatted(index + 1, sourceType, types.get(index)));
            }
            arguments.set(
                    index,
                    Casts.castValue(
                            arguments.get(index),
                            sourceType,
                            types.get(index),
                            CastContext.ASSIGNMENT,
                            run.getTimeZone()));
        }
        return arguments;
    }

    private StatementResult executeCopyTo(StatementRun run, boolean endsTransaction) {
        if (run.getStatement().getLastPlan().getCommand() instanceof Command.CopyTo export && export.bucket() != null) {
            return new BucketCopy(session, run)
                    .exportRows(export.bucket().url(), () -> startQuery(run, endsTransaction));
        }
        try (RowStream rows = startQuery(run, endsTransaction)) {
            Command.CopyTo copy =
                    (Command.CopyTo) run.getStatement().getLastPlan().getCommand();
            return Results.createEmpty(
                    "COPY " + session.client.sendCopy(copy.query().columns(), copy.options(), rows));
        }
    }

    private WriteStatement executeWrite(StatementRun run, boolean endsTransaction) {
        BoundPlan plan = run.getStatement().getLastPlan();
        run.requireWritable(getCommandName(plan.getCommand()));
        if (!session.transactions.isInBlock()) {
            session.database.admitWrite();
        }
        CommandQueries.listWrites(plan.getCommand()).forEach(session.getAccess()::separateGenerators);
        Transaction transaction = session.transactions.getTransaction();
        WriteReservation reservation = session.services.admission().createReservation();
        WriteStatement statement;
        try (CopyInput copyInput =
                plan.getCommand() instanceof Command.CopyFrom ? receiveCopy(run, reservation) : null) {
            statement = new WriteStatement(
                    plan, run, copyInput, reservation, session.services.executor(), session.services.writeSplitter());
            if (run.getStatement().createsTableUntilCommit()) {
                session.commitDrops.trackCreation(() -> transaction.stageStatement(statement, false));
            } else {
                transaction.stageStatement(statement, endsTransaction);
            }
        }
        if (plan.getCommand() instanceof AccessEdit edit) {
            new ClusterCommands(session).editOwnedObjects(edit);
        }
        if (endsTransaction) {
            session.transactions.commitTransaction();
        }
        statement.getOutcome().notices().forEach(session::sendNotice);
        return statement;
    }

    /**
     * Receives the first rows before the statement takes its snapshot, which is then as recent as possible. The owner parses them
     * without a head confirmation. If it was fenced and the columns have changed, the commit or the confirmation of an error shows that.
     */
    private CopyInput receiveCopy(StatementRun run, WriteReservation reservation) {
        boolean confirmsHead = !session.database.getDatabase().isLocallyOwned();
        Command.CopyFrom copy = bindCopy(run, confirmsHead);
        try {
            return new CopyInput(
                    copy.columns(),
                    session.client.receiveCopy(copy.insert().table().name(), copy.columns(), copy.options()),
                    reservation,
                    run.getCancellation());
        } catch (WharfException e) {
            if (!confirmsHead && e.getSqlState().isDataException()) {
                CopyInput.requireSameColumns(copy.columns(), bindCopy(run, true));
            }
            throw e;
        }
    }

    private Command.CopyFrom bindCopy(StatementRun run, boolean confirmsHead) {
        SchemaCatalog catalog = session.transactions.getTransaction().peekCatalog(confirmsHead);
        try {
            return (Command.CopyFrom) run.bindPlan(catalog).getCommand();
        } catch (WharfException e) {
            if (confirmsHead || !dependsOnCatalog(e)) {
                throw e;
            }
            return bindCopy(run, true);
        }
    }

    private StatementResult executeExplain(StatementRun run, Command.Explain explain) {
        Transaction transaction = session.transactions.getTransaction();
        transaction.disableCatchUp("ran EXPLAIN");
        DatabaseSnapshot snapshot = transaction.getStatementSnapshot(false);
        BoundPlan plan = run.bindPlan(snapshot.getCatalog());
        List<String> lines = new ArrayList<>();
        Write write = CommandQueries.findWrite(plan.getCommand());
        if (write != null) {
            lines.add("%s on %s".formatted(write.kind(), write.table().name()));
            session.services
                    .writeSplitter()
                    .splitWrite(write, run.createContext(snapshot, Map.of()))
                    .ifPresent(split -> lines.add(split.getDescription()));
        }

        PreparedQuery query = plan.getQueries().getMainQuery();
        ExecutionContext context = run.createContext(snapshot, Map.of());
        long startNanos = System.nanoTime();
        long rowCount = 0;
        ReadStatistics reads = new ReadStatistics();
        // The query of a write runs once for its profile and again for the write, which must not repeat a volatile
        // call.
        if (explain.analyze() && (write == null || !Plans.isVolatile(write.changes()))) {
            transaction.recordReads(plan);
            QueryProfile profile = reads.measureReads(() -> query.profileRun(context));
            lines.addAll(profile.lines());
            rowCount = profile.rowCount();
        } else {
            lines.addAll(query.explainPlan(context));
        }
        boolean showsDetails = !plan.getBoundStatement().uses().hidesRows()
                && run.canReadViewSources(plan.getBoundStatement(), snapshot.getCatalog());
        if (!showsDetails) {
            // The counts, and even the choice of the executor, depend on the rows that a view or a policy hides.
            lines.subList(write == null ? 0 : 1, lines.size()).clear();
            lines.addAll(PlanText.describePlan(
                    "Logical plan; details need SELECT on the tables of its views",
                    Objects.requireNonNull(CommandQueries.findMainPlan(plan.getCommand())),
                    _ -> ""));
        }
        if (explain.analyze()) {
            if (write != null) {
                startNanos = System.nanoTime();
                rowCount = reads.measureReads(
                        () -> executeWrite(run, false).reportOutcome().rowCount());
            }
            if (showsDetails && reads.getReadBytes() > 0) {
                lines.add(String.format(
                        Locale.ROOT,
                        "Block Cache: %d bytes read, %d bytes fetched in %d requests, hit rate %.1f%%",
                        reads.getReadBytes(),
                        reads.getFetchedBytes(),
                        reads.getRequestCount(),
                        100 * reads.computeHitRate()));
            }
            lines.add("Rows: " + rowCount);
            lines.add(String.format(Locale.ROOT, "Execution Time: %.3f ms", (System.nanoTime() - startNanos) / 1e6));
        }

        if (explain.asJson()) {
            return Results.createBuffered(
                    "EXPLAIN",
                    List.of(RowBatch.of(List.of(SqlType.JSON), List.of(List.of(PlanJson.formatLines(lines))))));
        }
        return Results.createText("EXPLAIN", 1, lines.stream().map(List::of).toList());
    }

    private static String getCommandName(Command command) {
        return switch (command) {
            case Write write -> write.kind().name();
            case Command.CompoundWrite _ -> "a write in WITH";
            case Command.ChangeSchema change -> change.commandTag();
            case Command.Explain explain -> getCommandName(explain.command());
            case Command.CloneTable clone -> clone.change().commandTag();
            case Command.RewriteTable rewrite -> rewrite.change().commandTag();
            case AccessEdit edit -> edit.getCommandTag();
            case Command.CopyFrom _ -> "COPY FROM";
            default -> "CREATE TABLE AS";
        };
    }
}
