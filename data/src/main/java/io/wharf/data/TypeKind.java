package io.wharf.data;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL base type. Each constant states the class of its boxed values; SQL NULL is {@code null}. Stored formats
 * identify a kind by its OID.
 */
public enum TypeKind {
    /** Boolean. */
    BOOLEAN("bool", "boolean", 16, 1000),
    /** Long. */
    SMALLINT("int2", "smallint", 21, 1005),
    /** Long. */
    INTEGER("int4", "integer", 23, 1007),
    /** Long. */
    BIGINT("int8", "bigint", 20, 1016),
    /** Double, exactly representable as a float. */
    REAL("float4", "real", 700, 1021),
    /** Double. */
    DOUBLE("float8", "double precision", 701, 1022),
    /** BigDecimal. */
    NUMERIC("numeric", "numeric", 1700, 1231),
    /** String. */
    TEXT("text", "text", 25, 1009),
    /** String. */
    VARCHAR("varchar", "character varying", 1043, 1015),
    /** String without trailing spaces; output pads it to the type's length. */
    CHAR("bpchar", "character", 1042, 1014),
    /** String. */
    NAME("name", "name", 19, 1003),
    /** String of at most one character: the catalogs' {@code "char"}. */
    INTERNAL_CHAR("char", "\"char\"", 18, 1002),
    /** Long. */
    OID("oid", "oid", 26, 1028),
    /** Long: days since 1970-01-01; infinity is plus or minus {@code Integer.MAX_VALUE}. */
    DATE("date", "date", 1082, 1182),
    /** Long: microseconds since midnight. */
    TIME("time", "time without time zone", 1083, 1183),
    /** Long: microseconds since 1970-01-01 00:00; infinity is plus or minus {@code Long.MAX_VALUE}. */
    TIMESTAMP("timestamp", "timestamp without time zone", 1114, 1115),
    /** Long: as TIMESTAMP, in UTC. */
    TIMESTAMPTZ("timestamptz", "timestamp with time zone", 1184, 1185),
    /** {@link Interval}. */
    INTERVAL("interval", "interval", 1186, 1187),
    /** UUID. */
    UUID("uuid", "uuid", 2950, 2951),
    /** byte[]. */
    BYTEA("bytea", "bytea", 17, 1001),
    /** byte[]: an encoded {@link NetworkAddress}. */
    INET("inet", "inet", 869, 1041),
    CIDR("cidr", "cidr", 650, 651),
    /** byte[]: an encoded {@link RangeValue}. */
    INT4RANGE("int4range", "int4range", 3904, 3905),
    INT8RANGE("int8range", "int8range", 3926, 3927),
    DATERANGE("daterange", "daterange", 3912, 3913),
    TSRANGE("tsrange", "tsrange", 3908, 3909),
    TSTZRANGE("tstzrange", "tstzrange", 3910, 3911),
    /** String: the validated input text. */
    JSON("json", "json", 114, 199),
    /** String: the text that PostgreSQL prints for the value. */
    JSONB("jsonb", "jsonb", 3802, 3807),
    /** List of nullable elements; one dimension. Its OID is the element kind's {@link #getArrayOid}. */
    ARRAY("anyarray", "anyarray", 2277, 0),
    /** String: a literal or parameter whose type the binder has not resolved yet. */
    UNKNOWN("unknown", "unknown", 705, 0);

    private final String catalogName;
    private final String displayName;
    private final int oid;
    private final int arrayOid;

    TypeKind(String catalogName, String displayName, int oid, int arrayOid) {
        this.catalogName = catalogName;
        this.displayName = displayName;
        this.oid = oid;
        this.arrayOid = arrayOid;
    }

    /** Returns the name in {@code pg_type}. */
    public String getCatalogName() {
        return catalogName;
    }

    /** Returns the name that error messages use. */
    public String getDisplayName() {
        return displayName;
    }

    public int getOid() {
        return oid;
    }

    public int getArrayOid() {
        return arrayOid;
    }

    /** Returns {@code pg_type.typlen}: the byte count of a fixed-length type, otherwise a negative number. */
    public int getStorageLength() {
        return switch (this) {
            case BOOLEAN, INTERNAL_CHAR -> 1;
            case SMALLINT -> 2;
            case INTEGER, REAL, OID, DATE -> 4;
            case BIGINT, DOUBLE, TIME, TIMESTAMP, TIMESTAMPTZ -> 8;
            case INTERVAL, UUID -> 16;
            case NAME -> 64;
            case UNKNOWN -> -2;
            default -> -1;
        };
    }

    /** Returns the kind of the bounds of a range, or null for another kind. */
    public @Nullable TypeKind findBoundKind() {
        return switch (this) {
            case INT4RANGE -> INTEGER;
            case INT8RANGE -> BIGINT;
            case DATERANGE -> DATE;
            case TSRANGE -> TIMESTAMP;
            case TSTZRANGE -> TIMESTAMPTZ;
            default -> null;
        };
    }

    public boolean isNetworkAddress() {
        return this == INET || this == CIDR;
    }

    /** Returns whether the values are structures, in an encoding whose bytewise order and equality are theirs. Storage and executors treat them as bytea. */
    public boolean isEncoded() {
        return isNetworkAddress() || findBoundKind() != null;
    }

    /** Returns whether the text of a value depends on the session's time zone. */
    public boolean hasTimeZone() {
        return this == TIMESTAMPTZ || this == TSTZRANGE;
    }
}
