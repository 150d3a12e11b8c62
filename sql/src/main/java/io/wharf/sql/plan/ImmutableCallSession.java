package io.wharf.sql.plan;

import io.wharf.data.PartialSession;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** The session for calls of immutable functions, whose results depend on no session state. */
enum ImmutableCallSession implements PartialSession {
    INSTANCE;

    @Override
    public ZoneId getTimeZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public long getTransactionStartMicros() {
        throw createError();
    }

    @Override
    public long getStatementStartMicros() {
        throw createError();
    }

    @Override
    public String getUserName() {
        throw createError();
    }

    @Override
    public String getDatabaseName() {
        throw createError();
    }

    @Override
    public int getProcessId() {
        throw createError();
    }

    @Override
    public RuntimeException createUnavailableError(String stateName) {
        return createError();
    }

    private static IllegalStateException createError() {
        return new IllegalStateException("an immutable function used session state");
    }
}
