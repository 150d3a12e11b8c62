package io.wharf.server.load;

import io.wharf.data.SqlType;
import io.wharf.server.UsageException;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The properties of a CSV file that cannot be told from its content. A null component was not stated. */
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
    private static final Pattern YEAR_LAST_DATE =
            Pattern.compile("(\\d{1,2})[./-](\\d{1,2})[./-](\\d{2,4})(?!\\d)(.*)");
    private static final Pattern ABBREVIATION_PERIOD = Pattern.compile("\\.(?<=[A-Za-z]{3}\\.)(?![A-Za-z\\d])");
    /** A weekday or time before a delimited date, which COPY accepts only after it. */
    private static final Pattern PREFIXED_DATE = Pattern.compile(
            "^((?:[a-z]++,? )?(?:\\d++:[\\d:.]++(?: ?[ap]m)?,? )?)(?<= )(\\d++[./-]\\w++[./-]\\d++)(.*)",
            Pattern.CASE_INSENSITIVE);

    private static final Pattern POINT_NUMBER =
            Pattern.compile("[+-]?([1-9]\\d{0,2}([,\\h'’]\\d{3})++|\\d*)(\\.\\d*)?([eE][+-]?\\d+)?");
    private static final Pattern COMMA_NUMBER =
            Pattern.compile("[+-]?([1-9]\\d{0,2}([.\\h'’]\\d{3})++|\\d*)(,\\d*)?([eE][+-]?\\d+)?");

    /** Returns {@code field} in PostgreSQL's spelling, or throws if its meaning depends on an option that is missing. */
    @Nullable
    String convertField(String field, SqlType type) {
        TypeFamily family = TypeFamily.classifyKind(type.kind());
        if (family == TypeFamily.TEXT || family == TypeFamily.BINARY) {
            return field;
        }
        String value = field.strip();
        if (value.isEmpty()) {
            return null;
        }
        if (!family.isNumber()) {
            return family == TypeFamily.DATE_TIME ? convertDate(value) : value;
        }
        String number = convertNumber(value.replace(MINUS_SIGN, '-'));
        return family == TypeFamily.INTEGER && number.contains(".")
                ? ZERO_FRACTION.matcher(number).replaceFirst("")
                : number;
    }

    static UsageException createDecimalMarkError(String value) {
        return new UsageException(
                "the decimal mark of \"" + value + "\" is unknown; add --decimal-mark point or --decimal-mark comma");
    }

    private String convertDate(String field) {
        String value = PREFIXED_DATE
                .matcher(ABBREVIATION_PERIOD.matcher(field).replaceAll(""))
                .replaceFirst("$2$3 $1")
                .strip();
        Matcher date = YEAR_LAST_DATE.matcher(value);
        if (!date.matches()) {
            return value;
        }
        if (dateOrder == null) {
            throw new UsageException("the order of day and month in \"" + field
                    + "\" is unknown; add --date-order dmy or --date-order mdy");
        }
        return date.replaceFirst(dateOrder == DateOrder.DMY ? "$2/$1/$3$4" : "$1/$2/$3$4");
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
