package io.wharf.connectors.load;

import static org.apache.arrow.flatbuf.TimeUnit.MICROSECOND;
import static org.apache.arrow.flatbuf.TimeUnit.MILLISECOND;
import static org.apache.arrow.flatbuf.TimeUnit.NANOSECOND;

import com.google.common.base.Strings;
import io.wharf.common.UsageException;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.TextFormat;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Time;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.TimestampType;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of a Parquet scalar.
 *
 * @param function converts DuckDB's text of a value to PostgreSQL's text of {@code kind}
 */
record ScalarDecoder(TypeKind kind, UnaryOperator<String> function) {
    static final UnaryOperator<String> IDENTITY = text -> text;

    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
    private static final int NANOSECOND_SCALE = 9;

    /** If {@code targetIsNumber}, an integer that only its Arrow type gives a meaning stays an integer. */
    static ScalarDecoder createDecoder(
            String duckDbType, ParquetFooter.Leaf leaf, boolean targetIsNumber, TimeOptions options) {
        Field arrowField = leaf.arrowField();
        FastparquetColumn fastparquetColumn = leaf.fastparquetColumn();
        if (fastparquetColumn != null && fastparquetColumn.needsRawIntegers()) {
            return createFastparquetDecoder(fastparquetColumn, options);
        }
        if (leaf.element().getType() == org.apache.parquet.format.Type.INT96) {
            TypeKind kind = fastparquetColumn != null && fastparquetColumn.hasTimeZone()
                    ? TypeKind.TIMESTAMPTZ
                    : getTimestampKind(arrowField);
            return new ScalarDecoder(kind, text -> formatSeconds(decodeInt96(parseBlob(text)), kind, options));
        }
        if (ParquetFooter.isLossyInDuckDb(leaf.element())) {
            return new ScalarDecoder(
                    TypeKind.NUMERIC,
                    text -> new BigDecimal(
                                    new BigInteger(parseBlob(text)),
                                    leaf.element().getScale())
                            .toPlainString());
        }
        return switch (duckDbType) {
            case "TINYINT", "SMALLINT", "INTEGER", "BIGINT", "UTINYINT", "USMALLINT", "UINTEGER", "UBIGINT" ->
                arrowField == null || targetIsNumber
                        ? new ScalarDecoder(TypeKind.BIGINT, IDENTITY)
                        : createArrowDecoder(arrowField, options);
            case "BOOLEAN" -> new ScalarDecoder(TypeKind.BOOLEAN, IDENTITY);
            case "FLOAT" -> new ScalarDecoder(TypeKind.REAL, IDENTITY);
            case "DOUBLE" -> new ScalarDecoder(TypeKind.DOUBLE, IDENTITY);
            // DuckDB omits the zero before the point if the type has only fractional digits.
            case "DECIMAL" ->
                new ScalarDecoder(
                        TypeKind.NUMERIC,
                        leaf.element().getPrecision() == leaf.element().getScale()
                                ? text -> new BigDecimal(text).toPlainString()
                                : IDENTITY);
            case "VARCHAR", "\"NULL\"" -> new ScalarDecoder(TypeKind.TEXT, IDENTITY);
            case "JSON" -> new ScalarDecoder(TypeKind.JSON, IDENTITY);
            case "UUID" -> new ScalarDecoder(TypeKind.UUID, IDENTITY);
            case "INTERVAL" -> new ScalarDecoder(TypeKind.INTERVAL, IDENTITY);
            case "BLOB" ->
                new ScalarDecoder(TypeKind.BYTEA, text -> "\\x" + HexFormat.of().formatHex(parseBlob(text)));
            case "DATE" -> createDateTimeDecoder(TypeKind.DATE, options);
            case "TIME", "TIME_NS", "TIME WITH TIME ZONE" -> createDateTimeDecoder(TypeKind.TIME, options);
            case "TIMESTAMP", "TIMESTAMP_NS" -> createDateTimeDecoder(TypeKind.TIMESTAMP, options);
            case "TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ_NS" -> createDateTimeDecoder(TypeKind.TIMESTAMPTZ, options);
            default -> throw new UsageException("the Parquet type " + duckDbType + " has no SQL equivalent");
        };
    }

    private static ScalarDecoder createDateTimeDecoder(TypeKind kind, TimeOptions options) {
        return new ScalarDecoder(kind, text -> {
            options.checkPrecision(text);
            return text.contains(" (BC)") ? text.replace(" (BC)", "") + " BC" : text;
        });
    }

    private static ScalarDecoder createFastparquetDecoder(FastparquetColumn column, TimeOptions options) {
        TimestampType type = column.findTimestampType();
        if (type == null) {
            return createUnitDecoder(TypeKind.INTERVAL, MICROSECOND, options);
        }
        short unit =
                type.getUnit().isSetMILLIS() ? MILLISECOND : type.getUnit().isSetMICROS() ? MICROSECOND : NANOSECOND;
        return createUnitDecoder(type.isIsAdjustedToUTC() ? TypeKind.TIMESTAMPTZ : TypeKind.TIMESTAMP, unit, options);
    }

    /** Arrow writers store a type that Parquet lacks as an integer without an annotation. */
    private static ScalarDecoder createArrowDecoder(Field field, TimeOptions options) {
        return switch (field.typeType()) {
            case Type.Int, Type.Null ->
                ParquetFooter.getExtensionName(field).equals("arrow.bool8")
                        ? new ScalarDecoder(TypeKind.BOOLEAN, text -> Boolean.toString(!text.equals("0")))
                        : new ScalarDecoder(TypeKind.BIGINT, IDENTITY);
            case Type.Duration ->
                createUnitDecoder(TypeKind.INTERVAL, ((Duration) field.type(new Duration())).unit(), options);
            case Type.Time -> createUnitDecoder(TypeKind.TIME, ((Time) field.type(new Time())).unit(), options);
            case Type.Timestamp ->
                createUnitDecoder(getTimestampKind(field), ((Timestamp) field.type(new Timestamp())).unit(), options);
            default -> {
                if (field.typeType() == Type.Date && ((Date) field.type(new Date())).unit() == DateUnit.MILLISECOND) {
                    yield createUnitDecoder(TypeKind.TIMESTAMP, MILLISECOND, options);
                }
                throw new UsageException("the Arrow type " + Type.name(field.typeType()) + " is not supported");
            }
        };
    }

    private static TypeKind getTimestampKind(@Nullable Field field) {
        boolean hasZone = field != null
                && field.typeType() == Type.Timestamp
                && !Strings.isNullOrEmpty(((Timestamp) field.type(new Timestamp())).timezone());
        return hasZone ? TypeKind.TIMESTAMPTZ : TypeKind.TIMESTAMP;
    }

    /** Arrow numbers its units from 0 for seconds to 3 for nanoseconds. */
    private static ScalarDecoder createUnitDecoder(TypeKind kind, short arrowUnit, TimeOptions options) {
        return new ScalarDecoder(
                kind, text -> formatSeconds(BigDecimal.valueOf(Long.parseLong(text), 3 * arrowUnit), kind, options));
    }

    private static String formatSeconds(BigDecimal seconds, TypeKind kind, TimeOptions options) {
        long micros = options.convertToMicros(seconds);
        return TextFormat.formatValue(
                kind == TypeKind.INTERVAL ? new Interval(0, 0, micros) : micros, SqlType.of(kind), ZoneOffset.UTC);
    }

    /** Returns the seconds since 1970. */
    private static BigDecimal decodeInt96(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        BigDecimal secondOfDay = BigDecimal.valueOf(buffer.getLong(), NANOSECOND_SCALE);
        return secondOfDay.add(BigDecimal.valueOf(TimeUnit.DAYS.toSeconds(buffer.getInt() - JULIAN_DAY_OF_EPOCH)));
    }

    /** DuckDB prints a backslash, and each byte that is not printable ASCII, as {@code \xHH}. */
    private static byte[] parseBlob(String text) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(text.length());
        int index = 0;
        while (index < text.length()) {
            boolean isEscape = text.charAt(index) == '\\';
            bytes.write(isEscape ? HexFormat.fromHexDigits(text, index + 2, index + 4) : text.charAt(index));
            index += isEscape ? 4 : 1;
        }
        return bytes.toByteArray();
    }
}
