package io.wharf.data;

import org.jspecify.annotations.Nullable;

/** Identifies an {@link AccessList} in a {@link SchemaCatalog}. */
public sealed interface AccessKey {
    record Schema(String schemaName) implements AccessKey {}

    record Relation(long relationId) implements AccessKey {}

    /** The initial grants of the relations that {@code roleId} creates in {@code schemaName}, or in any schema if it is null. */
    record DefaultPrivileges(String roleId, @Nullable String schemaName, boolean forSequences) implements AccessKey {
        public DefaultPrivileges(String roleId, @Nullable String schemaName) {
            this(roleId, schemaName, false);
        }
    }

    /** The grants on an implicit sequence. Its list has no owner, because that is the table's. */
    record ColumnSequence(long tableId, int columnId) implements AccessKey {}

    static AccessKey createForRelation(RelationDefinition relation) {
        return relation instanceof SequenceDefinition sequence && sequence.implicit() && sequence.owningColumn() != null
                ? new ColumnSequence(
                        sequence.owningColumn().tableId(),
                        sequence.owningColumn().columnId())
                : new Relation(relation.id());
    }

    /** Its list grants nothing. In place of an owner, it has the id of the database's last decision on a change of roles. */
    record PolicyDecision() implements AccessKey {}

    /** Its list grants nothing. In place of an owner, it has a token that changes before the locks of an evicted node are released. */
    record LockFence() implements AccessKey {}
}
