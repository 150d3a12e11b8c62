package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.Shipment;

/** An output column of a query, as the model computes it from one shipment. Values are coded as in {@link Answer}. */
@FunctionalInterface
public interface Column {
    Column COUNT = _ -> 1;
    Column SHIPMENT_ID = Shipment::getShipmentId;
    Column CUSTOMER_ID = Shipment::getCustomerId;
    Column STATUS = row -> row.getStatus().hashCode();
    Column SERVICE_LEVEL = row -> row.getServiceLevel().hashCode();
    Column TRACKING_CODE = row -> row.getTrackingCode().hashCode();
    Column WEIGHT = Shipment::getWeightGrams;
    Column CHARGE = Shipment::getChargeCents;
    Column CREATED_AT = Shipment::getCreatedMicros;
    Column DECLARED_VALUE = Shipment::getDeclaredCents;
    Column CREATED_HOUR = row -> row.getPosition() / (3600 * Dataset.ROWS_PER_SECOND) * 3_600_000_000L;
    Column CUSTOMER_NAME =
            row -> Dimensions.getCustomerName(row.getCustomerId()).hashCode();
    Column CARRIER_NAME = row -> Dimensions.getCarrierName(row.getCarrierId()).hashCode();

    long getCode(Shipment row);
}
