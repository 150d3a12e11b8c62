package io.wharf.executor;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.NullVectors;
import io.wharf.data.vector.RowBatch;
import io.wharf.sql.command.Write;
import io.wharf.table.TableSnapshot;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.TableWriter.RepeatedKeyPolicy;
import io.wharf.table.write.Workspace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Passes the rows of a {@link Write#changes} query to a {@link TableWriter}, and counts them. One thread uses it. */
public final class ChangeWriter implements AutoCloseable {
    private static final BitSet NO_ROWS = new BitSet();

    /** Partial rows are boxed, which takes several times the size of their vectors until the writer converts them. */
    private static final long MAX_UPDATE_SLICE_BYTES = 4 << 20;

    private final Write.Kind kind;
    private final Write.RepeatPolicy repeatPolicy;
    private final TableDefinition table;
    private final TableWriter writer;
    private final BitSet inheritedColumns = new BitSet(0);
    private long rowCount;

    public ChangeWriter(
            Write.Kind kind,
            Write.RepeatPolicy repeatPolicy,
            TableDefinition table,
            List<Integer> inheritedColumnIndexes,
            Workspace workspace) {
        inheritedColumnIndexes.forEach(inheritedColumns::set);
        this.kind = kind;
        this.repeatPolicy = repeatPolicy;
        this.table = table;
        this.writer = workspace.openWriter(table.id(), getKeyPolicy(repeatPolicy));
    }

    public static RepeatedKeyPolicy getKeyPolicy(Write.RepeatPolicy repeatPolicy) {
        return switch (repeatPolicy) {
            case FAIL, SKIP_REPEATED_ADDRESS -> RepeatedKeyPolicy.UNIQUE_VIOLATION;
            case FAIL_AS_CARDINALITY_VIOLATION -> RepeatedKeyPolicy.CARDINALITY_VIOLATION;
            case SKIP_REPEATED_KEY -> RepeatedKeyPolicy.SKIP;
        };
    }

    /** Returns error 21000 for a statement of {@code kind} that changes one row twice. */
    public static WharfException createRepeatedRowError(Write.Kind kind) {
        return new WharfException(
                        SqlState.CARDINALITY_VIOLATION,
                        (kind == Write.Kind.MERGE ? "MERGE" : "ON CONFLICT DO UPDATE")
                                + " command cannot affect row a second time")
                .withHint("Ensure that not more than one source row matches any one target row.");
    }

    public TableWriter getTableWriter() {
        return writer;
    }

    public long getRowCount() {
        return rowCount;
    }

    @Override
    public void close() {
        writer.close();
    }

    /** Returns the RETURNING columns and then the primary key of the applied changes, or null if there is no RETURNING. */
    public @Nullable RowBatch applyBatch(RowBatch batch) {
        return insertNewRows(deleteOldRows(batch));
    }

    /** The second step of {@link #applyBatch}. {@code changes} is the result of {@link #deleteOldRows}. */
    public @Nullable RowBatch insertNewRows(RowBatch changes) {
        int returningIndex = Write.FIRST_COLUMN_INDEX + table.columns().size();
        int[] insertIndexes = new int[changes.rowCount()];
        int insertCount = 0;
        long[] insertFlags = ((LongVector) changes.getColumn(Write.INSERTS_ROW_INDEX)).getValues();
        for (int rowIndex = 0; rowIndex < changes.rowCount(); rowIndex++) {
            insertIndexes[insertCount] = rowIndex;
            insertCount += (int) insertFlags[rowIndex];
        }
        RowBatch newRows = sliceColumns(changes, Write.FIRST_COLUMN_INDEX, returningIndex);
        if (!inheritedColumns.isEmpty()) {
            insertCount = updateRows(
                    newRows, (LongVector) changes.getColumn(Write.DELETED_ADDRESS_INDEX), insertIndexes, insertCount);
        }
        BitSet skippedRows = new BitSet(0);
        if (insertCount > 0) {
            BitSet skipped = writer.appendRows(
                    insertCount == newRows.rowCount() ? newRows : newRows.gather(insertIndexes, insertCount));
            for (int index = skipped.nextSetBit(0); index >= 0; index = skipped.nextSetBit(index + 1)) {
                skippedRows.set(insertIndexes[index]);
            }
        }
        rowCount += changes.rowCount() - skippedRows.cardinality();
        if (returningIndex == changes.columns().size()) {
            return null;
        }
        List<ColumnVector> returned = new ArrayList<>(
                changes.columns().subList(returningIndex, changes.columns().size()));
        table.primaryKey().forEach(index -> returned.add(changes.getColumn(Write.FIRST_COLUMN_INDEX + index)));
        return dropRows(new RowBatch(returned, changes.rowCount()), skippedRows);
    }

    /** Writes as partial rows those at the first {@code count} of {@code rowIndexes} that have an address. Moves the others to the front, and returns their number. */
    private int updateRows(RowBatch newRows, LongVector addresses, int[] rowIndexes, int count) {
        IntArrayList updatedIndexes = new IntArrayList(count);
        int otherCount = 0;
        for (int index = 0; index < count; index++) {
            if (addresses.isNull(rowIndexes[index])) {
                rowIndexes[otherCount++] = rowIndexes[index];
            } else {
                updatedIndexes.add(rowIndexes[index]);
            }
        }
        long sliceCount = 1 + NullVectors.measureUnsharedBytes(newRows) / MAX_UPDATE_SLICE_BYTES;
        int sliceRowCount = (int) Math.ceilDiv(newRows.rowCount(), sliceCount);
        for (int start = 0; start < updatedIndexes.size(); start += sliceRowCount) {
            IntList slice = updatedIndexes.subList(start, Math.min(updatedIndexes.size(), start + sliceRowCount));
            writer.updateRows(
                    newRows,
                    slice.toIntArray(),
                    slice.intStream().mapToLong(addresses::getLong).toArray(),
                    inheritedColumns);
        }
        return otherCount;
    }

    /** The first step of {@link #applyBatch}. Returns the changes that take effect. */
    public RowBatch deleteOldRows(RowBatch changes) {
        RowBatch effective = dropRows(
                changes,
                repeatPolicy == Write.RepeatPolicy.FAIL_AS_CARDINALITY_VIOLATION
                        ? deleteUpsertedRows(changes)
                        : deleteAddressedRows(changes));
        TargetValues values = TargetValues.detachFrom(changes);
        if (values != null) {
            values.offerRows((LongVector) effective.getColumn(Write.DELETED_ADDRESS_INDEX), writer);
        }
        return effective;
    }

    /** Returns the indexes of the changes to skip, because they have failed the WHERE of DO UPDATE. */
    private BitSet deleteUpsertedRows(RowBatch changes) {
        LongVector addresses = (LongVector) changes.getColumn(Write.DELETED_ADDRESS_INDEX);
        long[] insertFlags = ((LongVector) changes.getColumn(Write.INSERTS_ROW_INDEX)).getValues();
        BitSet skippedRows = new BitSet(0);
        for (int rowIndex = 0; rowIndex < changes.rowCount(); rowIndex++) {
            if (addresses.isNull(rowIndex)) {
                continue;
            }
            long address = addresses.getLong(rowIndex);
            boolean isSkipped = insertFlags[rowIndex] == 0;
            if (isSkipped ? writer.hasDeletedRow(address) : !writer.deleteRow(address)) {
                throw createRepeatedRowError(kind);
            }
            if (isSkipped) {
                skippedRows.set(rowIndex);
            }
        }
        return skippedRows;
    }

    /** Returns the indexes of the changes to skip, because the statement already changed their row. */
    private BitSet deleteAddressedRows(RowBatch changes) {
        LongVector addressVector = (LongVector) changes.getColumn(Write.DELETED_ADDRESS_INDEX);
        long[] addresses = addressVector.getValues();
        boolean[] nulls = addressVector.getNulls();
        if (nulls != null) {
            addresses = Arrays.copyOf(addresses, changes.rowCount());
            boolean deletesRows = false;
            for (int rowIndex = 0; rowIndex < addresses.length; rowIndex++) {
                if (nulls[rowIndex]) {
                    addresses[rowIndex] = TableSnapshot.ABSENT;
                } else {
                    deletesRows = true;
                }
            }
            if (!deletesRows) {
                return NO_ROWS;
            }
        }
        BitSet repeatedRows = writer.deleteRows(addresses, changes.rowCount());
        if (!repeatedRows.isEmpty() && repeatPolicy != Write.RepeatPolicy.SKIP_REPEATED_ADDRESS) {
            throw createRepeatedRowError(kind);
        }
        return repeatedRows;
    }

    private static RowBatch sliceColumns(RowBatch batch, int fromIndex, int toIndex) {
        return new RowBatch(batch.columns().subList(fromIndex, toIndex), batch.rowCount());
    }

    private static RowBatch dropRows(RowBatch batch, BitSet droppedRows) {
        if (droppedRows.isEmpty()) {
            return batch;
        }
        int[] keptIndexes = IntStream.range(0, batch.rowCount())
                .filter(rowIndex -> !droppedRows.get(rowIndex))
                .toArray();
        return batch.gather(keptIndexes, keptIndexes.length);
    }
}
