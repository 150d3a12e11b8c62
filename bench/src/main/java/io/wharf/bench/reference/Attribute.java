package io.wharf.bench.reference;

import io.wharf.bench.shipments.Dimensions;

/** The attributes by which queries filter and group. Each maps a row to a group number below {@link #getGroupCount}. */
enum Attribute {
    /** All rows are in group 0. */
    NONE(1),
    CUSTOMER(Dimensions.CUSTOMER_COUNT + 1),
    CARRIER(Dimensions.CARRIER_COUNT + 1),
    STATUS(ShipmentRow.STATUSES.size()),
    DESTINATION(Dimensions.LOCATION_COUNT + 1),
    /** The weight in grams. The last group also has the heavier rows, which are one in 1,000. */
    WEIGHT(1 << 14);

    private final int groupCount;

    Attribute(int groupCount) {
        this.groupCount = groupCount;
    }

    int getGroupCount() {
        return groupCount;
    }
}
