package io.wharf.table.checkpoint;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.wharf.common.FormatFeature;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.proto.CheckpointChunk;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.SegmentEncoding;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.write.UploadScope;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The chunk objects that hold {@code table} in a {@link Checkpoint}, ordered by first row id. */
record TableChunks(TableState table, List<Chunk> chunks) {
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
            Map<ByteString, ObjectReference> objectsByHash) {
        List<Chunk> oldChunks = previous != null
                        && previous.table.getDefinition().equals(table.getDefinition())
                        && previous.table.getTree().hasStoredSets()
                                == table.getTree().hasStoredSets()
                ? previous.chunks
                : List.of();
        List<Chunk> chunks = new ArrayList<>();
        List<List<TableSegment>> contents = new ArrayList<>();
        if (previous == null || oldChunks.isEmpty()) {
            splitIntoChunks(table.getTree(), 0, Long.MAX_VALUE, contents);
        } else {
            BitSet changed = previous.findChangedChunks(table);
            int end = 0;
            for (int start = changed.nextSetBit(0); start >= 0; start = changed.nextSetBit(end)) {
                chunks.addAll(oldChunks.subList(end, start));
                end = changed.nextClearBit(start);
                long fromRowId = start == 0 ? 0 : oldChunks.get(start).firstRowId;
                long toRowId = end == oldChunks.size() ? Long.MAX_VALUE : oldChunks.get(end).firstRowId;
                splitIntoChunks(table.getTree(), fromRowId, toRowId, contents);
            }
            chunks.addAll(oldChunks.subList(end, oldChunks.size()));
        }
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
        return new TableChunks(table, chunks);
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
    private BitSet findChangedChunks(TableState newTable) {
        long[] firstRowIds = chunks.stream().mapToLong(Chunk::firstRowId).toArray();
        BitSet changed = new BitSet();
        for (TableSegment segment : table.getTree().listDifferences(newTable.getTree())) {
            TableSegment oldSegment = table.getTree().findSegment(segment.getFirstRowId());
            TableSegment newSegment = newTable.getTree().findSegment(segment.getFirstRowId());
            if (oldSegment != null
                    && newSegment != null
                    && RecentDeleteChunks.haveSameRecord(newTable.getTree(), oldSegment, newSegment)) {
                continue;
            }
            int searchResult = Arrays.binarySearch(firstRowIds, segment.getFirstRowId());
            int index = searchResult >= 0 ? searchResult : Math.max(0, -searchResult - 2);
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
