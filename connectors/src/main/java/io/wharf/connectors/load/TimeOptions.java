package io.wharf.connectors.load;

import io.wharf.common.UsageException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.regex.Pattern;

/**
 * How Parquet times, timestamps and durations are converted.
 *
 * @param timeZone the zone in which an instant becomes a timestamp without time zone or a date
 * @param roundsNanoseconds whether a value that is finer than a microsecond is rounded instead of refused
 */
public record TimeOptions(ZoneId timeZone, boolean roundsNanoseconds) {
    private static final int MICROSECOND_SCALE = 6;
    private static final Pattern NANOSECOND_FRACTION = Pattern.compile("\\.\\d{6}0*[1-9]");

    void checkPrecision(String value) {
        if (!roundsNanoseconds && NANOSECOND_FRACTION.matcher(value).find()) {
            throw new UsageException("\"" + value
                    + "\" has nanosecond precision, but SQL types store microseconds; add --round-nanoseconds");
        }
    }

    long convertToMicros(BigDecimal seconds) {
        checkPrecision(seconds.toPlainString() + " seconds");
        try {
            return seconds.setScale(MICROSECOND_SCALE, RoundingMode.HALF_EVEN)
                    .unscaledValue()
                    .longValueExact();
        } catch (ArithmeticException exception) {
            throw new UsageException("\"" + seconds.toPlainString() + " seconds\" is out of range", exception);
        }
    }
}
