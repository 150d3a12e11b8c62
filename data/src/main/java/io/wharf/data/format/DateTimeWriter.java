package io.wharf.data.format;

import io.wharf.data.DateTimes;
import java.time.LocalDate;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** Writes dates and times in the ISO date style. */
final class DateTimeWriter {
    private DateTimeWriter() {}

    static void writeDate(long date, OutputBuffer output) {
        if (DateTimes.isInfiniteDate(date)) {
            writeInfinity(date, output);
        } else if (writeYearMonthDay(date, output)) {
            output.writeText(" BC");
        }
    }

    /** Writes the absolute value of {@code micros} as hours, minutes and seconds. */
    static void writeTime(long micros, OutputBuffer output) {
        long seconds = Math.abs(micros / DateTimes.MICROS_PER_SECOND);
        output.writeDigits(seconds / 3600, 2);
        output.writeByte(':');
        output.writeDigits(seconds / 60 % 60, 2);
        output.writeByte(':');
        output.writeDigits(seconds % 60, 2);
        long fraction = Math.abs(micros % DateTimes.MICROS_PER_SECOND);
        if (fraction != 0) {
            int digitCount = 6;
            for (; fraction % 10 == 0; fraction /= 10) {
                digitCount--;
            }
            output.writeByte('.');
            output.writeDigits(fraction, digitCount);
        }
    }

    /** {@code timeZone} is null for a timestamp without time zone. */
    static void writeTimestamp(long timestamp, @Nullable ZoneId timeZone, OutputBuffer output) {
        if (DateTimes.isInfiniteTimestamp(timestamp)) {
            writeInfinity(timestamp, output);
            return;
        }
        int offsetSeconds = timeZone == null ? 0 : DateTimes.getOffsetSeconds(timestamp, timeZone);
        long localTimestamp = timestamp + offsetSeconds * DateTimes.MICROS_PER_SECOND;
        boolean beforeCommonEra = writeYearMonthDay(Math.floorDiv(localTimestamp, DateTimes.MICROS_PER_DAY), output);
        output.writeByte(' ');
        writeTime(Math.floorMod(localTimestamp, DateTimes.MICROS_PER_DAY), output);
        if (timeZone != null) {
            writeOffset(offsetSeconds, output);
        }
        if (beforeCommonEra) {
            output.writeText(" BC");
        }
    }

    private static void writeInfinity(long value, OutputBuffer output) {
        output.writeText(value < 0 ? "-infinity" : "infinity");
    }

    /** Returns whether the year is BC. */
    private static boolean writeYearMonthDay(long date, OutputBuffer output) {
        LocalDate localDate = LocalDate.ofEpochDay(date);
        int year = localDate.getYear();
        output.writeDigits(year > 0 ? year : 1 - year, 4);
        output.writeByte('-');
        output.writeDigits(localDate.getMonthValue(), 2);
        output.writeByte('-');
        output.writeDigits(localDate.getDayOfMonth(), 2);
        return year <= 0;
    }

    private static void writeOffset(int offsetSeconds, OutputBuffer output) {
        int magnitude = Math.abs(offsetSeconds);
        output.writeByte(offsetSeconds < 0 ? '-' : '+');
        output.writeDigits(magnitude / 3600, 2);
        if (magnitude % 3600 != 0) {
            output.writeByte(':');
            output.writeDigits(magnitude / 60 % 60, 2);
        }
        if (magnitude % 60 != 0) {
            output.writeByte(':');
            output.writeDigits(magnitude % 60, 2);
        }
    }
}
