package io.wharf.data;

import org.jspecify.annotations.Nullable;

/** Identifies an {@link AccessList} in a {@link SchemaCatalog}. */
public sealed interface AccessKey {
    record Schema(String schemaName) implements AccessKey {}

    record Relation(long relationId) implements AccessKey {}

    /** The initial grants of the relations that {@code roleId} creates in {@code schemaName}, or in any schema if it is null. */
    record DefaultPrivileges(String roleId, @Nullable String schemaName) implements AccessKey {}

    /** Its list grants nothing. In place of an owner, it has the id of the database's last decision on a change of roles. */
    record PolicyDecision() implements AccessKey {}
}
