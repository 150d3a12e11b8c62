package io.wharf.catalog;

import org.jspecify.annotations.Nullable;

/** The initial {@code value} of the run-time parameter {@code key} in the sessions of {@code scope}. */
public record SessionDefault(Scope scope, String key, String value) {
    /** A null id stands for all roles or all databases. */
    public record Scope(@Nullable String roleId, @Nullable String databaseId) {
        boolean includesSession(String sessionRoleId, @Nullable String sessionDatabaseId) {
            return (roleId == null || roleId.equals(sessionRoleId))
                    && (databaseId == null || databaseId.equals(sessionDatabaseId));
        }

        /** A default with a higher precedence overrides the others. */
        int getPrecedence() {
            return (roleId == null ? 0 : 2) + (databaseId == null ? 0 : 1);
        }
    }
}
