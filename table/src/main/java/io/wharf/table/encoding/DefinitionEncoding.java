package io.wharf.table.encoding;

import com.google.common.collect.Lists;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.CommentKey;
import io.wharf.data.Identity;
import io.wharf.data.Interval;
import io.wharf.data.Materialization;
import io.wharf.data.RefreshSchedule;
import io.wharf.data.RelationDefinition;
import io.wharf.data.RowRetention;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.StreamOptions;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableVariant;
import io.wharf.data.TypeKind;
import io.wharf.data.TypeName;
import io.wharf.data.UserObject;
import io.wharf.data.ViewDefinition;
import io.wharf.table.proto.ColumnRecord;
import io.wharf.table.proto.CommentRecord;
import io.wharf.table.proto.RelationRecord;
import io.wharf.table.proto.SchemaChangeRecord;
import io.wharf.table.proto.TypeRecord;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts types, relation definitions and schema changes to and from their stored records. */
public final class DefinitionEncoding {
    private static final Map<Integer, TypeKind> KINDS_BY_OID =
            Arrays.stream(TypeKind.values()).collect(Collectors.toUnmodifiableMap(TypeKind::getOid, kind -> kind));

    private DefinitionEncoding() {}

    public static TypeRecord encodeType(SqlType type) {
        TypeRecord.Builder builder = TypeRecord.newBuilder()
                .setKindOid(type.kind().getOid())
                .setPrecision(type.precision())
                .setScale(type.scale());
        if (type.elementType() != null) {
            builder.setElementType(encodeType(type.elementType()));
        }
        return builder.build();
    }

    public static SqlType decodeType(TypeRecord type) {
        TypeKind kind = KINDS_BY_OID.get(type.getKindOid());
        if (kind == null) {
            throw new WharfException(SqlState.DATA_CORRUPTED, "stored type has unknown OID " + type.getKindOid());
        }
        return new SqlType(
                kind,
                type.getPrecision(),
                type.getScale(),
                type.hasElementType() ? decodeType(type.getElementType()) : null);
    }

    public static RelationRecord encodeRelation(RelationDefinition relation) {
        RelationRecord.Builder builder = RelationRecord.newBuilder()
                .setId(relation.id())
                .setSchemaName(relation.schemaName())
                .setName(relation.name())
                .putAllComments(new TreeMap<>(relation.comments()));
        relation.columns().forEach(column -> builder.addColumns(encodeColumn(column)));
        switch (relation) {
            case TableDefinition table -> encodeTable(table, builder.getTableBuilder());
            case UserObject object -> UserObjectEncoding.encodeObject(object, builder);
            case SequenceDefinition sequence ->
                SequenceEncoding.encodeSequence(sequence, builder.clearColumns().getSequenceBuilder());
            case ViewDefinition view -> encodeView(view, builder.getViewBuilder());
        }
        return builder.build();
    }

    private static void encodeView(ViewDefinition view, RelationRecord.View.Builder builder) {
        builder.setQuerySql(view.querySql())
                .addAllOptions(view.options().stream().map(Enum::name).sorted().toList())
                .addAllDependencies(Lists.transform(view.dependencies(), DefinitionEncoding::encodeDependency));
        if (view.stream() != null) {
            builder.getStreamBuilder()
                    .setIsAppendOnly(view.stream().isAppendOnly())
                    .setRetentionSeconds(view.stream().retention().toSeconds());
        }
    }

    private static @Nullable TableVariant decodeVariant(RelationRecord.Table table) {
        if (table.hasPartitionKey()) {
            return new TableVariant.PartitionKey(
                    table.getPartitionKey().getColumnId(),
                    table.getPartitionKey().getIsRange());
        } else if (table.hasPartition()) {
            return new TableVariant.Partition(
                    table.getPartition().getParentId(),
                    table.getPartition().getValuesList().stream()
                            .map(value -> Optional.of(value.getText()).filter(_ -> value.hasText()))
                            .toList());
        }
        return table.hasQuery()
                ? new Materialization(
                        table.getQuery().getQuerySql(),
                        table.getQuery().getDependenciesList().stream()
                                .map(DefinitionEncoding::decodeDependency)
                                .toList(),
                        table.getIsPopulated(),
                        table.hasRefreshSchedule()
                                ? new RefreshSchedule(
                                        Duration.ofMillis(
                                                table.getRefreshSchedule().getTargetLagMillis()),
                                        table.getRefreshSchedule().getGroupName())
                                : null)
                : null;
    }

    public static RelationDefinition decodeRelation(RelationRecord relation) {
        if (relation.hasSequence()) {
            return SequenceEncoding.decodeSequence(relation);
        } else if (relation.hasType() || relation.hasFunction()) {
            return UserObjectEncoding.decodeObject(relation);
        }
        List<ColumnDefinition> columns = relation.getColumnsList().stream()
                .map(DefinitionEncoding::decodeColumn)
                .toList();
        if (relation.hasTable()) {
            return new TableDefinition(
                    relation.getId(),
                    relation.getSchemaName(),
                    relation.getName(),
                    columns,
                    List.copyOf(relation.getTable().getPrimaryKeyList()),
                    relation.getTable().getNextColumnId(),
                    relation.getTable().getChecksList().stream()
                            .map(DefinitionEncoding::decodeCheck)
                            .toList(),
                    relation.getTable().getIdentitiesList().stream()
                            .map(DefinitionEncoding::decodeIdentity)
                            .toList(),
                    relation.getTable().hasKeyName() ? relation.getTable().getKeyName() : null,
                    relation.getTable().getIndexesList().stream()
                            .map(IndexEncoding::decodeIndex)
                            .toList(),
                    Map.copyOf(relation.getCommentsMap()),
                    relation.getTable().getForeignKeysList().stream()
                            .map(ForeignKeyEncoding::decodeKey)
                            .toList(),
                    decodeVariant(relation.getTable()),
                    relation.getTable().hasRetention()
                            ? decodeRetention(relation.getTable().getRetention())
                            : null);
        }
        RelationRecord.View view = relation.getView();
        return new ViewDefinition(
                relation.getId(),
                relation.getSchemaName(),
                relation.getName(),
                columns,
                view.getQuerySql(),
                view.getDependenciesList().stream()
                        .map(DefinitionEncoding::decodeDependency)
                        .toList(),
                Map.copyOf(relation.getCommentsMap()),
                view.getOptionsList().stream()
                        .map(ViewDefinition.Option::valueOf)
                        .collect(Collectors.toUnmodifiableSet()),
                view.hasStream()
                        ? new StreamOptions(
                                view.getStream().getIsAppendOnly(),
                                Duration.ofSeconds(view.getStream().getRetentionSeconds()))
                        : null);
    }

    private static void encodeTable(TableDefinition table, RelationRecord.Table.Builder builder) {
        builder.addAllPrimaryKey(table.primaryKey()).setNextColumnId(table.nextColumnId());
        if (table.keyName() != null) {
            builder.setKeyName(table.keyName());
        }
        switch (table.variant()) {
            case null -> {}
            case Materialization materialization -> {
                encodeView(
                        (ViewDefinition) table.describeAsView(),
                        builder.setIsPopulated(materialization.isPopulated()).getQueryBuilder());
                if (materialization.schedule() instanceof RefreshSchedule(Duration targetLag, String groupName)) {
                    builder.getRefreshScheduleBuilder()
                            .setTargetLagMillis(targetLag.toMillis())
                            .setGroupName(groupName);
                }
            }
            case TableVariant.PartitionKey key ->
                builder.getPartitionKeyBuilder().setColumnId(key.columnId()).setIsRange(key.isRange());
            case TableVariant.Partition partition -> {
                RelationRecord.Partition.Builder partitionBuilder =
                        builder.getPartitionBuilder().setParentId(partition.parentId());
                partition.values().forEach(value -> value.ifPresent(partitionBuilder.addValuesBuilder()::setText));
            }
        }
        RowRetention retention = table.retention();
        if (retention != null) {
            builder.getRetentionBuilder()
                    .setColumnId(retention.columnId())
                    .setPeriodMonths(retention.period().months())
                    .setPeriodDays(retention.period().days())
                    .setPeriodMicros(retention.period().microseconds())
                    .setIsEnabled(retention.isEnabled())
                    .setRevision(retention.revision());
        }
        table.checks().forEach(check -> builder.addChecks(encodeCheck(check)));
        table.foreignKeys().forEach(key -> builder.addForeignKeys(ForeignKeyEncoding.encodeKey(key)));
        table.indexes().forEach(index -> IndexEncoding.encodeIndex(index, builder.addIndexesBuilder()));
        table.identities().forEach(identity -> encodeIdentity(identity, builder.addIdentitiesBuilder()));
    }

    private static RowRetention decodeRetention(RelationRecord.Retention stored) {
        return new RowRetention(
                stored.getColumnId(),
                new Interval(stored.getPeriodMonths(), stored.getPeriodDays(), stored.getPeriodMicros()),
                stored.getIsEnabled(),
                stored.getRevision());
    }

    static RelationRecord.Check encodeCheck(CheckConstraint check) {
        return RelationRecord.Check.newBuilder()
                .setName(check.name())
                .setSql(check.sql())
                .addAllColumnIds(check.columnIds())
                .build();
    }

    static CheckConstraint decodeCheck(RelationRecord.Check check) {
        return new CheckConstraint(check.getName(), check.getSql(), List.copyOf(check.getColumnIdsList()));
    }

    private static void encodeIdentity(Identity identity, RelationRecord.Identity.Builder builder) {
        Optional.ofNullable(identity.sequenceName()).ifPresent(builder::setSequenceName);
        builder.setColumnId(identity.columnId())
                .setKind(identity.kind().name())
                .setCounterId(identity.counterId())
                .setStart(identity.start())
                .setRestart(identity.restart())
                .setIncrement(identity.increment())
                .setSourceTableId(identity.trusted() ? 0 : identity.sourceTableId())
                .setTrustedSourceTableId(identity.trusted() ? identity.sourceTableId() : 0);
    }

    private static Identity decodeIdentity(RelationRecord.Identity identity) {
        return new Identity(
                identity.getColumnId(),
                Identity.Kind.valueOf(identity.getKind()),
                identity.getCounterId(),
                identity.getStart(),
                identity.getRestart(),
                identity.getIncrement(),
                Math.max(identity.getSourceTableId(), identity.getTrustedSourceTableId()),
                identity.getTrustedSourceTableId() != 0,
                identity.hasSequenceName() ? identity.getSequenceName() : null);
    }

    static RelationRecord.Dependency encodeDependency(ViewDefinition.Dependency dependency) {
        RelationRecord.Dependency.Builder builder = RelationRecord.Dependency.newBuilder()
                .setWrittenName(dependency.writtenName())
                .setRelationId(dependency.relationId());
        dependency
                .columns()
                .forEach(column -> builder.addColumnsBuilder()
                        .setId(column.id())
                        .setName(column.name())
                        .setUsed(column.used()));
        return builder.build();
    }

    static ViewDefinition.Dependency decodeDependency(RelationRecord.Dependency dependency) {
        return new ViewDefinition.Dependency(
                dependency.getWrittenName(),
                dependency.getRelationId(),
                dependency.getColumnsList().stream()
                        .map(column ->
                                new ViewDefinition.DependencyColumn(column.getId(), column.getName(), column.getUsed()))
                        .toList());
    }

    public static SchemaChangeRecord encodeChange(SchemaChange change) {
        SchemaChangeRecord.Builder builder = SchemaChangeRecord.newBuilder();
        switch (change) {
            case SchemaChange.CreateSchema create -> builder.setCreateSchema(create.schemaName());
            case SchemaChange.DropSchema drop -> builder.setDropSchema(drop.schemaName());
            case SchemaChange.CreateRelation create -> builder.setCreateRelation(encodeRelation(create.definition()));
            case SchemaChange.AlterRelation alter -> builder.setAlterRelation(encodeRelation(alter.definition()));
            case SchemaChange.DropRelation drop -> builder.setDropRelation(drop.relationId());
            case SchemaChange.TruncateTable truncate -> builder.setTruncateTable(truncate.tableId());
            case SchemaChange.ReplaceAccessList replace -> {
                SchemaChangeRecord.ReplaceAccessList.Builder stored =
                        builder.getReplaceAccessListBuilder().setKey(AccessEncoding.encodeKey(replace.key()));
                Optional.ofNullable(replace.expected())
                        .map(AccessEncoding::encodeList)
                        .ifPresent(stored::setExpected);
                Optional.ofNullable(replace.replacement())
                        .map(AccessEncoding::encodeList)
                        .ifPresent(stored::setReplacement);
            }
            case SchemaChange.SetComment(CommentKey key, String text) ->
                builder.setSetComment(encodeComment(key, text));
            case SchemaChange.RequireOwner require -> {
                builder.getRequireOwnerBuilder().setKey(AccessEncoding.encodeKey(require.key()));
                Optional.ofNullable(require.owner()).ifPresent(builder.getRequireOwnerBuilder()::setOwner);
            }
        }
        return builder.build();
    }

    public static SchemaChange decodeChange(SchemaChangeRecord change) {
        return switch (change.getChangeCase()) {
            case CREATE_SCHEMA -> new SchemaChange.CreateSchema(change.getCreateSchema());
            case DROP_SCHEMA -> new SchemaChange.DropSchema(change.getDropSchema());
            case CREATE_RELATION -> new SchemaChange.CreateRelation(decodeRelation(change.getCreateRelation()));
            case ALTER_RELATION -> new SchemaChange.AlterRelation(decodeRelation(change.getAlterRelation()));
            case DROP_RELATION -> new SchemaChange.DropRelation(change.getDropRelation());
            case TRUNCATE_TABLE -> new SchemaChange.TruncateTable(change.getTruncateTable());
            case REPLACE_ACCESS_LIST -> {
                SchemaChangeRecord.ReplaceAccessList stored = change.getReplaceAccessList();
                yield new SchemaChange.ReplaceAccessList(
                        AccessEncoding.decodeKey(stored.getKey()),
                        stored.hasExpected() ? AccessEncoding.decodeList(stored.getExpected()) : null,
                        stored.hasReplacement() ? AccessEncoding.decodeList(stored.getReplacement()) : null);
            }
            case SET_COMMENT -> decodeComment(change.getSetComment());
            case REQUIRE_OWNER -> {
                SchemaChangeRecord.RequireOwner stored = change.getRequireOwner();
                yield new SchemaChange.RequireOwner(
                        AccessEncoding.decodeKey(stored.getKey()), stored.hasOwner() ? stored.getOwner() : null);
            }
            case CHANGE_NOT_SET ->
                throw new WharfException(SqlState.DATA_CORRUPTED, "schema change has an unknown kind");
        };
    }

    public static CommentRecord encodeComment(CommentKey key, String text) {
        return CommentRecord.newBuilder()
                .setKind(key.kind().name())
                .setTableId(key.tableId())
                .setName(key.name())
                .setText(text)
                .build();
    }

    public static SchemaChange decodeComment(CommentRecord comment) {
        return new SchemaChange.SetComment(
                new CommentKey(CommentKey.Kind.valueOf(comment.getKind()), comment.getTableId(), comment.getName()),
                comment.getText());
    }

    static ColumnRecord encodeColumn(ColumnDefinition column) {
        ColumnRecord.Builder builder = ColumnRecord.newBuilder()
                .setId(column.id())
                .setName(column.name())
                .setType(encodeType(column.type()))
                .setNotNull(column.notNull())
                .setHasAsciiCollation(column.hasAsciiCollation());
        builder.setDomainId(column.domainId());
        TypeName name = column.type().findScalarName();
        if (name != null) {
            builder.setEnumId(name.id()).setEnumName(name.parts().getLast());
        }
        if (column.generation() != null) {
            builder.setGeneration(column.generation().name());
        }
        if (column.defaultSql() != null) {
            builder.setDefaultSql(column.defaultSql());
        }
        if (column.missingValueText() != null) {
            builder.setMissingValueText(column.missingValueText());
        }
        if (column.notNullName() != null) {
            builder.setNotNullName(column.notNullName());
        }
        return builder.build();
    }

    static ColumnDefinition decodeColumn(ColumnRecord column) {
        SqlType type = decodeType(column.getType());
        if (column.getEnumId() != 0) {
            SqlType enumType = SqlType.createNamed(new TypeName(column.getEnumId(), List.of(column.getEnumName()), 0));
            type = type.elementType() == null ? enumType : SqlType.createArray(enumType);
        }
        return new ColumnDefinition(
                column.getId(),
                column.getName(),
                type,
                column.getNotNull(),
                column.hasDefaultSql() ? column.getDefaultSql() : null,
                column.hasMissingValueText() ? column.getMissingValueText() : null,
                column.getHasAsciiCollation(),
                column.hasNotNullName() ? column.getNotNullName() : null,
                column.getDomainId(),
                column.hasGeneration() ? ColumnDefinition.Generation.valueOf(column.getGeneration()) : null);
    }
}
