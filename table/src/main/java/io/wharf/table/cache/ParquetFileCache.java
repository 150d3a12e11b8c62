package io.wharf.table.cache;

import io.wharf.common.admission.ReadAdmission;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.ColumnLists;
import io.wharf.table.ColumnSource;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.MissingValues;
import io.wharf.table.state.StoredFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads data files from a node's object cache. */
public final class ParquetFileCache implements DataFileCache {
    private final TableStorage storage;
    private final PagedRowReader pagedRows;

    public ParquetFileCache(TableStorage storage) {
        this.storage = storage;
        pagedRows = new PagedRowReader(storage);
    }

    public static List<String> listColumnNames(List<ColumnDefinition> columns) {
        return columns.stream().map(ParquetFileCache::getColumnName).toList();
    }

    static String getColumnName(ColumnDefinition column) {
        return "c" + column.id();
    }

    @Override
    public @Nullable Reservation tryReserveFiles(List<DataFile> files, double maxCapacityFraction) {
        Map<String, Long> sizesByKey = new HashMap<>();
        files.forEach(file -> sizesByKey.put(file.getObjectKey(), file.getSizeBytes()));
        List<LocalObjectCache.Pin> pins = storage.getObjectCache().tryPinObjects(sizesByKey, maxCapacityFraction);
        return pins == null ? null : () -> pins.forEach(LocalObjectCache.Pin::close);
    }

    @Override
    public boolean isCached(DataFile file) {
        return storage.getObjectCache().isLoaded(file.getObjectKey());
    }

    @Override
    public long getCapacityBytes() {
        return storage.getOptions().cacheCapacityBytes();
    }

    @Override
    public ReadAdmission getLookupAdmission() {
        return storage.getLookupAdmission();
    }

    @Override
    public void releaseDiskSpace() {
        storage.getObjectCache().releaseDiskSpace();
    }

    @Override
    public void requireVerification() {
        storage.getObjectCache().requireVerification();
    }

    @Override
    public LocalFile openFile(DataFile file) {
        return storage.openObject(((StoredFile) file).getDescriptor().getObject());
    }

    @Override
    public boolean tryDownloadFile(DataFile file, long readBytes) {
        if (storage.getDownloadPolicy()
                .admitDownload(
                        DownloadPolicy.ObjectKind.DATA_FILE, file.getObjectKey(), file.getSizeBytes(), readBytes)) {
            openFile(file).close();
        }
        return isCached(file);
    }

    @Override
    public RowStream readColumns(DataFile file, List<ColumnDefinition> columns) {
        List<ColumnDefinition> storedColumns = listStoredColumns(file, columns);
        return MissingValues.convertStream(readStoredColumns((StoredFile) file, storedColumns), storedColumns, columns);
    }

    private RowStream readStoredColumns(StoredFile file, List<ColumnDefinition> columns) {
        if (columns.isEmpty()) {
            return RowStream.of(List.of(new RowBatch(List.of(), file.getRowCount())));
        }
        return file.isPaged()
                ? pagedRows.streamRows(file, columns)
                : readUnpagedColumns(file.getDescriptor().getObject(), columns);
    }

    @Override
    public ColumnSource openColumn(DataFile file, ColumnDefinition column) {
        ColumnStatistics statistics = file.findStatistics(column.id());
        if (file.isPaged() && statistics != null && statistics.storedType().equals(column.type())) {
            return pagedRows.openColumn((StoredFile) file, column);
        }
        return consumer -> {
            try (RowStream rows = readColumns(file, List.of(column))) {
                return Stream.generate(rows::readBatch)
                        .takeWhile(Objects::nonNull)
                        .allMatch(batch ->
                                consumer.addValues(Objects.requireNonNull(batch).getColumn(0)));
            }
        };
    }

    /** DuckDB verifies no checksum, so the whole file is verified before the first batch and after the last. */
    private RowStream readUnpagedColumns(ObjectReference object, List<ColumnDefinition> columns) {
        storage.getObjectCache().requireVerification(object.getKey());
        LocalFile localFile = storage.openObject(object);
        RowStream source;
        try {
            source = storage.getParquetFiles()
                    .readColumns(localFile.getPath(), listColumnNames(columns), ColumnLists.listColumnTypes(columns));
        } catch (RuntimeException exception) {
            localFile.close();
            throw exception;
        }
        return new RowStream() {
            @Override
            public @Nullable RowBatch readBatch() {
                RowBatch batch = source.readBatch();
                if (batch == null) {
                    ObjectTransfers.verifyFile(object, localFile.getPath());
                }
                return batch;
            }

            @Override
            public void close() {
                try (localFile) {
                    source.close();
                }
            }
        };
    }

    @Override
    public RowBatch readRows(DataFile file, List<ColumnDefinition> columns, int[] positions) {
        if (file.isPaged()) {
            List<ColumnDefinition> storedColumns = listStoredColumns(file, columns);
            return MissingValues.convertRows(
                    pagedRows.readRows((StoredFile) file, storedColumns, positions), storedColumns, columns);
        }
        List<RowBatch> parts = new ArrayList<>();
        try (RowStream rows = readColumns(file, columns)) {
            for (int start = 0, batchPosition = 0; start < positions.length; ) {
                RowBatch batch = Objects.requireNonNull(rows.readBatch());
                IntArrayList indexes = new IntArrayList();
                for (; start < positions.length && positions[start] < batchPosition + batch.rowCount(); start++) {
                    indexes.add(positions[start] - batchPosition);
                }
                parts.add(batch.gather(indexes.elements(), indexes.size()));
                batchPosition += batch.rowCount();
            }
        }
        return RowBatch.concatenate(ColumnLists.listColumnTypes(columns), parts);
    }

    /** Returns those of {@code columns} that {@code file} has, with the types with which it stores them. */
    private static List<ColumnDefinition> listStoredColumns(DataFile file, List<ColumnDefinition> columns) {
        return columns.stream()
                .flatMap(column -> Stream.ofNullable(file.findStatistics(column.id()))
                        .map(statistics ->
                                new ColumnDefinition(column.id(), column.name(), statistics.storedType(), false)))
                .distinct()
                .toList();
    }
}
