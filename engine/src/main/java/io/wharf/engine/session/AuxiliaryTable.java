package io.wharf.engine.session;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.transaction.Transaction;
import io.wharf.engine.write.CopyInput;
import io.wharf.engine.write.WriteStatement;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.ResultColumn;
import io.wharf.sql.system.SystemCatalog;
import io.wharf.table.DatabaseSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An ordinary table that a statement creates, reads and writes besides its target, with its privileges and in its transaction. */
final class AuxiliaryTable {
    private static final int BATCH_ROW_COUNT = 4096;

    private final SessionState session;
    private final StatementRun parentRun;
    private final Transaction transaction;
    private final String name;
    private final String unqualifiedName;
    private final List<String> columnDefinitions;
    private final StatementRun.@Nullable OwnerSelector ownerSelector;

    /** Creates the table unless it exists. Throws unless it has the columns and the primary key of {@code columnsSql}, and the user may insert. {@code ownerSelector} gets every plan on the table. */
    AuxiliaryTable(
            SessionState session,
            StatementRun parentRun,
            List<String> nameParts,
            String columnsSql,
            StatementRun.@Nullable OwnerSelector ownerSelector) {
        this.ownerSelector = ownerSelector;
        this.session = session;
        this.parentRun = parentRun;
        transaction = session.transactions.getTransaction();
        List<String> parts = new ArrayList<>(nameParts);
        if (parts.size() == 2 && session.isOwnTemporarySchema(parts.getFirst())) {
            parts.set(0, SystemCatalog.TEMPORARY_SCHEMA_ALIAS);
        }
        name = parts.stream().map(DuckDbTypes::quoteIdentifier).collect(Collectors.joining("."));
        unqualifiedName = parts.getLast();
        columnDefinitions = Splitter.on(", ").splitToList(columnsSql);
        try {
            var _ = prepareInsert();
        } catch (WharfException error) {
            if (error.getSqlState() != SqlState.UNDEFINED_TABLE) {
                throw error;
            }
            stageWrite(
                    prepareRun("CREATE TABLE IF NOT EXISTS %s (%s)".formatted(name, columnsSql), List.of()),
                    null,
                    session.services.admission().createReservation());
        }
    }

    boolean isOwnDuplicateKey(WharfException error) {
        WharfException.Subject subject = error.getSubject();
        return error.getSqlState() == SqlState.UNIQUE_VIOLATION
                && subject != null
                && subject.tableName().equals(unqualifiedName);
    }

    String getName() {
        return name;
    }

    /** {@code conditionSql} has the one parameter {@code parameter}. */
    void readRows(
            String selectListSql, String conditionSql, String parameter, Consumer<List<@Nullable Object>> consumer) {
        StatementRun run = prepareRun(
                "SELECT %s FROM %s WHERE %s".formatted(selectListSql, name, conditionSql), List.of(parameter));
        DatabaseSnapshot snapshot = transaction.getStatementSnapshot(false);
        BoundPlan plan = run.bindPlan(snapshot.getCatalog());
        transaction.recordReads(plan);
        try (RowStream rows = plan.getQueries().getMainQuery().execute(run.createContext(snapshot, Map.of()))) {
            for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow).forEach(consumer);
            }
        }
    }

    <T> void insertRows(List<T> items, Function<T, List<@Nullable Object>> createRow) {
        if (items.isEmpty()) {
            return;
        }
        StatementRun run = prepareInsert();
        Command.CopyFrom copy =
                (Command.CopyFrom) run.getStatement().getLastPlan().getCommand();
        session.getAccess().separateGenerators(copy.insert());
        List<SqlType> types = copy.columns().stream().map(ResultColumn::type).toList();
        Iterator<List<T>> batches = Lists.partition(items, BATCH_ROW_COUNT).iterator();
        WriteReservation reservation = session.services.admission().createReservation();
        try (CopyInput input = new CopyInput(
                copy.columns(),
                () -> batches.hasNext()
                        ? RowBatch.of(
                                types, batches.next().stream().map(createRow).toList())
                        : null,
                reservation,
                run.getCancellation())) {
            stageWrite(run, input, reservation);
        }
    }

    private StatementRun prepareInsert() {
        List<List<String>> columns =
                columnDefinitions.stream().map(Splitter.on(' ')::splitToList).toList();
        StatementRun run = prepareRun(
                "COPY %s (%s) FROM STDIN"
                        .formatted(name, columns.stream().map(List::getFirst).collect(Collectors.joining(", "))),
                List.of());
        Command.CopyFrom copy =
                (Command.CopyFrom) run.bindPlan(transaction.peekCatalog(false)).getCommand();
        TableDefinition table = copy.insert().table();
        List<String> expectedKey = columns.stream()
                .filter(words -> words.contains("PRIMARY"))
                .map(List::getFirst)
                .toList();
        List<SqlType> expectedTypes = columns.stream()
                .map(words -> SqlType.of(TypeKind.valueOf(words.get(1).toUpperCase(Locale.ROOT))))
                .toList();
        if (!copy.columns().stream().map(ResultColumn::type).toList().equals(expectedTypes)
                || !(expectedKey.isEmpty()
                        || table.primaryKey().stream()
                                .map(index -> table.columns().get(index).name())
                                .toList()
                                .equals(expectedKey))) {
            throw new WharfException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "table %s must have the columns (%s)".formatted(name, String.join(", ", columnDefinitions)));
        }
        return run;
    }

    private StatementRun prepareRun(String sql, List<String> parameters) {
        StatementRun run = parentRun.createBatchRun(
                new CommandExecutor(session)
                        .prepareStatement(
                                session.parseStatements(sql).getFirst(),
                                Collections.nCopies(parameters.size(), SqlType.TEXT)),
                new ArrayList<@Nullable Object>(parameters));
        if (ownerSelector != null) {
            run.setOwnerSelector(ownerSelector);
        }
        return run;
    }

    private void stageWrite(StatementRun run, @Nullable CopyInput input, WriteReservation reservation) {
        try {
            run.requireWritable("COPY FROM");
        } catch (WharfException error) {
            reservation.releaseAll();
            throw error;
        }
        transaction.stageStatement(
                new WriteStatement(
                        run.getStatement().getLastPlan(),
                        run,
                        input,
                        reservation,
                        session.services.executor(),
                        session.services.writeSplitter()),
                false);
    }
}
