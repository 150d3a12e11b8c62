package io.wharf.table.state;

import io.wharf.common.WharfException;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.table.ColumnLists;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.index.IndexEdits;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyLookup;
import io.wharf.table.key.KeyRange;
import io.wharf.table.projection.state.ProjectionEdits;
import io.wharf.table.projection.state.ProjectionWrites;
import io.wharf.table.proto.Fold;
import io.wharf.table.proto.IndexEdit;
import io.wharf.table.proto.PositionEdit;
import io.wharf.table.proto.ProjectionEdit;
import io.wharf.table.proto.RelationPrecondition;
import io.wharf.table.proto.Rewrite;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.TableRead;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.write.SegmentRewriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The owner's check of a commit against the newest state. It needs no history and reads no file or key index. */
public final class ChangeValidator {
    public static final String CONCURRENT_SCHEMA_CHANGE = "concurrent schema change";
    public static final String CONCURRENT_UPDATE = "concurrent update";
    public static final String CONCURRENT_INSERT = "concurrent insert of the same key";
    public static final String CONCURRENT_VACUUM = "concurrent VACUUM FULL";
    private static final String STALE_READ = "read/write dependencies among transactions";
    private static final ChangeCheck VALID = new ChangeCheck.Valid();
    private static final ChangeCheck REVALIDATE = new ChangeCheck.Revalidate();

    /** Bounds the owner's work for one chunk. The writer compares more keys itself. */
    private static final int MAX_COMPARED_KEY_COUNT = 30_000;

    private ChangeValidator() {}

    static ChangeCheck checkChanges(DatabaseState state, TransactionChanges changes) {
        Optional<String> violation = findViolatedPrecondition(state, changes);
        if (violation.isPresent()) {
            return new ChangeCheck.Conflict(violation.get());
        }
        DatabaseState altered;
        try {
            altered = ChangeApplier.applySchemaChanges(state, changes);
            if (changes.getSchemaChangesCount() > 0) {
                SequenceUses.checkDrops(changes, state.getCatalog(), altered.getCatalog());
            }
        } catch (WharfException exception) {
            return new ChangeCheck.Conflict(describeSchemaConflict(exception));
        }
        for (Rewrite rewrite : changes.getRewritesList()) {
            if (!areInputsPresent(altered.getTableState(rewrite.getTableId()), rewrite.getInputsList())) {
                return new ChangeCheck.Conflict("concurrent rewrite of the same segments");
            }
        }
        for (PositionEdit edit : changes.getPositionEditsList()) {
            ChangeCheck check = ChangePositions.checkEdit(state, altered, edit);
            if (!(check instanceof ChangeCheck.Valid)) {
                return check;
            }
        }
        for (Fold fold : changes.getFoldsList()) {
            if (Folds.applyFold(state.getStorage(), altered.getTableState(fold.getTableId()), fold)
                    .isEmpty()) {
                return new ChangeCheck.Conflict("concurrent rewrite or fold of the same files");
            }
        }
        for (IndexEdit edit : changes.getIndexEditsList()) {
            if (!IndexEdits.isApplicable(altered.getTableState(edit.getTableId()), edit)) {
                return new ChangeCheck.Conflict("concurrent change of the same index");
            }
        }
        for (ProjectionEdit edit : changes.getProjectionEditsList()) {
            if (!ProjectionEdits.isApplicable(altered.getTableState(edit.getTableId()), edit)) {
                return new ChangeCheck.Conflict("concurrent change of the same projection");
            }
        }
        for (TableWrite write : changes.getWritesList()) {
            TableState committed = state.findTableState(write.getTableId());
            if (committed != null && committed.getCounters().fencesAnyVersion(write.getBaseVersionsList())) {
                return new ChangeCheck.Conflict(CONCURRENT_VACUUM);
            }
            boolean hasChanged = committed != null
                    && committed.getChangeCount() != write.getValidated().getChangeCount();
            // The first test is much quicker for a bulk write. A rewrite or a fold leaves the change count as it is.
            if ((hasChanged && hasUncheckedRows(altered.getTableState(write.getTableId()), write))
                    || new CommittedDeletes(state.getStorage(), write)
                            .needsRevalidation(altered.getTableState(write.getTableId()))) {
                return REVALIDATE;
            }
            if (hasChanged) {
                ChangeCheck check = checkWrite(state.getStorage(), altered.getTableState(write.getTableId()), write);
                if (!(check instanceof ChangeCheck.Valid)) {
                    return check;
                }
            }
            TableState table = altered.getTableState(write.getTableId());
            if (!table.getProjections().isEmpty()) {
                ProjectionWrites.checkDelta(
                        state.getStorage(), table, write, new CommittedDeletes(state.getStorage(), write).countRows());
            }
        }
        for (Rewrite rewrite : changes.getRewritesList()) {
            if (PositionedRewrites.needsRebase(altered.getTableState(rewrite.getTableId()), rewrite)) {
                return REVALIDATE;
            }
        }
        return VALID;
    }

    public static String describeStaleRead(TableDefinition table) {
        return "%s: a concurrent transaction changed table \"%s\"".formatted(STALE_READ, table.name());
    }

    public static String describeSchemaConflict(WharfException cause) {
        return CONCURRENT_SCHEMA_CHANGE + ": " + cause.getMessage();
    }

    /** Returns the reason if a relation that {@code changes} rely on, or a table that they read, has changed. */
    public static Optional<String> findViolatedPrecondition(DatabaseState state, TransactionChanges changes) {
        PersistentCatalog catalog = state.getPersistentCatalog();
        for (RelationPrecondition precondition : changes.getPreconditionsList()) {
            long relationId = precondition.getRelationId();
            if (catalog.getDefinitionVersion(relationId) != precondition.getDefinitionVersion()
                    || (precondition.hasKnownDependents() && hasNewDependent(catalog, precondition))) {
                return Optional.of(CONCURRENT_SCHEMA_CHANGE);
            }
        }
        for (TableRead read : changes.getReadsList()) {
            TableState table = state.findTableState(read.getTableId());
            if (table == null || table.getChangeCount() != read.getChangeCount()) {
                return Optional.of(table == null ? STALE_READ : describeStaleRead(table.getDefinition()));
            }
        }
        return Optional.empty();
    }

    /** Returns the dependents for the precondition of an altered relation. A function also lists itself, to declare that the list has its callers. */
    public static List<Long> listKnownDependentIds(PersistentCatalog catalog, long relationId) {
        List<Long> ids = new ArrayList<>(catalog.listDependentViewIds(relationId));
        if (catalog.findRelation(relationId).orElse(null) instanceof FunctionDefinition) {
            ids.add(relationId);
            ids.addAll(VirtualCalls.listCallerIds(relationId, catalog));
        }
        return ids;
    }

    private static boolean hasNewDependent(PersistentCatalog catalog, RelationPrecondition precondition) {
        long relationId = precondition.getRelationId();
        List<Long> knownIds = precondition.getKnownDependents().getViewIdsList();
        // A writer of an earlier release lists neither the function nor its callers.
        return !knownIds.containsAll(
                knownIds.contains(relationId)
                        ? listKnownDependentIds(catalog, relationId)
                        : catalog.listDependentViewIds(relationId));
    }

    public static boolean areInputsPresent(TableState table, List<Rewrite.Input> inputs) {
        for (Rewrite.Input input : inputs) {
            TableSegment segment = table.getTree().findSegment(input.getFirstRowId());
            if (segment == null || !SegmentRewriter.describeInput(segment).equals(input)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether {@code table} has gained rows that only the writer can compare with {@code write}. */
    private static boolean hasUncheckedRows(TableState table, TableWrite write) {
        RowIdCounters validated = TableState.decodeCounters(write.getValidated());
        if ((write.getAddsConstraints() || write.getHasUnlistedAbsentKeys())
                && !table.listSegmentsAddedSince(validated).isEmpty()) {
            return true;
        }
        if (table.getDefinition().hasUniqueIndex()
                && (write.getFilesCount() > 0 || write.getUniqueKeyHashesCount() > 0)
                && !table.listSegmentsAddedSince(validated).isEmpty()
                && !table.getIndexes().recentKeys().excludesKeys(write, table.getChangeCount())) {
            return true;
        }
        if (ProjectionWrites.needsRevalidation(table, write)) {
            return true;
        }
        return table.hasPrimaryKey() && mayFilesOverlapNewRows(table, write, validated);
    }

    private static ChangeCheck checkWrite(TableStorage storage, TableState table, TableWrite write) {
        RowIdCounters validated = TableState.decodeCounters(write.getValidated());
        if (!write.getDeleteFilesList().stream().allMatch(storage::isDeleteFileLoaded)) {
            return REVALIDATE;
        }
        if (!new CommittedDeletes(storage, write).areRowsLive(table)) {
            return new ChangeCheck.Conflict(CONCURRENT_UPDATE);
        }
        ChangeCheck check = table.hasPrimaryKey() && !write.getInlineRows().isEmpty()
                ? checkKeys(table, () -> decodeInlineKeys(table, write), validated)
                : VALID;
        return check instanceof ChangeCheck.Valid && !write.getAbsentKeys().isEmpty()
                ? checkKeys(table, () -> decodeAbsentKeys(table, write), validated)
                : check;
    }

    private static boolean mayFilesOverlapNewRows(TableState table, TableWrite write, RowIdCounters validated) {
        Map<TableSegment, KeyLookup> newKeys = new HashMap<>(0);
        for (SegmentRecord file : write.getFilesList()) {
            KeyRange range = StoredFile.getKeyRange(file.getFile(), table.getKeyColumns());
            for (RowIdSpace space : RowIdSpace.COMMITTED) {
                for (TableSegment segment :
                        table.getTree().listSegments(validated.getNextId(space), space.endId, range)) {
                    if (segment.getRows() instanceof StoredFile) {
                        return true;
                    }
                    int firstPosition = segment.findFirstPositionAddedSince(validated);
                    if (segment.getRowCount() - firstPosition > MAX_COMPARED_KEY_COUNT) {
                        return true;
                    }
                    KeyLookup keys = newKeys.computeIfAbsent(
                            segment,
                            _ -> new KeyLookup(
                                    KeyBatch.encodeKeys(segment.loadLiveRows(table.getKeyColumns(), firstPosition))));
                    if (keys.findFirstRank(range, 0, keys.getRankCount())
                            < keys.findEndRank(range, 0, keys.getRankCount())) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    public static KeyBatch decodeInlineKeys(TableState table, TableWrite write) {
        return KeyBatch.encodeKeys(RowBatchEncoding.decodeColumns(
                write.getInlineRows(),
                table.getColumnTypes(),
                table.getDefinition().primaryKey()));
    }

    private static KeyBatch decodeAbsentKeys(TableState table, TableWrite write) {
        return KeyBatch.encodeKeys(
                RowBatchEncoding.decodeRows(write.getAbsentKeys(), ColumnLists.listColumnTypes(table.getKeyColumns())));
    }

    private static ChangeCheck checkKeys(TableState table, Supplier<KeyBatch> keys, RowIdCounters validated) {
        List<TableSegment> addedSegments = table.listSegmentsAddedSince(validated);
        if (addedSegments.isEmpty()) {
            return VALID;
        }
        KeyLookup lookup = new KeyLookup(keys.get());
        for (TableSegment segment : addedSegments) {
            KeyRange range = segment.getRows().getKeyRange();
            int firstRank = lookup.findFirstRank(range, 0, lookup.getRankCount());
            int endRank = lookup.findEndRank(range, firstRank, lookup.getRankCount());
            if (segment.getRows() instanceof MemoryChunk chunk) {
                int firstNewPosition = segment.findFirstPositionAddedSince(validated);
                chunk.findKeys(
                        lookup,
                        firstRank,
                        endRank,
                        position ->
                                position < firstNewPosition || segment.getMask().isDeleted(position));
            } else if (firstRank < endRank) {
                return REVALIDATE;
            }
        }
        return lookup.findFirstFoundKey() >= 0 ? new ChangeCheck.Conflict(CONCURRENT_INSERT) : VALID;
    }
}
