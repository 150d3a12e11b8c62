package io.wharf.data;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.format.TextFormat;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** Converts periods of retention from and to SQL intervals. */
public final class Retentions {
    private Retentions() {}

    /** Parses the interval {@code text}, the value of {@code parameterName}. A month has 30 days. Throws 22023 unless it is between 0 and {@code maxRetention}. */
    public static Duration parseRetention(String parameterName, String text, Duration maxRetention) {
        Interval interval = (Interval) TextFormat.parseValue(text, SqlType.INTERVAL, ZoneOffset.UTC);
        Duration retention = Duration.ofDays(30L * interval.months() + interval.days())
                .plus(interval.microseconds(), ChronoUnit.MICROS);
        if (retention.isNegative() || retention.compareTo(maxRetention) > 0) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%s must be between 0 and %d days, but is \"%s\""
                            .formatted(parameterName, maxRetention.toDays(), text));
        }
        return retention;
    }

    public static Interval convertToInterval(Duration duration) {
        return new Interval(
                0, (int) duration.toDays(), TimeUnit.MICROSECONDS.convert(duration.minusDays(duration.toDays())));
    }
}
