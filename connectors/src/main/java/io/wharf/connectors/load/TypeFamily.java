package io.wharf.connectors.load;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.util.Objects;

/** Types whose values are converted alike. */
enum TypeFamily {
    INTEGER,
    FRACTIONAL,
    DATE_TIME,
    TEXT,
    JSON,
    BINARY,
    ARRAY,
    OTHER;

    /** Returns the family of {@code type}, or of its elements if it is an array. */
    static TypeFamily classifyScalars(SqlType type) {
        return classifyKind(Objects.requireNonNullElse(type.elementType(), type).kind());
    }

    static TypeFamily classifyKind(TypeKind kind) {
        return switch (kind) {
            case SMALLINT, INTEGER, BIGINT, OID -> INTEGER;
            case REAL, DOUBLE, NUMERIC -> FRACTIONAL;
            case DATE, TIMESTAMP, TIMESTAMPTZ -> DATE_TIME;
            case TEXT, VARCHAR, CHAR, NAME, INTERNAL_CHAR -> TEXT;
            case JSON, JSONB -> JSON;
            case BYTEA -> BINARY;
            case ARRAY -> ARRAY;
            default -> OTHER;
        };
    }

    boolean isNumber() {
        return this == INTEGER || this == FRACTIONAL;
    }
}
