package io.wharf.bench.reference;

import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.Hashing;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** A query that returns single rows. Its first column is {@link #SHIPMENT_ID}. */
record RowShape(String name, String join, List<Column> columns) {
    /**
     * @param isIncremented whether concurrent writes add to the value
     * @param getCode returns the value, coded as in an answer
     */
    record Column(String sql, int scale, boolean isIncremented, ToLongFunction<ShipmentRow> getCode) {
        Column(String sql, ToLongFunction<ShipmentRow> getCode) {
            this(sql, 0, false, getCode);
        }
    }

    static final Column SHIPMENT_ID = new Column("shipment_id", ShipmentRow::getShipmentId);
    static final Column CUSTOMER_ID = new Column("customer_id", row -> row.getGroup(Attribute.CUSTOMER));
    static final Column CREATED_AT = new Column("created_at", ShipmentRow::getCreatedMicros);
    static final Column STATUS = new Column("status", row -> row.getStatusName().hashCode());
    static final Column SERVICE_LEVEL =
            new Column("service_level", row -> row.getServiceLevel().hashCode());
    static final Column TRACKING_CODE =
            new Column("tracking_code", row -> row.getTrackingCode().hashCode());
    static final Column WEIGHT = new Column("weight_grams", ShipmentRow::getWeightGrams);
    static final Column CHARGE = new Column("charge", 2, true, ShipmentRow::getChargeCents);
    static final Column SCAN_COUNT = new Column("scan_count", 0, true, ShipmentRow::getScanCount);
    static final Column CARRIER_NAME = new Column(
            "k.name",
            row -> Dimensions.getCarrierName(row.getGroup(Attribute.CARRIER)).hashCode());
    static final Column ORIGIN_CITY =
            new Column("o.city", row -> Dimensions.getCity(row.getOriginId()).hashCode());
    static final Column DESTINATION_CITY = new Column(
            "l.city",
            row -> Dimensions.getCity(row.getGroup(Attribute.DESTINATION)).hashCode());

    /** Returns the statement. The first column has the shape's name, which identifies it in the server's query history. */
    String formatSql(String condition, boolean returnsNow) {
        return "SELECT shipment_id AS " + name + ", "
                + columns.stream().skip(1).map(Column::sql).collect(Collectors.joining(", "))
                + (returnsNow ? ", now()" : "") + " FROM shipments s" + join + " WHERE " + condition;
    }

    /** Returns the fingerprint of a row, which is linear in the incremented columns. */
    long computeFingerprint(IntToLongFunction getCode) {
        long hash = 0;
        for (int index = 0; index < columns.size(); index++) {
            hash = columns.get(index).isIncremented() ? hash : Hashing.combineHash(hash, getCode.applyAsLong(index));
        }
        long fingerprint = hash;
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).isIncremented()) {
                fingerprint += (Hashing.combineHash(hash, index) | 1) * getCode.applyAsLong(index);
            }
        }
        return fingerprint;
    }
}
