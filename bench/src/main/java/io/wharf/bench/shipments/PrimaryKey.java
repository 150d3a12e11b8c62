package io.wharf.bench.shipments;

/** The columns that serve as the primary key of the shipments table. */
public enum PrimaryKey {
    BIGINT("shipment_id"),
    TEXT("tracking_code"),
    COMPOSITE("customer_id, shipment_id");

    private final String columnList;

    PrimaryKey(String columnList) {
        this.columnList = columnList;
    }

    public String formatConstraint() {
        return "PRIMARY KEY (" + columnList + ")";
    }

    /** Returns the condition that joins the target {@code t} to the source {@code s}. */
    String formatEquality() {
        return columnList.replaceAll("\\w+", "t.$0 = s.$0").replace(",", " AND");
    }
}
