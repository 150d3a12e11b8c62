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
    private static final Pattern POINT_NUMBER = Pattern.compile("[+-]?(\\d{1,3}([, \u00A0']\\d{3})+|\\d*)(\\.\\d*)?");
    private static final Pattern COMMA_NUMBER = Pattern.compile("[+-]?(\\d{1,3}([. \u00A0']\\d{3})+|\\d*)(,\\d*)?");
    private static final Pattern POSSIBLE_THOUSANDS = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.\\d{3}");

    /** Returns {@code field} in PostgreSQL's spelling, or throws if its meaning depends on an option that is missing. */
    @Nullable
    String convertField(String field, SqlType type, char delimiter) {
        if (type.equals(SqlType.TEXT) || type.equals(SqlType.BYTEA) || type.equals(TargetTable.ARRAY_TYPE)) {
            return field;
        }
        String value = field.strip();
        if (value.isEmpty()) {
            return null;
        }
        if (type.equals(SqlType.TIMESTAMP)) {
            return convertDate(value);
        }
        String number = convertNumber(value.replace(MINUS_SIGN, '-'), delimiter);
        return type.equals(SqlType.BIGINT) && number.contains(".")
                ? ZERO_FRACTION.matcher(number).replaceFirst("")
                : number;
    }

    private String convertDate(String value) {
        Matcher date = YEAR_LAST_DATE.matcher(value);
        if (!date.matches()) {
            return value;
        }
        if (dateOrder == null) {
            throw new UsageException("the order of day and month in \"" + value
                    + "\" is unknown; add --date-order dmy or --date-order mdy");
        }
        return date.replaceFirst(dateOrder == DateOrder.DMY ? "$2/$1/$3$4" : "$1/$2/$3$4");
    }

    private String convertNumber(String value, char delimiter) {
        if (decimalMark == null) {
            if (value.indexOf(',') >= 0
                    || (delimiter == ';' && POSSIBLE_THOUSANDS.matcher(value).matches())) {
                throw new UsageException("the decimal mark of \"" + value
                        + "\" is unknown; add --decimal-mark point or --decimal-mark comma");
            }
            return value;
        }
        boolean comma = decimalMark == DecimalMark.COMMA;
        if ((comma ? COMMA_NUMBER : POINT_NUMBER).matcher(value).matches()) {
            return value.replaceAll(comma ? "[^\\d,+-]" : "[^\\d.+-]", "").replace(',', '.');
        }
        return value;
    }
}
