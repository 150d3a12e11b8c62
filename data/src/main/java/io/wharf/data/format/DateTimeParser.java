package io.wharf.data.format;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.DateTimes;
import io.wharf.data.TimeZones;
import io.wharf.data.TypeKind;
import io.wharf.data.ZoneReference;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses one date, time or timestamp in PostgreSQL's spellings, with the field order MDY. */
final class DateTimeParser {
    /** A word that determines the meaning of the next number. */
    private enum Prefix {
        TIME,
        JULIAN_DAY
    }

    private static final Pattern DELIMITED_DATE =
            Pattern.compile("(?:\\d++|[a-z]++)(?:[\\W_]++(?:\\d++|[a-z]++))*[\\W_]?");
    private static final Splitter DATE_SPLITTER =
            Splitter.on(CharMatcher.anyOf("-+/.:_")).omitEmptyStrings();
    private static final Pattern COMPACT_TIME = Pattern.compile("(\\d\\d)(\\d\\d)((?:\\d\\d)?(?:\\.\\d*)?)");
    private static final Pattern NUMBER_WITH_OFFSET = Pattern.compile("(\\d+)(-.*)");

    private final String text;
    private final TypeKind kind;
    private final ZoneId timeZone;
    private final List<DateTimeToken> tokens;
    private final DateFields date = new DateFields();

    /** The hour as written. A leap second or a rounded fraction can carry {@code timeMicros} into the next hour. */
    private int hour;

    private boolean hasMonthWord;
    private boolean hasZoneAbbreviation;
    private boolean hasPosixZone;
    private boolean hasIrregularCompactDate;
    private @Nullable Prefix prefix;
    private @Nullable Long timeMicros;
    private @Nullable Long specialValue;
    private @Nullable String meridiem;
    private @Nullable ZoneReference zone;
    private @Nullable String era;
    private @Nullable String weekday;

    private DateTimeParser(String text, TypeKind kind, ZoneId timeZone) {
        this.timeZone = timeZone;
        this.text = text;
        this.kind = kind;
        this.tokens = DateTimeToken.splitTokens(text, kind);
    }

    /** Returns the value of type {@code kind}. {@code timeZone} applies to a timestamptz that names no zone. */
    static long parseValue(String text, TypeKind kind, ZoneId timeZone) {
        return parseText(text, kind, timeZone, parser -> parser.computeValue(kind));
    }

    static DateTimeInput parseInput(String text, TypeKind kind, ZoneId timeZone, BooleanSupplier isDayFirst) {
        return parseText(text, kind, timeZone, parser -> {
            if (parser.date.startsWithMonthNumber() && isDayFirst.getAsBoolean()) {
                parser.date.swapDayAndMonth();
            }
            TypeKind exactKind = parser.findExactKind();
            return new DateTimeInput(
                    exactKind, parser.computeValue(exactKind), parser.hasPosixZone, parser.hasIrregularCompactDate);
        });
    }

    private TypeKind findExactKind() {
        if (specialValue != null || (kind == TypeKind.DATE && computeTime() == 0)) {
            return kind;
        }
        return zone == null ? TypeKind.TIMESTAMP : TypeKind.TIMESTAMPTZ;
    }

    private static <T> T parseText(
            String text, TypeKind kind, ZoneId timeZone, Function<DateTimeParser, T> computeResult) {
        DateTimeParser parser = new DateTimeParser(text, kind, timeZone);
        try {
            parser.readTokens();
            return computeResult.apply(parser);
        } catch (NumberFormatException | ArithmeticException | DateTimeException exception) {
            throw parser.createOverflowError();
        }
    }

    private void readTokens() {
        for (int index = 0; index < tokens.size(); index++) {
            DateTimeToken token = tokens.get(index);
            switch (token.kind()) {
                case TIME -> {
                    checkSyntax(consumePrefix() != Prefix.JULIAN_DAY);
                    readTime(token.text());
                }
                case COMPOUND -> readCompound(token.text(), index);
                case NUMBER -> readNumber(token.text(), index);
                case SIGNED -> readOffset(token.text());
                case WORD -> readWord(token);
            }
        }
        checkSyntax(prefix == null);
    }

    private @Nullable Prefix consumePrefix() {
        Prefix consumed = prefix;
        prefix = null;
        return consumed;
    }

    /** The input of type time may start with a date if it ends with a zone name. */
    private boolean isDateBeforeZoneName(int tokenIndex) {
        return tokenIndex == 0 && tokens.size() > 1 && tokens.getLast().kind() == DateTimeToken.Kind.COMPOUND;
    }

    private boolean isDateBeforeTime(int tokenIndex) {
        return tokenIndex == 0 && tokens.size() > 1 && tokens.get(1).kind() == DateTimeToken.Kind.TIME;
    }

    private void readCompound(String compound, int tokenIndex) {
        Prefix numberPrefix = kind == TypeKind.TIME ? null : consumePrefix();
        boolean isDate = kind == TypeKind.TIME
                ? isDateBeforeTime(tokenIndex) || isDateBeforeZoneName(tokenIndex)
                : numberPrefix == null && !date.hasDay();
        if (isDate) {
            readDelimitedDate(compound);
        } else if (numberPrefix == null && !Character.isDigit(compound.charAt(0))) {
            zone = assignOnce(zone, new ZoneReference(TimeZones.parseZone(compound)));
            hasPosixZone = TimeZones.findCanonicalName(compound).isEmpty();
        } else {
            Matcher parts = NUMBER_WITH_OFFSET.matcher(compound);
            checkSyntax(parts.matches());
            checkSyntax(timeMicros == null);
            readOffset(parts.group(2));
            if (numberPrefix == Prefix.JULIAN_DAY) {
                readJulianDay(parts.group(1) + ".0");
            } else {
                readCompactNumber(parts.group(1));
            }
        }
    }

    private void readDelimitedDate(String compound) {
        checkSyntax(DELIMITED_DATE.matcher(compound).matches());
        List<String> fields = DATE_SPLITTER.splitToList(compound);
        boolean hasMonthName = false;
        for (String field : fields) {
            if (!Character.isDigit(field.charAt(0))) {
                int month = DateTimeToken.findMonth(field);
                checkSyntax(month != 0 && date.addMonthName(month, false));
                hasMonthName = true;
            }
        }
        for (String field : fields) {
            if (Character.isDigit(field.charAt(0))) {
                checkSyntax(date.addNumber(field, hasMonthName));
            }
        }
        // Only a zone name or an offset may precede a delimited date.
        checkSyntax(date.isComplete()
                && timeMicros == null
                && meridiem == null
                && era == null
                && weekday == null
                && !hasZoneAbbreviation);
    }

    private void readNumber(String number, int tokenIndex) {
        Prefix numberPrefix = consumePrefix();
        boolean hasFraction = number.contains(".");
        if (numberPrefix == Prefix.JULIAN_DAY) {
            readJulianDay(number);
        } else if (hasFraction && (kind == TypeKind.TIME ? isDateBeforeZoneName(tokenIndex) : date.isEmpty())) {
            readDelimitedDate(number);
        } else if (hasFraction
                || kind == TypeKind.TIME
                || date.isComplete()
                || (number.length() >= 6 && (date.isEmpty() || timeMicros == null))) {
            readCompactNumber(number);
        } else {
            checkSyntax(date.addNumber(number, hasMonthWord));
        }
    }

    /** Reads a date or a time without separators. */
    private void readCompactNumber(String number) {
        if (kind != TypeKind.TIME && !date.isComplete() && number.length() >= 6 && !number.contains(".")) {
            checkSyntax(date.addCompactDate(number));
            hasIrregularCompactDate = number.length() != 6 && number.length() != 8;
        } else {
            Matcher fields = COMPACT_TIME.matcher(number);
            checkSyntax(timeMicros == null && fields.matches());
            readTime(fields.replaceFirst("$1:$2:$3"));
        }
    }

    private void readJulianDay(String number) {
        int pointIndex = number.indexOf('.');
        checkSyntax(date.addJulianDay(pointIndex < 0 ? number : "0" + number.substring(0, pointIndex)));
        if (pointIndex >= 0) {
            double fraction = Double.parseDouble("0" + number.substring(pointIndex));
            setTime((long) (fraction * DateTimes.MICROS_PER_DAY));
        }
    }

    private void readTime(String time) {
        setTime(checkTimeOfDay(DateTimeToken.parseTime(time, text, kind)));
        hour = Math.min(hour, Integer.parseInt(time, 0, time.indexOf(':'), 10));
    }

    private void setTime(long micros) {
        timeMicros = assignOnce(timeMicros, micros);
        hour = (int) (micros / DateTimes.MICROS_PER_HOUR);
    }

    private void readOffset(String offset) {
        zone = assignOnce(
                zone, new ZoneReference(TimeZones.findIsoOffset(offset).orElseThrow(this::createSyntaxError)));
    }

    private void readWord(DateTimeToken token) {
        String word = token.text();
        long infinity = kind == TypeKind.DATE ? DateTimes.INFINITE_DATE : DateTimes.INFINITE_TIMESTAMP;
        switch (word) {
            case "now", "today", "tomorrow", "yesterday" ->
                throw WharfException.createUnsupported("the date/time input \"" + word + "\"")
                        .withHint("Use now() or current_date.");
            case "dst" -> throw WharfException.createUnsupported("the time zone modifier DST");
            case "epoch" -> setSpecialValue(0);
            case "infinity", "+infinity" -> setSpecialValue(infinity);
            case "-infinity" -> setSpecialValue(-infinity);
            case "allballs" -> setUtcMidnight();
            case "am", "pm" -> meridiem = assignOnce(meridiem, word);
            case "ad", "bc" -> era = assignOnce(era, word);
            case "j", "jd", "julian" -> prefix = assignOnce(prefix, Prefix.JULIAN_DAY);
            case "t" -> {
                checkSyntax(kind == TypeKind.TIME || date.isComplete());
                prefix = assignOnce(prefix, Prefix.TIME);
            }
            case "at", "on" -> {}
            default -> readName(token);
        }
    }

    private void readName(DateTimeToken token) {
        int month = DateTimeToken.findMonth(token.text());
        if (month != 0) {
            checkSyntax(kind != TypeKind.TIME && date.addMonthName(month, !hasMonthWord));
            hasMonthWord = true;
        } else if (token.isWeekday()) {
            checkSyntax(kind != TypeKind.TIME);
            weekday = assignOnce(weekday, token.text());
        } else {
            zone = assignOnce(
                    zone, TimeZones.findReference(token.text(), timeZone).orElseThrow(this::createSyntaxError));
            hasZoneAbbreviation = TimeZones.findCanonicalName(token.text()).isEmpty();
        }
    }

    /** A special value excludes a date, a time and a zone. */
    private void setSpecialValue(long value) {
        checkSyntax(kind != TypeKind.TIME && date.addJulianDay("0"));
        setUtcMidnight();
        specialValue = value;
    }

    private void setUtcMidnight() {
        setTime(0);
        zone = assignOnce(zone, new ZoneReference(ZoneOffset.UTC));
    }

    private long computeValue(TypeKind resultKind) {
        if (specialValue != null) {
            return specialValue;
        }
        boolean isBeforeCommonEra = "bc".equals(era);
        date.checkRanges(isBeforeCommonEra);
        long epochDay = date.isComplete() ? date.computeEpochDay(isBeforeCommonEra) : 0;
        long time = computeTime();
        if (resultKind == TypeKind.TIME) {
            checkSyntax(timeMicros != null);
            if (date.isEmpty()
                    && zone != null
                    && zone.offsetHistory() == null
                    && !zone.zone().getRules().isFixedOffset()) {
                throw createSyntaxError().withHint("A time zone whose offset varies needs a date.");
            }
            return time;
        }
        checkSyntax(date.isComplete());
        DateTimes.checkDate(epochDay);
        if (resultKind == TypeKind.DATE) {
            return epochDay;
        }
        long timestamp = DateTimes.convertDateToTimestamp(epochDay) + time;
        return resultKind == TypeKind.TIMESTAMP
                ? DateTimes.checkTimestamp(timestamp)
                : (zone == null ? new ZoneReference(timeZone) : zone).convertLocalToUtc(timestamp);
    }

    private long computeTime() {
        long time = timeMicros == null ? 0 : timeMicros;
        if (meridiem == null) {
            return time;
        }
        if (hour > 12) {
            throw createOverflowError();
        }
        return checkTimeOfDay(
                time + (hour % 12 - hour + (meridiem.equals("pm") ? 12L : 0L)) * DateTimes.MICROS_PER_HOUR);
    }

    private long checkTimeOfDay(long micros) {
        if (micros > DateTimes.MICROS_PER_DAY) {
            throw createOverflowError();
        }
        return micros;
    }

    private <T> T assignOnce(@Nullable T currentValue, T newValue) {
        checkSyntax(currentValue == null);
        return newValue;
    }

    private void checkSyntax(boolean isValid) {
        if (!isValid) {
            throw createSyntaxError();
        }
    }

    private WharfException createSyntaxError() {
        return TextFormat.createSyntaxError(kind, text);
    }

    private WharfException createOverflowError() {
        return new WharfException(
                SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    }
}
