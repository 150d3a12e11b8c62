package io.wharf.bench.shipments;

import java.nio.charset.StandardCharsets;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Formats shipments as the text of COPY or as the rows of VALUES. */
public final class RowText {
    private static final DateTimeFormatter MINUTE_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:", Locale.ROOT);
    private static final int ROWS_PER_MINUTE = 60 * Dataset.ROWS_PER_SECOND;

    private final StringBuilder text;
    private int formattedMinute = -1;
    private String minuteText = "";

    public RowText(int expectedRowCount) {
        text = new StringBuilder(expectedRowCount * 120);
    }

    public void appendCopyRow(Shipment row) {
        appendFields(row, '\t', "");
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
        text.append(row.getShipmentId())
                .append(separator)
                .append(row.getCustomerId())
                .append(separator);
        text.append(row.getCarrierId())
                .append(separator)
                .append(row.getOriginId())
                .append(separator);
        text.append(row.getDestinationId()).append(separator);
        text.append(quote).append(row.getStatus()).append(quote).append(separator);
        text.append(quote).append(row.getServiceLevel()).append(quote).append(separator);
        text.append(quote).append(row.getTrackingCode()).append(quote).append(separator);
        text.append(row.getWeightGrams())
                .append(separator)
                .append(row.getChargeCents() / 100)
                .append('.');
        appendTwoDigits((int) (row.getChargeCents() % 100));
        text.append(separator).append('0').append(separator).append(quote);
        appendTime(row.getPosition());
        text.append(quote);
    }

    private void appendTime(int position) {
        if (position / ROWS_PER_MINUTE != formattedMinute) {
            formattedMinute = position / ROWS_PER_MINUTE;
            minuteText = MINUTE_FORMAT.format(Dataset.getTime(position));
        }
        text.append(minuteText);
        appendTwoDigits(position % ROWS_PER_MINUTE / Dataset.ROWS_PER_SECOND);
        text.append('.').append(position % Dataset.ROWS_PER_SECOND);
    }

    private void appendTwoDigits(int value) {
        text.append((char) ('0' + value / 10)).append((char) ('0' + value % 10));
    }
}
