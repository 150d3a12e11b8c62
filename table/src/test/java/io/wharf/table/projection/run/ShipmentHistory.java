package io.wharf.table.projection.run;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.SignedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Generated shipments like those of the reference load, as the changes that each of several runs holds. A row's values are hashes of its
 * index. Of the rows that arrive in the period of a run, 1% are late, and 30% as many update rows of earlier periods.
 *
 * @param customerStride keeps every n-th customer, which gives those the runs of a table that is n times as large
 * @param periodEnds the row index at which each run's period ends, the oldest first
 */
record ShipmentHistory(long spanMicros, int customerStride, List<Long> periodEnds) {
    static final long START_MICROS = 1_790_000_123_456_789L;

    static final int CUSTOMER = 0;
    static final int TIME = 1;
    static final int STATUS = 2;
    static final int CARRIER = 3;
    static final int DESTINATION = 4;
    static final int CHARGE = 5;
    static final int WEIGHT = 6;

    static final List<SqlType> TYPES = List.of(
            SqlType.INTEGER,
            SqlType.TIMESTAMPTZ,
            SqlType.TEXT,
            SqlType.INTEGER,
            SqlType.INTEGER,
            SqlType.createNumeric(12, 2),
            SqlType.INTEGER,
            SqlType.BIGINT);

    private static final int CUSTOMER_COUNT = 100_000;
    private static final double CUSTOMER_RANGE = Math.pow(CUSTOMER_COUNT + 1.0, 0.2) - 1;
    private static final double CARRIER_RANGE = Math.pow(41, 0.2) - 1;
    private static final double OLD_UPDATE_SHARE = 0.3;
    private static final int[] STATUS_DISTRIBUTION = {0, 1, 2, 2, 2, 3, 4, 4, 4, 4, 4, 4, 4, 5, 6, 6};
    private static final ColumnVector STATUSES = ColumnVector.of(
            SqlType.TEXT,
            List.of("booked", "picked_up", "in_transit", "customs", "delivered", "exception", "invoiced"));

    /** Collects the changes of one run in batches. */
    private final class Buffer {
        private static final int CAPACITY = 500;

        private final Consumer<SignedRows> consumer;
        private long[][] columns = new long[TYPES.size() + 1][CAPACITY];
        private int size;

        Buffer(Consumer<SignedRows> consumer) {
            this.consumer = consumer;
        }

        void addRow(long index, int customer, boolean isUpdated, int count) {
            long bits = computeHash(computeHash(index));
            long chargeBits = bits >>> 12 & 0x3FFFF;
            long rowCount = periodEnds.getLast();
            long lateCount = index % 100 == 0 ? (long) Math.pow((double) index + 1, convertToFraction(bits)) : 0;
            columns[CUSTOMER][size] = customer;
            columns[TIME][size] = START_MICROS
                    + (long) (((double) (index - lateCount) + convertToFraction(computeHash(bits)))
                            * (double) spanMicros
                            / (double) rowCount);
            columns[STATUS][size] = STATUS_DISTRIBUTION[(int) (computeHash(index) >>> (isUpdated ? 4 : 0)) & 15];
            columns[CARRIER][size] =
                    drawRank(computeHash(4L * customer + Math.min(3, Long.numberOfTrailingZeros(bits))), CARRIER_RANGE);
            columns[DESTINATION][size] = ((bits & 0xFFF) * (bits & 0xFFF) * 500) >>> 24;
            columns[CHARGE][size] = 500 + ((chargeBits * chargeBits) >>> 18) + (isUpdated ? 1 + (bits & 0xFFF) : 0);
            columns[WEIGHT][size] = (long) (500 / Math.sqrt((double) ((bits >>> 30) + 1) * 0x1p-34));
            columns[WEIGHT + 1][size] = 4 * index + (bits >>> 20 & 3);
            columns[TYPES.size()][size] = count;
            if (++size == CAPACITY) {
                flushRows();
            }
        }

        void flushRows() {
            List<ColumnVector> vectors = new ArrayList<>();
            for (int column = 0; column < TYPES.size(); column++) {
                vectors.add(
                        column == STATUS
                                ? STATUSES.gather(
                                        Arrays.stream(columns[column])
                                                .mapToInt(Math::toIntExact)
                                                .toArray(),
                                        size)
                                : new LongVector(TYPES.get(column), size, null, columns[column]));
            }
            consumer.accept(new SignedRows(new RowBatch(vectors, size), columns[TYPES.size()]));
            columns = new long[TYPES.size() + 1][CAPACITY];
            size = 0;
        }
    }

    /** Sends the changes of the rows from {@code start} to before {@code end} to the consumer of their period. */
    void generateChanges(long start, long end, List<Consumer<SignedRows>> consumers) {
        List<Buffer> buffers = consumers.stream().map(Buffer::new).toList();
        double[] updateShares = new double[periodEnds.size()];
        for (int period = 1; period < updateShares.length; period++) {
            updateShares[period] =
                    OLD_UPDATE_SHARE * (1 - (double) periodEnds.get(period - 1) / (double) periodEnds.get(period));
        }
        int period = 0;
        for (long index = start; index < end; index++) {
            while (index >= periodEnds.get(period)) {
                period++;
            }
            int customer = drawRank(computeHash(index), CUSTOMER_RANGE);
            if (isKept(customer)) {
                buffers.get(period).addRow(index, customer, false, 1);
                double fraction = convertToFraction(computeHash(~index));
                for (int later = period + 1; later < updateShares.length && fraction >= 0; later++) {
                    fraction -= updateShares[later];
                    if (fraction < 0) {
                        buffers.get(later).addRow(index, customer, false, -1);
                        buffers.get(later).addRow(index, customer, true, 1);
                    }
                }
            }
        }
        buffers.forEach(Buffer::flushRows);
    }

    int drawCustomer(SplittableRandom random) {
        return IntStream.generate(() -> drawRank(random.nextLong(), CUSTOMER_RANGE))
                .filter(this::isKept)
                .findFirst()
                .orElseThrow();
    }

    private boolean isKept(int customer) {
        return customer % customerStride == customerStride / 2;
    }

    /** Approximates Zipf's distribution with the exponent 0.8. */
    private static int drawRank(long bits, double range) {
        double root = 1 + range * convertToFraction(bits);
        return (int) (root * root * root * root * root);
    }

    private static double convertToFraction(long bits) {
        return (double) (bits >>> 11) * 0x1p-53;
    }

    private static long computeHash(long value) {
        long bits = (value + 1) * 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }
}
