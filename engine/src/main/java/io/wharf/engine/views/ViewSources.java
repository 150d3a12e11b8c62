package io.wharf.engine.views;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RefreshSchedule;
import io.wharf.data.TableDefinition;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.proto.ChangePosition;
import io.wharf.table.proto.RefreshRecord;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import io.wharf.table.write.TableErrors;
import io.wharf.table.write.Workspace;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The tables that one refresh reads, each at the version that the view will reflect. */
final class ViewSources {
    /** The change count of a table that a view reflects at several versions, or at an uncommitted one. */
    private static final long MIXED_CHANGE_COUNT = -2;

    /** Up to this many changed rows, the fixed costs of a refresh dominate. */
    private static final long MIN_FULL_REFRESH_ROW_COUNT = 100_000;

    /** A changed row costs at least this many times as much as a row of a full refresh. */
    private static final int CHANGED_ROW_COST = 2;

    private final long viewId;
    private final Workspace workspace;
    private final RefreshSession session;
    private final Map<Long, TableDefinition> tablesById = new LinkedHashMap<>();

    /** The ids under which the last {@link #bindVersions} scans earlier versions. */
    private final Map<Long, Long> scanIdsByTableId = new HashMap<>();

    ViewSources(long viewId, Plan query, Workspace workspace, RefreshSession session) {
        this.viewId = viewId;
        this.workspace = workspace;
        this.session = session;
        Plans.forEachNode(query, node -> {
            if (node instanceof Plan.TableScan scan) {
                tablesById.put(scan.table().id(), scan.table());
            }
        });
    }

    /** Returns the keys of the positions of the view {@code viewId} that may retain rows. */
    static List<ChangePositions.Key> listPositions(Workspace workspace, long viewId) {
        return workspace.getBase().getPositions().asMap().entrySet().stream()
                .filter(entry -> entry.getKey().holderId() == viewId
                        && entry.getValue().getChangeCount() != ChangePositions.EMPTY_TABLE_COUNT
                        && workspace
                                .getSnapshot()
                                .getCatalog()
                                .findRelation(entry.getKey().tableId())
                                .isPresent())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** In a cycle, the views of the cycle are read as they are now, and all other tables as they were at its start. */
    private DatabaseState getEnd(TableDefinition table) {
        RefreshSession.Cycle cycle = session.findCycle();
        if (cycle == null || table.findSchedule() != null) {
            return workspace.getBase();
        }
        TableState earlier = cycle.state().findTableState(table.id());
        if (earlier == null || !earlier.getDefinition().columns().equals(table.columns())) {
            throw TableErrors.createSerializationFailure("concurrent schema change");
        }
        return cycle.state();
    }

    Optional<String> findUncommittedChange() {
        return tablesById.values().stream()
                .filter(table -> workspace.changesTable(table.id()))
                .findFirst()
                .map(table -> "the transaction has changed \"%s\"".formatted(table.name()));
    }

    /**
     * Records the versions of the sources of {@code view}. In a cycle, throws if two of them reflect different versions of one table, or if
     * one of the same group reflects another version than the cycle.
     */
    void describeVersions(TableDefinition view, RefreshRecord.Builder record) {
        RefreshSession.Cycle cycle = session.findCycle();
        Map<Long, Long> baseCounts = new HashMap<>();
        for (TableDefinition table : tablesById.values()) {
            long changeCount = workspace.changesTable(table.id())
                    ? MIXED_CHANGE_COUNT
                    : getEnd(table).getTableState(table.id()).getChangeCount();
            record.putSourceChangeCounts(table.id(), changeCount);
            if (cycle != null && differsFromCycle(table, view, cycle)) {
                throw TableErrors.createSerializationFailure("a concurrent refresh of \"%s\"".formatted(table.name()));
            }
            RefreshRecord upstream =
                    table.findSchedule() == null ? null : RefreshRecords.findRecord(workspace, table.id());
            (upstream == null ? Map.of(table.id(), changeCount) : upstream.getBaseChangeCountsMap())
                    .forEach((tableId, count) -> baseCounts.merge(tableId, count, (first, second) -> {
                        if (cycle != null && (!first.equals(second) || first == MIXED_CHANGE_COUNT)) {
                            throw createMixedVersionsError(table);
                        }
                        return first.equals(second) ? first : MIXED_CHANGE_COUNT;
                    }));
        }
        record.putAllBaseChangeCounts(baseCounts);
    }

    /** Returns whether {@code source} has the group of {@code view}, and reflects other rows than those at the start of {@code cycle}. */
    private boolean differsFromCycle(TableDefinition source, TableDefinition view, RefreshSession.Cycle cycle) {
        RefreshSchedule sourceSchedule = source.findSchedule();
        RefreshSchedule schedule = view.findSchedule();
        ChangePosition position = RefreshRecords.getPosition(workspace.getBase(), source.id());
        return sourceSchedule != null
                && schedule != null
                && sourceSchedule.groupName().equals(schedule.groupName())
                && position.getVersion() != cycle.state().getVersion()
                && RefreshRecords.differsInChangeCounts(
                        cycle.state(), position.getRefresh().getBaseChangeCountsMap());
    }

    private static WharfException createMixedVersionsError(TableDefinition source) {
        return new WharfException(
                SqlState.SERIALIZATION_FAILURE,
                "\"%s\" and another source reflect different versions of one table. Views that share a table must have the same compute_group"
                        .formatted(source.name()));
    }

    /** Returns {@code query} on the versions that the view will reflect. */
    Plan bindVersions(Plan query, RefreshTables tables) {
        scanIdsByTableId.clear();
        for (TableDefinition table : tablesById.values()) {
            DatabaseState end = getEnd(table);
            if (!end.equals(workspace.getBase())
                    && end.getTableState(table.id()).getChangeCount()
                            != workspace.getBase().getTableState(table.id()).getChangeCount()) {
                scanIdsByTableId.put(
                        table.id(), tables.addVersion(end, table.id()).id());
            }
        }
        return Plans.rewrite(
                query,
                node -> node instanceof Plan.TableScan scan
                                && scanIdsByTableId.containsKey(scan.table().id())
                        ? new Plan.TableScan(
                                tables.createSnapshot()
                                        .getTable(scanIdsByTableId.get(
                                                scan.table().id()))
                                        .getDefinition(),
                                scan.columns(),
                                null)
                        : node);
    }

    /** Adds the changes since the view's positions to {@code deltas}. {@code query} is normalized. Throws if a full refresh is needed or cheaper. */
    void addChanges(Plan query, RefreshTables tables, PlanDeltas deltas) {
        long sourceRowCount = 0;
        long changedRowCount = 0;
        for (TableDefinition table : tablesById.values()) {
            DatabaseState end = getEnd(table);
            sourceRowCount += end.getTable(table.id()).getRowCount();
            ChangePositions.Key key = new ChangePositions.Key(viewId, table.id());
            ChangePosition position = workspace.findPosition(key);
            if (position != null
                    && position.getChangeCount()
                            == end.getTableState(table.id()).getChangeCount()) {
                continue;
            }
            DatabaseState start = Optional.ofNullable(position)
                    .filter(found -> !found.getIsStale())
                    .flatMap(_ -> session.loadPosition(workspace.getBase(), key))
                    .orElseThrow(() ->
                            new FullRefreshException("the view's position in \"%s\" is stale".formatted(table.name())));
            List<ColumnDefinition> columns = listReadColumns(query, table);
            TableState added = selectRows(table, columns, end, start, tables);
            TableState removed = selectRows(table, columns, start, end, tables);
            changedRowCount += added.getRowCount() + removed.getRowCount();
            deltas.addChange(
                    scanIdsByTableId.getOrDefault(table.id(), table.id()),
                    new PlanDeltas.TableChange(
                            tables.addVersion(start, table.id()), findDefinition(added), findDefinition(removed)));
        }
        if (changedRowCount > Math.max(MIN_FULL_REFRESH_ROW_COUNT, sourceRowCount / CHANGED_ROW_COST)) {
            throw new FullRefreshException("a full refresh is cheaper, because so many rows have changed");
        }
    }

    private static @Nullable TableDefinition findDefinition(TableState rows) {
        return rows.getRowCount() == 0 ? null : rows.getDefinition();
    }

    private static List<ColumnDefinition> listReadColumns(Plan query, TableDefinition table) {
        Set<Integer> columnIndexes = new TreeSet<>();
        Plans.forEachNode(query, node -> {
            if (node instanceof Plan.Project project
                    && project.input() instanceof Plan.TableScan scan
                    && scan.table().id() == table.id()) {
                Plans.getReferencedSymbols(project)
                        .forEach(symbol -> columnIndexes.add(scan.columns().indexOf(symbol)));
            }
        });
        return columnIndexes.stream().map(table.columns()::get).toList();
    }

    /** Returns the {@code columns} of the rows that {@code state} has and {@code other} lacks. */
    private TableState selectRows(
            TableDefinition table,
            List<ColumnDefinition> columns,
            DatabaseState state,
            DatabaseState other,
            RefreshTables tables) {
        TableDefinition stored = state.getTable(table.id()).getDefinition();
        List<ColumnDefinition> storedColumns = columns.stream()
                .map(column -> stored.columns().stream()
                        .filter(candidate -> candidate.id() == column.id()
                                && candidate.type().equals(column.type()))
                        .findFirst()
                        .orElseThrow(() ->
                                new FullRefreshException("a column of \"%s\" has changed".formatted(table.name()))))
                .toList();
        TableState rows = session.selectRows(
                table.id(),
                state,
                other,
                new TableDefinition(
                        RefreshTables.generateId(),
                        stored.schemaName(),
                        stored.name(),
                        storedColumns.isEmpty()
                                ? stored.columns().stream().limit(1).toList()
                                : storedColumns,
                        List.of(),
                        stored.nextColumnId()),
                workspace.getBase().getUploadScope());
        tables.addTable(rows);
        return rows;
    }

    /** Returns {@code refreshed} with a position in each source, and in no other table. */
    Workspace movePositions(Workspace refreshed) {
        Workspace result = refreshed;
        for (ChangePositions.Key key : listPositions(refreshed, viewId)) {
            if (!tablesById.containsKey(key.tableId())) {
                result = session.setPosition(result, key, null);
            }
        }
        for (TableDefinition table : tablesById.values()) {
            result = session.setPosition(result, new ChangePositions.Key(viewId, table.id()), getEnd(table));
        }
        return result;
    }
}
