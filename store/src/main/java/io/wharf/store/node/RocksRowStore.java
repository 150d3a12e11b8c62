package io.wharf.store.node;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.store.replica.CorruptRecordException;
import io.wharf.store.replica.RowStore;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Rows in RocksDB. Content has a column family of its own with blob files, so that neither scans nor compactions of
 * the small rows read it. A synced write enters the memtable only after the log is synced, so reads see durable rows.
 */
final class RocksRowStore implements RowStore, AutoCloseable {
    private static final long MIB = 1 << 20;
    private static final long MAX_SMALL_COMPLETION_BYTES = 4096;

    /** Trimming a log empties whole blob files. Each compaction copies what is live in this share of the oldest. */
    private static final double BLOB_AGE_CUTOFF = 0.01;

    /**
     * Each batch adds a row with its number and deletes that of its predecessor. RocksDB replays later logs after one that is
     * missing, empty or zeroed, and such a gap leaves two rows.
     */
    static final ByteString BATCH_ROW_PREFIX = ByteString.copyFromUtf8("N");

    private enum Mode {
        SYNCED,
        UNSYNCED,
        /** Created, and never written. */
        EMPTY,
        /** Read-only. Table files may be missing or corrupt. */
        CORRUPT,
        /** Like {@link #CORRUPT}, and writes may be missing. */
        INCOMPLETE
    }

    private final NodeDirectory directory;
    private final Path path;
    private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
    private final RocksDB database;
    private final ColumnFamilyHandle metadataFamily;
    private final ColumnFamilyHandle contentFamily;
    private final WriteOptions writeOptions;
    private final CompactRangeOptions compactionOptions;
    private final SequenceFile sequenceFile;
    private long batchNumber;

    /** The bytes of the completions since the disk last had space. */
    private long completionBytes;

    RocksRowStore(NodeDirectory directory) throws IOException {
        this(directory, directory.openRecordsDirectory());
    }

    RocksRowStore(NodeDirectory directory, Path path) throws IOException {
        this(directory, path, Mode.SYNCED);
    }

    private RocksRowStore(NodeDirectory directory, Path path, Mode mode) throws IOException {
        boolean isCorrupt = mode == Mode.CORRUPT || mode == Mode.INCOMPLETE;
        this.directory = directory;
        this.path = path;
        RocksLibrary.loadLibrary();
        sequenceFile = new SequenceFile(path.resolve(SequenceFile.FILE_NAME));
        long syncedSequenceNumber = sequenceFile.readSequenceNumber();
        List<ColumnFamilyHandle> families = new ArrayList<>();
        try {
            DBOptions options = createDatabaseOptions();
            List<ColumnFamilyDescriptor> descriptors = List.of(
                    new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, createMetadataOptions()),
                    new ColumnFamilyDescriptor("content".getBytes(StandardCharsets.UTF_8), createContentOptions()));
            database = registerResource(
                    isCorrupt
                            ? RocksDB.openReadOnly(
                                    options.setParanoidChecks(false), path.toString(), descriptors, families)
                            : RocksDB.open(options, path.toString(), descriptors, families));
        } catch (RocksDBException e) {
            close();
            throw convertException(e);
        }
        metadataFamily = registerResource(families.getFirst());
        contentFamily = registerResource(families.getLast());
        writeOptions = registerResource(new WriteOptions()).setSync(mode == Mode.SYNCED);
        compactionOptions = registerResource(new CompactRangeOptions())
                .setExclusiveManualCompaction(false)
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)
                .setCanceled(false);
        try {
            if (mode != Mode.INCOMPLETE) {
                verifyRecovery(syncedSequenceNumber);
            }
            if (batchNumber == 0 && !isCorrupt && mode != Mode.EMPTY) {
                // The first row must be in a table file, or it would be lost together with the first log.
                startNewLog();
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Opens the records for reading even if table files are missing or corrupt. Only the reads that need those fail. */
    static RocksRowStore openCorruptRows(NodeDirectory directory) throws IOException {
        return new RocksRowStore(directory, directory.openRecordsDirectory(), Mode.CORRUPT);
    }

    /** Like {@link #openCorruptRows}, but any row may be absent or outdated. */
    static RocksRowStore openIncompleteRows(NodeDirectory directory, Path path) throws IOException {
        return new RocksRowStore(directory, path, Mode.INCOMPLETE);
    }

    /** Creates a database without any write, so that it would replay a log of any number. */
    static void createEmptyDatabase(NodeDirectory directory, Path path) throws IOException {
        new RocksRowStore(directory, path, Mode.EMPTY).close();
    }

    /** Opens rows whose writes survive the end of the process, but not that of the machine. */
    static RocksRowStore openUnsyncedRows(NodeDirectory directory, Path path) throws IOException {
        return new RocksRowStore(directory, path, Mode.UNSYNCED);
    }

    /** Returns a number that rises when a write becomes visible. */
    long getSequenceNumber() {
        return database.getLatestSequenceNumber();
    }

    private void verifyRecovery(long syncedSequenceNumber) {
        long recoveredSequenceNumber = database.getLatestSequenceNumber();
        if (recoveredSequenceNumber < syncedSequenceNumber) {
            throw new CorruptRecordException(
                    "the write-ahead log in " + path + " is corrupt: it ends at sequence number "
                            + recoveredSequenceNumber + ", but was synced up to " + syncedSequenceNumber,
                    null);
        }
        List<Long> batchNumbers = new ArrayList<>();
        scanRows(
                BATCH_ROW_PREFIX,
                BATCH_ROW_PREFIX,
                (key, _) -> batchNumbers.add(Longs.fromByteArray(
                        key.substring(BATCH_ROW_PREFIX.size()).toByteArray())));
        if (batchNumbers.size() > 1) {
            throw new CorruptRecordException(
                    "the write-ahead log in " + path + " is corrupt: it lacks the batches that follow number "
                            + batchNumbers.getFirst(),
                    null);
        }
        batchNumber = batchNumbers.isEmpty() ? 0 : batchNumbers.getFirst();
    }

    /** Writes an empty batch, and moves all rows from the logs to table and blob files. */
    private void startNewLog() {
        writeRows(Map.of());
        try (FlushOptions options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            database.flush(options, List.of(metadataFamily, contentFamily));
        } catch (RocksDBException e) {
            throw convertException(e);
        }
    }

    /** Removes all earlier writes from the logs, which RocksDB keeps for recycling. Writes wait for two small flushes. */
    void eraseLogs() throws IOException {
        startNewLog();
        // Only a write or a flush recycles a log, so the lock keeps an obsolete log from becoming the current one.
        synchronized (this) {
            startNewLog();
            truncateObsoleteLogs();
            // The current log may itself be a recycled one, with old writes after its end.
            startNewLog();
            truncateObsoleteLogs();
        }
    }

    private void truncateObsoleteLogs() throws IOException {
        try (DirectoryStream<Path> logFiles = Files.newDirectoryStream(path, "[0-9]*.log")) {
            long firstLiveNumber = database.getLongProperty("rocksdb.min-log-number-to-keep");
            for (Path logFile : logFiles) {
                if (Long.parseLong(MoreFiles.getNameWithoutExtension(logFile)) < firstLiveNumber) {
                    try {
                        Files.write(logFile, new byte[0], StandardOpenOption.TRUNCATE_EXISTING);
                    } catch (NoSuchFileException e) {
                        // RocksDB has deleted the log instead of keeping it.
                    }
                }
            }
        } catch (RocksDBException e) {
            throw convertException(e);
        }
    }

    /**
     * Rewrites all table files of the content, and the oldest {@code blobFileFraction} of its blob files, without the deleted
     * rows. Returns false after {@link #cancelCompactions}.
     */
    boolean tryCompactContent(double blobFileFraction) {
        try {
            setBlobAgeCutoff(blobFileFraction);
            database.compactRange(contentFamily, null, null, compactionOptions);
            setBlobAgeCutoff(BLOB_AGE_CUTOFF);
            return true;
        } catch (RocksDBException e) {
            if (compactionOptions.canceled()) {
                return false;
            }
            throw convertException(e);
        }
    }

    long getContentTableBytes() {
        return getContentProperty("rocksdb.live-sst-files-size");
    }

    /** Returns the deleted content in blob files, as far as compactions have found it. */
    long getBlobGarbageBytes() {
        return getContentProperty("rocksdb.live-blob-file-garbage-size");
    }

    private long getContentProperty(String name) {
        try {
            return database.getLongProperty(contentFamily, name);
        } catch (RocksDBException e) {
            throw convertException(e);
        }
    }

    /** Returns whether the live content takes at most {@code maxBytes}. It stops reading above that. */
    boolean hasLiveContentWithin(long maxBytes) {
        long sizeBytes = 0;
        try (ReadOptions options = new ReadOptions().setFillCache(false);
                RocksIterator iterator = database.newIterator(contentFamily, options)) {
            for (iterator.seekToFirst(); iterator.isValid() && sizeBytes <= maxBytes; iterator.next()) {
                sizeBytes += (long) iterator.key().length + iterator.value().length;
            }
            iterator.status();
        } catch (RocksDBException e) {
            throw convertException(e);
        }
        return sizeBytes <= maxBytes;
    }

    void cancelCompactions() {
        if (compactionOptions.isOwningHandle()) {
            compactionOptions.setCanceled(true);
        }
    }

    private void setBlobAgeCutoff(double fraction) throws RocksDBException {
        database.setOptions(
                contentFamily,
                MutableColumnFamilyOptions.builder()
                        .setBlobGarbageCollectionAgeCutoff(fraction)
                        .build());
    }

    /** Returns the files with {@code suffix} that are part of the database. Blob files are in the order of their creation. */
    List<File> listLiveFiles(String suffix) {
        try {
            return database.getLiveFiles(false).files.stream()
                    .filter(name -> name.endsWith(suffix))
                    .map(name -> new File(path.toFile(), name))
                    .toList();
        } catch (RocksDBException e) {
            throw convertException(e);
        }
    }

    private static byte[] encodeBatchKey(long number) {
        return BATCH_ROW_PREFIX
                .concat(ByteString.copyFrom(Longs.toByteArray(number)))
                .toByteArray();
    }

    /** Makes corruption of the log that has been written so far detectable after a power loss too. */
    void syncSequenceFile() throws IOException {
        sequenceFile.syncFile();
    }

    private DBOptions createDatabaseOptions() {
        return registerResource(new DBOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(3)
                .setMaxOpenFiles(2048)
                .setMaxBackgroundJobs(3)
                .setMaxTotalWalSize(64 * MIB)
                // Overwriting a recycled log changes no file metadata, which makes its syncs cheaper.
                .setRecycleLogFileNum(4)
                // A flush that synced only at its end would hold up the log's syncs.
                .setBytesPerSync(MIB / 2)
                .setStrictBytesPerSync(true)
                .setAvoidUnnecessaryBlockingIO(true);
    }

    private ColumnFamilyOptions createMetadataOptions() {
        return registerResource(new ColumnFamilyOptions())
                .setWriteBufferSize(8 * MIB)
                .setMaxWriteBufferNumber(4)
                // Early compaction removes the deletion markers of trimmed logs, which a listing has to skip.
                .setLevel0FileNumCompactionTrigger(2)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(registerResource(new LRUCache(64 * MIB)))
                        .setFilterPolicy(registerResource(new BloomFilter())));
    }

    private ColumnFamilyOptions createContentOptions() {
        return registerResource(new ColumnFamilyOptions())
                .setWriteBufferSize(16 * MIB)
                .setMaxWriteBufferNumber(8)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setEnableBlobFiles(true)
                .setMinBlobSize(4096)
                .setEnableBlobGarbageCollection(true)
                .setBlobGarbageCollectionAgeCutoff(BLOB_AGE_CUTOFF);
    }

    @Override
    public @Nullable ByteString getRow(ByteString key) {
        try {
            byte[] row = database.get(getFamily(key), key.toByteArray());
            return row == null ? null : UnsafeByteOperations.unsafeWrap(row);
        } catch (RocksDBException e) {
            throw convertException(e);
        }
    }

    @Override
    public void scanRows(ByteString prefix, ByteString firstKey, BiPredicate<ByteString, ByteString> visitor) {
        try (Slice upperBound = new Slice(getUpperBound(prefix));
                ReadOptions options = new ReadOptions().setIterateUpperBound(upperBound);
                RocksIterator iterator = database.newIterator(metadataFamily, options)) {
            iterator.seek(firstKey.toByteArray());
            while (iterator.isValid()
                    && visitor.test(
                            UnsafeByteOperations.unsafeWrap(iterator.key()),
                            UnsafeByteOperations.unsafeWrap(iterator.value()))) {
                iterator.next();
            }
            iterator.status();
        } catch (RocksDBException e) {
            throw convertException(e);
        }
    }

    @Override
    public synchronized void writeRows(Map<ByteString, Optional<ByteString>> changes) {
        try (WriteBatch batch = new WriteBatch()) {
            for (Map.Entry<ByteString, Optional<ByteString>> change : changes.entrySet()) {
                ByteString key = change.getKey();
                if (change.getValue().isPresent()) {
                    batch.put(
                            getFamily(key),
                            key.toByteArray(),
                            change.getValue().get().toByteArray());
                } else {
                    batch.delete(getFamily(key), key.toByteArray());
                }
            }
            if (batchNumber > 0) {
                batch.singleDelete(metadataFamily, encodeBatchKey(batchNumber));
            }
            batch.put(metadataFamily, encodeBatchKey(batchNumber + 1), new byte[0]);
            database.write(writeOptions, batch);
            batchNumber++;
            if (completionBytes > 0 && hasSpace()) {
                completionBytes = 0;
            }
            sequenceFile.writeSequenceNumber(database.getLatestSequenceNumber());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (RocksDBException e) {
            throw convertException(e);
        }
    }

    @Override
    public synchronized void preserveDisk() {
        try (Checkpoint checkpoint = Checkpoint.create(database)) {
            DiscardedDirectory copy = new DiscardedDirectory(directory);
            checkpoint.createCheckpoint(copy.getRecordsPath().toString());
            copy.finishCopy();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (RocksDBException e) {
            throw convertException(e);
        }
    }

    @Override
    public boolean hasSpace() {
        return directory.hasSpaceForRecords();
    }

    @Override
    public boolean hasReservedSpace() {
        return directory.hasSpaceForMetadata();
    }

    @Override
    public boolean hasSpaceForBallots() {
        return directory.hasSpaceForBallots();
    }

    @Override
    public boolean tryAdmitCompletion(long sizeBytes) {
        boolean hasFreeSpace = sizeBytes <= MAX_SMALL_COMPLETION_BYTES ? hasSpaceForBallots() : hasReservedSpace();
        if (!hasFreeSpace || completionBytes + sizeBytes > directory.getMaxCompletionBytes()) {
            return false;
        }
        completionBytes += sizeBytes;
        return true;
    }

    /** Closes the database. No other method may be running. */
    @Override
    public void close() {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
        sequenceFile.close();
    }

    private <T extends AbstractNativeReference> T registerResource(T resource) {
        resources.push(resource);
        return resource;
    }

    private ColumnFamilyHandle getFamily(ByteString key) {
        return key.byteAt(0) == CONTENT_ROW_KIND ? contentFamily : metadataFamily;
    }

    /** Returns the lowest key above all keys with {@code prefix}, whose first byte is a letter. */
    private static byte[] getUpperBound(ByteString prefix) {
        int length = prefix.size();
        while (prefix.byteAt(length - 1) == (byte) 0xFF) {
            length--;
        }
        byte[] bound = prefix.substring(0, length).toByteArray();
        bound[length - 1]++;
        return bound;
    }

    /** A missing file or a bad sector is corruption. Other I/O errors, such as a denied access, do not show that data is lost. */
    private static RuntimeException convertException(RocksDBException exception) {
        Status status = exception.getStatus();
        String message = String.valueOf(exception.getMessage());
        return (status != null && status.getCode() == Status.Code.Corruption)
                        || message.contains("No such file or directory")
                        || message.contains("Column family not found")
                        || ((message.contains("While pread") || message.contains("While reading"))
                                && message.contains("Input/output error"))
                ? new CorruptRecordException(message, exception)
                : new UncheckedIOException(new IOException(exception.getMessage(), exception));
    }
}
