package io.wharf.sql.system;

import com.google.common.collect.Streams;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.Identity;
import io.wharf.data.IndexDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.data.TypeDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.FunctionBodies;
import io.wharf.sql.binder.TableLiterals;
import io.wharf.sql.binder.ViewTexts;
import io.wharf.sql.parser.SequenceReferences;
import java.time.ZoneOffset;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of {@code pg_depend}. As in PostgreSQL, a dependency on a system object is not listed. */
final class DependencyRows {
    private static final String NORMAL = "n";
    private static final String AUTOMATIC = "a";
    private static final String INTERNAL = "i";

    /** A row of the system table {@code tableName}. {@code columnNumber} is 0 unless the object is a column. */
    private record ObjectAddress(String tableName, long oid, long columnNumber) {}

    private final SchemaCatalog catalog;
    private final ObjectIdentifiers oids;
    private final Set<Map<String, Object>> rows = new LinkedHashSet<>();

    DependencyRows(SchemaCatalog catalog, ObjectIdentifiers oids) {
        this.catalog = catalog;
        this.oids = oids;
    }

    List<Map<String, Object>> listRows() {
        return List.copyOf(rows);
    }

    void addRelation(RelationDefinition relation) {
        addRow(getRelationAddress(relation), getSchemaAddress(relation), NORMAL);
        // pg_dump can postpone the rule of a view until its functions exist, but not the view itself.
        ObjectReferences.listIds(relation).stream()
                .flatMap(id -> catalog.findRelation(id).stream())
                .forEach(object -> addRow(
                        object instanceof FunctionDefinition && relation.describeAsView() instanceof ViewDefinition view
                                ? getRuleAddress(view)
                                : getRelationAddress(relation),
                        getRelationAddress(object),
                        NORMAL));
        switch (relation) {
            case TypeDefinition type -> {
                for (ColumnDefinition base : type.columns()) {
                    addSequences(getRelationAddress(type), SequenceReferences.listIds(base));
                    addLiterals(getRelationAddress(type), base.defaultSql());
                }
                type.checks().forEach(check -> addLiterals(getRelationAddress(type), check.sql()));
            }
            case FunctionDefinition function -> {
                addSequences(getRelationAddress(function), SequenceReferences.listIds(function));
                function.parameters()
                        .forEach(parameter -> addLiterals(getRelationAddress(function), parameter.defaultSql()));
                FunctionBodies.findResolution(function, new BindEnvironment(catalog, "", List.of(), ZoneOffset.UTC))
                        .stream()
                        .flatMap(resolution -> resolution.listIds().stream())
                        .flatMap(id -> catalog.findRelation(id).stream())
                        .forEach(source -> addRow(getRelationAddress(function), getRelationAddress(source), NORMAL));
                ViewTexts.listGroupedTables(function, catalog)
                        .forEach(table -> addRow(getRelationAddress(function), getPrimaryKeyAddress(table), NORMAL));
            }
            case ViewDefinition view -> addView(view);
            case SequenceDefinition sequence -> {
                if (sequence.owningColumn() instanceof SequenceDefinition.OwningColumn(long tableId, int columnId)) {
                    catalog.findRelation(tableId)
                            .ifPresent(table ->
                                    addRow(getRelationAddress(sequence), getColumnAddress(table, columnId), AUTOMATIC));
                }
            }
            case TableDefinition table -> {
                table.columns().forEach(column -> addColumn(table, column));
                table.checks().forEach(check -> addCheck(table, check));
                table.indexes().forEach(index -> addIndex(table, index));
                addPrimaryKey(table);
                new PartitionRows(catalog, oids)
                        .listParentOids(table)
                        .forEach((oid, parentOid) -> addRow(
                                new ObjectAddress("pg_class", oid, 0),
                                new ObjectAddress("pg_class", parentOid, 0),
                                AUTOMATIC));
                if (table.isPartition()) {
                    TableDefinition parent = catalog.getStorageTable(table);
                    Streams.forEachPair(
                            streamKeyAddresses(table),
                            streamKeyAddresses(parent),
                            (key, parentKey) -> addRow(key, parentKey, "P"));
                }
                if (table.describeAsView() instanceof ViewDefinition view) {
                    addView(view);
                }
                catalog.listReferences(table.id()).forEach(this::addForeignKey);
            }
        }
    }

    private void addView(ViewDefinition view) {
        ObjectAddress rule = getRuleAddress(view);
        addRow(rule, getRelationAddress(view), INTERNAL);
        for (long sourceId : view.dependencyIds()) {
            List<Integer> columnIds = view.dependencies().stream()
                    .filter(dependency -> dependency.relationId() == sourceId)
                    .flatMap(dependency -> dependency.columns().stream())
                    .filter(ViewDefinition.DependencyColumn::used)
                    .map(ViewDefinition.DependencyColumn::id)
                    .toList();
            catalog.findRelation(sourceId).ifPresent(source -> {
                columnIds.forEach(id -> addRow(rule, getColumnAddress(source, id), NORMAL));
                if (source instanceof TableDefinition table && ViewTexts.dependsOnPrimaryKey(view, table, catalog)) {
                    addRow(rule, getPrimaryKeyAddress(table), NORMAL);
                }
                if (columnIds.isEmpty()) {
                    addRow(rule, getRelationAddress(source), NORMAL);
                }
            });
        }
    }

    private void addColumn(TableDefinition table, ColumnDefinition column) {
        ObjectAddress address = getColumnAddress(table, column.id());
        Identity identity = table.findIdentity(column).orElse(null);
        boolean isSerial = identity != null && identity.kind() == Identity.Kind.SERIAL;
        if (column.notNull()) {
            addRow(new ObjectAddress("pg_constraint", oids.getNotNullOid(table, column), 0), address, AUTOMATIC);
        }
        if (isSerial || column.defaultSql() != null) {
            addRow(getDefaultAddress(table, column), address, AUTOMATIC);
            addLiterals(getDefaultAddress(table, column), column.defaultSql());
        }
        if (identity != null) {
            SequenceDefinition sequence = RelationIndex.of(catalog).getSequence(table, identity);
            addRow(getRelationAddress(sequence), getSchemaAddress(table), NORMAL);
            addRow(getRelationAddress(sequence), address, isSerial ? AUTOMATIC : INTERNAL);
            if (isSerial) {
                addSequences(getDefaultAddress(table, column), List.of(sequence.id()));
            }
        }
        List<Long> sequenceIds = SequenceReferences.listIds(column);
        if (!sequenceIds.isEmpty()) {
            addSequences(getDefaultAddress(table, column), sequenceIds);
        }
    }

    private void addSequences(ObjectAddress dependent, List<Long> sequenceIds) {
        sequenceIds.stream()
                .flatMap(id -> RelationIndex.of(catalog).findSequence(id).stream())
                .forEach(sequence -> addRow(dependent, getRelationAddress(sequence), NORMAL));
    }

    private void addLiterals(ObjectAddress dependent, @Nullable String sql) {
        if (sql != null) {
            TableLiterals.listRelations(sql, catalog)
                    .forEach(relation -> addRow(dependent, getRelationAddress(relation), NORMAL));
        }
    }

    private void addCheck(TableDefinition table, CheckConstraint check) {
        ObjectAddress constraint = new ObjectAddress("pg_constraint", oids.getCheckOid(table, check), 0);
        addLiterals(constraint, check.sql());
        for (int columnId : check.columnIds()) {
            addRow(constraint, getColumnAddress(table, columnId), AUTOMATIC);
            addRow(constraint, getColumnAddress(table, columnId), NORMAL);
        }
    }

    private void addForeignKey(TableReference reference) {
        ObjectAddress constraint = new ObjectAddress("pg_constraint", oids.getForeignKeyOid(reference), 0);
        reference
                .key()
                .columnIds()
                .forEach(id -> addRow(constraint, getColumnAddress(reference.child(), id), AUTOMATIC));
        reference
                .key()
                .parentColumnIds()
                .forEach(id -> addRow(constraint, getColumnAddress(reference.parent(), id), NORMAL));
        addRow(constraint, new ObjectAddress("pg_class", ForeignKeyRows.getIndexOid(reference, oids), 0), NORMAL);
    }

    private void addIndex(TableDefinition table, IndexDefinition index) {
        ObjectAddress address = new ObjectAddress("pg_class", oids.getIndexOid(table, index), 0);
        boolean isConstraint = index.kind() == IndexDefinition.Kind.UNIQUE_CONSTRAINT;
        ObjectAddress owner = isConstraint
                ? new ObjectAddress("pg_constraint", oids.getUniqueConstraintOid(table, index), 0)
                : address;
        if (isConstraint) {
            addRow(address, owner, INTERNAL);
        }
        index.columnIds().forEach(id -> addRow(owner, getColumnAddress(table, id), AUTOMATIC));
    }

    private void addPrimaryKey(TableDefinition table) {
        if (!table.primaryKey().isEmpty()) {
            ObjectAddress constraint = getPrimaryKeyAddress(table);
            addRow(new ObjectAddress("pg_class", oids.getPrimaryIndexOid(table), 0), constraint, INTERNAL);
            table.primaryKey()
                    .forEach(index -> addRow(
                            constraint,
                            getColumnAddress(table, table.columns().get(index).id()),
                            AUTOMATIC));
        }
    }

    private static ObjectAddress getSchemaAddress(RelationDefinition relation) {
        return new ObjectAddress("pg_namespace", ObjectIdentifiers.getSchemaOid(relation.schemaName()), 0);
    }

    private ObjectAddress getRelationAddress(RelationDefinition relation) {
        return new ObjectAddress(ObjectIdentifiers.getCatalogTableName(relation), oids.getRelationOid(relation), 0);
    }

    private ObjectAddress getRuleAddress(ViewDefinition view) {
        return new ObjectAddress("pg_rewrite", oids.getRuleOid(view), 0);
    }

    private ObjectAddress getPrimaryKeyAddress(TableDefinition table) {
        return new ObjectAddress("pg_constraint", oids.getPrimaryKeyOid(table), 0);
    }

    private ObjectAddress getColumnAddress(RelationDefinition relation, int columnId) {
        return new ObjectAddress(
                "pg_class", oids.getRelationOid(relation), ObjectIdentifiers.getColumnNumber(relation, columnId));
    }

    private ObjectAddress getDefaultAddress(TableDefinition table, ColumnDefinition column) {
        return new ObjectAddress("pg_attrdef", oids.getDefaultOid(table, column), 0);
    }

    private void addRow(ObjectAddress dependent, ObjectAddress referenced, String dependencyType) {
        rows.add(Map.of(
                "classid", oids.getSystemTableOid(dependent.tableName()),
                "objid", dependent.oid(),
                "objsubid", dependent.columnNumber(),
                "refclassid", oids.getSystemTableOid(referenced.tableName()),
                "refobjid", referenced.oid(),
                "refobjsubid", referenced.columnNumber(),
                "deptype", dependencyType));
    }

    private Stream<ObjectAddress> streamKeyAddresses(TableDefinition table) {
        return Stream.concat(
                        table.primaryKey().isEmpty() ? Stream.empty() : Stream.of(oids.getPrimaryKeyOid(table)),
                        PartitionRows.listUniqueConstraints(table).stream()
                                .map(index -> oids.getUniqueConstraintOid(table, index)))
                .map(oid -> new ObjectAddress("pg_constraint", oid, 0));
    }
}
