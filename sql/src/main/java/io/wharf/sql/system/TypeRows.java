package io.wharf.sql.system;

import io.wharf.data.CatalogType;
import io.wharf.data.ObjectReferences;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.Procedures;
import io.wharf.sql.function.PseudoType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The rows of {@code pg_type}. */
final class TypeRows {
    private static final long DEFAULT_COLLATION_OID = 100;
    static final long C_COLLATION_OID = 950;
    private static final Map<String, String> FUNCTION_SUFFIXES =
            Map.of("typinput", "in", "typoutput", "out", "typreceive", "recv", "typsend", "send");

    private TypeRows() {}

    static long getCollationOid(SqlType type) {
        return switch (Objects.requireNonNullElse(type.elementType(), type).kind()) {
            case TEXT, VARCHAR, CHAR -> type.getEnumId() == 0 ? DEFAULT_COLLATION_OID : 0;
            case NAME -> C_COLLATION_OID;
            default -> 0;
        };
    }

    static String getStorage(SqlType type) {
        return type.kind().getStorageLength() > 0 || type.name() != null
                ? "p"
                : type.kind() == TypeKind.NUMERIC || type.kind().isNetworkAddress() ? "m" : "x";
    }

    /** Returns the default {@code sql}, with a cast to {@code type} if it is a quoted literal. */
    static String addLiteralCast(String sql, SqlType type) {
        if (!sql.matches("'(?:[^']++|'')*+'")) {
            return sql;
        }
        return sql + "::"
                + (type.getEnumId() != 0
                        ? ObjectReferences.formatType(type)
                        : type.toString().replaceFirst("\\(.*\\)", "").replaceFirst("^character$", "bpchar"));
    }

    static List<Map<String, Object>> listRows() {
        List<Map<String, Object>> rows = new ArrayList<>();
        for (TypeKind kind : TypeKind.values()) {
            if (kind.getArrayOid() != 0) {
                addType(rows, kind.getCatalogName(), SqlType.of(kind), kind.getArrayOid());
            }
        }
        for (CatalogType type : CatalogType.values()) {
            addType(rows, type.getCatalogName(), type.getValueType(), type.getArrayOid());
        }
        for (PseudoType type : PseudoType.values()) {
            rows.add(Map.of(
                    "oid",
                    type.getOid(),
                    "typname",
                    type.getCatalogName(),
                    "typlen",
                    type.getStorageLength(),
                    "typtype",
                    "p",
                    "typcategory",
                    "P"));
        }
        return rows;
    }

    static List<Map<String, Object>> listRangeRows() {
        return Stream.of(TypeKind.values())
                .flatMap(kind -> Stream.ofNullable(kind.findBoundKind())
                        .map(bound -> Map.<String, Object>of(
                                "rngtypid", kind.getOid(), "rngsubtype", bound.getOid(), "rngmultitypid", 0)))
                .toList();
    }

    /** Adds the rows of {@code type} and of its array type. */
    private static void addType(List<Map<String, Object>> rows, String name, SqlType type, int arrayOid) {
        Map<String, Object> row = createRow(name, name, type);
        row.put("typarray", arrayOid);
        rows.add(row);
        rows.add(createRow("_" + name, "array", SqlType.createArray(type)));
    }

    static Map<String, Object> createRow(String name, String functionPrefix, SqlType type) {
        Map<String, Object> row = new HashMap<>();
        row.put("oid", type.getClientOid());
        row.put("typname", name);
        if (type.kind().findBoundKind() != null) {
            row.put("typtype", "r");
        }
        row.put("typlen", type.kind().getStorageLength());
        row.put("typcategory", getCategory(type.kind()));
        row.put("typelem", type.elementType() == null ? 0 : type.elementType().getClientOid());
        row.put("typstorage", getStorage(type));
        row.put("typcollation", getCollationOid(type));
        FUNCTION_SUFFIXES.forEach(
                (column, suffix) -> row.put(column, Procedures.getConversionOid(functionPrefix, suffix)));
        return row;
    }

    private static String getCategory(TypeKind kind) {
        return switch (kind) {
            case ARRAY -> "A";
            case BOOLEAN -> "B";
            case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC, OID -> "N";
            case TEXT, VARCHAR, CHAR, NAME -> "S";
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "D";
            case INTERVAL -> "T";
            case INET, CIDR -> "I";
            case INT4RANGE, INT8RANGE, DATERANGE, TSRANGE, TSTZRANGE -> "R";
            case INTERNAL_CHAR -> "Z";
            default -> "U";
        };
    }
}
