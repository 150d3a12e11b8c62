package io.wharf.engine.access;

import com.google.common.collect.Sets;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Role;
import io.wharf.commit.DatabaseHistory;
import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import io.wharf.data.AccessList;
import io.wharf.data.Privilege;
import io.wharf.data.RowPolicy;
import io.wharf.data.RowSecurity;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.binder.RelationUses;
import io.wharf.sql.system.SystemCatalog;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The memberships and policies that a role had while a past version was current. That version's catalog has the grants. */
final class PastRights {
    private PastRights() {}

    /** Returns {@code user} without the memberships that began after {@code version} was replaced. Throws 42501 if SET ROLE needed one. */
    static Principal findPrincipal(Principal user, long version, DatabaseHistory history) {
        AccessPolicy policy = user.getPolicy();
        for (String name : Sets.union(
                policy.getEffectiveRoles(user.getRoleName()), policy.getEffectiveRoles(user.getSessionUserName()))) {
            Role role = RoleEditor.getRole(policy, name);
            policy = policy.putRole(role.withParentRoles(role.parentRoles().stream()
                    .filter(parentName -> Optional.ofNullable(
                                    role.membershipMicros().get(parentName))
                            .map(startMicros -> isCurrentAfter(version, startMicros, history))
                            .orElse(true))
                    .collect(Collectors.toSet())));
        }
        if (!new Principal(policy, user.getSessionUserName()).actsAs(user.getRoleName())) {
            throw Principal.createDenial("the session user was no member of role " + user.getRoleName());
        }
        return new Principal(policy, user.getRoleName());
    }

    /** Returns whether {@code version} was the newest one at or after {@code epochMicros}. It is false if the clocks cannot tell. */
    private static boolean isCurrentAfter(long version, long epochMicros, DatabaseHistory history) {
        try {
            return version >= Cancellation.callCancellably(() -> history.findVersion(epochMicros));
        } catch (WharfException e) {
            return switch (e.getSqlState()) {
                case SNAPSHOT_TOO_OLD -> true;
                case INVALID_PARAMETER_VALUE -> false;
                default -> throw e;
            };
        }
    }

    /**
     * Returns whether the policies of {@code table} may show {@code user} a row that those of {@code pastTable} hid from {@code pastUser}.
     * {@code hasChangedInput} is the result of {@link #hasChangedPolicyInput}.
     */
    static boolean mayShowMoreRows(
            Principal user, AccessList table, Principal pastUser, AccessList pastTable, boolean hasChangedInput) {
        Optional<List<RowPolicy>> past = new StatementRoles(pastUser, true).selectPolicies(pastTable, null);
        Optional<List<RowPolicy>> current = new StatementRoles(user, true).selectPolicies(table, null);
        return past.isPresent()
                && (current.isEmpty()
                        || hasChangedInput
                        || !listConditions(past.get(), true).containsAll(listConditions(current.get(), true))
                        || !listConditions(current.get(), false).containsAll(listConditions(past.get(), false)));
    }

    /** Returns whether a function, view, membership or other table's policy on which the policies of {@code uses} depend has changed since {@code pastCatalog}. */
    static boolean hasChangedPolicyInput(
            RelationUses uses, Principal user, SchemaCatalog catalog, Principal pastUser, SchemaCatalog pastCatalog) {
        if (uses.policyFunctionIds().stream()
                .anyMatch(id -> !pastCatalog.findRelation(id).equals(catalog.findRelation(id)))) {
            return true;
        }
        boolean hasNewMembership = !user.hasOnlyRolesOf(pastUser);
        return uses.policyRelations().stream().anyMatch(relation -> {
            if (SystemCatalog.isSystemSchema(relation.schemaName())) {
                // pg_has_role and the like read the current memberships.
                return hasNewMembership;
            }
            if (relation instanceof ViewDefinition) {
                return !pastCatalog.findRelation(relation.id()).equals(Optional.of(relation));
            }
            RowSecurity security = catalog.getRowSecurity(relation.id());
            return !security.equals(pastCatalog.getRowSecurity(relation.id()))
                    || (security.enabled() && hasNewMembership);
        });
    }

    private static Set<RowPolicy.Condition> listConditions(List<RowPolicy> policies, boolean arePermissive) {
        return policies.stream()
                .filter(policy -> policy.permissive() == arePermissive
                        && (policy.command() == null || policy.command() == Privilege.SELECT))
                .flatMap(policy -> Stream.ofNullable(policy.using()))
                .collect(Collectors.toSet());
    }
}
