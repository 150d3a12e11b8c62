package io.wharf.table.write;

import io.wharf.common.Cancellation;
import io.wharf.common.FormatFeature;
import io.wharf.common.FutureResults;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.duckdb.ParquetFiles;
import io.wharf.table.ColumnLists;
import io.wharf.table.MemoryRows;
import io.wharf.table.TableStorage;
import io.wharf.table.cache.ParquetFileCache;
import io.wharf.table.index.IndexLayout;
import io.wharf.table.index.RunBuilder;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyIndexEncoder;
import io.wharf.table.key.KeyRange;
import io.wharf.table.parquet.EncodedRowGroup;
import io.wharf.table.parquet.ParquetWriter;
import io.wharf.table.partial.ColumnSet;
import io.wharf.table.partial.FileContent;
import io.wharf.table.partial.PartialFile;
import io.wharf.table.partial.PartialFileBuilder;
import io.wharf.table.partial.PartialRow;
import io.wharf.table.partial.RowResolver;
import io.wharf.table.partial.SliceSizer;
import io.wharf.table.projection.state.DeltaCollector;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.KeyIndexDescriptor;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.FileStatisticsEncoding;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.write.FileSlots.SlotWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Cuts a sequence of rows into data files, which workers encode, index and upload while more rows arrive. */
final class DataFileWriter implements AutoCloseable {
    private static final long MIN_FILE_MEMORY_BYTES = 8L << 20;
    private static final long MAX_FILE_MEMORY_BYTES = 192L << 20;

    /** Beyond any inline limit. Partial rows of this size are converted to the smaller columnar form. */
    private static final long MAX_PARTIAL_ROW_BYTES = 8L << 20;

    static final int COMPLETED_BATCH_ROW_COUNT = 1024;

    private final UploadScope scope;
    private final TableStorage storage;
    private final TableDefinition table;
    private final Consumer<DataFileDescriptor> fullFileListener;
    private final Consumer<String> uploadedKeyListener;

    /** False for a rewrite, whose rows keep their ids and so their index entries. */
    private final boolean writesRuns;

    private final List<CompletableFuture<DataFileDescriptor>> files = new ArrayList<>();
    private List<RowBatch> bufferedBatches = new ArrayList<>();
    private int bufferedRowCount;
    private long bufferedBytes;
    private List<PartialRow> partialRows = new ArrayList<>();
    private long partialRowBytes;
    private @Nullable PartialFileBuilder partialFile;
    private @Nullable DeltaCollector collector;
    private volatile boolean closed;

    DataFileWriter(UploadScope scope, TableDefinition table, RewriteUploads uploads) {
        this(scope, table, _ -> {}, uploads::recordUpload, false);
    }

    /** {@code fullFileListener} receives each file that ended because it was full, once it is uploaded. */
    DataFileWriter(UploadScope scope, TableDefinition table, Consumer<DataFileDescriptor> fullFileListener) {
        this(scope, table, fullFileListener, _ -> {}, true);
    }

    DataFileWriter(UploadScope scope, TableDefinition table) {
        this(scope, table, _ -> {});
    }

    private DataFileWriter(
            UploadScope scope,
            TableDefinition table,
            Consumer<DataFileDescriptor> fullFileListener,
            Consumer<String> uploadedKeyListener,
            boolean writesRuns) {
        this.writesRuns = writesRuns;
        this.uploadedKeyListener = uploadedKeyListener;
        this.fullFileListener = fullFileListener;
        this.scope = scope;
        this.storage = scope.storage();
        this.table = table;
    }

    /** Passes the later rows of complete files to {@code newCollector}, unless it is null. */
    void setCollector(@Nullable DeltaCollector newCollector) {
        collector = newCollector;
    }

    /** Buffers {@code rows}, and ends the file if it is full. It blocks while the node's write buffer is full. */
    void appendRows(RowBatch rows) {
        if (rows.rowCount() == 0) {
            return;
        }
        bufferedBatches.add(rows);
        bufferedRowCount += rows.rowCount();
        long sizeBytes = rows.getSizeBytes();
        bufferedBytes += sizeBytes;
        if (collector != null) {
            collector.addNewRows(rows, sizeBytes);
        }
        if (addFileBytes(sizeBytes, bufferedRowCount, bufferedBytes)) {
            endCompleteFile();
            var _ = files.getLast().thenAccept(fullFileListener);
        }
    }

    /** Appends all of {@code rows}, and closes the stream. */
    void appendStream(RowStream rows) {
        try (rows) {
            for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                appendRows(batch);
            }
        }
    }

    /** Counts {@code addedBytes} for a file that now has {@code rowCount} rows of {@code sizeBytes}. Returns whether it is full. */
    private boolean addFileBytes(long addedBytes, int rowCount, long sizeBytes) {
        long byteLimit = storage.addUnendedFileBytes(addedBytes) ? MIN_FILE_MEMORY_BYTES : MAX_FILE_MEMORY_BYTES;
        return rowCount >= storage.getOptions().fileRowCount() || sizeBytes >= byteLimit;
    }

    /** Like {@link #appendRows}. The rows whose bases are files go, in order, to partial files, and the others to complete ones. */
    void appendPartialRows(List<PartialRow> rows) {
        // A commit cannot name an uncommitted base.
        List<PartialRow> keptRows = completeRows(
                rows, row -> row.replacedRowId() == PartialRow.NO_ROW_ID && row.base() instanceof MemoryRows);
        partialRows.addAll(keptRows);
        partialRowBytes += PartialRow.estimateSizeBytes(keptRows);
        if (partialRowBytes >= MAX_PARTIAL_ROW_BYTES
                || partialRows.size() >= storage.getOptions().fileRowCount()) {
            convertPartialRows();
        }
    }

    /** Appends with all their values those of {@code rows} that {@code isCompleted} accepts, and returns the others. */
    List<PartialRow> completeRows(List<PartialRow> rows, Predicate<PartialRow> isCompleted) {
        if (rows.stream().noneMatch(isCompleted)) {
            return rows;
        }
        List<PartialRow> completedRows = rows.stream().filter(isCompleted).toList();
        SliceSizer.forEachSlice(
                completedRows.size(),
                COMPLETED_BATCH_ROW_COUNT,
                (start, end) -> RowResolver.readRows(completedRows.subList(start, end), table.columns()),
                this::appendRows);
        return rows.stream().filter(isCompleted.negate()).toList();
    }

    /** Appends the live rows of {@code segment}. Those of a partial one stay partial if {@code keepsPartialRows}. */
    void appendLiveRows(TableSegment segment, boolean keepsPartialRows) {
        if (segment.getLiveRowCount() == 0) {
            return;
        }
        if (!keepsPartialRows || !segment.asSegment().data().isPartial()) {
            appendStream(segment.readLiveRows(table.columns()));
            return;
        }
        SliceSizer.forEachSlice(
                segment.getRowCount(),
                ParquetWriter.PAGE_ROW_COUNT,
                (start, end) -> {
                    IntStream positions = segment.streamLivePositions(start, end);
                    return switch (segment.getRows()) {
                        case StoredFile file ->
                            new PartialFile(file).readPartialRows(table.columns(), positions.toArray());
                        case MemoryChunk chunk ->
                            Objects.requireNonNull(chunk.findPartialRows()).selectRows(positions);
                    };
                },
                this::appendPartialRows);
    }

    /** Makes the buffered rows independent of tail chunks. */
    void releaseMemoryBases() {
        drainRowsWithFileBases(this::appendPartialRows);
    }

    /** Removes the buffered partial rows. Completes those that inherit from complete rows in memory, and passes the others to {@code consumer}, in slices. */
    private void drainRowsWithFileBases(Consumer<List<PartialRow>> consumer) {
        ColumnSet.Interner interner = new ColumnSet.Interner();
        List<PartialRow> rows = partialRows;
        partialRows = new ArrayList<>();
        partialRowBytes = 0;
        SliceSizer.forEachSlice(
                rows.size(),
                rows.size(),
                (start, end) -> rows.subList(start, end).stream()
                        .map(row -> row.skipMemoryBaseWithinBudget(interner))
                        .toList(),
                mergedRows -> consumer.accept(completeRows(mergedRows, row -> row.base() instanceof MemoryRows)));
    }

    private void convertPartialRows() {
        drainRowsWithFileBases(this::convertRowsWithFileBases);
    }

    private void convertRowsWithFileBases(List<PartialRow> rows) {
        SliceSizer.forEachSlice(
                rows.size(),
                rows.size(),
                (start, end) -> new PartialFileBuilder.PreparedRows(table, rows.subList(start, end)),
                this::appendPreparedRows);
    }

    private void appendPreparedRows(PartialFileBuilder.PreparedRows rows) {
        PartialFileBuilder file = Objects.requireNonNullElseGet(partialFile, () -> new PartialFileBuilder(table));
        partialFile = file;
        long oldBytes = file.getSizeBytes();
        file.addRows(rows);
        if (addFileBytes(file.getSizeBytes() - oldBytes, file.getRowCount(), file.getSizeBytes())) {
            endPartialFile();
            var _ = files.getLast().thenAccept(fullFileListener);
        }
    }

    List<PartialRow> getBufferedPartialRows() {
        return partialRows;
    }

    boolean hasRows() {
        return getBufferedRowCount() > 0 || getFileCount() > 0;
    }

    /** Counts an unended partial file too, whose rows can no longer be committed inline. */
    int getFileCount() {
        return files.size() + (partialFile == null ? 0 : 1);
    }

    List<RowBatch> getBufferedBatches() {
        return bufferedBatches;
    }

    int getBufferedRowCount() {
        return bufferedRowCount + partialRows.size();
    }

    long getBufferedBytes() {
        return bufferedBytes + partialRowBytes;
    }

    /** Writes the buffered rows too, and returns all files in order once they are uploaded. */
    List<DataFileDescriptor> finishFiles() {
        endFile();
        return files.stream().map(Cancellation::awaitCancellably).toList();
    }

    /** Abandons the files that no worker has started. Garbage collection deletes those that were uploaded. */
    @Override
    public void close() {
        closed = true;
        discardBufferedBatches();
        discardPartialFile();
    }

    /** Ends the current files, unless they have no rows. */
    void endFile() {
        convertPartialRows();
        endCompleteFile();
        endPartialFile();
    }

    private void endCompleteFile() {
        if (bufferedRowCount > 0) {
            startFile(new FileContent(table.columns(), bufferedBatches, bufferedBatches, null), bufferedBytes);
            discardBufferedBatches();
        }
    }

    private void endPartialFile() {
        if (partialFile != null) {
            startFile(partialFile.buildContent(), partialFile.getSizeBytes());
            discardPartialFile();
        }
    }

    private void discardPartialFile() {
        if (partialFile != null) {
            storage.addUnendedFileBytes(-partialFile.getSizeBytes());
            partialFile = null;
        }
    }

    private void startFile(FileContent content, long sizeBytes) {
        files.stream().filter(CompletableFuture::isCompletedExceptionally).forEach(FutureResults::awaitResult);
        Runnable releaseBuffer = storage.reserveWriteBuffer(sizeBytes);
        List<RowBatch> batches = content.tableBatches();
        int rowCount = batches.stream().mapToInt(RowBatch::rowCount).sum();
        // The key index is the longest single step, so it starts first.
        boolean allowsSlots = storage.getClusterFormat().allowsFeature(FormatFeature.ROW_SLOTS);
        CompletableFuture<Optional<KeyIndexDescriptor>> indexing = allowsSlots
                ? CompletableFuture.completedFuture(Optional.empty())
                : submitStep(() -> writeKeyIndex(batches));
        CompletableFuture<SlotWriter> slots = allowsSlots
                ? FileSlots.startEncoding(storage, table, content, this::submitStep)
                : CompletableFuture.completedFuture(SlotWriter.NONE);
        CompletableFuture<DataFileDescriptor.Builder> encoding = submitStep(() -> new ParquetWriter(
                        ParquetFileCache.listColumnNames(content.columns()),
                        ColumnLists.listColumnTypes(content.columns()),
                        content.batches()))
                .thenCompose(writer -> writeFile(writer, content, slots));
        for (IndexLayout layout : writesRuns ? IndexLayout.listLayouts(table) : List.<IndexLayout>of()) {
            if (!layout.isPrimaryKey() && layout.isStorable()) {
                encoding = encoding.thenCombine(
                        submitStep(() -> RunBuilder.indexFile(
                                scope,
                                layout,
                                RowStream.of(batches.stream()
                                        .map(layout::selectInput)
                                        .toList()),
                                rowCount,
                                uploadedKeyListener)),
                        (descriptor, runs) -> descriptor.addIndexes(runs));
            }
        }
        files.add(encoding.thenCombine(
                        indexing,
                        (descriptor, keyIndex) -> (keyIndex.isEmpty()
                                        ? descriptor
                                        : descriptor.setKeyIndex(keyIndex.get()))
                                .setFull(sizeBytes >= MAX_FILE_MEMORY_BYTES / 2)
                                .build())
                .whenComplete((_, _) -> releaseBuffer.run()));
    }

    private void discardBufferedBatches() {
        bufferedBatches = new ArrayList<>();
        storage.addUnendedFileBytes(-bufferedBytes);
        bufferedRowCount = 0;
        bufferedBytes = 0;
    }

    private <T> CompletableFuture<T> submitStep(Supplier<T> step) {
        return storage.getComputeWorkers().submitTask(() -> {
            if (closed) {
                throw new WharfException(
                        SqlState.QUERY_CANCELED, "the write to table " + table.name() + " was abandoned");
            }
            return step.get();
        });
    }

    /** Row groups are encoded in parallel, so that a statement does not wait for one worker to encode its last file. */
    private CompletableFuture<DataFileDescriptor.Builder> writeFile(
            ParquetWriter writer, FileContent content, CompletableFuture<SlotWriter> slots) {
        List<RowBatch> batches = content.batches();
        long chunkBytes = IntStream.range(0, content.columns().size())
                        .mapToLong(content::measureColumn)
                        .max()
                        .orElse(0)
                / writer.getRowGroupCount();
        List<CompletableFuture<EncodedRowGroup>> encodings = IntStream.range(0, writer.getRowGroupCount())
                .mapToObj(index -> submitStep(
                        () -> storage.getEncodingMemory().runTask(2 * chunkBytes, () -> writer.encodeRowGroup(index))))
                .toList();
        return CompletableFuture.allOf(encodings.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> slots)
                .thenCompose(slotWriter -> storage.getTransferWorkers().submitTask(() -> {
                    List<EncodedRowGroup> rowGroups =
                            encodings.stream().map(CompletableFuture::join).toList();
                    DataFileDescriptor.Builder descriptor = DataFileDescriptor.newBuilder();
                    ObjectReference object = uploadObject(
                            "parquet",
                            file -> writer.writeFile(
                                    file, output -> slotWriter.writeSlots(output, descriptor), rowGroups));
                    // Scans never read the slots, and lookups use the columns while those are cached.
                    storage.getBlockCache().evictPrefix(object, StoredFile.countSlotBytes(descriptor));
                    return (content.bases() == null ? descriptor : descriptor.setBases(content.bases()))
                            .setObject(object)
                            .setLayoutVersion(ParquetFiles.LAYOUT_VERSION)
                            .setRowCount(batches.stream()
                                    .mapToInt(RowBatch::rowCount)
                                    .sum())
                            .setPaged(true)
                            .putAllLargeValueBytes(content.measureLargeValues())
                            .setStatistics(FileStatisticsEncoding.computeStatistics(
                                    content.columns(),
                                    batches,
                                    rowGroups.stream()
                                            .map(EncodedRowGroup::getBounds)
                                            .toList(),
                                    writer::findShortDecimalType));
                }));
    }

    private ObjectReference uploadObject(String extension, TableStorage.ContentWriter writer) {
        ObjectReference object = storage.createObject(scope.createDataKey(extension), writer);
        uploadedKeyListener.accept(object.getKey());
        return object;
    }

    private Optional<KeyIndexDescriptor> writeKeyIndex(List<RowBatch> batches) {
        if (table.primaryKey().isEmpty()) {
            return Optional.empty();
        }
        List<ColumnDefinition> keyColumns = ColumnLists.listKeyColumns(table);
        KeyBatch keys = KeyBatch.encodeKeys(ColumnLists.concatenateKeys(table, batches));
        KeyRange range = keys.computeRange();
        return Optional.of(KeyIndexDescriptor.newBuilder()
                .setObject(uploadObject("keys", output -> {
                    output.write(KeyIndexEncoder.encodeIndex(keys));
                    return 0;
                }))
                .addAllColumnIds(ColumnLists.listColumnIds(keyColumns))
                .setLowerHigh(range.lowerHigh())
                .setLowerLow(range.lowerLow())
                .setUpperHigh(range.upperHigh())
                .setUpperLow(range.upperLow())
                .build());
    }
}
