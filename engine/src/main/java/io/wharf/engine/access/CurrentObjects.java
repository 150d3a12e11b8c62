package io.wharf.engine.access;

import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.RelationDefinition;
import io.wharf.data.RowSecurity;
import io.wharf.data.SchemaCatalog;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The schemas and relations whose privileges apply to a statement: the newest committed ones, with the transaction's own changes.
 *
 * @param snapshot the catalog that the statement is bound to
 * @param base {@code snapshot} without the transaction's own changes
 * @param latest the newest committed catalog. Where it differs from {@code base}, it overrides {@code snapshot}
 */
public record CurrentObjects(Securable database, SchemaCatalog snapshot, SchemaCatalog base, SchemaCatalog latest) {
    public Securable getSchema(String schemaName) {
        return database.getSchema(selectCatalog(new AccessKey.Schema(schemaName)), schemaName);
    }

    public Securable getRelation(RelationDefinition relation) {
        AccessKey key = AccessKey.createForRelation(relation);
        // An implicit sequence has the owner of its table.
        boolean mayHaveNewOwner = key instanceof AccessKey.ColumnSequence sequence
                && !selectCatalog(new AccessKey.Relation(sequence.tableId())).equals(snapshot);
        return database.getRelation(mayHaveNewOwner ? latest : selectCatalog(key), getDefinition(relation));
    }

    /** Returns {@code relation} itself if it has been dropped. */
    RelationDefinition getDefinition(RelationDefinition relation) {
        return (isChangedConcurrently(relation) ? latest : snapshot)
                .findRelation(relation.id())
                .orElse(relation);
    }

    /** Returns whether another transaction has altered or dropped {@code relation} since the snapshot. */
    boolean isChangedConcurrently(RelationDefinition relation) {
        return !base.equals(latest) && !base.findRelation(relation.id()).equals(latest.findRelation(relation.id()));
    }

    /** Returns whether another transaction has replaced or dropped one of {@code functionIds} since the snapshot. */
    boolean hasChangedFunction(Set<Long> functionIds) {
        return !base.equals(latest)
                && functionIds.stream().anyMatch(id -> !base.findRelation(id).equals(latest.findRelation(id)));
    }

    /** Returns whether another transaction has changed which rows of the table its policies show. */
    boolean hasChangedRowSecurity(long tableId) {
        RowSecurity security = latest.getRowSecurity(tableId);
        return security.enabled()
                && !base.equals(latest)
                && (!security.equals(base.getRowSecurity(tableId)) || hasChangedOwner(tableId));
    }

    boolean hasChangedOwner(long relationId) {
        AccessKey key = new AccessKey.Relation(relationId);
        return !Optional.ofNullable(base.getAccessLists().get(key))
                .map(AccessList::owner)
                .equals(Optional.ofNullable(latest.getAccessLists().get(key)).map(AccessList::owner));
    }

    boolean isDroppedConcurrently(RelationDefinition relation) {
        return isChangedConcurrently(relation)
                && latest.findRelation(relation.id()).isEmpty();
    }

    private SchemaCatalog selectCatalog(AccessKey key) {
        return base.equals(latest)
                        || Objects.equals(
                                base.getAccessLists().get(key),
                                latest.getAccessLists().get(key))
                ? snapshot
                : latest;
    }
}
