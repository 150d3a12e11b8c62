package io.wharf.data.format;

import io.wharf.data.TypeKind;
import java.time.ZoneId;
import java.util.function.BooleanSupplier;

/**
 * A date or timestamp, as a value of a type that keeps the time of day and the zone of its text.
 *
 * @param hasPosixZone whether the zone is a word with an offset, such as {@code EST-5}, which is positive west of UTC
 * @param hasIrregularCompactDate whether the date has no separators, and neither 6 nor 8 digits
 */
public record DateTimeInput(TypeKind kind, long value, boolean hasPosixZone, boolean hasIrregularCompactDate) {
    /**
     * Parses input for a column of {@code targetKind}. {@code timeZone} resolves abbreviations. {@code isDayFirst} is called
     * only if the date begins with day and month as numbers.
     */
    public static DateTimeInput parseText(
            String text, TypeKind targetKind, ZoneId timeZone, BooleanSupplier isDayFirst) {
        return DateTimeParser.parseInput(text, targetKind, timeZone, isDayFirst);
    }
}
