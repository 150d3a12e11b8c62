package io.wharf.engine.session;

import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.Role;
import io.wharf.data.RelationDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.engine.access.Securable;
import io.wharf.engine.settings.Setting;
import io.wharf.engine.settings.Settings;
import io.wharf.sql.system.ClusterInformation;
import io.wharf.sql.system.ObjectIdentifiers;
import io.wharf.table.DataFile;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.MemoryRows;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What the system tables show one statement about the cluster, its roles and the session. */
final class SessionInformation implements ClusterInformation {
    private final SessionState session;
    private final DatabaseSnapshot snapshot;
    private final AccessPolicy policy;

    SessionInformation(SessionState session, DatabaseSnapshot snapshot) {
        this.session = session;
        this.snapshot = snapshot;
        this.policy = session.services.policies().getPolicy();
    }

    @Override
    public List<Map<String, Object>> listRows(String tableName) {
        return switch (tableName) {
            case "pg_roles" ->
                policy.roles().values().stream()
                        .map(SessionInformation::describeRole)
                        .toList();
            case "pg_database" ->
                session.services.commitService().getTopology().databases().values().stream()
                        .filter(database -> !database.dropped())
                        .map(this::describeDatabase)
                        .toList();
            case "pg_settings" ->
                Settings.getAllSettings().stream().map(this::describeSetting).toList();
            default -> OperationalViews.listRows(tableName, session, snapshot);
        };
    }

    private static Map<String, Object> describeRole(Role role) {
        return Map.of(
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
                "rolcanlogin",
                role.canLogin());
    }

    private Map<String, Object> describeDatabase(DatabaseRecord database) {
        return Map.of(
                "oid",
                ObjectIdentifiers.hashName(database.id()),
                "datname",
                database.name(),
                "datdba",
                ObjectIdentifiers.hashName(getOwner(Securable.createForDatabase(database.id(), database.name()))));
    }

    private Map<String, Object> describeSetting(Setting setting) {
        return Map.of(
                "name",
                setting.name(),
                "setting",
                Objects.requireNonNullElse(session.findSetting(setting.name()), setting.defaultValue()),
                "short_desc",
                setting.description(),
                "boot_val",
                setting.defaultValue());
    }

    /** An object without a recorded owner belongs to the superusers, for whom the first by name stands. */
    private String getOwner(Securable object) {
        String owner = object.getAccessList(policy).owner();
        return owner != null
                ? owner
                : policy.roles().values().stream()
                        .filter(Role::superuser)
                        .map(Role::name)
                        .min(Comparator.naturalOrder())
                        .orElse(session.userName);
    }

    @Override
    public String getSchemaOwner(String schemaName) {
        return getOwner(session.access.getDatabase().getSchema(schemaName));
    }

    @Override
    public String getRelationOwner(RelationDefinition relation) {
        return getOwner(session.access.getDatabase().getRelation(relation));
    }

    @Override
    public long getTableSizeBytes(TableDefinition table) {
        return snapshot.getTable(table.id()).getSegments().stream()
                .mapToLong(segment -> switch (segment.data()) {
                    case DataFile file -> file.getSizeBytes();
                    case MemoryRows rows -> rows.getSizeBytes();
                })
                .sum();
    }
}
