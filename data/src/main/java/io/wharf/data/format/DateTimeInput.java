package io.wharf.data.format;

import io.wharf.data.TypeKind;
import java.time.ZoneId;
import java.util.function.BooleanSupplier;

/** A date or timestamp, as a value of a type that keeps the time of day and the zone of its text. */
public record DateTimeInput(TypeKind kind, long value) {
    /**
     * Parses input for a column of {@code targetKind}. {@code timeZone} resolves abbreviations. {@code isDayFirst} is called
     * only if the date begins with day and month as numbers.
     */
    public static DateTimeInput parseText(
            String text, TypeKind targetKind, ZoneId timeZone, BooleanSupplier isDayFirst) {
        return DateTimeParser.parseInput(text, targetKind, timeZone, isDayFirst);
    }
}
