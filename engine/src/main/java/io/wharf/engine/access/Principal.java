package io.wharf.engine.access;

import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Role;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessList;
import io.wharf.data.ColumnGrant;
import io.wharf.data.Privilege;
import io.wharf.sql.command.AccessEdit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One role's rights under one policy. A failed check is error 42501. */
public final class Principal {
    private final AccessPolicy policy;
    private final String roleName;
    private final String sessionUserName;
    private final Set<String> effectiveRoles;
    /** The ids of the effective roles, and PUBLIC. */
    private final Set<String> granteeIds = new HashSet<>(Set.of(AccessList.PUBLIC));

    private final boolean superuser;
    private final Map<String, Optional<Principal>> otherPrincipals = new ConcurrentHashMap<>();

    public Principal(AccessPolicy policy, String roleName) {
        this(policy, roleName, roleName);
    }

    /** The rights of a session of {@code sessionUserName} after SET ROLE. */
    Principal(AccessPolicy policy, String roleName, String sessionUserName) {
        this.sessionUserName = sessionUserName;
        this.policy = policy;
        this.roleName = roleName;
        this.effectiveRoles = policy.getEffectiveRoles(roleName);
        this.superuser = policy.findRole(roleName).map(Role::superuser).orElse(false);
        effectiveRoles.forEach(
                name -> granteeIds.add(RoleEditor.getRole(policy, name).id()));
    }

    static WharfException createDenial(String message) {
        return new WharfException(SqlState.INSUFFICIENT_PRIVILEGE, message);
    }

    public AccessPolicy getPolicy() {
        return policy;
    }

    public String getRoleName() {
        return roleName;
    }

    String getSessionUserName() {
        return sessionUserName;
    }

    public String getRoleId() {
        return RoleEditor.getRole(policy, roleName).id();
    }

    /** Returns the role that this user's statement names {@code name}, or throws 42704. */
    Role resolveRole(String name) {
        return RoleEditor.getRole(
                policy,
                switch (name) {
                    case AccessEdit.CURRENT_USER -> roleName;
                    case AccessEdit.SESSION_USER -> sessionUserName;
                    default -> name;
                });
    }

    /** As {@link #resolveRole}, for a role of which this one must be a member. */
    public Role resolveOwnRole(String name) {
        Role role = resolveRole(name);
        if (!actsAs(role.name())) {
            throw createDenial("must be a member of role \"%s\"".formatted(role.name()));
        }
        return role;
    }

    /** The result accepts null in {@code contains}, which is the owner of an object that has none. */
    Set<String> resolveOwnRoleIds(List<String> names) {
        return names.stream().map(name -> resolveOwnRole(name).id()).collect(Collectors.toCollection(HashSet::new));
    }

    public boolean isSuperuser() {
        return superuser;
    }

    boolean bypassesRowSecurity() {
        return superuser
                || policy.findRole(roleName).map(Role::bypassesRowSecurity).orElse(false);
    }

    /** Returns the rights of the role {@code roleId} under the same policy. */
    Optional<Principal> findOtherPrincipal(String roleId) {
        return otherPrincipals.computeIfAbsent(
                roleId,
                _ -> policy.roles().values().stream()
                        .filter(role -> role.id().equals(roleId))
                        .findAny()
                        .map(role -> new Principal(policy, role.name())));
    }

    /** Returns the ids of the columns of {@code relation} on which this role has a grant of {@code privilege} of their own. */
    public Set<Integer> listGrantedColumnIds(Securable relation, Privilege privilege) {
        return relation.getAccessList(policy).getColumnGrants().stream()
                .filter(grant -> grant.privilege() == privilege && granteeIds.contains(grant.grantee()))
                .map(ColumnGrant::columnId)
                .collect(Collectors.toSet());
    }

    /** Returns whether this role is a superuser, is {@code otherName}, or is a member of it. */
    public boolean actsAs(@Nullable String otherName) {
        return superuser || (otherName != null && effectiveRoles.contains(otherName));
    }

    /** As {@link #actsAs}, for a role that may have been dropped, and whose name another role may have taken. */
    public boolean actsAsRoleId(String roleId) {
        return superuser || inheritsRoleId(roleId);
    }

    /** Returns whether {@code roleId} is this role or one whose privileges it inherits by membership. */
    boolean inheritsRoleId(String roleId) {
        return granteeIds.contains(roleId);
    }

    /** Returns whether this role has no attribute or membership that gives it more grants than {@code earlier} had. */
    public boolean hasOnlyRolesOf(Principal earlier) {
        return earlier.superuser || (!superuser && earlier.granteeIds.containsAll(granteeIds));
    }

    boolean isOwner(Securable object) {
        return isOwner(object.getAccessList(policy));
    }

    boolean isOwner(AccessList accessList) {
        return superuser || granteeIds.contains(accessList.owner());
    }

    public void requireOwnership(Securable object) {
        if (!isOwner(object)) {
            throw createDenial("must be owner of %s %s".formatted(object.kind().getDisplayName(), object.name()));
        }
    }

    public boolean hasPrivilege(Securable object, Privilege privilege) {
        AccessList accessList = object.getAccessList(policy);
        if (superuser
                || (isOwner(accessList) && !accessList.revokedOwnerPrivileges().contains(privilege))) {
            return true;
        }
        for (String granteeId : granteeIds) {
            if (accessList.getPrivileges(granteeId).contains(privilege)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code privilege} was granted to this role or one of its roles, and not only to PUBLIC. */
    boolean hasExplicitGrant(Securable object, Privilege privilege) {
        AccessList accessList = object.getAccessList(policy);
        return granteeIds.stream()
                .anyMatch(granteeId -> !granteeId.equals(AccessList.PUBLIC)
                        && accessList.getPrivileges(granteeId).contains(privilege));
    }

    /** Returns whether this role owns {@code table}, or has a grant of SELECT that covers the column. */
    boolean canReadColumn(Securable table, int columnId) {
        AccessList accessList = table.getAccessList(policy);
        return isOwner(table)
                || granteeIds.stream()
                        .anyMatch(granteeId -> accessList
                                        .getPrivileges(granteeId)
                                        .contains(Privilege.SELECT)
                                && !accessList.getHiddenColumnIds(granteeId).contains(columnId));
    }

    void requirePrivilege(Securable object, Privilege privilege) {
        if (!hasPrivilege(object, privilege)) {
            throw createDenial("permission denied for %s %s"
                            .formatted(object.kind().getDisplayName(), object.name()))
                    .withDetail("Role \"%s\" lacks the %s privilege.".formatted(roleName, privilege));
        }
    }

    /** Returns whether the role has SELECT on all columns of {@code table}, and no policy applies to it. */
    public boolean canReadAllRows(Securable table) {
        return hasPrivilege(table, Privilege.SELECT)
                && new StatementRoles(this, true)
                        .selectPolicies(table.getAccessList(getPolicy()), null)
                        .isEmpty();
    }

    public void requireGroupUsage(String groupName) {
        requirePrivilege(Securable.createForGroup(groupName), Privilege.USAGE);
    }

    public void requireSuperuser(String action) {
        if (!superuser) {
            throw createDenial("permission denied to " + action).withDetail("Only a superuser may do this.");
        }
    }

    public void requireDatabaseCreation() {
        if (!superuser
                && !policy.findRole(roleName).map(Role::canCreateDatabase).orElse(false)) {
            throw createDenial("permission denied to create database");
        }
    }
}
