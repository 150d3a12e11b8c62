package io.wharf.engine.settings;

import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Role;
import io.wharf.common.RoleQuota;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The limits of a role that has logged in. They are session defaults that only a superuser stores, and a session reads them from the
 * policy and never from its own settings. So it cannot lift them, and a change applies to open sessions.
 */
public record RoleLimits(Map<String, String> valuesByKey, long maxStatementMillis, RoleQuota quota) {
    static final String MAX_LARGE_QUERIES = "max_large_queries";
    static final String MAX_STATEMENT_TIME = "max_statement_time";
    static final String TEMP_FILE_LIMIT = "temp_file_limit";
    public static final Set<String> KEYS = Set.of(MAX_LARGE_QUERIES, MAX_STATEMENT_TIME, TEMP_FILE_LIMIT);

    /** A superuser has no limits, so that none can keep an administrator from removing it. */
    public static RoleLimits resolveLimits(AccessPolicy policy, String roleName, @Nullable String databaseId) {
        Map<String, String> defaults = policy.findRole(roleName)
                .filter(role -> !role.superuser())
                .map(Role::id)
                .map(roleId -> policy.resolveDefaults(roleId, databaseId))
                .orElse(Map.of());
        Map<String, String> values = KEYS.stream()
                .collect(Collectors.toUnmodifiableMap(
                        key -> key,
                        key -> defaults.getOrDefault(
                                key, Settings.getSetting(key).defaultValue())));
        return new RoleLimits(
                values,
                Normalizers.parseMillis(MAX_STATEMENT_TIME, values.getOrDefault(MAX_STATEMENT_TIME, "")),
                new RoleQuota(
                        roleName,
                        Integer.parseInt(values.getOrDefault(MAX_LARGE_QUERIES, "")),
                        Normalizers.parseSizeLimit(TEMP_FILE_LIMIT, values.getOrDefault(TEMP_FILE_LIMIT, ""))));
    }

    /** Throws 42501 if {@code setting} is a limit. */
    public static void rejectChange(Setting setting) {
        if (KEYS.contains(setting.getKey())) {
            throw new WharfException(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "permission denied to set parameter \"%s\"".formatted(setting.name()))
                    .withHint("A superuser sets it with ALTER ROLE ... SET.");
        }
    }

    /** Returns the lower of {@code timeoutMillis} and the limit, where 0 is none. */
    public long limitTimeout(long timeoutMillis) {
        return timeoutMillis == 0 || maxStatementMillis == 0
                ? Math.max(timeoutMillis, maxStatementMillis)
                : Math.min(timeoutMillis, maxStatementMillis);
    }
}
