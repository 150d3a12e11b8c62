package io.wharf.data.format;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import io.wharf.data.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The interval grammar of the first releases, whose stored definitions may have spellings that PostgreSQL rejects. Never extend it. */
public final class LegacyIntervalParser {
    private enum Unit {
        MICROSECOND(0, 0, 1, "us usec usecs usecond useconds microsecond microseconds"),
        MILLISECOND(0, 0, 1000, "ms msec msecs msecond mseconds millisecond milliseconds"),
        SECOND(0, 0, DateTimes.MICROS_PER_SECOND, "s sec secs second seconds"),
        MINUTE(0, 0, DateTimes.MICROS_PER_MINUTE, "m min mins minute minutes"),
        HOUR(0, 0, DateTimes.MICROS_PER_HOUR, "h hr hrs hour hours"),
        DAY(0, 1, 0, "d day days"),
        WEEK(0, 7, 0, "w week weeks"),
        MONTH(1, 0, 0, "mon mons month months"),
        YEAR(12, 0, 0, "y yr yrs year years"),
        DECADE(120, 0, 0, "dec decs decade decades"),
        CENTURY(1200, 0, 0, "c cent century centuries"),
        MILLENNIUM(12_000, 0, 0, "mil mils millennium millennia");

        private final int months;
        private final int days;
        private final long micros;
        private final String spellings;

        Unit(int months, int days, long micros, String spellings) {
            this.months = months;
            this.days = days;
            this.micros = micros;
            this.spellings = " " + spellings + " ";
        }
    }

    private static final int MAX_TEXT_LENGTH = 256;
    private static final int DAYS_PER_MONTH = 30;
    private static final String NUMBER = "[+-]?\\s*(?:\\d+\\.?\\d*|\\.\\d+)";
    private static final Pattern TOKEN = Pattern.compile("[\\s,@]*+(?:"
            + "(?<sign>[+-]?)\\s*(?:(?<hour>\\d+):(?<minute>\\d+)(?::(?<second>\\d+\\.?\\d*)|(?<fraction>\\.\\d+))?|(?<year>\\d+)-(?<month>\\d+))"
            + "|(?<number>" + NUMBER + ")\\s*(?<unit>(?!ago)[a-z]+)?"
            + "|(?<ago>ago$))");
    private static final Pattern ISO_DURATION = Pattern.compile(
            "p(?=.)(?:(#)y)?(?:(#)m)?(?:(#)w)?(?:(#)d)?(?:t(?:(#)h)?(?:(#)m)?(?:(#)s)?)?".replace("#", NUMBER));
    private static final List<Unit> ISO_UNITS =
            List.of(Unit.YEAR, Unit.MONTH, Unit.WEEK, Unit.DAY, Unit.HOUR, Unit.MINUTE, Unit.SECOND);

    private final String text;
    private final Set<Unit> seenUnits = EnumSet.noneOf(Unit.class);
    private long months;
    private long days;
    private long micros;

    private LegacyIntervalParser(String text) {
        this.text = text;
    }

    public static Interval parseInterval(String text) {
        LegacyIntervalParser parser = new LegacyIntervalParser(text);
        try {
            return parser.parseText();
        } catch (ArithmeticException exception) {
            throw parser.createOverflowError();
        }
    }

    private Interval parseText() {
        String normalized = text.trim().toLowerCase(Locale.ROOT);
        if (normalized.endsWith("infinity")) {
            throw WharfException.createUnsupported("an infinite interval");
        }
        if (normalized.length() > MAX_TEXT_LENGTH) {
            throw createSyntaxError();
        }
        Matcher duration = ISO_DURATION.matcher(normalized);
        int sign = 1;
        if (duration.matches()) {
            for (int index = 0; index < ISO_UNITS.size(); index++) {
                addQuantity(duration.group(index + 1), ISO_UNITS.get(index));
            }
        } else {
            sign = readTokens(normalized);
        }
        return new Interval(
                Math.toIntExact(months * sign), Math.toIntExact(days * sign), Math.multiplyExact(micros, sign));
    }

    /** Returns -1 if the text ends with "ago", otherwise 1. */
    private int readTokens(String normalized) {
        List<MatchResult> tokens = new ArrayList<>();
        Matcher matcher = TOKEN.matcher(normalized);
        for (int index = 0; index < normalized.length(); index = matcher.end()) {
            if (!matcher.region(index, normalized.length()).lookingAt()) {
                throw createSyntaxError();
            }
            tokens.add(matcher.toMatchResult());
        }
        // A number without a unit is seconds at the end, and days before a time.
        Unit defaultUnit = Unit.SECOND;
        int sign = 1;
        for (MatchResult token : tokens.reversed()) {
            if (token.group("ago") != null) {
                sign = -1;
            } else if (token.group("hour") != null) {
                readTime(token);
                defaultUnit = Unit.DAY;
            } else if (token.group("year") != null) {
                addQuantity(token.group("sign") + token.group("year"), Unit.YEAR);
                addBoundedField(token.group("sign"), token.group("month"), Unit.MONTH, 12);
                defaultUnit = Unit.MONTH;
            } else {
                Unit unit = token.group("unit") == null ? defaultUnit : parseUnit(token.group("unit"));
                addQuantity(token.group("number"), unit);
                defaultUnit = unit == Unit.HOUR ? Unit.DAY : unit;
            }
        }
        if (seenUnits.isEmpty()) {
            throw createSyntaxError();
        }
        return sign;
    }

    private void readTime(MatchResult token) {
        String sign = token.group("sign");
        if (token.group("fraction") != null) {
            addBoundedField(sign, token.group("hour"), Unit.MINUTE, 60);
            addBoundedField(sign, token.group("minute") + token.group("fraction"), Unit.SECOND, 61);
        } else {
            addQuantity(sign + token.group("hour"), Unit.HOUR);
            addBoundedField(sign, token.group("minute"), Unit.MINUTE, 60);
            addBoundedField(sign, Objects.requireNonNullElse(token.group("second"), "0"), Unit.SECOND, 61);
        }
    }

    private void addBoundedField(String sign, String digits, Unit unit, int exclusiveBound) {
        if (Double.parseDouble(digits) >= exclusiveBound) {
            throw createOverflowError();
        }
        addQuantity(sign + digits, unit);
    }

    /** A fraction of a year rounds to months; a fraction of a smaller unit carries down to days and microseconds. */
    private void addQuantity(@Nullable String number, Unit unit) {
        if (number == null) {
            return;
        }
        if (!seenUnits.add(unit)) {
            throw createSyntaxError();
        }
        BigDecimal quantity = new BigDecimal(number.replaceAll("\\s", ""));
        long wholePart = quantity.toBigInteger().longValueExact();
        double fraction = quantity.subtract(BigDecimal.valueOf(wholePart)).doubleValue();
        months = Math.addExact(months, Math.multiplyExact(wholePart, unit.months));
        if (unit.months > 1) {
            months += (long) Math.rint(fraction * unit.months);
            return;
        }
        double fractionalDays = fraction * (unit.months * DAYS_PER_MONTH + unit.days);
        days = Math.addExact(days + (long) fractionalDays, Math.multiplyExact(wholePart, unit.days));
        double fractionalMicros = fractionalDays % 1 * DateTimes.MICROS_PER_DAY + fraction * unit.micros;
        micros = Math.addExact(
                Math.addExact(micros, (long) Math.rint(fractionalMicros)), Math.multiplyExact(wholePart, unit.micros));
    }

    private Unit parseUnit(String word) {
        return Arrays.stream(Unit.values())
                .filter(unit -> unit.spellings.contains(" " + word + " "))
                .findFirst()
                .orElseThrow(this::createSyntaxError);
    }

    private WharfException createSyntaxError() {
        return TextFormat.createSyntaxError(TypeKind.INTERVAL, text);
    }

    private WharfException createOverflowError() {
        return new WharfException(
                SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"");
    }
}
