package io.wharf.sql.function;

import java.util.Locale;

/** A type that occurs only in the signatures of {@code pg_proc}. */
public enum PseudoType {
    RECORD(2249),
    CSTRING(2275),
    ANY(2276),
    ANYARRAY(2277),
    INTERNAL(2281),
    ANYELEMENT(2283),
    ANYNONARRAY(2776);

    private final long oid;

    PseudoType(long oid) {
        this.oid = oid;
    }

    public long getOid() {
        return oid;
    }

    public String getCatalogName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the value of {@code pg_type.typlen}. */
    public int getStorageLength() {
        return switch (this) {
            case CSTRING -> -2;
            case RECORD, ANYARRAY -> -1;
            case INTERNAL -> Long.BYTES;
            case ANY, ANYELEMENT, ANYNONARRAY -> Integer.BYTES;
        };
    }
}
