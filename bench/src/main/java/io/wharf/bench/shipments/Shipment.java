package io.wharf.bench.shipments;

import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cursor on one row of a {@link Dataset}. One thread uses it. */
public final class Shipment {
    /** The SQL for {@link #getTrackingCode}. */
    public static final String TRACKING_CODE_SQL = "'VF' || (shipment_id % 1000000007 * 982451653 % 999999999989)";

    public static final Zipf CUSTOMER_DISTRIBUTION = new Zipf(Dimensions.CUSTOMER_COUNT);

    static final String TRACKING_PREFIX = "VF";

    private static final String[] STATUSES = {
        "booked", "picked_up", "in_transit", "in_transit", "customs", "delivered", "delivered", "exception"
    };
    private static final String[] SERVICE_LEVELS = {"economy", "standard", "standard", "express"};
    private static final String[] CHANNELS = {"api", "api", "edi", "portal"};
    private static final int DOCK_COUNT = 256;
    /** The values of {@code attributes} by dock and channel, as PostgreSQL prints them. */
    private static final List<String> ATTRIBUTES = IntStream.range(0, DOCK_COUNT * CHANNELS.length)
            .mapToObj(index -> "{\"dock\": " + index / CHANNELS.length + ", \"channel\": \""
                    + CHANNELS[index % CHANNELS.length] + "\"}")
            .toList();

    private static final String MERGED_STATUS = "invoiced";

    private final Dataset dataset;
    private int position;
    private long firstBits;
    private long secondBits;
    private boolean merged;
    private long chargeCents;

    public Shipment(Dataset dataset) {
        this.dataset = dataset;
    }

    /** Returns every status, service level and channel. */
    public static Stream<String> streamCategories() {
        return Stream.of(STATUSES, new String[] {MERGED_STATUS}, SERVICE_LEVELS, CHANNELS)
                .flatMap(Stream::of);
    }

    /** Moves to the row as it is in the table at {@code stage}. Returns false if it is late and not yet inserted. */
    public boolean moveToRow(int position, Dataset.Stage stage) {
        this.position = position;
        firstBits = Hashing.combineHash(dataset.getSeed(), position);
        secondBits = Hashing.combineHash(firstBits, position);
        chargeCents = 500L + selectValue(secondBits, 250_000);
        Dataset.Merge merge = dataset.findMerge(position);
        merged = merge != null && merge.isApplied(stage);
        if (merge != null && dataset.isLate(position)) {
            return merged;
        }
        chargeCents += merged ? getSurchargeCents() : 0;
        return true;
    }

    /** Moves to a source row of {@code merge}: a whole late row, or a row whose charge is the amount to add. */
    void moveToSourceRow(Dataset.Merge merge, int sourceIndex) {
        moveToRow(dataset.getSourcePosition(merge, sourceIndex), Dataset.Stage.AFTER_MERGE);
        if (!dataset.isLate(position)) {
            chargeCents = getSurchargeCents();
        }
    }

    public int getPosition() {
        return position;
    }

    public long getShipmentId() {
        return dataset.getShipmentId(position);
    }

    public Object getKey() {
        return dataset.getKey(position);
    }

    /** Returns whether a MERGE inserts this row. */
    boolean isLate() {
        return merged && dataset.isLate(position);
    }

    boolean isWide() {
        return dataset.isWide();
    }

    boolean isRealistic() {
        return dataset.isRealistic();
    }

    public int getCustomerId() {
        return 1 + CUSTOMER_DISTRIBUTION.getRank(firstBits);
    }

    public int getCarrierId() {
        return 1 + selectValue(secondBits >>> 20, Dimensions.CARRIER_COUNT);
    }

    public int getOriginId() {
        return 1 + selectValue(secondBits >>> 32, Dimensions.LOCATION_COUNT);
    }

    public int getDestinationId() {
        return 1 + selectValue(secondBits >>> 44, Dimensions.LOCATION_COUNT);
    }

    public String getStatus() {
        return merged ? MERGED_STATUS : STATUSES[(int) firstBits & 7];
    }

    public String getServiceLevel() {
        return SERVICE_LEVELS[(int) (firstBits >>> 3) & 3];
    }

    public String getTrackingCode() {
        return TRACKING_PREFIX + getTrackingNumber();
    }

    public long getTrackingNumber() {
        return getShipmentId() % 1_000_000_007 * 982_451_653 % 999_999_999_989L;
    }

    /** Weights are uniform in the baseline profile, and follow a Pareto distribution in a realistic dataset. */
    public int getWeightGrams() {
        return dataset.isRealistic()
                ? (int) (500 / Math.sqrt((((firstBits >>> 5) & 0xFFFFFFFFFL) + 1) * 0x1p-36))
                : 100 + selectValue(firstBits >>> 5, 500_000);
    }

    /** Returns {@code created_at} in microseconds since {@link Dataset#TIME_ORIGIN}. */
    public long getCreatedMicros() {
        return dataset.isRealistic()
                ? dataset.getWallClock().getCreatedMicros(position)
                : position * (1_000_000L / Dataset.ROWS_PER_SECOND);
    }

    /** Returns the argument of {@link WallClock#getDelayMicros} for this row. */
    public int getDelayClass() {
        return dataset.isRealistic() ? WallClock.getDelayClass(position) : 0;
    }

    public long getDeclaredCents() {
        return 1000 + (Hashing.combineHash(secondBits, position) >>> 40);
    }

    public String getAttributes() {
        return ATTRIBUTES.get(getAttributesIndex());
    }

    public String getChannel() {
        return CHANNELS[getAttributesIndex() % CHANNELS.length];
    }

    public int getDock() {
        return getAttributesIndex() / CHANNELS.length;
    }

    public long getChargeCents() {
        return chargeCents;
    }

    /** Returns the values of the columns, as JDBC parameters. */
    public List<Object> getValues(int scanCount) {
        List<Object> values = Lists.newArrayList(
                getKey(),
                getCustomerId(),
                getCarrierId(),
                getOriginId(),
                getDestinationId(),
                getStatus(),
                getServiceLevel(),
                getTrackingCode(),
                getWeightGrams(),
                BigDecimal.valueOf(chargeCents, 2),
                scanCount);
        if (dataset.isRealistic()) {
            Collections.addAll(
                    values,
                    Dataset.toTime(getCreatedMicros()),
                    BigDecimal.valueOf(getDeclaredCents(), 2),
                    getAttributes());
        } else {
            values.add(Dataset.getTime(position));
        }
        return values;
    }

    private int getAttributesIndex() {
        return selectValue(Hashing.combineHash(secondBits, position), ATTRIBUTES.size());
    }

    private long getSurchargeCents() {
        return 1 + (secondBits >>> 52);
    }

    /** Scales the low 20 bits to a value below {@code bound}. */
    private static int selectValue(long bits, int bound) {
        return (int) (((bits & 0xFFFFF) * bound) >>> 20);
    }
}
