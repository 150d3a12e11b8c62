package io.wharf.sql.system;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.Identity;
import io.wharf.data.IndexDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableVariant;
import io.wharf.sql.parser.SequenceReferences;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes partitions as PostgreSQL has them: as tables with their own copies of the constraints of their parent. */
public record PartitionRows(SchemaCatalog catalog, ObjectIdentifiers oids) {
    /** Returns {@code relation}, with the serial defaults, checks, primary key and unique constraints of its parent if it is a partition. */
    static RelationDefinition inheritConstraints(SchemaCatalog catalog, RelationDefinition relation) {
        if (!(relation instanceof TableDefinition table) || !table.isPartition()) {
            return relation;
        }
        TableDefinition parent = catalog.getStorageTable(table);
        UnaryOperator<Integer> mapId = id -> table.columns()
                .get(parent.columns().indexOf(parent.getColumnById(id)))
                .id();
        List<ColumnDefinition> columns = Streams.zip(
                        table.columns().stream(),
                        parent.columns().stream(),
                        (column, source) -> parent.findIdentity(source)
                                .filter(identity -> identity.kind() == Identity.Kind.SERIAL)
                                .map(identity -> column.withDefaultSql("nextval(%s)"
                                        .formatted(SequenceReferences.formatReference(
                                                SequenceDefinition.describeIdentity(parent, identity, "")
                                                        .id()))))
                                .orElse(column))
                .toList();
        return new TableDefinition(
                table.id(),
                table.schemaName(),
                table.name(),
                columns,
                parent.primaryKey(),
                table.nextColumnId(),
                parent.checks().stream()
                        .map(check -> new CheckConstraint(
                                check.name(),
                                check.sql(),
                                check.columnIds().stream().map(mapId).toList()))
                        .toList(),
                List.of(),
                parent.primaryKey().isEmpty() ? null : generateName(table, "", "pkey"),
                listUniqueConstraints(parent).stream()
                        .map(index -> index.mapColumns(mapId, UnaryOperator.identity())
                                .withName(generateName(
                                        table,
                                        index.keys().stream()
                                                .map(key -> parent.getColumnById(key.columnId())
                                                        .name())
                                                .collect(Collectors.joining("_")),
                                        "key")))
                        .toList(),
                table.comments(),
                List.of(),
                table.variant(),
                null);
    }

    /** A name that must be truncated gets a hash of its full parts, so that it differs from those of other partitions and constraints. */
    private static String generateName(TableDefinition partition, String columnPart, String label) {
        String name = ObjectNames.generateName(partition.name(), columnPart, label, _ -> false);
        return name.startsWith(partition.name() + "_" + columnPart)
                ? name
                : ObjectNames.generateName(
                        partition.name(),
                        columnPart,
                        Long.toHexString(ObjectIdentifiers.hashName(partition.name() + "/" + columnPart)) + "_" + label,
                        _ -> false);
    }

    /** A partition has the identity columns of its table, and pg_dump writes OVERRIDING SYSTEM VALUE for them. */
    static Identity.@Nullable Kind findIdentityKind(
            SchemaCatalog catalog, TableDefinition table, ColumnDefinition column) {
        TableDefinition storage = catalog.getStorageTable(table);
        return storage.findIdentity(
                        table.isPartition()
                                ? storage.columns().get(table.columns().indexOf(column))
                                : column)
                .map(Identity::kind)
                .filter(kind -> kind != Identity.Kind.SERIAL || !table.isPartition())
                .orElse(null);
    }

    /** Returns whether {@code table} is a partition whose copy of a primary key or unique constraint has {@code name}. */
    public static boolean inheritsKey(SchemaCatalog catalog, TableDefinition table, String name) {
        return table.isPartition()
                && ((TableDefinition) inheritConstraints(catalog, table))
                        .listIndexNames()
                        .contains(name);
    }

    static List<IndexDefinition> listUniqueConstraints(TableDefinition table) {
        return table.indexes().stream()
                .filter(index -> index.kind() == IndexDefinition.Kind.UNIQUE_CONSTRAINT)
                .toList();
    }

    /** Returns the columns of {@code pg_class} that partitioning sets. */
    Map<String, Object> describeClass(TableDefinition table) {
        TableDefinition parent = catalog.getStorageTable(table);
        if (!(parent.variant() instanceof TableVariant.PartitionKey key)) {
            return Map.of();
        }
        ColumnDefinition column = parent.getColumnById(key.columnId());
        return table.variant() instanceof TableVariant.Partition partition
                ? Map.of(
                        "relispartition",
                        true,
                        "relpartbound",
                        formatBound(partition.values(), column.type(), key.isRange()))
                : Map.of("relkind", "p", "relam", 0, "relhassubclass", true);
    }

    private static String formatBound(List<Optional<String>> values, SqlType type, boolean isRange) {
        List<Optional<String>> literals = Lists.transform(
                values,
                value -> value.map(text -> type.equals(SqlType.INTEGER) && !text.startsWith("-")
                        ? text
                        : "'" + text.replace("'", "''") + "'"));
        return values.isEmpty()
                ? "DEFAULT"
                : isRange
                        ? "FOR VALUES FROM (%s) TO (%s)"
                                .formatted(
                                        literals.getFirst().orElse("MINVALUE"),
                                        literals.getLast().orElse("MAXVALUE"))
                        : literals.stream()
                                .map(literal -> literal.orElse("NULL"))
                                .collect(Collectors.joining(", ", "FOR VALUES IN (", ")"));
    }

    /** Returns the OID of the parent of {@code table}, a result of {@link #inheritConstraints}, and of each of its indexes, by their own OIDs. */
    Map<Long, Long> listParentOids(TableDefinition table) {
        Map<Long, Long> parentOids = new LinkedHashMap<>();
        if (table.isPartition()) {
            TableDefinition parent = catalog.getStorageTable(table);
            parentOids.put(oids.getRelationOid(table), oids.getRelationOid(parent));
            if (!parent.primaryKey().isEmpty()) {
                parentOids.put(oids.getPrimaryIndexOid(table), oids.getPrimaryIndexOid(parent));
            }
            Streams.forEachPair(
                    table.indexes().stream(),
                    listUniqueConstraints(parent).stream(),
                    (index, source) ->
                            parentOids.put(oids.getIndexOid(table, index), oids.getIndexOid(parent, source)));
        }
        return parentOids;
    }

    /** Returns the row of {@code pg_partitioned_table}, if {@code table} has one. */
    Optional<Map<String, Object>> describeKey(TableDefinition table) {
        return table.variant() instanceof TableVariant.PartitionKey key
                ? Optional.of(Map.of(
                        "partrelid",
                        oids.getRelationOid(table),
                        "partstrat",
                        key.isRange() ? "r" : "l",
                        "partnatts",
                        1,
                        "partattrs",
                        List.of((long) ObjectIdentifiers.getColumnNumber(table, key.columnId()))))
                : Optional.empty();
    }
}
