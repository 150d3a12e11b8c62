package io.wharf.sql.binder;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.StreamOptions;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeWidening;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.command.ChangeAccess;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.PastTable;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.system.SystemCatalog;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Binds the changes of tables that one statement reads, from a CHANGES clause or a position. The removed and the added rows are scans of
 * derived tables, so no executor knows about changes. See journal/streams.md.
 */
final class TableChanges {
    /** Plans with the columns of a table. Each call of a supplier yields a new scan, of the rows that the reader may see. */
    record SignedRows(Supplier<Plan> removedRows, Supplier<Plan> addedRows) {}

    private final BindContext context;
    private final SchemaHistory history;
    private final BindEnvironment ownEnvironment;
    private final Set<ChangeAccess.Scan> scans = new LinkedHashSet<>(0);
    private final Set<ChangeAccess.Move> moves = new LinkedHashSet<>(0);

    TableChanges(BindContext context, BindEnvironment ownEnvironment, SchemaHistory history) {
        this.context = context;
        this.ownEnvironment = ownEnvironment;
        this.history = history;
    }

    void addMove(ChangeAccess.Move move) {
        moves.add(move);
    }

    /** {@code command} is the whole statement. A write consumes the changes that it reads from positions. */
    ChangeAccess describeAccess(Command command) {
        Command executed = command instanceof Command.Explain explain ? explain.command() : command;
        if (executed instanceof Write
                || executed instanceof Command.CompoundWrite
                || (executed instanceof Command.CreateTableAs create && create.insert() != null)) {
            scans.stream()
                    .filter(scan -> scan.holderId() != ChangeAccess.NO_HOLDER)
                    .forEach(scan -> addMove(new ChangeAccess.Move(
                            scan.holderId(), scan.tableId(), ChangeAccess.Target.END_OF_CHANGES)));
        }
        return scans.isEmpty() && moves.isEmpty()
                ? ChangeAccess.NONE
                : new ChangeAccess(List.copyOf(scans), List.copyOf(moves));
    }

    /** Returns the table, partition or materialized view {@code name}, and records that the statement reads it. */
    TableDefinition resolveTable(QualifiedName name) {
        RelationDefinition relation = context.getRelations().resolveScanned(name);
        Partitions.rejectOnly(name, relation);
        if (!(relation instanceof TableDefinition table)
                || SystemCatalog.isSystemSchema(relation.schemaName())
                || SystemCatalog.isTemporarySchema(relation.schemaName())) {
            throw context.createError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the changes of a view, system table or temporary table are not supported",
                    name.offset());
        }
        return table;
    }

    BoundQuery bindClause(TableSyntax.ChangedTable clause) {
        rejectStoredText("CHANGES");
        PastTables pastTables = context.getPastTables();
        SchemaHistory.PastCatalog start = pastTables.openPoint(clause.start());
        TableDefinition table;
        SchemaHistory.PastCatalog end;
        if (clause.end() == null) {
            table = resolveTable(clause.start().name());
            context.getScannedTableIds().add(getStorageId(table));
            // A time can select a version that this node's snapshot does not include yet.
            SchemaHistory.PastCatalog snapshot = history.openSnapshotVersion();
            end = snapshot.version() < start.version() ? start : snapshot;
        } else {
            PastTable past = pastTables.resolveTable(clause.end());
            table = past.definition();
            end = new SchemaHistory.PastCatalog(past.version(), past.catalog());
            if (table.isPartition()) {
                throw WharfException.createUnsupported("CHANGES with END on a partition")
                        .withHint("Name its partitioned table.");
            }
            // A parameter has version 0 while the statement is described.
            if (end.version() < start.version() && end.version() > 0) {
                throw new WharfException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "the END of CHANGES is version %d, which precedes its start, version %d"
                                .formatted(end.version(), start.version()));
            }
        }
        findTable(start, table).ifPresent(earlier -> pastTables.addTable(earlier, start));
        return bindRows(
                ChangeAccess.NO_HOLDER, table, new SchemaHistory.ChangeBounds(start, end), clause.isAppendOnly());
    }

    BoundQuery bindStream(ViewDefinition stream) {
        rejectStoredText("a stream");
        TableDefinition table = (TableDefinition) ownEnvironment
                .catalog()
                .findRelation(stream.dependencyIds().getFirst())
                .orElseThrow();
        context.getRelations().recordScan(table);
        return bindRows(
                stream.id(),
                table,
                history.openPosition(stream, getStorageId(table)),
                Objects.requireNonNull(stream.stream()).isAppendOnly());
    }

    private void rejectStoredText(String featureName) {
        if (context.isInStoredText()
                || context.isInFunction()
                || context.getZonedLiterals().isRecording()) {
            throw WharfException.createUnsupported(featureName + " in a view, function or policy");
        }
        if (!context.getEnvironment().databaseName().equals(ownEnvironment.databaseName())) {
            throw WharfException.createUnsupported(featureName + " of another database");
        }
    }

    long getStorageId(TableDefinition table) {
        return ownEnvironment.catalog().getStorageTable(table).id();
    }

    /** Returns {@code table} at {@code version}. A later partition is represented by the table that stores its rows. */
    Optional<TableDefinition> findTable(SchemaHistory.@Nullable PastCatalog version, TableDefinition table) {
        return Optional.ofNullable(version)
                .flatMap(past -> past.catalog()
                        .findRelation(table.id())
                        .or(() -> past.catalog().findRelation(getStorageId(table))))
                .map(TableDefinition.class::cast);
    }

    /** An update is a removed and an added row with the same primary key. */
    private BoundQuery bindRows(
            long holderId, TableDefinition table, SchemaHistory.ChangeBounds bounds, boolean isAppendOnly) {
        List<Integer> key = ownEnvironment.catalog().getStorageTable(table).primaryKey();
        SignedRows rows = bindSignedRows(holderId, table, bounds, !isAppendOnly || !key.isEmpty());
        Plan added = rows.addedRows.get();
        Expression replacesRow = testKey(key, added, rows.removedRows);
        Plan changes;
        if (isAppendOnly) {
            changes = addMetadata(
                    key.isEmpty() ? added : new Plan.Filter(added, new Expression.Not(replacesRow)),
                    "INSERT",
                    Expressions.FALSE);
        } else {
            Plan removed = rows.removedRows.get();
            Plan deletes = addMetadata(removed, "DELETE", testKey(key, removed, rows.addedRows));
            changes = new Plan.SetOperation(
                    Plan.SetOperator.UNION,
                    true,
                    deletes,
                    addMetadata(added, "INSERT", replacesRow),
                    context.createSymbols(deletes.getOutputTypes()));
        }
        List<ColumnDefinition> columns = StreamOptions.listColumns(table);
        BoundQuery query = BoundQuery.of(changes, Lists.transform(columns, ColumnDefinition::name))
                .withDomains(Field.getDomainIds(columns));
        context.getColumnSymbols().addAll(changes.outputs());
        context.getCollations().recordColumns(columns, query.outputs());
        context.getRelations().recordColumns(table, query.outputs());
        return query;
    }

    /** Returns whether {@code otherRows} has a row that equals that of {@code rows} in the columns at the indexes {@code key}. */
    private Expression testKey(List<Integer> key, Plan rows, Supplier<Plan> otherRows) {
        if (key.isEmpty()) {
            return Expressions.FALSE;
        }
        Plan others = otherRows.get();
        return new Expression.Exists(new Plan.Filter(
                others,
                Expressions.combineConjuncts(key.stream()
                        .map(index -> new Comparisons(context)
                                .compareValues(
                                        "=",
                                        new Expression.Column(others.outputs().get(index)),
                                        new Expression.Column(rows.outputs().get(index))))
                        .toList())));
    }

    private Plan addMetadata(Plan rows, String action, Expression isUpdate) {
        List<Expression> outputs = new ArrayList<>(Field.referenceSymbols(rows.outputs()));
        outputs.addAll(List.of(new Expression.Constant(SqlType.TEXT, action), isUpdate));
        return Projection.projectOutputs(context, rows, outputs);
    }

    /**
     * Returns the rows of {@code table} that only the start of {@code bounds} has, and those that only its end has.
     *
     * @param holderId the relation for which {@link SchemaHistory#openPosition} has returned {@code bounds}, or {@link ChangeAccess#NO_HOLDER}
     */
    SignedRows bindSignedRows(
            long holderId, TableDefinition table, SchemaHistory.ChangeBounds bounds, boolean readsRemovedRows) {
        SchemaHistory.PastCatalog start = bounds.start();
        PastTable earlier = findTable(start, table)
                .map(found -> context.getPastTables().addPositionTable(found, Objects.requireNonNull(start)))
                .orElse(null);
        if (earlier != null && table.isPartition() && getStorageId(earlier.definition()) != getStorageId(table)) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the changes of table \"%s\" cannot be read across ATTACH PARTITION".formatted(table.name()));
        }
        TableDefinition later = findTable(bounds.end(), table).orElse(table);
        context.getPastTables().addPositionTable(later, bounds.end());
        long startVersion = earlier == null ? -1 : earlier.version();
        long scanId =
                PastTables.createScanId(table.id(), startVersion, bounds.end().version());
        TableDefinition removedRows =
                readsRemovedRows ? defineRows(table, earlier == null ? table : earlier.definition(), scanId ^ 1) : null;
        TableDefinition addedRows = defineRows(table, later, scanId);
        scans.add(new ChangeAccess.Scan(
                holderId, getStorageId(table), earlier, bounds.end().version(), removedRows, addedRows));
        return new SignedRows(
                () -> scanVisibleRows(table, Objects.requireNonNull(removedRows)),
                () -> scanVisibleRows(table, addedRows));
    }

    /** Returns a table that has the rows of {@code stored} with the columns of {@code table}, but with none of its constraints. */
    private static TableDefinition defineRows(TableDefinition table, TableDefinition stored, long scanId) {
        Map<Integer, ColumnDefinition> storedById = Maps.uniqueIndex(stored.columns(), ColumnDefinition::id);
        List<ColumnDefinition> columns = new ArrayList<>();
        for (ColumnDefinition column : table.columns()) {
            ColumnDefinition earlier = storedById.getOrDefault(column.id(), column);
            if (!TypeWidening.isWidening(earlier.type(), column.type())) {
                throw new WharfException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "the changes of table \"%s\" cannot be read across the change of column \"%s\" from type %s to %s"
                                        .formatted(table.name(), column.name(), earlier.type(), column.type()))
                        .withHint(
                                "Start after that change. For a stream, use CREATE OR REPLACE STREAM, with SHOW_INITIAL_ROWS to process all rows again.");
            }
            // VACUUM FULL removes the value that earlier files lack.
            columns.add(column.withNotNull(false)
                    .withMissingValueText(
                            column.missingValueText() == null
                                    ? earlier.missingValueText()
                                    : column.missingValueText()));
        }
        return new TableDefinition(
                scanId, table.schemaName(), table.name(), List.copyOf(columns), List.of(), table.nextColumnId());
    }

    private Plan scanVisibleRows(TableDefinition table, TableDefinition rows) {
        Plan.TableScan scan = context.createScan(rows, false);
        List<Expression> row = Field.referenceSymbols(scan.columns());
        return new TablePolicies(context, table)
                .filterRows(
                        table.isPartition() ? Partitions.of(context, table).filterRows(table, scan) : scan,
                        row,
                        List.of(Privilege.SELECT));
    }
}
