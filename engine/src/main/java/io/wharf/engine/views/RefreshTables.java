package io.wharf.engine.views;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewStates;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.WriteSplitter;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSnapshot;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableSubsets;
import io.wharf.table.write.Workspace;
import java.security.SecureRandom;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tables of one attempt to refresh a view: those of its workspace, other versions of them, and intermediate results. An intermediate
 * result is a table of a workspace that is never committed, so it is in memory if it is small, and in files otherwise.
 */
final class RefreshTables {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** An intermediate result. */
    record StoredRows(TableDefinition table, long rowCount) {}

    final SymbolAllocator symbols;
    private final PlanExecution execution;
    private final List<TableSnapshot> derivedTables = new ArrayList<>();
    private Workspace workspace;

    RefreshTables(PlanExecution execution, Workspace workspace, SymbolAllocator symbols) {
        this.execution = execution;
        this.workspace = workspace;
        this.symbols = symbols;
    }

    Workspace getWorkspace() {
        return workspace;
    }

    void setWorkspace(Workspace newWorkspace) {
        workspace = newWorkspace;
    }

    static long generateId() {
        return RANDOM.nextLong(1, Long.MAX_VALUE);
    }

    /** Its columns have no named types, so that no type depends on the table. */
    static TableDefinition defineTable(String name, List<SqlType> types) {
        return new TableDefinition(
                generateId(),
                ViewStates.SCHEMA_NAME,
                name,
                IntStream.range(0, types.size())
                        .mapToObj(index -> new ColumnDefinition(
                                index + 1, "column_" + (index + 1), removeName(types.get(index)), false))
                        .toList(),
                List.of(),
                types.size() + 1);
    }

    private static SqlType removeName(SqlType type) {
        SqlType elementType = type.elementType();
        return new SqlType(
                type.kind(), type.precision(), type.scale(), elementType == null ? null : removeName(elementType));
    }

    void addTable(TableSnapshot table) {
        derivedTables.add(table);
    }

    /** Returns the definition under which plans can scan the table {@code tableId} of {@code state}. */
    TableDefinition addVersion(DatabaseSnapshot state, long tableId) {
        long scanId = generateId();
        TableSnapshot table = TableSubsets.addTable(state, (DatabaseState) state, tableId, scanId)
                .getTable(scanId);
        addTable(table);
        return table.getDefinition();
    }

    DatabaseSnapshot createSnapshot() {
        DatabaseSnapshot snapshot = workspace.getSnapshot();
        for (TableSnapshot table : derivedTables) {
            snapshot = TableSubsets.replaceTable(snapshot, table);
        }
        return snapshot;
    }

    /** Returns the rows of {@code table} under {@code outputs}, which stand for its first columns. */
    Plan scanTable(TableDefinition table, List<Symbol> outputs) {
        return scanTable(table, outputs, null);
    }

    /** As {@link #scanTable(TableDefinition, List)}, with the row's {@code address} as the last output. */
    Plan scanTable(TableDefinition table, List<Symbol> outputs, @Nullable Symbol address) {
        List<Symbol> columns =
                table.getColumnTypes().stream().map(symbols::createSymbol).toList();
        List<Plan.Assignment> assignments = new ArrayList<>();
        for (int index = 0; index < outputs.size(); index++) {
            Symbol output = outputs.get(index);
            assignments.add(
                    new Plan.Assignment(output, Calls.castValue(Calls.readSymbol(columns.get(index)), output.type())));
        }
        if (address != null) {
            assignments.add(new Plan.Assignment(address, Calls.readSymbol(address)));
        }
        return new Plan.Project(new Plan.TableScan(table, columns, address), assignments);
    }

    boolean isUtc() {
        return execution
                .createContext(workspace.getSnapshot())
                .session()
                .getTimeZone()
                .normalized()
                .equals(ZoneOffset.UTC);
    }

    RowBatch readRows(Plan plan) {
        return execution.readRows(plan, createSnapshot());
    }

    StoredRows storeRows(Plan plan) {
        return storeRows(List.of(plan));
    }

    /** Runs each of {@code plans}, which have equal output types and may share symbols, and returns all their rows. */
    StoredRows storeRows(List<Plan> plans) {
        TableDefinition table = defineTable("intermediate", plans.getFirst().getOutputTypes());
        Workspace scratch = Workspace.begin(workspace.getBase())
                .applySchemaChanges(List.of(new SchemaChange.CreateRelation(table)));
        long rowCount = 0;
        for (Plan plan : plans) {
            WriteSplitter.Result result = execution.runWrite(createInsert(table, plan), scratch, createSnapshot());
            scratch = result.workspace();
            rowCount += result.rowCount();
        }
        addTable(scratch.getSnapshot().getTable(table.id()));
        return new StoredRows(table, rowCount);
    }

    /** Inserts the first outputs of {@code rows}, and returns their number. */
    long insertRows(TableDefinition table, Plan rows) {
        return runWrite(createInsert(table, rows));
    }

    /** Deletes the rows whose distinct addresses are the last output of {@code rows}, and returns their number. */
    long deleteRows(TableDefinition table, Plan rows) {
        List<Expression> outputs =
                new ArrayList<>(List.of(Calls.readSymbol(rows.outputs().getLast()), Expressions.FALSE));
        table.getColumnTypes().forEach(type -> outputs.add(new Expression.Constant(type, null)));
        return runWrite(createWrite(Write.Kind.DELETE, table, Calls.projectValues(rows, outputs, symbols)));
    }

    long runWrite(Write write) {
        WriteSplitter.Result result = execution.runWrite(write, workspace, createSnapshot());
        workspace = result.workspace();
        return result.rowCount();
    }

    private Write createInsert(TableDefinition table, Plan rows) {
        List<Expression> outputs =
                new ArrayList<>(List.of(new Expression.Constant(SqlType.BIGINT, null), Expressions.TRUE));
        for (int index = 0; index < table.columns().size(); index++) {
            outputs.add(Calls.castValue(
                    Calls.readSymbol(rows.outputs().get(index)),
                    table.columns().get(index).type()));
        }
        return createWrite(Write.Kind.INSERT, table, Calls.projectValues(rows, outputs, symbols));
    }

    private static Write createWrite(Write.Kind kind, TableDefinition table, Plan changes) {
        return new Write(
                kind, table, changes, Write.RepeatPolicy.FAIL, List.of(), null, false, List.of(), List.of(), false);
    }
}
