package io.wharf.bench.shipments;

import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** Formats shipments as the text of COPY or as the rows of VALUES. */
public final class RowText {
    private final StringBuilder text;
    private final ValueText values;

    public RowText(int expectedRowCount) {
        text = new StringBuilder(expectedRowCount * 200);
        values = new ValueText(text);
    }

    public void appendCopyRow(Shipment row) {
        appendCopyFields(row, row.isWide());
    }

    /** Appends a row of a MERGE's source, which is narrow in every profile. */
    void appendSourceRow(Shipment row) {
        appendCopyFields(row, false);
    }

    private void appendCopyFields(Shipment row, boolean hasWideColumns) {
        appendFields(row, '\t', "");
        text.append(row.isRealistic() ? "\t\\N" : "");
        if (hasWideColumns) {
            WideColumns.appendCopyFields(row, text);
        }
        text.append('\n');
    }

    public void appendValuesRow(Shipment row) {
        text.append(text.isEmpty() ? "(" : ",(");
        appendFields(row, ',', "'");
        text.append(')');
    }

    public byte[] toBytes() {
        return toString().getBytes(StandardCharsets.ISO_8859_1);
    }

    @Override
    public String toString() {
        return text.toString();
    }

    private void appendFields(Shipment row, char separator, String quote) {
        if (row.getKey() instanceof UUID uuid) {
            text.append(quote).append(uuid).append(quote);
        } else {
            text.append(row.getShipmentId());
        }
        text.append(separator).append(row.getCustomerId()).append(separator);
        text.append(row.getCarrierId())
                .append(separator)
                .append(row.getOriginId())
                .append(separator);
        text.append(row.getDestinationId()).append(separator);
        text.append(quote).append(row.getStatus()).append(quote).append(separator);
        text.append(quote).append(row.getServiceLevel()).append(quote).append(separator);
        text.append(quote)
                .append(Shipment.TRACKING_PREFIX)
                .append(row.getTrackingNumber())
                .append(quote)
                .append(separator);
        text.append(row.getWeightGrams()).append(separator);
        values.appendCents(row.getChargeCents());
        text.append(separator).append('0').append(separator).append(quote);
        if (row.isRealistic()) {
            values.appendInstant(row.getCreatedMicros());
        } else {
            values.appendTimestamp(row.getCreatedMicros());
        }
        text.append(quote);
        if (row.isRealistic()) {
            text.append(separator);
            values.appendCents(row.getDeclaredCents());
            text.append(separator).append(quote).append(row.getAttributes()).append(quote);
        }
    }
}
