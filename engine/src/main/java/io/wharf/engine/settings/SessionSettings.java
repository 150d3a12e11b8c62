package io.wharf.engine.settings;

import io.wharf.common.memory.MemoryAccount;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A session's parameters. Changes are transactional. */
public final class SessionSettings {
    /**
     * A state that a rollback can restore.
     *
     * @param current the values in effect
     * @param afterCommit the values without those of SET LOCAL
     */
    public record State(SettingValues current, SettingValues afterCommit) {}

    private static final long MAX_UNACCOUNTED_BYTES = 16 << 10;

    private final SettingValues initialValues;
    private final MemoryAccount account;
    private long accountedBytes;
    private volatile State state;
    private @Nullable SettingValues reportedValues;

    public SessionSettings(SettingValues initialValues, MemoryAccount account) {
        this.account = account;
        this.initialValues = initialValues;
        this.state = new State(initialValues, initialValues);
    }

    public SettingValues getValues() {
        return state.current();
    }

    public State getState() {
        return state;
    }

    /** Sets a parameter, to its initial value if {@code value} is null. */
    public void changeValue(Setting setting, @Nullable String value, boolean transactionLocal) {
        String key = setting.getKey();
        String newValue = value != null ? value : Objects.requireNonNullElse(initialValues.findValue(key), "");
        storeValue(key, setting.normalizer().normalizeValue(setting.name(), newValue), transactionLocal);
    }

    private void storeValue(String key, String normalizedValue, boolean transactionLocal) {
        SettingValues current = state.current().withValue(key, normalizedValue);
        SettingValues afterCommit = state.afterCommit();
        if (!transactionLocal) {
            afterCommit = afterCommit == state.current() ? current : afterCommit.withValue(key, normalizedValue);
        }
        State newState = new State(current, afterCommit);
        long sizeBytes = computeAccountedBytes(newState);
        account.acquireBytes(sizeBytes - accountedBytes);
        accountedBytes = sizeBytes;
        state = newState;
    }

    public SettingValues getInitialValues() {
        return initialValues;
    }

    /** Sets the parameter {@code role}, which the caller has authorized, and with it {@code is_superuser}. */
    public void changeRole(String roleName, boolean isSuperuser, boolean transactionLocal) {
        storeValue(Settings.ROLE, roleName, transactionLocal);
        storeValue(Settings.IS_SUPERUSER, Settings.formatBoolean(isSuperuser), transactionLocal);
    }

    /** As in PostgreSQL, the role stays. */
    public void resetAllValues() {
        restoreState(new State(createResetValues(state.current()), createResetValues(state.afterCommit())));
    }

    private SettingValues createResetValues(SettingValues values) {
        return values.getValue(Settings.ROLE).equals(initialValues.getValue(Settings.ROLE))
                ? initialValues
                : initialValues
                        .withValue(Settings.ROLE, values.getValue(Settings.ROLE))
                        .withValue(Settings.IS_SUPERUSER, values.getValue(Settings.IS_SUPERUSER));
    }

    /** Ends the effect of SET LOCAL. */
    public void commitChanges() {
        if (state.current() != state.afterCommit()) {
            restoreState(new State(state.afterCommit(), state.afterCommit()));
        }
    }

    /** As in PostgreSQL, a custom parameter that has been set stays defined. */
    public void restoreState(State newState) {
        if (newState.equals(state)) {
            return;
        }
        SettingValues current = newState.current().withKeysOf(state.current());
        state = new State(current, newState.afterCommit() == newState.current() ? current : newState.afterCommit());
        releaseHeap();
        accountedBytes = computeAccountedBytes(state);
        account.addBytes(accountedBytes);
    }

    /** Call it when the session ends. */
    public void releaseHeap() {
        account.addBytes(-accountedBytes);
        accountedBytes = 0;
    }

    private static long computeAccountedBytes(State state) {
        return Math.max(0, state.current().getSizeBytes() + state.afterCommit().getSizeBytes() - MAX_UNACCOUNTED_BYTES);
    }

    /** Reports each reported parameter whose value differs from the last report. The first call reports all. */
    public void reportChanges(BiConsumer<String, String> reporter) {
        SettingValues oldValues = reportedValues;
        SettingValues newValues = state.current();
        if (oldValues == newValues) {
            return;
        }
        reportedValues = newValues;
        for (Setting setting : Settings.getAllSettings()) {
            String newValue = newValues.getValue(setting.getKey());
            if (setting.reported() && (oldValues == null || !newValue.equals(oldValues.getValue(setting.getKey())))) {
                reporter.accept(setting.name(), newValue);
            }
        }
    }
}
