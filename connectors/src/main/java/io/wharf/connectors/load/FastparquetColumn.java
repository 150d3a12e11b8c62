package io.wharf.connectors.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.wharf.common.UsageException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * A column written by fastparquet, whose Parquet type does not always describe the stored values.
 *
 * @param numpyType the type in the file's pandas metadata; for a categorical, that of its codes
 * @param writerVersion the footer's {@code created_by}
 */
record FastparquetColumn(SchemaElement element, String numpyType, String writerVersion) {
    /** {@code Long.MIN_VALUE} nanoseconds since 1970. */
    private static final String INT96_NAT = "from_hex('000000afb10000008c9c2300')";

    static Map<String, String> parseNumpyTypes(String pandasMetadata) throws IOException {
        Map<String, String> typesByName = new HashMap<>();
        for (JsonNode column : new ObjectMapper().readTree(pandasMetadata).path("columns")) {
            typesByName.put(
                    column.path("name").asText(), column.path("numpy_type").asText());
        }
        return typesByName;
    }

    /** fastparquet declares a timedelta as a time of day. */
    boolean isTimedelta() {
        return element.getConverted_type() == ConvertedType.TIME_MICROS;
    }

    @Nullable
    TimestampType findTimestampType() {
        return element.isSetLogicalType() && element.getLogicalType().isSetTIMESTAMP()
                ? element.getLogicalType().getTIMESTAMP()
                : null;
    }

    boolean hasTimeZone() {
        return numpyType.contains(",");
    }

    /** DuckDB fails on NaT and on a time outside one day, so such columns are read without their annotation. */
    boolean needsRawIntegers() {
        return isTimedelta() || (findTimestampType() != null && !isOptional());
    }

    /** With {@code has_nulls="infer"}, an object column is optional, but its repetition has an invalid Thrift type. */
    boolean isOptional() {
        return element.isSetRepetition_type()
                ? element.getRepetition_type() == FieldRepetitionType.OPTIONAL
                : numpyType.equals("object");
    }

    /** Changes {@code copy}, a copy of {@code element}, so that DuckDB returns the stored values. */
    void correctElement(SchemaElement copy) {
        if (needsRawIntegers()) {
            copy.unsetLogicalType();
            copy.unsetConverted_type();
        }
        if (isOptional()) {
            copy.setRepetition_type(FieldRepetitionType.OPTIONAL);
        }
    }

    /** Returns {@code columnSql} with NULL for the sentinel that marks a missing value in a required column. */
    String formatNullConversion(String columnSql) {
        String sentinel = element.getType() == Type.INT96
                ? INT96_NAT
                : needsRawIntegers() ? "'" + Long.MIN_VALUE + "'" : numpyType.startsWith("Float") ? "'NaN'" : null;
        return sentinel == null || isOptional() ? columnSql : "nullif(" + columnSql + ", " + sentinel + ")";
    }

    /** Throws unless the values are known to have the unit of their Parquet type. */
    void checkTimeUnit() {
        TimestampType timestampType = findTimestampType();
        boolean hasDeclaredUnit;
        if (isTimedelta()) {
            hasDeclaredUnit = hasUnit("us") || hasUnit("ns");
        } else if (element.getType() == Type.INT96) {
            hasDeclaredUnit = hasUnit("ns");
        } else {
            // Seconds are declared as milliseconds. Other releases leave them unconverted or divide them by 1,000.
            hasDeclaredUnit = timestampType == null
                    || !timestampType.getUnit().isSetMILLIS()
                    || hasUnit("ms")
                    || writerVersion.contains("version 2024.11.");
        }
        if (!hasDeclaredUnit) {
            throw new UsageException("fastparquet can store values of the pandas type "
                    + (numpyType.startsWith("int") ? "category" : numpyType)
                    + " in the wrong time unit; convert the column to " + (isTimedelta() ? "timedelta64" : "datetime64")
                    + "[ns], or write the file with pyarrow");
        }
    }

    private boolean hasUnit(String unit) {
        return numpyType.contains("64[" + unit);
    }
}
