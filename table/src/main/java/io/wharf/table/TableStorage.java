package io.wharf.table;

import com.github.luben.zstd.util.Native;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Lists;
import com.google.common.io.CountingOutputStream;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.common.ClusterFormat;
import io.wharf.common.FormatFeature;
import io.wharf.common.MemoryLimiter;
import io.wharf.common.WharfException;
import io.wharf.common.admission.ReadAdmission;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.ParquetFiles;
import io.wharf.store.ObjectStore;
import io.wharf.table.cache.BlockCache;
import io.wharf.table.cache.DeleteFileCache;
import io.wharf.table.cache.MappedIndexes;
import io.wharf.table.cache.NewestFiles;
import io.wharf.table.cache.ObjectReader;
import io.wharf.table.cache.ObjectTrailer;
import io.wharf.table.cache.ObjectTransfers;
import io.wharf.table.cache.ParquetFileCache;
import io.wharf.table.cache.ReadStatistics;
import io.wharf.table.deletes.StoredSetCache;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.index.KeyCache;
import io.wharf.table.index.PrimaryKeyRuns;
import io.wharf.table.key.SharedKeyFilters;
import io.wharf.table.merge.MergeShares;
import io.wharf.table.page.PageReader;
import io.wharf.table.partial.BaseRowReader;
import io.wharf.table.partial.PartialFileCache;
import io.wharf.table.projection.state.RemovedRowCache;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.DeleteFile;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.write.UploadListener;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** One node's access to the objects of tables: the store, the local caches and the workers. Thread-safe. */
public final class TableStorage implements AutoCloseable {
    private static final int TRANSFER_THREAD_COUNT = 8;

    /** Pages and slots of a few KiB would each take a system call. */
    private static final int FILE_BUFFER_BYTES = 1 << 16;

    /** The checkpoint of 2 million files has over 20,000 objects, whose round trips would otherwise bound its load. */
    private static final int CHECKPOINT_READER_COUNT = 32;

    private static final int WRITE_PROBE_BYTES = 32 << 20;

    /** A copy of fewer columns costs the writer less than their inheritance costs readers. See journal/partial-rows.md. */
    private static final int DEFAULT_MIN_INHERITED_COLUMN_COUNT = 32;

    /** The most uncached key indexes that one search reads at a time. */
    public static final int MAX_CONCURRENT_INDEX_READS = 32;

    /** Writes a new object. */
    public interface ContentWriter {
        /** Returns the length of the footer, which must remain at the end of the object. */
        int writeContent(OutputStream output) throws IOException;
    }

    /**
     * The limits of one node.
     *
     * @param directory holds the cached files in a subdirectory, where those of an earlier process are verified and reused
     * @param writeBufferBytes bounds the rows, of all writers together, that wait for or are being encoded to files.
     *     Writers end their files early while they hold more than half as much again
     * @param inlineRowLimit the most new rows of one table that a commit carries inline
     * @param inlineDeleteSlotLimit the most 64-id words of deleted ids of one table that a commit carries inline
     * @param fileRowCount the number of rows at which a data file ends
     */
    public record Options(
            Path directory,
            long cacheCapacityBytes,
            int workerThreadCount,
            long writeBufferBytes,
            int inlineRowLimit,
            int inlineDeleteSlotLimit,
            int fileRowCount) {
        public static Options createDefault(Path directory, long cacheCapacityBytes) {
            return new Options(
                    directory,
                    cacheCapacityBytes,
                    Runtime.getRuntime().availableProcessors(),
                    MemoryUse.FILE_BUFFERS.getLimitBytes() * 2 / 3,
                    8192,
                    8192,
                    1_000_000);
        }
    }

    private final ClusterFormat clusterFormat;
    private final Options options;
    private final ObjectTransfers transfers;
    private final ParquetFiles parquetFiles;
    private final BlockCache blockCache;
    private final StoredSetCache storedSetCache;
    private final MappedIndexes mappedIndexes;
    private final WorkerPool indexReaders = new WorkerPool("index-reader", 2 * MAX_CONCURRENT_INDEX_READS);
    private final WorkerPool checkpointReaders = new WorkerPool("checkpoint-reader", CHECKPOINT_READER_COUNT);
    private final ReadAdmission lookupAdmission = new ReadAdmission("keys and rows that are not cached");
    private final DataFileCache fileCache;
    private final KeyCache keyCache = new KeyCache();
    private final RemovedRowCache removedRows = new RemovedRowCache();
    private final WorkerPool computeWorkers;
    private final WorkerPool projectionWorkers;
    private final WorkerPool keyFilterWorker = new WorkerPool("key-filter", 1);
    private final SharedKeyFilters keyFilters = new SharedKeyFilters(MemoryPool.HEAP.getHeapBytes() / 8);
    private final WorkerPool transferWorkers = new WorkerPool("table-transfer", TRANSFER_THREAD_COUNT);
    private final Semaphore writeBufferMebibytes;
    private final MemoryLimiter encodingMemory;
    private final MemoryLimiter checkpointMemory = new MemoryLimiter(MemoryUse.CHECKPOINT_CHUNKS);
    private final MemoryAccount unendedFiles;
    private final MemoryAccount endedFiles = MemoryPool.HEAP.openAccount(MemoryUse.FILE_BUFFERS);
    private volatile UploadListener uploadListener = (_, _) -> {};
    private volatile BaseRowReader baseRowReader;
    private volatile int minInheritedColumnCount = DEFAULT_MIN_INHERITED_COLUMN_COUNT;
    private final DeleteFileCache deleteFiles =
            new DeleteFileCache(MemoryUse.DELETE_FILE_CACHE.getLimitBytes(), MemoryPool.HEAP.getHeapBytes() / 4);

    /** Opens the tables of a cluster that has the latest format. */
    public TableStorage(ObjectStore store, DuckDbInstance duckDb, Options options) {
        this(store, duckDb, options, ClusterFormat.createLatest());
    }

    /** The caller closes {@code store} and {@code duckDb}. */
    public TableStorage(ObjectStore store, DuckDbInstance duckDb, Options options, ClusterFormat clusterFormat) {
        this.clusterFormat = clusterFormat;
        // zstd unpacks its library at the first use, and a full disk at that time would disable it until a restart.
        Native.load();
        this.options = options;
        transfers = new ObjectTransfers(store);
        parquetFiles = new ParquetFiles(duckDb);
        blockCache = new BlockCache(transfers, getObjectDirectory(options.directory), options.cacheCapacityBytes);
        storedSetCache = new StoredSetCache(getPageReader(), MemoryUse.STORED_SETS.getLimitBytes());
        MemoryPool.HEAP.registerCache(MemoryUse.STORED_SETS, MemoryUse.STORED_SETS.getLimitBytes(), storedSetCache);
        mappedIndexes = new MappedIndexes(blockCache, transfers, transferWorkers);
        fileCache = new PartialFileCache(new ParquetFileCache(this));
        baseRowReader = fileCache::readRows;
        computeWorkers = new WorkerPool("table-worker", options.workerThreadCount);
        projectionWorkers = new WorkerPool("projection-worker", options.workerThreadCount);
        unendedFiles = MemoryPool.HEAP.openAccount(MemoryUse.FILE_BUFFERS, options.writeBufferBytes / 2);
        MemoryPool.HEAP.registerCache(
                MemoryUse.DELETE_FILE_CACHE, MemoryUse.DELETE_FILE_CACHE.getLimitBytes(), deleteFiles);
        encodingMemory = new MemoryLimiter(MemoryUse.FILE_BUFFERS, options.writeBufferBytes / 2);
        writeBufferMebibytes = new Semaphore(convertToPermits(options.writeBufferBytes), true);
    }

    /** Returns the part of the {@link Options#directory} that is worth keeping for the next process. */
    public static Path getObjectDirectory(Path directory) {
        return directory.resolve("objects");
    }

    public void setUploadListener(UploadListener listener) {
        uploadListener = listener;
    }

    public UploadListener getUploadListener() {
        return uploadListener;
    }

    public void setBaseRowReader(BaseRowReader reader) {
        baseRowReader = reader;
    }

    public BaseRowReader getBaseRowReader() {
        return baseRowReader;
    }

    /** Returns how many columns an update must leave unchanged in order to write partial rows. */
    public int getMinInheritedColumnCount() {
        return minInheritedColumnCount;
    }

    /** A {@code count} of 1 gives narrow tables partial rows too. */
    @VisibleForTesting
    public void setMinInheritedColumnCount(int count) {
        minInheritedColumnCount = count;
    }

    public ObjectReader getObjectReader() {
        return blockCache;
    }

    public PageReader getPageReader() {
        return blockCache.getPageReader();
    }

    public RemovedRowCache getRemovedRows() {
        return removedRows;
    }

    public StoredSetCache getStoredSetCache() {
        return storedSetCache;
    }

    public KeyCache getKeyCache() {
        return keyCache;
    }

    public DataFileCache getFileCache() {
        return fileCache;
    }

    /** Returns the size of the cached blocks. */
    public long getCacheSizeBytes() {
        return blockCache.getSizeBytes();
    }

    public ReadStatistics getReadStatistics() {
        return transfers.getStatistics();
    }

    /** See {@link BlockCache#evictDeletedObjects}. */
    public void evictDeletedObjects() {
        blockCache.evictDeletedObjects();
    }

    /** Returns whether the cache's disk accepts a file of the size of a typical flush. */
    public boolean canCreateObjects() {
        String key = "write-probe-" + UUID.randomUUID();
        try {
            var _ = blockCache.createObject(path -> {
                try (OutputStream output = Files.newOutputStream(path)) {
                    byte[] block = new byte[ObjectTrailer.MIN_OBJECT_BYTES];
                    for (int offset = 0; offset < WRITE_PROBE_BYTES; offset += block.length) {
                        output.write(block);
                    }
                }
                return ObjectReference.newBuilder().setKey(key).build();
            });
            blockCache.evictObject(key);
            return true;
        } catch (WharfException _) {
            return false;
        }
    }

    /** Downloads and maps as much of the key indexes of {@code files} as fits, so that lookups in them do not wait. */
    public void prefetchKeyIndexes(List<DataFile> files) {
        transferWorkers.mapInParallel(
                files.stream()
                        .map(StoredFile.class::cast)
                        .filter(StoredFile::hasKeyColumns)
                        .toList(),
                file -> file.getKeyIndexes().warmKeyIndex());
    }

    /** Prefetches the key indexes of {@code table} that a lookup cannot rule out by their key ranges, nor replace by key slots. */
    public void prefetchSparseKeyIndexes(TableSnapshot table) {
        boolean searchesSlots = PrimaryKeyRuns.exceedsCache(this, (TableState) table);
        List<DataFile> files = NewestFiles.listFiles(table).stream()
                .filter(file ->
                        !((StoredFile) file).hasDenseKeys() && !(searchesSlots && ((StoredFile) file).hasKeySlots()))
                .toList();
        // Uploads share the transfer workers, and must not queue behind the whole table.
        Lists.partition(files, TRANSFER_THREAD_COUNT).forEach(this::prefetchKeyIndexes);
    }

    @Override
    public void close() {
        computeWorkers.close();
        projectionWorkers.close();
        transferWorkers.close();
        indexReaders.close();
        checkpointReaders.close();
        keyFilterWorker.close();
        blockCache.close();
    }

    public ClusterFormat getClusterFormat() {
        return clusterFormat;
    }

    public Options getOptions() {
        return options;
    }

    public ObjectTransfers getTransfers() {
        return transfers;
    }

    public ParquetFiles getParquetFiles() {
        return parquetFiles;
    }

    public BlockCache getBlockCache() {
        return blockCache;
    }

    public WorkerPool getComputeWorkers() {
        return computeWorkers;
    }

    /** Their tasks take seconds, for which a flush must not wait. */
    public WorkerPool getProjectionWorkers() {
        return projectionWorkers;
    }

    /** Returns whether nodes may divide a merge whose inputs and output have {@code entryCount} entries. */
    public boolean isMergeDivisible(long entryCount) {
        return entryCount >= (long) MergeShares.MIN_DIVIDED_FILE_COUNT * options.fileRowCount
                && getClusterFormat().allowsFeature(FormatFeature.MERGE_SHARES);
    }

    public WorkerPool getTransferWorkers() {
        return transferWorkers;
    }

    public ReadAdmission getLookupAdmission() {
        return lookupAdmission;
    }

    public WorkerPool getCheckpointReaders() {
        return checkpointReaders;
    }

    public WorkerPool getIndexReaders() {
        return indexReaders;
    }

    /** Runs in the background. After a failure, the segment is searched without a shared filter until the next attempt. */
    public void addToKeyFilter(TableSegment segment) {
        var _ = keyFilterWorker.submitTask(() -> {
            keyFilters.addSegment(segment.getFilterMembership(), segment.getRows()::loadKeyIndex);
            return segment;
        });
    }

    public MappedIndexes getMappedIndexes() {
        return mappedIndexes;
    }

    /** Creates an object in the cache with {@code writer}, and uploads it. */
    public ObjectReference createObject(String key, ContentWriter writer) {
        return blockCache.createObject(path -> {
            ObjectReference object = writeObject(key, path, writer);
            transfers.uploadFile(object, path);
            return object;
        });
    }

    /** The checksum is that of the bytes in memory, so damage to the file cannot get a valid one. */
    private static ObjectReference writeObject(String key, Path path, ContentWriter writer) throws IOException {
        CRC32C checksum = new CRC32C();
        CountingOutputStream output = new CountingOutputStream(new BufferedOutputStream(
                new CheckedOutputStream(Files.newOutputStream(path), checksum), FILE_BUFFER_BYTES));
        int footerLength;
        try (output) {
            footerLength = writer.writeContent(output);
        }
        return ObjectTrailer.insertTrailer(
                ObjectTransfers.createReference(key, output.getCount(), checksum), path, footerLength);
    }

    /** Adds to the size of the rows that writers hold for files that have not ended, and returns whether it is too large. */
    @CanIgnoreReturnValue
    public boolean addUnendedFileBytes(long sizeBytes) {
        unendedFiles.addBytes(sizeBytes);
        return unendedFiles.getFreeBytes() < 0;
    }

    /** Bounds the row groups that are being encoded, each of which needs two more copies of a column. */
    public MemoryLimiter getEncodingMemory() {
        return encodingMemory;
    }

    public MemoryLimiter getCheckpointMemory() {
        return checkpointMemory;
    }

    /** Waits for room in the write buffer, and returns the action that releases it. */
    public Runnable reserveWriteBuffer(long sizeBytes) {
        int permitCount = convertToPermits(Math.min(sizeBytes, options.writeBufferBytes));
        Cancellation.acquireCancellably(writeBufferMebibytes, permitCount);
        endedFiles.addBytes(sizeBytes);
        return () -> {
            endedFiles.addBytes(-sizeBytes);
            writeBufferMebibytes.release(permitCount);
        };
    }

    public ObjectReference uploadDeleteFile(String key, RowIdSet ids) {
        ObjectReference object = Cancellation.callCancellably(() -> transfers.uploadBytes(key, ids.encodeSet()));
        deleteFiles.putFile(key, ids);
        return object;
    }

    public boolean isDeleteFileLoaded(ObjectReference object) {
        return deleteFiles.containsFile(object.getKey());
    }

    /** See {@link DeleteFileCache#retainFile}. */
    public Object retainDeleteFile(ObjectReference object, DeleteFile file) {
        return deleteFiles.retainFile(object.getKey(), file);
    }

    public DeleteFile loadDeleteFile(ObjectReference object) {
        Supplier<DeleteFile> load = () ->
                deleteFiles.loadFile(object.getKey(), object.getSizeBytes(), () -> transfers.downloadBytes(object));
        return isDeleteFileLoaded(object) ? load.get() : Cancellation.callCancellably(load);
    }

    private static int convertToPermits(long sizeBytes) {
        return Math.toIntExact(Math.ceilDiv(sizeBytes, 1L << 20));
    }
}
