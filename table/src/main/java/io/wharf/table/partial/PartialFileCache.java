package io.wharf.table.partial;

import io.wharf.common.admission.ReadAdmission;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.ColumnSource;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import io.wharf.table.cache.FileScan;
import io.wharf.table.slot.SlotBatch;
import io.wharf.table.state.StoredFile;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Adds the inherited values of partial files to the reads of {@code storedColumns}, which reads only what a file stores. */
public record PartialFileCache(DataFileCache storedColumns) implements DataFileCache {
    /** The bases of an inherited column are too many to inspect for an estimate, so their bytes are not counted. */
    @Override
    public long estimateMissingBytes(DataFile file, List<ColumnDefinition> columns) {
        return storedColumns.estimateMissingBytes(file, listStoredColumns(file, columns));
    }

    @Override
    public long getCapacityBytes() {
        return storedColumns.getCapacityBytes();
    }

    @Override
    public ReadAdmission getLookupAdmission() {
        return storedColumns.getLookupAdmission();
    }

    @Override
    public void releaseDiskSpace() {
        storedColumns.releaseDiskSpace();
    }

    @Override
    public void setBaseRowReader(BaseRowReader reader) {
        storedColumns.setBaseRowReader(reader);
    }

    @Override
    public void fetchColumns(DataFile file, List<ColumnDefinition> columns) {
        storedColumns.fetchColumns(file, listStoredColumns(file, columns));
    }

    @Override
    public FileScan openScan(List<DataFile> files, List<ColumnDefinition> columns) {
        return storedColumns.openScan(files, columns);
    }

    @Override
    public RowStream readColumns(DataFile file, List<ColumnDefinition> columns) {
        return file.inheritsAnyColumn(columns)
                ? new PartialRowStream(file, columns)
                : storedColumns.readColumns(file, columns);
    }

    @Override
    public ColumnSource openColumn(DataFile file, ColumnDefinition column) {
        if (!file.inheritsColumn(column)) {
            return storedColumns.openColumn(file, column);
        }
        ColumnVector values = readRows(file, List.of(column), Indexes.createRange(0, file.getRowCount()))
                .getColumn(0);
        return consumer -> consumer.addValues(values);
    }

    @Override
    public RowBatch readRows(DataFile file, List<ColumnDefinition> columns, int[] positions) {
        return file.inheritsAnyColumn(columns)
                ? SliceSizer.readAllRows(
                        columns,
                        positions.length,
                        (start, end) -> new RowResolver(
                                        new PartialFile((StoredFile) file)
                                                .selectRows(columns, Arrays.copyOfRange(positions, start, end)),
                                        columns)
                                .readColumns(columns))
                : storedColumns.readRows(file, columns, positions);
    }

    @Override
    public SlotBatch createSlotBatch() {
        return storedColumns.createSlotBatch();
    }

    @Override
    public Supplier<RowBatch> startRowRead(
            DataFile file, List<ColumnDefinition> columns, int[] positions, SlotBatch batch) {
        return file.inheritsAnyColumn(columns)
                ? () -> readRows(file, columns, positions)
                : storedColumns.startRowRead(file, columns, positions, batch);
    }

    @Override
    public boolean readsOnlySlots(DataFile file, List<ColumnDefinition> columns, int[] positions) {
        return !file.inheritsAnyColumn(columns) && storedColumns.readsOnlySlots(file, columns, positions);
    }

    @Override
    public void retainPagesInRange(
            DataFile file, ColumnDefinition column, long minimum, long maximum, BitSet positions) {
        if (!file.inheritsColumn(column)) {
            storedColumns.retainPagesInRange(file, column, minimum, maximum, positions);
        }
    }

    private static List<ColumnDefinition> listStoredColumns(DataFile file, List<ColumnDefinition> columns) {
        return !file.inheritsAnyColumn(columns)
                ? columns
                : Stream.concat(
                                Stream.of(PartialFile.BASE_ROW_NUMBER),
                                columns.stream()
                                        .map(column -> file.inheritsColumn(column)
                                                ? PartialFile.createSparseColumn(column)
                                                : column))
                        .toList();
    }
}
