package io.wharf.data;

import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The owner and the grants of one object. Roles appear by id, so a new role inherits nothing from a dropped one of the same name.
 *
 * @param owner the role that may alter, drop and grant; null if only superusers may
 * @param privilegesByGrantee keyed by role id or {@link #PUBLIC}
 * @param hiddenColumnIdsByGrantee the columns that had already been dropped when the grantee received SELECT
 * @param revokedOwnerPrivileges the owner has every other privilege without a grant
 * @param details null if the object has neither row security nor column grants
 */
public record AccessList(
        @Nullable String owner,
        Map<String, Set<Privilege>> privilegesByGrantee,
        Map<String, Set<Integer>> hiddenColumnIdsByGrantee,
        Set<Privilege> revokedOwnerPrivileges,
        @Nullable Details details) {
    /** The rules for single rows and columns of a relation. */
    public record Details(RowSecurity rowSecurity, Set<ColumnGrant> columnGrants) {
        private static final Details NONE = new Details(RowSecurity.NONE, Set.of());
    }

    /** The grantee that stands for every role. */
    public static final String PUBLIC = "public";

    /** {@code hiddenColumnIdsByGrantee} and {@code revokedOwnerPrivileges} are optional in stored JSON. */
    public AccessList {
        hiddenColumnIdsByGrantee = Objects.requireNonNullElse(hiddenColumnIdsByGrantee, Map.of());
        revokedOwnerPrivileges = Objects.requireNonNullElse(revokedOwnerPrivileges, Set.of());
        details = Details.NONE.equals(details) ? null : details;
    }

    public AccessList(@Nullable String owner, Map<String, Set<Privilege>> privilegesByGrantee) {
        this(owner, privilegesByGrantee, Map.of(), Set.of(), null);
    }

    public boolean hasRowOrColumnRules() {
        return details != null;
    }

    public RowSecurity getRowSecurity() {
        return details == null ? RowSecurity.NONE : details.rowSecurity();
    }

    /** The grants on dropped columns remain, for the past versions of the table. */
    public Set<ColumnGrant> getColumnGrants() {
        return details == null ? Set.of() : details.columnGrants();
    }

    public AccessList withRowSecurity(RowSecurity rowSecurity) {
        return withDetails(new Details(rowSecurity, getColumnGrants()));
    }

    public AccessList withColumnGrants(Set<ColumnGrant> grants) {
        return withDetails(new Details(getRowSecurity(), Set.copyOf(grants)));
    }

    private AccessList withDetails(Details newDetails) {
        return new AccessList(owner, privilegesByGrantee, hiddenColumnIdsByGrantee, revokedOwnerPrivileges, newDetails);
    }

    public Set<Privilege> getPrivileges(String grantee) {
        return privilegesByGrantee.getOrDefault(grantee, Set.of());
    }

    public Set<Integer> getHiddenColumnIds(String grantee) {
        return hiddenColumnIdsByGrantee.getOrDefault(grantee, Set.of());
    }

    /** A grant of SELECT does not cover {@code droppedColumnIds}, unless {@code grantee} can already read them. */
    public AccessList grantPrivileges(String grantee, Set<Privilege> privileges, Set<Integer> droppedColumnIds) {
        Set<Privilege> held = getPrivileges(grantee);
        return withGrant(
                        grantee,
                        Sets.union(held, privileges),
                        held.contains(Privilege.SELECT) ? getHiddenColumnIds(grantee) : droppedColumnIds)
                .withOwnerRevocations(grantee, Sets.difference(revokedOwnerPrivileges, privileges));
    }

    public AccessList revokePrivileges(String grantee, Set<Privilege> privileges) {
        return withGrant(grantee, Sets.difference(getPrivileges(grantee), privileges), getHiddenColumnIds(grantee))
                .withOwnerRevocations(grantee, Sets.union(revokedOwnerPrivileges, privileges))
                .withColumnGrants(Sets.filter(
                        getColumnGrants(),
                        grant -> !grant.grantee().equals(grantee) || !privileges.contains(grant.privilege())));
    }

    /** Removes the grants to {@code grantee}, but not the privileges that it has as the owner. */
    public AccessList removeGrantee(String grantee) {
        return withGrant(grantee, Set.of(), Set.of())
                .withColumnGrants(
                        Sets.filter(getColumnGrants(), grant -> !grant.grantee().equals(grantee)));
    }

    /** Returns a list in which no grant of SELECT covers {@code columnIds}. */
    public AccessList hideColumns(Set<Integer> columnIds) {
        AccessList updated = this;
        for (String grantee : privilegesByGrantee.keySet()) {
            updated = updated.withGrant(
                    grantee, getPrivileges(grantee), Sets.union(getHiddenColumnIds(grantee), columnIds));
        }
        return updated;
    }

    public AccessList withOwner(@Nullable String roleId) {
        return new AccessList(roleId, privilegesByGrantee, hiddenColumnIdsByGrantee, revokedOwnerPrivileges, details);
    }

    public boolean referencesRole(String roleId) {
        return roleId.equals(owner)
                || privilegesByGrantee.containsKey(roleId)
                || getColumnGrants().stream().anyMatch(grant -> grant.grantee().equals(roleId))
                || getRowSecurity().policies().stream()
                        .anyMatch(policy -> policy.roleIds().contains(roleId));
    }

    private AccessList withOwnerRevocations(String grantee, Set<Privilege> privileges) {
        return grantee.equals(owner)
                ? new AccessList(owner, privilegesByGrantee, hiddenColumnIdsByGrantee, Set.copyOf(privileges), details)
                : this;
    }

    private AccessList withGrant(String grantee, Set<Privilege> privileges, Set<Integer> hiddenColumnIds) {
        Map<String, Set<Privilege>> newPrivileges = new TreeMap<>(privilegesByGrantee);
        newPrivileges.put(grantee, Set.copyOf(privileges));
        newPrivileges.values().removeIf(Set::isEmpty);
        Map<String, Set<Integer>> newHiddenIds = new TreeMap<>(hiddenColumnIdsByGrantee);
        newHiddenIds.put(grantee, privileges.contains(Privilege.SELECT) ? Set.copyOf(hiddenColumnIds) : Set.of());
        newHiddenIds.values().removeIf(Set::isEmpty);
        return new AccessList(owner, newPrivileges, newHiddenIds, revokedOwnerPrivileges, details);
    }
}
