package io.wharf.data.format;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import io.wharf.data.TypeKind;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses intervals in PostgreSQL's, SQL's and ISO 8601's spellings, and writes them in the style "postgres". */
final class IntervalText {
    private enum Unit {
        MICROSECOND(0, 0, 1, "us usec usecs usecond useconds microsecon"),
        MILLISECOND(0, 0, 1000, "ms msec msecs msecond mseconds millisecon"),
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

    private static final int MAX_ISO_LENGTH = 256;
    private static final int DAYS_PER_MONTH = 30;
    /** A fractional second also specifies these. */
    private static final List<Unit> SUBSECOND_UNITS = List.of(Unit.MILLISECOND, Unit.MICROSECOND);

    /** PostgreSQL compares only this many characters of a unit's name. */
    private static final int SIGNIFICANT_UNIT_LENGTH = 10;

    private static final Pattern NUMBER = Pattern.compile("[+-]?\\d+\\.?\\d*|\\.\\d+");
    private static final Pattern YEAR_AND_MONTH = Pattern.compile("([+-]?)(\\d+)-(\\d*)");
    private static final String ISO_NUMBER = "-?(?:\\d+\\.?\\d*|\\.\\d+)(?:[eE][+-]?\\d{1,3})?";
    private static final Pattern ISO_QUANTITY = Pattern.compile("(" + ISO_NUMBER + ")([A-Z])");
    private static final Pattern ISO_BASIC_DATE = Pattern.compile("-?(\\d{4})(\\d\\d)(\\d\\d(?:\\.\\d*)?)");
    private static final Pattern ISO_BASIC_TIME = Pattern.compile("-?(\\d\\d)(\\d\\d)(\\d\\d)(?:(\\.\\d+)|\\.)?");
    private static final Pattern ISO_EXTENDED_DATE =
            Pattern.compile("(?!-?\\d{8}[.eE])(#)(?:-(#)(?:-(#))?)?".replace("#", ISO_NUMBER));
    private static final Pattern ISO_EXTENDED_TIME =
            Pattern.compile("(?!-?\\d{6}[.eE])(#)(?::(#)(?::(#))?)?".replace("#", ISO_NUMBER));

    private final String text;
    private final Set<Unit> seenUnits = EnumSet.noneOf(Unit.class);
    private int years;
    private int months;
    private int days;
    private long micros;

    private IntervalText(String text) {
        this.text = text;
    }

    static Interval parseInterval(String text) {
        IntervalText parser = new IntervalText(text);
        try {
            return parser.parseText();
        } catch (ArithmeticException | DateTimeException | NumberFormatException exception) {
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
        int sign = 1;
        if (text.startsWith("P") && text.length() > 1 && text.length() <= MAX_ISO_LENGTH) {
            String[] parts = text.substring(1).split("T", 2);
            readIsoPart(
                    parts[0], ISO_BASIC_DATE, ISO_EXTENDED_DATE, "YMDW", Unit.YEAR, Unit.MONTH, Unit.DAY, Unit.WEEK);
            if (parts.length > 1) {
                readIsoPart(
                        parts[1],
                        ISO_BASIC_TIME,
                        ISO_EXTENDED_TIME,
                        "HMS",
                        Unit.HOUR,
                        Unit.MINUTE,
                        Unit.SECOND,
                        Unit.MICROSECOND);
            }
        } else {
            sign = readTokens();
        }
        Interval interval = new Interval(
                Math.toIntExact((12L * years + months) * sign),
                Math.multiplyExact(days, sign),
                Math.multiplyExact(micros, sign));
        if (interval.encodesInfinity()) {
            throw WharfException.createUnsupported("an infinite interval");
        }
        return interval;
    }

    /** Reads the date or time of an ISO 8601 duration. {@code units} are those of a format's groups and of {@code designators}. */
    private void readIsoPart(
            String part, Pattern basicFormat, Pattern extendedFormat, String designators, Unit... units) {
        for (Pattern format : List.of(basicFormat, extendedFormat)) {
            Matcher fields = format.matcher(part);
            if (fields.matches()) {
                // The basic format has one sign for all fields.
                String sign = format.equals(basicFormat) && part.startsWith("-") ? "-" : "";
                for (int index = 0; index < fields.groupCount() && fields.group(index + 1) != null; index++) {
                    addQuantity(sign + fields.group(index + 1), units[index]);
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
    private int readTokens() {
        List<DateTimeToken> tokens = DateTimeToken.splitTokens(text, TypeKind.INTERVAL);
        boolean isNegated = !tokens.isEmpty() && tokens.getLast().text().equals("ago");
        // A number without a unit is seconds at the end, and days before a time.
        Unit unit = isNegated ? null : Unit.SECOND;
        boolean expectsQuantity = false;
        for (DateTimeToken token :
                tokens.subList(0, tokens.size() - (isNegated ? 1 : 0)).reversed()) {
            boolean isWord = token.kind() == DateTimeToken.Kind.WORD;
            if (isWord && expectsQuantity) {
                throw createSyntaxError();
            }
            unit = isWord ? parseUnit(token.text()) : readQuantity(token.text(), unit);
            expectsQuantity = isWord;
        }
        if (seenUnits.isEmpty() || expectsQuantity) {
            throw createSyntaxError();
        }
        return isNegated ? -1 : 1;
    }

    /** Returns the unit of a number that directly precedes {@code quantity}. */
    private Unit readQuantity(String quantity, @Nullable Unit unit) {
        if (quantity.contains(":")) {
            readTime(quantity);
            return Unit.DAY;
        }
        Matcher fields = YEAR_AND_MONTH.matcher(quantity);
        if (fields.matches()) {
            int month = Integer.parseInt("0" + fields.group(3));
            if (month >= 12) {
                throw createOverflowError();
            }
            addQuantity(fields.group(1) + (12L * Integer.parseInt(fields.group(2)) + month), Unit.MONTH);
            return Unit.MONTH;
        }
        if (unit == null || !NUMBER.matcher(quantity).matches()) {
            throw createSyntaxError();
        }
        addQuantity(quantity, unit);
        return unit == Unit.HOUR ? Unit.DAY : unit;
    }

    private void readTime(String time) {
        long magnitude =
                DateTimeToken.parseTime(CharMatcher.anyOf("+-").trimLeadingFrom(time), text, TypeKind.INTERVAL);
        reserveUnits(EnumSet.range(Unit.MICROSECOND, Unit.HOUR));
        if (micros != 0) {
            // PostgreSQL discards the fraction.
            throw WharfException.createUnsupported(
                            "a time before a fractional number of days in interval \"" + text + "\"")
                    .withHint("Write the time last.");
        }
        micros = time.startsWith("-") ? -magnitude : magnitude;
    }

    /** A fraction of a year rounds to months; a fraction of a smaller unit carries down to days and microseconds. */
    private void addQuantity(String number, Unit unit) {
        reserveUnits(List.of(unit));
        // PostgreSQL reads the numbers of an ISO 8601 duration in double precision.
        BigDecimal quantity =
                text.startsWith("P") ? new BigDecimal(Double.parseDouble(number)) : new BigDecimal(number);
        long wholePart = quantity.toBigInteger().longValueExact();
        double fraction = quantity.subtract(BigDecimal.valueOf(wholePart)).doubleValue();
        if (unit == Unit.SECOND && fraction != 0) {
            reserveUnits(SUBSECOND_UNITS);
        }
        if (unit.months > 1) {
            years = Math.addExact(years, Math.toIntExact(Math.multiplyExact(wholePart, unit.months / 12)));
            months = Math.addExact(months, (int) Math.rint(fraction * unit.months));
            return;
        }
        months = Math.addExact(months, Math.toIntExact(wholePart * unit.months));
        double fractionalDays = fraction * (unit.months * DAYS_PER_MONTH + unit.days);
        days = Math.addExact(days, Math.toIntExact(Math.multiplyExact(wholePart, unit.days)));
        days = Math.addExact(days, (int) fractionalDays);
        double fractionalMicros = fractionalDays % 1 * DateTimes.MICROS_PER_DAY + fraction * unit.micros;
        micros = Math.addExact(
                Math.addExact(micros, (long) fractionalMicros + (long) Math.rint(fractionalMicros % 1)),
                Math.multiplyExact(wholePart, unit.micros));
    }

    private void reserveUnits(Iterable<Unit> units) {
        for (Unit unit : units) {
            if (!seenUnits.add(unit)) {
                throw createSyntaxError();
            }
        }
    }

    private Unit parseUnit(String word) {
        if (word.endsWith("infinity")) {
            throw WharfException.createUnsupported("an infinite interval");
        }
        String spelling = " " + Ascii.truncate(word, SIGNIFICANT_UNIT_LENGTH, "") + " ";
        return Arrays.stream(Unit.values())
                .filter(unit -> unit.spellings.contains(spelling))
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
