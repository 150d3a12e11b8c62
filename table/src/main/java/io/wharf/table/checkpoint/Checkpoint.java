package io.wharf.table.checkpoint;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.table.TableStorage;
import io.wharf.table.cache.ObjectTransfers;
import io.wharf.table.encoding.AccessEncoding;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.encoding.DefinitionMigration;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.index.IndexChunks;
import io.wharf.table.index.TableIndexes;
import io.wharf.table.projection.state.ProjectionChunks;
import io.wharf.table.projection.state.TableProjections;
import io.wharf.table.proto.CheckpointChunk;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.StateCheckpoint;
import io.wharf.table.proto.TableCounters;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.PackedFiles;
import io.wharf.table.state.PersistentCatalog;
import io.wharf.table.state.SegmentEncoding;
import io.wharf.table.state.SegmentRealignment;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.SharedPages;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stored {@link DatabaseState}: a root, which the caller stores, and chunk objects that each hold consecutive segments
 * of one table. A later checkpoint uploads only the chunks that changed.
 */
public final class Checkpoint {
    private final StateCheckpoint root;
    private final Map<Long, TableChunks> chunksByTableId;

    private Checkpoint(StateCheckpoint root, Map<Long, TableChunks> chunksByTableId) {
        this.root = root;
        this.chunksByTableId = chunksByTableId;
    }

    /** Returns a checkpoint that another process wrote. Its successor encodes every chunk to find the unchanged ones. */
    public static Checkpoint fromRoot(StateCheckpoint root) {
        return new Checkpoint(root, Map.of());
    }

    /** Uploads the chunks of {@code state} that {@code previous} does not have. */
    public static Checkpoint write(DatabaseState state, @Nullable Checkpoint previous) {
        ObjectTransfers transfers = state.getUploadScope().storage().getTransfers();
        Queue<String> uploadedKeys = new ConcurrentLinkedQueue<>();
        try {
            return write(state, previous, (key, content) -> {
                uploadedKeys.add(key);
                return transfers.uploadBytes(key, content);
            });
        } catch (WharfException exception) {
            if (exception.getSqlState() == SqlState.DISK_FULL) {
                // The collector would delete them only after a later checkpoint, which needs their space.
                uploadedKeys.forEach(transfers::deleteObject);
            }
            throw exception;
        }
    }

    static Checkpoint write(DatabaseState state, @Nullable Checkpoint previous, TableChunks.Uploader uploader) {
        Map<ByteString, ObjectReference> objectsByHash = previous == null ? Map.of() : previous.indexChunks();
        IndexChunks.ChunkStore indexChunkStore = (hash, content) -> Objects.requireNonNullElseGet(
                objectsByHash.get(hash),
                () -> uploader.uploadChunk(
                        state.getUploadScope().createCheckpointKey(),
                        CheckpointChunk.newBuilder()
                                .setFormatVersion(FormatVersions.CHECKPOINT_CHUNK)
                                .mergeFrom(content.get().build())
                                .build()
                                .toByteString()));
        Map<Long, TableChunks> chunksByTableId = new HashMap<>();
        PersistentCatalog catalog = state.getPersistentCatalog();
        StateCheckpoint.Builder root = StateCheckpoint.newBuilder()
                .setFormatVersion(FormatVersions.CHECKPOINT)
                .setVersion(state.getVersion())
                .addAllPositions(state.getPositions().encodeRecords())
                .addAllSchemaNames(catalog.getSchemaNames());
        catalog.getComments().forEach((key, text) -> root.addComments(DefinitionEncoding.encodeComment(key, text)));
        catalog.getAccessLists()
                .forEach((key, accessList) -> root.addAccessEntriesBuilder()
                        .setKey(AccessEncoding.encodeKey(key))
                        .setAccessList(AccessEncoding.encodeList(accessList)));
        for (RelationDefinition definition : catalog.getRelations()) {
            StateCheckpoint.Relation.Builder relation = root.addRelationsBuilder()
                    .setDefinition(DefinitionEncoding.encodeRelation(definition))
                    .setDefinitionVersion(catalog.getDefinitionVersion(definition.id()));
            TableState table = state.findTableState(definition.id());
            if (table != null) {
                TableChunks chunks = TableChunks.writeChunks(
                        state.getUploadScope(),
                        uploader,
                        table,
                        previous == null ? null : previous.chunksByTableId.get(definition.id()),
                        objectsByHash,
                        indexChunkStore);
                chunksByTableId.put(definition.id(), chunks);
                relation.setCounters(table.encodeCounters());
                chunks.deleteChunks()
                        .forEach(chunk -> relation.addRecentDeleteChunks(chunk.object())
                                .addRecentDeleteChunkHashes(chunk.hash()));
                relation.addAllIndexes(
                        TableChunks.packsDescriptors(state.getStorage())
                                ? IndexChunks.writePackedIndexes(table.getIndexes(), indexChunkStore)
                                : IndexChunks.writeIndexes(table.getIndexes(), indexChunkStore));
                relation.addAllProjections(ProjectionChunks.writeProjections(table.getProjections(), indexChunkStore));
                chunks.chunks()
                        .forEach(chunk -> relation.addChunks(chunk.object()).addChunkHashes(chunk.hash()));
            }
        }
        if (TableChunks.packsDescriptors(state.getStorage())
                || root.getPositionsCount() > 0
                || root.getRelationsOrBuilderList().stream()
                        .anyMatch(relation -> relation.getProjectionsCount() > 0
                                || relation.getDefinition().getTable().hasRetention())
                || chunksByTableId.values().stream()
                        .anyMatch(chunks -> chunks.table().getTree().hasStoredSets())) {
            root.setFormatVersion(FormatVersions.LATEST_CHECKPOINT);
        }
        return new Checkpoint(root.build(), chunksByTableId);
    }

    /** Passes the key and content of each chunk to the thread-safe {@code chunkSink}, instead of uploading it. */
    public static Checkpoint exportState(DatabaseState state, BiConsumer<String, ByteString> chunkSink) {
        return write(state, null, (key, content) -> {
            chunkSink.accept(key, content);
            return ObjectTransfers.describeBytes(key, content);
        });
    }

    /** Downloads the chunks of {@code root}. An absent chunk is error 72000. */
    public static DatabaseState readState(TableStorage storage, String databasePrefix, StateCheckpoint root) {
        return readState(storage, databasePrefix, root, LoadBudget.UNLIMITED);
    }

    public static DatabaseState readState(
            TableStorage storage, String databasePrefix, StateCheckpoint root, LoadBudget budget) {
        FormatVersions.checkVersion("checkpoint", root.getFormatVersion(), FormatVersions.LATEST_CHECKPOINT);
        DatabaseState state = DatabaseState.createEmpty(storage, databasePrefix).withVersion(root.getVersion());
        PersistentCatalog catalog = PersistentCatalog.EMPTY;
        for (String schemaName : root.getSchemaNamesList()) {
            catalog = catalog.createSchema(schemaName);
        }

        Set<SharedPages> chargedPages = ConcurrentHashMap.newKeySet();
        List<Supplier<TableState>> tableReads = new ArrayList<>();
        for (StateCheckpoint.Relation relation : root.getRelationsList()) {
            RelationDefinition definition = DefinitionEncoding.decodeRelation(
                    DefinitionMigration.migrateRelation(relation.getDefinition(), root.getFormatVersion()));
            long oldBytes = catalog.estimateHeapBytes();
            catalog = catalog.addRelation(definition, relation.getDefinitionVersion());
            budget.addBytes(catalog.estimateHeapBytes() - oldBytes);
            if (definition instanceof TableDefinition table) {
                tableReads.add(() -> readTable(storage, table, relation, budget, chargedPages));
            }
        }
        for (List<Supplier<TableState>> group : Lists.partition(tableReads, TableStorage.MAX_CONCURRENT_INDEX_READS)) {
            for (TableState table : storage.getIndexReaders().mapInParallel(group, Supplier::get)) {
                state = state.withCommittedTable(table);
            }
        }
        for (SchemaChange comment : Lists.transform(root.getCommentsList(), DefinitionEncoding::decodeComment)) {
            catalog = catalog.applyChange(comment);
        }
        for (StateCheckpoint.AccessEntry entry : root.getAccessEntriesList()) {
            catalog = catalog.withAccessList(
                    AccessEncoding.decodeKey(entry.getKey()), AccessEncoding.decodeList(entry.getAccessList()));
        }
        return state.withCatalog(catalog).withPositions(ChangePositions.decodeRecords(root.getPositionsList()));
    }

    public static List<ObjectReference> listChunks(StateCheckpoint root) {
        List<ObjectReference> chunks = new ArrayList<>();
        for (StateCheckpoint.Relation relation : root.getRelationsList()) {
            chunks.addAll(relation.getChunksList());
            chunks.addAll(relation.getRecentDeleteChunksList());
            IndexChunks.visitChunks(relation.getIndexesList(), (_, chunk) -> chunks.add(chunk));
            ProjectionChunks.visitChunks(relation.getProjectionsList(), (_, chunk) -> chunks.add(chunk));
        }
        return chunks;
    }

    public StateCheckpoint getRoot() {
        return root;
    }

    private Map<ByteString, ObjectReference> indexChunks() {
        Map<ByteString, ObjectReference> objectsByHash = new HashMap<>();
        for (StateCheckpoint.Relation relation : root.getRelationsList()) {
            IndexChunks.visitChunks(relation.getIndexesList(), objectsByHash::put);
            ProjectionChunks.visitChunks(relation.getProjectionsList(), objectsByHash::put);
            for (int index = 0; index < relation.getRecentDeleteChunkHashesCount(); index++) {
                objectsByHash.put(relation.getRecentDeleteChunkHashes(index), relation.getRecentDeleteChunks(index));
            }
            for (int index = 0; index < relation.getChunkHashesCount(); index++) {
                objectsByHash.put(relation.getChunkHashes(index), relation.getChunks(index));
            }
        }
        return objectsByHash;
    }

    private static TableState readTable(
            TableStorage storage,
            TableDefinition definition,
            StateCheckpoint.Relation relation,
            LoadBudget budget,
            Set<SharedPages> chargedPages) {
        TableCounters counters = relation.getCounters();
        TableState table = TableState.createEmpty(definition)
                .withCounters(TableState.decodeCounters(counters), counters.getChangeCount());
        List<List<TableSegment>> chunks = storage.getCheckpointReaders()
                .mapInParallel(
                        relation.getChunksList(),
                        object -> storage.getCheckpointMemory()
                                .runTask(
                                        TableChunks.COPY_COUNT * object.getSizeBytes(),
                                        () -> downloadChunk(storage, table, object, budget, chargedPages)));
        Function<List<ObjectReference>, List<CheckpointChunk>> readChunks =
                objects -> storage.getCheckpointReaders().mapInParallel(objects, object -> readChunk(storage, object));
        List<IndexRecord> indexes = relation.getIndexesList().stream()
                .map(index -> IndexChunks.readIndex(index, readChunks))
                .toList();
        TableProjections projections =
                ProjectionChunks.readProjections(table.getProjections(), relation.getProjectionsList(), readChunks);
        budget.addBytes(projections.computePendingBytes() + projections.computeMetadataBytes());
        List<TableSegment> segments = chunks.stream().flatMap(List::stream).toList();
        SegmentTree withoutDeletes = SegmentTree.createTree(SegmentRealignment.removeOverlaps(table, segments));
        SegmentTree tree = withoutDeletes;
        for (List<TableSegment> files : storage.getCheckpointReaders()
                .mapInParallel(relation.getRecentDeleteChunksList(), object -> {
                    List<TableSegment> changed =
                            RecentDeleteChunks.listChangedFiles(withoutDeletes, readChunk(storage, object));
                    budget.addBytes(changed.stream()
                            .mapToLong(file -> file.getMask().getRecent().getHeapBytes())
                            .sum());
                    return changed;
                })) {
            tree = tree.replaceSegments(files);
        }
        TableIndexes tableIndexes = table.getIndexes().addContent(indexes, 0);
        budget.addBytes(tableIndexes.computeHeapBytes());
        return table.withIndexes(tableIndexes).withProjections(projections).withTree(tree);
    }

    private static CheckpointChunk readChunk(TableStorage storage, ObjectReference object) {
        CheckpointChunk chunk;
        try {
            chunk = CheckpointChunk.parseFrom(storage.getTransfers().downloadBytes(object));
        } catch (InvalidProtocolBufferException exception) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED, "checkpoint chunk " + object.getKey() + " cannot be parsed", exception);
        }
        FormatVersions.checkVersion(
                "checkpoint chunk", chunk.getFormatVersion(), FormatVersions.LATEST_CHECKPOINT_CHUNK);
        return chunk;
    }

    private static List<TableSegment> downloadChunk(
            TableStorage storage,
            TableState table,
            ObjectReference object,
            LoadBudget budget,
            Set<SharedPages> chargedPages) {
        budget.addBytes(0);
        CheckpointChunk chunk = readChunk(storage, object);
        Stream<TableSegment> segments = chunk.getFileShapesCount() > 0
                ? PackedFiles.decodeChunk(storage, table, chunk)
                : chunk.getSegmentsList().stream().map(stored -> SegmentEncoding.decodeSegment(storage, table, stored));
        List<TableSegment> decoded = segments.map(
                        segment -> segment.getMemoryBytes() > 0 && budget.spillsRows(segment.getTailHeapBytes())
                                ? segment.spillRows(storage, table.getDefinition(), MemoryChunk.MIN_SPILLED_BYTES)
                                : segment)
                .toList();
        long heapBytes = 0;
        for (TableSegment segment : decoded) {
            SharedPages pages = segment.getMask().findSharedPages();
            heapBytes += segment.getTailHeapBytes()
                    + segment.getMetadataBytes()
                    + (pages != null && chargedPages.add(pages) ? pages.heapBytes : 0);
        }
        budget.addBytes(heapBytes);
        return decoded;
    }
}
