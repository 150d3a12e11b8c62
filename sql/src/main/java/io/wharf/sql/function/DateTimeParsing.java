package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.TimeZones;
import io.wharf.data.ZoneReference;
import io.wharf.sql.function.ParsedDateTime.Field;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the input of {@code to_date} and {@code to_timestamp}. Separators need not match, and input may end early. */
final class DateTimeParsing {
    private static final int MAX_ABBREVIATION_LENGTH = 10;

    private final String text;
    private final List<DateTimePattern> elements;
    private final ZoneId sessionZone;
    private final ParsedDateTime fields;
    private int index;
    private int elementIndex;
    /** Whether FX is in effect: each literal character of the pattern consumes exactly one of the input. */
    private boolean isFixedFormat;
    /** The number of input characters that were skipped beyond those that the pattern has. */
    private int extraSkipCount;

    private DateTimeParsing(String text, String pattern, ZoneId sessionZone) {
        this.text = text;
        this.elements = DateTimePattern.parsePattern(pattern);
        this.sessionZone = sessionZone;
        this.fields = new ParsedDateTime(text, sessionZone);
    }

    static ParsedDateTime parseFields(String text, String pattern, ZoneId sessionZone) {
        return new DateTimeParsing(text, pattern, sessionZone).readElements();
    }

    private ParsedDateTime readElements() {
        for (; elementIndex < elements.size() && index < text.length(); elementIndex++) {
            DateTimePattern element = elements.get(elementIndex);
            if (element.keyword().equals("FX")) {
                isFixedFormat = true;
                continue;
            }
            if (!isFixedFormat && (elementIndex == 0 || !element.keyword().isEmpty())) {
                extraSkipCount += skipSpaces();
            }
            if (element.keyword().isEmpty()) {
                element.text().codePoints().forEach(symbol -> skipLiteral(symbol, element.quoted()));
                continue;
            }
            readField(element.keyword());
            if (isNumeric(element.keyword()) && !element.keyword().equals("TZM")) {
                element.ordinalSuffix().chars().forEach(_ -> skipCharacter());
            }
            if (!isFixedFormat) {
                extraSkipCount = skipSpaces();
            }
        }
        return fields;
    }

    private void readField(String keyword) {
        fields.selectCalendar(keyword);
        switch (keyword) {
            case "YYYY", "IYYY" -> fields.setYear(readNumber(4), 4);
            case "YYY", "YY", "Y", "IYY", "IY", "I" -> {
                int start = index;
                fields.setYear(readNumber(keyword.length()), keyword.length());
                if (index - start < 4) {
                    fields.completeYear();
                }
            }
            case "Y,YYY" -> {
                int thousands = readInteger(text.length());
                if (peekCharacter() != ',') {
                    throw createInvalidValue();
                }
                index++;
                skipSpaces();
                fields.setYear(Math.addExact(Math.multiplyExact(thousands, 1000), readInteger(index + 3)), 4);
            }
            case "CC" -> fields.setField(Field.CENTURY, readNumber(2));
            case "Q" -> readNumber(1);
            case "MM" -> fields.setField(Field.MONTH, readNumber(2));
            case "MONTH", "MON" ->
                fields.setField(Field.MONTH, readName(listNames(Month.values(), keyword.equals("MON"))) + 1);
            case "RM" -> fields.setField(Field.MONTH, readName(DateTimeFormatting.ROMAN_MONTHS) + 1);
            case "WW", "IW" -> fields.setField(Field.WEEK_OF_YEAR, readNumber(2));
            case "W" -> fields.setField(Field.WEEK_OF_MONTH, readNumber(1));
            case "DD" -> fields.setField(Field.DAY, readNumber(2));
            case "DDD", "IDDD" -> fields.setField(Field.DAY_OF_YEAR, readNumber(3));
            case "D" -> fields.setField(Field.DAY_OF_WEEK, readNumber(1));
            case "ID" -> fields.setField(Field.DAY_OF_WEEK, readNumber(1), day -> day < 7 ? day + 1 : 1);
            case "DAY", "DY" ->
                fields.setField(
                        Field.DAY_OF_WEEK,
                        (readName(listNames(DayOfWeek.values(), keyword.equals("DY"))) + 1) % 7,
                        day -> day + 1);
            case "J" -> fields.setField(Field.JULIAN_DAY, readNumber(1));
            case "AD", "BC" -> fields.setField(Field.ERA, readName(List.of("AD", "BC")));
            case "A.D.", "B.C." -> fields.setField(Field.ERA, readName(List.of("A.D.", "B.C.")));
            default -> readTimeField(keyword);
        }
    }

    private void readTimeField(String keyword) {
        switch (keyword) {
            case "HH24" -> fields.setField(Field.HOUR, readNumber(2));
            case "HH", "HH12" -> {
                fields.setField(Field.HOUR, readNumber(2));
                fields.useTwelveHourClock();
            }
            case "AM", "PM", "A.M.", "P.M." -> {
                fields.setField(
                        Field.MERIDIEM,
                        readName(keyword.length() == 2 ? List.of("AM", "PM") : List.of("A.M.", "P.M.")));
                fields.useTwelveHourClock();
            }
            case "MI" -> fields.setField(Field.MINUTE, readNumber(2));
            case "SS" -> fields.setField(Field.SECOND, readNumber(2));
            case "SSSS", "SSSSS" -> fields.setField(Field.SECOND_OF_DAY, readNumber(keyword.length()));
            case "MS" -> readFraction(Field.MILLISECOND, 3, 3);
            case "US" -> readFraction(Field.MICROSECOND, 6, 6);
            case "TZM" -> fields.setOffsetMinute(readNumber(2));
            case "TZ", "OF", "TZH" -> {
                if (!keyword.equals("TZ") || !readAbbreviation()) {
                    readOffset(!keyword.equals("TZH"));
                }
            }
            default -> {
                int precision = Integer.parseInt(keyword.substring("FF".length()));
                fields.setPrecision(precision);
                readFraction(Field.MICROSECOND, precision, 6);
            }
        }
    }

    private char peekCharacter() {
        return index < text.length() ? text.charAt(index) : '\0';
    }

    private int skipSpaces() {
        int start = index;
        while (Character.isWhitespace(peekCharacter())) {
            index++;
        }
        return index - start;
    }

    private static boolean isSeparator(int symbol) {
        return symbol < 0x7F
                && (Character.isWhitespace(symbol) || (symbol > ' ' && !Character.isLetterOrDigit(symbol)));
    }

    private static boolean isDigit(char symbol) {
        return symbol >= '0' && symbol <= '9';
    }

    /** An unquoted separator skips a separator. Another {@code symbol} skips any character, or stands for a skipped space. */
    private void skipLiteral(int symbol, boolean quoted) {
        if (index == text.length()) {
            return;
        }
        if (!isFixedFormat && !quoted && isSeparator(symbol)) {
            if (isSeparator(peekCharacter())) {
                index++;
            } else {
                extraSkipCount--;
            }
        } else if (!isFixedFormat && extraSkipCount > 0) {
            extraSkipCount--;
        } else {
            skipCharacter();
        }
    }

    private void skipCharacter() {
        if (index < text.length()) {
            index = text.offsetByCodePoints(index, 1);
        }
    }

    /** Reads exactly {@code width} characters if the pattern continues with digits, and otherwise all digits. */
    private int readNumber(int width) {
        int start = index;
        skipSpaces();
        if (!hasFixedWidth()) {
            return readInteger(text.length());
        }
        boolean isTruncated = index + width > text.length();
        int value = readInteger(index + width);
        if (isTruncated || index - start < width) {
            throw new WharfException(
                            SqlState.INVALID_DATETIME_FORMAT,
                            "field \"%s\" requires %d characters, but the input has \"%s\""
                                    .formatted(elements.get(elementIndex).text(), width, text.substring(start, index)))
                    .withHint("Use the prefix FM for a field of variable width.");
        }
        return value;
    }

    private boolean hasFixedWidth() {
        DateTimePattern element = elements.get(elementIndex);
        if (!element.padded() || !element.ordinalSuffix().isEmpty() || elementIndex + 1 == elements.size()) {
            return false;
        }
        DateTimePattern next = elements.get(elementIndex + 1);
        return next.keyword().isEmpty() ? isDigit(next.text().charAt(0)) : isNumeric(next.keyword());
    }

    private static boolean isNumeric(String keyword) {
        return switch (keyword) {
            case "AD",
                    "BC",
                    "A.D.",
                    "B.C.",
                    "AM",
                    "PM",
                    "A.M.",
                    "P.M.",
                    "DAY",
                    "DY",
                    "MONTH",
                    "MON",
                    "RM",
                    "FX",
                    "OF",
                    "TZ",
                    "TZH" -> false;
            default -> true;
        };
    }

    private int readInteger(int endIndex) {
        int start = index;
        if (peekCharacter() == '+' || peekCharacter() == '-') {
            index++;
        }
        int digitStart = index;
        while (index < endIndex && isDigit(peekCharacter())) {
            index++;
        }
        if (index == digitStart) {
            throw createInvalidValue();
        }
        try {
            return Integer.parseInt(text, start, index, 10);
        } catch (NumberFormatException _) {
            throw fields.createOverflowError();
        }
    }

    /** Sets {@code field} to a decimal fraction in units of 10 to the power of minus {@code scale}. */
    private void readFraction(Field field, int width, int scale) {
        int start = index;
        fields.setField(
                field, readNumber(width), digits -> digits * Math.powExact(10, Math.max(0, scale - (index - start))));
    }

    private static List<String> listNames(Enum<?>[] constants, boolean abbreviated) {
        return Stream.of(constants)
                .map(constant -> abbreviated ? constant.name().substring(0, 3) : constant.name())
                .toList();
    }

    /** Returns the index of the longest of {@code names} that the input continues with. */
    private int readName(List<String> names) {
        String match = "";
        for (String name : names) {
            if (name.length() > match.length() && text.regionMatches(true, index, name, 0, name.length())) {
                match = name;
            }
        }
        if (match.isEmpty()) {
            throw createInvalidValue();
        }
        index += match.length();
        return names.indexOf(match);
    }

    private boolean readAbbreviation() {
        for (int end = Math.min(text.length(), index + MAX_ABBREVIATION_LENGTH); end > index; end--) {
            Optional<ZoneReference> zone = TimeZones.findAbbreviation(text.substring(index, end), sessionZone);
            if (zone.isPresent()) {
                fields.setZone(zone.get());
                index = end;
                return true;
            }
        }
        return false;
    }

    private void readOffset(boolean acceptsMinutes) {
        char sign = peekCharacter();
        if (sign == '+' || sign == '-' || sign == ' ') {
            index++;
        } else if (extraSkipCount > 0) {
            // A separator of the pattern may have consumed the sign.
            sign = text.charAt(index - 1);
        }
        fields.setOffsetSign(sign == '-' ? '-' : '+');
        fields.setField(Field.OFFSET_HOUR, readNumber(2));
        if (acceptsMinutes && peekCharacter() == ':') {
            index++;
            fields.setOffsetMinute(readNumber(2));
        }
    }

    private WharfException createInvalidValue() {
        return new WharfException(
                SqlState.INVALID_DATETIME_FORMAT,
                "invalid value \"" + text.substring(index) + "\" for \""
                        + elements.get(elementIndex).text() + "\"");
    }
}
