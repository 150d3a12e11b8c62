package io.wharf.data;

import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The session state that expressions can read. */
public interface SessionContext {
    ZoneId getTimeZone();

    /** Returns the value of {@code now()}, in microseconds since 1970 UTC. */
    long getTransactionStartMicros();

    long getStatementStartMicros();

    String getUserName();

    String getDatabaseName();

    int getProcessId();

    List<String> getSearchPath();

    /** Returns the value that SHOW prints, or null if the setting is unknown. */
    @Nullable
    String findSetting(String name);

    /** Changes a setting as {@code set_config} does. */
    void changeSetting(String name, String value, boolean transactionLocal);
}
