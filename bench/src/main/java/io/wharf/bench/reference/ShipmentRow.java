package io.wharf.bench.reference;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.Hashing;
import io.wharf.bench.shipments.Shipment;
import io.wharf.bench.shipments.Zipf;
import java.math.BigDecimal;
import java.util.List;

/**
 * A cursor on one version of a row. The values that it was inserted with are hashes of the seed and its index, and writes
 * change only its status, charge and scan count. One thread uses it.
 */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box the groups of billions of rows.
final class ShipmentRow {
    static final List<String> STATUSES =
            List.of("booked", "picked_up", "in_transit", "customs", "delivered", "exception", "invoiced");
    static final int DELIVERED = STATUSES.indexOf("delivered");
    static final int EXCEPTION = STATUSES.indexOf("exception");
    static final int INVOICED = STATUSES.indexOf("invoiced");

    private static final byte[] STATUS_DISTRIBUTION = {0, 1, 2, 2, 2, 3, 4, 4, 4, 4, 4, 4, 4, 5, 6, 6};
    private static final List<String> SERVICE_LEVELS = List.of("economy", "standard", "standard", "express");

    /** Each customer has four carriers, with these shares of its rows. */
    private static final byte[] CARRIER_CHOICES = {0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3, 3};

    private static final int CARRIERS_PER_CUSTOMER = 4;
    private static final byte[] CUSTOMER_CARRIERS = drawCarriers();
    private static final int CANCELLED_ROW_PERIOD = 128;

    private final History history;
    private final int[] groups = new int[Attribute.values().length];
    private long index;
    private long firstBits;
    private long secondBits;
    private long createdMicros;
    private int weightGrams;
    private long chargeCents;
    private int scanCount;

    ShipmentRow(History history) {
        this.history = history;
    }

    private static byte[] drawCarriers() {
        Zipf distribution = new Zipf(Dimensions.CARRIER_COUNT);
        byte[] carriers = new byte[Attribute.CUSTOMER.getGroupCount() * CARRIERS_PER_CUSTOMER];
        for (int choice = 0; choice < carriers.length; choice++) {
            carriers[choice] = (byte) (1 + distribution.getRank(Hashing.combineHash(0, choice)));
        }
        return carriers;
    }

    static int drawStatus(long randomBits) {
        return STATUS_DISTRIBUTION[(int) randomBits & 15];
    }

    /** Moves to the inserted version of the row at {@code index}. */
    void moveToRow(long index, long createdMicros) {
        this.index = index;
        this.createdMicros = createdMicros;
        firstBits = Hashing.combineHash(history.getSeed(), index);
        secondBits = Hashing.combineHash(firstBits, index);
        int customerId = 1 + Shipment.CUSTOMER_DISTRIBUTION.getRank(firstBits);
        // A Pareto distribution, so that the maximum differs between windows of any length.
        weightGrams = (int) (500 / Math.sqrt(((secondBits >>> 30) + 1) * 0x1p-34));
        long chargeBits = (secondBits >>> 12) & 0x3FFFF;
        chargeCents = 500 + ((chargeBits * chargeBits) >>> 18);
        scanCount = 0;
        groups[Attribute.CUSTOMER.ordinal()] = customerId;
        groups[Attribute.CARRIER.ordinal()] =
                CUSTOMER_CARRIERS[customerId * CARRIERS_PER_CUSTOMER + CARRIER_CHOICES[(int) (firstBits >>> 4) & 15]];
        groups[Attribute.STATUS.ordinal()] = drawStatus(firstBits);
        groups[Attribute.DESTINATION.ordinal()] = drawLocation(secondBits);
        groups[Attribute.WEIGHT.ordinal()] = Math.min(weightGrams, Attribute.WEIGHT.getGroupCount() - 1);
    }

    private static int drawLocation(long randomBits) {
        long bits = randomBits & 0xFFF;
        return 1 + (int) ((bits * bits * Dimensions.LOCATION_COUNT) >>> 24);
    }

    /** Returns whether no write changes the status. Updates of such a row commute, so they may be concurrent. */
    boolean hasFixedStatus() {
        return ((firstBits >>> 8) & 7) == 0;
    }

    /** Returns whether the row, if it is in the history, is deleted after its load. */
    boolean isCancelled() {
        return (firstBits >>> 11) % CANCELLED_ROW_PERIOD == 0;
    }

    /** Returns the amount that a MERGE adds to the charge. */
    int getMergeSurchargeCents() {
        return 1 + (int) ((firstBits >>> 18) & 0xFFF);
    }

    long getIndex() {
        return index;
    }

    int getGroup(Attribute attribute) {
        return groups[attribute.ordinal()];
    }

    long getShipmentId() {
        return history.getShipmentId(index);
    }

    int getOriginId() {
        return drawLocation(Hashing.combineHash(secondBits, 0));
    }

    String getServiceLevel() {
        return SERVICE_LEVELS.get((int) Hashing.combineHash(secondBits, 1) & 3);
    }

    String getTrackingCode() {
        return history.getTrackingCode(index);
    }

    long getTrackingNumber() {
        return history.getTrackingNumber(index);
    }

    int getStatus() {
        return getGroup(Attribute.STATUS);
    }

    String getStatusName() {
        return STATUSES.get(getStatus());
    }

    long getCreatedMicros() {
        return createdMicros;
    }

    int getWeightGrams() {
        return weightGrams;
    }

    long getChargeCents() {
        return chargeCents;
    }

    int getScanCount() {
        return scanCount;
    }

    void setVersion(int status, long chargeCents) {
        groups[Attribute.STATUS.ordinal()] = status;
        this.chargeCents = chargeCents;
    }

    /** Moves to the version after an upsert. */
    void applyUpsert(int status, int surchargeCents) {
        setVersion(status, chargeCents + surchargeCents);
        scanCount++;
    }

    /** Moves to the version after a MERGE has matched the row. */
    void applyMerge() {
        setVersion(hasFixedStatus() ? getStatus() : INVOICED, chargeCents + getMergeSurchargeCents());
    }

    /** Returns the values of the columns, as JDBC parameters. */
    List<Object> listValues() {
        return List.of(
                getShipmentId(),
                getGroup(Attribute.CUSTOMER),
                getGroup(Attribute.CARRIER),
                getOriginId(),
                getGroup(Attribute.DESTINATION),
                getStatusName(),
                getServiceLevel(),
                getTrackingCode(),
                weightGrams,
                BigDecimal.valueOf(chargeCents, 2),
                scanCount,
                Dataset.toTime(createdMicros));
    }
}
