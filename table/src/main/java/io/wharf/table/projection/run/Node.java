package io.wharf.table.projection.run;

import com.google.common.primitives.Ints;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * A decoded inner page of a part: its children, and some of the cells that lie within them. The children of a node of height 1 are leaves.
 * Immutable.
 */
final class Node {
    private static final int STARTS_SERIES = 1;
    private static final int ENDS_SERIES = 2;
    private static final int FLAG_BITS = 2;

    /**
     * A leaf, which has the height 0, or a node.
     *
     * @param height is {@link #ROOT_HEIGHT} for a root, since only its page has its height
     */
    record Reference(PageWriter.Location page, int height, int firstOrdinal, int endOrdinal) {
        static final int ROOT_HEIGHT = Integer.MAX_VALUE;

        boolean isLeaf() {
            return height == 0;
        }
    }

    /** The first key of each child, and then the last key of the last. */
    final RowBatch keys;

    /** The first ordinal of each child, and then the end of the last. */
    final int[] ordinals;

    /** The prefix and the first time of each cell. Cells are sorted by their first ordinal, and the larger comes first. */
    final RowBatch cellKeys;

    final long[] cellLastTimes;
    final int[] cellFirstOrdinals;
    final int[] cellEndOrdinals;

    private final int height;
    private final long[] childOffsets;
    private final int[] childLengths;
    private final int[] cellFlags;
    private final long[] pageOffsets;
    private final int[] pageLengths;

    /** For each grouping, the page, the first row and the row count of each cell's totals. */
    private final int[][] cellTotals;

    /** A node's page has four column pages: its keys, its children, the pages of its totals, and its cells. */
    Node(RunLayout layout, ByteBuffer content, int firstOrdinal) {
        height = content.get();
        int keyCount = layout.getKeyTypes().size();
        keys = new ColumnPage(content, layout.getKeyTypes()).getLeadingColumns(keyCount);
        ColumnPage children = new ColumnPage(content, Collections.nCopies(3, SqlType.BIGINT));
        childLengths = convertToInts(children.getLongs(1), 0);
        childOffsets = decodeOffsets(children.getLongs(0), childLengths);
        ordinals = new int[children.getRowCount() + 1];
        ordinals[0] = firstOrdinal;
        for (int child = 0; child < children.getRowCount(); child++) {
            ordinals[child + 1] = ordinals[child] + (int) children.getLongs(2)[child];
        }
        ColumnPage pages = new ColumnPage(content, Collections.nCopies(2, SqlType.BIGINT));
        pageOffsets = pages.getLongs(0);
        pageLengths = convertToInts(pages.getLongs(1), 0);

        cellTotals = new int[3 * layout.getGroupings().size()][];
        List<SqlType> cellTypes = new ArrayList<>(layout.getKeyTypes());
        cellTypes.addAll(Collections.nCopies(3 + cellTotals.length, SqlType.BIGINT));
        ColumnPage cells = new ColumnPage(content, cellTypes);
        cellKeys = cells.getLeadingColumns(keyCount);
        cellFlags = convertToInts(cells.getLongs(keyCount), 0);
        cellFirstOrdinals = convertToInts(cells.getLongs(keyCount + 1), firstOrdinal);
        cellEndOrdinals = convertToInts(cells.getLongs(keyCount + 2), 0);
        cellLastTimes = new long[cells.getRowCount()];
        TimeBuckets buckets = TimeBuckets.getBuckets(layout);
        long[] firstTimes = layout.getTimes(cellKeys).getValues();
        for (int cell = 0; cell < cells.getRowCount(); cell++) {
            cellEndOrdinals[cell] += cellFirstOrdinals[cell];
            cellLastTimes[cell] = buckets.getLastTime(cellFlags[cell] >> FLAG_BITS, firstTimes[cell]);
        }
        Arrays.setAll(cellTotals, index -> convertToInts(cells.getLongs(keyCount + 3 + index), 0));
    }

    /** {@code keys} has one more row than there are {@code children}. */
    static Reference writeNode(
            RunLayout layout,
            PageWriter writer,
            RowBatch keys,
            List<Reference> children,
            List<CellBuilder.Cell> cells) {
        int height = children.getFirst().height + 1;
        int firstOrdinal = children.getFirst().firstOrdinal;
        List<CellBuilder.Cell> sortedCells = cells.stream()
                .sorted(Comparator.comparingInt(CellBuilder.Cell::firstOrdinal)
                        .thenComparingInt(cell -> -cell.endOrdinal()))
                .toList();
        List<ColumnVector> cellColumns = new ArrayList<>(RowBatch.concatenate(
                        layout.getKeyTypes(),
                        sortedCells.stream().map(CellBuilder.Cell::key).toList())
                .columns());
        cellColumns.add(createColumn(
                sortedCells,
                cell -> cell.level() << FLAG_BITS
                        | (cell.startsSeries() ? STARTS_SERIES : 0)
                        | (cell.endsSeries() ? ENDS_SERIES : 0)));
        cellColumns.add(createColumn(sortedCells, cell -> cell.firstOrdinal() - firstOrdinal));
        cellColumns.add(createColumn(sortedCells, cell -> cell.endOrdinal() - cell.firstOrdinal()));
        Map<PageWriter.Location, Integer> pageIndexes = new LinkedHashMap<>();
        for (int grouping = 0; grouping < layout.getGroupings().size(); grouping++) {
            long[][] columns = new long[3][sortedCells.size()];
            for (int cell = 0; cell < sortedCells.size(); cell++) {
                CellBuilder.CellTotals totals = sortedCells.get(cell).totals()[grouping];
                if (totals != null) {
                    columns[0][cell] = pageIndexes.computeIfAbsent(totals.getPage(), _ -> pageIndexes.size());
                    columns[1][cell] = totals.getFirstRow();
                    columns[2][cell] = totals.rowCount;
                }
            }
            Arrays.stream(columns).forEach(column -> cellColumns.add(Entries.createVector(column, column.length)));
        }
        List<PageWriter.Location> pages = List.copyOf(pageIndexes.keySet());

        ByteWriter page = PageWriter.startPage(4096);
        page.writeByte(height);
        for (List<ColumnVector> columns : List.of(
                keys.columns(),
                List.of(
                        encodeOffsets(children),
                        createColumn(children, child -> child.page.length()),
                        createColumn(children, child -> child.endOrdinal - child.firstOrdinal)),
                List.of(
                        createColumn(pages, PageWriter.Location::offset),
                        createColumn(pages, PageWriter.Location::length)),
                cellColumns)) {
            writer.getEncoder().writePage(columns, 0, columns.getFirst().size(), page);
        }
        return new Reference(writer.finishPage(page), height, firstOrdinal, children.getLast().endOrdinal);
    }

    int getChildCount() {
        return childLengths.length;
    }

    Reference getChild(int child) {
        return new Reference(
                new PageWriter.Location(childOffsets[child], childLengths[child]),
                height - 1,
                ordinals[child],
                ordinals[child + 1]);
    }

    boolean startsSeries(int cell) {
        return (cellFlags[cell] & STARTS_SERIES) != 0;
    }

    boolean endsSeries(int cell) {
        return (cellFlags[cell] & ENDS_SERIES) != 0;
    }

    PageWriter.Location getTotalsPage(int cell, int grouping) {
        int page = cellTotals[3 * grouping][cell];
        return new PageWriter.Location(pageOffsets[page], pageLengths[page]);
    }

    int getFirstTotalsRow(int cell, int grouping) {
        return cellTotals[3 * grouping + 1][cell];
    }

    /** Returns 0 if the cell has no totals of {@code grouping}. */
    int getTotalsRowCount(int cell, int grouping) {
        return cellTotals[3 * grouping + 2][cell];
    }

    int estimateHeapBytes() {
        return Ints.saturatedCast(600
                + keys.getSizeBytes()
                + cellKeys.getSizeBytes()
                + 16L * getChildCount()
                + 12L * pageOffsets.length
                + (20L + 4L * cellTotals.length) * cellFlags.length);
    }

    private static <T> ColumnVector createColumn(List<T> rows, ToLongFunction<T> function) {
        return Entries.createVector(rows.stream().mapToLong(function).toArray(), rows.size());
    }

    /** Returns each page's distance from the end of its predecessor, which is mostly 0. */
    private static ColumnVector encodeOffsets(List<Reference> children) {
        long[] gaps = new long[children.size()];
        long endOffset = 0;
        for (int child = 0; child < gaps.length; child++) {
            PageWriter.Location page = children.get(child).page;
            gaps[child] = page.offset() - endOffset;
            endOffset = page.offset() + page.length();
        }
        return Entries.createVector(gaps, gaps.length);
    }

    private static long[] decodeOffsets(long[] gaps, int[] lengths) {
        for (int child = 1; child < gaps.length; child++) {
            gaps[child] += gaps[child - 1] + lengths[child - 1];
        }
        return gaps;
    }

    private static int[] convertToInts(long[] values, int addend) {
        int[] converted = new int[values.length];
        for (int index = 0; index < values.length; index++) {
            converted[index] = (int) values[index] + addend;
        }
        return converted;
    }
}
