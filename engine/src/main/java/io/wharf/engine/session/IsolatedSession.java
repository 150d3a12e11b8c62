package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.settings.Setting;
import io.wharf.engine.settings.SettingValues;
import io.wharf.engine.settings.Settings;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The copy of a session's state that another role's expressions read and change. It ends with their statement. */
final class IsolatedSession {
    /** These parameters are rights of the session or modes of its transaction, of which there is no copy. */
    private static final Set<String> RESTRICTED_KEYS = Set.of(
            Settings.ROLE, Settings.REPLICATION_ROLE, Settings.TRANSACTION_ISOLATION, Settings.TRANSACTION_READ_ONLY);

    /** No memory account counts the copy. */
    private static final long MAX_ADDED_BYTES = 1 << 20;

    final CurrentValues currentValues = new CurrentValues();
    private final SettingValues initialValues;
    private volatile SettingValues values;

    IsolatedSession(SettingValues initialValues) {
        this.initialValues = initialValues;
        this.values = initialValues;
    }

    /** As {@link SessionState#findSetting}. Only the modes of the transaction are those of {@code session}. */
    @Nullable
    String findSetting(SessionState session, String name) {
        String key = name.toLowerCase(Locale.ROOT);
        return key.equals(Settings.TRANSACTION_ISOLATION) || key.equals(Settings.TRANSACTION_READ_ONLY)
                ? session.findSetting(key)
                : values.findValue(key);
    }

    /** Sets a parameter of the copy, to its value at the start of the statement if {@code value} is null. */
    void changeSetting(Setting setting, @Nullable String value) {
        String key = setting.getKey();
        if (RESTRICTED_KEYS.contains(key)) {
            throw new WharfException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "cannot set parameter \"%s\" within security-restricted operation".formatted(setting.name()));
        }
        String newValue = value != null ? value : Objects.requireNonNullElse(initialValues.findValue(key), "");
        SettingValues newValues = values.withValue(key, setting.normalizer().normalizeValue(setting.name(), newValue));
        if (newValues.getSizeBytes() - initialValues.getSizeBytes() > MAX_ADDED_BYTES) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the parameters that a security-restricted operation sets exceed %d bytes"
                            .formatted(MAX_ADDED_BYTES));
        }
        values = newValues;
    }
}
