package io.wharf.table.projection.state;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.proto.PendingRows;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * The deltas of the small commits that no stored run of a projection has yet. They stay encoded, and have consecutive numbers. Immutable.
 *
 * <p>A <b>block</b> of level n is {@code 4^n} deltas from a multiple of that number on. Its last delta holds its {@link PendingRuns.Memo},
 * so all lists that have the block share its run, and two successors of one state do not.
 */
final class PendingList {
    static final int MAX_LEVEL = 5;

    private static final int OVERHEAD_BYTES_PER_DELTA = 400;

    /** A refresh is due at this many deltas, or at this many bytes for each of its rows, however few rows there are. */
    private static final int MAX_DELTA_COUNT = 2048;

    private static final int BYTES_PER_ROW = 64;

    /** A refresh that has fallen behind takes at most this multiple of the due rows. */
    private static final int MAX_REFRESH_FACTOR = 16;

    /** The totals count all earlier deltas of the projection that this process has seen. {@code memos} is indexed by level. */
    private record Delta(PendingRows rows, long earlierRowCount, long earlierBytes, List<PendingRuns.Memo> memos) {}

    private final long firstNumber;
    private final PVector<Delta> deltas;
    private final long totalRowCount;
    private final long totalBytes;
    private final long sizeBytes;

    private PendingList(long firstNumber, PVector<Delta> deltas, long totalRowCount, long totalBytes) {
        this.firstNumber = firstNumber;
        this.deltas = deltas;
        this.totalRowCount = totalRowCount;
        this.totalBytes = totalBytes;
        sizeBytes = deltas.isEmpty() ? 0 : totalBytes - deltas.get(0).earlierBytes;
    }

    static PendingList createEmpty(long firstNumber) {
        return new PendingList(firstNumber, TreePVector.empty(), 0, 0);
    }

    static int getBlockSize(int level) {
        return 1 << (2 * level);
    }

    /** Returns the highest level of a block that starts at {@code number}. */
    static int findAlignedLevel(long number) {
        return Math.min(MAX_LEVEL, Long.numberOfTrailingZeros(number) / 2);
    }

    long getFirstNumber() {
        return firstNumber;
    }

    long getEndNumber() {
        return firstNumber + deltas.size();
    }

    List<PendingRows> getDeltas() {
        return Lists.transform(deltas, Delta::rows);
    }

    long getRowCount() {
        return countRows(firstNumber, getEndNumber());
    }

    long countRows(long fromNumber, long toNumber) {
        return countEarlierRows(toNumber) - countEarlierRows(fromNumber);
    }

    /** Returns the heap of the deltas, which is the same on every node. */
    long getSizeBytes() {
        return sizeBytes;
    }

    PendingRuns.Memo getMemo(long blockStart, int level) {
        return getDelta(blockStart + getBlockSize(level) - 1).memos.get(level);
    }

    PendingList appendDelta(PendingRows rows) {
        long rowCount = countRows(rows.getRemovedRows());
        for (ByteString added : rows.getAddedRowsList()) {
            rowCount += countRows(added);
        }
        List<PendingRuns.Memo> memos = Stream.generate(PendingRuns.Memo::new)
                .limit(findAlignedLevel(getEndNumber() + 1) + 1)
                .toList();
        return new PendingList(
                firstNumber,
                deltas.plus(new Delta(rows, totalRowCount, totalBytes, memos)),
                totalRowCount + rowCount,
                totalBytes + OVERHEAD_BYTES_PER_DELTA + rows.getSerializedSize());
    }

    /** Returns the deltas from {@code newFirstNumber} on. */
    PendingList removePrefix(long newFirstNumber) {
        PVector<Delta> remaining = TreePVector.empty();
        for (long number = newFirstNumber; number < getEndNumber(); number++) {
            remaining = remaining.plus(getDelta(number));
        }
        return new PendingList(newFirstNumber, remaining, totalRowCount, totalBytes);
    }

    /** Returns the list in which the deltas before {@code endNumber} have no rows before {@code time}. Their blocks keep their runs. */
    PendingList raiseTimeFloor(long time, long endNumber) {
        PendingList raised = createEmpty(firstNumber);
        for (long number = firstNumber; number < getEndNumber(); number++) {
            Delta delta = getDelta(number);
            boolean keepsFloor =
                    number >= endNumber || (delta.rows.hasTimeFloor() && delta.rows.getTimeFloor() >= time);
            raised = raised.appendDelta(
                    keepsFloor
                            ? delta.rows
                            : delta.rows.toBuilder().setTimeFloor(time).build());
            for (int level = 0; number < endNumber && level < delta.memos.size(); level++) {
                raised.getDelta(number).memos.get(level).inheritRun(delta.memos.get(level), time);
            }
        }
        return raised;
    }

    boolean isRefreshDue(long dueRowCount) {
        return getRowCount() >= dueRowCount
                || deltas.size() >= MAX_DELTA_COUNT
                || sizeBytes - (long) OVERHEAD_BYTES_PER_DELTA * deltas.size() >= BYTES_PER_ROW * dueRowCount;
    }

    /** Returns where the next refresh ends. One that is due ends at the start of a large block, so that queries read few runs afterwards. */
    long chooseRefreshEnd(long dueRowCount) {
        long endNumber = getEndNumber();
        if (!isRefreshDue(dueRowCount)) {
            return endNumber;
        }
        while (endNumber - firstNumber > 1 && countRows(firstNumber, endNumber) > MAX_REFRESH_FACTOR * dueRowCount) {
            endNumber = (firstNumber + endNumber) / 2;
        }
        int level = MAX_LEVEL;
        while (endNumber % getBlockSize(level) > (endNumber - firstNumber) / 3) {
            level--;
        }
        return endNumber - endNumber % getBlockSize(level);
    }

    /** Returns the input columns of {@code layout} in the deltas from {@code fromNumber} to before {@code toNumber}. */
    InlineRows decodeRows(ProjectionLayout layout, long fromNumber, long toNumber) {
        List<RowBatch> added = new ArrayList<>();
        List<RowBatch> removed = new ArrayList<>();
        for (long number = fromNumber; number < toNumber; number++) {
            PendingRows delta = getDelta(number).rows;
            delta.getAddedRowsList().forEach(rows -> added.add(decodeBatch(layout, delta, rows)));
            if (!delta.getRemovedRows().isEmpty()) {
                removed.add(decodeBatch(layout, delta, delta.getRemovedRows()));
            }
        }
        return new InlineRows(added, removed);
    }

    /** Omits the rows below the time floor of {@code delta}, to which {@code encoded} belongs. */
    private static RowBatch decodeBatch(ProjectionLayout layout, PendingRows delta, ByteString encoded) {
        RowBatch rows = RowBatchEncoding.decodeRows(encoded, ColumnLists.listColumnTypes(layout.getInputColumns()));
        if (!delta.hasTimeFloor()) {
            return rows;
        }
        LongVector times = (LongVector) rows.getColumn(layout.getInputColumns().indexOf(layout.getTimeColumn()));
        int[] indexes = IntStream.range(0, rows.rowCount())
                .filter(index -> times.isNull(index) || times.getLong(index) >= delta.getTimeFloor())
                .toArray();
        return rows.gather(indexes, indexes.length);
    }

    /** {@code rows} is a row batch, or has no bytes. */
    static int countRows(ByteString rows) {
        return rows.isEmpty() ? 0 : RowBatchEncoding.readRowCount(rows);
    }

    private long countEarlierRows(long number) {
        return number == getEndNumber() ? totalRowCount : getDelta(number).earlierRowCount;
    }

    private Delta getDelta(long number) {
        return deltas.get(Math.toIntExact(number - firstNumber));
    }
}
