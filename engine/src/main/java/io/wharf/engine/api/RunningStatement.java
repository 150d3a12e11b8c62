package io.wharf.engine.api;

/** A statement that a session is executing. {@code text} may be truncated, and holds no parameter values. */
public record RunningStatement(
        int processId,
        String databaseName,
        String userName,
        String roleId,
        long elapsedMicros,
        long changedRowCount,
        String text) {}
