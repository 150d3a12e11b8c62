package io.wharf.engine.session;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.Role;
import io.wharf.catalog.SessionDefault;
import io.wharf.data.AccessList;
import io.wharf.data.Identity;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.engine.access.CurrentObjects;
import io.wharf.engine.access.Securable;
import io.wharf.engine.access.SessionAccess;
import io.wharf.engine.settings.Setting;
import io.wharf.engine.settings.Settings;
import io.wharf.engine.transaction.Transaction;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.system.ClusterInformation;
import io.wharf.sql.system.ClusterInformation.Ownership;
import io.wharf.sql.system.ObjectIdentifiers;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSize;
import io.wharf.table.TableSnapshot;
import io.wharf.table.index.IndexReader;
import io.wharf.table.index.IndexSize;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the system tables show one statement about the cluster, its roles and the session. */
final class SessionInformation implements ClusterInformation {
    private final SessionState session;
    private final SessionAccess access;
    private final @Nullable IsolatedSession isolation;
    private final DatabaseSnapshot snapshot;
    private final AccessPolicy policy;
    private final PrivilegeViews privileges;

    /** The memberships and grants that a statement would be checked against now, whatever the age of the snapshot. */
    private final Supplier<PrivilegeViews> currentPrivileges;

    private final Supplier<CurrentObjects> currentObjects;

    /** The rows are those that {@code access} may see. With {@code isolation}, they have its settings and no cursor. */
    SessionInformation(
            SessionState session,
            SessionAccess access,
            @Nullable IsolatedSession isolation,
            DatabaseSnapshot snapshot,
            Transaction transaction) {
        this.session = session;
        this.access = access;
        this.isolation = isolation;
        this.snapshot = snapshot;
        this.policy = session.policies.getPolicy();
        this.privileges = new PrivilegeViews(session, access, policy);
        this.currentPrivileges =
                Suppliers.memoize(() -> new PrivilegeViews(session, access, session.policies.readCurrentPolicy()));
        this.currentObjects =
                Suppliers.memoize(() -> access.readCurrentObjects(snapshot.getCatalog(), transaction, true));
    }

    @Override
    public List<Map<String, Object>> listRows(String tableName) {
        return switch (tableName) {
            case "pg_roles" ->
                policy.roles().values().stream().map(this::describeRole).toList();
            case "pg_database" ->
                session.services.commitService().getTopology().databases().values().stream()
                        .filter(database -> !database.dropped())
                        .map(this::describeDatabase)
                        .toList();
            case "pg_settings" ->
                Settings.getAllSettings().stream().map(this::describeSetting).toList();
            case "pg_locks" -> new LockCommands(session).listLocks(snapshot.getCatalog());
            case "pg_db_role_setting" ->
                policy.sessionDefaults().stream()
                        .map(SessionDefault::scope)
                        .distinct()
                        .map(this::describeDefaults)
                        .toList();
            case "wharf_column_grants" -> currentPrivileges.get().listColumnGrants(currentObjects.get());
            case "pg_cursors" -> isolation == null ? session.cursors.describeCursors() : List.of();
            case "pg_auth_members" -> privileges.listMemberships(Role::parentRoles);
            case "wharf_effective_roles" -> currentPrivileges.get().listEffectiveRoles();
            case "wharf_unowned_objects" -> currentPrivileges.get().listUnownedObjects(currentObjects.get());
            case "pg_default_acl" -> privileges.listDefaultPrivileges(snapshot.getCatalog());
            case "wharf_all_privileges" -> currentPrivileges.get().listPrivileges(currentObjects.get());
            case "wharf_privileges" -> currentPrivileges.get().listVisiblePrivileges(currentObjects.get());
            default -> OperationalViews.listRows(tableName, session, access, snapshot);
        };
    }

    private Map<String, Object> describeDefaults(SessionDefault.Scope scope) {
        return Map.of(
                "setdatabase",
                        Optional.ofNullable(scope.databaseId())
                                .map(ObjectIdentifiers::hashName)
                                .orElse(0L),
                "setrole",
                        Optional.ofNullable(scope.roleId())
                                .map(policy.indexRoleNames()::get)
                                .map(ObjectIdentifiers::hashName)
                                .orElse(0L),
                "setconfig", formatDefaults(scope));
    }

    private List<String> formatDefaults(SessionDefault.Scope scope) {
        return policy.sessionDefaults().stream()
                .filter(entry -> entry.scope().equals(scope))
                .map(entry -> Settings.getSetting(entry.key()).name() + "=" + entry.value())
                .toList();
    }

    private Map<String, Object> describeRole(Role role) {
        Map<String, Object> row = new HashMap<>(Map.of(
                "oid",
                ObjectIdentifiers.hashName(role.name()),
                "rolname",
                role.name(),
                "rolsuper",
                role.superuser(),
                "rolcreaterole",
                role.superuser(),
                "rolcreatedb",
                role.superuser() || role.canCreateDatabase(),
                "rolbypassrls",
                role.bypassesRowSecurity(),
                "rolcanlogin",
                role.canLogin()));
        if (role.connectionLimit() != null) {
            row.put("rolconnlimit", role.connectionLimit());
        }
        List<String> defaults = formatDefaults(new SessionDefault.Scope(role.id(), null));
        if (!defaults.isEmpty()) {
            row.put("rolconfig", defaults);
        }
        return row;
    }

    private Map<String, Object> describeDatabase(DatabaseRecord database) {
        Map<String, Object> row =
                new HashMap<>(Map.of("oid", ObjectIdentifiers.hashName(database.id()), "datname", database.name()));
        return privileges
                .describeOwnership(Securable.createForDatabase(database.id(), database.name()))
                .addColumns(row, "datdba", "datacl");
    }

    private Map<String, Object> describeSetting(Setting setting) {
        String value = Objects.requireNonNullElse(
                isolation == null
                        ? session.findSetting(setting.name())
                        : isolation.findSetting(session, setting.name()),
                setting.defaultValue());
        return Map.of(
                "name",
                setting.name(),
                "setting",
                value,
                "source",
                value.equals(setting.defaultValue()) ? "default" : "session",
                "short_desc",
                setting.description(),
                "boot_val",
                setting.defaultValue());
    }

    @Override
    public Ownership getSchemaOwnership(String schemaName) {
        return privileges.describeOwnership(access.getDatabase().getSchema(snapshot.getCatalog(), schemaName));
    }

    @Override
    public Ownership getRelationOwnership(RelationDefinition relation) {
        Securable object = access.getDatabase().getRelation(snapshot.getCatalog(), relation);
        return privileges.describeOwnership(
                relation instanceof SequenceDefinition sequence ? addSerialGrants(object, sequence) : object);
    }

    /** INSERT on a serial column includes the use of its sequence. A dump has a plain sequence instead, which needs USAGE. */
    private Securable addSerialGrants(Securable object, SequenceDefinition sequence) {
        SchemaCatalog catalog = snapshot.getCatalog();
        if (!sequence.implicit()
                || !(sequence.owningColumn() instanceof SequenceDefinition.OwningColumn(long tableId, int columnId))
                || !(catalog.findRelation(tableId).orElse(null) instanceof TableDefinition table)
                || table.findIdentity(table.getColumnById(columnId))
                                .orElseThrow()
                                .kind()
                        != Identity.Kind.SERIAL) {
            return object;
        }
        AccessList tableList = access.getDatabase().getRelation(catalog, table).getAccessList(policy);
        Set<String> grantees = new HashSet<>(
                Maps.filterValues(tableList.privilegesByGrantee(), held -> held.contains(Privilege.INSERT))
                        .keySet());
        tableList.getColumnGrants().stream()
                .filter(grant -> grant.privilege() == Privilege.INSERT)
                .forEach(grant -> grantees.add(grant.grantee()));
        grantees.remove(tableList.owner());
        AccessList list = object.getAccessList(policy);
        for (String grantee : grantees) {
            list = list.grantPrivileges(grantee, Set.of(Privilege.USAGE), Set.of());
        }
        return new Securable(object.kind(), object.name(), object.key(), object.databaseKey(), list, object.relation());
    }

    @Override
    public List<String> listColumnGrants(RelationDefinition relation, int columnId) {
        return privileges.describeColumnGrants(
                access.getDatabase().getRelation(snapshot.getCatalog(), relation), columnId);
    }

    @Override
    public List<Map<String, Object>> listPolicies(SchemaCatalog catalog, List<String> searchPath) {
        return new PolicyViews(
                        new BindEnvironment(catalog, session.getDatabaseName(), searchPath, ZoneOffset.UTC),
                        policy.indexRoleNames())
                .listPolicies();
    }

    @Override
    public long getTableSizeBytes(TableDefinition table) {
        return computeSizeBytes(snapshot, table.id());
    }

    @Override
    public long getIndexSizeBytes(TableDefinition table, String indexName) {
        TableSnapshot rows = snapshot.getTable(table.id());
        return !IndexReader.hasRuns(rows)
                ? 0
                : IndexSize.measureIndexes(rows).stream()
                        .filter(size -> size.indexName().equals(indexName))
                        .mapToLong(IndexSize::sizeBytes)
                        .sum();
    }

    static long computeSizeBytes(DatabaseSnapshot snapshot, long tableId) {
        TableSize size = snapshot.getTable(tableId).measureSize();
        return size.fileBytes() + size.unflushedBytes();
    }
}
