package io.wharf.table.write;

import com.google.common.base.Verify;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.Cancellation;
import io.wharf.common.FormatFeature;
import io.wharf.common.FutureResults;
import io.wharf.data.TableDefinition;
import io.wharf.table.ColumnLists;
import io.wharf.table.DataFile;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.SegmentData;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.index.MergedFileRuns;
import io.wharf.table.index.PrimaryKeyRuns;
import io.wharf.table.index.StoredIndex;
import io.wharf.table.projection.state.ProjectionDeltas;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.KeyCheck;
import io.wharf.table.proto.PartTarget;
import io.wharf.table.proto.ProjectionDelta;
import io.wharf.table.proto.WrittenPart;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.state.TableSubsets;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Combines the parts of one statement, which other nodes wrote, in a workspace. It sees their file descriptors and
 * deleted addresses, but none of their rows. The encoding methods are thread-safe; one thread calls the others.
 */
public final class PartAssembler {
    /** A table and its past version may share a chunk, and have different columns. */
    private record ChunkKey(long tableId, SegmentData chunk) {}

    private final Workspace workspace;
    private final UploadScope scope;
    private final TableState original;
    private final MaskEdits deletes;
    private final Map<Integer, List<DataFileDescriptor>> filesByPartIndex = new TreeMap<>();
    private final Map<Integer, List<TableSegment>> segmentsByPartIndex = new HashMap<>();

    /** Uploaded copies of in-memory rows, which would otherwise travel in every request that reads them. */
    private final Map<ChunkKey, List<StoredFile>> storedChunks = new ConcurrentHashMap<>();

    private final Map<Integer, ProjectionDelta> deltasByPartIndex = new TreeMap<>();

    private TableState masked;
    private TableState staged;

    public PartAssembler(Workspace workspace, long tableId) {
        this.workspace = workspace;
        this.scope = workspace.getUploadScope();
        this.original = ((DatabaseState) workspace.getSnapshot()).getTableState(tableId);
        this.deletes = new MaskEdits(original, scope);
        this.masked = original;
        this.staged = original;
    }

    /** Uploads those of {@code segments} that are in memory, unless an earlier call has. */
    public void storeMemoryRows(TableDefinition table, List<Segment> segments) {
        List<MemoryChunk> chunks = segments.stream()
                .map(Segment::data)
                .filter(data -> data instanceof MemoryChunk
                        && data.getRowCount() > 0
                        && !storedChunks.containsKey(new ChunkKey(table.id(), data)))
                .map(MemoryChunk.class::cast)
                .toList();
        try (DataFileWriter writer = new DataFileWriter(scope, table)) {
            List<Integer> endIndexes = new ArrayList<>();
            for (MemoryChunk chunk : chunks) {
                chunk.findRowsWithFileBases()
                        .ifPresentOrElse(
                                writer::appendPartialRows,
                                () -> writer.appendStream(chunk.readColumns(table.columns())));
                writer.endFile();
                endIndexes.add(writer.getFileCount());
            }
            List<DataFileDescriptor> files = writer.finishFiles();
            for (int index = 0; index < chunks.size(); index++) {
                storedChunks.put(
                        new ChunkKey(table.id(), chunks.get(index)),
                        assignRowIds(
                                table,
                                chunks.get(index),
                                files.subList(index == 0 ? 0 : endIndexes.get(index - 1), endIndexes.get(index))));
            }
        }
    }

    /** A chunk with large inherited or missing values needs several files. */
    private List<StoredFile> assignRowIds(TableDefinition table, MemoryChunk chunk, List<DataFileDescriptor> files) {
        List<StoredFile> copies = new ArrayList<>();
        int rowCount = 0;
        for (DataFileDescriptor file : files) {
            copies.add(new StoredFile(
                    scope.storage(),
                    file,
                    RowIdSet.createRange(chunk.getFirstRowId() + rowCount, file.getRowCount()),
                    ColumnLists.listKeyColumns(table)));
            rowCount += file.getRowCount();
        }
        Verify.verify(rowCount == chunk.getRowCount(), "%s of %s rows were stored", rowCount, chunk.getRowCount());
        return copies;
    }

    /** Returns the uploaded copies of {@code segment} with their parts of its mask, or itself if it has none. */
    private List<Segment> listCopies(TableDefinition table, Segment segment) {
        List<StoredFile> files = storedChunks.get(new ChunkKey(table.id(), segment.data()));
        if (files == null) {
            return List.of(segment);
        }
        return files.stream()
                .map(file -> new Segment(
                        file,
                        ((PagedMask) segment.deletions())
                                .sliceMask(
                                        (int) (file.getFirstRowId()
                                                - segment.data().getFirstRowId()),
                                        file.getRowCount())))
                .toList();
    }

    /** Does {@link TableSubsets#encodeSubset}, with the uploaded copies of in-memory rows. */
    public ByteString encodeSubset(TableDefinition table, List<Segment> segments) {
        return encodeSubset(table, segments, null);
    }

    /** Like {@link #encodeSubset}, for a part that looks up few keys of the written table. */
    public ByteString encodeSearchedSubset(TableDefinition table, List<Segment> segments) {
        boolean isWritten = table.id() == original.getDefinition().id();
        return encodeSubset(table, segments, isWritten ? PrimaryKeyRuns.findSearchedIndex(original) : null);
    }

    private ByteString encodeSubset(TableDefinition table, List<Segment> segments, @Nullable StoredIndex primaryIndex) {
        return TableSubsets.encodeSubset(
                table,
                segments.stream()
                        .flatMap(segment -> listCopies(table, segment).stream())
                        .toList(),
                scope.storage().getClusterFormat().allowsFeature(FormatFeature.SPARSE_PARTS) ? primaryIndex : null);
    }

    /** Encodes {@code table} for {@link PartTargets#decodeTarget}. The part may delete rows of {@code segments}. */
    public ByteString encodeTarget(TableDefinition table, List<Segment> segments) {
        // A part deletes only rows that its query found live, so it needs no masks, and no segment that no query read.
        List<Segment> unmasked = segments.stream()
                .filter(segment -> segment.data() instanceof DataFile
                        || storedChunks.containsKey(new ChunkKey(table.id(), segment.data())))
                .map(segment -> new Segment(segment.data(), PagedMask.EMPTY))
                .toList();
        return PartTarget.newBuilder()
                .setDatabasePrefix(scope.databasePrefix())
                .setVersion(scope.version())
                .setTable(encodeSubset(table, unmasked))
                .setCounters(original.encodeCounters())
                .build()
                .toByteString();
    }

    /** Returns {@code snapshot} with a further table that has the files of {@code parts}. No commit refers to them. */
    public DatabaseSnapshot addTemporaryTable(
            DatabaseSnapshot snapshot, TableDefinition definition, List<ByteString> parts) {
        TableState table = TableState.createEmpty(definition);
        for (ByteString part : parts) {
            for (DataFileDescriptor file : parsePart(part).getFilesList()) {
                table = table.appendFile(RowIdSpace.BULK, scope.storage(), file, PagedMask.EMPTY);
            }
        }
        return ((DatabaseState) snapshot).withTable(table);
    }

    /** Adds a result of {@link TableWriter#finishPart}. Returns false if it deletes a row that another part deleted. */
    public boolean addPart(int partIndex, ByteString bytes) {
        WrittenPart part = parsePart(bytes);
        filesByPartIndex.put(partIndex, part.getFilesList());
        deltasByPartIndex.put(partIndex, part.getProjectionDelta());
        return PartDeletes.applyDeletes(scope.storage(), part, deletes);
    }

    /** Appends the files to the table in the order of the part indexes. No part may follow. */
    public void stageFiles() {
        masked = deletes.buildTable();
        staged = masked;
        // A workspace's chunk must be its last segment, so it becomes a file if files follow it.
        TableSegment chunk = staged.findLastChunk(RowIdSpace.STAGED);
        if (chunk != null && filesByPartIndex.values().stream().anyMatch(files -> !files.isEmpty())) {
            storeMemoryRows(staged.getDefinition(), List.of(chunk.asSegment()));
            for (Segment copy : listCopies(staged.getDefinition(), chunk.asSegment())) {
                staged = staged.withTree(staged.getTree()
                        .putSegment(new TableSegment((StoredFile) copy.data(), (PagedMask) copy.deletions())));
            }
        }
        filesByPartIndex.forEach((partIndex, files) -> {
            long firstAddress = staged.getCounters().nextStagedId();
            for (DataFileDescriptor file : files) {
                staged = staged.appendFile(RowIdSpace.STAGED, scope.storage(), file, PagedMask.EMPTY);
            }
            segmentsByPartIndex.put(
                    partIndex,
                    files.isEmpty() ? List.of() : staged.getTree().listSegments(firstAddress, RowIdSpace.STAGED.endId));
        });
    }

    /** Returns the encoder of the {@link PartTargets#checkKeys} input for some staged parts, or empty if they add no key. See {@link TableWriter#assumeVacantKeys} for {@code keysAreVacant}. */
    public Optional<Supplier<ByteString>> prepareKeyCheck(List<Integer> partIndexes, boolean keysAreVacant) {
        List<TableSegment> newFiles = partIndexes.stream()
                .flatMap(index -> Objects.requireNonNull(segmentsByPartIndex.get(index)).stream())
                .toList();
        if (newFiles.isEmpty() || !staged.hasPrimaryKey()) {
            return Optional.empty();
        }
        long firstAddress = keysAreVacant ? original.getCounters().nextStagedId() : 0;
        List<Segment> overlapping = newFiles.stream()
                .flatMap(file ->
                        staged
                                .getTree()
                                .listSegments(
                                        firstAddress,
                                        Long.MAX_VALUE,
                                        file.getRows().getKeyRange())
                                .stream())
                .distinct()
                .filter(segment -> segment.getLiveRowCount() > 0)
                .map(TableSegment::asSegment)
                .toList();
        TableDefinition table = staged.getDefinition();
        storeMemoryRows(table, overlapping);
        StoredIndex primaryIndex = keysAreVacant
                ? null
                : PrimaryKeyRuns.findIndexForBulkSearch(
                        staged,
                        newFiles.stream().mapToLong(TableSegment::getRowCount).sum());
        return Optional.of(() -> KeyCheck.newBuilder()
                .setTable(encodeSubset(table, overlapping, primaryIndex))
                .addAllNewFileAddresses(
                        newFiles.stream().map(TableSegment::getFirstRowId).toList())
                .build()
                .toByteString());
    }

    /** Returns the workspace with the changes of all parts, whose primary keys the caller has checked. It checks the unique indexes, and merges the runs. */
    public Workspace finishWrite(MergeTaskRunner runner) {
        new UniqueChecks(scope.storage(), staged)
                .checkNewRows(original.getCounters().nextStagedId(), Set.of());
        List<DataFileDescriptor> files =
                filesByPartIndex.values().stream().flatMap(List::stream).toList();
        boolean hasPartialFiles = files.stream().anyMatch(DataFileDescriptor::hasBases);
        Workspace target = hasPartialFiles
                ? workspace.recordBaseVersion(original.getDefinition().id())
                : workspace;
        CompletableFuture<MergedFileRuns> indexRuns = CompletableFuture.supplyAsync(
                Cancellation.propagateCancellation(() -> MergedFileRuns.mergeRuns(scope.storage(), files, runner)),
                Thread::startVirtualThread);
        try {
            TableState table = original.getProjections().isEmpty()
                    ? staged
                    : ProjectionDeltas.addStatement(
                            workspace.describeWrite(original.getDefinition().id()),
                            staged,
                            ProjectionDeltas.mergeParts(
                                    scope, original, List.copyOf(deltasByPartIndex.values()), runner));
            return target.withDeletes(table)
                    .addMergedRuns(original.getDefinition().id(), FutureResults.awaitResult(indexRuns))
                    .recordStepKeys(workspace, masked);
        } finally {
            // No task may upload once the caller has unpinned the snapshot.
            indexRuns.handle((_, _) -> true).join();
        }
    }

    private static WrittenPart parsePart(ByteString bytes) {
        try {
            return WrittenPart.parseFrom(bytes);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
