package io.wharf.table.partial;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.state.StoredFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/** Collects the rows of one partial file. Its bases are complete files, and all of its rows store the key and the indexed columns. */
public final class PartialFileBuilder {
    private record Part(ValueBatch values, ColumnVector baseRowNumbers) {}

    /** Rows with all the values that the file stores for them. */
    public static final class PreparedRows {
        private final List<PartialRow> rows;
        private final ValueBatch values;

        /** Reads the bases of {@code rows}, which are files, if they are partial or have indexed values. It is safe to abandon. */
        public PreparedRows(TableDefinition table, List<PartialRow> rows) {
            this.rows = addIndexedValues(table, skipPartialBases(table, rows));
            values = ValueBatch.convertRows(this.rows, table.columns());
        }
    }

    private final TableDefinition table;
    private final BaseFiles.Builder bases = new BaseFiles.Builder();
    private final List<Part> parts = new ArrayList<>();
    private final BitSet storedIds = new BitSet();
    private final BitSet completeIds = new BitSet();
    private int rowCount;
    private long sizeBytes;

    public PartialFileBuilder(TableDefinition table) {
        this.table = table;
        table.columns().forEach(column -> completeIds.set(column.id()));
    }

    public void addRows(PreparedRows prepared) {
        List<PartialRow> storedRows = prepared.rows;
        ValueBatch values = prepared.values;
        values.columns().forEach(column -> storedIds.set(column.id()));
        storedRows.forEach(row -> row.columns().intersectInto(completeIds));
        Part part = new Part(values, bases.addRows(storedRows));
        parts.add(part);
        rowCount += storedRows.size();
        sizeBytes +=
                values.values().getSizeBytes() + values.bitmaps().getSizeBytes() + part.baseRowNumbers.getSizeBytes();
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public FileContent buildContent() {
        List<ColumnDefinition> storedColumns = table.columns().stream()
                .filter(column -> storedIds.get(column.id()))
                .toList();

        List<RowBatch> batches = new ArrayList<>();
        List<RowBatch> tableBatches = new ArrayList<>();
        for (Part part : parts) {
            List<ColumnVector> vectors =
                    new ArrayList<>(part.values.expandColumns(storedColumns).columns());
            vectors.addAll(List.of(part.values.bitmaps(), part.baseRowNumbers));
            batches.add(new RowBatch(vectors, part.baseRowNumbers.size()));
            tableBatches.add(part.values.expandColumns(table.columns()));
        }
        List<ColumnDefinition> columns = new ArrayList<>(storedColumns);
        columns.replaceAll(column -> completeIds.get(column.id()) ? column : PartialFile.createSparseColumn(column));
        columns.addAll(List.of(PartialFile.BITMAP, PartialFile.BASE_ROW_NUMBER));
        return new FileContent(columns, batches, tableBatches, bases.buildRecord());
    }

    private static List<PartialRow> skipPartialBases(TableDefinition table, List<PartialRow> rows) {
        Map<StoredFile, IntArrayList> indexesByBase = new LinkedHashMap<>();
        for (int index = 0; index < rows.size(); index++) {
            if (rows.get(index).base().isPartial()) {
                indexesByBase
                        .computeIfAbsent((StoredFile) rows.get(index).base(), _ -> new IntArrayList())
                        .add(index);
            }
        }
        List<PartialRow> result = new ArrayList<>(rows);
        ColumnSet.Interner interner = new ColumnSet.Interner();
        IntUnaryOperator getPosition = index -> rows.get(index).basePosition();
        indexesByBase.forEach((base, indexes) -> {
            indexes.unstableSort((int first, int second) ->
                    Integer.compare(getPosition.applyAsInt(first), getPosition.applyAsInt(second)));
            List<PartialRow> baseRows = new PartialFile(base)
                    .readPartialRows(
                            table.columns(),
                            indexes.intStream().map(getPosition).toArray());
            for (int rank = 0; rank < indexes.size(); rank++) {
                int index = indexes.getInt(rank);
                result.set(index, rows.get(index).mergeWithBase(baseRows.get(rank), interner));
            }
        });
        return result;
    }

    /** Only rows that are older than an index or the primary key lack such values. */
    private static List<PartialRow> addIndexedValues(TableDefinition table, List<PartialRow> rows) {
        BitSet missingIds = table.getIndexedColumnIds();
        BitSet presentIds = table.getIndexedColumnIds();
        rows.forEach(row -> row.columns().intersectInto(presentIds));
        missingIds.andNot(presentIds);
        if (missingIds.isEmpty()) {
            return rows;
        }
        ColumnSet.Interner interner = new ColumnSet.Interner();
        ColumnSet addedColumns = interner.internSet(missingIds);
        RowBatch values = RowResolver.readRows(
                rows,
                table.columns().stream()
                        .filter(column -> missingIds.get(column.id()))
                        .sorted(Comparator.comparingInt(ColumnDefinition::id))
                        .toList());
        List<PartialRow> result = new ArrayList<>(rows.size());
        for (PartialRow row : rows) {
            result.add(new PartialRow(
                            row.base(),
                            row.basePosition(),
                            addedColumns,
                            values.getRow(result.size()).toArray(),
                            PartialRow.NO_ROW_ID)
                    .mergeWithBase(row, interner));
        }
        return result;
    }
}
