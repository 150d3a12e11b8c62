package io.wharf.data;

import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * A type of the system catalog that has no {@link TypeKind} of its own, and is represented by the modifiers of another.
 *
 * <p>An OID alias type such as {@code regclass} is an oid whose precision is the OID of the alias type. Its text format is the
 * object's name and its binary format the OID, so in a query result it is a text with that precision that holds both, separated
 * by a space. A vector is an array with the precision 0, for its first subscript, and the scale 0, for its text format.
 */
public enum CatalogType {
    REGCLASS(2205, 2210),
    REGTYPE(2206, 2211),
    REGNAMESPACE(4089, 4090),
    REGROLE(4096, 4097),
    REGPROC(24, 1008),
    INT2VECTOR(22, 1006),
    OIDVECTOR(30, 1013);

    private static final List<CatalogType> ALL_TYPES = List.of(values());

    private final int oid;
    private final int arrayOid;

    CatalogType(int oid, int arrayOid) {
        this.oid = oid;
        this.arrayOid = arrayOid;
    }

    /** Returns the catalog type whose {@link #getValueType} or {@link #getResultType} is {@code type}. */
    public static Optional<CatalogType> findByType(SqlType type) {
        return type.precision() == SqlType.UNSPECIFIED
                        || type.kind() == TypeKind.NUMERIC
                        || type.kind() == TypeKind.VARCHAR
                ? Optional.empty()
                : ALL_TYPES.stream()
                        .filter(candidate ->
                                type.equals(candidate.getValueType()) || type.equals(candidate.getResultType()))
                        .findFirst();
    }

    public static Optional<CatalogType> findByName(String name) {
        return ALL_TYPES.stream()
                .filter(type -> type.name().equalsIgnoreCase(name))
                .findFirst();
    }

    /** Returns whether {@code type} is the {@link #getResultType} of an OID alias type. */
    public static boolean isAliasResult(SqlType type) {
        return type.kind() == TypeKind.TEXT && type.precision() != SqlType.UNSPECIFIED;
    }

    public static String createAliasResult(String name, long oid) {
        return name + " " + oid;
    }

    public static String extractName(String aliasResult) {
        return aliasResult.substring(0, aliasResult.lastIndexOf(' '));
    }

    public static long extractOid(String aliasResult) {
        return Long.parseLong(aliasResult.substring(aliasResult.lastIndexOf(' ') + 1));
    }

    public int getOid() {
        return oid;
    }

    public int getArrayOid() {
        return arrayOid;
    }

    public String getCatalogName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean isAlias() {
        return this != INT2VECTOR && this != OIDVECTOR;
    }

    /** Returns the representation in expressions. */
    public SqlType getValueType() {
        return isAlias()
                ? SqlType.of(TypeKind.OID, oid)
                : new SqlType(TypeKind.ARRAY, 0, 0, this == INT2VECTOR ? SqlType.SMALLINT : SqlType.OID);
    }

    /** Returns the representation in a query result. */
    public SqlType getResultType() {
        return isAlias() ? SqlType.of(TypeKind.TEXT, oid) : getValueType();
    }
}
