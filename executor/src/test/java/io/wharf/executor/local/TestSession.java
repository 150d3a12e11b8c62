package io.wharf.executor.local;

import io.wharf.data.SessionContext;
import java.time.ZoneId;
import java.util.List;

/** A session in a time zone that changes to daylight saving time during the generated data. */
public enum TestSession implements SessionContext {
    INSTANCE;

    @Override
    public ZoneId getTimeZone() {
        return ZoneId.of("America/New_York");
    }

    @Override
    public long getTransactionStartMicros() {
        return 0;
    }

    @Override
    public long getStatementStartMicros() {
        return 0;
    }

    @Override
    public String getUserName() {
        return "admin";
    }

    @Override
    public String getDatabaseName() {
        return "wharf";
    }

    @Override
    public int getProcessId() {
        return 1;
    }

    @Override
    public List<String> getSearchPath() {
        return List.of("public");
    }

    @Override
    public String findSetting(String name) {
        return null;
    }

    @Override
    public void changeSetting(String name, String value, boolean transactionLocal) {
        throw new UnsupportedOperationException(name);
    }
}
