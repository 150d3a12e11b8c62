package io.wharf.executor.local.runtime;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.vector.EncodedBatch;
import io.wharf.executor.local.vector.Encoding;
import io.wharf.executor.local.vector.ValueIds;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rows whose columns are computed on first use, so that a row that is filtered out or a column that is not read costs nothing. */
public abstract class Rows {

    private static final int MAX_ARRAY_MAP_SIZE = 24;

    private final int rowCount;
    private Int2ObjectMap<ColumnVector> columns = new Int2ObjectArrayMap<>();

    protected Rows(int rowCount) {
        this.rowCount = rowCount;
    }

    /** Returns the rows of {@code batch}, whose columns are {@code symbols}. */
    public static Rows of(List<Symbol> symbols, RowBatch batch) {
        return new Rows(batch.rowCount()) {
            // Columns are mostly read in order, so a search starts at the previous match.
            private int lastIndex;

            @Override
            boolean mayHaveNulls(Symbol symbol) {
                ColumnVector column = findColumn(symbol);
                return column == null || column.getNulls() != null;
            }

            @Override
            protected @Nullable ColumnVector computeColumn(Symbol symbol) {
                for (int offset = lastIndex; offset < lastIndex + symbols.size(); offset++) {
                    int index = offset < symbols.size() ? offset : offset - symbols.size();
                    if (symbols.get(index).id() == symbol.id()) {
                        lastIndex = index;
                        return batch.getColumn(index);
                    }
                }
                return null;
            }
        };
    }

    /** Returns rows with the columns of both arguments, which have the same row count. */
    public static Rows combineColumns(Rows left, Rows right) {
        return new Rows(left.rowCount) {
            @Override
            protected @Nullable ColumnVector computeColumn(Symbol symbol) {
                ColumnVector column = left.findColumn(symbol);
                return column == null ? right.findColumn(symbol) : column;
            }

            @Override
            public long @Nullable [] findValueIds(Symbol symbol) {
                long[] ids = left.findValueIds(symbol);
                return ids == null ? right.findValueIds(symbol) : ids;
            }

            @Override
            public Rows selectRows(int[] indexes, int count) {
                return combineColumns(left.selectRows(indexes, count), right.selectRows(indexes, count));
            }
        };
    }

    /** Returns these rows with the further column {@code symbol}, which has one of {@code values} for each row. */
    public final Rows addLongColumn(Symbol symbol, long[] values) {
        ColumnVector column = new LongVector(symbol.type(), rowCount, null, values);
        return combineColumns(of(List.of(symbol), new RowBatch(List.of(column), rowCount)), this);
    }

    /** Returns these rows with the further column {@code symbol}, which numbers them from 0. */
    public final Rows addOrdinals(Symbol symbol) {
        long[] ordinals = new long[rowCount];
        for (int index = 0; index < ordinals.length; index++) {
            ordinals[index] = index;
        }
        return addLongColumn(symbol, ordinals);
    }

    public final int getRowCount() {
        return rowCount;
    }

    /** Returns null if the rows have no such column. */
    public final @Nullable ColumnVector findColumn(Symbol symbol) {
        ColumnVector column = columns.get(symbol.id());
        if (column == null) {
            column = computeColumn(symbol);
            if (column != null) {
                if (columns.size() == MAX_ARRAY_MAP_SIZE) {
                    columns = new Int2ObjectOpenHashMap<>(columns);
                }
                columns.put(symbol.id(), column);
            }
        }
        return column;
    }

    public final ColumnVector getColumn(Symbol symbol) {
        ColumnVector column = findColumn(symbol);
        if (column == null) {
            throw new IllegalStateException("rows have no column " + symbol);
        }
        return column;
    }

    public final RowBatch getColumns(List<Symbol> symbols) {
        List<ColumnVector> vectors = new ArrayList<>(symbols.size());
        for (Symbol symbol : symbols) {
            vectors.add(Vectors.convertExactly(getColumn(symbol), symbol.type()));
        }
        return new RowBatch(vectors, rowCount);
    }

    /** Returns the same values as {@link #getColumns}, and computes a repeated one only once. */
    public final EncodedBatch encodeColumns(List<Symbol> symbols) {
        if (symbols.isEmpty() || rowCount < EncodedBatch.MIN_ENCODED_ROW_COUNT) {
            return new EncodedBatch(getColumns(symbols), null);
        }
        long[] ids = Objects.requireNonNull(findValueIds(symbols.getFirst()));
        for (Symbol symbol : symbols.subList(1, symbols.size())) {
            ids = Encoding.combineIds(ids, Objects.requireNonNull(findValueIds(symbol)), rowCount);
        }
        Encoding encoding = Encoding.encodeIds(ids, rowCount);
        return encoding.isCompact()
                ? new EncodedBatch(
                        selectRows(encoding.firstIndexes(), encoding.codeCount())
                                .getColumns(symbols),
                        encoding.codes())
                : new EncodedBatch(getColumns(symbols), null);
    }

    /** Returns false only if the column is known to have no NULL without computing it. */
    boolean mayHaveNulls(Symbol symbol) {
        return true;
    }

    /** Returns the {@link ValueIds} of a column, which the caller does not modify, or null if the rows have no such column. */
    public long @Nullable [] findValueIds(Symbol symbol) {
        ColumnVector column = findColumn(symbol);
        return column == null ? null : ValueIds.computeIds(column);
    }

    /** Returns values with the order and the NULLs of a column, which may be cheaper to compare, or null if there is no such column. */
    public @Nullable ColumnVector findSortValues(Symbol symbol) {
        return findColumn(symbol);
    }

    /** Returns the rows at the first {@code count} entries of {@code indexes}, which the caller no longer modifies. */
    public Rows selectRows(int[] indexes, int count) {
        return gatherRows(indexes, count);
    }

    /** Like {@link #selectRows}, but a negative index yields a row of NULLs, and columns are computed for all of these rows. */
    public final Rows gatherRows(int[] indexes, int count) {
        Rows source = this;
        return new Rows(count) {
            @Override
            protected @Nullable ColumnVector computeColumn(Symbol symbol) {
                ColumnVector column = source.findColumn(symbol);
                return column == null ? null : column.gather(indexes, count);
            }

            @Override
            public Rows selectRows(int[] selected, int selectedCount) {
                int[] composed = new int[selectedCount];
                for (int index = 0; index < selectedCount; index++) {
                    composed[index] = indexes[selected[index]];
                }
                return source.gatherRows(composed, selectedCount);
            }
        };
    }

    /** Returns null if the rows have no such column. */
    protected abstract @Nullable ColumnVector computeColumn(Symbol symbol);
}
