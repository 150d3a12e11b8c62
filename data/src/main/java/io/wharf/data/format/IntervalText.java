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

/** Parses intervals in PostgreSQL's, SQL's and ISO 8601's spellings, and writes them in the style "postgres". */
final class IntervalText {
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
        MILLENNIUM(12_000, 0, 0, "mil mils millennium millenniums millennia");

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
    /** A time of day or a fractional second also specifies these. */
    private static final List<Unit> SUBSECOND_UNITS = List.of(Unit.MILLISECOND, Unit.MICROSECOND);

    private static final String NUMBER = "[+-]?\\s*(?:\\d+\\.?\\d*|\\.\\d+)";
    private static final Pattern TOKEN = Pattern.compile("[\\s,@]*+(?:"
            + "(?<sign>[+-]?)\\s*(?:(?<hour>\\d+):(?<minute>\\d+)(?::(?<second>\\d+\\.?\\d*)|(?<fraction>\\.\\d+))?|(?<year>\\d+)-(?<month>\\d+))"
            + "(?:\\s*(?<ignoredUnit>(?!ago)[a-z]+))?"
            + "|(?<number>" + NUMBER + ")\\s*(?<unit>(?!ago)[a-z]+)?"
            + "|(?<ago>ago$))");
    private static final String ISO_NUMBER = "-?(?:\\d+\\.?\\d*|\\.\\d+)(?:[eE][+-]?\\d{1,3})?";
    private static final Pattern ISO_QUANTITY = Pattern.compile("(" + ISO_NUMBER + ")([A-Z])");
    private static final Pattern ISO_BASIC_DATE = Pattern.compile("(\\d{4})(\\d\\d)(\\d\\d(?:\\.\\d*)?)");
    private static final Pattern ISO_BASIC_TIME = Pattern.compile("(\\d\\d)(\\d\\d)(\\d\\d)(\\.\\d*)?");
    private static final Pattern ISO_EXTENDED_DATE = Pattern.compile("(#)(?:-(#)(?:-(#))?)?".replace("#", ISO_NUMBER));
    private static final Pattern ISO_EXTENDED_TIME = Pattern.compile("(#)(?::(#)(?::(#))?)?".replace("#", ISO_NUMBER));

    private final String text;
    private final Set<Unit> seenUnits = EnumSet.noneOf(Unit.class);
    private long months;
    private long days;
    private long micros;

    private IntervalText(String text) {
        this.text = text;
    }

    static Interval parseInterval(String text) {
        IntervalText parser = new IntervalText(text);
        try {
            return parser.parseText();
        } catch (ArithmeticException | NumberFormatException exception) {
            throw parser.createOverflowError();
        }
    }

    static void writeInterval(Interval interval, OutputBuffer output) {
        int startSize = output.size();
        int[] quantities = {interval.months() / 12, interval.months() % 12, interval.days()};
        String[] unitNames = {" year", " mon", " day"};
        boolean afterNegative = false;
        for (int index = 0; index < quantities.length; index++) {
            int quantity = quantities[index];
            if (quantity != 0) {
                output.writeText((output.size() > startSize ? " " : "")
                        + (afterNegative && quantity > 0 ? "+" : "")
                        + quantity
                        + unitNames[index]
                        + (quantity == 1 ? "" : "s"));
                afterNegative = quantity < 0;
            }
        }
        long micros = interval.microseconds();
        if (micros != 0 || output.size() == startSize) {
            output.writeText((output.size() > startSize ? " " : "") + (micros < 0 ? "-" : afterNegative ? "+" : ""));
            DateTimeWriter.writeTime(micros, output);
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
        int sign = 1;
        if (text.startsWith("P") && text.length() > 1) {
            String[] parts = text.substring(1).split("T", 2);
            readIsoPart(
                    parts[0],
                    List.of(ISO_BASIC_DATE, ISO_EXTENDED_DATE),
                    "YMDW",
                    Unit.YEAR,
                    Unit.MONTH,
                    Unit.DAY,
                    Unit.WEEK);
            if (parts.length > 1) {
                readIsoPart(
                        parts[1],
                        List.of(ISO_BASIC_TIME, ISO_EXTENDED_TIME),
                        "HMS",
                        Unit.HOUR,
                        Unit.MINUTE,
                        Unit.SECOND,
                        Unit.MICROSECOND);
            }
        } else {
            sign = readTokens(normalized);
        }
        Interval interval = new Interval(
                Math.toIntExact(months * sign), Math.toIntExact(days * sign), Math.multiplyExact(micros, sign));
        if (interval.encodesInfinity()) {
            throw WharfException.createUnsupported("an infinite interval");
        }
        return interval;
    }

    /** Reads the date or time of an ISO 8601 duration. {@code units} are those of a format's groups and of {@code designators}. */
    private void readIsoPart(String part, List<Pattern> positionalFormats, String designators, Unit... units) {
        for (Pattern format : positionalFormats) {
            Matcher fields = format.matcher(part);
            if (fields.matches()) {
                for (int index = 0; index < fields.groupCount(); index++) {
                    addQuantity(fields.group(index + 1), units[index]);
                }
                return;
            }
        }
        Matcher quantity = ISO_QUANTITY.matcher(part);
        for (int index = 0; index < part.length(); index = quantity.end()) {
            if (!quantity.region(index, part.length()).lookingAt() || !designators.contains(quantity.group(2))) {
                throw createSyntaxError();
            }
            // A designator may repeat.
            seenUnits.clear();
            addQuantity(quantity.group(1), units[designators.indexOf(quantity.group(2))]);
        }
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
            if (token.group("ignoredUnit") != null) {
                defaultUnit = parseUnit(token.group("ignoredUnit"));
            }
            if (token.group("ago") != null) {
                sign = -1;
                defaultUnit = null;
            } else if (token.group("hour") != null) {
                if (seenUnits.contains(Unit.MILLISECOND) || seenUnits.contains(Unit.MICROSECOND)) {
                    throw createSyntaxError();
                }
                readTime(token);
                seenUnits.addAll(SUBSECOND_UNITS);
                defaultUnit = Unit.DAY;
            } else if (token.group("year") != null) {
                addQuantity(token.group("sign") + token.group("year"), Unit.YEAR);
                addBoundedField(token.group("sign"), token.group("month"), Unit.MONTH, 12);
                defaultUnit = Unit.MONTH;
            } else {
                Unit unit = token.group("unit") == null ? defaultUnit : parseUnit(token.group("unit"));
                if (unit == null) {
                    throw createSyntaxError();
                }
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
        // PostgreSQL reads the numbers of an ISO 8601 duration in double precision.
        BigDecimal quantity = text.startsWith("P")
                ? new BigDecimal(Double.parseDouble(number))
                : new BigDecimal(number.replaceAll("\\s", ""));
        long wholePart = quantity.toBigInteger().longValueExact();
        double fraction = quantity.subtract(BigDecimal.valueOf(wholePart)).doubleValue();
        if (unit == Unit.SECOND && fraction != 0) {
            reserveSubsecondUnits();
        }
        months = Math.addExact(months, Math.multiplyExact(wholePart, unit.months));
        if (unit.months > 1) {
            months += (long) Math.rint(fraction * unit.months);
            return;
        }
        double fractionalDays = fraction * (unit.months * DAYS_PER_MONTH + unit.days);
        days = Math.addExact(days + (long) fractionalDays, Math.multiplyExact(wholePart, unit.days));
        double fractionalMicros = fractionalDays % 1 * DateTimes.MICROS_PER_DAY + fraction * unit.micros;
        micros = Math.addExact(
                Math.addExact(micros, (long) fractionalMicros + (long) Math.rint(fractionalMicros % 1)),
                Math.multiplyExact(wholePart, unit.micros));
    }

    private void reserveSubsecondUnits() {
        for (Unit unit : SUBSECOND_UNITS) {
            if (!seenUnits.add(unit)) {
                throw createSyntaxError();
            }
        }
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
