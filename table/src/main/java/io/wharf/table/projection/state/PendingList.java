package io.wharf.table.projection.state;

import com.google.protobuf.ByteString;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.proto.PendingRows;
import java.util.List;
import java.util.stream.LongStream;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * The deltas of the small commits that no stored run of a projection has yet. They stay encoded, and have consecutive numbers.
 *
 * @param sizeBytes their heap, which is the same on every node
 */
record PendingList(long firstNumber, PVector<PendingRows> deltas, long rowCount, long sizeBytes) {
    private static final int OVERHEAD_BYTES_PER_DELTA = 256;

    static PendingList createEmpty(long firstNumber) {
        return new PendingList(firstNumber, TreePVector.empty(), 0, 0);
    }

    long getEndNumber() {
        return firstNumber + deltas.size();
    }

    PendingRows getDelta(long number) {
        return deltas.get(Math.toIntExact(number - firstNumber));
    }

    List<PendingRows> listDeltas(long fromNumber, long toNumber) {
        return LongStream.range(fromNumber, toNumber).mapToObj(this::getDelta).toList();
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
        for (PendingRows delta : listDeltas(newFirstNumber, getEndNumber())) {
            remaining = remaining.appendDelta(delta);
        }
        return remaining;
    }

    static long countRows(PendingRows delta) {
        long rowCount = countRows(delta.getRemovedRows());
        for (ByteString rows : delta.getAddedRowsList()) {
            rowCount += countRows(rows);
        }
        return rowCount;
    }

    /** {@code rows} is a row batch, or has no bytes. */
    static int countRows(ByteString rows) {
        return rows.isEmpty() ? 0 : RowBatchEncoding.readRowCount(rows);
    }
}
