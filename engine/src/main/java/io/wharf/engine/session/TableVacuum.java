package io.wharf.engine.session;

import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.table.DataFile;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Changes;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** VACUUM FULL: rewrites each segment that may hold a deleted row or a dropped column. It conflicts with no write. */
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
            if (!(relation instanceof TableDefinition) || !tableIdFilter.test(relation.id())) {
                continue;
            }
            if (session.getAccess()
                    .ownsObject(
                            session.getAccess().getDatabase().getRelation(catalog, relation), relation.schemaName())) {
                var _ = CancellationPoints.runCancellable(
                        session.activeStatement::checkPhase, () -> vacuumUnlessDropped(relation.id()));
            } else {
                session.sendNotice("permission denied to vacuum \"%s\", skipping it".formatted(relation.name()));
            }
        }
    }

    /** Returns false if the table has been dropped meanwhile. */
    private boolean vacuumUnlessDropped(long tableId) {
        try {
            var _ = vacuumTable(tableId);
            rebuildIndexes(tableId);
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

    /** Returns the version from which the table holds no value that was deleted before the call. */
    private long vacuumTable(long tableId) {
        long version = database.commitRewrite(Changes.createSealTail(tableId));
        Predicate<Segment> needsRewrite;
        try (PinnedSnapshot pin = database.acquireSnapshot(version, false)) {
            needsRewrite = createSegmentFilter(pin.getState().getTable(tableId), version);
        }
        while (true) {
            CancellationPoints.checkCancelled();
            try (PinnedSnapshot pin = database.acquireSnapshot(version, true)) {
                DatabaseState state = pin.getState();
                List<Segment> inputs = state.getTable(tableId).getSegments().stream()
                        .filter(needsRewrite)
                        .limit(1)
                        .toList();
                if (inputs.isEmpty()) {
                    return state.getVersion();
                }
                version = database.commitRewrite(Changes.rewriteSegments(state, tableId, inputs));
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
        boolean hasDroppedColumns =
                !table.getDefinition().listDroppedColumnIds().isEmpty();
        Set<Long> sealedChunkIds = table.getTail().stream()
                .filter(chunk -> ((MemoryRows) chunk.data()).isSealed())
                .map(chunk -> chunk.data().getFirstRowId())
                .collect(Collectors.toSet());
        return segment -> segment.data() instanceof DataFile file
                ? (hasDroppedColumns || segment.deletions().getDeletedCount() > 0)
                        && ManifestLog.findKeyVersion(file.getObjectKey()).orElseThrow() < sealVersion
                : sealedChunkIds.contains(segment.data().getFirstRowId());
    }
}
