package io.wharf.bench.shipments;

import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Appends amounts and times to a text, faster than the general formatters do. One thread uses it. */
public final class ValueText {
    private static final DateTimeFormatter MINUTE_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:", Locale.ROOT);
    private static final int MINUTE_MICROS = 60_000_000;

    private final StringBuilder text;
    private long formattedMinute = Long.MIN_VALUE;
    private String minuteText = "";

    public ValueText(StringBuilder text) {
        this.text = text;
    }

    public void appendCents(long cents) {
        text.append(cents / 100).append('.');
        appendTwoDigits((int) (cents % 100));
    }

    /** Appends a {@code timestamp} with tenths of a second. {@code micros} counts from {@link Dataset#TIME_ORIGIN}. */
    void appendTimestamp(long micros) {
        appendSeconds(micros);
        text.append(Math.floorMod(micros, 1_000_000) / 100_000);
    }

    /** Appends a {@code timestamptz} with microseconds. */
    public void appendInstant(long micros) {
        appendSeconds(micros);
        int fraction = Math.floorMod(micros, 1_000_000);
        appendTwoDigits(fraction / 10_000);
        appendTwoDigits(fraction / 100 % 100);
        appendTwoDigits(fraction % 100);
        text.append("+00");
    }

    private void appendSeconds(long micros) {
        if (Math.floorDiv(micros, MINUTE_MICROS) != formattedMinute) {
            formattedMinute = Math.floorDiv(micros, MINUTE_MICROS);
            minuteText = MINUTE_FORMAT.format(Dataset.toTime(micros));
        }
        text.append(minuteText);
        appendTwoDigits(Math.floorMod(micros, MINUTE_MICROS) / 1_000_000);
        text.append('.');
    }

    private void appendTwoDigits(int value) {
        text.append((char) ('0' + value / 10)).append((char) ('0' + value % 10));
    }
}
