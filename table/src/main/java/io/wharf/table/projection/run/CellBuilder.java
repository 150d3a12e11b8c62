package io.wharf.table.projection.run;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.SignedRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Computes and writes the totals of one part. A cell is all entries of the part in one series and one {@link TimeBuckets bucket}. It gets
 * the totals of a grouping only if those are several times smaller than what a query would otherwise read. So dense series have
 * many levels of cells, and sparse ones have none.
 *
 * <p>It cuts each series into the largest buckets that are too small for a cell, and keeps a stack of the buckets that contain the last one.
 */
final class CellBuilder {
    /** The common level of two entries of different series. */
    private static final int NO_LEVEL = Integer.MAX_VALUE;

    /** The totals of a bucket are abandoned at this size, and so are those of the buckets that contain it. */
    static final long MAX_TOTALS_BYTES = 32 << 20;

    /** Totals with at most this many groups also serve the queries without groups. */
    private static final int MAX_FEW_GROUPS = 16;

    /** A bucket with totals has at most half as many rows as the totals in it. */
    private static final int MIN_REDUCTION = 2;

    /** The totals of one cell and grouping. */
    static final class CellTotals {
        final int rowCount;

        /** Null once they are written. */
        private @Nullable RowBatch rows;

        private PageWriter.@Nullable Location page;
        private int firstRow;

        private CellTotals(RowBatch rows) {
            this.rows = rows;
            rowCount = rows.rowCount();
        }

        PageWriter.Location getPage() {
            return Objects.requireNonNull(page);
        }

        int getFirstRow() {
            return firstRow;
        }
    }

    /**
     * @param key one row with the prefix, and the first time of the bucket
     * @param totals for each grouping
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Cell(
            RowBatch key,
            int level,
            int firstOrdinal,
            int endOrdinal,
            boolean startsSeries,
            boolean endsSeries,
            @Nullable CellTotals[] totals) {}

    /** The state of one grouping in an open bucket. */
    private static final class OpenTotals {
        /** Null if they are too large. */
        @Nullable
        Totals totals;

        /** What a query reads without this bucket's totals, in rows of totals. */
        double cost;

        long entryCount;

        /** The totals of the cells in the bucket that may not be written yet. They share a page, since a query reads them together. */
        final List<CellTotals> unwritten = new ArrayList<>();
    }

    private static final class OpenBucket {
        int level;
        final int firstOrdinal;
        final OpenTotals[] groupings;

        /** For each grouping, whether the bucket has no totals of its own, and adds to those of its parent. */
        final boolean[] isShared;

        OpenBucket(int level, int firstOrdinal, OpenTotals[] groupings) {
            isShared = new boolean[groupings.length];
            this.level = level;
            this.firstOrdinal = firstOrdinal;
            this.groupings = groupings;
        }
    }

    private final RunLayout layout;
    private final RunOptions options;
    private final TimeBuckets buckets;
    private final PageWriter pages;
    private final List<Totals.Mapping> mappings = new ArrayList<>();
    private final List<List<CellTotals>> unwrittenSeries = new ArrayList<>();
    private final Deque<OpenBucket> stack = new ArrayDeque<>();
    private final List<Cell> cells = new ArrayList<>();
    private int seriesOrdinal;

    CellBuilder(RunLayout layout, RunOptions options, PageWriter pages) {
        this.layout = layout;
        this.options = options;
        this.pages = pages;
        buckets = TimeBuckets.getBuckets(layout);
        for (List<Integer> grouping : layout.getGroupings()) {
            mappings.add(createTotals(grouping).createMapping(grouping, layout.getAggregates()));
            unwrittenSeries.add(new ArrayList<>());
        }
    }

    /**
     * Consumes {@code entries} from row {@code start}, and returns the first row that it has not consumed. It must see some later
     * entries before it consumes one, unless these are the last of the part.
     *
     * @param baseOrdinal the ordinal of row 0
     */
    int addEntries(SignedRows entries, int start, int baseOrdinal, boolean isLast) {
        RowBatch rows = entries.rows();
        if (options.minCellEntryCount() == 0) {
            return rows.rowCount();
        }
        int limit = rows.rowCount() - (isLast ? 0 : options.minCellEntryCount());
        int position = start;
        while (position < limit) {
            int levelBefore = stack.isEmpty() ? NO_LEVEL : stack.getLast().level;
            int end = findPieceEnd(rows, position, levelBefore);
            int levelAfter = findCommonLevel(rows, end - 1, end);
            if (levelBefore == NO_LEVEL) {
                seriesOrdinal = baseOrdinal + position;
            }
            if (levelAfter < levelBefore) {
                stack.addLast(openBucket(levelAfter, baseOrdinal + position));
            }
            if (!stack.isEmpty()) {
                addPiece(entries, position, end);
                closeBuckets(levelAfter, rows, end - 1, baseOrdinal + end);
            }
            position = end;
        }
        return position;
    }

    /** Returns the heap of the totals of the open buckets. */
    long measureHeapBytes() {
        long sizeBytes = 0;
        for (OpenBucket bucket : stack) {
            for (int grouping = 0; grouping < mappings.size(); grouping++) {
                Totals totals = bucket.groupings[grouping].totals;
                sizeBytes += totals == null || bucket.isShared[grouping] ? 0 : totals.getSizeBytes();
            }
        }
        return sizeBytes;
    }

    /** Removes and returns the finished cells that {@code predicate} selects, and writes their totals. */
    List<Cell> takeCells(Predicate<Cell> predicate) {
        List<Cell> selectedCells = cells.stream().filter(predicate).toList();
        cells.removeIf(predicate);
        for (int grouping = 0; grouping < mappings.size(); grouping++) {
            List<CellTotals> unwritten = new ArrayList<>();
            for (Cell cell : selectedCells) {
                CellTotals totals = cell.totals[grouping];
                if (totals != null && totals.rows != null) {
                    unwritten.add(totals);
                    writeTotals(grouping, unwritten, 2 * options.totalsPageRowCount());
                }
            }
            writeTotals(grouping, unwritten, 1);
        }
        return selectedCells;
    }

    private int findCommonLevel(RowBatch rows, int row, int laterRow) {
        LongVector times = layout.getTimes(rows);
        return isSameSeries(rows, row, laterRow)
                ? buckets.findCommonLevel(times.getLong(row), times.getLong(laterRow))
                : NO_LEVEL;
    }

    /** Returns the end of the largest bucket that starts at {@code start} and is too small for a cell. Equal times are cut anywhere. */
    private int findPieceEnd(RowBatch rows, int start, int levelBefore) {
        int maxCount = options.minChartCellEntryCount();
        int fullLevel = findCommonLevel(rows, start, start + maxCount);
        int excludedLevel = Math.min(levelBefore, fullLevel);
        if (excludedLevel == NO_LEVEL) {
            int end = start + 1;
            while (isSameSeries(rows, start, end)) {
                end++;
            }
            return end;
        }
        if (excludedLevel < buckets.getFirstChartLevel()) {
            maxCount = options.minCellEntryCount();
            excludedLevel = Math.min(
                    Math.min(levelBefore, buckets.getFirstChartLevel()),
                    findCommonLevel(rows, start, start + maxCount));
        }
        long[] times = layout.getTimes(rows).getValues();
        long lastTime = buckets.getLastTime(Math.max(0, excludedLevel - 1), times[start]);
        return Entries.findFirst(
                start + 1,
                Math.min(rows.rowCount(), start + maxCount),
                row -> times[row] > lastTime || !isSameSeries(rows, start, row));
    }

    private boolean isSameSeries(RowBatch rows, int row, int laterRow) {
        LongVector times = layout.getTimes(rows);
        return laterRow < rows.rowCount()
                && times.isNull(row) == times.isNull(laterRow)
                && layout.comparePrefixes(rows, row, rows, laterRow) == 0;
    }

    private Totals createTotals(List<Integer> grouping) {
        return new Totals(layout, grouping, layout.getAggregates());
    }

    private OpenBucket openBucket(int level, int firstOrdinal) {
        OpenBucket bucket = new OpenBucket(level, firstOrdinal, new OpenTotals[mappings.size()]);
        for (int grouping = 0; grouping < mappings.size(); grouping++) {
            if (!stack.isEmpty() && hasTooManyGroups(stack.getLast().groupings[grouping])) {
                bucket.groupings[grouping] = stack.getLast().groupings[grouping];
                bucket.isShared[grouping] = true;
            } else {
                bucket.groupings[grouping] = new OpenTotals();
                bucket.groupings[grouping].totals =
                        createTotals(layout.getGroupings().get(grouping));
            }
        }
        return bucket;
    }

    /** If a bucket has too many groups so far, its next child probably has too, and computing the child's totals would be wasted. */
    private boolean hasTooManyGroups(OpenTotals open) {
        return open.totals != null
                && open.totals.getGroupCount() > 2 * MAX_FEW_GROUPS
                && open.entryCount < (long) options.entriesPerTotal() * open.totals.getGroupCount();
    }

    private void addPiece(SignedRows entries, int start, int end) {
        int[] rows = Indexes.createRange(start, end);
        for (OpenTotals open : stack.getLast().groupings) {
            if (open.totals != null) {
                open.totals.addEntries(
                        entries.rows()::getColumn, entries.counts(), rows, new int[rows.length], rows.length);
                open.entryCount += rows.length;
                open.cost += (double) rows.length * MIN_REDUCTION / options.entriesPerTotal();
                limitSize(open);
            }
        }
    }

    private static void limitSize(OpenTotals open) {
        if (open.totals != null && open.totals.getSizeBytes() > MAX_TOTALS_BYTES) {
            open.totals = null;
        }
    }

    /** Closes the buckets below {@code nextLevel}, which end with {@code lastRow}, and leaves one of that level on top of the stack. */
    private void closeBuckets(int nextLevel, RowBatch rows, int lastRow, int endOrdinal) {
        while (!stack.isEmpty() && stack.getLast().level < nextLevel) {
            OpenBucket bucket = stack.removeLast();
            OpenBucket parent = stack.peekLast();
            boolean isAddedToParent = parent != null && parent.level <= nextLevel;
            boolean isWholePart = parent == null && bucket.firstOrdinal == 0 && lastRow == rows.rowCount() - 1;
            @Nullable CellTotals[] stored = chooseTotals(bucket, isWholePart);
            if (Arrays.stream(stored).anyMatch(Objects::nonNull)) {
                cells.add(new Cell(
                        createKey(rows, lastRow, bucket.level),
                        bucket.level,
                        bucket.firstOrdinal,
                        endOrdinal,
                        bucket.firstOrdinal == seriesOrdinal,
                        nextLevel == NO_LEVEL,
                        stored));
            }
            for (int grouping = 0; grouping < stored.length; grouping++) {
                if (bucket.isShared[grouping]) {
                    continue;
                }
                OpenTotals open = bucket.groupings[grouping];
                CellTotals totals = stored[grouping];
                writeTotals(grouping, open.unwritten, options.totalsPageRowCount());
                if (parent != null && isAddedToParent) {
                    addToParent(grouping, open, totals, parent.groupings[grouping]);
                }
                if (totals != null && totals.rowCount >= options.totalsPageRowCount()) {
                    writeTotals(grouping, new ArrayList<>(List.of(totals)), 1);
                } else if (totals != null) {
                    open.unwritten.add(totals);
                }
                if (parent != null && isAddedToParent) {
                    parent.groupings[grouping].unwritten.addAll(open.unwritten);
                } else if (nextLevel == NO_LEVEL) {
                    unwrittenSeries.get(grouping).addAll(open.unwritten);
                    writeTotals(grouping, unwrittenSeries.get(grouping), options.totalsPageRowCount());
                }
            }
            if (!isAddedToParent && nextLevel != NO_LEVEL) {
                // The bucket is the first child of its parent, which takes over its totals.
                bucket.level = nextLevel;
                stack.addLast(bucket);
            }
        }
    }

    /** Returns the totals to store for each grouping. If one is stored, so are the smaller ones, because readers prefer larger cells. */
    private @Nullable CellTotals[] chooseTotals(OpenBucket bucket, boolean isWholePart) {
        int maxGroupCount = 0;
        int minGroupCount = Integer.MAX_VALUE;
        for (int grouping = 1; grouping < bucket.groupings.length; grouping++) {
            OpenTotals open = bucket.groupings[grouping];
            if (open.totals != null && !bucket.isShared[grouping]) {
                int groupCount = open.totals.getGroupCount();
                minGroupCount = Math.min(minGroupCount, groupCount);
                if (open.cost >= (isWholePart ? 1 : MIN_REDUCTION) * groupCount) {
                    maxGroupCount = Math.max(maxGroupCount, groupCount);
                }
            }
        }
        boolean storesUngrouped = isWholePart
                || (minGroupCount > MAX_FEW_GROUPS && (maxGroupCount > 0 || bucket.groupings[0].cost >= MIN_REDUCTION));
        @Nullable CellTotals[] stored = new CellTotals[bucket.groupings.length];
        for (int grouping = 0; grouping < stored.length; grouping++) {
            OpenTotals open = bucket.groupings[grouping];
            Totals totals = bucket.isShared[grouping] ? null : open.totals;
            if (totals != null && (grouping == 0 ? storesUngrouped : totals.getGroupCount() <= maxGroupCount)) {
                stored[grouping] = new CellTotals(totals.buildBatch());
                open.cost = totals.getGroupCount();
            }
        }
        return stored;
    }

    private void addToParent(int grouping, OpenTotals child, @Nullable CellTotals stored, OpenTotals parent) {
        if (child.totals == null || parent.totals == null) {
            parent.totals = null;
            return;
        }
        RowBatch rows = stored != null && stored.rows != null ? stored.rows : child.totals.buildBatch();
        parent.totals.addTotals(rows::getColumn, mappings.get(grouping), 0, rows.rowCount(), 0, rows, 0);
        parent.cost += child.cost;
        parent.entryCount += child.entryCount;
        limitSize(parent);
    }

    private RowBatch createKey(RowBatch rows, int row, int level) {
        List<ColumnVector> columns = new ArrayList<>();
        for (int index = 0; index < layout.getPrefixCount(); index++) {
            columns.add(rows.getColumn(index).gather(new int[] {row}, 1));
        }
        LongVector times = layout.getTimes(rows);
        columns.add(
                times.isNull(row)
                        ? times.gather(new int[] {row}, 1)
                        : new LongVector(
                                times.getType(), 1, null, new long[] {buckets.getFirstTime(level, times.getLong(row))
                                }));
        return new RowBatch(columns, 1);
    }

    /** Writes {@code unwritten} as one page and clears it, if it has {@code minRowCount} rows. */
    private void writeTotals(int grouping, List<CellTotals> unwritten, int minRowCount) {
        unwritten.removeIf(totals -> totals.rows == null);
        int rowCount = 0;
        for (CellTotals totals : unwritten) {
            totals.firstRow = rowCount;
            rowCount += totals.rowCount;
        }
        if (rowCount < minRowCount) {
            return;
        }
        List<RowBatch> batches = unwritten.stream()
                .map(totals -> Objects.requireNonNull(totals.rows))
                .toList();
        PageWriter.Location page =
                pages.writePage(RowBatch.concatenate(mappings.get(grouping).types(), batches));
        for (CellTotals totals : unwritten) {
            totals.page = page;
            totals.rows = null;
        }
        unwritten.clear();
    }
}
