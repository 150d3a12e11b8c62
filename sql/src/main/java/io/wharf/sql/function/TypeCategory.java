package io.wharf.sql.function;

import io.wharf.data.SqlType;
import java.util.UUID;

/** PostgreSQL's {@code typcategory}, which guides the choice among implicit casts. */
enum TypeCategory {
    ARRAY,
    BOOLEAN,
    DATETIME,
    NUMERIC,
    NETWORK,
    RANGE,
    PSEUDO,
    STRING,
    TIMESPAN,
    USER_DEFINED,
    INTERNAL,
    UNKNOWN;

    static TypeCategory of(SqlType type) {
        if (type.name() != null) {
            return USER_DEFINED;
        }
        return switch (type.kind()) {
            case ARRAY -> ARRAY;
            case BOOLEAN -> BOOLEAN;
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DATETIME;
            case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC, OID -> NUMERIC;
            case TEXT, VARCHAR, CHAR, NAME -> STRING;
            case INTERVAL -> TIMESPAN;
            case UUID, BYTEA, JSON, JSONB -> USER_DEFINED;
            case INET, CIDR -> NETWORK;
            case INT4RANGE, INT8RANGE, DATERANGE, TSRANGE, TSTZRANGE -> RANGE;
            case INTERNAL_CHAR -> INTERNAL;
            case UNKNOWN -> UNKNOWN;
        };
    }

    /** Returns PostgreSQL's {@code typispreferred}. */
    static boolean isPreferred(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN, DOUBLE, OID, TEXT, TIMESTAMPTZ, INTERVAL, INET -> true;
            default -> false;
        };
    }
}
