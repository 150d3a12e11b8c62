package io.wharf.engine.session;

import io.wharf.data.AccessList;
import io.wharf.data.RowPolicy;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.PolicyTexts;
import io.wharf.sql.system.ObjectIdentifiers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The rows of {@code pg_policy}. {@code roleNamesById} lacks the dropped roles. */
record PolicyViews(BindEnvironment environment, Map<String, String> roleNamesById) {
    List<Map<String, Object>> listPolicies() {
        SchemaCatalog catalog = environment.catalog();
        ObjectIdentifiers oids = new ObjectIdentifiers(catalog);
        return catalog.getRelations().stream()
                .flatMap(relation -> catalog.getRowSecurity(relation.id()).policies().stream()
                        .map(policy ->
                                describePolicy(policy, (TableDefinition) relation, oids.getRelationOid(relation))))
                .toList();
    }

    private Map<String, Object> describePolicy(RowPolicy policy, TableDefinition table, long tableOid) {
        Map<String, Object> row = new HashMap<>(Map.of(
                "oid", ObjectIdentifiers.hashName(table.id() + "/policy/" + policy.name()),
                "polname", policy.name(),
                "polrelid", tableOid,
                "polcmd", policy.command() == null ? "*" : PrivilegeViews.getLetter(policy.command()),
                "polpermissive", policy.permissive(),
                "polroles", listRoleOids(policy)));
        Optional.ofNullable(policy.using())
                .ifPresent(using -> row.put("polqual", PolicyTexts.formatCondition(using, table, environment)));
        Optional.ofNullable(policy.check())
                .ifPresent(check -> row.put("polwithcheck", PolicyTexts.formatCondition(check, table, environment)));
        return row;
    }

    private List<Long> listRoleOids(RowPolicy policy) {
        return policy.roleIds().contains(AccessList.PUBLIC)
                ? List.of(0L)
                : policy.roleIds().stream()
                        .map(roleNamesById::get)
                        .filter(Objects::nonNull)
                        .sorted()
                        .map(ObjectIdentifiers::hashName)
                        .toList();
    }
}
