package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.util.Objects;
import java.util.Set;

/** All text compares bytewise, so only the collations with that order exist. */
public final class Collations {
    private static final Set<String> BYTEWISE_NAMES =
            Set.of("default", "C", "POSIX", "ucs_basic", "pg_c_utf8", "C.utf8");

    private static final Set<TypeKind> COLLATABLE_KINDS =
            Set.of(TypeKind.UNKNOWN, TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.CHAR, TypeKind.NAME);

    private Collations() {}

    /** Throws 0A000 unless {@code collationName} orders text bytewise, and 42804 unless {@code type} holds text. */
    public static void checkCollation(String collationName, SqlType type) {
        if (!isCollatable(type)) {
            throw new WharfException(SqlState.DATATYPE_MISMATCH, "collations are not supported by type " + type);
        }

        if (!BYTEWISE_NAMES.contains(collationName)) {
            throw WharfException.createUnsupported("collation \"" + collationName + "\"");
        }
    }

    public static boolean isCollatable(SqlType type) {
        return COLLATABLE_KINDS.contains(
                Objects.requireNonNullElse(type.elementType(), type).kind());
    }

    /** Returns whether only ASCII characters are letters in the collation {@code collationName}. */
    public static boolean isAscii(String collationName) {
        return collationName.equals("C") || collationName.equals("POSIX");
    }
}
