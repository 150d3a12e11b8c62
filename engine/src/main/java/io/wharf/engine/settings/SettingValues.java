package io.wharf.engine.settings;

import io.wharf.data.TimeZones;
import io.wharf.sql.command.Command.IsolationLevel;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One immutable assignment of values to all parameters, with the values that statements read already parsed. */
public final class SettingValues {
    private static final long BYTES_PER_ENTRY = 48;

    private final Map<String, String> valuesByKey;
    private final long sizeBytes;
    private final ZoneId timeZone;
    private final List<String> searchPath;
    private final long statementTimeoutMillis;
    private final long idleTransactionTimeoutMillis;
    private final boolean strongReads;
    private final IsolationLevel defaultIsolationLevel;
    private final boolean defaultReadOnly;

    private SettingValues(Map<String, String> valuesByKey) {
        this.valuesByKey = valuesByKey;
        timeZone = TimeZones.parseZone(getValue(Settings.TIME_ZONE));
        searchPath = SearchPaths.parsePath(getValue(Settings.SEARCH_PATH), getCurrentUserName());
        statementTimeoutMillis =
                Normalizers.parseMillis(Settings.STATEMENT_TIMEOUT, getValue(Settings.STATEMENT_TIMEOUT));
        idleTransactionTimeoutMillis =
                Normalizers.parseMillis(Settings.IDLE_TRANSACTION_TIMEOUT, getValue(Settings.IDLE_TRANSACTION_TIMEOUT));
        strongReads = getValue(Settings.READ_CONSISTENCY).equals("strong");
        defaultIsolationLevel = Settings.parseIsolationLevel(getValue(Settings.DEFAULT_ISOLATION));
        defaultReadOnly = getValue(Settings.DEFAULT_READ_ONLY).equals("on");
        long textLength = 0;
        for (Map.Entry<String, String> entry : valuesByKey.entrySet()) {
            textLength += entry.getKey().length() + entry.getValue().length();
        }
        sizeBytes = textLength + BYTES_PER_ENTRY * (valuesByKey.size() + searchPath.size());
    }

    /**
     * Returns the values at the start of a session.
     *
     * @param serverValues the values of constant parameters, by key
     * @param clientValues the parameters of the startup message, which are validated
     */
    public static SettingValues create(Map<String, String> serverValues, Map<String, String> clientValues) {
        Map<String, String> valuesByKey = new HashMap<>();
        Settings.getAllSettings().forEach(setting -> valuesByKey.put(setting.getKey(), setting.defaultValue()));
        valuesByKey.putAll(serverValues);
        clientValues.forEach((name, value) -> {
            Setting setting = Settings.getSetting(name);
            valuesByKey.put(setting.getKey(), setting.normalizer().normalizeValue(setting.name(), value));
        });
        return new SettingValues(valuesByKey);
    }

    /** Returns these values as they are after SET ROLE. */
    public SettingValues withRole(String roleName, boolean isSuperuser) {
        return withValue(Settings.ROLE, roleName).withValue(Settings.IS_SUPERUSER, Settings.formatBoolean(isSuperuser));
    }

    public SettingValues withValue(String key, String normalizedValue) {
        Map<String, String> changedValues = new HashMap<>(valuesByKey);
        changedValues.put(key, normalizedValue);
        return new SettingValues(changedValues);
    }

    /** Adds an empty value for each custom parameter that only {@code other} has. */
    SettingValues withKeysOf(SettingValues other) {
        if (other == this || valuesByKey.keySet().containsAll(other.valuesByKey.keySet())) {
            return this;
        }
        Map<String, String> changedValues = new HashMap<>(valuesByKey);
        other.valuesByKey.keySet().forEach(key -> changedValues.putIfAbsent(key, ""));
        return new SettingValues(changedValues);
    }

    /** Returns an estimate of the heap for these values. */
    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns null for an unknown key, and for a custom parameter that was never set. */
    public @Nullable String findValue(String key) {
        return valuesByKey.get(key);
    }

    /** Returns the value of a built-in parameter. */
    public String getValue(String key) {
        return Objects.requireNonNull(valuesByKey.get(key), key);
    }

    /** Returns the value of {@code current_user}. */
    public String getCurrentUserName() {
        String roleName = getValue(Settings.ROLE);
        return roleName.equals(Settings.NO_ROLE) ? getValue(Settings.SESSION_AUTHORIZATION) : roleName;
    }

    public ZoneId getTimeZone() {
        return timeZone;
    }

    public List<String> getSearchPath() {
        return searchPath;
    }

    public long getStatementTimeoutMillis() {
        return statementTimeoutMillis;
    }

    public long parseLockTimeoutMillis() {
        return Normalizers.parseMillis(Settings.LOCK_TIMEOUT, getValue(Settings.LOCK_TIMEOUT));
    }

    public long getIdleTransactionTimeoutMillis() {
        return idleTransactionTimeoutMillis;
    }

    public boolean hasStrongReads() {
        return strongReads;
    }

    public IsolationLevel getDefaultIsolationLevel() {
        return defaultIsolationLevel;
    }

    public boolean isDefaultReadOnly() {
        return defaultReadOnly;
    }

    /** Returns whether {@code client_min_messages} admits {@code severity}, such as NOTICE. */
    public boolean admitsMessage(String severity) {
        return Settings.MESSAGE_LEVELS.indexOf(severity.toLowerCase(Locale.ROOT))
                >= Settings.MESSAGE_LEVELS.indexOf(getValue(Settings.CLIENT_MIN_MESSAGES));
    }
}
