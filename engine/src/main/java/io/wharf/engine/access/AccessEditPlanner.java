package io.wharf.engine.access;

import io.wharf.catalog.Role;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.RowPolicy;
import io.wharf.data.RowSecurity;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.UserObject;
import io.wharf.data.ViewDefinition;
import io.wharf.data.ViewStates;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.command.AccessEdit;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.PrivilegeChange;
import io.wharf.sql.system.RelationIndex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Authorizes one {@link AccessEdit}, and translates it to the schema changes that it makes in one catalog. */
final class AccessEditPlanner {
    private final Principal user;
    private final SessionAccess session;
    private final BindEnvironment environment;
    private final SchemaCatalog catalog;
    private final Securable database;
    private final StatementChecker checker;
    private final Map<AccessKey, AccessList> updatedLists = new LinkedHashMap<>();
    private final List<SchemaChange> creations = new ArrayList<>();
    private final List<SchemaChange> drops = new ArrayList<>();
    private final List<String> notices = new ArrayList<>();

    AccessEditPlanner(Principal user, SessionAccess session, BindEnvironment environment, StatementChecker checker) {
        this.user = user;
        this.session = session;
        this.environment = environment;
        this.catalog = environment.catalog();
        this.database = session.getDatabase();
        this.checker = checker;
    }

    Command.ChangeSchema planEdit(AccessEdit command) {
        switch (command) {
            case AccessEdit.ChangeRelationPrivileges edit ->
                changeRelationPrivileges(
                        edit.change(),
                        edit.relationNames().stream()
                                .map(name -> resolveRelation(
                                        name,
                                        edit.forSequences()
                                                ? SchemaSyntax.ObjectKind.SEQUENCE
                                                : SchemaSyntax.ObjectKind.TABLE))
                                .toList());
            case AccessEdit.ChangeAllRelationPrivileges edit -> {
                edit.schemaNames().forEach(this::requireSchema);
                edit.schemaNames().forEach(name -> checker.requireSchemaPrivilege(user, name, Privilege.USAGE));
                changeRelationPrivileges(
                        edit.change(),
                        (edit.forSequences()
                                        ? RelationIndex.of(catalog).getSequences().stream()
                                        : catalog.getRelations().stream()
                                                .filter(relation -> relation instanceof TableDefinition
                                                        || relation instanceof ViewDefinition))
                                .filter(relation -> edit.schemaNames().contains(relation.schemaName()))
                                .toList());
            }
            case AccessEdit.ChangeSchemaPrivileges edit -> {
                ResolvedGrant grant = ResolvedGrant.resolveChange(edit.change(), Securable.Kind.SCHEMA, user);
                edit.schemaNames().forEach(name -> updateSchema(name, list -> grant.updateList(list, Set.of())));
            }
            case AccessEdit.ChangeDefaultPrivileges edit -> changeDefaultPrivileges(edit);
            case AccessEdit.SetRelationOwner edit -> setRelationOwner(edit);
            case AccessEdit.SetRowSecurity edit -> setRowSecurity(edit);
            case AccessEdit.ReplacePolicy edit -> replacePolicy(edit);
            case AccessEdit.SetSchemaOwner edit ->
                transferSchema(edit.schemaName(), user.resolveOwnRole(edit.ownerName()));
            case AccessEdit.CreateOwnedSchema edit -> createSchema(edit);
            case AccessEdit.ReassignOwned edit -> reassignOwned(edit);
            case AccessEdit.DropOwned edit -> dropOwned(edit);
        }
        List<SchemaChange> changes = new ArrayList<>(creations);
        updatedLists.forEach((key, list) -> {
            // The defaults of one schema only add privileges.
            boolean removed = key instanceof AccessKey.DefaultPrivileges defaults
                    && list.privilegesByGrantee().isEmpty()
                    && (defaults.schemaName() != null
                            || list.revokedOwnerPrivileges().isEmpty());
            changes.add(new SchemaChange.ReplaceAccessList(
                    key, catalog.getAccessLists().get(key), removed ? null : list));
        });
        changes.addAll(drops);
        if (command instanceof AccessEdit.DropOwned edit && !edit.cascade()) {
            Binder.checkVirtualColumns(drops, environment);
        }
        Command.ChangeSchema ddl = new Command.ChangeSchema(command.getCommandTag(), changes, notices);
        return command instanceof AccessEdit.DropOwned edit
                ? Binder.dropDependentLiterals(ddl, edit.cascade(), environment)
                : ddl;
    }

    private void createSchema(AccessEdit.CreateOwnedSchema edit) {
        Role owner = user.resolveOwnRole(edit.ownerName());
        String name = Objects.requireNonNullElse(edit.schemaName(), owner.name());
        checker.requireSchemaCreation(name);
        Command.ChangeSchema creation = Binder.bindCreateSchema(name, edit.ifNotExists(), environment);
        notices.addAll(creation.notices());
        if (creations.addAll(creation.changes())) {
            updatedLists.put(new AccessKey.Schema(name), new AccessList(owner.id(), Map.of()));
        }
    }

    private void changeRelationPrivileges(PrivilegeChange change, List<? extends RelationDefinition> relations) {
        change.granteeNames().stream()
                .filter(name -> !name.equals(AccessList.PUBLIC))
                .forEach(user::resolveRole);
        for (RelationDefinition relation : relations) {
            ResolvedGrant grant = ResolvedGrant.resolveChange(
                    change, Securable.Kind.selectForRelations(relation instanceof SequenceDefinition), relation, user);
            Set<Integer> droppedColumnIds = checker.getCurrentDefinition(relation) instanceof TableDefinition table
                    ? table.listDroppedColumnIds()
                    : Set.of();
            updateRelation(relation, list -> grant.updateList(list, droppedColumnIds));
        }
    }

    private void changeDefaultPrivileges(AccessEdit.ChangeDefaultPrivileges edit) {
        ResolvedGrant grant = ResolvedGrant.resolveChange(
                edit.change(), Securable.Kind.selectForRelations(edit.forSequences()), user);
        edit.schemaNames().forEach(this::requireSchema);
        for (String roleId : user.resolveOwnRoleIds(edit.roleNames())) {
            List<AccessKey.DefaultPrivileges> keys = edit.schemaNames().isEmpty()
                    ? List.of(new AccessKey.DefaultPrivileges(roleId, null, edit.forSequences()))
                    : edit.schemaNames().stream()
                            .map(name -> new AccessKey.DefaultPrivileges(roleId, name, edit.forSequences()))
                            .toList();
            for (AccessKey key : keys) {
                AccessList list = catalog.getAccessLists().getOrDefault(key, new AccessList(roleId, Map.of()));
                updatedLists.put(key, grant.updateList(list, Set.of()));
            }
        }
    }

    private void setRowSecurity(AccessEdit.SetRowSecurity edit) {
        if (edit.ifExists() && skipMissingRelation(edit.tableName())) {
            return;
        }
        RelationDefinition table = resolveRelation(edit.tableName(), SchemaSyntax.ObjectKind.TABLE);
        if (!(table instanceof TableDefinition)) {
            throw new WharfException(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a table".formatted(table.name()));
        }
        updateRowSecurity(
                table,
                security -> new RowSecurity(
                        Objects.requireNonNullElse(edit.enabled(), security.enabled()),
                        Objects.requireNonNullElse(edit.forced(), security.forced()),
                        security.policies()));
    }

    private void replacePolicy(AccessEdit.ReplacePolicy edit) {
        checker.requireSchemaUsage(edit.table());
        Set<String> roleIds = edit.roleNames().contains(AccessList.PUBLIC)
                ? Set.of(AccessList.PUBLIC)
                : edit.roleNames().stream()
                        .map(name -> user.resolveRole(name).id())
                        .collect(Collectors.toSet());
        RowPolicy policy = edit.replacement();
        updateRowSecurity(
                edit.table(),
                security -> security.replacePolicy(
                        edit.name(), policy == null || roleIds.isEmpty() ? policy : policy.withRoleIds(roleIds)));
    }

    private void updateRowSecurity(RelationDefinition table, UnaryOperator<RowSecurity> update) {
        updateRelation(table, list -> list.withRowSecurity(update.apply(list.getRowSecurity())));
    }

    /** Returns whether the relation is missing, in which case it adds a notice. */
    private boolean skipMissingRelation(List<String> nameParts) {
        boolean isMissing = findRelation(nameParts).isEmpty();
        if (isMissing) {
            notices.add("relation \"%s\" does not exist, skipping".formatted(nameParts.getLast()));
        }
        return isMissing;
    }

    private void setRelationOwner(AccessEdit.SetRelationOwner edit) {
        if (edit.ifExists() && skipMissingRelation(edit.relationName())) {
            return;
        }
        RelationDefinition relation = resolveRelation(edit.relationName(), edit.kind());
        Role owner = user.resolveOwnRole(edit.ownerName());
        if (relation instanceof SequenceDefinition sequence && sequence.owningColumn() != null) {
            checker.requireOwnership(sequence);
            if (!isOwnedBy(database.getRelation(catalog, sequence), Collections.singleton(owner.id()))) {
                throw new WharfException(
                                SqlState.FEATURE_NOT_SUPPORTED,
                                "cannot change owner of sequence \"%s\"".formatted(sequence.name()))
                        .withHint("Change the owner of its table.");
            }
            return;
        }
        transferRelation(relation, owner);
        catalog.getRelations().stream()
                .filter(other -> other instanceof SequenceDefinition sequence && sequence.isOwnedByTable(relation.id()))
                .forEach(sequence -> transferRelation(sequence, owner));
    }

    private void transferRelation(RelationDefinition relation, Role owner) {
        updateRelation(relation, list -> transferList(list, owner));
        if (!user.isSuperuser()
                && !isOwnedBy(database.getRelation(catalog, relation), Collections.singleton(owner.id()))) {
            checker.requireSchemaPrivilege(
                    new Principal(user.getPolicy(), owner.name()), relation.schemaName(), Privilege.CREATE);
        }
    }

    private void transferSchema(String schemaName, Role owner) {
        updateSchema(schemaName, list -> transferList(list, owner));
        user.requirePrivilege(database, Privilege.CREATE);
    }

    /** As in PostgreSQL, the former owner keeps no privilege. */
    static AccessList transferList(AccessList list, Role owner) {
        return removeGrantees(list, list.owner() == null ? Set.of() : Set.of(list.owner()))
                .withOwner(owner.id());
    }

    static AccessList removeGrantees(AccessList list, Set<String> granteeIds) {
        AccessList updated = list;
        for (String granteeId : granteeIds) {
            updated = updated.removeGrantee(granteeId);
        }
        return updated;
    }

    private void reassignOwned(AccessEdit.ReassignOwned edit) {
        Set<String> roleIds = user.resolveOwnRoleIds(edit.roleNames());
        Role owner = user.resolveOwnRole(edit.ownerName());
        List<String> schemaNames = listOwnedSchemas(roleIds);
        schemaNames.forEach(name -> transferSchema(name, owner));
        listOwnedRelations(roleIds).forEach(relation -> updateRelation(relation, list -> transferList(list, owner)));
    }

    private void dropOwned(AccessEdit.DropOwned edit) {
        Set<String> roleIds = user.resolveOwnRoleIds(edit.roleNames());
        Map<AccessKey, AccessList> lists = new HashMap<>(catalog.getAccessLists());
        Map<AccessKey, Securable> objects = database.listObjects(catalog);
        objects.forEach((key, object) -> lists.put(key, object.getOwnList(user.getPolicy())));
        lists.forEach((key, list) -> {
            Securable object = objects.get(key);
            boolean mayRevoke = object == null ? user.isOwner(list) : user.isOwner(object);
            if (roleIds.contains(list.owner())) {
                updatedLists.put(key, new AccessList(list.owner(), Map.of()));
            } else if (mayRevoke && roleIds.stream().anyMatch(list::referencesRole)) {
                updatedLists.put(
                        key,
                        removeGrantees(list, roleIds)
                                .withRowSecurity(list.getRowSecurity().removeRoles(roleIds)));
            }
        });
        List<String> schemaNames = listOwnedSchemas(roleIds);
        Set<Long> relationIds = new HashSet<>();
        listOwnedRelations(roleIds).forEach(relation -> relationIds.add(relation.id()));
        RelationIndex relations = RelationIndex.of(catalog);
        for (boolean extended = edit.cascade(); extended; ) {
            extended = relationIds.addAll(catalog.getRelations().stream()
                    .filter(relation -> schemaNames.contains(relation.schemaName())
                            || relationIds.stream()
                                    .anyMatch(
                                            id -> relation.readsRelation(id) || relations.usesSequenceOf(relation, id))
                            || (relation instanceof FunctionDefinition
                                    && ObjectReferences.listIds(relation).stream()
                                            .anyMatch(relationIds::contains)))
                    .map(RelationDefinition::id)
                    .toList());
        }
        if (relationIds.stream()
                .anyMatch(id -> catalog.findRelation(id).orElse(null) instanceof TableDefinition table
                        && !relationIds.contains(catalog.getStorageTable(table).id()))) {
            throw WharfException.createUnsupported("DROP OWNED of a partition without its table");
        }
        relationIds.forEach(id -> drops.add(new SchemaChange.DropRelation(id)));
        schemaNames.forEach(name -> drops.add(new SchemaChange.DropSchema(name)));
    }

    private List<String> listOwnedSchemas(Set<String> roleIds) {
        return catalog.getSchemaNames().stream()
                .filter(name -> isOwnedBy(database.getSchema(catalog, name), roleIds))
                .toList();
    }

    private List<RelationDefinition> listOwnedRelations(Set<String> roleIds) {
        return ViewStates.listUserRelations(catalog).stream()
                .filter(relation -> isOwnedBy(database.getRelation(catalog, relation), roleIds))
                .toList();
    }

    private boolean isOwnedBy(Securable object, Set<String> roleIds) {
        return roleIds.contains(object.getOwnList(user.getPolicy()).owner());
    }

    private void updateRelation(RelationDefinition relation, UnaryOperator<AccessList> update) {
        checker.requireOwnership(relation);
        rejectStateSchema(relation.schemaName());
        AccessKey key = AccessKey.createForRelation(relation);
        AccessList list = update.apply(database.getRelation(catalog, relation).getOwnList(user.getPolicy()));
        updatedLists.put(key, key instanceof AccessKey.ColumnSequence ? list.withOwner(null) : list);
        if (session.isTemporary(relation.schemaName())) {
            // A temporary view has no stored owner, so another role would read through it as a superuser.
            user.requireSuperuser("change the owner or grants of a temporary relation");
        }
    }

    private void updateSchema(String name, UnaryOperator<AccessList> update) {
        requireSchema(name);
        checker.requireSchemaOwnership(name);
        rejectStateSchema(name);
        updatedLists.put(
                new AccessKey.Schema(name),
                update.apply(database.getSchema(catalog, name).getOwnList(user.getPolicy())));
        if (session.isTemporary(name)) {
            user.requireSuperuser("change the owner or grants of a temporary schema");
        }
    }

    private static void rejectStateSchema(String schemaName) {
        if (Securable.isStateSchema(schemaName)) {
            throw Principal.createDenial(
                            "schema %s and its tables cannot have an owner, a grant or a policy".formatted(schemaName))
                    .withDetail("They contain the passwords of subscriptions, so only superusers may use them.");
        }
    }

    private void requireSchema(String name) {
        if (!catalog.getSchemaNames().contains(name)) {
            throw GrantEditor.createUndefined(SqlState.INVALID_SCHEMA_NAME, "schema", name);
        }
    }

    private RelationDefinition resolveRelation(List<String> nameParts, SchemaSyntax.ObjectKind kind) {
        RelationDefinition relation = findRelation(nameParts)
                .orElseThrow(() ->
                        GrantEditor.createUndefined(SqlState.UNDEFINED_TABLE, "relation", String.join(".", nameParts)));
        checker.requireSchemaUsage(relation);
        if ((kind == SchemaSyntax.ObjectKind.TABLE && relation instanceof UserObject)
                || (kind == SchemaSyntax.ObjectKind.MATERIALIZED_VIEW
                        && !(relation instanceof TableDefinition table && table.isMaterializedView()))
                || (kind == SchemaSyntax.ObjectKind.VIEW && !(relation instanceof ViewDefinition))
                || (kind == SchemaSyntax.ObjectKind.STREAM && !relation.isStream())
                || (kind == SchemaSyntax.ObjectKind.SEQUENCE && !(relation instanceof SequenceDefinition))) {
            throw new WharfException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "\"%s\" is not a %s".formatted(relation.name(), kind.name().toLowerCase(Locale.ROOT)));
        }
        return relation;
    }

    private Optional<RelationDefinition> findRelation(List<String> nameParts) {
        if (nameParts.size() > 2 && !nameParts.subList(0, nameParts.size() - 2).equals(List.of(database.name()))) {
            throw WharfException.createUnsupported("the cross-database reference " + String.join(".", nameParts));
        }
        List<String> schemaNames =
                nameParts.size() == 1 ? environment.searchPath() : List.of(nameParts.get(nameParts.size() - 2));
        return schemaNames.stream()
                .flatMap(schemaName -> catalog.findRelation(schemaName, nameParts.getLast()).stream())
                .findFirst()
                .filter(relation -> !(relation instanceof SequenceDefinition))
                .or(() -> RelationIndex.of(catalog).findByName(schemaNames, nameParts.getLast()));
    }
}
