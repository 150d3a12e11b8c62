package io.wharf.table.checkpoint;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.wharf.common.FormatFeature;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.index.IndexChunks;
import io.wharf.table.proto.CheckpointChunk;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.PackedFiles;
import io.wharf.table.state.SegmentEncoding;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.write.UploadScope;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The chunk objects that hold {@code table} in a {@link Checkpoint}, ordered by first row id: those of its segments, and its {@link RecentDeleteChunks}. */
record TableChunks(TableState table, List<Chunk> chunks, List<Chunk> deleteChunks) {
    private static final int AVERAGE_FILES_PER_CHUNK = 128;
    private static final int TAIL_CHUNKS_PER_TASK = 32;
    private static final int MIN_LARGE_ID_SET_BYTES = 32 << 10;
    private static final long MAX_CONVERTED_TABLE_BYTES = 256 << 20;

    /** The copies of a chunk that exist while it is encoded or decoded. */
    static final int COPY_COUNT = 3;

    interface Uploader {
        ObjectReference uploadChunk(String key, ByteString content);
    }

    /** {@code hash} is empty for a chunk of in-memory rows. */
    record Chunk(long firstRowId, ObjectReference object, ByteString hash) {}

    /**
     * Encodes the chunks that differ from {@code previous}, and uploads those that {@code objectsByHash} does not have. It
     * does not visit the segments of the other chunks.
     */
    static TableChunks writeChunks(
            UploadScope scope,
            Uploader uploader,
            TableState table,
            @Nullable TableChunks previous,
            Map<ByteString, ObjectReference> objectsByHash,
            IndexChunks.ChunkStore store) {
        List<Chunk> oldChunks = previous != null
                        && previous.table.getDefinition().equals(table.getDefinition())
                        && previous.table.getTree().hasStoredSets()
                                == table.getTree().hasStoredSets()
                ? previous.chunks
                : List.of();
        List<Chunk> oldDeleteChunks = previous == null || oldChunks.isEmpty() ? List.of() : previous.deleteChunks;
        SegmentTree oldTree = previous == null || oldChunks.isEmpty() ? table.getTree() : previous.table.getTree();
        List<TableSegment> differences = oldTree.listDifferences(table.getTree());
        List<List<TableSegment>> contents = new ArrayList<>();
        List<Chunk> chunks = retainChunks(
                oldChunks,
                findChangedChunks(oldChunks, oldTree, table.getTree(), differences),
                (fromRowId, toRowId) -> splitIntoChunks(table.getTree(), fromRowId, toRowId, contents));
        BitSet changedDeleteChunks = new BitSet();
        differences.forEach(segment -> changedDeleteChunks.set(findChunkIndex(oldDeleteChunks, segment)));
        List<Chunk> deleteChunks = new ArrayList<>();
        deleteChunks.addAll(retainChunks(
                oldDeleteChunks,
                changedDeleteChunks,
                (fromRowId, toRowId) ->
                        RecentDeleteChunks.writeChunks(table.getTree(), fromRowId, toRowId, store, deleteChunks)));
        deleteChunks.sort(Comparator.comparingLong(Chunk::firstRowId));
        scope.storage()
                .getTransferWorkers()
                .mapInParallel(
                        groupIntoTasks(contents),
                        task -> task.stream()
                                .map(segments -> scope.storage()
                                        .getCheckpointMemory()
                                        .runTask(
                                                COPY_COUNT * measureSegments(segments) + measureSpilledRows(segments),
                                                () -> writeChunk(scope, uploader, table, segments, objectsByHash)))
                                .toList())
                .forEach(chunks::addAll);
        chunks.sort(Comparator.comparingLong(Chunk::firstRowId));
        return new TableChunks(table, chunks, deleteChunks);
    }

    /** Returns the unchanged ones of {@code oldChunks}, and passes the first row id and the end of each range of others to {@code rangeWriter}. */
    private static List<Chunk> retainChunks(List<Chunk> oldChunks, BitSet changed, BiConsumer<Long, Long> rangeWriter) {
        List<Chunk> chunks = new ArrayList<>();
        if (oldChunks.isEmpty()) {
            rangeWriter.accept(0L, Long.MAX_VALUE);
            return chunks;
        }
        int end = 0;
        for (int start = changed.nextSetBit(0); start >= 0; start = changed.nextSetBit(end)) {
            chunks.addAll(oldChunks.subList(end, start));
            end = changed.nextClearBit(start);
            rangeWriter.accept(
                    start == 0 ? 0 : oldChunks.get(start).firstRowId,
                    end == oldChunks.size() ? Long.MAX_VALUE : oldChunks.get(end).firstRowId);
        }
        chunks.addAll(oldChunks.subList(end, oldChunks.size()));
        return chunks;
    }

    /** Returns the index of the chunk whose range has the first row id of {@code segment}. The first range starts at 0. */
    private static int findChunkIndex(List<Chunk> chunks, TableSegment segment) {
        int searchResult =
                Collections.binarySearch(Lists.transform(chunks, Chunk::firstRowId), segment.getFirstRowId());
        return searchResult >= 0 ? searchResult : Math.max(0, -searchResult - 2);
    }

    static boolean packsDescriptors(TableStorage storage) {
        return storage.getClusterFormat().allowsFeature(FormatFeature.PACKED_DESCRIPTORS);
    }

    /** Encoding and uploading all tail chunks at once would take the cores and the disks from the commits. */
    private static List<List<List<TableSegment>>> groupIntoTasks(List<List<TableSegment>> contents) {
        List<List<List<TableSegment>>> tasks = new ArrayList<>();
        List<List<TableSegment>> tailContents = new ArrayList<>();
        for (List<TableSegment> segments : contents) {
            if (segments.getFirst().getRows() instanceof MemoryChunk) {
                tailContents.add(segments);
            } else {
                tasks.add(List.of(segments));
            }
        }
        tasks.addAll(Lists.partition(tailContents, TAIL_CHUNKS_PER_TASK));
        return tasks;
    }

    private static long measureSegments(List<TableSegment> segments) {
        return segments.stream()
                .mapToLong(segment -> segment.getMemoryBytes()
                        + segment.getMetadataBytes()
                        + (segment.getRows() instanceof MemoryChunk chunk ? chunk.computeDenseBytes() : 0))
                .sum();
    }

    /** Spilled rows are decoded into one more copy. */
    private static long measureSpilledRows(List<TableSegment> segments) {
        return segments.stream()
                .filter(segment -> segment.getRows() instanceof MemoryChunk chunk && chunk.isSpilled())
                .mapToLong(TableSegment::getMemoryBytes)
                .sum();
    }

    /** A chunk of files also counts if the next one changed, because the boundary between them may have gone. */
    private static BitSet findChangedChunks(
            List<Chunk> chunks, SegmentTree oldTree, SegmentTree newTree, List<TableSegment> differences) {
        BitSet changed = new BitSet();
        for (TableSegment segment : differences) {
            TableSegment oldSegment = oldTree.findSegment(segment.getFirstRowId());
            TableSegment newSegment = newTree.findSegment(segment.getFirstRowId());
            if (oldSegment != null
                    && newSegment != null
                    && RecentDeleteChunks.haveSameRecord(newTree, oldSegment, newSegment)) {
                continue;
            }
            int index = findChunkIndex(chunks, segment);
            changed.set(index > 0 && !chunks.get(index - 1).hash.isEmpty() ? index - 1 : index, index + 1);
        }
        return changed;
    }

    /** Boundaries depend only on the segments. */
    private static void splitIntoChunks(
            SegmentTree tree, long fromRowId, long toRowId, List<List<TableSegment>> output) {
        List<TableSegment> segments = tree.listSegments(fromRowId, toRowId);

        for (int startIndex = 0, index = 1; index <= segments.size(); index++) {
            if (index == segments.size()
                    || needsOwnChunk(tree, segments.get(index - 1))
                    || needsOwnChunk(tree, segments.get(index))
                    || HashCommon.mix(segments.get(index).getFirstRowId()) % AVERAGE_FILES_PER_CHUNK == 0) {
                output.add(segments.subList(startIndex, index));
                startIndex = index;
            }
        }
    }

    /** A tail chunk is large and short-lived. So is an id set that waits for a fold, unless the table has yet to be converted. */
    private static boolean needsOwnChunk(SegmentTree tree, TableSegment segment) {
        return segment.getRows() instanceof MemoryChunk
                || (segment.getRows().getRowIds().getHeapBytes() >= MIN_LARGE_ID_SET_BYTES
                        && tree.hasStoredSets()
                        && tree.getFoldableBytes() <= MAX_CONVERTED_TABLE_BYTES);
    }

    private static Chunk writeChunk(
            UploadScope scope,
            Uploader uploader,
            TableState table,
            List<TableSegment> segments,
            Map<ByteString, ObjectReference> objectsByHash) {
        List<TableSegment> stored =
                Lists.transform(segments, segment -> RecentDeleteChunks.omitPositions(table.getTree(), segment));
        CheckpointChunk chunk = segments.getFirst().getRows() instanceof StoredFile && packsDescriptors(scope.storage())
                ? PackedFiles.encodeChunk(stored)
                : CheckpointChunk.newBuilder()
                        .setFormatVersion(FormatVersions.CHECKPOINT_CHUNK)
                        .addAllSegments(stored.stream()
                                .map(segment -> SegmentEncoding.encodeSegment(table.getDefinition(), segment))
                                .toList())
                        .build();
        ByteString content = chunk.toByteString();
        ByteString hash = segments.getFirst().getRows() instanceof MemoryChunk
                ? ByteString.EMPTY
                : ByteString.copyFrom(Hashing.sha256()
                        .hashBytes(content.asReadOnlyByteBuffer())
                        .asBytes());
        ObjectReference object = hash.isEmpty() ? null : objectsByHash.get(hash);
        if (object == null) {
            object = uploader.uploadChunk(scope.createCheckpointKey(), content);
        }
        return new Chunk(segments.getFirst().getFirstRowId(), object, hash);
    }
}
