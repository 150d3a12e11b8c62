package io.wharf.bench.shipments;

import java.nio.charset.StandardCharsets;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.UUID;

/** Formats shipments as the text of COPY or as the rows of VALUES. */
public final class RowText {
    private static final DateTimeFormatter MINUTE_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:", Locale.ROOT);
    private static final int MINUTE_MICROS = 60_000_000;

    private final StringBuilder text;
    private long formattedMinute = Long.MIN_VALUE;
    private String minuteText = "";

    public RowText(int expectedRowCount) {
        text = new StringBuilder(expectedRowCount * 200);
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
        appendCents(row.getChargeCents());
        text.append(separator).append('0').append(separator).append(quote);
        appendTime(row);
        text.append(quote);
        if (row.isRealistic()) {
            text.append(separator);
            appendCents(row.getDeclaredCents());
            text.append(separator).append(quote).append(row.getAttributes()).append(quote);
        }
    }

    private void appendCents(long cents) {
        text.append(cents / 100).append('.');
        appendTwoDigits((int) (cents % 100));
    }

    private void appendTime(Shipment row) {
        long micros = row.getCreatedMicros();
        if (Math.floorDiv(micros, MINUTE_MICROS) != formattedMinute) {
            formattedMinute = Math.floorDiv(micros, MINUTE_MICROS);
            minuteText = MINUTE_FORMAT.format(Dataset.toTime(micros));
        }
        int microsOfMinute = Math.floorMod(micros, MINUTE_MICROS);
        text.append(minuteText);
        appendTwoDigits(microsOfMinute / 1_000_000);
        text.append('.');
        if (row.isRealistic()) {
            appendTwoDigits(microsOfMinute / 10_000 % 100);
            appendTwoDigits(microsOfMinute / 100 % 100);
            appendTwoDigits(microsOfMinute % 100);
            text.append("+00");
        } else {
            text.append(microsOfMinute / 100_000 % 10);
        }
    }

    private void appendTwoDigits(int value) {
        text.append((char) ('0' + value / 10)).append((char) ('0' + value % 10));
    }
}
