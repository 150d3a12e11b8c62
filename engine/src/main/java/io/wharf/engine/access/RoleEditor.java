package io.wharf.engine.access;

import com.google.common.collect.Maps;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.catalog.SessionDefault;
import io.wharf.catalog.Topology;
import io.wharf.commit.Database;
import io.wharf.common.FormatFeature;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessList;
import io.wharf.data.SchemaCatalog;
import io.wharf.engine.settings.RoleLimits;
import io.wharf.engine.settings.Setting;
import io.wharf.engine.settings.Settings;
import io.wharf.sql.command.AccessCommand;
import io.wharf.sql.command.AccessCommand.RoleOptions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Executes CREATE, ALTER and DROP ROLE and changes of membership on behalf of one user. */
public final class RoleEditor {
    private static final Pattern MD5_HASH = Pattern.compile("md5[0-9a-f]{32}");

    private final PolicyStore policies;
    private final Principal user;
    private final Consumer<FormatFeature> requireFeature;

    /** {@code user} has the current policy. */
    public RoleEditor(PolicyStore policies, Principal user, Consumer<FormatFeature> requireFeature) {
        this.requireFeature = requireFeature;
        this.policies = policies;
        this.user = user;
    }

    public static Role getRole(AccessPolicy policy, String name) {
        return policy.findRole(name)
                .orElseThrow(() ->
                        new WharfException(SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(name)));
    }

    public void createRole(AccessCommand.CreateRole command) {
        user.requireSuperuser("create role");
        String name = command.name();
        if (name.equals(AccessList.PUBLIC) || name.equals("none") || name.startsWith("pg_")) {
            throw new WharfException(SqlState.RESERVED_NAME, "role name \"%s\" is reserved".formatted(name));
        }
        Role role = applyOptions(
                new Role(
                        UUID.randomUUID().toString(), name, false, false, false, null, Set.of(), false, Map.of(), null),
                command.options(),
                createVerifier(command.options()));
        boolean existed = user.getPolicy().findRole(name).isPresent();
        policies.updatePolicy(policy -> {
            if (existed || !policy.findRole(name).orElse(role).equals(role)) {
                throw new WharfException(SqlState.DUPLICATE_OBJECT, "role \"%s\" already exists".formatted(name));
            }
            return policy.putRole(role);
        });
    }

    /** Any user may change their own password. */
    public void alterRole(AccessCommand.AlterRole command) {
        RoleOptions options = command.options();
        String name = user.resolveRole(command.name()).name();
        if (!name.equals(user.getRoleName())
                || options.superuser() != null
                || options.canLogin() != null
                || options.connectionLimit() != null
                || options.bypassesRowSecurity() != null
                || options.canCreateDatabase() != null) {
            user.requireSuperuser("alter role");
        }
        ScramVerifier verifier = createVerifier(options);
        policies.updatePolicy(
                policy -> requireAdministrator(policy.putRole(applyOptions(getRole(policy, name), options, verifier))));
    }

    /**
     * Drops all of the roles or none, and passes a notice for each absent one to {@code noticeConsumer}. A transaction
     * that commits after the check of {@code databases} can still refer to a role's id, which then matches no role.
     */
    public void dropRoles(
            AccessCommand.DropRoles command,
            List<Database> databases,
            Function<Database, SchemaCatalog> catalogReader,
            Consumer<String> noticeConsumer) {
        user.requireSuperuser("drop role");
        for (String name : command.names()) {
            if (command.ifExists() && user.getPolicy().findRole(name).isEmpty()) {
                noticeConsumer.accept("role \"%s\" does not exist, skipping".formatted(name));
            } else if (getRole(user.getPolicy(), name).name().equals(user.getRoleName())) {
                throw new WharfException(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
            } else if (name.equals(user.getSessionUserName())) {
                throw new WharfException(SqlState.OBJECT_IN_USE, "session user cannot be dropped");
            } else {
                for (Database database : databases) {
                    SchemaCatalog catalog = catalogReader.apply(database);
                    rejectDependentObjects(
                            getRole(user.getPolicy(), name),
                            Maps.filterKeys(catalog.getAccessLists(), key -> !Securable.isStateKey(catalog, key)),
                            "database " + database.getName());
                }
            }
        }
        policies.updatePolicy(policy -> {
            AccessPolicy updated = policy;
            for (String name : command.names()) {
                policy.findRole(name)
                        .ifPresent(role -> rejectDependentObjects(role, policy.accessLists(), "the cluster"));
                updated = updated.removeRole(name);
            }
            return requireAdministrator(updated);
        });
    }

    /** Users may change their own defaults, and owners those of their databases. */
    public void changeDefault(AccessCommand.ChangeDefault command, Topology topology) {
        String roleId = command.roleName() == null
                ? null
                : user.resolveRole(command.roleName()).id();
        String databaseName = command.databaseName();
        Securable database = databaseName == null ? null : GrantEditor.resolveDatabase(topology, databaseName);
        if (roleId == null && database != null) {
            user.requireOwnership(database);
        } else if (!user.getRoleId().equals(roleId)) {
            user.requireSuperuser("alter role");
        }
        SessionDefault.Scope scope = new SessionDefault.Scope(
                roleId,
                databaseName == null
                        ? null
                        : topology.findDatabase(databaseName).orElseThrow().id());
        if (command.settingName() == null) {
            policies.updatePolicy(policy ->
                    policy.removeDefaults(entry -> entry.scope().equals(scope) && mayChangeDefault(entry.key())));
            return;
        }
        Setting setting = Settings.getSetting(command.settingName());
        String key = setting.getKey();
        if (!mayChangeDefault(key)) {
            user.requireSuperuser("set parameter \"%s\"".formatted(key));
        }
        if (command.values().isEmpty()) {
            policies.updatePolicy(policy -> policy.removeDefaults(
                    entry -> entry.scope().equals(scope) && entry.key().equals(key)));
            return;
        }
        String value =
                setting.normalizer().normalizeValue(setting.name(), Settings.joinArguments(setting, command.values()));
        if (key.equals(Settings.TRANSACTION_ISOLATION) || key.equals(Settings.TRANSACTION_READ_ONLY)) {
            throw WharfException.createUnsupported("a default of " + key).withHint("Set default_" + key + ".");
        } else if (key.equals(Settings.ROLE) && !value.equals(Settings.NO_ROLE)) {
            Role _ = user.resolveOwnRole(value);
        } else if (RoleLimits.KEYS.contains(key)) {
            requireFeature.accept(FormatFeature.ROLE_LIMITS);
        }
        policies.updatePolicy(policy -> policy.putDefault(new SessionDefault(scope, key, value)));
    }

    /** As in PostgreSQL, only a superuser changes the default of a custom parameter or a limit. */
    private boolean mayChangeDefault(String key) {
        return user.isSuperuser()
                || !(key.contains(".") || key.equals(Settings.REPLICATION_ROLE) || RoleLimits.KEYS.contains(key));
    }

    public void changeMembership(AccessCommand.ChangeMembership command) {
        user.requireSuperuser(command.grant() ? "grant role" : "revoke role");
        policies.updatePolicy(policy -> {
            AccessPolicy updated = policy;
            for (String memberName : command.memberNames()) {
                for (String roleName : command.roleNames()) {
                    updated = changeMembership(
                            updated,
                            getRole(updated, roleName),
                            user.resolveRole(memberName).name(),
                            command.grant());
                }
            }
            return updated;
        });
    }

    private static AccessPolicy changeMembership(AccessPolicy policy, Role parent, String memberName, boolean grant) {
        Role member = getRole(policy, memberName);
        Set<String> parentRoles = new HashSet<>(member.parentRoles());
        if (!grant) {
            parentRoles.remove(parent.name());
        } else if (policy.getEffectiveRoles(parent.name()).contains(memberName)) {
            throw new WharfException(
                    SqlState.INVALID_GRANT_OPERATION,
                    "role \"%s\" is a member of role \"%s\"".formatted(parent.name(), memberName));
        } else {
            parentRoles.add(parent.name());
        }
        return policy.putRole(member.withParentRoles(parentRoles));
    }

    private static void rejectDependentObjects(Role role, Map<?, AccessList> accessLists, String scopeName) {
        long objectCount = accessLists.values().stream()
                .filter(list -> list.referencesRole(role.id()))
                .count();
        if (objectCount > 0) {
            throw new WharfException(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "role \"%s\" cannot be dropped because some objects depend on it".formatted(role.name()))
                    .withDetail("It owns or has privileges on %d objects in %s.".formatted(objectCount, scopeName));
        }
    }

    private static AccessPolicy requireAdministrator(AccessPolicy policy) {
        if (policy.roles().values().stream()
                .noneMatch(role -> role.superuser() && role.canLogin() && role.verifier() != null)) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "at least one superuser must be able to log in");
        }
        return policy;
    }

    private static @Nullable ScramVerifier createVerifier(RoleOptions options) {
        String password = options.password();
        if (password == null || password.isEmpty()) {
            return null;
        }
        if (MD5_HASH.matcher(password).matches()) {
            throw WharfException.createUnsupported("a password that is given as an MD5 hash")
                    .withHint("Give the password itself, or its SCRAM-SHA-256 verifier.");
        }
        return ScramVerifier.parseVerifier(password).orElseGet(() -> ScramVerifier.createFromPassword(password));
    }

    private Role applyOptions(Role role, RoleOptions options, @Nullable ScramVerifier newVerifier) {
        Integer connectionLimit = role.connectionLimit();
        if (options.connectionLimit() != null) {
            connectionLimit = options.connectionLimit() < 0 ? null : options.connectionLimit();
        }
        if (connectionLimit != null) {
            requireFeature.accept(FormatFeature.ROLE_LIMITS);
        }
        return new Role(
                role.id(),
                role.name(),
                Objects.requireNonNullElse(options.superuser(), role.superuser()),
                Objects.requireNonNullElse(options.canLogin(), role.canLogin()),
                Objects.requireNonNullElse(options.canCreateDatabase(), role.canCreateDatabase()),
                options.changesPassword() ? newVerifier : role.verifier(),
                role.parentRoles(),
                Objects.requireNonNullElse(options.bypassesRowSecurity(), role.bypassesRowSecurity()),
                role.membershipMicros(),
                connectionLimit);
    }
}
