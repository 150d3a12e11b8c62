package io.wharf.executor.local.summary;

import io.wharf.data.SessionContext;
import io.wharf.executor.local.runtime.FallbackException;
import java.time.ZoneId;
import java.util.List;

/** The part of a session that a summary's expressions can read after its statement has ended. */
record DetachedSession(
        ZoneId getTimeZone,
        long getTransactionStartMicros,
        long getStatementStartMicros,
        String getUserName,
        String getDatabaseName,
        int getProcessId)
        implements SessionContext {

    static DetachedSession copySession(SessionContext session) {
        return new DetachedSession(
                session.getTimeZone(),
                session.getTransactionStartMicros(),
                session.getStatementStartMicros(),
                session.getUserName(),
                session.getDatabaseName(),
                session.getProcessId());
    }

    @Override
    public List<String> getSearchPath() {
        throw new FallbackException("a detached session has no search path");
    }

    @Override
    public String findSetting(String name) {
        throw new FallbackException("a detached session has no setting " + name);
    }

    @Override
    public void changeSetting(String name, String value, boolean transactionLocal) {
        throw new FallbackException("a detached session has no setting " + name);
    }
}
