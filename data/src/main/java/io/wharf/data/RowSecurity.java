package io.wharf.data;

import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The row security of a table.
 *
 * @param forced whether it also applies to the table's owner
 * @param policies in the order of their names
 */
public record RowSecurity(boolean enabled, boolean forced, List<RowPolicy> policies) {
    public static final RowSecurity NONE = new RowSecurity(false, false, List.of());

    public Optional<RowPolicy> findPolicy(String name) {
        return policies.stream().filter(policy -> policy.name().equals(name)).findAny();
    }

    /** Removes the policy {@code name}, if it exists, and adds {@code replacement}. */
    public RowSecurity replacePolicy(String name, @Nullable RowPolicy replacement) {
        return new RowSecurity(
                enabled,
                forced,
                Stream.concat(
                                policies.stream()
                                        .filter(policy -> !policy.name().equals(name)),
                                Stream.ofNullable(replacement))
                        .sorted(Comparator.comparing(RowPolicy::name))
                        .toList());
    }

    public RowSecurity mapRelationIds(LongUnaryOperator mapId) {
        return new RowSecurity(
                enabled,
                forced,
                policies.stream().map(policy -> policy.mapRelationIds(mapId)).toList());
    }

    /** Also removes the policies that have no other role. */
    public RowSecurity removeRoles(Set<String> roleIds) {
        return new RowSecurity(
                enabled,
                forced,
                policies.stream()
                        .map(policy -> policy.withRoleIds(Sets.difference(policy.roleIds(), roleIds)))
                        .filter(policy -> !policy.roleIds().isEmpty())
                        .toList());
    }
}
