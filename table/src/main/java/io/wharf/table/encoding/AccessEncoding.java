package io.wharf.table.encoding;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.ColumnGrant;
import io.wharf.data.Privilege;
import io.wharf.data.RowPolicy;
import io.wharf.data.RowSecurity;
import io.wharf.table.proto.AccessKeyRecord;
import io.wharf.table.proto.AccessListRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Converts access lists and their keys to and from their stored records. */
public final class AccessEncoding {
    private AccessEncoding() {}

    public static AccessKeyRecord encodeKey(AccessKey key) {
        AccessKeyRecord.Builder builder = AccessKeyRecord.newBuilder();
        switch (key) {
            case AccessKey.Schema schema -> builder.setSchemaName(schema.schemaName());
            case AccessKey.Relation relation -> builder.setRelationId(relation.relationId());
            case AccessKey.ColumnSequence(long tableId, int columnId) ->
                builder.getColumnSequenceBuilder().setTableId(tableId).setColumnId(columnId);
            case AccessKey.PolicyDecision _ -> builder.setPolicyDecision(true);
            case AccessKey.LockFence _ -> builder.setLockFence(true);
            case AccessKey.DefaultPrivileges defaults -> {
                builder.getDefaultPrivilegesBuilder()
                        .setRoleId(defaults.roleId())
                        .setForSequences(defaults.forSequences());
                Optional.ofNullable(defaults.schemaName())
                        .ifPresent(builder.getDefaultPrivilegesBuilder()::setSchemaName);
            }
        }
        return builder.build();
    }

    public static AccessKey decodeKey(AccessKeyRecord key) {
        return switch (key.getKindCase()) {
            case SCHEMA_NAME -> new AccessKey.Schema(key.getSchemaName());
            case RELATION_ID -> new AccessKey.Relation(key.getRelationId());
            case DEFAULT_PRIVILEGES -> {
                AccessKeyRecord.DefaultPrivileges defaults = key.getDefaultPrivileges();
                yield new AccessKey.DefaultPrivileges(
                        defaults.getRoleId(),
                        defaults.hasSchemaName() ? defaults.getSchemaName() : null,
                        defaults.getForSequences());
            }
            case COLUMN_SEQUENCE ->
                new AccessKey.ColumnSequence(
                        key.getColumnSequence().getTableId(),
                        key.getColumnSequence().getColumnId());
            case POLICY_DECISION -> new AccessKey.PolicyDecision();
            case LOCK_FENCE -> new AccessKey.LockFence();
            case KIND_NOT_SET -> throw new WharfException(SqlState.DATA_CORRUPTED, "access key has an unknown kind");
        };
    }

    public static AccessListRecord encodeList(AccessList accessList) {
        AccessListRecord.Builder builder = AccessListRecord.newBuilder();
        Optional.ofNullable(accessList.owner()).ifPresent(builder::setOwner);
        builder.addAllRevokedOwnerPrivileges(encodePrivileges(accessList.revokedOwnerPrivileges()));
        accessList
                .privilegesByGrantee()
                .forEach((grantee, privileges) -> builder.addGrantsBuilder()
                        .setGrantee(grantee)
                        .addAllPrivileges(encodePrivileges(privileges))
                        .addAllHiddenColumnIds(new TreeSet<>(accessList.getHiddenColumnIds(grantee))));
        accessList.getColumnGrants().stream()
                .sorted(Comparator.comparing(ColumnGrant::grantee)
                        .thenComparing(ColumnGrant::privilege)
                        .thenComparingInt(ColumnGrant::columnId))
                .forEach(grant -> builder.addColumnGrantsBuilder()
                        .setGrantee(grant.grantee())
                        .setPrivilege(grant.privilege().name())
                        .setColumnId(grant.columnId()));
        RowSecurity security = accessList.getRowSecurity();
        builder.setRowSecurityEnabled(security.enabled()).setRowSecurityForced(security.forced());
        security.policies().forEach(policy -> builder.addPolicies(encodePolicy(policy)));
        return builder.build();
    }

    public static AccessList decodeList(AccessListRecord stored) {
        Map<String, Set<Privilege>> privileges = new TreeMap<>();
        Map<String, Set<Integer>> hiddenColumnIds = new TreeMap<>();
        for (AccessListRecord.Grant grant : stored.getGrantsList()) {
            privileges.put(grant.getGrantee(), decodePrivileges(grant.getPrivilegesList()));
            if (grant.getHiddenColumnIdsCount() > 0) {
                hiddenColumnIds.put(grant.getGrantee(), Set.copyOf(grant.getHiddenColumnIdsList()));
            }
        }
        return new AccessList(
                stored.hasOwner() ? stored.getOwner() : null,
                privileges,
                hiddenColumnIds,
                decodePrivileges(stored.getRevokedOwnerPrivilegesList()),
                new AccessList.Details(
                        new RowSecurity(
                                stored.getRowSecurityEnabled(),
                                stored.getRowSecurityForced(),
                                stored.getPoliciesList().stream()
                                        .map(AccessEncoding::decodePolicy)
                                        .toList()),
                        stored.getColumnGrantsList().stream()
                                .map(grant -> new ColumnGrant(
                                        grant.getGrantee(),
                                        Privilege.valueOf(grant.getPrivilege()),
                                        grant.getColumnId()))
                                .collect(Collectors.toUnmodifiableSet())));
    }

    private static List<String> encodePrivileges(Set<Privilege> privileges) {
        return privileges.stream().map(Privilege::name).sorted().toList();
    }

    private static Set<Privilege> decodePrivileges(List<String> names) {
        return names.stream().map(Privilege::valueOf).collect(Collectors.toUnmodifiableSet());
    }

    private static AccessListRecord.Policy encodePolicy(RowPolicy policy) {
        AccessListRecord.Policy.Builder builder = AccessListRecord.Policy.newBuilder()
                .setName(policy.name())
                .setPermissive(policy.permissive())
                .addAllRoleIds(new TreeSet<>(policy.roleIds()));
        Optional.ofNullable(policy.command()).map(Privilege::name).ifPresent(builder::setCommand);
        Optional.ofNullable(policy.using()).map(AccessEncoding::encodeCondition).ifPresent(builder::setUsing);
        Optional.ofNullable(policy.check()).map(AccessEncoding::encodeCondition).ifPresent(builder::setCheck);
        return builder.build();
    }

    private static RowPolicy decodePolicy(AccessListRecord.Policy policy) {
        return new RowPolicy(
                policy.getName(),
                policy.getPermissive(),
                policy.hasCommand() ? Privilege.valueOf(policy.getCommand()) : null,
                Set.copyOf(policy.getRoleIdsList()),
                policy.hasUsing() ? decodeCondition(policy.getUsing()) : null,
                policy.hasCheck() ? decodeCondition(policy.getCheck()) : null);
    }

    private static AccessListRecord.Condition encodeCondition(RowPolicy.Condition condition) {
        return AccessListRecord.Condition.newBuilder()
                .setSql(condition.sql())
                .setTable(DefinitionEncoding.encodeDependency(condition.table()))
                .addAllDependencies(condition.dependencies().stream()
                        .map(DefinitionEncoding::encodeDependency)
                        .toList())
                .build();
    }

    private static RowPolicy.Condition decodeCondition(AccessListRecord.Condition condition) {
        return new RowPolicy.Condition(
                condition.getSql(),
                DefinitionEncoding.decodeDependency(condition.getTable()),
                condition.getDependenciesList().stream()
                        .map(DefinitionEncoding::decodeDependency)
                        .toList());
    }
}
