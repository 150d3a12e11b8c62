package io.wharf.bench.reference;

import io.wharf.bench.model.Commit;
import java.util.Arrays;

/** The rows of one ingest commit, which either inserts or updates all of them. */
final class WriteBatch {
    static final int OFFSET_BITS = 9;
    static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

    private final Commit commit = new Commit();
    private final long[] indexes;
    private final long[] createdMicros;

    /** This and the other arrays of updates are empty in an insert. */
    private final byte[] statuses;

    private final short[] surchargeCents;
    private final byte[] previousStatuses;
    private final int[] previousChargeCents;

    /** Each row's customer id and offset, in ascending order. */
    private int[] customerEntries = {};

    private short[] offsetsByTime = {};

    private WriteBatch(long[] indexes, long[] createdMicros, byte[] statuses, short[] surchargeCents) {
        this.indexes = indexes;
        this.createdMicros = createdMicros;
        this.statuses = statuses;
        this.surchargeCents = surchargeCents;
        this.previousStatuses = new byte[statuses.length];
        this.previousChargeCents = new int[statuses.length];
    }

    static WriteBatch createInsert(long firstIndex, long[] createdMicros) {
        long[] indexes = new long[createdMicros.length];
        Arrays.setAll(indexes, offset -> firstIndex + offset);
        return new WriteBatch(indexes, createdMicros, new byte[0], new short[0]);
    }

    static WriteBatch createUpdate(long[] indexes, long[] createdMicros, byte[] statuses, short[] surchargeCents) {
        return new WriteBatch(indexes, createdMicros, statuses, surchargeCents);
    }

    Commit getCommit() {
        return commit;
    }

    boolean isInsert() {
        return statuses.length == 0;
    }

    int getRowCount() {
        return indexes.length;
    }

    long getIndex(int offset) {
        return indexes[offset];
    }

    /** Requires that the indexes of an update ascend. */
    boolean updatesRow(long index) {
        return !isInsert() && Arrays.binarySearch(indexes, index) >= 0;
    }

    long getCreatedMicros(int offset) {
        return createdMicros[offset];
    }

    /** Moves {@code row} to the values that the client sends. The charge of an update is the amount to add. */
    void moveToSentRow(ShipmentRow row, int offset) {
        row.moveToRow(indexes[offset], createdMicros[offset]);
        if (!isInsert()) {
            row.setVersion(statuses[offset], surchargeCents[offset]);
        }
    }

    void applyUpdate(ShipmentRow row, int offset) {
        row.applyUpsert(statuses[offset], surchargeCents[offset]);
    }

    /** Records the version that an update replaces. The charge of a row with a fixed status cancels out, so it is not kept. */
    void setPreviousVersion(int offset, ShipmentRow row) {
        previousStatuses[offset] = (byte) row.getStatus();
        previousChargeCents[offset] = row.hasFixedStatus() ? 0 : Math.toIntExact(row.getChargeCents());
    }

    /** Prepares {@link #visitCustomerChanges} and {@link #getOffsetByTime}. */
    void sortRows(History history) {
        ShipmentRow row = new ShipmentRow(history);
        long minMicros = Arrays.stream(createdMicros).min().orElseThrow();
        long[] timeEntries = new long[indexes.length];
        customerEntries = new int[indexes.length];
        for (int offset = 0; offset < indexes.length; offset++) {
            moveToSentRow(row, offset);
            customerEntries[offset] = row.getGroup(Attribute.CUSTOMER) << OFFSET_BITS | offset;
            timeEntries[offset] = (createdMicros[offset] - minMicros) << OFFSET_BITS | offset;
        }
        Arrays.sort(customerEntries);
        Arrays.sort(timeEntries);
        offsetsByTime = new short[indexes.length];
        for (int rank = 0; rank < indexes.length; rank++) {
            offsetsByTime[rank] = (short) (timeEntries[rank] & OFFSET_MASK);
        }
    }

    int getOffsetByTime(int rank) {
        return offsetsByTime[rank];
    }

    /** Sends the change of one row, with {@code row} as the cursor. */
    void visitChange(int offset, ShipmentRow row, ChangeSink sink) {
        row.moveToRow(indexes[offset], createdMicros[offset]);
        if (!isInsert()) {
            row.setVersion(previousStatuses[offset], previousChargeCents[offset]);
            sink.addRow(row, -1);
            applyUpdate(row, offset);
        }
        sink.addRow(row, 1);
    }

    /** Sends the changes of the rows that were created from {@code startMicros} to before {@code endMicros}. */
    void visitChanges(long startMicros, long endMicros, ShipmentRow row, ChangeSink sink) {
        for (int offset = 0; offset < indexes.length; offset++) {
            if (createdMicros[offset] >= startMicros && createdMicros[offset] < endMicros) {
                visitChange(offset, row, sink);
            }
        }
    }

    void visitCustomerChanges(int customerId, ShipmentRow row, ChangeSink sink) {
        int first = Arrays.binarySearch(customerEntries, customerId << OFFSET_BITS);
        for (int rank = first < 0 ? ~first : first;
                rank < customerEntries.length && customerEntries[rank] >> OFFSET_BITS == customerId;
                rank++) {
            visitChange(customerEntries[rank] & OFFSET_MASK, row, sink);
        }
    }
}
