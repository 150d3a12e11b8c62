package io.wharf.connectors.load;

import io.wharf.common.UsageException;
import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.JsonText;
import io.wharf.data.format.TextFormat;
import io.wharf.data.format.Utf8;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.UnaryOperator;

/** Converts PostgreSQL's text of one type to that of another, wherever COPY would misread the unchanged text. */
final class ScalarConversions {
    private ScalarConversions() {}

    /** Throws if no value of {@code source} has an equivalent in {@code target}. */
    static UnaryOperator<String> createConversion(
            TypeKind source, SqlType target, CsvDialect dialect, ZoneId timeZone) {
        TypeFamily targetFamily = TypeFamily.classifyKind(target.kind());
        if (source == target.kind() || (targetFamily == TypeFamily.TEXT && source != TypeKind.BYTEA)) {
            return ScalarDecoder.IDENTITY;
        }
        UnaryOperator<String> textConversion = targetFamily == TypeFamily.JSON
                ? ScalarDecoder.IDENTITY
                : text -> dialect.convertText(text, target, timeZone);
        UnaryOperator<String> conversion = switch (TypeFamily.classifyKind(source)) {
            case TEXT, JSON ->
                targetFamily == TypeFamily.BINARY
                        ? text -> formatValue(text.getBytes(StandardCharsets.UTF_8), TypeKind.BYTEA)
                        : textConversion;
            case BINARY ->
                target.kind() == TypeKind.UUID
                        ? ScalarConversions::convertBinaryToUuid
                        : text -> textConversion.apply(decodeUtf8(text));
            case INTEGER, FRACTIONAL ->
                switch (target.kind()) {
                    case SMALLINT, INTEGER, BIGINT, OID, BOOLEAN ->
                        source == TypeKind.BIGINT ? ScalarDecoder.IDENTITY : text -> convertToInteger(text, source);
                    case DOUBLE ->
                        source == TypeKind.REAL
                                ? text -> formatValue(parseValue(text, source), TypeKind.DOUBLE)
                                : ScalarDecoder.IDENTITY;
                    case REAL, NUMERIC -> ScalarDecoder.IDENTITY;
                    case DATE -> source == TypeKind.BIGINT ? ScalarConversions::checkCompactDate : null;
                    default -> null;
                };
            case DATE_TIME ->
                targetFamily == TypeFamily.DATE_TIME
                        ? text -> convertDateTime(text, source, target.kind(), timeZone)
                        : null;
            case ARRAY, OTHER ->
                switch (target.kind()) {
                    case BYTEA -> source == TypeKind.UUID ? text -> "\\x" + text.replace("-", "") : null;
                    case TIME -> source == TypeKind.INTERVAL ? ScalarConversions::convertIntervalToTime : null;
                    case INTERVAL -> source == TypeKind.TIME ? text -> text.replace("+00", "") : null;
                    default -> null;
                };
        };
        if (conversion != null) {
            return conversion;
        }
        if (targetFamily == TypeFamily.JSON) {
            return createJsonConversion(source);
        }
        throw new UsageException("the file has values of type " + source.getDisplayName()
                + ", which have no equivalent in type " + target);
    }

    /** Returns the conversion to a value within a JSON document. */
    static UnaryOperator<String> createJsonConversion(TypeKind source) {
        return switch (source) {
            case BOOLEAN, BIGINT, NUMERIC, JSON -> ScalarDecoder.IDENTITY;
            case REAL, DOUBLE ->
                text -> {
                    double value = (Double) parseValue(text, source);
                    return Double.isFinite(value) ? text : quoteJson(formatValue(value, source));
                };
            case BYTEA -> text -> quoteJson(decodeUtf8(text));
            default -> ScalarConversions::quoteJson;
        };
    }

    static String quoteJson(String text) {
        StringBuilder json = new StringBuilder();
        JsonText.appendString(text, json);
        return json.toString();
    }

    private static String decodeUtf8(String byteaText) {
        byte[] bytes = (byte[]) parseValue(byteaText, TypeKind.BYTEA);
        return Utf8.decodeText(bytes, 0, bytes.length);
    }

    private static String convertBinaryToUuid(String byteaText) {
        String hexDigits = byteaText.substring("\\x".length());
        return hexDigits.length() == 32 ? hexDigits : decodeUtf8(byteaText);
    }

    /** pandas stores an integer column with NULLs as DOUBLE. A value with a fraction stays as it is, and COPY refuses it. */
    private static String convertToInteger(String text, TypeKind source) {
        if (source == TypeKind.NUMERIC) {
            return new BigDecimal(text).stripTrailingZeros().toPlainString();
        }
        double value = (Double) parseValue(text, source);
        return value % 1 == 0 ? new BigDecimal(value).toPlainString() : text;
    }

    private static String convertIntervalToTime(String text) {
        Interval interval = (Interval) parseValue(text, TypeKind.INTERVAL);
        long micros = Math.clamp(interval.microseconds(), 0, DateTimes.MICROS_PER_DAY);
        if (!interval.equals(new Interval(0, 0, micros))) {
            throw new UsageException("the interval \"" + text + "\" is not a time of day");
        }
        return formatValue(micros, TypeKind.TIME);
    }

    private static String checkCompactDate(String integerText) {
        if (integerText.length() != "YYYYMMDD".length()) {
            throw new UsageException("the integer " + integerText + " is not a date of the form YYYYMMDD");
        }
        return integerText;
    }

    static String convertDateTime(String text, TypeKind source, TypeKind target, ZoneId timeZone) {
        if (source == TypeKind.DATE || target == TypeKind.TIMESTAMPTZ) {
            return text;
        }
        long timestamp = (Long) parseValue(text, source);
        if (DateTimes.isInfiniteTimestamp(timestamp)) {
            return text;
        }
        long localTimestamp =
                source == TypeKind.TIMESTAMPTZ ? DateTimes.convertUtcToLocal(timestamp, timeZone) : timestamp;
        if (target == TypeKind.DATE && localTimestamp % DateTimes.MICROS_PER_DAY != 0) {
            throw new UsageException("type date cannot store the time of day of \"" + text + "\""
                    + (source == TypeKind.TIMESTAMPTZ ? " in the zone of --time-zone" : ""));
        }
        return formatValue(localTimestamp, TypeKind.TIMESTAMP);
    }

    private static Object parseValue(String text, TypeKind kind) {
        return TextFormat.parseValue(text, SqlType.of(kind), ZoneOffset.UTC);
    }

    private static String formatValue(Object value, TypeKind kind) {
        return TextFormat.formatValue(value, SqlType.of(kind), ZoneOffset.UTC);
    }
}
