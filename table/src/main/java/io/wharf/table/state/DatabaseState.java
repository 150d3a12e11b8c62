package io.wharf.table.state;

import com.google.common.annotations.VisibleForTesting;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewStates;
import io.wharf.table.DataFile;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.cache.NewFiles;
import io.wharf.table.cache.PrefetchSelection;
import io.wharf.table.deletes.StoredSetCache;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.index.TableIndexes;
import io.wharf.table.projection.state.TableProjections;
import io.wharf.table.proto.Fold;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.Rewrite;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.write.UploadScope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * The content of one database. Immutable and thread-safe. Successive states share structure, so applying a commit takes
 * time in the size of the commit. Any number of successors may be derived from one state.
 */
public final class DatabaseState implements DatabaseSnapshot {
    private static final String DEFAULT_SCHEMA_NAME = "public";

    private final UploadScope scope;
    private final PersistentCatalog catalog;
    private final PMap<Long, TableState> tables;
    private final SegmentSizes sizes;

    /** By table id, the database and the version of each table from {@link #importTable}. */
    private final PMap<Long, UploadScope> importedScopes;

    private final ChangePositions positions;

    private DatabaseState(
            UploadScope scope,
            PersistentCatalog catalog,
            PMap<Long, TableState> tables,
            SegmentSizes sizes,
            ChangePositions positions) {
        this(scope, catalog, tables, sizes, positions, HashTreePMap.empty());
    }

    private DatabaseState(
            UploadScope scope,
            PersistentCatalog catalog,
            PMap<Long, TableState> tables,
            SegmentSizes sizes,
            ChangePositions positions,
            PMap<Long, UploadScope> importedScopes) {
        this.positions = positions;
        this.importedScopes = importedScopes;
        this.scope = scope;
        this.catalog = catalog;
        this.tables = tables;
        this.sizes = sizes;
    }

    /**
     * Returns version 0, which has only the schema {@code public}.
     *
     * @param databasePrefix begins the key of every object of the database, and ends with a slash
     */
    public static DatabaseState createEmpty(TableStorage storage, String databasePrefix) {
        return new DatabaseState(
                new UploadScope(storage, databasePrefix, 0),
                PersistentCatalog.EMPTY.createSchema(DEFAULT_SCHEMA_NAME),
                HashTreePMap.empty(),
                SegmentSizes.EMPTY,
                ChangePositions.NONE);
    }

    @Override
    public long getVersion() {
        return scope.version();
    }

    @Override
    public long getVersion(long tableId) {
        return getTableScope(tableId).version();
    }

    @Override
    public boolean areInSameDatabase(long firstTableId, long secondTableId) {
        return getTableScope(firstTableId)
                .databasePrefix()
                .equals(getTableScope(secondTableId).databasePrefix());
    }

    private UploadScope getTableScope(long tableId) {
        return importedScopes.isEmpty() ? scope : importedScopes.getOrDefault(tableId, scope);
    }

    /** Returns this state with {@code table} of the database {@code source}, for scans. The catalog is unchanged. */
    DatabaseState importTable(DatabaseState source, TableState table) {
        long tableId = table.getDefinition().id();
        return new DatabaseState(
                scope,
                catalog,
                tables.plus(tableId, table),
                sizes,
                positions,
                importedScopes.plus(tableId, source.scope));
    }

    @Override
    public SchemaCatalog getCatalog() {
        return catalog;
    }

    @Override
    public TableSnapshot getTable(long tableId) {
        return getTableState(tableId);
    }

    /** Returns the decoded size of all tables' unflushed rows, plus the pending rows of their projections. */
    public long getTailBytes() {
        return sizes.tailBytes();
    }

    /** Returns the heap that the unflushed rows take once they are decoded and indexed, without the spilled ones. */
    public long getTailHeapBytes() {
        return sizes.tailHeapBytes();
    }

    /** Returns the heap of the definitions, file descriptors, row id sets and deletion masks. */
    public long getMetadataBytes() {
        return sizes.metadataBytes() + catalog.estimateHeapBytes();
    }

    public long getResidentBytes() {
        return getTailHeapBytes() + getMetadataBytes();
    }

    /** Returns an equal state whose unflushed rows are on the local disk, but for small chunks and those that the disk refuses. */
    public DatabaseState spillTails() {
        return spillTails(MemoryChunk.MIN_SPILLED_BYTES);
    }

    @VisibleForTesting
    public DatabaseState spillTails(long minChunkBytes) {
        DatabaseState state = this;
        for (TableState table : tables.values()) {
            List<TableSegment> chunks = table.getTree().listMemorySegments(RowIdSpace.BULK.firstId);
            List<TableSegment> spilled = chunks.stream()
                    .map(chunk -> chunk.spillRows(getStorage(), table.getDefinition(), minChunkBytes))
                    .toList();
            if (!spilled.equals(chunks)) {
                state = state.withCommittedTable(table.withTree(table.getTree().replaceSegments(spilled)));
            }
        }
        return state;
    }

    private long computeIndexHeapBytes(long tableId) {
        TableState table = tables.get(tableId);
        return table == null ? 0 : table.getIndexes().computeHeapBytes();
    }

    private TableProjections getProjections(long tableId) {
        TableState table = tables.get(tableId);
        return table == null ? TableProjections.NONE : table.getProjections();
    }

    private SegmentTree getTree(long tableId) {
        TableState table = tables.get(tableId);
        return table == null ? SegmentTree.EMPTY : table.getTree();
    }

    /** Returns the size of the unflushed rows on this node, where the columns that nothing reads stay encoded. */
    public long measureTailHeapBytes() {
        return tables.values().stream()
                .flatMap(table -> table.getTail().stream())
                .mapToLong(segment -> ((MemoryChunk) segment.data()).measureHeapBytes())
                .sum();
    }

    public DatabaseState withVersion(long version) {
        return new DatabaseState(
                new UploadScope(scope.storage(), scope.databasePrefix(), version), catalog, tables, sizes, positions);
    }

    /** Decides, without I/O, whether {@code changes} may be applied. They come from an ancestor of this state. */
    public ChangeCheck checkChanges(TransactionChanges changes) {
        return StoredSetCache.callWithoutReads(() -> ChangeValidator.checkChanges(this, changes));
    }

    /**
     * Applies valid {@code changes}, with the same result on every node, and keeps the version. It reads the delete files
     * unless {@link #prefetchDeletes} has.
     */
    public DatabaseState applyChanges(TransactionChanges changes) {
        return StoredSetCache.callWithoutReads(() -> ChangeApplier.applyChanges(this, changes));
    }

    /**
     * Loads the delete files of {@code changes} and merges them with this state's masks ahead of time. Checking and
     * applying {@code changes} to a descendant then need no I/O, and take time in what changed since this state. It also loads
     * the new stored sets, if they are small.
     *
     * @return a list that keeps the files loaded until it is cleared or unreachable
     */
    @CanIgnoreReturnValue
    public List<Object> prefetchDeletes(TransactionChanges changes) {
        return prefetchDeletes(changes, true);
    }

    /** Like {@link #prefetchDeletes}, for a node that only applies {@code changes}. It loads no layers of files that it does not read. */
    public void prefetchDeletesOfCachedFiles(TransactionChanges changes) {
        var _ = prefetchDeletes(changes, false);
    }

    private List<Object> prefetchDeletes(TransactionChanges changes, boolean includesUncachedFiles) {
        List<Object> retentions = new ArrayList<>();
        for (TableWrite write : changes.getWritesList()) {
            TableState table = tables.get(write.getTableId());
            new CommittedDeletes(getStorage(), write)
                    .prefetchLayers(file -> includesUncachedFiles
                            || (table != null && SegmentSetEncoding.isFileCached(table.getTree(), file)));
            for (ObjectReference object : write.getDeleteFilesList()) {
                DeleteFile file = getStorage().loadDeleteFile(object);
                retentions.add(getStorage().retainDeleteFile(object, file));
                if (table != null && !table.getTree().hasStoredSets()) {
                    table.prepareDeletes(file);
                }
            }
        }
        for (Fold fold : changes.getFoldsList()) {
            TableState table = tables.get(fold.getTableId());
            if (table != null) {
                Folds.prefetchSets(getStorage(), table, fold);
            }
        }
        return retentions;
    }

    /** Returns the data files, stored sets, key indexes, index parts and projection parts that this state refers to. */
    public List<ObjectReference> listObjects() {
        return listObjectsChangedFrom(createEmpty(getStorage(), scope.databasePrefix()));
    }

    /**
     * Returns the objects of the segments and runs that {@code other} does not have, in time that depends on their number. A
     * segment whose deletion mask differs counts as another segment.
     */
    public List<ObjectReference> listObjectsChangedFrom(DatabaseState other) {
        List<ObjectReference> objects = new ArrayList<>();
        visitObjectsChangedFrom(other, objects::add);
        return objects;
    }

    /** Like {@link #listObjects}, whose result takes more heap than the state. */
    public void visitObjects(Consumer<ObjectReference> visitor) {
        visitObjectsChangedFrom(createEmpty(getStorage(), scope.databasePrefix()), visitor);
    }

    public void visitObjectsChangedFrom(DatabaseState other, Consumer<ObjectReference> visitor) {
        tables.forEach((tableId, table) -> {
            TableState otherTable = other.tables.get(tableId);
            table.getIndexes()
                    .visitObjectsChangedFrom(otherTable == null ? TableIndexes.NONE : otherTable.getIndexes(), visitor);
            table.getProjections()
                    .listObjectsChangedFrom(other.getProjections(tableId))
                    .forEach(visitor);
            for (TableSegment segment : table.getTree().subtractTree(other.getTree(tableId))) {
                List<ObjectReference> objects = new ArrayList<>();
                if (segment.getRows() instanceof StoredFile file) {
                    file.addObjects(objects);
                }
                segment.getRows().addBaseObjects(objects);
                segment.addSetObjects(objects);
                objects.forEach(visitor);
            }
        });
    }

    /** Returns the files that {@code changes} add to the tables that this state has, unless they store other column types. */
    public List<NewFiles> listNewFiles(TransactionChanges changes) {
        List<NewFiles> newFiles = new ArrayList<>();
        for (TableWrite write : changes.getWritesList()) {
            addNewFiles(write.getTableId(), write.getFilesList(), newFiles);
        }
        for (Rewrite rewrite : changes.getRewritesList()) {
            addNewFiles(rewrite.getTableId(), rewrite.getOutputsList(), newFiles);
        }
        return newFiles;
    }

    /** Returns {@link #listNewFiles}, without those of a very large write that this node is unlikely to read. */
    public List<NewFiles> listFilesToPrefetch(TransactionChanges changes) {
        return listNewFiles(changes).stream()
                .map(files -> PrefetchSelection.selectFiles(
                        getStorage(), getTableState(files.table().id()), files))
                .toList();
    }

    private void addNewFiles(long tableId, List<SegmentRecord> records, List<NewFiles> newFiles) {
        TableState table = tables.get(tableId);
        if (table != null
                && !records.isEmpty()
                && records.stream()
                        .allMatch(segment -> StoredFile.isReadableAs(segment.getFile(), table.getDefinition()))) {
            List<DataFile> files = new ArrayList<>();
            for (SegmentRecord segment : records) {
                long firstRowId = segment.getRowIds().isEmpty()
                        ? RowIdSpace.STAGED.firstId
                        : RowIdSet.decodeSet(segment.getRowIds()).getFirstId();
                RowIdSet rowIds =
                        RowIdSet.createRange(firstRowId, segment.getFile().getRowCount());
                files.add(new StoredFile(getStorage(), segment.getFile(), rowIds, table.getKeyColumns()));
            }
            newFiles.add(new NewFiles(table.getDefinition(), files));
        }
    }

    public TableStorage getStorage() {
        return scope.storage();
    }

    public UploadScope getUploadScope() {
        return scope;
    }

    public PersistentCatalog getPersistentCatalog() {
        return catalog;
    }

    public @Nullable TableState findTableState(long tableId) {
        return tables.get(tableId);
    }

    public TableState getTableState(long tableId) {
        TableState table = tables.get(tableId);
        if (table == null) {
            throw PersistentCatalog.createUndefinedError(tableId);
        }
        return table;
    }

    public DatabaseState withCatalog(PersistentCatalog newCatalog) {
        return new DatabaseState(scope, newCatalog, tables, sizes, positions);
    }

    public ChangePositions getPositions() {
        return positions;
    }

    public DatabaseState withPositions(ChangePositions newPositions) {
        return new DatabaseState(scope, catalog, tables, sizes, newPositions);
    }

    /** Returns this version with its catalog and the table {@code tableId}, so that it retains no other rows. */
    public DatabaseState selectTable(long tableId) {
        return new DatabaseState(scope, catalog, HashTreePMap.empty(), SegmentSizes.EMPTY, ChangePositions.NONE)
                .withTable(getTableState(tableId));
    }

    public DatabaseState withTable(TableState table) {
        long tableId = table.getDefinition().id();
        return new DatabaseState(
                scope,
                catalog,
                tables.plus(tableId, table),
                sizes.replaceTree(getTree(tableId), table.getTree())
                        .replaceProjections(getProjections(tableId), table.getProjections())
                        .addMetadataBytes(table.getIndexes().computeHeapBytes() - computeIndexHeapBytes(tableId)),
                positions,
                importedScopes);
    }

    /** Like {@link #withTable}, for a table whose projections describe its rows. */
    public DatabaseState withCommittedTable(TableState table) {
        return withTable(table.withProjections(table.getProjections().withAnchor(table.getTree())));
    }

    /** Applies committed {@code changes}. It skips the checks of dependencies, because the release that accepted them may have had fewer. */
    DatabaseState replaySchemaChanges(List<SchemaChange> changes) {
        DatabaseState state = this;
        for (SchemaChange change : changes) {
            state = state.withCatalog(state.catalog.applyChange(change)).applyToTables(change);
            if (change instanceof SchemaChange.AlterRelation(TableDefinition table)) {
                state = state.withCommittedTable(state.getTableState(table.id()));
            }
        }
        return state;
    }

    /** Applies {@code changes} without looking at rows, or throws the error that PostgreSQL reports for them. */
    public DatabaseState applySchemaChanges(List<SchemaChange> changes) {
        DatabaseState state = this;
        for (SchemaChange change : changes) {
            PersistentCatalog changed = state.catalog.applyChange(change);
            if (change instanceof SchemaChange.AlterRelation) {
                changed.checkPolicyDependencies(state.catalog);
            }
            state = state.withCatalog(changed).applyToTables(change);
        }
        if (changes.stream().anyMatch(SchemaChange.DropRelation.class::isInstance)) {
            state.catalog.checkViewDependencies();
            state.catalog.checkPolicyDependencies(state.catalog);
        }
        state.catalog.checkReferences();
        ObjectDependencies.checkChanges(changes, catalog, state.catalog);
        return state;
    }

    private DatabaseState applyToTables(SchemaChange change) {
        return switch (change) {
            case SchemaChange.CreateRelation(TableDefinition definition) ->
                withTable(TableState.createEmpty(definition));
            case SchemaChange.AlterRelation(TableDefinition definition) ->
                withTable(getTableState(definition.id()).alterDefinition(definition));
            case SchemaChange.TruncateTable(long tableId) ->
                withTable(getTableState(tableId).removeAllRows().countChange());
            case SchemaChange.DropRelation(long relationId) ->
                new DatabaseState(
                                scope,
                                catalog,
                                tables.minus(relationId),
                                sizes.replaceTree(getTree(relationId), SegmentTree.EMPTY)
                                        .replaceProjections(getProjections(relationId), TableProjections.NONE)
                                        .addMetadataBytes(-computeIndexHeapBytes(relationId)),
                                positions.removeRelation(relationId))
                        .dropViewStates(relationId);
            default -> this;
        };
    }

    private DatabaseState dropViewStates(long viewId) {
        DatabaseState state = this;
        for (TableDefinition table : ViewStates.listTables(catalog, viewId)) {
            SchemaChange drop = new SchemaChange.DropRelation(table.id());
            state = state.withCatalog(state.catalog.applyChange(drop)).applyToTables(drop);
        }
        return state;
    }

    /** Returns the share of one table in {@link #getTailBytes()}, or 0 if there is no such table. */
    public long getTailBytes(long tableId) {
        TableState table = tables.get(tableId);
        return table == null
                ? 0
                : table.getTree().getMemoryBytes() + table.getProjections().computePendingBytes();
    }
}
