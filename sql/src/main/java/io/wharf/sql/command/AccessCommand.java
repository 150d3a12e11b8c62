package io.wharf.sql.command;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes roles or privileges. */
public sealed interface AccessCommand extends Command.Utility {
    /** A null flag leaves that attribute as it is. If {@code changesPassword}, a null {@code password} removes it. */
    record RoleOptions(
            @Nullable Boolean superuser,
            @Nullable Boolean canLogin,
            @Nullable Boolean canCreateDatabase,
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

    record DropRoles(List<String> names, boolean ifExists) implements AccessCommand {}

    /** {@code GRANT roleNames TO memberNames}, or the REVOKE. */
    record ChangeMembership(boolean grant, List<String> roleNames, List<String> memberNames) implements AccessCommand {}

    enum TargetKind {
        TABLE,
        ALL_TABLES_IN_SCHEMA,
        SCHEMA,
        DATABASE,
        COMPUTE_GROUP
    }

    /**
     * GRANT or REVOKE on objects.
     *
     * @param privilegeNames in upper case; empty for ALL PRIVILEGES
     * @param targetNames each name as its dot-separated parts
     */
    record ChangePrivileges(
            boolean grant,
            List<String> privilegeNames,
            TargetKind targetKind,
            List<List<String>> targetNames,
            List<String> granteeNames)
            implements AccessCommand {}
}
