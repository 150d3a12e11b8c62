package io.wharf.executor;

import io.wharf.common.WharfException;
import io.wharf.data.PartialSession;
import io.wharf.data.TimeZones;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;

/** A session with a chosen time zone, whose clock stands at 1970. */
public record FixedSession(ZoneId getTimeZone) implements PartialSession {
    /** A session in a time zone that changes to daylight saving time during the generated data. */
    public static final FixedSession NEW_YORK = new FixedSession(TimeZones.parseZone("America/New_York"));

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
    public Optional<String> findTypeName(long oid) {
        return Optional.of("status");
    }

    @Override
    public RuntimeException createUnavailableError(String stateName) {
        return WharfException.createUnsupported(stateName + " outside a session");
    }
}
