package io.wharf.catalog;

import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Who may use one object.
 *
 * @param owner the role that has every privilege and may alter, drop and grant; null if only superusers may
 * @param privilegesByGrantee keyed by role name or {@link #PUBLIC}
 */
public record AccessList(@Nullable String owner, Map<String, Set<Privilege>> privilegesByGrantee) {
    /** The grantee that stands for every role. */
    public static final String PUBLIC = "public";

    /** Returns this list with {@code privileges} granted to, or else revoked from, {@code grantee}. */
    public AccessList changePrivileges(String grantee, Set<Privilege> privileges, boolean grant) {
        Set<Privilege> held = privilegesByGrantee.getOrDefault(grantee, Set.of());
        Map<String, Set<Privilege>> changed = new TreeMap<>(privilegesByGrantee);
        changed.put(grantee, Set.copyOf(grant ? Sets.union(held, privileges) : Sets.difference(held, privileges)));
        changed.values().removeIf(Set::isEmpty);
        return new AccessList(owner, changed);
    }

    public AccessList withOwner(@Nullable String roleName) {
        return new AccessList(roleName, privilegesByGrantee);
    }
}
