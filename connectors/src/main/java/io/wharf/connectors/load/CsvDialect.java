package io.wharf.connectors.load;

import io.wharf.common.SqlState;
import io.wharf.common.UsageException;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.DateTimeInput;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.command.BucketOptions;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The properties of the text in a file that cannot be told from its content. A null component was not stated. */
public record CsvDialect(
        Charset encoding,
        @Nullable DateOrder dateOrder,
        @Nullable DecimalMark decimalMark) {
    public enum DateOrder {
        DMY,
        MDY
    }

    public enum DecimalMark {
        POINT,
        COMMA
    }

    private static final char MINUS_SIGN = '−';
    private static final Pattern ZERO_FRACTION = Pattern.compile("\\.0+$");
    private static final Pattern SIX_DIGIT_DATE = Pattern.compile("\\W*\\d{6}(?![\\d-])");
    /** A number with separators, other than the seconds of a time. */
    private static final Pattern INTERVAL_QUANTITY =
            Pattern.compile("(?<![\\d:.,])(?:\\d++|(?<!\\p{L})(?=,))(?:[.,]\\d++)++");

    /** COPY ignores most punctuation in an interval, and reads the 1 of {@code 1 000 hours} as days. */
    private static final Pattern AMBIGUOUS_INTERVAL =
            Pattern.compile("[\\p{Punct}&&[^-+.:,@=\"]]|(?<![\\d:.]|\\d-)\\d[\\d.]*+[\\s,]++[\\d.]++\\s*+\\p{L}");

    /** COPY applies the sign of {@code -1h30m} only to the hour, and reads {@code 2-3 days} and {@code 1-02:03:04} as years and months. */
    private static final Pattern AMBIGUOUS_MINUS = Pattern.compile(
            "^-\\s*+[\\d.]++\\s*+\\p{L}++(?:[\\s,]*+[0.]++\\s*+\\p{L}++)*+[\\s,]*+[\\d.]++(?!:)|\\d-[\\d.]++(?::|\\s*+(?!T\\d)\\p{L})");

    /** .NET and PowerShell separate the days of a duration from its time with a point. */
    private static final Pattern DAYS_AND_TIME = Pattern.compile("^(-?)(\\d++)\\.(?=\\d\\d?:\\d)");

    /** The parts of a time whose letters and signs mean no offset: a date, {@code T}, AM, PM, and the forms of UTC. */
    private static final Pattern NEUTRAL_TIME_PARTS =
            Pattern.compile("(?i)^\\d++-\\w++-\\d++|t(?=\\d)|(?<![a-z/])(?:[ap]m|z|utc|gmt)\\b|[+-]\\s*+[0:]++(?!\\d)");

    private static final Pattern TIME_WITH_ZONE = Pattern.compile("(?s)(?=.*\\d).*[\\p{L}+-]");

    private static final Pattern SECONDS_COMMA = Pattern.compile("(?<=\\d:\\d\\d?),(?=\\d)");
    /** In a file, {@code GMT+2} is east of UTC. COPY would read it as a POSIX zone, which is west. */
    private static final Pattern OFFSET_PREFIX = Pattern.compile("(?i)(?<![a-z/])(GMT|UTC)(?=[+-]\\d)");

    private static final Pattern ABBREVIATION_PERIOD = Pattern.compile("\\.(?<=[A-Za-z]{3}\\.)(?![A-Za-z\\d])");
    /** A weekday or time before a delimited date, which COPY accepts only after it. */
    private static final Pattern PREFIXED_DATE = Pattern.compile(
            "^((?:[a-z]++,? )?(?:\\d++:[\\d:.]++(?: ?[ap]m)?,? )?)(?<= )(\\d++[./-]\\w++[./-]\\d++)(.*)",
            Pattern.CASE_INSENSITIVE);

    private static final Pattern POINT_NUMBER =
            Pattern.compile("[+-]?([1-9]\\d{0,2}([,\\h'’]\\d{3})++|\\d*)(\\.\\d*)?([eE][+-]?\\d+)?");
    private static final Pattern COMMA_NUMBER =
            Pattern.compile("[+-]?([1-9]\\d{0,2}([.\\h'’]\\d{3})++|\\d*)(,\\d*)?([eE][+-]?\\d+)?");

    private static final Pattern RANGE =
            Pattern.compile("([\\[(])#,#([\\])])".replace("#", "((?:\"[^\"]*+\"|[^\",\\])])*+)"));

    static CsvDialect createDialect(BucketOptions options) {
        return new CsvDialect(
                Charset.forName(options.encoding()),
                options.dateOrder() == null ? null : DateOrder.valueOf(options.dateOrder()),
                options.decimalMark() == null ? null : DecimalMark.valueOf(options.decimalMark()));
    }

    /** Returns {@code field} in PostgreSQL's spelling, or throws if its meaning depends on an option that is missing. */
    @Nullable
    String convertField(String field, SqlType type, ZoneId timeZone) {
        TypeFamily family = TypeFamily.classifyKind(type.kind());
        if (family == TypeFamily.TEXT || family == TypeFamily.BINARY) {
            return field;
        }
        String value = field.strip();
        if (value.isEmpty()) {
            return null;
        }
        SqlType elementType = type.elementType();
        if (elementType != null) {
            boolean keepsNumbers = decimalMark == null
                    && TypeFamily.classifyKind(elementType.kind()).isNumber();
            return keepsNumbers ? value : convertArray(value, elementType, timeZone);
        }
        if (family == TypeFamily.DATE_TIME) {
            return convertDate(value, type.kind(), timeZone);
        }
        TypeKind boundKind = type.kind().findBoundKind();
        if (boundKind != null && TypeFamily.classifyKind(boundKind) == TypeFamily.DATE_TIME) {
            return convertRange(value, SqlType.of(boundKind), timeZone);
        }
        if (!family.isNumber()) {
            if (type.kind() == TypeKind.TIME
                    && TIME_WITH_ZONE
                            .matcher(NEUTRAL_TIME_PARTS.matcher(value).replaceAll(" "))
                            .lookingAt()) {
                throw new UsageException(
                        "a time column cannot store the offset of \"" + value + "\"; remove it, or use a text column");
            }
            return type.kind() == TypeKind.INTERVAL
                    ? convertInterval(DAYS_AND_TIME.matcher(value).replaceFirst("$1$2 days $1"))
                    : value;
        }
        String number = convertNumber(value.replace(MINUS_SIGN, '-'));
        return family == TypeFamily.INTEGER && number.contains(".")
                ? ZERO_FRACTION.matcher(number).replaceFirst("")
                : number;
    }

    /** As {@link #convertField}, for text that does not stand for NULL if it is blank. */
    String convertText(String text, SqlType type, ZoneId timeZone) {
        return Objects.requireNonNullElse(convertField(text, type, timeZone), text);
    }

    static UsageException createDecimalMarkError(String value) {
        return new UsageException(
                "the decimal mark of \"" + value + "\" is unknown; add --decimal-mark point or --decimal-mark comma");
    }

    UsageException createEncodingError(CharacterCodingException cause) {
        return new UsageException(
                "the file is not valid " + encoding
                        + "; add --encoding, such as --encoding windows-1252 or --encoding utf-16",
                cause);
    }

    private String convertRange(String value, SqlType boundType, ZoneId timeZone) {
        if (value.equalsIgnoreCase("empty")) {
            return value;
        }
        Matcher range = RANGE.matcher(value);
        if (!range.matches()) {
            throw new WharfException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "malformed range literal: \"" + value + "\"");
        }
        UnaryOperator<String> convertBound =
                text -> text.isEmpty() ? text : '"' + convertText(text.replace("\"", ""), boundType, timeZone) + '"';
        return range.group(1) + convertBound.apply(range.group(2)) + "," + convertBound.apply(range.group(3))
                + range.group(4);
    }

    private String convertArray(String value, SqlType elementType, ZoneId timeZone) {
        SqlType textArray = SqlType.createArray(SqlType.TEXT);
        List<@Nullable String> elements = new ArrayList<>();
        for (Object element : (List<?>) TextFormat.parseValue(value, textArray, timeZone)) {
            elements.add(element instanceof String text ? convertText(text, elementType, timeZone) : null);
        }
        return TextFormat.formatValue(elements, textArray, timeZone);
    }

    private String convertInterval(String value) {
        String converted = INTERVAL_QUANTITY.matcher(value).replaceAll(quantity -> {
            // In ISO 8601, a point and a comma are both decimal marks.
            if (value.startsWith("P")) {
                return quantity.group().replace(',', '.');
            }
            if (decimalMark != null && quantity.group().contains(decimalMark == DecimalMark.COMMA ? "." : ",")) {
                throw new UsageException(
                        "the interval \"" + value + "\" has a separator that is not the one of --decimal-mark");
            }
            return convertNumber(quantity.group());
        });
        if (AMBIGUOUS_INTERVAL.matcher(converted).find()) {
            throw new UsageException(
                    "the interval \"" + value + "\" has a number without a unit, or punctuation that would be ignored");
        }
        if (AMBIGUOUS_MINUS.matcher(converted).find()) {
            throw new UsageException("the minus sign of the interval \"" + value
                    + "\" is ambiguous; give each quantity its own sign and unit");
        }
        return SECONDS_COMMA.matcher(converted).replaceAll(".");
    }

    private String convertDate(String field, TypeKind kind, ZoneId timeZone) {
        if (isIsoSpelling(field, kind)) {
            return field;
        }
        String value = PREFIXED_DATE
                .matcher(ABBREVIATION_PERIOD.matcher(field).replaceAll(""))
                .replaceFirst("$2$3 $1")
                .strip();
        if (dateOrder != null && SIX_DIGIT_DATE.matcher(value).lookingAt()) {
            throw new UsageException("--date-order does not apply to \"" + field
                    + "\"; add separators, or omit the option if it has the form YYMMDD");
        }
        DateTimeInput input = DateTimeInput.parseText(
                OFFSET_PREFIX.matcher(value).replaceFirst(""), kind, timeZone, () -> isDayFirst(field));
        if (input.hasPosixZone()) {
            throw new UsageException("ISO 8601 and PostgreSQL disagree on the sign of the offset in \"" + field
                    + "\"; write either a zone name, or a space and an offset such as -05:00");
        }
        if (input.hasIrregularCompactDate()) {
            throw new UsageException("\"" + field + "\" is not a date of the form YYYYMMDD; add separators");
        }
        return ScalarConversions.convertDateTime(
                TextFormat.formatValue(input.value(), SqlType.of(input.kind()), ZoneOffset.UTC),
                input.kind(),
                kind,
                timeZone);
    }

    /** Returns whether {@code field} is in ISO 8601 and has no part that {@code kind} lacks, so that COPY reads it exactly. */
    private static boolean isIsoSpelling(String field, TypeKind kind) {
        if (kind == TypeKind.DATE) {
            return matchShape(field, 0, "0000-00-00") == field.length();
        }
        int offset = matchShape(
                field, 0, field.startsWith("T", "0000-00-00".length()) ? "0000-00-00T00:00:00" : "0000-00-00 00:00:00");
        if (offset < 0) {
            return false;
        }
        for (int end = matchShape(field, offset, ".0"); end >= 0; end = matchShape(field, offset, "0")) {
            offset = end;
        }
        return offset == field.length()
                || (kind == TypeKind.TIMESTAMPTZ
                        && (matchShape(field, offset, "Z") == field.length()
                                || matchShape(field, offset, "+00") == field.length()
                                || matchShape(field, offset, "+00:00") == field.length()));
    }

    /** Returns the offset after {@code shape}, in which 0 is any digit and + any sign, or -1 if {@code text} does not have it at {@code offset}. */
    private static int matchShape(String text, int offset, String shape) {
        boolean matches = offset + shape.length() <= text.length();
        for (int index = 0; matches && index < shape.length(); index++) {
            char actual = text.charAt(offset + index);
            char expected = shape.charAt(index);
            matches = actual == expected
                    || (expected == '0' && actual > '0' && actual <= '9')
                    || (expected == '+' && actual == '-');
        }
        return matches ? offset + shape.length() : -1;
    }

    private boolean isDayFirst(String field) {
        if (dateOrder == null) {
            throw new UsageException("the order of day and month in \"" + field
                    + "\" is unknown; add --date-order dmy or --date-order mdy");
        }
        return dateOrder == DateOrder.DMY;
    }

    private String convertNumber(String value) {
        if (decimalMark == null) {
            if (value.indexOf(',') >= 0) {
                throw createDecimalMarkError(value);
            }
            return value;
        }
        boolean comma = decimalMark == DecimalMark.COMMA;
        if ((comma ? COMMA_NUMBER : POINT_NUMBER).matcher(value).matches()) {
            return value.replaceAll(comma ? "[^\\d,eE+-]" : "[^\\d.eE+-]", "").replace(',', '.');
        }
        if (value.indexOf(comma ? '.' : ',') >= 0) {
            throw new UsageException(
                    "\"" + value + "\" is not a number with --decimal-mark " + (comma ? "comma" : "point"));
        }
        return value;
    }
}
