package io.wharf.sql.system;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The rows of {@code pg_type}. */
final class TypeRows {
    private static final long DEFAULT_COLLATION_OID = 100;
    private static final long C_COLLATION_OID = 950;

    private TypeRows() {}

    static long getCollationOid(SqlType type) {
        return switch (Objects.requireNonNullElse(type.elementType(), type).kind()) {
            case TEXT, VARCHAR, CHAR -> DEFAULT_COLLATION_OID;
            case NAME -> C_COLLATION_OID;
            default -> 0;
        };
    }

    static List<Map<String, Object>> listRows() {
        List<Map<String, Object>> rows = new ArrayList<>();
        for (TypeKind kind : TypeKind.values()) {
            if (kind.getArrayOid() != 0) {
                String name = kind.getCatalogName();
                long collationOid = getCollationOid(SqlType.of(kind));
                rows.add(Map.of(
                        "oid",
                        kind.getOid(),
                        "typname",
                        name,
                        "typlen",
                        kind.getStorageLength(),
                        "typcategory",
                        getCategory(kind),
                        "typarray",
                        kind.getArrayOid(),
                        "typinput",
                        name + "in",
                        "typreceive",
                        name + "recv",
                        "typcollation",
                        collationOid));
                rows.add(Map.of(
                        "oid",
                        kind.getArrayOid(),
                        "typname",
                        "_" + name,
                        "typlen",
                        -1,
                        "typcategory",
                        "A",
                        "typelem",
                        kind.getOid(),
                        "typinput",
                        "array_in",
                        "typreceive",
                        "array_recv",
                        "typcollation",
                        collationOid));
            }
        }
        rows.add(Map.of(
                "oid",
                SqlType.REGTYPE_NAME.precision(),
                "typname",
                "regtype",
                "typlen",
                TypeKind.OID.getStorageLength(),
                "typcategory",
                getCategory(TypeKind.OID),
                "typinput",
                "regtypein",
                "typreceive",
                "regtyperecv",
                "typcollation",
                0L));
        return rows;
    }

    private static String getCategory(TypeKind kind) {
        return switch (kind) {
            case BOOLEAN -> "B";
            case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC, OID -> "N";
            case TEXT, VARCHAR, CHAR, NAME -> "S";
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "D";
            case INTERVAL -> "T";
            case INTERNAL_CHAR -> "Z";
            default -> "U";
        };
    }
}
