package io.wharf.data;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A type with its modifiers.
 *
 * @param precision the digit count of a numeric, the length of a varchar or char, or the fractional digit count of a
 *     time or timestamp; {@link #UNSPECIFIED} if there is none
 * @param scale the scale of a numeric. If it is {@link #UNSPECIFIED}, each value has its own scale
 * @param elementType the element type of an array, otherwise null
 * @param name present for an enum, whose values are its labels as text. Data files and vectors may lack it; see {@link #hasSameRepresentation}
 */
public record SqlType(
        TypeKind kind,
        int precision,
        int scale,
        @Nullable SqlType elementType,
        @Nullable TypeName name) {
    public static final int UNSPECIFIED = -1;
    /** The largest precision whose unscaled values fit a long. */
    public static final int MAX_SHORT_NUMERIC_PRECISION = 18;

    public static final int MAX_NUMERIC_PRECISION = 38;
    public static final int MAX_NUMERIC_SCALE = 16_383;

    public static final SqlType BOOLEAN = of(TypeKind.BOOLEAN);
    public static final SqlType SMALLINT = of(TypeKind.SMALLINT);
    public static final SqlType INTEGER = of(TypeKind.INTEGER);
    public static final SqlType BIGINT = of(TypeKind.BIGINT);
    public static final SqlType REAL = of(TypeKind.REAL);
    public static final SqlType DOUBLE = of(TypeKind.DOUBLE);
    public static final SqlType NUMERIC = of(TypeKind.NUMERIC);
    public static final SqlType TEXT = of(TypeKind.TEXT);
    public static final SqlType NAME = of(TypeKind.NAME);
    public static final SqlType OID = of(TypeKind.OID);
    public static final SqlType DATE = of(TypeKind.DATE);
    public static final SqlType TIME = of(TypeKind.TIME);
    public static final SqlType TIMESTAMP = of(TypeKind.TIMESTAMP);
    public static final SqlType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
    public static final SqlType INTERVAL = of(TypeKind.INTERVAL);
    public static final SqlType UUID = of(TypeKind.UUID);
    public static final SqlType BYTEA = of(TypeKind.BYTEA);
    public static final SqlType JSON = of(TypeKind.JSON);
    public static final SqlType JSONB = of(TypeKind.JSONB);
    public static final SqlType UNKNOWN = of(TypeKind.UNKNOWN);

    private static final @Nullable SqlType[] TYPES_BY_OID = indexTypesByOid();

    public SqlType(TypeKind kind, int precision, int scale, @Nullable SqlType elementType) {
        this(kind, precision, scale, elementType, null);
    }

    public static SqlType createNamed(TypeName name) {
        return new SqlType(TypeKind.TEXT, UNSPECIFIED, UNSPECIFIED, null, name);
    }

    /** Returns the placeholder for the enum, array of an enum or domain that a client declares as {@code oid}. Only a catalog resolves it. */
    public static SqlType createDeclared(int oid) {
        return new SqlType(TypeKind.UNKNOWN, oid, UNSPECIFIED, null);
    }

    /** Returns the argument of {@link #createDeclared}, or 0 for any other type. */
    public int getDeclaredOid() {
        return kind == TypeKind.UNKNOWN && precision != UNSPECIFIED ? precision : 0;
    }

    /** Returns the type of a parameter that a client declares as {@code oid}, where 0 leaves it to inference. */
    public static Optional<SqlType> findParameterType(int oid) {
        return oid == 0
                ? Optional.of(UNKNOWN)
                : oid >= UserObject.FIRST_OID ? Optional.of(createDeclared(oid)) : findByOid(oid);
    }

    /** Returns the {@code name} of this type or of its elements. */
    public @Nullable TypeName findScalarName() {
        return elementType == null ? name : elementType.name;
    }

    /** Returns the id of the enum that is this type or its element type, or 0. */
    public long getEnumId() {
        TypeName scalarName = findScalarName();
        return scalarName != null ? scalarName.id() : 0;
    }

    /** Returns whether the types differ at most in their modifiers. */
    public boolean isSameType(SqlType other) {
        return getOid() == other.getOid() && getEnumId() == other.getEnumId();
    }

    public static SqlType of(TypeKind kind) {
        return of(kind, UNSPECIFIED);
    }

    public static SqlType of(TypeKind kind, int precision) {
        return new SqlType(kind, precision, UNSPECIFIED, null);
    }

    public static SqlType createNumeric(int precision, int scale) {
        return new SqlType(TypeKind.NUMERIC, precision, scale, null);
    }

    public static SqlType createArray(SqlType elementType) {
        return new SqlType(TypeKind.ARRAY, UNSPECIFIED, UNSPECIFIED, elementType);
    }

    /** The generated method is slow, and a query compares types for each column of each segment. */
    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof SqlType type
                        && kind == type.kind
                        && precision == type.precision
                        && scale == type.scale
                        && Objects.equals(elementType, type.elementType)
                        && hasSameName(type));
    }

    /** A resolved name is compared by its id, which survives a rename. */
    private boolean hasSameName(SqlType other) {
        if (name == null || other.name == null) {
            return name == null && other.name == null;
        }
        return name.id() == other.name.id() && (name.id() != 0 || name.parts().equals(other.name.parts()));
    }

    /** Returns whether the types are equal once each enum is taken for text. Use it only for vectors and files, never for definitions. */
    public boolean hasSameRepresentation(SqlType other) {
        return kind == other.kind
                && precision == other.precision
                && scale == other.scale
                && (elementType == null
                        || (other.elementType != null && elementType.hasSameRepresentation(other.elementType)));
    }

    @Override
    public int hashCode() {
        return 31 * (31 * (31 * kind.hashCode() + precision) + scale) + Objects.hashCode(elementType);
    }

    public SqlType removeModifiers() {
        if (elementType != null) {
            return createArray(elementType.removeModifiers());
        }
        return precision == UNSPECIFIED ? this : of(kind);
    }

    public int getOid() {
        return elementType == null ? kind.getOid() : elementType.kind.getArrayOid();
    }

    /** Returns the OID by which clients know the type, which differs from {@link #getOid} for a {@link CatalogType}. */
    public int getClientOid() {
        if (getEnumId() != 0) {
            return UserObject.computeOid(getEnumId()) + (elementType == null ? 0 : 1);
        }
        return CatalogType.findByType(this)
                .map(CatalogType::getOid)
                .or(() -> Optional.ofNullable(elementType)
                        .flatMap(CatalogType::findByType)
                        .map(CatalogType::getArrayOid))
                .orElseGet(this::getOid);
    }

    /** Returns the type without modifiers that has {@code oid}. */
    public static Optional<SqlType> findByOid(int oid) {
        return Optional.ofNullable(oid > 0 && oid < TYPES_BY_OID.length ? TYPES_BY_OID[oid] : null);
    }

    private static @Nullable SqlType[] indexTypesByOid() {
        List<SqlType> types = Stream.of(TypeKind.values())
                .filter(kind -> kind != TypeKind.ARRAY)
                .flatMap(kind -> Stream.of(of(kind), createArray(of(kind))))
                .toList();
        @Nullable
        SqlType[] typesByOid =
                new SqlType[types.stream().mapToInt(SqlType::getOid).max().orElseThrow() + 1];
        types.reversed().forEach(type -> typesByOid[type.getOid()] = type);
        return typesByOid;
    }

    /** Returns the modifiers as {@code pg_attribute.atttypmod} encodes them. */
    public int encodeModifiers() {
        if (elementType != null) {
            return elementType.encodeModifiers();
        }
        if (precision == UNSPECIFIED || kind == TypeKind.OID || kind == TypeKind.TEXT) {
            return -1;
        }
        return switch (kind) {
            case NUMERIC -> (precision << 16 | scale) + Integer.BYTES;
            case VARCHAR, CHAR -> precision + Integer.BYTES;
            case INTERVAL -> 0x7FFF << 16 | precision;
            default -> precision;
        };
    }

    public VectorKind getVectorKind() {
        return switch (kind) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, OID, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> VectorKind.LONG;
            case REAL, DOUBLE -> VectorKind.DOUBLE;
            case TEXT,
                    VARCHAR,
                    CHAR,
                    NAME,
                    INTERNAL_CHAR,
                    UUID,
                    BYTEA,
                    INET,
                    CIDR,
                    INT4RANGE,
                    INT8RANGE,
                    DATERANGE,
                    TSRANGE,
                    TSTZRANGE,
                    JSON,
                    JSONB,
                    UNKNOWN -> VectorKind.BYTES;
            case NUMERIC ->
                scale != UNSPECIFIED && precision <= MAX_SHORT_NUMERIC_PRECISION ? VectorKind.LONG : VectorKind.OBJECT;
            case INTERVAL, ARRAY -> VectorKind.OBJECT;
        };
    }

    /** Returns the type as PostgreSQL's {@code format_type} prints it. */
    @Override
    public String toString() {
        if (elementType != null) {
            return elementType + "[]";
        }
        if (this.name != null) {
            return this.name.parts().getLast();
        }
        String name = kind.getDisplayName();
        if (precision == UNSPECIFIED || kind == TypeKind.OID || kind == TypeKind.TEXT) {
            return name;
        }
        String modifier = scale == UNSPECIFIED ? "(" + precision + ")" : "(" + precision + "," + scale + ")";
        int zoneIndex = name.indexOf(" with");
        return zoneIndex < 0 ? name + modifier : name.substring(0, zoneIndex) + modifier + name.substring(zoneIndex);
    }
}
