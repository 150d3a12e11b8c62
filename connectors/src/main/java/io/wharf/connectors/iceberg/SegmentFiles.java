package io.wharf.connectors.iceberg;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.wharf.commit.log.IcebergRegistry.FileEntry;
import io.wharf.commit.log.IcebergRegistry.ObjectEntry;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.DeletionMask;
import io.wharf.table.parquet.ParquetWriter;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.TableSegment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.iceberg.MetadataColumns;

/** Writes what an Iceberg reader needs besides a table's data files: position deletes, and copies of the segments that it cannot read. */
record SegmentFiles(IcebergColumns columns, SnapshotObjects objects, MemoryAccount account) {
    /** The heap size of the rows of one copy. */
    private static final long MAX_COPY_BYTES = 64 << 20;

    /** The rows, a row group's slice of them, and the encoded file. */
    private static final int HEAP_BYTES_PER_ROW_BYTE = 3;

    /** The batches of a delete file share one vector of this many URLs. */
    private static final int DELETE_BATCH_ROW_COUNT = 4096;

    /** The copies keep the positions of {@code segment}, so that later deletions need no new ones. */
    List<FileEntry> copySegment(TableSegment segment) {
        long maxBytes = Math.min(
                MAX_COPY_BYTES,
                account.getLimitBytes() / HEAP_BYTES_PER_ROW_BYTE / (2 * IcebergPublisher.THREAD_COUNT));
        account.acquireBytes(HEAP_BYTES_PER_ROW_BYTE * maxBytes);
        try (RowStream rows = segment.readRows(columns.columns(), 0, _ -> true)) {
            List<FileEntry> files = new ArrayList<>();
            List<RowBatch> batches = new ArrayList<>();
            long sizeBytes = 0;
            int position = 0;
            while (position < segment.getRowCount()) {
                RowBatch batch = columns.convertRows(Objects.requireNonNull(rows.readBatch()));
                position += batch.rowCount();
                batches.add(batch);
                sizeBytes += batch.getSizeBytes();
                if (sizeBytes >= maxBytes || position == segment.getRowCount()) {
                    files.add(new FileEntry(
                            uploadFile(
                                    new ParquetWriter(columns.listStoredNames(), columns.listCopyTypes(), batches),
                                    batches),
                            null,
                            ""));
                    batches.clear();
                    sizeBytes = 0;
                }
            }
            return files;
        } finally {
            account.addBytes(-HEAP_BYTES_PER_ROW_BYTE * maxBytes);
        }
    }

    /** Returns {@code files}, which hold the positions of one segment in order, with delete files for {@code mask}. */
    List<FileEntry> applyMask(List<FileEntry> files, DeletionMask mask, long definitionVersion) {
        // Between two changes of the definition a mask only grows, so this tells that it is unchanged without a read.
        String maskVersion = "@%d/%d".formatted(definitionVersion, mask.getDeletedCount());
        if (files.stream().allMatch(file -> file.deletesDigest().endsWith(maskVersion))) {
            return files;
        }
        List<FileEntry> result = new ArrayList<>();
        int[] deletedPositions = mask.subtractMask(PagedMask.EMPTY);
        int endPosition = 0;
        for (FileEntry file : files) {
            int startPosition = endPosition;
            endPosition += file.data().rowCount();
            long[] positions = Arrays.stream(deletedPositions)
                    .mapToLong(position -> position - startPosition)
                    .filter(position -> position >= 0 && position < file.data().rowCount())
                    .toArray();
            Hasher hasher = Hashing.murmur3_128().newHasher();
            Arrays.stream(positions).forEach(hasher::putLong);
            String digest = hasher.hash().toString();
            result.add(
                    positions.length == 0
                            ? new FileEntry(file.data(), null, "")
                            : file.deletesDigest().startsWith(digest)
                                    ? new FileEntry(file.data(), file.deletes(), digest + maskVersion)
                                    : new FileEntry(
                                            file.data(), writeDeletes(file.data(), positions), digest + maskVersion));
        }
        return result;
    }

    private ObjectEntry writeDeletes(ObjectEntry data, long[] positions) {
        ColumnVector urls = ColumnVector.of(
                SqlType.TEXT,
                Collections.nCopies(Math.min(positions.length, DELETE_BATCH_ROW_COUNT), objects.getUrl(data.key())));
        List<RowBatch> batches = new ArrayList<>();
        for (int start = 0; start < positions.length; start += urls.size()) {
            int count = Math.min(urls.size(), positions.length - start);
            batches.add(new RowBatch(
                    List.of(
                            urls.getPrefix(count),
                            new LongVector(
                                    SqlType.BIGINT, count, null, Arrays.copyOfRange(positions, start, start + count))),
                    count));
        }
        ParquetWriter writer = new ParquetWriter(
                List.of(MetadataColumns.DELETE_FILE_PATH.name(), MetadataColumns.DELETE_FILE_POS.name()),
                List.of(SqlType.TEXT, SqlType.BIGINT),
                batches);
        writer.setFieldIds(MetadataColumns.DELETE_FILE_PATH.fieldId(), MetadataColumns.DELETE_FILE_POS.fieldId());
        // PyIceberg reads file_path into an Arrow dictionary, which does not support DELTA_LENGTH_BYTE_ARRAY.
        writer.usePlainStrings();
        return uploadFile(writer, batches);
    }

    private ObjectEntry uploadFile(ParquetWriter writer, List<RowBatch> batches) {
        ByteString.Output content = ByteString.newOutput();
        try {
            var _ = writer.writeFile(
                    content,
                    IntStream.range(0, writer.getRowGroupCount())
                            .mapToObj(writer::encodeRowGroup)
                            .toList());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return new ObjectEntry(
                objects.uploadObject("iceberg.parquet", content.toByteString()),
                content.size(),
                batches.stream().mapToInt(RowBatch::rowCount).sum());
    }
}
