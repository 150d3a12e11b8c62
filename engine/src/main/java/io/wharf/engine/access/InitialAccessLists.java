package io.wharf.engine.access;

import com.google.common.collect.Sets;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.Identity;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.sql.command.Command;
import io.wharf.sql.system.RelationIndex;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the owners and grants of the objects that one statement of {@code principal} creates in {@code catalog}. */
record InitialAccessLists(SessionAccess session, Principal principal, SchemaCatalog catalog) {
    /** Gives a new object its access list. A temporary object has none, and belongs to the session. */
    Stream<SchemaChange> addOwnership(SchemaChange change, String commandTag) {
        String roleId = principal.getRoleId();
        Stream<SchemaChange> changes = switch (change) {
            case SchemaChange.CreateSchema(String name) when Securable.isStateSchema(name) -> Stream.of(change);
            case SchemaChange.DropSchema(String name) when Securable.isStateSchema(name) -> Stream.of(change);
            case SchemaChange.CreateRelation(RelationDefinition relation)
            when Securable.isStateSchema(relation.schemaName()) -> Stream.of(change);
            case SchemaChange.CreateSchema(String name)
            when !session.isTemporary(name) ->
                Stream.of(
                        change,
                        new SchemaChange.ReplaceAccessList(
                                new AccessKey.Schema(name), null, new AccessList(roleId, Map.of())));
            case SchemaChange.CreateRelation(RelationDefinition relation)
            when !session.isTemporary(relation.schemaName()) ->
                Stream.of(
                        requireSameOwner(relation.schemaName()),
                        change,
                        new SchemaChange.ReplaceAccessList(
                                new AccessKey.Relation(relation.id()),
                                null,
                                commandTag.equals(Command.CloneTable.RESTORE_TAG)
                                        ? createRestoredList(relation)
                                        : relation instanceof SequenceDefinition sequence
                                                ? createSequenceList(sequence)
                                                : createInitialList(relation.schemaName(), false)));
            case SchemaChange.AlterRelation(RelationDefinition relation)
            when !relation.schemaName()
                    .equals(StatementChecker.getRelation(catalog, relation.id()).schemaName()) ->
                Stream.of(requireSameOwner(relation.schemaName()), change);
            case SchemaChange.DropSchema(String name) -> Stream.of(requireSameOwner(name), change);
            default -> Stream.of(change);
        };
        return Stream.concat(
                changes,
                switch (change) {
                    case SchemaChange.CreateRelation(TableDefinition table) -> grantOnNewSequences(table, List.of());
                    case SchemaChange.AlterRelation(TableDefinition table) ->
                        grantOnNewSequences(
                                table,
                                ((TableDefinition) StatementChecker.getRelation(catalog, table.id())).identities());
                    case SchemaChange.AlterRelation(SequenceDefinition sequence) -> {
                        checkOwningTable(sequence, getOwnList(sequence).owner());
                        yield Stream.empty();
                    }
                    default -> Stream.empty();
                });
    }

    /** Applies the default privileges to the implicit sequences that {@code table} gains. */
    private Stream<SchemaChange> grantOnNewSequences(TableDefinition table, List<Identity> oldIdentities) {
        AccessList list = createInitialList(table.schemaName(), true).withOwner(null);
        return list.privilegesByGrantee().isEmpty() || session.isTemporary(table.schemaName())
                ? Stream.empty()
                : table.identities().stream()
                        .filter(identity ->
                                oldIdentities.stream().noneMatch(old -> old.columnId() == identity.columnId()))
                        .map(identity -> new SchemaChange.ReplaceAccessList(
                                new AccessKey.ColumnSequence(table.id(), identity.columnId()), null, list));
    }

    /** A restored relation has no grants. A sequence gets the owner of its table. */
    private AccessList createRestoredList(RelationDefinition relation) {
        Optional<RelationDefinition> table =
                relation instanceof SequenceDefinition sequence && sequence.owningColumn() != null
                        ? catalog.findRelation(sequence.owningColumn().tableId())
                        : Optional.empty();
        return new AccessList(table.isPresent() ? getOwnList(table.get()).owner() : principal.getRoleId(), Map.of());
    }

    /** A stored sequence that continues an implicit one keeps its owner and grants. */
    private AccessList createSequenceList(SequenceDefinition sequence) {
        return RelationIndex.of(catalog)
                .findSequence(sequence.id())
                .map(this::getOwnList)
                .orElseGet(() -> {
                    checkOwningTable(sequence, principal.getRoleId());
                    return createInitialList(sequence.schemaName(), true);
                });
    }

    private void checkOwningTable(SequenceDefinition sequence, @Nullable String ownerId) {
        if (Optional.ofNullable(sequence.owningColumn())
                .flatMap(column -> catalog.findRelation(column.tableId()))
                .filter(table -> !Objects.equals(getOwnList(table).owner(), ownerId))
                .isPresent()) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "sequence must have same owner as table it is linked to");
        }
    }

    private AccessList getOwnList(RelationDefinition relation) {
        return session.getDatabase().getRelation(catalog, relation).getOwnList(principal.getPolicy());
    }

    /** Changes refer to a schema by name, so they must not apply to a schema that another role has created under that name since. */
    private SchemaChange requireSameOwner(String schemaName) {
        return new SchemaChange.RequireOwner(
                new AccessKey.Schema(schemaName),
                session.getDatabase()
                        .getSchema(catalog, schemaName)
                        .getOwnList(principal.getPolicy())
                        .owner());
    }

    private AccessList createInitialList(String schemaName, boolean forSequences) {
        String roleId = principal.getRoleId();
        Map<String, Set<Privilege>> grants = new TreeMap<>();
        for (AccessKey key : List.of(
                new AccessKey.DefaultPrivileges(roleId, null, forSequences),
                new AccessKey.DefaultPrivileges(roleId, schemaName, forSequences))) {
            AccessList defaults = catalog.getAccessLists().get(key);
            if (defaults != null) {
                defaults.privilegesByGrantee()
                        .forEach((grantee, privileges) -> grants.merge(grantee, privileges, Sets::union));
            }
        }
        AccessList globalDefaults =
                catalog.getAccessLists().get(new AccessKey.DefaultPrivileges(roleId, null, forSequences));
        return new AccessList(
                roleId,
                grants,
                Map.of(),
                globalDefaults == null ? Set.of() : globalDefaults.revokedOwnerPrivileges(),
                null);
    }
}
