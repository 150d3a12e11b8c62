package io.wharf.table.parquet;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import java.util.UUID;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;

/** Maps SQL types to the Parquet types that DuckDB reads as the same types as in its own files. */
final class ParquetTypes {
    static final int UUID_BYTES = 16;
    private static final int MAX_INT32_PRECISION = 9;

    private ParquetTypes() {}

    static Type getPhysicalType(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> Type.BOOLEAN;
            case SMALLINT, INTEGER, DATE -> Type.INT32;
            case NUMERIC ->
                type.getVectorKind() == VectorKind.OBJECT
                        ? Type.FIXED_LEN_BYTE_ARRAY
                        : type.precision() <= MAX_INT32_PRECISION ? Type.INT32 : Type.INT64;
            case BIGINT, OID, TIME, TIMESTAMP, TIMESTAMPTZ -> Type.INT64;
            case REAL -> Type.FLOAT;
            case DOUBLE -> Type.DOUBLE;
            case UUID -> Type.FIXED_LEN_BYTE_ARRAY;
            default -> Type.BYTE_ARRAY;
        };
    }

    /** Returns the bits of one value of a type that is not a byte array. */
    static int getWidth(Type type) {
        return switch (type) {
            case BOOLEAN -> 1;
            case INT32, FLOAT -> Integer.SIZE;
            default -> Long.SIZE;
        };
    }

    static SchemaElement describeColumn(String name, SqlType type, boolean hasNulls) {
        SchemaElement element = new SchemaElement(name)
                .setType(getPhysicalType(type))
                .setRepetition_type(hasNulls ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED);
        if (element.getType() == Type.FIXED_LEN_BYTE_ARRAY) {
            element.setType_length(UUID_BYTES);
        }
        TimeUnit microseconds = TimeUnit.MICROS(new MicroSeconds());
        return switch (type.kind()) {
            case BOOLEAN,
                    INTEGER,
                    BIGINT,
                    OID,
                    REAL,
                    DOUBLE,
                    BYTEA,
                    INET,
                    CIDR,
                    INT4RANGE,
                    INT8RANGE,
                    DATERANGE,
                    TSRANGE,
                    TSTZRANGE -> element;
            case SMALLINT -> element.setConverted_type(ConvertedType.INT_16);
            case DATE -> element.setConverted_type(ConvertedType.DATE);
            case NUMERIC ->
                element.setConverted_type(ConvertedType.DECIMAL)
                        .setPrecision(type.precision())
                        .setScale(type.scale())
                        .setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
            case TIME -> element.setLogicalType(LogicalType.TIME(new TimeType(false, microseconds)));
            case TIMESTAMP, TIMESTAMPTZ ->
                element.setLogicalType(LogicalType.TIMESTAMP(new TimestampType(false, microseconds)));
            case UUID -> element.setLogicalType(LogicalType.UUID(new UUIDType()));
            default -> element.setConverted_type(ConvertedType.UTF8);
        };
    }

    /** Replaces floats by their bits. {@code values} has no NULL. */
    static ColumnVector convertToPhysical(ColumnVector values) {
        if (!(values instanceof DoubleVector doubles)) {
            return values;
        }
        boolean isReal = values.getType().kind() == TypeKind.REAL;
        long[] bits = new long[values.size()];
        for (int index = 0; index < bits.length; index++) {
            double value = doubles.getDouble(index);
            bits[index] = isReal ? Float.floatToRawIntBits((float) value) : Double.doubleToRawLongBits(value);
        }
        return new LongVector(SqlType.BIGINT, bits.length, null, bits);
    }

    static ColumnVector convertFromPhysical(SqlType type, long[] values) {
        if (type.getVectorKind() == VectorKind.LONG) {
            return new LongVector(type, values.length, null, values);
        }
        boolean isReal = type.kind() == TypeKind.REAL;
        double[] doubles = new double[values.length];
        for (int index = 0; index < doubles.length; index++) {
            doubles[index] =
                    isReal ? Float.intBitsToFloat((int) values[index]) : Double.longBitsToDouble(values[index]);
        }
        return new DoubleVector(type, doubles.length, null, doubles);
    }
}
