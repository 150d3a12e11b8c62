package io.wharf.table.partial;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.SegmentData;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.proto.PartialRowsRecord;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** The form of partial rows in commits and checkpoints. */
public final class PartialRowEncoding {
    private record Decoded(ValueBatch values, LongVector bases) {}

    private PartialRowEncoding() {}

    /** Encodes uncommitted rows. Each names its base by its {@link PartialRow#replacedRowId}, which a rewrite before the commit keeps; or by its
     * address in {@code committed}, if its file has stored ids. */
    public static PartialRowsRecord encodeForCommit(
            List<PartialRow> rows, TableDefinition table, SegmentTree committed) {
        long[] rowIds = rows.stream()
                .mapToLong(PartialRow::replacedRowId)
                .map(rowId -> {
                    TableSegment file = committed.hasStoredSets() ? committed.findFloor(rowId) : null;
                    return file != null && file.hasStoredIds()
                            ? file.getFirstRowId() + file.getRows().getRowIds().findRank(rowId)
                            : rowId;
                })
                .toArray();
        return encodeRows(rows, table, new LongVector(SqlType.BIGINT, rowIds.length, null, rowIds))
                .build();
    }

    /** {@code table} has the rows that the commit deletes. No base of the result is a partial row in memory. */
    public static List<PartialRow> decodeCommit(PartialRowsRecord record, TableState table) {
        Decoded decoded = decodeRows(record, table.getDefinition());
        ColumnSet.Interner interner = new ColumnSet.Interner();
        // A checkpoint lacks their values, and the size of a chunk must be the same on every node.
        interner.dropColumns(table.getDefinition().listDroppedColumnIds());
        return decoded.values.createRows((rowIndex, columns, values) -> {
            long rowId = decoded.bases.getLong(rowIndex);
            TableSegment segment = table.getTree().findFloor(rowId);
            int position = segment == null
                    ? -1
                    : segment.hasStoredIds()
                            ? (int) (rowId - segment.getFirstRowId())
                            : segment.getRows().getRowIds().findRank(rowId);
            if (segment == null || position < 0 || position >= segment.getRowCount()) {
                throw new WharfException(
                        SqlState.DATA_CORRUPTED,
                        "commit updates row id %d, which table %s does not have"
                                .formatted(rowId, table.getDefinition().name()));
            }
            return new PartialRow(segment.asSegment().data(), position, columns, values, PartialRow.NO_ROW_ID)
                    .skipMemoryBase(interner);
        });
    }

    /** Encodes the rows of a chunk, whose bases are files, with the descriptors of those. */
    public static PartialRowsRecord encodeChunk(List<PartialRow> rows, TableDefinition table) {
        BaseFiles.Builder bases = new BaseFiles.Builder();
        return encodeRows(rows, table, bases.addRows(rows))
                .setBases(bases.buildRecord())
                .build();
    }

    public static List<PartialRow> decodeChunk(PartialRowsRecord record, TableDefinition table, TableStorage storage) {
        Decoded decoded = decodeRows(record, table);
        return new BaseFiles(storage, record.getBases()).createRows(decoded.values, decoded.bases);
    }

    /** Encodes committed rows for this process, in which {@code baseIndexes} identify their bases. */
    static PartialRowsRecord encodePage(
            List<PartialRow> rows, TableDefinition table, Map<SegmentData, Integer> baseIndexes) {
        long[] addresses = rows.stream()
                .mapToLong(row ->
                        (long) Objects.requireNonNull(baseIndexes.get(row.base())) << Integer.SIZE | row.basePosition())
                .toArray();
        return encodeRows(rows, table, new LongVector(SqlType.BIGINT, addresses.length, null, addresses))
                .build();
    }

    /** Returns rows that store only those of their columns that have the id of one of {@code selectedColumns}. */
    static List<PartialRow> decodePage(
            PartialRowsRecord record,
            TableDefinition table,
            List<SegmentData> bases,
            List<ColumnDefinition> selectedColumns) {
        BitSet selectedIds = new BitSet();
        selectedColumns.forEach(column -> selectedIds.set(column.id()));
        List<ColumnDefinition> columns = listStoredColumns(record, table);
        List<Integer> indexes = IntStream.range(0, columns.size() + 2)
                .filter(index -> index >= columns.size()
                        || selectedIds.get(columns.get(index).id()))
                .boxed()
                .toList();
        Decoded decoded = splitVectors(
                columns.stream().filter(column -> selectedIds.get(column.id())).toList(),
                RowBatchEncoding.decodeColumns(record.getRows(), listEncodedTypes(columns), indexes));
        return decoded.values.createRows((rowIndex, columnSet, values) -> {
            long address = decoded.bases.getLong(rowIndex);
            return new PartialRow(
                    bases.get((int) (address >>> Integer.SIZE)),
                    (int) address,
                    columnSet,
                    values,
                    PartialRow.NO_ROW_ID);
        });
    }

    /** Returns {@code rows} with the columns of {@code table}, and NULL for each inherited value. */
    public static RowBatch expandRows(List<PartialRow> rows, TableDefinition table) {
        return ValueBatch.convertRows(rows, table.columns()).expandColumns(table.columns());
    }

    private static PartialRowsRecord.Builder encodeRows(
            List<PartialRow> rows, TableDefinition table, ColumnVector bases) {
        ValueBatch batch = ValueBatch.convertRows(rows, table.columns());
        List<ColumnVector> vectors = new ArrayList<>(batch.values().columns());
        vectors.addAll(List.of(batch.bitmaps(), bases));
        return PartialRowsRecord.newBuilder()
                .addAllColumnIds(ColumnLists.listColumnIds(batch.columns()))
                .setRows(RowBatchEncoding.encodeRows(new RowBatch(vectors, rows.size())));
    }

    private static Decoded decodeRows(PartialRowsRecord record, TableDefinition table) {
        List<ColumnDefinition> columns = listStoredColumns(record, table);
        return splitVectors(columns, RowBatchEncoding.decodeRows(record.getRows(), listEncodedTypes(columns)));
    }

    private static List<ColumnDefinition> listStoredColumns(PartialRowsRecord record, TableDefinition table) {
        BitSet ids = new BitSet();
        record.getColumnIdsList().forEach(ids::set);
        return table.columns().stream().filter(column -> ids.get(column.id())).toList();
    }

    /** The values of {@code columns} are followed by the bitmaps and the bases. */
    private static List<SqlType> listEncodedTypes(List<ColumnDefinition> columns) {
        List<SqlType> types = new ArrayList<>(ColumnLists.listColumnTypes(columns));
        types.addAll(List.of(SqlType.BYTEA, SqlType.BIGINT));
        return types;
    }

    private static Decoded splitVectors(List<ColumnDefinition> columns, RowBatch rows) {
        return new Decoded(
                new ValueBatch(
                        columns, new RowBatch(rows.columns().subList(0, columns.size()), rows.rowCount()), (BytesVector)
                                rows.getColumn(columns.size())),
                (LongVector) rows.columns().getLast());
    }
}
