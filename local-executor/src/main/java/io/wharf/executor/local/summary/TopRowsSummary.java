package io.wharf.executor.local.summary;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.operator.RowOrder;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The first rows in a sort order, with spare ones to replace those that are subtracted. It stores values and not row
 * ids, because rows with the same values are interchangeable.
 */
final class TopRowsSummary implements Summary {
    private static final int MIN_SPARE_ROW_COUNT = 64;

    /** {@code symbols} are the stored columns, and begin with those of {@code keys}. */
    record Layout(List<SortKey> keys, List<Symbol> symbols, List<SqlType> types) implements SummaryLayout {
        @Override
        public Object getDefinition() {
            return this;
        }

        @Override
        public List<Symbol> listInputs() {
            return symbols;
        }

        @Override
        public boolean canEvaluateInputs(List<Step> steps) {
            return true;
        }

        @Override
        public boolean canBeInexact() {
            return true;
        }
    }

    private final Layout layout;
    private final int limit;

    /** In order: every row that sorts before {@link #bound}, and any number of those that tie with it. */
    private RowBatch rows;

    /** One row, or null if {@link #rows} has all rows. */
    private @Nullable RowBatch bound;

    TopRowsSummary(Layout layout, int limit) {
        this(layout, limit, RowBatch.of(layout.types(), List.of()), null);
    }

    private TopRowsSummary(Layout layout, int limit, RowBatch rows, @Nullable RowBatch bound) {
        this.layout = layout;
        this.limit = limit;
        this.rows = rows;
        this.bound = bound;
    }

    /** Returns the first {@code limit} rows. */
    @Override
    public Rows buildResult() {
        int rowCount = Math.min(limit, rows.rowCount());
        return Rows.of(layout.symbols(), rows).selectRows(Vectors.createIndexes(rowCount), rowCount);
    }

    private int getCapacity() {
        return 2 * limit + MIN_SPARE_ROW_COUNT;
    }

    @Override
    public void addRows(Rows newRows) {
        Rows candidates = bound == null ? newRows : selectCandidates(newRows, bound);
        if (candidates.getRowCount() > 0) {
            // With one row more than the capacity, the merge sets a bound if a row is dropped here.
            mergeRows(RowOrder.sortRows(candidates, layout.keys(), getCapacity() + 1L)
                    .getColumns(layout.symbols()));
        }
    }

    private Rows selectCandidates(Rows newRows, RowBatch lastRow) {
        SortKey key = layout.keys().getFirst();
        ColumnVector values = newRows.getColumns(List.of(key.symbol())).getColumn(0);
        ColumnVector lastValue = lastRow.getColumn(0);
        int maxOrder = layout.keys().size() == 1 ? -1 : 0;
        IntArrayList indexes = new IntArrayList();
        for (int index = 0; index < newRows.getRowCount(); index++) {
            if (compareKey(key, values, index, lastValue, 0) <= maxOrder) {
                indexes.add(index);
            }
        }
        return newRows.selectRows(indexes.elements(), indexes.size());
    }

    @Override
    public Summary createCopy() {
        return new TopRowsSummary(layout, limit, rows, bound);
    }

    @Override
    public void addSummary(Summary summary) {
        TopRowsSummary other = (TopRowsSummary) summary;
        if (other.bound != null && compareToBound(other.bound, 0) < 0) {
            bound = other.bound;
            retainRows(index -> compareToBound(rows, index) <= 0);
        }
        mergeRows(other.rows);
    }

    /** Of rows that tie, it prefers {@code added}, which are sorted and will leave a sliding window last. */
    private void mergeRows(RowBatch added) {
        int addedCount = 0;
        while (addedCount < added.rowCount() && compareToBound(added, addedCount) <= 0) {
            addedCount++;
        }
        if (addedCount == 0) {
            return;
        }
        int ownCount = rows.rowCount();
        int[] indexes = new int[Math.min(getCapacity(), ownCount + addedCount)];
        for (int index = 0, ownIndex = 0, addedIndex = 0; index < indexes.length; index++) {
            boolean takesOwn = addedIndex == addedCount
                    || (ownIndex < ownCount && compareRows(rows, ownIndex, added, addedIndex) < 0);
            indexes[index] = takesOwn ? ownIndex++ : ownCount + addedIndex++;
        }
        rows = RowBatch.concatenate(layout.types(), List.of(rows, added)).gather(indexes, indexes.length);
        if (indexes.length < ownCount + addedCount) {
            bound = rows.gather(new int[] {indexes.length - 1}, 1);
        }
    }

    @Override
    public void subtractSummary(Summary summary) {
        TopRowsSummary other = (TopRowsSummary) summary;
        if (other.bound != null && compareToBound(other.bound, 0) <= 0) {
            // A row that ties with this bound may be among the subtracted rows without being listed.
            bound = other.bound;
            retainRows(index -> compareToBound(rows, index) < 0);
        }
        BitSet removed = new BitSet();
        int firstTie = 0;
        for (int otherIndex = 0;
                otherIndex < other.rows.rowCount() && compareToBound(other.rows, otherIndex) <= 0;
                otherIndex++) {
            while (firstTie < rows.rowCount()
                    && (removed.get(firstTie) || compareRows(rows, firstTie, other.rows, otherIndex) < 0)) {
                firstTie++;
            }
            for (int index = firstTie;
                    index < rows.rowCount() && compareRows(rows, index, other.rows, otherIndex) == 0;
                    index++) {
                if (!removed.get(index) && hasIdenticalRow(index, other.rows, otherIndex)) {
                    removed.set(index);
                    break;
                }
            }
        }
        if (!removed.isEmpty()) {
            retainRows(index -> !removed.get(index));
        }
    }

    private void retainRows(IntPredicate isRetained) {
        int[] indexes = IntStream.range(0, rows.rowCount()).filter(isRetained).toArray();
        rows = rows.gather(indexes, indexes.length);
    }

    private boolean hasIdenticalRow(int index, RowBatch other, int otherIndex) {
        return areIdentical(rows.getRow(index), other.getRow(otherIndex));
    }

    private static boolean areIdentical(@Nullable Object left, @Nullable Object right) {
        return (left instanceof List<?> leftList && right instanceof List<?> rightList)
                ? leftList.size() == rightList.size()
                        && IntStream.range(0, leftList.size())
                                .allMatch(index -> areIdentical(leftList.get(index), rightList.get(index)))
                : Objects.deepEquals(left, right);
    }

    private int compareToBound(RowBatch batch, int index) {
        return bound == null ? -1 : compareRows(batch, index, bound, 0);
    }

    private int compareRows(RowBatch left, int leftIndex, RowBatch right, int rightIndex) {
        int order = 0;
        for (int keyIndex = 0; order == 0 && keyIndex < layout.keys().size(); keyIndex++) {
            order = compareKey(
                    layout.keys().get(keyIndex),
                    left.getColumn(keyIndex),
                    leftIndex,
                    right.getColumn(keyIndex),
                    rightIndex);
        }
        return order;
    }

    private static int compareKey(SortKey key, ColumnVector left, int leftIndex, ColumnVector right, int rightIndex) {
        boolean leftNull = left.isNull(leftIndex);
        boolean rightNull = right.isNull(rightIndex);
        if (leftNull || rightNull) {
            return leftNull == rightNull ? 0 : leftNull == key.nullsFirst() ? -1 : 1;
        }
        int order = Integer.signum(Vectors.compareValues(left, leftIndex, right, rightIndex));
        return key.descending() ? -order : order;
    }

    @Override
    public boolean isExact() {
        return bound == null || rows.rowCount() >= limit;
    }

    @Override
    public int getEntryCount() {
        return rows.rowCount();
    }

    @Override
    public long getSizeBytes() {
        return rows.getSizeBytes() + (bound == null ? 0 : bound.getSizeBytes());
    }
}
