package io.wharf.sql.parser;

import io.wharf.common.WharfException;
import java.util.Set;

/** All text compares bytewise, so only the collations with that order exist. */
public final class Collations {
    private static final Set<String> BYTEWISE_NAMES =
            Set.of("default", "C", "POSIX", "ucs_basic", "pg_c_utf8", "C.utf8");

    private Collations() {}

    /** Throws 0A000 unless {@code collationName} orders text bytewise. */
    public static void checkCollation(String collationName) {
        if (!BYTEWISE_NAMES.contains(collationName)) {
            throw WharfException.createUnsupported("collation \"" + collationName + "\"");
        }
    }
}
