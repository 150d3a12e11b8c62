package io.wharf.engine.session;

import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewStates;
import io.wharf.table.DataFile;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import io.wharf.table.partial.BaseUsage;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableState;
import io.wharf.table.write.Changes;
import io.wharf.table.write.FileSlots;
import io.wharf.table.write.Workspace;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** VACUUM FULL: rewrites each segment that may hold a deleted row or a dropped column. It blocks no write. */
final class TableVacuum {
    private final SessionState session;
    private final Database database;

    TableVacuum(SessionState session) {
        this.session = session;
        this.database = session.database.getDatabase();
    }

    void vacuumTables(LongPredicate tableIdFilter) {
        session.transactions.rejectBlock("VACUUM FULL");
        SchemaCatalog catalog = session.database.getCatalog(true);
        for (var relation : catalog.getRelations()) {
            if (!(relation instanceof TableDefinition)
                    || ViewStates.isStateTable(relation)
                    || !tableIdFilter.test(relation.id())) {
                continue;
            }
            if (session.getAccess()
                    .ownsObject(
                            session.getAccess().getDatabase().getRelation(catalog, relation), relation.schemaName())) {
                var _ = CancellationPoints.runCancellable(
                        session.activeStatement::checkPhase, () -> vacuumUnlessDropped(relation.id()));
                for (TableDefinition state : ViewStates.listTables(catalog, relation.id())) {
                    var _ = CancellationPoints.runCancellable(
                            session.activeStatement::checkPhase, () -> vacuumUnlessDropped(state.id()));
                }
            } else {
                session.sendNotice("permission denied to vacuum \"%s\", skipping it".formatted(relation.name()));
            }
        }
    }

    /** Returns false if the table has been dropped meanwhile. */
    private boolean vacuumUnlessDropped(long tableId) {
        try {
            while (!tryVacuum(tableId)) {
                CancellationPoints.checkCancelled();
            }
            rebuildIndexes(tableId);
            // A restore shares the index runs and the definition only of a version after the last fence.
            try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
                var _ = fenceBases(tableId, pin.getState().getVersion());
            }
            return true;
        } catch (WharfException exception) {
            CancellationPoints.checkCancelled();
            if (session.database.getCatalog(true).findRelation(tableId).isPresent()) {
                throw exception;
            }
            return false;
        }
    }

    /** Runs keep the keys of deleted rows until they are merged. */
    private void rebuildIndexes(long tableId) {
        while (true) {
            try {
                new IndexBuilder(session).rebuildIndexes(tableId, _ -> true);
                return;
            } catch (WharfException exception) {
                if (exception.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                    throw exception;
                }
            }
        }
    }

    /** Returns false if the table's definition has changed meanwhile, as by a restore, which may have brought old files back. */
    private boolean tryVacuum(long tableId) {
        long definitionVersion;
        List<ColumnDefinition> addedColumns;
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            DatabaseState state = pin.getState();
            TableDefinition table = state.getTable(tableId).getDefinition();
            definitionVersion = state.getPersistentCatalog().getDefinitionVersion(tableId);
            addedColumns = table.columns().stream()
                    .filter(ColumnDefinition::hasFormerDefault)
                    .toList();
        }
        vacuumTable(tableId, addedColumns);
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            DatabaseState state = pin.getState();
            return state.getPersistentCatalog().getDefinitionVersion(tableId) == definitionVersion
                    && (addedColumns.isEmpty() || tryRemoveMissingValues(state, state.getTable(tableId), addedColumns));
        }
    }

    private boolean tryRemoveMissingValues(DatabaseState state, TableSnapshot table, List<ColumnDefinition> columns) {
        if (table.getSegments().stream().anyMatch(segment -> BaseUsage.lacksAnyColumn(segment, columns))) {
            return false;
        }
        TableDefinition altered = table.getDefinition()
                .mapColumns(column -> columns.contains(column) ? column.withMissingValueText(null) : column);
        try {
            database.commitTransaction(
                    Workspace.begin(state).applySchemaChanges(List.of(new SchemaChange.AlterRelation(altered))),
                    Workspace::rebase);
            return true;
        } catch (WharfException exception) {
            if (exception.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                throw exception;
            }
            return false;
        }
    }

    /** Afterwards, the table holds no value that was deleted before the call, and each row stores {@code addedColumns}. */
    private void vacuumTable(long tableId, List<ColumnDefinition> addedColumns) {
        long sealVersion = database.commitRewrite(Changes.createSealTail(tableId));
        Predicate<Segment> needsRewrite = inspectTable(
                        tableId, sealVersion, table -> createSegmentFilter(table, sealVersion))
                .or(segment -> segment.data() instanceof DataFile && BaseUsage.lacksAnyColumn(segment, addedColumns));
        // Until this version, a distributed update may copy a sealed chunk with its deleted rows, as the base of its
        // rows.
        long rewrittenVersion = rewriteSegments(tableId, sealVersion, _ -> needsRewrite);
        long version = rewrittenVersion;
        // Partial rows keep the rewritten files as their bases, and concurrent updates pass those on until the rows are
        // final.
        Function<TableSnapshot, Predicate<Segment>> keepsOldBase = table -> {
            BaseUsage usage = new BaseUsage(table);
            return segment -> usage.listRetiredBases(segment).stream().anyMatch(key -> isOlder(key, rewrittenVersion))
                    || addedColumns.stream().anyMatch(column -> BaseUsage.inheritsMissingValue(segment, column));
        };
        while (true) {
            long nextBulkId;
            boolean hasOldBases;
            try (PinnedSnapshot pin = database.acquireSnapshot(version, false)) {
                TableState table = pin.getState().getTableState(tableId);
                version = pin.getState().getVersion();
                nextBulkId = getNextBulkId(table);
                hasOldBases = table.getSegments().stream().anyMatch(keepsOldBase.apply(table));
            }
            if (hasOldBases) {
                long finalVersion = database.commitRewrite(Changes.createFinalizePartialRows(tableId));
                // The fence makes the partial files before it final. A later file waits for the next round.
                version = rewriteSegments(
                        tableId,
                        fenceBases(tableId, finalVersion),
                        table -> keepsOldBase
                                .apply(table)
                                .and(segment -> segment.data() instanceof DataFile file
                                        ? isOlder(file.getObjectKey(), finalVersion)
                                        : ((MemoryRows) segment.data()).isSealed()));
                continue;
            }
            version = fenceBases(tableId, version);
            // A bulk write that committed before the fence may have restored an old base.
            if (inspectTable(tableId, version, TableVacuum::getNextBulkId) == nextBulkId) {
                return;
            }
        }
    }

    private static long getNextBulkId(TableSnapshot table) {
        return ((TableState) table).getCounters().nextBulkId();
    }

    /** Makes the running writes with partial files from before {@code minVersion} run again. Returns the version of the fence. */
    private long fenceBases(long tableId, long minVersion) {
        return database.commitRewrite(Changes.createBaseFence(tableId, minVersion));
    }

    private <T> T inspectTable(long tableId, long minVersion, Function<TableSnapshot, T> inspector) {
        try (PinnedSnapshot pin = database.acquireSnapshot(minVersion, false)) {
            return inspector.apply(pin.getState().getTable(tableId));
        }
    }

    private static boolean isOlder(String objectKey, long version) {
        return ManifestLog.findKeyVersion(objectKey).orElseThrow() < version;
    }

    /** Rewrites segments, one at a time, until the filter of the newest state accepts none. Returns the version of that state. */
    private long rewriteSegments(
            long tableId, long minVersion, Function<TableSnapshot, Predicate<Segment>> filterFactory) {
        long version = minVersion;
        while (true) {
            CancellationPoints.checkCancelled();
            try (PinnedSnapshot pin = database.acquireSnapshot(version, true)) {
                DatabaseState state = pin.getState();
                List<Segment> inputs = state.getTable(tableId).getSegments().stream()
                        .filter(filterFactory.apply(state.getTable(tableId)))
                        .limit(1)
                        .toList();
                if (inputs.isEmpty()) {
                    return state.getVersion();
                }
                version = database.commitRewrite(
                        Changes.prepareMaterialization(state, tableId, inputs).get());
            } catch (WharfException exception) {
                // A compaction may have taken the segment.
                if (exception.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                    throw exception;
                }
            }
        }
    }

    /** A file whose writer started at {@code sealVersion} or later has only rows and columns that were live then. */
    private static Predicate<Segment> createSegmentFilter(TableSnapshot table, long sealVersion) {
        TableDefinition definition = table.getDefinition();
        boolean hasDroppedColumns = !definition.listDroppedColumnIds().isEmpty();
        Set<Long> sealedChunkIds = table.getTail().stream()
                .filter(chunk -> ((MemoryRows) chunk.data()).isSealed())
                .map(chunk -> chunk.data().getFirstRowId())
                .collect(Collectors.toSet());
        return segment -> segment.data() instanceof StoredFile file
                ? (hasDroppedColumns
                                || segment.deletions().getDeletedCount() > 0
                                || FileSlots.lacksSlots(file, definition))
                        && isOlder(file.getObjectKey(), sealVersion)
                : sealedChunkIds.contains(segment.data().getFirstRowId());
    }
}
