package io.wharf.store.node;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.store.FileChannels;
import io.wharf.store.replica.CorruptRecordException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds content rows in the single files of a RocksDB that does not open. It needs neither the manifest nor the order of the
 * files, because the key of such a row includes the write id, so that all copies are equal. Checksums cover every result.
 */
final class ContentFileReader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ContentFileReader.class);
    private static final int BLOB_FILE_HEADER_BYTES = 30;
    private static final int BLOB_FILE_FOOTER_BYTES = 32;

    /** Key size, value size and expiration (8 bytes each), their checksum, and that of the key and value, which follow. */
    private static final int BLOB_HEADER_BYTES = 32;

    private static final int HEADER_CHECKSUM_OFFSET = 24;
    private static final int BLOB_CHECKSUM_OFFSET = 28;

    private final NodeDirectory directory;
    private final Path scratchDirectory;
    private final List<Path> blobFiles;

    /** For each key, the index in {@link #blobFiles} and the offset of its blob. */
    private final RocksRowStore blobIndex;

    private final Options tableOptions;
    private final List<SstFileReader> tables = new ArrayList<>();
    private final List<RocksRowStore> logs = new ArrayList<>();

    ContentFileReader(NodeDirectory directory) throws IOException {
        this.directory = directory;
        Path recordsPath = directory.openRecordsDirectory();
        scratchDirectory = recordsPath.resolve("salvage-scratch");
        NodeDirectory.deleteTree(scratchDirectory);
        blobFiles = listRecordFiles(recordsPath, "blob");
        blobIndex =
                RocksRowStore.openUnsyncedRows(directory, Files.createDirectories(scratchDirectory.resolve("index")));
        tableOptions = new Options();
        try {
            for (int fileIndex = 0; fileIndex < blobFiles.size(); fileIndex++) {
                blobIndex.writeRows(indexBlobFile(fileIndex));
            }
            listRecordFiles(recordsPath, "sst").forEach(this::openTable);
            for (Path logFile : listRecordFiles(recordsPath, "log")) {
                replayLog(logFile);
            }
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Returns null if no file has an intact copy of the row. */
    @Nullable
    ByteString findRow(ByteString key) {
        ByteString row = findBlob(key);
        for (int index = 0; row == null && index < logs.size(); index++) {
            row = logs.get(index).getRow(key);
        }
        for (int index = 0; row == null && index < tables.size(); index++) {
            row = findInTable(tables.get(index), key.toByteArray());
        }
        return row;
    }

    /** RocksDB reads a log only while it recovers, so the log replaces those of an empty database. */
    private void replayLog(Path logFile) throws IOException {
        Path database = Files.createTempDirectory(scratchDirectory, "log");
        RocksRowStore.createEmptyDatabase(directory, database);
        for (Path emptyLog : listFiles(database, "log")) {
            Files.delete(emptyLog);
        }
        Files.createSymbolicLink(database.resolve(logFile.getFileName()), logFile.toAbsolutePath());
        try {
            logs.add(RocksRowStore.openIncompleteRows(directory, database));
        } catch (CorruptRecordException e) {
            reportUnreadableFile(logFile, e);
        }
    }

    private void openTable(Path tableFile) {
        SstFileReader table = new SstFileReader(tableOptions);
        try {
            table.open(tableFile.toString());
            tables.add(table);
        } catch (RocksDBException e) {
            table.close();
            reportUnreadableFile(tableFile, e);
        }
    }

    private static @Nullable ByteString findInTable(SstFileReader table, byte[] key) {
        try (Slice upperBound = new Slice(Arrays.copyOf(key, key.length + 1));
                ReadOptions options = new ReadOptions().setIterateUpperBound(upperBound);
                SstFileReaderIterator iterator = table.newIterator(options)) {
            iterator.seek(key);
            // A corrupt block, or a reference to a blob file, leaves the iterator invalid.
            return iterator.isValid() && Arrays.equals(iterator.key(), key)
                    ? UnsafeByteOperations.unsafeWrap(iterator.value())
                    : null;
        }
    }

    private Map<ByteString, Optional<ByteString>> indexBlobFile(int fileIndex) {
        Map<ByteString, Optional<ByteString>> locations = new HashMap<>();
        try (FileChannel file = FileChannel.open(blobFiles.get(fileIndex))) {
            long offset = BLOB_FILE_HEADER_BYTES;
            while (offset < file.size() - BLOB_FILE_FOOTER_BYTES) {
                ByteBuffer header = readBlobHeader(file, offset);
                ByteBuffer location = ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                        .putInt(fileIndex)
                        .putLong(offset);
                locations.put(
                        ByteString.copyFrom(readBytes(file, offset + BLOB_HEADER_BYTES, header.getLong(0))),
                        Optional.of(ByteString.copyFrom(location.flip())));
                offset += BLOB_HEADER_BYTES + header.getLong(0) + header.getLong(Long.BYTES);
            }
        } catch (IOException | UncheckedIOException e) {
            reportUnreadableFile(blobFiles.get(fileIndex), e);
        }
        return locations;
    }

    private @Nullable ByteString findBlob(ByteString key) {
        ByteString indexRow = blobIndex.getRow(key);
        if (indexRow == null) {
            return null;
        }
        ByteBuffer location = indexRow.asReadOnlyByteBuffer();
        Path blobFile = blobFiles.get(location.getInt());
        long offset = location.getLong();
        try (FileChannel file = FileChannel.open(blobFile)) {
            ByteBuffer header = readBlobHeader(file, offset);
            ByteBuffer blob = readBytes(file, offset + BLOB_HEADER_BYTES, key.size() + header.getLong(Long.BYTES));
            verifyChecksum(blob, header.getInt(BLOB_CHECKSUM_OFFSET), offset);
            return UnsafeByteOperations.unsafeWrap(blob.position(key.size()));
        } catch (IOException | UncheckedIOException e) {
            reportUnreadableFile(blobFile, e);
            return null;
        }
    }

    private static ByteBuffer readBlobHeader(FileChannel file, long offset) throws IOException {
        ByteBuffer header = readBytes(file, offset, BLOB_HEADER_BYTES);
        verifyChecksum(header.slice(0, HEADER_CHECKSUM_OFFSET), header.getInt(HEADER_CHECKSUM_OFFSET), offset);
        return header;
    }

    private static ByteBuffer readBytes(FileChannel file, long offset, long byteCount) {
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(byteCount)).order(ByteOrder.LITTLE_ENDIAN);
        FileChannels.readFully(file, offset, bytes);
        return bytes.flip();
    }

    private static void verifyChecksum(ByteBuffer bytes, int expectedChecksum, long blobOffset) throws IOException {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        // RocksDB stores each CRC32C rotated, and with this constant added.
        if (Integer.rotateRight((int) checksum.getValue(), 15) + 0xa282ead8 != expectedChecksum) {
            throw new IOException("checksum mismatch in the blob at offset " + blobOffset);
        }
    }

    /** Includes the {@link PreservedFiles}, and lists a file with several links once. */
    private static List<Path> listRecordFiles(Path recordsPath, String extension) throws IOException {
        Map<Object, Path> filesByKey = new LinkedHashMap<>();
        for (Path parent : PreservedFiles.listDirectories(recordsPath)) {
            for (Path file : listFiles(parent, extension)) {
                filesByKey.putIfAbsent(
                        Files.readAttributes(file, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
                                .fileKey(),
                        file);
            }
        }
        return List.copyOf(filesByKey.values());
    }

    private static List<Path> listFiles(Path parent, String extension) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return files.filter(file -> MoreFiles.getFileExtension(file).equals(extension))
                    .sorted()
                    .toList();
        }
    }

    private static void reportUnreadableFile(Path file, Exception cause) {
        LOG.warn("cannot read all of {}: {}", file, cause.getMessage());
    }

    @Override
    public void close() throws IOException {
        logs.forEach(RocksRowStore::close);
        tables.forEach(SstFileReader::close);
        tableOptions.close();
        blobIndex.close();
        NodeDirectory.deleteTree(scratchDirectory);
    }
}
