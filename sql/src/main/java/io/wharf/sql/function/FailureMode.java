package io.wharf.sql.function;

/** The inputs for which one call or cast raises an error, from none to the most likely. */
public enum FailureMode {
    NEVER,
    /**
     * Only a date or timestamp near the ends of its range, an infinite one unless the result is a date or timestamp too, or any value if a
     * constant argument, such as a unit, is invalid. All other arguments are constants.
     */
    AT_RANGE_LIMITS,
    /** Unusual values, such as those that overflow. */
    ON_UNUSUAL_INPUT,
    /** Ordinary values, which users exclude with a preceding condition: a divisor of 0, or text in another format. */
    ON_ORDINARY_INPUT;

    /** Returns whether the operation may be applied to rows that a security barrier hides. */
    public boolean isLeakproof() {
        return this == NEVER;
    }

    /** Returns whether the operation must be applied only to the rows that reach it in the query as written. */
    public boolean canFail() {
        return this == ON_UNUSUAL_INPUT || this == ON_ORDINARY_INPUT;
    }
}
