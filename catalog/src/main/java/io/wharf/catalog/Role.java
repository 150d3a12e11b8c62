package io.wharf.catalog;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A user or a group of users.
 *
 * @param verifier null if the role has no password, and so cannot authenticate
 * @param parentRoles the roles of which this one is a direct member, and whose privileges it inherits
 */
public record Role(
        String name,
        boolean superuser,
        boolean canLogin,
        boolean canCreateDatabase,
        @Nullable ScramVerifier verifier,
        Set<String> parentRoles) {
    /** Creates a role that can log in. */
    public Role(String name, boolean superuser, ScramVerifier verifier) {
        this(name, superuser, true, superuser, verifier, Set.of());
    }

    public Role withParentRoles(Set<String> roleNames) {
        return new Role(name, superuser, canLogin, canCreateDatabase, verifier, roleNames);
    }
}
