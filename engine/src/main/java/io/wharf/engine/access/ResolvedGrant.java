package io.wharf.engine.access;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Sets;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessList;
import io.wharf.data.ColumnGrant;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.sql.command.PrivilegeChange;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A {@link PrivilegeChange} for one kind of object, with its names resolved. */
record ResolvedGrant(
        boolean grant,
        ImmutableSetMultimap<Privilege, Integer> columnIds,
        Set<Privilege> privileges,
        List<String> granteeIds) {
    static ResolvedGrant resolveChange(PrivilegeChange change, Securable.Kind kind, Principal user) {
        return resolveChange(change, kind, null, user);
    }

    /** {@code change} may name columns of {@code relation}. */
    static ResolvedGrant resolveChange(
            PrivilegeChange change, Securable.Kind kind, @Nullable RelationDefinition relation, Principal user) {
        ImmutableSetMultimap.Builder<Privilege, Integer> columnIds = ImmutableSetMultimap.builder();
        for (PrivilegeChange.Item item : change.items()) {
            for (String columnName : item.columnNames()) {
                Privilege privilege = resolvePrivilege(item, kind);
                if (relation == null
                        || kind != Securable.Kind.TABLE
                        || privilege == Privilege.DELETE
                        || privilege == Privilege.TRUNCATE) {
                    throw new WharfException(
                            SqlState.INVALID_GRANT_OPERATION,
                            "invalid privilege type %s for column".formatted(privilege));
                }
                columnIds.put(
                        privilege,
                        relation.columns().stream()
                                .filter(column -> column.name().equals(columnName))
                                .findAny()
                                .orElseThrow(() ->
                                        GrantEditor.createUndefined(SqlState.UNDEFINED_COLUMN, "column", columnName))
                                .id());
            }
        }
        return new ResolvedGrant(
                change.grant(),
                columnIds.build(),
                change.items().isEmpty()
                        ? kind.getPrivileges()
                        : change.items().stream()
                                .filter(item -> item.columnNames().isEmpty())
                                .map(item -> resolvePrivilege(item, kind))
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
            Set<ColumnGrant> columnGrants = columnIds.entries().stream()
                    .map(entry -> new ColumnGrant(granteeId, entry.getKey(), entry.getValue()))
                    .collect(Collectors.toSet());
            updated = updated.withColumnGrants(
                    grant
                            ? Sets.union(updated.getColumnGrants(), columnGrants)
                            : Sets.difference(updated.getColumnGrants(), columnGrants));
        }
        return updated;
    }

    private static Privilege resolvePrivilege(PrivilegeChange.Item item, Securable.Kind kind) {
        String name = item.name().toUpperCase(Locale.ROOT);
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
