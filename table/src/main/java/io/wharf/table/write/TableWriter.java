package io.wharf.table.write;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.duckdb.ParquetFiles;
import io.wharf.table.ColumnLists;
import io.wharf.table.ColumnRange;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.index.IndexLayout;
import io.wharf.table.index.MergedFileRuns;
import io.wharf.table.index.StoredIndex;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.partial.PartialRowList;
import io.wharf.table.partial.PartialUpdate;
import io.wharf.table.partial.RowResolver;
import io.wharf.table.projection.state.DeltaCollector;
import io.wharf.table.projection.state.ProjectionDeltas;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.WrittenPart;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.PersistentCatalog;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one statement to one table. One thread uses it. Keys are checked at the end of the statement, after all
 * its deletes. A small write stays in memory and is committed inline; a large one is uploaded as files.
 */
public final class TableWriter implements AutoCloseable {
    static final long INLINE_BYTE_LIMIT = 2 << 20;

    /** Partial rows are measured by their boxed form, which is several times as large as the form in a commit. */
    static final long PARTIAL_INLINE_BYTE_LIMIT = 3 * INLINE_BYTE_LIMIT;

    /** Bounds the inline rows of all tables, which the owner receives in one request. */
    private static final long TRANSACTION_INLINE_BYTE_LIMIT = 8 << 20;
    /** Rows up to this size may use the limit of the transaction once more, since they would make a very small file. */
    private static final long SMALL_FILE_BYTES = 512 << 10;
    /** The description of a file would be about as large as these rows. */
    private static final long ALWAYS_INLINE_BYTES = 4 << 10;
    /** See {@link #extendInlineLimit}. */
    private static final int CATCH_UP_INLINE_FACTOR = 3;

    /** The most flushed tail chunks that the uncommitted partial rows of a table keep in the heap. */
    private static final int MAX_FLUSHED_BASE_COUNT = 2;

    /** Nodes prefetch a small announcement whole, so the files of a very large write must not arrive one by one. */
    private static final int MAX_EARLY_ANNOUNCEMENT_COUNT = 16;

    /** What happens when the statement inserts one key twice. */
    public enum RepeatedKeyPolicy {
        /** Error 23505. */
        UNIQUE_VIOLATION,
        /** Error 21000; 23505 if each new row replaces a deleted one, because then updates of keys have collided. */
        CARDINALITY_VIOLATION,
        /** The later row is skipped, and so is a row whose key the table had before the statement. */
        SKIP
    }

    private final Workspace workspace;
    private final TableState original;
    private final RepeatedKeyPolicy policy;
    private final TableStorage storage;
    private final MaskEdits deletes;
    private final DataFileWriter fileWriter;
    private final AtomicInteger announcedFileCount = new AtomicInteger();

    /** With {@link RepeatedKeyPolicy#SKIP}: a table of the rows that this statement has accepted. */
    private TableState acceptedRows;

    /** The indexes of ON CONFLICT. */
    private List<IndexLayout> arbiters;

    /** Null if the table has no projections, or if the commit derives their delta from less. */
    private @Nullable DeltaCollector collector;

    private boolean keysAreVacant;
    private boolean checksUniqueIndexes = true;
    private boolean keepsUniqueKeys;
    private int inlineFactor;
    private boolean hasPartialRows;
    /** The number of appended rows minus the number of deleted rows. */
    private long rowCountChange;

    TableWriter(Workspace workspace, TableState original, RepeatedKeyPolicy policy) {
        this.workspace = workspace;
        this.original = original;
        this.policy = policy;
        storage = workspace.getBase().getStorage();
        deletes = new MaskEdits(original, workspace.getUploadScope());
        inlineFactor = workspace.getUploadScope().inlineFactor();
        fileWriter = new DataFileWriter(workspace.getUploadScope(), original.getDefinition(), this::announceFile);
        collector =
                original.getProjections().isEmpty() ? null : new DeltaCollector(workspace.getUploadScope(), original);
        fileWriter.setCollector(collector);
        acceptedRows = original.withTree(SegmentTree.EMPTY);
        StoredIndex primaryIndex = original.getIndexes().findPrimaryIndex();
        arbiters = primaryIndex == null ? List.of() : List.of(primaryIndex.layout());
    }

    /**
     * Deletes the rows at the first {@code count} of {@code addresses}, which come from the workspace's snapshot. Negative
     * addresses are ignored.
     *
     * @return the indexes of the addresses that this statement had deleted already
     */
    @CanIgnoreReturnValue
    public BitSet deleteRows(long[] addresses, int count) {
        BitSet repeated = new BitSet();
        for (int index = 0; index < count; index++) {
            if (addresses[index] >= 0 && !deleteRow(addresses[index])) {
                repeated.set(index);
            }
        }
        return repeated;
    }

    /** Deletes the live row of the snapshot at {@code address}. Returns false if this statement had deleted it already. */
    public boolean deleteRow(long address) {
        boolean isDeleted = deletes.deleteRow(address);
        rowCountChange -= isDeleted ? 1 : 0;
        return isDeleted;
    }

    /** Deletes the live rows of {@code segment} without reading them, and returns their number. */
    public int deleteSegment(Segment segment) {
        return deletePositions(segment, ColumnRange.markAllRows(segment.data().getRowCount()));
    }

    /** Deletes the live rows of {@code segment} whose bits {@code words} has, and returns their number. */
    int deletePositions(Segment segment, long[] words) {
        int rowCount = deletes.deletePositions(segment, words);
        rowCountChange -= rowCount;
        return rowCount;
    }

    /** Offers {@code columns} of the rows that this statement has just deleted at the ascending {@code addresses}. Each row is offered at most once. */
    public void offerDeletedRows(long[] addresses, List<ColumnDefinition> columns, RowBatch rows) {
        if (collector != null) {
            collector.addDeletedRows(addresses, columns, rows);
        }
    }

    /** Returns whether this statement has deleted the live row of the snapshot at {@code address}. */
    public boolean hasDeletedRow(long address) {
        return deletes.isDeleted(address);
    }

    /**
     * Inserts {@code rows}, which has exactly the table's column types. A NULL in a NOT NULL column is error 23502.
     *
     * @return the indexes of the rows that {@link RepeatedKeyPolicy#SKIP} skipped
     */
    @CanIgnoreReturnValue
    public BitSet appendRows(RowBatch rows) {
        ConstraintChecks.checkNotNull(original.getDefinition(), rows);
        ParquetFiles.checkWritable(rows);
        if (policy == RepeatedKeyPolicy.SKIP && !arbiters.isEmpty()) {
            return appendRowsWithNewKeys(rows);
        }
        fileWriter.appendRows(rows);
        rowCountChange += rows.rowCount();
        return new BitSet();
    }

    /**
     * Inserts the rows at {@code rowIndexes} of {@code rows} as the next versions of those at {@code addresses}, which this statement has deleted, and
     * whose primary keys they keep. In the columns {@code inheritedIndexes}, none of which is indexed, a NULL stands for the old value.
     */
    public void updateRows(RowBatch rows, int[] rowIndexes, long[] addresses, BitSet inheritedIndexes) {
        PartialUpdate update = new PartialUpdate(original, rows, rowIndexes, addresses, inheritedIndexes);
        update.findRowWithRequiredNull().ifPresent(row -> ConstraintChecks.checkNotNull(original.getDefinition(), row));
        ParquetFiles.checkWritable(update.getStoredValues());
        fileWriter.appendPartialRows(fileWriter.completeRows(
                update.getRows(), row -> original.getCounters().replacesFinalRow(row)));
        rowCountChange += rowIndexes.length;
        hasPartialRows = true;
    }

    /** Inserts the live rows of {@code chunk}, which is a segment of another table with {@code sourceColumns}. */
    void copyRows(TableSegment chunk, List<ColumnDefinition> sourceColumns, boolean keepsPartialRows) {
        if (keepsPartialRows) {
            fileWriter.appendLiveRows(chunk, true);
        } else {
            fileWriter.appendStream(chunk.readLiveRows(sourceColumns));
        }
        rowCountChange += chunk.getLiveRowCount();
        if (!fileWriter.getBufferedPartialRows().isEmpty()) {
            // They replace no row of this table, so only a file can name their bases.
            fileWriter.endFile();
        }
    }

    /** Applies the policy to the indexes {@code indexNames} instead of the primary key. A repeated key of any other is error 23505. */
    public void setArbiters(List<String> indexNames) {
        arbiters = IndexLayout.listNamedLayouts(original.getDefinition()).stream()
                .filter(layout -> indexNames.contains(layout.getDefinition().name()))
                .toList();
        acceptedRows = original.removeAllRows();
    }

    /** Declares that the rows of the table and the statement together satisfy the unique indexes. */
    void skipUniqueChecks() {
        checksUniqueIndexes = false;
    }

    /** Declares that the statement replaces each row that it deletes by one with the same keys in all unique indexes. */
    public void assumeKeptUniqueKeys() {
        keepsUniqueKeys = true;
    }

    /** Declares that the statement deletes each row of the table whose key it inserts, so that only its own rows can collide. */
    public void assumeVacantKeys() {
        keysAreVacant = true;
    }

    /**
     * Lets rows that fit the inline limit by themselves stay inline beside several times as many earlier ones. Otherwise the
     * rounds of a catch-up would keep uploading the rows that changed during their previous upload.
     */
    public void extendInlineLimit() {
        inlineFactor = CATCH_UP_INLINE_FACTOR;
        skipDeltaCollection();
    }

    /** Leaves the projection delta to the commit, which corrects an earlier one. Call it before any change. */
    void skipDeltaCollection() {
        collector = null;
        fileWriter.setCollector(null);
    }

    /** Checks the keys (23505 or 21000), waits for the uploads, and returns the workspace with the statement's changes. */
    public Workspace finish() {
        TableState masked = deletes.buildTable();
        TableState table = masked;
        boolean keysAreChecked = !table.hasPrimaryKey()
                || (policy == RepeatedKeyPolicy.SKIP && isPrimaryKeyArbiter())
                || !fileWriter.hasRows();
        boolean ownRowsFit = fitsInline(0, 0, 1);
        int limitFactor = ownRowsFit ? inlineFactor : 1;
        if (!keysAreChecked && ownRowsFit) {
            checkBufferedKeys(masked);
            keysAreChecked = true;
        }
        // A workspace has at most one chunk for each table. A chunk that cannot grow is replaced with its live rows.
        TableSegment chunk = table.findLastChunk(RowIdSpace.STAGED);
        Workspace target = hasPartialRows
                ? workspace.recordBaseVersion(original.getDefinition().id())
                : workspace;
        if (chunk != null && fileWriter.hasRows() && !canAppendTo((MemoryChunk) chunk.getRows(), limitFactor)) {
            fileWriter.appendLiveRows(chunk, true);
            // The rows get the stored values of their bases, with which they may exceed the inline limit.
            if (countFlushedBases((MemoryChunk) chunk.getRows()) > MAX_FLUSHED_BASE_COUNT) {
                fileWriter.releaseMemoryBases();
            }
            table = table.withTree(table.getTree().removeSegment(chunk));
            target = target.withMovedChunk(original.getDefinition().id(), chunk);
        }
        if (fitsInline(0, 0, limitFactor)) {
            table = fileWriter.getBufferedBatches().isEmpty()
                    ? table
                    : table.appendRows(RowIdSpace.STAGED, concatenateBufferedRows());
            table = table.appendPartialRows(RowIdSpace.STAGED, fileWriter.getBufferedPartialRows());
            checkUniqueIndexes(table);
            fileWriter.close();
            return target.withDeletes(addDelta(table)).recordStepKeys(workspace, masked);
        }
        // The deletes are uploaded, and prefetched by other nodes, while the workers write the last file.
        fileWriter.endFile();
        Workspace deleting = target.withDeletes(table);
        deleting.announceDeletes(original.getDefinition().id());
        table = stageFiles((TableState)
                deleting.getSnapshot().getTable(original.getDefinition().id()));
        if (!keysAreChecked) {
            checkFileKeys(table);
        }
        checkUniqueIndexes(table);
        fileWriter.close();
        MergedFileRuns runs = MergedFileRuns.mergeRuns(
                storage,
                fileWriter.finishFiles(),
                new MergeTasks(workspace.getUploadScope(), original.getDefinition()));
        return deleting.withWrite(addDelta(table))
                .addMergedRuns(original.getDefinition().id(), runs)
                .recordStepKeys(workspace, masked);
    }

    /** Returns {@code table}, which has all changes of the statement, with their projection delta if that is large. */
    private TableState addDelta(TableState table) {
        return Optional.ofNullable(collector)
                .flatMap(rows -> rows.finishStatement(table))
                .map(delta -> ProjectionDeltas.addStatement(
                        workspace.describeWrite(original.getDefinition().id()), table, delta))
                .orElse(table);
    }

    /** Returns the workspace with files of complete rows in place of its {@code chunk}. Call it instead of any other method. */
    Workspace finishWithUploadedChunk(TableSegment chunk) {
        skipDeltaCollection();
        fileWriter.appendLiveRows(chunk, false);
        return workspace
                .withMovedChunk(original.getDefinition().id(), chunk)
                .withWrite(stageFiles(original.withTree(original.getTree().removeSegment(chunk))));
    }

    /** Ends the current file, so that later rows go to the next one. */
    public void endFile() {
        fileWriter.endFile();
    }

    /** Uploads all rows, and returns the changes for {@link PartAssembler#addPart}. It does not check the keys. */
    public ByteString finishPart() {
        TableState masked = deletes.buildTable();
        WrittenPart.Builder part = WrittenPart.newBuilder();
        fileWriter.endFile();
        PartDeletes.encodeDeletes(workspace.getUploadScope(), masked, original, part);
        part.addAllFiles(fileWriter.finishFiles());
        if (collector != null) {
            part.setProjectionDelta(collector.finishPart(stageFiles(masked)));
        }
        return part.build().toByteString();
    }

    /** Abandons the write if it is not finished. */
    @Override
    public void close() {
        fileWriter.close();
        if (collector != null) {
            collector.close();
        }
    }

    /** A part's workspace has no catalog, and announces nothing: its coordinator announces all files at once. */
    private void announceFile(DataFileDescriptor file) {
        PersistentCatalog catalog = workspace.getBase().getPersistentCatalog();
        if (catalog.getDefinitionVersion(original.getDefinition().id()) < 0
                || announcedFileCount.incrementAndGet() > MAX_EARLY_ANNOUNCEMENT_COUNT) {
            return;
        }
        workspace
                .getUploadScope()
                .announceUploads(TableWrite.newBuilder()
                        .setTableId(original.getDefinition().id())
                        .addFiles(SegmentRecord.newBuilder().setFile(file)));
    }

    private RepeatedKeyPolicy getErrorPolicy() {
        return rowCountChange == 0 || !isPrimaryKeyArbiter() ? RepeatedKeyPolicy.UNIQUE_VIOLATION : policy;
    }

    private boolean isPrimaryKeyArbiter() {
        return !arbiters.isEmpty() && arbiters.getFirst().isPrimaryKey();
    }

    private void checkUniqueIndexes(TableState table) {
        boolean addsKeys = !keepsUniqueKeys || rowCountChange != 0;
        if (checksUniqueIndexes && addsKeys && table.getDefinition().hasUniqueIndex()) {
            boolean mayRepeatRow = policy == RepeatedKeyPolicy.CARDINALITY_VIOLATION && rowCountChange != 0;
            new UniqueChecks(storage, table)
                    .checkNewRows(
                            original.getCounters().nextStagedId(),
                            arbiters.stream()
                                    .filter(_ -> mayRepeatRow)
                                    .map(IndexLayout::getId)
                                    .collect(Collectors.toSet()));
        }
    }

    private boolean canAppendTo(MemoryChunk chunk, int limitFactor) {
        return !chunk.isSealed()
                && fitsInline(chunk.getRowCount(), chunk.getSizeBytes(), limitFactor)
                && countFlushedBases(chunk) <= MAX_FLUSHED_BASE_COUNT;
    }

    private long countFlushedBases(MemoryChunk chunk) {
        PartialRowList rows = chunk.findPartialRows();
        return rows == null
                ? 0
                : rows.listCommittedChunks().stream()
                        .map(MemoryChunk::getFirstRowId)
                        .distinct()
                        .map(original.getTree()::findSegment)
                        .filter(segment -> segment == null || segment.getRows() instanceof StoredFile)
                        .count();
    }

    private boolean fitsInline(int additionalRowCount, long additionalBytes, int limitFactor) {
        return fileWriter.getFileCount() == 0
                && fileWriter.getBufferedRowCount() + additionalRowCount
                        <= limitFactor * storage.getOptions().inlineRowLimit()
                && fitsByteLimits(fileWriter.getBufferedBytes() + additionalBytes, limitFactor);
    }

    private boolean fitsByteLimits(long sizeBytes, int limitFactor) {
        return sizeBytes <= ALWAYS_INLINE_BYTES
                || (sizeBytes
                                <= Math.max(
                                        limitFactor * INLINE_BYTE_LIMIT,
                                        stagesPartialRows() ? PARTIAL_INLINE_BYTE_LIMIT : 0)
                        && sizeBytes
                                        + workspace.computeInlineBytes()
                                        - workspace.getInlineBytes(
                                                original.getDefinition().id())
                                <= (limitFactor + (sizeBytes <= SMALL_FILE_BYTES ? 1 : 0))
                                        * TRANSACTION_INLINE_BYTE_LIMIT);
    }

    private boolean stagesPartialRows() {
        TableSegment chunk = original.findLastChunk(RowIdSpace.STAGED);
        return hasPartialRows || (chunk != null && chunk.asSegment().data().isPartial());
    }

    private BitSet appendRowsWithNewKeys(RowBatch rows) {
        BitSet skipped = new ConflictFilter(storage, arbiters).findSkippedRows(rows, List.of(original, acceptedRows));
        int[] acceptedIndexes = new int[rows.rowCount()];
        int acceptedCount = 0;
        for (int index = 0; index < rows.rowCount(); index++) {
            if (!skipped.get(index)) {
                acceptedIndexes[acceptedCount++] = index;
            }
        }
        RowBatch accepted = skipped.isEmpty() ? rows : rows.gather(acceptedIndexes, acceptedCount);
        int previousFileCount = fileWriter.getFileCount();
        fileWriter.appendRows(accepted);
        acceptedRows = fileWriter.getFileCount() == previousFileCount
                ? acceptedRows.appendRows(RowIdSpace.STAGED, accepted)
                : stageFiles(original.removeAllRows());
        return skipped;
    }

    private RowBatch concatenateBufferedRows() {
        return RowBatch.concatenate(original.getColumnTypes(), fileWriter.getBufferedBatches());
    }

    private void checkBufferedKeys(TableState masked) {
        RowBatch keyColumns = ColumnLists.concatenateKeys(original.getDefinition(), fileWriter.getBufferedBatches());
        if (!fileWriter.getBufferedPartialRows().isEmpty()) {
            keyColumns = RowBatch.concatenate(
                    ColumnLists.listColumnTypes(original.getKeyColumns()),
                    List.of(
                            keyColumns,
                            RowResolver.readRows(fileWriter.getBufferedPartialRows(), original.getKeyColumns())));
        }
        KeyBatch keys = KeyBatch.encodeKeys(keyColumns);
        BitSet repeated = keys.findRepeatedKeys();
        if (!repeated.isEmpty() && getErrorPolicy() == RepeatedKeyPolicy.CARDINALITY_VIOLATION) {
            throw TableErrors.createCardinalityViolation();
        }
        // Without this statement's deletes, the search for an updated key ends at its newest version instead of
        // visiting all.
        long[] addresses = keysAreVacant ? null : original.findKeys(keyColumns);
        for (int index = 0; index < keys.size(); index++) {
            if (repeated.get(index)
                    || (addresses != null
                            && addresses[index] != TableSnapshot.ABSENT
                            && masked.isLive(addresses[index]))) {
                throw TableErrors.createUniqueViolation(original, keyColumns, index);
            }
        }
    }

    private void checkFileKeys(TableState table) {
        List<TableSegment> newFiles =
                table.getTree().listSegments(original.getCounters().nextStagedId(), RowIdSpace.STAGED.endId);
        SegmentTree newTree = SegmentTree.EMPTY;
        for (TableSegment file : newFiles) {
            newTree = newTree.putSegment(file);
        }
        ConstraintChecks.checkNewKeys(
                storage, keysAreVacant ? table.withTree(newTree) : table, newFiles, getErrorPolicy());
    }

    private TableState stageFiles(TableState table) {
        TableState staged = table;
        for (DataFileDescriptor file : fileWriter.finishFiles()) {
            staged = staged.appendFile(RowIdSpace.STAGED, storage, file, PagedMask.EMPTY);
        }
        return staged;
    }
}
