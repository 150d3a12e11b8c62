package io.wharf.table;

import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.CheckpointChunk;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.StateCheckpoint;
import io.wharf.table.proto.TableCounters;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A stored {@link DatabaseState}: a root, which the caller stores, and chunk objects that each hold consecutive segments
 * of one table. Chunk boundaries depend only on the segments, so a later checkpoint uploads only the chunks that changed.
 */
public final class Checkpoint {
    private static final int AVERAGE_FILES_PER_CHUNK = 128;

    /** The content of a chunk. Segments are compared by identity. */
    private record ChunkContent(TableDefinition table, List<TableSegment> segments) {}

    private final DatabaseState state;
    private final StateCheckpoint root;
    private final Map<ChunkContent, ObjectReference> chunkObjects;

    private Checkpoint(DatabaseState state, StateCheckpoint root, Map<ChunkContent, ObjectReference> chunkObjects) {
        this.state = state;
        this.root = root;
        this.chunkObjects = chunkObjects;
    }

    /** Uploads the chunks of {@code state} that {@code previous}, a checkpoint of one of its ancestors, does not have. */
    public static Checkpoint write(DatabaseState state, @Nullable Checkpoint previous) {
        Map<ChunkContent, ObjectReference> reusable = previous == null ? Map.of() : previous.chunkObjects;
        Map<ChunkContent, ObjectReference> chunkObjects = new HashMap<>();
        PersistentCatalog catalog = state.getPersistentCatalog();
        StateCheckpoint.Builder root = StateCheckpoint.newBuilder()
                .setFormatVersion(FormatVersions.CHECKPOINT)
                .setVersion(state.getVersion())
                .addAllSchemaNames(catalog.getSchemaNames());
        for (RelationDefinition definition : catalog.getRelations()) {
            StateCheckpoint.Relation.Builder relation = root.addRelationsBuilder()
                    .setDefinition(DefinitionEncoding.encodeRelation(definition))
                    .setDefinitionVersion(catalog.getDefinitionVersion(definition.id()));
            TableState table = state.findTableState(definition.id());
            if (table != null) {
                List<ChunkContent> chunks = splitIntoChunks(table);
                List<ObjectReference> objects = state.getStorage()
                        .getTransferWorkers()
                        .mapInParallel(
                                chunks,
                                chunk -> Objects.requireNonNullElseGet(
                                        reusable.get(chunk), () -> uploadChunk(state, chunk)));
                for (int index = 0; index < chunks.size(); index++) {
                    chunkObjects.put(chunks.get(index), objects.get(index));
                }
                relation.setCounters(table.encodeCounters()).addAllChunks(objects);
            }
        }
        return new Checkpoint(state, root.build(), chunkObjects);
    }

    /** Downloads the chunks of {@code root}. An absent chunk is error 72000. */
    public static Checkpoint read(TableStorage storage, String databasePrefix, StateCheckpoint root) {
        FormatVersions.checkVersion("checkpoint", root.getFormatVersion(), FormatVersions.CHECKPOINT);
        DatabaseState state = DatabaseState.createEmpty(storage, databasePrefix).withVersion(root.getVersion());
        PersistentCatalog catalog = PersistentCatalog.EMPTY;
        for (String schemaName : root.getSchemaNamesList()) {
            catalog = catalog.createSchema(schemaName);
        }
        Map<ChunkContent, ObjectReference> chunkObjects = new HashMap<>();
        for (StateCheckpoint.Relation relation : root.getRelationsList()) {
            RelationDefinition definition = DefinitionEncoding.decodeRelation(relation.getDefinition());
            catalog = catalog.addRelation(definition, relation.getDefinitionVersion());
            if (definition instanceof TableDefinition table) {
                state = state.withTable(readTable(storage, table, relation, chunkObjects));
            }
        }
        return new Checkpoint(state.withCatalog(catalog), root, chunkObjects);
    }

    public static List<ObjectReference> listChunks(StateCheckpoint root) {
        return root.getRelationsList().stream()
                .flatMap(relation -> relation.getChunksList().stream())
                .toList();
    }

    public DatabaseState getState() {
        return state;
    }

    public StateCheckpoint getRoot() {
        return root;
    }

    /** A tail chunk is large and short-lived, so it gets a checkpoint chunk of its own. */
    private static List<ChunkContent> splitIntoChunks(TableState table) {
        List<TableSegment> segments = table.getTree().listSegments();
        List<ChunkContent> chunks = new ArrayList<>();
        for (int startIndex = 0, index = 1; index <= segments.size(); index++) {
            if (index == segments.size()
                    || segments.get(index - 1).getRows() instanceof MemoryChunk
                    || segments.get(index).getRows() instanceof MemoryChunk
                    || HashCommon.mix(segments.get(index).getFirstRowId()) % AVERAGE_FILES_PER_CHUNK == 0) {
                chunks.add(new ChunkContent(table.getDefinition(), segments.subList(startIndex, index)));
                startIndex = index;
            }
        }
        return chunks;
    }

    private static ObjectReference uploadChunk(DatabaseState state, ChunkContent content) {
        CheckpointChunk.Builder chunk = CheckpointChunk.newBuilder().setFormatVersion(FormatVersions.CHECKPOINT);
        for (TableSegment segment : content.segments) {
            chunk.addSegments(encodeSegment(content.table, segment));
        }
        return state.getStorage()
                .getTransfers()
                .uploadBytes(
                        state.getUploadScope().createCheckpointKey(),
                        chunk.build().toByteString());
    }

    private static TableState readTable(
            TableStorage storage,
            TableDefinition definition,
            StateCheckpoint.Relation relation,
            Map<ChunkContent, ObjectReference> chunkObjects) {
        TableCounters counters = relation.getCounters();
        TableState table = TableState.createEmpty(definition)
                .withCounters(TableState.decodeCounters(counters), counters.getChangeCount());
        List<List<TableSegment>> chunks = storage.getTransferWorkers()
                .mapInParallel(relation.getChunksList(), object -> downloadChunk(storage, table, object));
        SegmentTree tree = SegmentTree.EMPTY;
        for (int index = 0; index < chunks.size(); index++) {
            chunkObjects.put(new ChunkContent(definition, chunks.get(index)), relation.getChunks(index));
            for (TableSegment segment : chunks.get(index)) {
                tree = tree.putSegment(segment);
            }
        }
        return table.withTree(tree);
    }

    private static List<TableSegment> downloadChunk(TableStorage storage, TableState table, ObjectReference object) {
        CheckpointChunk chunk;
        try {
            chunk = CheckpointChunk.parseFrom(storage.getTransfers().downloadBytes(object));
        } catch (InvalidProtocolBufferException exception) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED, "checkpoint chunk " + object.getKey() + " cannot be parsed", exception);
        }
        FormatVersions.checkVersion("checkpoint chunk", chunk.getFormatVersion(), FormatVersions.CHECKPOINT);
        return chunk.getSegmentsList().stream()
                .map(stored -> decodeSegment(storage, table, stored))
                .toList();
    }

    static SegmentRecord encodeSegment(TableDefinition table, TableSegment segment) {
        SegmentRecord.Builder stored = SegmentRecord.newBuilder()
                .setRowIds(segment.getRows().getRowIds().encodeSet())
                .setDeletedPositions(segment.getMask().toPositions().encodeSet());
        switch (segment.getRows()) {
            case StoredFile file -> stored.setFile(file.getDescriptor());
            case MemoryChunk rows ->
                stored.setInlineRows(RowBatchEncoding.encodeRows(rows.selectColumns(table.columns())))
                        .setSealed(rows.isSealed());
        }
        return stored.build();
    }

    static TableSegment decodeSegment(TableStorage storage, TableState table, SegmentRecord stored) {
        return new TableSegment(decodeRows(storage, table, stored), TableSegment.decodeMask(stored));
    }

    private static SegmentRows decodeRows(TableStorage storage, TableState table, SegmentRecord stored) {
        RowIdSet rowIds = RowIdSet.decodeSet(stored.getRowIds());
        if (stored.hasFile()) {
            return new StoredFile(storage, stored.getFile(), rowIds, table.getKeyColumns());
        }
        RowBatch rows = RowBatchEncoding.decodeRows(stored.getInlineRows(), table.getColumnTypes());
        MemoryChunk chunk = MemoryChunk.createChunk(
                rowIds.getFirstId(), table.getDefinition().columns(), table.getKeyColumns(), rows);
        return stored.getSealed() ? chunk.sealChunk() : chunk;
    }
}
