package io.wharf.table.projection.state;

import com.google.protobuf.ByteString;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.proto.PendingRows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * The deltas of the small commits that no stored run of a projection has yet. They stay encoded, and have consecutive numbers. Immutable.
 *
 * <p>The list is divided from its start into <b>groups</b> of about equal weight. A refresh removes whole groups, and no run in memory
 * spans two, so the runs of the remaining groups stay usable.
 */
final class PendingList {
    private static final int OVERHEAD_BYTES_PER_DELTA = 256;

    /** A full group has this multiple of the rows that a commit may have inline. */
    private static final int GROUP_ROW_FACTOR = 16;

    /** A delta weighs at least this fraction of a group, and its bytes count as rows of this size, which bounds the heap of a group. */
    private static final int MAX_GROUP_DELTA_COUNT = 2048;

    private static final int BYTES_PER_ROW = 64;

    private final long firstNumber;
    private final PVector<PendingRows> deltas;
    private final long rowCount;
    private final long sizeBytes;
    private volatile @Nullable List<PendingRuns.Slice> slices;

    private PendingList(long firstNumber, PVector<PendingRows> deltas, long rowCount, long sizeBytes) {
        this.firstNumber = firstNumber;
        this.deltas = deltas;
        this.rowCount = rowCount;
        this.sizeBytes = sizeBytes;
    }

    static PendingList createEmpty(long firstNumber) {
        return new PendingList(firstNumber, TreePVector.empty(), 0, 0);
    }

    long getFirstNumber() {
        return firstNumber;
    }

    long getEndNumber() {
        return firstNumber + deltas.size();
    }

    List<PendingRows> getDeltas() {
        return deltas;
    }

    long getRowCount() {
        return rowCount;
    }

    /** Returns the heap of the deltas, which is the same on every node. */
    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the runs that {@link PendingRuns} has computed for this list, or null. */
    @Nullable
    List<PendingRuns.Slice> getSlices() {
        return slices;
    }

    void setSlices(List<PendingRuns.Slice> computed) {
        slices = computed;
    }

    PendingRows getDelta(long number) {
        return deltas.get(Math.toIntExact(number - firstNumber));
    }

    PendingList appendDelta(PendingRows delta) {
        return new PendingList(
                firstNumber,
                deltas.plus(delta),
                rowCount + countRows(delta),
                sizeBytes + OVERHEAD_BYTES_PER_DELTA + delta.getSerializedSize());
    }

    /** Returns the deltas from {@code newFirstNumber} on. */
    PendingList removePrefix(long newFirstNumber) {
        PendingList remaining = createEmpty(newFirstNumber);
        for (long number = newFirstNumber; number < getEndNumber(); number++) {
            remaining = remaining.appendDelta(getDelta(number));
        }
        return remaining;
    }

    static long getGroupWeight(TableStorage storage) {
        return (long) GROUP_ROW_FACTOR * storage.getOptions().inlineRowLimit();
    }

    long computeWeight(long number, long groupWeight) {
        PendingRows delta = getDelta(number);
        return Math.max(
                countRows(delta),
                Math.max(groupWeight / MAX_GROUP_DELTA_COUNT, delta.getSerializedSize() / BYTES_PER_ROW));
    }

    /** Returns the end of the last full group among the first {@code maxGroupCount}, or the first number if none is full. */
    long findGroupEnd(long groupWeight, int maxGroupCount) {
        long endNumber = firstNumber;
        long weight = 0;
        int groupCount = 0;
        for (long number = firstNumber; number < getEndNumber() && groupCount < maxGroupCount; number++) {
            weight += computeWeight(number, groupWeight);
            if (weight >= groupWeight) {
                endNumber = number + 1;
                weight = 0;
                groupCount++;
            }
        }
        return endNumber;
    }

    /** Returns the input columns of {@code layout} in the deltas from {@code fromNumber} to before {@code toNumber}. */
    InlineRows decodeRows(ProjectionLayout layout, long fromNumber, long toNumber) {
        List<SqlType> types = ColumnLists.listColumnTypes(layout.getInputColumns());
        List<RowBatch> added = new ArrayList<>();
        List<RowBatch> removed = new ArrayList<>();
        for (long number = fromNumber; number < toNumber; number++) {
            PendingRows delta = getDelta(number);
            delta.getAddedRowsList().forEach(rows -> added.add(RowBatchEncoding.decodeRows(rows, types)));
            if (!delta.getRemovedRows().isEmpty()) {
                removed.add(RowBatchEncoding.decodeRows(delta.getRemovedRows(), types));
            }
        }
        return new InlineRows(added, removed);
    }

    /** {@code rows} is a row batch, or has no bytes. */
    static int countRows(ByteString rows) {
        return rows.isEmpty() ? 0 : RowBatchEncoding.readRowCount(rows);
    }

    private static long countRows(PendingRows delta) {
        long deltaRowCount = countRows(delta.getRemovedRows());
        for (ByteString rows : delta.getAddedRowsList()) {
            deltaRowCount += countRows(rows);
        }
        return deltaRowCount;
    }
}
