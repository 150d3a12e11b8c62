package io.wharf.sql.function;

/** When a function returns the same result for the same arguments. */
public enum Volatility {
    /** Always. */
    IMMUTABLE,
    /** Within one statement: the result depends on the session context. */
    STABLE,
    /** Not even within one statement. */
    VOLATILE
}
