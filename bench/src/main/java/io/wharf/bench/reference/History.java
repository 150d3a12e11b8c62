package io.wharf.bench.reference;

import io.wharf.bench.shipments.Dataset.Merge;
import io.wharf.bench.shipments.Hashing;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The generated rows, of which the client stores none. A row's <em>index</em> ascends with {@code created_at} in the history,
 * and ingest continues from {@link #getRowCount}. Its <em>position</em> is its rank in the order of arrival, from which its
 * key follows. They differ for the late rows, which are one in 100. Thread-safe.
 *
 * <p>An index has no row if that was cancelled and deleted, is too late to have arrived, or is left for a MERGE to insert.
 */
final class History {
    /** The parameters that all steps of a run must share. */
    record Size(
            HistoryPeriod period, long rowCount, long mergeRowCount, boolean hasTrialMerge, boolean hasRandomKeys) {}

    static final int LATE_ROW_PERIOD = 100;
    static final long NO_INDEX = -1;

    private static final int DELAY_CLASS_COUNT = 64;

    /** A delay is a multiple of this many positions, so that it maps the late rows of each class onto each other. */
    private static final long DELAY_UNIT = LATE_ROW_PERIOD * DELAY_CLASS_COUNT;

    private static final int MERGE_INSERT_PERIOD = 5;
    private static final int KEY_GAP_BITS = 2;
    private static final int RANDOM_KEY_BITS = 62;
    private static final int TRACKING_BITS = 40;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long INVERSE_MULTIPLIER = BigInteger.valueOf(MULTIPLIER)
            .modInverse(BigInteger.ONE.shiftLeft(64))
            .longValue();

    private final long seed;
    private final Size size;
    private final long rowCount;
    private final long microsPerRow;
    private final long startMicros;
    private final long mergeStride;
    private final long expiredRowEnd;
    private final long[] delays = new long[DELAY_CLASS_COUNT];

    /** Requires that {@code size} has at least one MERGE row, and at most half as many as rows. A DELETE removes {@code expiredFraction} of the old rows. */
    History(long seed, Size size, long endMicros, double expiredFraction) {
        this.seed = seed;
        this.size = size;
        this.rowCount = size.rowCount();
        this.microsPerRow = size.period().getMicrosPerRow(rowCount);
        this.startMicros = endMicros - rowCount * microsPerRow;
        this.mergeStride = rowCount / size.mergeRowCount();
        this.expiredRowEnd = (long) (expiredFraction * (double) getOldRowEnd());
        double maxUnitCount = Math.max(1, rowCount / 3.0 / DELAY_UNIT);
        for (int delayClass = 0; delayClass < DELAY_CLASS_COUNT; delayClass++) {
            delays[delayClass] =
                    DELAY_UNIT * (long) StrictMath.pow(maxUnitCount, delayClass / (DELAY_CLASS_COUNT - 1.0));
        }
    }

    long getSeed() {
        return seed;
    }

    Size getSize() {
        return size;
    }

    long getRowCount() {
        return rowCount;
    }

    long getStartMicros() {
        return startMicros;
    }

    long getEndMicros() {
        return getMinCreatedMicros(rowCount);
    }

    long getSpanMicros() {
        return rowCount * microsPerRow;
    }

    /** Returns the end of the indexes of old rows. In a short history, they are the older half. */
    long getOldRowEnd() {
        Duration age = size.period().getOldRowAge();
        return rowCount - Math.min(rowCount / 2, age.toNanos() / 1000 / microsPerRow);
    }

    /** Returns the end of the indexes that the run's DELETE removes. Ingest writes no row before it. */
    long getExpiredRowEnd() {
        return expiredRowEnd;
    }

    /** Returns a time that is after all earlier rows of the history, and not after the row at {@code index}. */
    long getMinCreatedMicros(long index) {
        return startMicros + index * microsPerRow;
    }

    long getCreatedMicros(long index) {
        return getMinCreatedMicros(index) + (((Hashing.combineHash(~seed, index) >>> 40) * microsPerRow) >>> 24);
    }

    private long getDelay(long indexOrPosition) {
        return indexOrPosition % LATE_ROW_PERIOD == 0
                ? delays[(int) (indexOrPosition / LATE_ROW_PERIOD % DELAY_CLASS_COUNT)]
                : 0;
    }

    private long getPosition(long index) {
        return index + (index < rowCount ? getDelay(index) : delays[DELAY_CLASS_COUNT - 1]);
    }

    /** Returns the index of the row at {@code position}, or {@link #NO_INDEX}. */
    long findIndexAt(long position) {
        long ingestedIndex = position - delays[DELAY_CLASS_COUNT - 1];
        if (ingestedIndex >= rowCount) {
            return ingestedIndex;
        }
        long index = position - getDelay(position);
        return index < 0 || index >= rowCount ? NO_INDEX : index;
    }

    /** Increasing keys have random gaps. */
    long getShipmentId(long index) {
        long position = getPosition(index);
        return size.hasRandomKeys()
                ? permuteBits(position, RANDOM_KEY_BITS, MULTIPLIER)
                : getMinShipmentId(position) + (Hashing.combineHash(seed + 1, position) >>> -KEY_GAP_BITS);
    }

    /** With increasing keys, returns a lower bound of the keys from {@code position}, which exceeds all earlier ones. */
    static long getMinShipmentId(long position) {
        return position << KEY_GAP_BITS;
    }

    /** Returns the index of the row with the key {@code shipmentId}, or {@link #NO_INDEX}. */
    long findIndex(long shipmentId) {
        long index = findIndexAt(
                size.hasRandomKeys()
                        ? permuteBits(shipmentId, RANDOM_KEY_BITS, INVERSE_MULTIPLIER)
                        : shipmentId >> KEY_GAP_BITS);
        return index != NO_INDEX && getShipmentId(index) == shipmentId ? index : NO_INDEX;
    }

    /** Codes are unique and unordered. */
    String getTrackingCode(long index) {
        return "VF" + getTrackingNumber(index);
    }

    long getTrackingNumber(long index) {
        return 1_000_000_000_000L + permuteBits(index + seed, TRACKING_BITS, MULTIPLIER);
    }

    /** A permutation of the integers of an even {@code bitCount}. The inverse of {@code multiplier} gives its inverse. */
    private static long permuteBits(long value, int bitCount, long multiplier) {
        long mask = (1L << bitCount) - 1;
        long bits = (value * multiplier) & mask;
        return ((bits ^ (bits >>> (bitCount / 2))) * multiplier) & mask;
    }

    List<Merge> listMerges() {
        return size.hasTrialMerge() ? List.of(Merge.TRIAL, Merge.MAIN) : List.of(Merge.MAIN);
    }

    /** Returns the index of a MERGE's source row. These are spread evenly over the history, in ascending order. */
    long getSourceIndex(Merge merge, long sourceNumber) {
        long halfStride = mergeStride / 2;
        return rowCount
                - (size.mergeRowCount() - sourceNumber) * mergeStride
                + Math.unsignedMultiplyHigh(Hashing.combineHash(seed + 2, sourceNumber), halfStride)
                + (merge == Merge.MAIN ? halfStride : 0);
    }

    private long getSourceNumber(long index) {
        return size.mergeRowCount() - 1 - (rowCount - 1 - index) / mergeStride;
    }

    /** Returns how many source rows of the main MERGE are before {@code index}, which is in the history. */
    long countSourceRowsBefore(long index) {
        long sourceNumber = Math.max(0, getSourceNumber(index));
        return sourceNumber + (getSourceIndex(Merge.MAIN, sourceNumber) < index ? 1 : 0);
    }

    /** Returns the MERGE that updates or inserts the row at {@code index}, if there is one. */
    @Nullable
    Merge findMerge(long index) {
        long sourceNumber = getSourceNumber(index);
        if (index >= rowCount || sourceNumber < 0) {
            return null;
        }
        long mainIndex = getSourceIndex(Merge.MAIN, sourceNumber);
        if (index == mainIndex) {
            return Merge.MAIN;
        }
        return size.hasTrialMerge() && index == mainIndex - mergeStride / 2 ? Merge.TRIAL : null;
    }

    /** Moves {@code row} to the inserted version of a row of the history, and returns whether the load inserts it. */
    boolean moveToCopiedRow(ShipmentRow row, long index) {
        row.moveToRow(index, getCreatedMicros(index));
        return getPosition(index) < rowCount
                && (findMerge(index) == null || getSourceNumber(index) % MERGE_INSERT_PERIOD != 0);
    }

    /** Like {@link #moveToCopiedRow}, but returns whether the row exists after the load's deletes. */
    boolean moveToLoadedRow(ShipmentRow row, long index) {
        return moveToCopiedRow(row, index) && !row.isCancelled();
    }

    /** Moves {@code row} to its version at the start of ingest, after any trial MERGE, and returns whether it exists then. */
    boolean moveToInitialRow(ShipmentRow row, long index) {
        boolean isLoaded = moveToLoadedRow(row, index);
        if (!size.hasTrialMerge() || findMerge(index) != Merge.TRIAL) {
            return isLoaded;
        }
        if (isLoaded) {
            row.applyMerge();
        }
        return true;
    }

    /** Sends the initial rows with indexes from {@code start} to before {@code end}, in ascending order of time. */
    void visitInitialRows(long start, long end, ChangeSink sink) {
        ShipmentRow row = new ShipmentRow(this);
        for (long index = start; index < end; index++) {
            if (moveToInitialRow(row, index)) {
                sink.addRow(row, 1);
            }
        }
    }

    /** Sends the changes of the main MERGE's source rows from {@code start} to before {@code end}, in ascending order of time. */
    void visitMergeChanges(long start, long end, ChangeSink sink) {
        ShipmentRow row = new ShipmentRow(this);
        for (long sourceNumber = start; sourceNumber < end; sourceNumber++) {
            if (moveToLoadedRow(row, getSourceIndex(Merge.MAIN, sourceNumber))) {
                sink.addRow(row, -1);
                row.applyMerge();
            }
            sink.addRow(row, 1);
        }
    }
}
