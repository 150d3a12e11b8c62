package io.wharf.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.wharf.data.AccessList;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The roles of a cluster, and the grants on its databases and compute groups. Immutable. They form one conditional object, so that a change is atomic and a node
 * learns of any change with one request.
 *
 * @param accessLists by object key; an object without an entry has the default list of its kind
 * @param pendingPolicy optional, and present only in the stored object; a change of roles or access lists omits it
 * @param unappliedSettings the committed settings that the topology or a log root may still lack, oldest first
 * @param recentChangeIds the ids of the last transactions, by which a repeated write recognizes that it has applied
 */
public record AccessPolicy(
        Map<String, Role> roles,
        Map<String, AccessList> accessLists,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PendingPolicy pendingPolicy,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<DatabaseSetting> unappliedSettings,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> recentChangeIds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<SessionDefault> sessionDefaults) {
    public static final AccessPolicy EMPTY = new AccessPolicy(Map.of(), Map.of());

    private static final int MAX_RECENT_CHANGE_COUNT = 64;

    /** The lists are optional in the stored object. */
    public AccessPolicy {
        unappliedSettings = Objects.requireNonNullElse(unappliedSettings, List.of());
        recentChangeIds = Objects.requireNonNullElse(recentChangeIds, List.of());
        sessionDefaults = Objects.requireNonNullElse(sessionDefaults, List.of());
    }

    public AccessPolicy(Map<String, Role> roles, Map<String, AccessList> accessLists) {
        this(roles, accessLists, null, List.of(), List.of(), List.of());
    }

    public AccessPolicy withPendingPolicy(@Nullable PendingPolicy pending) {
        return new AccessPolicy(roles, accessLists, pending, unappliedSettings, recentChangeIds, sessionDefaults);
    }

    public AccessPolicy withAccessLists(Map<String, AccessList> newLists) {
        return new AccessPolicy(roles, newLists, null, unappliedSettings, recentChangeIds, sessionDefaults);
    }

    private AccessPolicy withRoles(Map<String, Role> newRoles) {
        return new AccessPolicy(newRoles, accessLists, null, unappliedSettings, recentChangeIds, sessionDefaults);
    }

    /** Removes the access lists and parameter defaults of a database. */
    public AccessPolicy removeDatabase(String databaseId) {
        return removeAccessLists(key -> key.startsWith(createDatabaseKey(databaseId)))
                .removeDefaults(entry -> databaseId.equals(entry.scope().databaseId()));
    }

    public static String createDatabaseKey(String databaseId) {
        return "database/" + databaseId;
    }

    public AccessPolicy withSettings(List<DatabaseSetting> settings) {
        return new AccessPolicy(roles, accessLists, pendingPolicy, settings, recentChangeIds, sessionDefaults);
    }

    public AccessPolicy addSettings(List<DatabaseSetting> settings) {
        return withSettings(Stream.concat(unappliedSettings.stream(), settings.stream())
                .distinct()
                .toList());
    }

    /** Returns whether a retention of {@code databaseId} may have committed, and be missing from its log root. */
    public boolean mayExtendRetention(String databaseId) {
        return unappliedSettings.stream()
                        .anyMatch(setting ->
                                setting.databaseId().equals(databaseId) && setting.retentionSeconds() != null)
                || (pendingPolicy != null && pendingPolicy.policy().mayExtendRetention(databaseId));
    }

    public AccessPolicy removeSetting(DatabaseSetting setting) {
        return withSettings(unappliedSettings.stream()
                .filter(other -> !other.equals(setting))
                .toList());
    }

    public AccessPolicy recordChange(String changeId) {
        return new AccessPolicy(
                roles,
                accessLists,
                pendingPolicy,
                unappliedSettings,
                Stream.concat(Stream.of(changeId), recentChangeIds.stream())
                        .limit(MAX_RECENT_CHANGE_COUNT)
                        .toList(),
                sessionDefaults);
    }

    /** Returns whether {@link #recentChangeIds} lists every change that follows those of {@code earlier}. */
    public boolean listsAllChangesSince(AccessPolicy earlier) {
        return recentChangeIds.size() < MAX_RECENT_CHANGE_COUNT
                || !Collections.disjoint(recentChangeIds, earlier.recentChangeIds);
    }

    public AccessPolicy putDefault(SessionDefault newEntry) {
        return withDefaults(Stream.concat(sessionDefaults.stream(), Stream.of(newEntry))
                .map(entry ->
                        entry.scope().equals(newEntry.scope()) && entry.key().equals(newEntry.key()) ? newEntry : entry)
                .distinct());
    }

    public AccessPolicy removeDefaults(Predicate<SessionDefault> filter) {
        return withDefaults(sessionDefaults.stream().filter(filter.negate()));
    }

    private AccessPolicy withDefaults(Stream<SessionDefault> defaults) {
        return new AccessPolicy(roles, accessLists, null, unappliedSettings, recentChangeIds, defaults.toList());
    }

    /** Returns the initial parameter values of a session, by key. {@code databaseId} is null for a session without a database. */
    public Map<String, String> resolveDefaults(String roleId, @Nullable String databaseId) {
        return sessionDefaults.stream()
                .filter(entry -> entry.scope().includesSession(roleId, databaseId))
                .sorted(Comparator.comparingInt(entry -> entry.scope().getPrecedence()))
                .collect(Collectors.toMap(SessionDefault::key, SessionDefault::value, (_, overriding) -> overriding));
    }

    public Optional<Role> findRole(String name) {
        return Optional.ofNullable(roles.get(name));
    }

    /** Returns the name of each role by its id. */
    public Map<String, String> indexRoleNames() {
        return roles.values().stream().collect(Collectors.toMap(Role::id, Role::name));
    }

    /** Returns {@code roleName} and each role of which it is a direct or indirect member. */
    public Set<String> getEffectiveRoles(String roleName) {
        Set<String> roleNames = new HashSet<>();
        ArrayDeque<String> pendingNames = new ArrayDeque<>(List.of(roleName));
        while (!pendingNames.isEmpty()) {
            Role role = roles.get(pendingNames.remove());
            if (role != null && roleNames.add(role.name())) {
                pendingNames.addAll(role.parentRoles());
            }
        }
        return roleNames;
    }

    public AccessPolicy putRole(Role role) {
        Map<String, Role> newRoles = new TreeMap<>(roles);
        newRoles.put(role.name(), role);
        return withRoles(newRoles);
    }

    /** Removes a role, its defaults and the memberships in it. */
    public AccessPolicy removeRole(String name) {
        Map<String, Role> newRoles = new TreeMap<>(roles);
        newRoles.remove(name);
        newRoles.replaceAll((_, role) -> role.withParentRoles(role.parentRoles().stream()
                .filter(parentName -> !parentName.equals(name))
                .collect(Collectors.toUnmodifiableSet())));
        return withRoles(newRoles)
                .removeDefaults(entry -> findRole(name)
                        .filter(role -> role.id().equals(entry.scope().roleId()))
                        .isPresent());
    }

    public AccessPolicy putAccessList(String objectKey, AccessList accessList) {
        Map<String, AccessList> newLists = new TreeMap<>(accessLists);
        newLists.put(objectKey, accessList);
        return withAccessLists(newLists);
    }

    public AccessPolicy removeAccessLists(Predicate<String> objectKeyFilter) {
        Map<String, AccessList> newLists = new TreeMap<>(accessLists);
        newLists.keySet().removeIf(objectKeyFilter);
        return withAccessLists(newLists);
    }
}
