package io.wharf.table;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TypeWidening;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads data files from a node's object cache. */
final class ParquetFileCache implements DataFileCache {
    private final TableStorage storage;
    private final PagedRowReader pagedRows;

    ParquetFileCache(TableStorage storage) {
        this.storage = storage;
        pagedRows = new PagedRowReader(storage);
    }

    static List<String> listColumnNames(List<ColumnDefinition> columns) {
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
    public void releaseDiskSpace() {
        storage.getObjectCache().releaseDiskSpace();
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
        if (storedColumns.isEmpty()) {
            return RowStream.of(
                    List.of(convertStoredRows(new RowBatch(List.of(), file.getRowCount()), storedColumns, columns)));
        }
        if (file.isPaged()) {
            return convertStream(
                    pagedRows.streamRows((StoredFile) file, storedColumns), storedColumns, columns, () -> {});
        }
        LocalFile localFile = openFile(file);
        RowStream source;
        try {
            source = storage.getParquetFiles()
                    .readColumns(
                            localFile.getPath(),
                            listColumnNames(storedColumns),
                            ColumnLists.listColumnTypes(storedColumns));
        } catch (RuntimeException exception) {
            localFile.close();
            throw exception;
        }
        return convertStream(source, storedColumns, columns, localFile::close);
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

    private static RowStream convertStream(
            RowStream source,
            List<ColumnDefinition> storedColumns,
            List<ColumnDefinition> columns,
            Reservation reservation) {
        return new RowStream() {
            @Override
            public @Nullable RowBatch readBatch() {
                RowBatch batch = source.readBatch();
                return batch == null ? null : convertStoredRows(batch, storedColumns, columns);
            }

            @Override
            public void close() {
                try (reservation) {
                    source.close();
                }
            }
        };
    }

    @Override
    public RowBatch readRows(DataFile file, List<ColumnDefinition> columns, int[] positions) {
        if (file.isPaged()) {
            List<ColumnDefinition> storedColumns = listStoredColumns(file, columns);
            return convertStoredRows(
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

    private static RowBatch convertStoredRows(
            RowBatch batch, List<ColumnDefinition> storedColumns, List<ColumnDefinition> columns) {
        List<ColumnVector> vectors = new ArrayList<>(columns.size());
        List<Integer> storedIds = ColumnLists.listColumnIds(storedColumns);
        for (ColumnDefinition column : columns) {
            int storedIndex = storedIds.indexOf(column.id());
            vectors.add(
                    storedIndex < 0
                            ? MissingValues.createVector(column, batch.rowCount())
                            : TypeWidening.widenVector(batch.getColumn(storedIndex), column.type()));
        }
        return new RowBatch(vectors, batch.rowCount());
    }
}
