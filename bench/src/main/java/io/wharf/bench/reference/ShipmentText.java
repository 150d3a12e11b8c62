package io.wharf.bench.reference;

import io.wharf.bench.shipments.ValueText;
import java.nio.charset.StandardCharsets;

/** Formats rows as the text of COPY or as the rows of VALUES. */
final class ShipmentText {
    private final StringBuilder text;
    private final ValueText values;

    ShipmentText(int expectedRowCount) {
        text = new StringBuilder(expectedRowCount * 128);
        values = new ValueText(text);
    }

    void appendCopyRow(ShipmentRow row, String status) {
        appendFields(row, status, '\t', "");
        text.append('\n');
    }

    void appendValuesRow(ShipmentRow row) {
        text.append(text.isEmpty() ? "(" : ",(");
        appendFields(row, row.getStatusName(), ',', "'");
        text.append(')');
    }

    byte[] toBytes() {
        return toString().getBytes(StandardCharsets.ISO_8859_1);
    }

    @Override
    public String toString() {
        return text.toString();
    }

    private void appendFields(ShipmentRow row, String status, char separator, String quote) {
        text.append(row.getShipmentId()).append(separator);
        text.append(row.getGroup(Attribute.CUSTOMER)).append(separator);
        text.append(row.getGroup(Attribute.CARRIER)).append(separator);
        text.append(row.getOriginId()).append(separator);
        text.append(row.getGroup(Attribute.DESTINATION)).append(separator);
        text.append(quote).append(status).append(quote).append(separator);
        text.append(quote).append(row.getServiceLevel()).append(quote).append(separator);
        text.append(quote).append(row.getTrackingCode()).append(quote).append(separator);
        text.append(row.getWeightGrams()).append(separator);
        values.appendCents(row.getChargeCents());
        text.append(separator).append(row.getScanCount()).append(separator).append(quote);
        values.appendInstant(row.getCreatedMicros());
        text.append(quote);
    }
}
