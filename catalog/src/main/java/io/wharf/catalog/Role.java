package io.wharf.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A user or a group of users.
 *
 * @param id identifies the role in access lists, and is never reused. A role that was stored without one has its name as id
 * @param verifier null if the role has no password, and so cannot authenticate
 * @param parentRoles the roles of which this one is a direct member, and whose privileges it inherits
 * @param membershipMicros when each of those memberships began. One from before cluster format version 7 has no entry
 * @param connectionLimit how many sessions the role may open on each node, or null for any number
 */
public record Role(
        String id,
        String name,
        boolean superuser,
        boolean canLogin,
        boolean canCreateDatabase,
        @Nullable ScramVerifier verifier,
        Set<String> parentRoles,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean bypassesRowSecurity,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> membershipMicros,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer connectionLimit) {
    public Role {
        id = Objects.requireNonNullElse(id, name);
        membershipMicros = Objects.requireNonNullElse(membershipMicros, Map.of());
    }

    /** Creates an initial role of a cluster, which can log in. */
    public Role(String name, boolean superuser, ScramVerifier verifier) {
        this(name, name, superuser, true, superuser, verifier, Set.of(), false, Map.of(), null);
    }

    public Role withParentRoles(Set<String> roleNames) {
        return new Role(
                id,
                name,
                superuser,
                canLogin,
                canCreateDatabase,
                verifier,
                roleNames,
                bypassesRowSecurity,
                Map.copyOf(Maps.filterKeys(membershipMicros, roleNames::contains)),
                connectionLimit);
    }

    public Role withMembershipMicros(Map<String, Long> microsByParentName) {
        return new Role(
                id,
                name,
                superuser,
                canLogin,
                canCreateDatabase,
                verifier,
                parentRoles,
                bypassesRowSecurity,
                Map.copyOf(microsByParentName),
                connectionLimit);
    }
}
