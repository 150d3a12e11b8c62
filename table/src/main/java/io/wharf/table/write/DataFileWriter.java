package io.wharf.table.write;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.common.FutureResults;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.duckdb.ParquetFiles;
import io.wharf.table.ColumnLists;
import io.wharf.table.TableStorage;
import io.wharf.table.cache.ParquetFileCache;
import io.wharf.table.index.IndexLayout;
import io.wharf.table.index.RunBuilder;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyIndexEncoder;
import io.wharf.table.key.KeyRange;
import io.wharf.table.parquet.EncodedRowGroup;
import io.wharf.table.parquet.ParquetWriter;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.KeyIndexDescriptor;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.FileStatisticsEncoding;
import io.wharf.table.state.StoredFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Cuts a sequence of rows into data files, which workers encode, index and upload while more rows arrive. */
final class DataFileWriter implements AutoCloseable {
    private static final long MIN_FILE_MEMORY_BYTES = 8L << 20;
    private static final long MAX_FILE_MEMORY_BYTES = 192L << 20;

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

    /** Buffers {@code rows}, and ends the file if it is full. It blocks while the node's write buffer is full. */
    void appendRows(RowBatch rows) {
        if (rows.rowCount() == 0) {
            return;
        }
        bufferedBatches.add(rows);
        bufferedRowCount += rows.rowCount();
        long sizeBytes = rows.getSizeBytes();
        bufferedBytes += sizeBytes;
        long byteLimit = storage.addUnendedFileBytes(sizeBytes) ? MIN_FILE_MEMORY_BYTES : MAX_FILE_MEMORY_BYTES;
        if (bufferedRowCount >= storage.getOptions().fileRowCount() || bufferedBytes >= byteLimit) {
            endFile();
            var _ = files.getLast().thenAccept(fullFileListener);
        }
    }

    boolean hasRows() {
        return bufferedRowCount > 0 || !files.isEmpty();
    }

    int getFileCount() {
        return files.size();
    }

    List<RowBatch> getBufferedBatches() {
        return bufferedBatches;
    }

    int getBufferedRowCount() {
        return bufferedRowCount;
    }

    long getBufferedBytes() {
        return bufferedBytes;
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
        takeBufferedBatches();
    }

    /** Ends the current file, unless it has no rows. */
    void endFile() {
        if (bufferedRowCount == 0) {
            return;
        }
        files.stream().filter(CompletableFuture::isCompletedExceptionally).forEach(FutureResults::awaitResult);
        Runnable releaseBuffer = storage.reserveWriteBuffer(bufferedBytes);
        int rowCount = bufferedRowCount;
        List<RowBatch> batches = takeBufferedBatches();
        // The key index is the longest single step, so it starts first.
        CompletableFuture<Optional<KeyIndexDescriptor>> indexing = submitStep(() -> writeKeyIndex(batches));
        CompletableFuture<DataFileDescriptor.Builder> encoding = submitStep(() -> new ParquetWriter(
                        ParquetFileCache.listColumnNames(table.columns()), table.getColumnTypes(), batches))
                .thenCompose(writer -> writeFile(writer, batches));
        for (IndexLayout layout : writesRuns ? IndexLayout.listLayouts(table) : List.<IndexLayout>of()) {
            if (!layout.isPrimaryKey() && layout.isWritable(storage)) {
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
                        (descriptor, keyIndex) ->
                                (keyIndex.isEmpty() ? descriptor : descriptor.setKeyIndex(keyIndex.get())).build())
                .whenComplete((_, _) -> releaseBuffer.run()));
    }

    @CanIgnoreReturnValue
    private List<RowBatch> takeBufferedBatches() {
        List<RowBatch> batches = bufferedBatches;
        bufferedBatches = new ArrayList<>();
        storage.addUnendedFileBytes(-bufferedBytes);
        bufferedRowCount = 0;
        bufferedBytes = 0;
        return batches;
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
    private CompletableFuture<DataFileDescriptor.Builder> writeFile(ParquetWriter writer, List<RowBatch> batches) {
        long chunkBytes = IntStream.range(0, table.columns().size())
                        .mapToLong(index -> measureColumn(batches, index))
                        .max()
                        .orElse(0)
                / writer.getRowGroupCount();
        List<CompletableFuture<EncodedRowGroup>> encodings = IntStream.range(0, writer.getRowGroupCount())
                .mapToObj(index -> submitStep(
                        () -> storage.getEncodingMemory().runTask(2 * chunkBytes, () -> writer.encodeRowGroup(index))))
                .toList();
        return CompletableFuture.allOf(encodings.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> storage.getTransferWorkers().submitTask(() -> {
                    List<EncodedRowGroup> rowGroups =
                            encodings.stream().map(CompletableFuture::join).toList();
                    return DataFileDescriptor.newBuilder()
                            .setObject(uploadObject("parquet", output -> writer.writeFile(output, rowGroups)))
                            .setLayoutVersion(ParquetFiles.LAYOUT_VERSION)
                            .setRowCount(batches.stream()
                                    .mapToInt(RowBatch::rowCount)
                                    .sum())
                            .setPaged(true)
                            .putAllLargeValueBytes(measureLargeValues(batches))
                            .setStatistics(FileStatisticsEncoding.computeStatistics(
                                    table.columns(),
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

    private Map<Integer, Integer> measureLargeValues(List<RowBatch> batches) {
        Map<Integer, Integer> meanBytesById = new TreeMap<>();
        int rowCount = batches.stream().mapToInt(RowBatch::rowCount).sum();
        for (int index = 0; index < table.columns().size(); index++) {
            long sizeBytes = measureColumn(batches, index);
            if (sizeBytes / rowCount >= StoredFile.MIN_LARGE_VALUE_BYTES) {
                meanBytesById.put(table.columns().get(index).id(), (int) (sizeBytes / rowCount));
            }
        }
        return meanBytesById;
    }

    private static long measureColumn(List<RowBatch> batches, int columnIndex) {
        return batches.stream()
                .mapToLong(batch -> batch.getColumn(columnIndex).getSizeBytes())
                .sum();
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
