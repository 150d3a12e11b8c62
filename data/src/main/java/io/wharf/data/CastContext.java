package io.wharf.data;

/** Where PostgreSQL allows a cast. Each context also allows the casts of the contexts before it. */
public enum CastContext {
    IMPLICIT,
    ASSIGNMENT,
    EXPLICIT
}
