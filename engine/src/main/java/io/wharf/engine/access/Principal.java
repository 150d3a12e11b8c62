package io.wharf.engine.access;

import io.wharf.catalog.AccessList;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Privilege;
import io.wharf.catalog.Role;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One role's rights under one policy. A failed check is error 42501. */
public final class Principal {
    private final AccessPolicy policy;
    private final String roleName;
    private final Set<String> effectiveRoles;
    private final boolean superuser;

    public Principal(AccessPolicy policy, String roleName) {
        this.policy = policy;
        this.roleName = roleName;
        this.effectiveRoles = policy.getEffectiveRoles(roleName);
        this.superuser = policy.findRole(roleName).map(Role::superuser).orElse(false);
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

    public boolean isSuperuser() {
        return superuser;
    }

    /** Returns whether this role is a superuser, is {@code otherName}, or is a member of it. */
    public boolean actsAs(@Nullable String otherName) {
        return superuser || (otherName != null && effectiveRoles.contains(otherName));
    }

    boolean isOwner(Securable object) {
        return actsAs(object.getAccessList(policy).owner());
    }

    public void requireOwnership(Securable object) {
        if (!isOwner(object)) {
            throw createDenial("must be owner of %s %s".formatted(object.kind().getDisplayName(), object.name()));
        }
    }

    public boolean hasPrivilege(Securable object, Privilege privilege) {
        AccessList accessList = object.getAccessList(policy);
        if (actsAs(accessList.owner())) {
            return true;
        }
        for (Map.Entry<String, Set<Privilege>> grant :
                accessList.privilegesByGrantee().entrySet()) {
            if (grant.getValue().contains(privilege)
                    && (grant.getKey().equals(AccessList.PUBLIC) || effectiveRoles.contains(grant.getKey()))) {
                return true;
            }
        }
        return false;
    }

    void requirePrivilege(Securable object, Privilege privilege) {
        if (!hasPrivilege(object, privilege)) {
            throw createDenial("permission denied for %s %s"
                            .formatted(object.kind().getDisplayName(), object.name()))
                    .withDetail("Role \"%s\" lacks the %s privilege.".formatted(roleName, privilege));
        }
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
