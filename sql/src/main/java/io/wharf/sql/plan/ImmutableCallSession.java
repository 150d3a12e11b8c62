package io.wharf.sql.plan;

import io.wharf.data.SessionContext;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The session for calls of immutable functions, whose results depend on no session state. */
enum ImmutableCallSession implements SessionContext {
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
    public List<String> getSearchPath() {
        throw createError();
    }

    @Override
    public String findSetting(String name) {
        throw createError();
    }

    @Override
    public void changeSetting(String name, @Nullable String value, boolean transactionLocal) {
        throw createError();
    }

    private static IllegalStateException createError() {
        return new IllegalStateException("an immutable function used session state");
    }
}
