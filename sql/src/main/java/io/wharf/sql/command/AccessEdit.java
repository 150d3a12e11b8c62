package io.wharf.sql.command;

import io.wharf.data.RowPolicy;
import io.wharf.data.TableDefinition;
import io.wharf.sql.ast.SchemaSyntax;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transactional statement that changes owners or grants of schemas and relations. The engine resolves its names, because the
 * result depends on the user and on the cluster's roles. A relation's name is the list of its dot-separated parts.
 */
public sealed interface AccessEdit extends Command {
    /** The role name that stands for the session's current role. No identifier is empty. */
    String CURRENT_USER = "";

    /** The role name that stands for the user who logged in. No identifier has a zero byte. */
    String SESSION_USER = "\0";

    /** CREATE SCHEMA with AUTHORIZATION. A null {@code schemaName} stands for the owner's name. */
    record CreateOwnedSchema(@Nullable String schemaName, boolean ifNotExists, String ownerName)
            implements AccessEdit {}

    record ChangeRelationPrivileges(PrivilegeChange change, List<List<String>> relationNames, boolean forSequences)
            implements AccessEdit {}

    /** {@code ON ALL TABLES IN SCHEMA}, or {@code ALL SEQUENCES}. */
    record ChangeAllRelationPrivileges(PrivilegeChange change, List<String> schemaNames, boolean forSequences)
            implements AccessEdit {}

    record ChangeSchemaPrivileges(PrivilegeChange change, List<String> schemaNames) implements AccessEdit {}

    /** If {@code schemaNames} is empty, it applies to every schema. */
    record ChangeDefaultPrivileges(
            PrivilegeChange change, List<String> roleNames, List<String> schemaNames, boolean forSequences)
            implements AccessEdit {}

    record SetRelationOwner(List<String> relationName, SchemaSyntax.ObjectKind kind, boolean ifExists, String ownerName)
            implements AccessEdit {}

    /** A null flag stays as it is. */
    record SetRowSecurity(
            List<String> tableName,
            boolean ifExists,
            @Nullable Boolean enabled,
            @Nullable Boolean forced) implements AccessEdit {}

    /** Removes the policy {@code name}, and adds {@code replacement}, whose roles become {@code roleNames} unless that is empty. */
    record ReplacePolicy(
            String commandTag,
            TableDefinition table,
            String name,
            @Nullable RowPolicy replacement,
            List<String> roleNames)
            implements AccessEdit {}

    record SetSchemaOwner(String schemaName, String ownerName) implements AccessEdit {}

    record ReassignOwned(List<String> roleNames, String ownerName) implements AccessEdit {}

    record DropOwned(List<String> roleNames, boolean cascade) implements AccessEdit {}

    default String getCommandTag() {
        return switch (this) {
            case ChangeRelationPrivileges edit -> edit.change().getCommandTag();
            case ChangeAllRelationPrivileges edit -> edit.change().getCommandTag();
            case ChangeSchemaPrivileges edit -> edit.change().getCommandTag();
            case ChangeDefaultPrivileges _ -> "ALTER DEFAULT PRIVILEGES";
            case SetRelationOwner edit -> "ALTER " + edit.kind();
            case SetRowSecurity _ -> "ALTER TABLE";
            case ReplacePolicy edit -> edit.commandTag();
            case CreateOwnedSchema _ -> "CREATE SCHEMA";
            case SetSchemaOwner _ -> "ALTER SCHEMA";
            case ReassignOwned _ -> "REASSIGN OWNED";
            case DropOwned _ -> "DROP OWNED";
        };
    }
}
