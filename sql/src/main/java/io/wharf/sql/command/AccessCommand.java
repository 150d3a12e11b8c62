package io.wharf.sql.command;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes roles, or privileges on databases or compute groups. It is not transactional. */
public sealed interface AccessCommand extends Command.Utility {
    /** A null attribute stays as it is, and a {@code connectionLimit} of -1 is none. If {@code changesPassword}, a null {@code password} removes it. */
    record RoleOptions(
            @Nullable Boolean superuser,
            @Nullable Boolean canLogin,
            @Nullable Boolean canCreateDatabase,
            @Nullable Boolean bypassesRowSecurity,
            @Nullable Integer connectionLimit,
            boolean changesPassword,
            @Nullable String password) {
        /** Omits the password. */
        @Override
        public String toString() {
            return "RoleOptions[superuser=%s, canLogin=%s, canCreateDatabase=%s]"
                    .formatted(superuser, canLogin, canCreateDatabase);
        }
    }

    record CreateRole(String name, RoleOptions options) implements AccessCommand {}

    record AlterRole(String name, RoleOptions options) implements AccessCommand {}

    /**
     * ALTER ROLE or ALTER DATABASE with SET, or with RESET if {@code values} is empty. A null name stands for all roles, databases or
     * parameters.
     */
    record ChangeDefault(
            @Nullable String roleName,
            @Nullable String databaseName,
            @Nullable String settingName,
            List<String> values) implements AccessCommand {}

    record DropRoles(List<String> names, boolean ifExists) implements AccessCommand {}

    /** {@code GRANT roleNames TO memberNames}, or the REVOKE. */
    record ChangeMembership(boolean grant, List<String> roleNames, List<String> memberNames) implements AccessCommand {}

    record ChangeDatabasePrivileges(PrivilegeChange change, List<String> databaseNames) implements AccessCommand {}

    record SetDatabaseOwner(String databaseName, String ownerName) implements AccessCommand {}

    record ChangeGroupPrivileges(PrivilegeChange change, List<String> groupNames) implements AccessCommand {}
}
