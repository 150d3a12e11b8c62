package io.wharf.engine.access;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessList;
import io.wharf.data.Privilege;
import io.wharf.sql.command.PrivilegeChange;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A {@link PrivilegeChange} for one kind of object, with its names resolved. */
record ResolvedGrant(boolean grant, Set<Privilege> privileges, List<String> granteeIds) {
    static ResolvedGrant resolveChange(PrivilegeChange change, Securable.Kind kind, Principal user) {
        return new ResolvedGrant(
                change.grant(),
                change.privilegeNames().isEmpty()
                        ? kind.getPrivileges()
                        : change.privilegeNames().stream()
                                .map(name -> resolvePrivilege(name, kind))
                                .collect(Collectors.toUnmodifiableSet()),
                change.granteeNames().stream()
                        .map(name -> name.equals(AccessList.PUBLIC)
                                ? name
                                : user.resolveRole(name).id())
                        .toList());
    }

    AccessList updateList(AccessList accessList, Set<Integer> droppedColumnIds) {
        AccessList updated = accessList;
        for (String granteeId : granteeIds) {
            updated = grant
                    ? updated.grantPrivileges(granteeId, privileges, droppedColumnIds)
                    : updated.revokePrivileges(granteeId, privileges);
        }
        return updated;
    }

    private static Privilege resolvePrivilege(String name, Securable.Kind kind) {
        if (kind == Securable.Kind.TABLE
                && Set.of("REFERENCES", "TRIGGER", "MAINTAIN").contains(name)) {
            throw WharfException.createUnsupported("the privilege " + name);
        }
        return kind.getPrivileges().stream()
                .filter(privilege -> privilege.name().equals(name.equals("TEMP") ? "TEMPORARY" : name))
                .findAny()
                .orElseThrow(() -> new WharfException(
                        SqlState.INVALID_GRANT_OPERATION,
                        "invalid privilege type %s for %s".formatted(name, kind.getDisplayName())));
    }
}
