package io.wharf.table.write;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import io.wharf.common.WharfException;
import io.wharf.data.AccessKey;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.data.ViewStates;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.RowIdSpace;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.index.MergedFileRuns;
import io.wharf.table.index.RunGroup;
import io.wharf.table.index.SharedIndexes;
import io.wharf.table.index.StoredIndex;
import io.wharf.table.index.TableIndexes;
import io.wharf.table.partial.BaseUsage;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.state.ProjectionDeltas;
import io.wharf.table.projection.state.StagedWrite;
import io.wharf.table.proto.ChangePosition;
import io.wharf.table.proto.RelationPrecondition;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.reference.ConcurrentReferences;
import io.wharf.table.reference.KeptOrphans;
import io.wharf.table.reference.ReferenceSnapshot;
import io.wharf.table.reference.StepKeys;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.ChangeValidator;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.PersistentCatalog;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.SequenceUses;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.state.TableVersion;
import io.wharf.table.state.VirtualCalls;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.ConsPStack;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * A transaction's uncommitted changes on top of a committed state, its base. Immutable: each operation returns a new
 * workspace, so a failed statement or a savepoint needs no undo. Rows that it has uploaded are protected from garbage
 * collection for as long as the version passed to {@link #begin} is pinned.
 */
public final class Workspace {
    private final UploadScope scope;
    private final DatabaseState base;

    /** The base with the schema changes applied, the deleted rows masked, and the new rows in the staged id space. */
    private final DatabaseState view;

    private final PVector<SchemaChange> schemaChanges;
    private final PMap<Long, StagedTable> stagedTables;
    private final ReadGuards guards;
    private final StagedPositions positions;

    private Workspace(
            UploadScope scope,
            DatabaseState base,
            DatabaseState view,
            PVector<SchemaChange> schemaChanges,
            PMap<Long, StagedTable> stagedTables,
            ReadGuards guards,
            StagedPositions positions) {
        this.positions = positions;
        this.scope = scope;
        this.base = base;
        this.view = view;
        this.schemaChanges = schemaChanges;
        this.stagedTables = stagedTables;
        this.guards = guards;
    }

    public static Workspace begin(DatabaseState state) {
        return new Workspace(
                state.getUploadScope(),
                state,
                state,
                TreePVector.empty(),
                HashTreePMap.empty(),
                ReadGuards.EMPTY,
                StagedPositions.EMPTY);
    }

    /** Returns the state against which the changes were last validated. */
    public DatabaseState getBase() {
        return base;
    }

    /** Returns the base with this workspace's changes. */
    public DatabaseSnapshot getSnapshot() {
        return view;
    }

    public boolean hasChanges() {
        return !schemaChanges.isEmpty() || !stagedTables.isEmpty() || !positions.isEmpty();
    }

    public boolean changesTable(long tableId) {
        return stagedTables.containsKey(tableId);
    }

    /** Returns whether the changes insert or delete rows of the table {@code tableId}, which {@link #getSnapshot} has. */
    public boolean changesRows(long tableId) {
        TableState table = view.getTableState(tableId);
        TableState committed = base.findTableState(tableId);
        return table.getTree().getLiveRowCount()
                        != (committed == null ? 0 : committed.getTree().getLiveRowCount())
                || table.listSegments(RowIdSpace.STAGED).stream().anyMatch(segment -> segment.getLiveRowCount() > 0);
    }

    /** Returns the definitions of the table {@code tableId} after each uncommitted ALTER, in order. */
    public List<TableDefinition> listAlteredDefinitions(long tableId) {
        List<TableDefinition> definitions = new ArrayList<>(0);
        for (SchemaChange change : schemaChanges) {
            if (change instanceof SchemaChange.AlterRelation(TableDefinition table) && table.id() == tableId) {
                definitions.add(table);
            }
        }
        return definitions;
    }

    /** Returns the enforced foreign keys from or to the changed tables that differ in {@code earlier}. */
    public Collection<TableReference> listChangedReferences(Workspace earlier) {
        return ConcurrentReferences.listEnforcedReferences(
                view.getCatalog(),
                Sets.filter(
                        stagedTables.keySet(),
                        tableId -> view.findTableState(tableId) != earlier.view.findTableState(tableId)));
    }

    /** Returns whether uncommitted partial rows or projection deltas may need files of {@link #getBase}, whose version must then stay pinned until the commit. */
    public boolean inheritsFromBase() {
        return stagedTables.entrySet().stream().anyMatch(staged -> {
            TableState committed = base.findTableState(staged.getKey());
            return staged.getValue().baseVersions().contains(base.getVersion())
                    || (committed != null
                            && view.getTableState(staged.getKey())
                                    .getProjections()
                                    .hasDeltaBasedOn(committed.getTree()));
        });
    }

    /** Returns whether a restored file may be, or an uploaded partial file may inherit from, a file that a VACUUM FULL up to {@code state} has erased. */
    public boolean inheritsErasedFiles(DatabaseState state) {
        for (Map.Entry<Long, StagedTable> entry : stagedTables.entrySet()) {
            TableState committed = state.findTableState(entry.getKey());
            if (committed != null
                    && committed.getCounters().fencesAnyVersion(entry.getValue().baseVersions())
                    && view.getTableState(entry.getKey()).listSegments(RowIdSpace.STAGED).stream()
                            .anyMatch(segment -> segment.getRows() instanceof StoredFile file
                                    && (file.isPartial()
                                            || entry.getValue().sourceVersions().containsKey(file.getObjectKey())))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the changes refer to uploaded files. */
    public boolean isBulk() {
        for (Map.Entry<Long, StagedTable> entry : stagedTables.entrySet()) {
            if (entry.getValue().hasUploads(view.getTableState(entry.getKey()))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the size of the staged rows that are in memory. */
    public long computeInlineBytes() {
        return stagedTables.keySet().stream().mapToLong(this::getInlineBytes).sum();
    }

    long getInlineBytes(long tableId) {
        TableSegment chunk = view.getTableState(tableId).findLastChunk(RowIdSpace.STAGED);
        return chunk == null ? 0 : ((MemoryChunk) chunk.getRows()).getSizeBytes();
    }

    /** Lets several statements together have {@code factor} times the inline rows and deletes that one may have. */
    public Workspace withInlineFactor(int factor) {
        UploadScope newScope = new UploadScope(scope.storage(), scope.databasePrefix(), scope.version(), factor);
        return new Workspace(newScope, base, view, schemaChanges, stagedTables, guards, positions);
    }

    /** Returns about how many more rows of the table, like those staged so far, can be updated before a file is uploaded. */
    public int estimateInlineCapacity(long tableId) {
        TableState table = view.findTableState(tableId);
        TableSegment chunk = table == null ? null : table.findLastChunk(RowIdSpace.STAGED);
        int rowCapacity = scope.inlineFactor() * scope.storage().getOptions().inlineRowLimit();
        if (chunk != null) {
            long rowBytes = ((MemoryChunk) chunk.getRows()).getSizeBytes() / chunk.getRowCount() + 1;
            long byteLimit = chunk.asSegment().data().isPartial()
                    ? TableWriter.PARTIAL_INLINE_BYTE_LIMIT
                    : scope.inlineFactor() * TableWriter.INLINE_BYTE_LIMIT;
            // The margin is for wider rows, and for the deleted rows that the chunk keeps until it is full.
            rowCapacity = (int) Math.min(rowCapacity, byteLimit / rowBytes) * 7 / 8 - chunk.getLiveRowCount();
        }
        return Math.min(
                rowCapacity,
                scope.getInlineDeleteSlotLimit()
                        - getStagedTable(tableId).deletes().inlineSlotCount());
    }

    /** Applies one DDL statement. An added NOT NULL, primary key or unique index is checked against the rows: 23502 or 23505. */
    public Workspace applySchemaChanges(List<SchemaChange> changes) {
        DatabaseState newView = view.applySchemaChanges(changes);
        PMap<Long, StagedTable> staged = stagedTables;
        for (SchemaChange change : changes) {
            staged = switch (change) {
                case SchemaChange.CreateRelation(TableDefinition table) ->
                    staged.plus(table.id(), StagedTable.REPLACED);
                case SchemaChange.TruncateTable(long tableId) -> staged.plus(tableId, StagedTable.REPLACED);
                case SchemaChange.DropRelation(long relationId) ->
                    staged.minus(relationId)
                            .minusAll(ViewStates.listTables(view.getCatalog(), relationId).stream()
                                    .map(TableDefinition::id)
                                    .toList());
                case SchemaChange.AlterRelation(TableDefinition table) -> {
                    checkAddedConstraints(view.findTableState(table.id()), newView.findTableState(table.id()));
                    yield staged.plus(table.id(), staged.getOrDefault(table.id(), StagedTable.UNCHANGED));
                }
                default -> staged;
            };
            RelationDefinition relation = switch (change) {
                case SchemaChange.CreateRelation create -> create.definition();
                case SchemaChange.AlterRelation alter -> alter.definition();
                default -> null;
            };
            if (relation instanceof TableDefinition table
                    && table.hasUniqueIndex()
                    && newView.findTableState(table.id()) != null) {
                TableState previous = view.findTableState(table.id());
                newView = newView.withTable(UniqueChecks.buildAddedIndexes(
                        scope,
                        previous == null ? TableIndexes.NONE : previous.getIndexes(),
                        newView.getTableState(table.id())));
            }
        }
        return new Workspace(
                scope,
                base,
                newView,
                schemaChanges.plusAll(changes),
                staged,
                guards,
                positions.retainRelations(newView));
    }

    /**
     * Fills {@code targetId}, which this workspace has just created or truncated, with the rows of {@code sourceId}. It shares the
     * source's files and copies only its in-memory rows. The target has the source's columns and key.
     *
     * @param source this workspace, or one that was begun on a past version; its base stays pinned until the commit
     */
    public Workspace cloneRows(long targetId, Workspace source, long sourceId) {
        return fillTable(targetId, source, sourceId, false);
    }

    /** As {@link #cloneRows} from a past version. If a VACUUM FULL may have run since, it keeps only live values in files, index runs and the definition. */
    public Workspace restoreRows(long targetId, DatabaseState past, long sourceId) {
        TableState current = base.findTableState(sourceId);
        boolean mayBeErased = current == null || current.getCounters().fencesAnyVersion(List.of(past.getVersion()));
        TableState replaced = base.findTableState(targetId);
        boolean isFenced = replaced != null && replaced.getCounters().fencesAnyVersion(List.of(past.getVersion()));
        Workspace filled = mayBeErased || isFenced
                ? removeFormerDefaults(targetId).fillTable(targetId, begin(past), sourceId, true)
                : fillTable(targetId, begin(past), sourceId, false);
        // The fence of a later VACUUM FULL makes the restore run again.
        return filled.withStagedTable(
                filled.view.getTableState(targetId),
                filled.getStagedTable(targetId).withBaseVersion(isFenced ? base.getVersion() : past.getVersion()));
    }

    private Workspace removeFormerDefaults(long tableId) {
        TableDefinition table = view.getTableState(tableId).getDefinition();
        TableDefinition altered =
                table.mapColumns(column -> column.hasFormerDefault() ? column.withMissingValueText(null) : column);
        return altered.equals(table) ? this : applySchemaChanges(List.of(new SchemaChange.AlterRelation(altered)));
    }

    private static boolean holdsDeadValues(TableSegment segment, TableState table) {
        return segment.getLiveRowCount() < segment.getRowCount()
                || segment.asSegment().data().isPartial()
                || (segment.getRows() instanceof StoredFile file
                        && table.getDefinition().listDroppedColumnIds().stream()
                                .anyMatch(id -> file.findStatistics(id) != null));
    }

    private Workspace fillTable(long targetId, Workspace source, long sourceId, boolean omitsDeadValues) {
        TableState sourceTable = source.view.getTableState(sourceId);
        TableState target = view.getTableState(targetId);
        Map<String, Long> sourceVersions =
                new HashMap<>(source.getStagedTable(sourceId).sourceVersions());
        List<ColumnDefinition> sourceColumns = sourceTable.getDefinition().columns();
        TableDefinition targetDefinition = target.getDefinition();
        List<ColumnDefinition> filledColumns = sourceColumns.stream()
                .filter(column -> column.missingValueText() != null
                        && targetDefinition.columns().stream()
                                .anyMatch(other -> other.id() == column.id() && other.missingValueText() == null))
                .toList();
        List<TableSegment> chunks = new ArrayList<>();
        for (TableSegment segment : sourceTable.getTree().listSegments()) {
            if (!(segment.getRows() instanceof StoredFile file)
                    || (omitsDeadValues && holdsDeadValues(segment, sourceTable))
                    || BaseUsage.lacksAnyColumn(segment.asSegment(), filledColumns)) {
                chunks.add(segment);
                continue;
            }
            target = target.appendFile(RowIdSpace.STAGED, scope.storage(), file.getDescriptor(), segment.getMask());
            if (RowIdSpace.findSpace(segment.getFirstRowId()) != RowIdSpace.STAGED) {
                sourceVersions.put(file.getObjectKey(), source.base.getVersion());
            }
        }
        if (!omitsDeadValues && !sourceVersions.isEmpty()) {
            target = ProjectionDeltas.shareRuns(scope, sourceTable, target);
        }
        StagedTable staged = new StagedTable(
                StagedDeletes.EMPTY,
                true,
                sourceVersions,
                omitsDeadValues ? null : SharedIndexes.tryShareIndexes(sourceTable),
                null,
                ConsPStack.empty(),
                StepKeys.EMPTY,
                source.getStagedTable(sourceId).baseVersions().plus(source.base.getVersion()),
                ConsPStack.empty());
        Workspace sharing = new Workspace(
                scope,
                base,
                view.withTable(target),
                schemaChanges,
                stagedTables.plus(targetId, staged),
                guards,
                positions);
        try (TableWriter writer = sharing.openWriter(targetId, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            writer.assumeVacantKeys();
            writer.skipUniqueChecks();
            writer.skipDeltaCollection();
            chunks.forEach(chunk -> writer.copyRows(chunk, sourceColumns, !omitsDeadValues));
            return writer.finish();
        }
    }

    /** Makes the commit fail with 40001 if another transaction changes the table, partition or view first, as SERIALIZABLE requires. */
    public Workspace recordRead(long tableId) {
        return guards.relationIds().contains(tableId)
                ? this
                : base.getCatalog()
                        .findRelation(tableId)
                        .map(relation -> withGuards(guards.addRelation(base, relation)))
                        .orElse(this);
    }

    /** Like {@link #recordRead}, but a change of a table's definition is a conflict too. */
    public Workspace recordLock(long relationId) {
        return withGuards(guards.addLock(relationId)).recordRead(relationId);
    }

    /** Keeps the guards of the partitions of {@code earlier}, which has passed {@link #checkPreconditions} for this base. */
    public Workspace inheritPartitionGuards(Workspace earlier) {
        return withGuards(guards.addPartitions(earlier.guards));
    }

    private Workspace withGuards(ReadGuards newGuards) {
        return new Workspace(scope, base, view, schemaChanges, stagedTables, newGuards, positions);
    }

    /** Returns the position {@code key} with this workspace's moves. */
    public @Nullable ChangePosition findPosition(ChangePositions.Key key) {
        StagedPositions.Move move = positions.moves().get(key);
        return move == null
                ? base.getPositions().findPosition(key)
                : move.target().encodePosition();
    }

    /** Returns the target of this workspace's last move of the position {@code key}. */
    public @Nullable PositionTarget findPositionTarget(ChangePositions.Key key) {
        StagedPositions.Move move = positions.moves().get(key);
        return move == null ? null : move.target();
    }

    /** Makes the commit move or create the position {@code key}. It fails with 40001 if another transaction moves it after the base. */
    public Workspace movePosition(ChangePositions.Key key, PositionTarget target) {
        StagedPositions moved = positions.addMove(base, key, target);
        moved.uploadImages(base);
        return new Workspace(scope, base, view, schemaChanges, stagedTables, guards, moved);
    }

    /**
     * Makes the commit fail with 40001 if it would discard a commit that the transaction has not seen: one to a table that
     * it drops or truncates or from which it drops a column, or to a table that it read and then replaced by renaming.
     * Throws 40001 if the base already has such a commit.
     *
     * @param firstReadVersions by table id, the committed version that the transaction first read
     * @param includesUnread false exempts the tables that were not read, for a statement whose effect is the same on any snapshot
     */
    public Workspace guardDiscardedData(Map<Long, TableVersion> firstReadVersions, boolean includesUnread) {
        if (schemaChanges.isEmpty()) {
            return this;
        }
        Workspace guarded = this;
        for (long tableId : new DiscardedData(base, view, schemaChanges)
                .findGuardedTableIds(firstReadVersions, includesUnread, guards)) {
            guarded = guarded.recordRead(tableId);
        }
        return guarded;
    }

    /** Returns the ids of the committed relations that the changes drop. */
    public Set<Long> listDroppedIds() {
        Set<Long> relationIds = new HashSet<>();
        for (SchemaChange change : schemaChanges) {
            if (change instanceof SchemaChange.DropRelation(long relationId)
                    && base.getCatalog().findRelation(relationId).isPresent()) {
                relationIds.add(relationId);
            }
        }
        return relationIds;
    }

    /** Returns, by table id, the ids of the index and projection layouts that the changes add to altered tables. */
    public Multimap<Long, Long> listNewIndexLayouts() {
        ImmutableSetMultimap.Builder<Long, Long> layoutIds = ImmutableSetMultimap.builder();
        for (SchemaChange change : schemaChanges) {
            if (change instanceof SchemaChange.AlterRelation(TableDefinition table)
                    && view.findTableState(table.id()) != null) {
                TableState committed = base.findTableState(table.id());
                view.getTableState(table.id()).getIndexes().indexes().stream()
                        .map(index -> index.layout().getId())
                        .filter(layoutId ->
                                committed == null || committed.getIndexes().findIndex(layoutId) == null)
                        .forEach(layoutId -> layoutIds.put(table.id(), layoutId));
                ProjectionLayout.listLayouts(view.getTableState(table.id()).getDefinition()).stream()
                        .map(ProjectionLayout::getId)
                        .filter(layoutId ->
                                committed == null || !committed.getProjections().hasLayout(layoutId))
                        .forEach(layoutId -> layoutIds.put(table.id(), layoutId));
            }
        }
        return layoutIds.build();
    }

    public TableWriter openWriter(long tableId, TableWriter.RepeatedKeyPolicy policy) {
        return new TableWriter(this, view.getTableState(tableId), policy);
    }

    public TransactionChanges toChanges() {
        return toChanges(new CommitEncoder());
    }

    /** Returns the commit. Once {@code encoder} has seen an earlier form of it, only the differences are encoded. */
    public TransactionChanges toChanges(CommitEncoder encoder) {
        TransactionChanges.Builder changes = encodePreconditions();
        guards.encodePartitions(base, changes);
        changes.addAllPositionEdits(positions.encodeEdits());
        schemaChanges.forEach(change -> changes.addSchemaChanges(DefinitionEncoding.encodeChange(change)));
        stagedTables.forEach((tableId, staged) -> staged.encodeWrite(
                        base.findTableState(tableId), view.getTableState(tableId), encoder.getSegments(tableId))
                .ifPresent(write -> changes.addWrites(encoder.getDeltas().addDelta(write, describeWrite(tableId)))));
        for (long tableId : schemaChanges.isEmpty() ? Set.<Long>of() : stagedTables.keySet()) {
            TableIndexes indexes = view.getTableState(tableId).getIndexes();
            for (StoredIndex index : indexes.listUncommittedIndexes()) {
                if (index.isEmpty() || !index.layout().isStorable()) {
                    continue;
                }
                if (getStagedTable(tableId).replacesRows()) {
                    changes.addIndexEditsBuilder().setTableId(tableId).setAdditions(index.encodeIndex());
                } else {
                    changes.addIndexEdits(RunGroup.encodeCurrentRuns(
                            index, indexes.listUncommittedGroups(index.layout().getId()), base.getTableState(tableId)));
                }
            }
        }
        createReferences()
                .encodeClaims(
                        tableId -> getStagedTable(tableId).replacesRows()
                                || getStagedTable(tableId).hasUploads(view.getTableState(tableId)),
                        changes);
        return Changes.finishCommit(changes);
    }

    /**
     * Returns the same changes on top of {@code newer}, a descendant of the base, in time that depends on what changed in
     * between. A conflict is error 40001; if another transaction inserted the same key, its cause is the 23505 error.
     */
    public Workspace rebase(DatabaseState newer) {
        if (inheritsErasedFiles(newer)) {
            throw TableErrors.createSerializationFailure(ChangeValidator.CONCURRENT_VACUUM);
        }
        if (newer == base) {
            return this;
        }
        DatabaseState newView = rebaseSchemaChanges(newer);
        positions.checkPositions(newer, newView);
        Map<Long, TableRebase> rebases = new HashMap<>(2);
        for (Map.Entry<Long, StagedTable> entry : stagedTables.entrySet()) {
            long tableId = entry.getKey();
            TableState table = view.getTableState(tableId);
            if (!entry.getValue().replacesRows()) {
                TableState olderTable = base.getTableState(tableId);
                TableState newerTable = newer.getTableState(tableId);
                TableRebase rebase = new TableRebase(scope.storage(), olderTable, newerTable);
                rebases.put(tableId, rebase);
                TableState rebased = rebase.rebaseView(table);
                if (olderTable.getChangeCount() != newerTable.getChangeCount()) {
                    new TransientKeys(entry.getValue(), olderTable, table).checkAbsence(olderTable, newerTable);
                    if (entry.getValue().stepKeys().mayHaveLostUniqueKey(table, olderTable, newerTable)) {
                        throw TableErrors.createSerializationFailure(ChangeValidator.CONCURRENT_INSERT);
                    }
                }
                table = UniqueChecks.extendAddedIndexes(scope, rebased, olderTable.getCounters());
            }
            newView = newView.withTable(table);
        }
        createReferences().checkRebase(newer, newView);
        positions.uploadImages(newer);
        Workspace result = new Workspace(scope, newer, newView, schemaChanges, stagedTables, guards, positions);
        for (Map.Entry<Long, TableRebase> entry : rebases.entrySet()) {
            result = result.finishRebase(entry.getKey(), entry.getValue());
        }
        return result;
    }

    /** Counts the table's deletes again if {@code rebase} has moved some out of their layers, or if the table no longer accepts delete files. */
    Workspace finishRebase(long tableId, TableRebase rebase) {
        StagedDeletes deletes = getStagedTable(tableId).deletes();
        TableState committed = base.getTableState(tableId);
        boolean isCounted = deletes instanceof MaskDeletes
                ? !deletes.hasUploads() || !rebase.hasMovedDeletes()
                : deletes.isEmpty() || !committed.getTree().hasStoredSets();
        TableState table = view.getTableState(tableId);
        return isCounted ? this : withMaskDeletes(table, MaskDeletes.countDeletes(table, committed));
    }

    StagedWrite describeWrite(long tableId) {
        StagedTable staged = getStagedTable(tableId);
        TableState table = view.getTableState(tableId);
        return new StagedWrite(
                base.getUploadScope(),
                staged.replacesRows()
                        ? SegmentTree.EMPTY
                        : base.getTableState(tableId).getTree(),
                table,
                !staged.sourceVersions().isEmpty()
                        && table.listSegments(RowIdSpace.STAGED).stream()
                                .anyMatch(segment -> segment.getLiveRowCount() > 0
                                        && segment.getRows() instanceof StoredFile file
                                        && staged.sourceVersions().containsKey(file.getObjectKey())));
    }

    private ConcurrentReferences createReferences() {
        return new ConcurrentReferences(
                base,
                view,
                stagedTables.keySet(),
                tableId -> getStagedTable(tableId).stepKeys());
    }

    /** Notes that an action has run for {@code oldKeys}, which the parent of {@code reference} may have in other rows. */
    public Workspace recordRemovedKeys(TableReference reference, RowBatch oldKeys) {
        StagedTable staged = getStagedTable(reference.parent().id());
        return withStagedTable(
                view.getTableState(reference.parent().id()),
                staged.withStepKeys(staged.stepKeys().addRemovedKeys(reference, oldKeys)));
    }

    public KeptOrphans getKeptOrphans(TableReference reference) {
        return getStagedTable(reference.child().id()).stepKeys().getKeptOrphans(reference.key());
    }

    /** The workspace must change the child of {@code reference}. */
    public Workspace withKeptOrphans(TableReference reference, KeptOrphans orphans) {
        StagedTable staged = getStagedTable(reference.child().id());
        return withStagedTable(
                view.getTableState(reference.child().id()),
                staged.withStepKeys(staged.stepKeys().withKeptOrphans(reference.key(), orphans)));
    }

    /** Updates the {@link KeptOrphans} for the step from {@code before}. See {@link KeptOrphans#applyStep}. */
    public Workspace recordKeptOrphans(
            Workspace before, Function<TableReference, List<KeptOrphans.WriteChanges>> writes, boolean rewritesTable) {
        Workspace result = this;
        for (TableReference reference : listChangedReferences(before)) {
            long childId = reference.child().id();
            if (KeptOrphans.appliesTo(reference) && changesTable(childId)) {
                ReferenceSnapshot current = ReferenceSnapshot.createSnapshot(view, reference);
                KeptOrphans orphans = before.getKeptOrphans(reference)
                        .applyStep(
                                current.findEarlierSnapshot(before.view),
                                current,
                                writes.apply(reference),
                                rewritesTable);
                result = result.withKeptOrphans(reference, orphans);
            }
        }
        return result;
    }

    /** Adds the {@link StepKeys} of the write that has turned {@code before} into this workspace. {@code masked} has only its deletes. */
    Workspace recordStepKeys(Workspace before, TableState masked) {
        long tableId = masked.getDefinition().id();
        if (!before.changesTable(tableId)) {
            return this;
        }
        StagedTable staged = getStagedTable(tableId);
        StepKeys keys = staged.stepKeys().addDeletedRows(before.view, masked, view);
        if (!before.getStagedTable(tableId).deletes().isEmpty()) {
            keys = keys.addReusedKeys(tableId, base, before.view, view);
        }
        return withStagedTable(view.getTableState(tableId), staged.withStepKeys(keys));
    }

    /** Throws 40001 if DDL in {@code newer} conflicts with the changes, or a table of {@link #recordRead} has changed. */
    public void checkPreconditions(DatabaseState newer) {
        positions.checkPositions(newer, rebaseSchemaChanges(newer));
    }

    private DatabaseState rebaseSchemaChanges(DatabaseState newer) {
        TransactionChanges preconditions = encodePreconditions().build();
        ChangeValidator.findViolatedPrecondition(newer, preconditions).ifPresent(reason -> {
            throw TableErrors.createSerializationFailure(reason);
        });
        guards.checkPartitions(base, newer);
        try {
            DatabaseState altered = newer.applySchemaChanges(schemaChanges);
            if (!schemaChanges.isEmpty()) {
                SequenceUses.checkDrops(preconditions, newer.getCatalog(), altered.getCatalog());
            }
            return altered;
        } catch (WharfException exception) {
            throw TableErrors.createSerializationFailure(ChangeValidator.describeSchemaConflict(exception), null);
        }
    }

    /** Lets other nodes prefetch the table's uploaded deletes. */
    void announceDeletes(long tableId) {
        StagedDeletes deletes = getStagedTable(tableId).deletes();
        if (deletes.hasUploads()) {
            TableState committed = base.getTableState(tableId);
            TableWrite.Builder write =
                    TableWrite.newBuilder().setTableId(tableId).setValidated(committed.encodeCounters());
            deletes.encodeInto(view.getTableState(tableId), committed, new EncodedSegments(), write);
            scope.announceUploads(write);
        }
    }

    UploadScope getUploadScope() {
        return scope;
    }

    /** Returns this workspace with {@code table} as its view, which deletes the same committed rows. */
    Workspace withWrite(TableState table) {
        long tableId = table.getDefinition().id();
        return table == view.getTableState(tableId)
                ? this
                : withTable(table, getStagedTable(tableId).deletes());
    }

    /** Returns this workspace with a view that has the rows of {@code table}, which may delete further committed rows. It uploads large deletes. */
    Workspace withDeletes(TableState masked) {
        long tableId = masked.getDefinition().id();
        TableState previous = view.getTableState(tableId);
        StagedDeletes deletes = getStagedTable(tableId).deletes();
        if (masked == previous) {
            return this;
        }
        if (deletes instanceof IdDeletes ids && !MaskDeletes.isAllowed(scope.storage(), masked)) {
            return withTable(masked, ids.addIds(MaskEdits.findDeletedIds(masked, previous), scope));
        }
        boolean masksStagedFile = previous.getCounters().nextStagedId() > RowIdSpace.STAGED.firstId
                && masked.getTree().subtractTree(previous.getTree()).stream()
                        .anyMatch(segment -> segment.getFirstRowId() >= RowIdSpace.STAGED.firstId
                                && segment.getRows() instanceof StoredFile);
        TableState table = masksStagedFile ? LayerUploads.uploadStagedMasks(scope, masked) : masked;
        MaskDeletes added = MaskDeletes.countDeletes(table, previous);
        if (added.isEmpty()) {
            return withTable(table, deletes);
        }
        return withMaskDeletes(
                table,
                switch (deletes) {
                    case MaskDeletes earlier -> earlier.addDeletes(added);
                    case IdDeletes earlier ->
                        earlier.isEmpty() ? added : MaskDeletes.countDeletes(table, base.getTableState(tableId));
                });
    }

    private Workspace withMaskDeletes(TableState table, MaskDeletes deletes) {
        return deletes.inlineSlotCount() <= scope.getInlineDeleteSlotLimit()
                ? withTable(table, deletes)
                : withTable(
                        LayerUploads.uploadLayers(
                                scope,
                                table,
                                base.getTableState(table.getDefinition().id())),
                        deletes.markUploaded());
    }

    /** Notes that the live rows of {@code chunk} get new addresses without being changed. */
    Workspace withMovedChunk(long tableId, TableSegment chunk) {
        StagedTable staged = getStagedTable(tableId).withMovedChunk(chunk);
        RowBatch keys = staged.sharesKeys(base.findTableState(tableId), view.getTableState(tableId))
                ? TransientKeys.findChunkKeys(chunk, view.getTableState(tableId), base.getTableState(tableId))
                : null;
        return withStagedTable(
                view.getTableState(tableId), keys == null ? staged : staged.addReplacedChunkKeys(List.of(keys)));
    }

    private Workspace withTable(TableState table, StagedDeletes deletes) {
        return withStagedTable(table, getStagedTable(table.getDefinition().id()).withDeletes(deletes));
    }

    /** Notes that uncommitted rows of the table may inherit from files that {@link #getBase} refers to. */
    Workspace recordBaseVersion(long tableId) {
        return withStagedTable(
                view.getTableState(tableId), getStagedTable(tableId).addBaseVersion(base.getVersion()));
    }

    Workspace addMergedRuns(long tableId, MergedFileRuns runs) {
        return runs.indexes().isEmpty()
                ? this
                : withStagedTable(
                        view.getTableState(tableId), getStagedTable(tableId).addMergedRuns(runs));
    }

    Workspace withStagedTable(TableState table, StagedTable staged) {
        long tableId = table.getDefinition().id();
        return new Workspace(
                scope,
                base,
                view.withTable(table),
                schemaChanges,
                stagedTables.plus(tableId, staged),
                guards,
                positions);
    }

    Set<Long> listStagedTableIds() {
        return stagedTables.keySet();
    }

    StagedTable getStagedTable(long tableId) {
        return stagedTables.getOrDefault(tableId, StagedTable.UNCHANGED);
    }

    private void checkAddedConstraints(@Nullable TableState previous, @Nullable TableState altered) {
        if (previous != null
                && altered != null
                && ConstraintChecks.addsConstraints(previous.getDefinition(), altered.getDefinition())) {
            ConstraintChecks.checkAddedConstraints(
                    scope.storage(),
                    previous.getDefinition(),
                    altered,
                    altered.getTree().listSegments());
        }
    }

    /** Returns a commit with what must be as it is in the base: the relations that the changes use, and the reads. */
    private TransactionChanges.Builder encodePreconditions() {
        Set<Long> relationIds = new HashSet<>(stagedTables.keySet());
        Set<Long> alteredIds = new HashSet<>();
        for (SchemaChange change : schemaChanges) {
            switch (change) {
                case SchemaChange.CreateRelation create -> relationIds.addAll(listDependencyIds(create.definition()));
                case SchemaChange.AlterRelation alter -> {
                    relationIds.addAll(listDependencyIds(alter.definition()));
                    alteredIds.add(alter.definition().id());
                }
                case SchemaChange.DropRelation drop -> {
                    relationIds.add(drop.relationId());
                    // A new virtual column may call the function from a body in a string, which has no dependencies.
                    if (base.getCatalog().findRelation(drop.relationId()).orElse(null) instanceof FunctionDefinition) {
                        alteredIds.add(drop.relationId());
                    }
                }
                case SchemaChange.ReplaceAccessList replace
                when replace.key() instanceof AccessKey.Relation relation -> {
                    relationIds.add(relation.relationId());
                    Stream.ofNullable(replace.replacement())
                            .flatMap(list -> list.getRowSecurity().policies().stream())
                            .flatMap(policy -> policy.listDependencies().stream())
                            .forEach(dependency -> relationIds.add(dependency.relationId()));
                }
                default -> {}
            }
        }
        relationIds.addAll(alteredIds);
        if (!schemaChanges.isEmpty()) {
            relationIds.addAll(collectVirtualDependencyIds(alteredIds));
        }
        Set<Long> readViewIds =
                Sets.filter(guards.relationIds(), relationId -> base.findTableState(relationId) == null);
        relationIds.addAll(readViewIds);
        relationIds.addAll(guards.lockedIds());
        TransactionChanges.Builder changes = Changes.createBuilder();
        PersistentCatalog catalog = base.getPersistentCatalog();
        for (long relationId : relationIds) {
            long definitionVersion = catalog.getDefinitionVersion(relationId);
            if (definitionVersion >= 0) {
                RelationPrecondition.Builder precondition = changes.addPreconditionsBuilder()
                        .setRelationId(relationId)
                        .setDefinitionVersion(definitionVersion);
                if (alteredIds.contains(relationId)) {
                    precondition
                            .getKnownDependentsBuilder()
                            .addAllViewIds(ChangeValidator.listKnownDependentIds(catalog, relationId));
                }
            }
        }
        for (long tableId : guards.relationIds().minusAll(readViewIds)) {
            changes.addReadsBuilder()
                    .setTableId(tableId)
                    .setChangeCount(base.getTableState(tableId).getChangeCount());
        }
        return changes;
    }

    /** Returns the ids of the changed tables, of those whose virtual columns call an altered function, and of the functions of all their virtual columns. */
    private Set<Long> collectVirtualDependencyIds(Set<Long> alteredIds) {
        SchemaCatalog catalog = view.getCatalog();
        Set<Long> tableIds = new HashSet<>(stagedTables.keySet());
        for (long id : alteredIds) {
            if (catalog.findRelation(id).orElse(null) instanceof FunctionDefinition) {
                tableIds.addAll(VirtualCalls.listCallerIds(id, catalog));
            }
        }
        Set<Long> ids = new HashSet<>(tableIds);
        tableIds.stream()
                .flatMap(id -> catalog.findRelation(id).stream())
                .forEach(table -> ids.addAll(VirtualCalls.collectFunctionIds(table, catalog)));
        return ids;
    }

    private List<Long> listDependencyIds(RelationDefinition relation) {
        List<Long> ids = new ArrayList<>(ObjectReferences.listIds(relation));
        relation.listSources().forEach(dependency -> ids.add(dependency.relationId()));
        ids.addAll(SequenceUses.listIds(relation));
        ids.addAll(SequenceUses.listNewlyUsedTableIds(relation, base.getCatalog()));
        return ids;
    }
}
