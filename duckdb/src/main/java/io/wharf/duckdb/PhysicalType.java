package io.wharf.duckdb;

import io.wharf.data.SqlType;
import java.util.UUID;

/** A DuckDB type that represents an {@link SqlType}, with its {@code duckdb_type} number. */
enum PhysicalType {
    BOOLEAN(1),
    SMALLINT(3),
    INTEGER(4),
    BIGINT(5),

    FLOAT(10),
    DOUBLE(11),
    TIMESTAMP(12),
    DATE(13),
    TIME(14),
    INTERVAL(15),
    VARCHAR(17),
    BLOB(18),
    DECIMAL(19),
    LIST(24),
    STRUCT(25),
    UUID(27);

    private final int typeId;

    PhysicalType(int typeId) {
        this.typeId = typeId;
    }

    int getTypeId() {
        return typeId;
    }

    static PhysicalType of(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> BOOLEAN;
            case SMALLINT -> SMALLINT;
            case INTEGER -> INTEGER;
            case BIGINT, OID -> BIGINT;
            case REAL -> FLOAT;
            case DOUBLE -> DOUBLE;
            case NUMERIC -> type.scale() == SqlType.UNSPECIFIED ? STRUCT : DECIMAL;
            case DATE -> DATE;
            case TIME -> TIME;
            // Java converts time zones, which keeps DuckDB's slow ICU calendar out of every query.
            case TIMESTAMP, TIMESTAMPTZ -> TIMESTAMP;
            case INTERVAL -> INTERVAL;
            case UUID -> UUID;
            case BYTEA, INET, CIDR, INT4RANGE, INT8RANGE, DATERANGE, TSRANGE, TSTZRANGE -> BLOB;
            case ARRAY -> LIST;
            default -> VARCHAR;
        };
    }

    /** Returns the size in DuckDB of one value of {@code type}, whose vector kind is LONG. */
    static int getIntegerSizeBytes(SqlType type) {
        return switch (of(type)) {
            case BOOLEAN -> Byte.BYTES;
            case SMALLINT -> Short.BYTES;
            case INTEGER, DATE -> Integer.BYTES;
            case DECIMAL -> type.precision() <= 4 ? Short.BYTES : type.precision() <= 9 ? Integer.BYTES : Long.BYTES;
            default -> Long.BYTES;
        };
    }
}
