package io.wharf.sql.binder;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableVariant;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.sql.command.WriteKeys;
import io.wharf.sql.parser.SequenceReferences;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.system.RelationIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Extends the DDL of one statement from partitioned tables to their partitions, and from partitions to the rows that they stand for. */
final class PartitionChanges {
    private final BindContext context;
    private final SchemaCatalog catalog;
    private final List<SchemaChange> changes = new ArrayList<>();
    private final Set<TableDefinition> emptiedPartitions = new LinkedHashSet<>();

    PartitionChanges(BindContext context) {
        this.context = context;
        this.catalog = context.getEnvironment().catalog();
    }

    Command completeCommand(Command command) {
        if (command instanceof Command.RewriteTable(Command.ChangeSchema change, Write insert)) {
            return new Command.RewriteTable(completeChanges(change), insert);
        }
        if (!(command instanceof Command.ChangeSchema original)) {
            return command;
        }
        Command.ChangeSchema change = completeChanges(original);
        return emptiedPartitions.isEmpty() ? change : new Command.RewriteTable(change, createDelete());
    }

    private Command.ChangeSchema completeChanges(Command.ChangeSchema command) {
        for (SchemaChange change : command.changes()) {
            if (change instanceof SchemaChange.AlterRelation(TableDefinition table) && table.isPartition()) {
                alterPartition(table);
                continue;
            }
            changes.add(change);
            switch (change) {
                case SchemaChange.CreateRelation(TableDefinition table)
                when table.isPartitioned() -> checkUniqueKeys(table);
                case SchemaChange.AlterRelation(TableDefinition table) when table.isPartitioned() -> alterParent(table);
                case SchemaChange.DropRelation(long id) -> recordEmptied(id, command);
                case SchemaChange.TruncateTable(long id) -> recordEmptied(id, command);
                default -> {}
            }
        }
        return new Command.ChangeSchema(command.commandTag(), List.copyOf(changes), command.notices());
    }

    private TableDefinition getTable(long tableId) {
        return (TableDefinition) catalog.findRelation(tableId).orElseThrow();
    }

    private void recordEmptied(long relationId, Command.ChangeSchema command) {
        if (catalog.findRelation(relationId).orElse(null) instanceof TableDefinition table
                && table.variant() instanceof TableVariant.Partition(long parentId, var _)
                && !command.changes().contains(new SchemaChange.DropRelation(parentId))
                && !command.changes().contains(new SchemaChange.TruncateTable(parentId))) {
            if (emptiedPartitions.isEmpty() && command.changes().contains(new SchemaChange.DropRelation(relationId))) {
                // A concurrent insert must not commit into a dropped partition.
                changes.add(new SchemaChange.AlterRelation(getTable(parentId)));
                context.getCascadedRelationIds().add(parentId);
            }
            emptiedPartitions.add(table);
        }
    }

    private Write createDelete() {
        Partitions partitions =
                Partitions.of(context, emptiedPartitions.iterator().next());
        TableDefinition parent = partitions.parent();
        if (!partitions.listPartitions().containsAll(emptiedPartitions)) {
            throw WharfException.createUnsupported(
                    "dropping or truncating partitions of several tables in one statement");
        } else if (catalog.listReferences(parent.id()).stream()
                .anyMatch(reference -> reference.parent().id() == parent.id())) {
            throw WharfException.createUnsupported(
                    "dropping or truncating a partition of a table that a foreign key refers to");
        }
        WriteTarget target = new WriteTarget(context, parent, null);
        Plan.TableScan scan = context.createScan(parent, true);
        List<Expression> row = Field.referenceSymbols(scan.columns());
        Plan rows = SelectBinder.createFilter(
                scan,
                Comparisons.combineAlternatives(emptiedPartitions.stream()
                        .map(partition -> partitions.createCondition(partition, row))
                        .toList()));
        WriteTarget.RowChange change = new WriteTarget.RowChange(
                rows, WriteTarget.getAddress(scan), Expressions.FALSE, row, target.createNullRow());
        List<Expression> key = KeyAnalysis.selectPrimaryKey(parent, row);
        return WriteBinder.createWrite(
                context,
                target,
                new WriteBinder.Operation(
                        Write.Kind.DELETE,
                        Write.RepeatPolicy.FAIL,
                        target.projectChange(change, List.of(), Scope.EMPTY, UnaryOperator.identity(), null),
                        new WriteKeys(key, key, true, false),
                        true),
                UnaryOperator.identity());
    }

    /** A dump repeats the constraints, indexes and defaults of a table for each partition. Only those of the table are stored. */
    private void alterPartition(TableDefinition altered) {
        TableDefinition parent = catalog.getStorageTable(altered);
        if (!Lists.transform(altered.columns(), column -> column.withDefaultSql(null))
                .equals(Lists.transform(getTable(altered.id()).columns(), column -> column.withDefaultSql(null)))) {
            throw WharfException.createUnsupported("altering the columns of a partition");
        }
        checkImplied(catalog, altered, parent);
        changes.add(new SchemaChange.AlterRelation(derivePartition(altered, parent, parent)));
    }

    /** Throws 0A000 if {@code partition}, which has the columns of {@code parent}, has a constraint or default that the parent lacks. */
    static void checkImplied(SchemaCatalog catalog, TableDefinition partition, TableDefinition parent) {
        List<Object> parentRules = new ArrayList<>(describeRules(parent));
        // pg_dump writes DEFAULT NULL for a serial column in a partition, whose generator only the parent has.
        parent.columns().stream()
                .filter(column -> !hasDefaultWithoutSequence(column))
                .forEach(column -> parentRules.add(List.of(column.name(), "NULL")));
        partition.columns().stream()
                .filter(column -> hasSerialDefault(catalog, column, parent))
                .forEach(column -> parentRules.add(Arrays.asList(column.name(), column.defaultSql())));
        if (!partition.foreignKeys().isEmpty()
                || !partition.identities().isEmpty()
                || !parentRules.containsAll(describeRules(partition))) {
            throw WharfException.createUnsupported(
                    "a constraint, default or projection of a partition that its table lacks");
        }
    }

    /**
     * Returns whether the default of {@code column}, which a partition has, uses a sequence that stands for the same column of {@code parent}.
     * If the table or a partition owns the sequence, a dump sets the table's default last. Until then, NOT NULL prevents a missing value.
     */
    private static boolean hasSerialDefault(SchemaCatalog catalog, ColumnDefinition column, TableDefinition parent) {
        List<Long> sequenceIds = SequenceReferences.listIds(column);
        ColumnDefinition parentColumn = parent.columns().stream()
                .filter(other -> other.name().equals(column.name()))
                .findAny()
                .orElseThrow();
        SequenceDefinition.OwningColumn owner = new SequenceDefinition.OwningColumn(parent.id(), parentColumn.id());
        return sequenceIds.size() == 1
                && parentColumn.defaultSql() == null
                && RelationIndex.of(catalog)
                        .findSequence(sequenceIds.getFirst())
                        .filter(sequence -> parent.findIdentity(parentColumn).isPresent()
                                ? owner.equals(sequence.owningColumn())
                                : sequence.isOwnedByTable(parent.id())
                                        || (sequence.owningColumn() != null && parentColumn.notNull()))
                        .isPresent();
    }

    private static List<Object> describeRules(TableDefinition table) {
        return Streams.<Object>concat(
                        Stream.concat(
                                        streamUniqueKeys(table),
                                        table.indexes().stream().filter(index -> index.projection() != null))
                                .map(index -> index.withName("")
                                        .mapColumns(
                                                id -> id == 0
                                                        ? 0
                                                        : table.columns().indexOf(table.getColumnById(id)) + 1,
                                                UnaryOperator.identity())),
                        table.checks().stream().map(CheckConstraint::sql),
                        table.columns().stream()
                                .filter(ColumnDefinition::notNull)
                                .map(column -> List.of(column.name())),
                        table.columns().stream()
                                .filter(column -> column.defaultSql() != null)
                                .map(column -> Arrays.asList(column.name(), column.defaultSql())))
                .toList();
    }

    static boolean hasDefaultWithoutSequence(ColumnDefinition column) {
        return column.defaultSql() != null && SequenceReferences.listIds(column).isEmpty();
    }

    private static Stream<IndexDefinition> streamUniqueKeys(TableDefinition table) {
        return Stream.concat(
                table.primaryKey().isEmpty() ? Stream.empty() : Stream.of(table.describePrimaryKey()),
                table.indexes().stream().filter(IndexDefinition::isUnique));
    }

    /** PostgreSQL has this rule, so a dump would not restore there without it. It also keeps the conflicts of an upsert within its partition. */
    private void checkUniqueKeys(TableDefinition parent) {
        int columnId = new Partitions(context, parent).getKey().columnId();
        if (streamUniqueKeys(parent)
                .anyMatch(index -> index.keys().stream()
                        .noneMatch(key -> key.expressionSql() == null && key.columnId() == columnId))) {
            throw new WharfException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "unique constraint on partitioned table must include all partitioning columns");
        }
    }

    private void alterParent(TableDefinition altered) {
        TableDefinition previous = getTable(altered.id());
        ColumnDefinition key = new Partitions(context, previous).getKeyColumn();
        if (altered.columns().stream()
                .noneMatch(column -> column.id() == key.id()
                        && column.type().equals(key.type())
                        && column.getTypeOid() == key.getTypeOid())) {
            throw new WharfException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "cannot drop or alter column \"%s\" because it is part of the partition key".formatted(key.name()));
        }
        checkUniqueKeys(altered);
        for (TableDefinition partition : catalog.listPartitions(altered.id())) {
            TableDefinition derived = derivePartition(partition, previous, altered);
            if (!derived.equals(partition)) {
                checkViews(partition, derived);

                changes.add(new SchemaChange.AlterRelation(derived));
            }
        }
    }

    private void checkViews(TableDefinition partition, TableDefinition derived) {
        for (RelationDefinition relation : catalog.getRelations()) {
            if (relation.describeAsView() instanceof ViewDefinition view
                    && view.dependencies().stream()
                            .anyMatch(dependency -> dependency.relationId() == partition.id()
                                    && !dependency.hasSameUsedColumns(partition, derived))) {
                throw new WharfException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop or alter a column because view \"%s\" depends on it".formatted(view.name()));
            }
        }
    }

    /** Returns {@code partition}, whose columns correspond to those of {@code previousParent}, with those of {@code parent} and no constraints. */
    static TableDefinition derivePartition(
            TableDefinition partition, TableDefinition previousParent, TableDefinition parent) {
        Map<Integer, Integer> idsByParentId = new HashMap<>();
        Streams.forEachPair(
                previousParent.columns().stream(),
                partition.columns().stream(),
                (source, column) -> idsByParentId.put(source.id(), column.id()));
        int nextColumnId = partition.nextColumnId();
        List<ColumnDefinition> columns = new ArrayList<>();
        for (ColumnDefinition column : parent.columns()) {
            Integer id = idsByParentId.get(column.id());
            columns.add(new ColumnDefinition(
                    id == null ? nextColumnId++ : id,
                    column.name(),
                    column.type(),
                    column.notNull(),
                    column.defaultSql(),
                    null,
                    column.hasAsciiCollation(),
                    column.notNull() ? column.getNotNullName(parent.name()) : null,
                    column.domainId(),
                    column.generation()));
        }
        return new TableDefinition(
                        partition.id(),
                        partition.schemaName(),
                        partition.name(),
                        List.copyOf(columns),
                        List.of(),
                        nextColumnId)
                .withVariant(Objects.requireNonNull(partition.variant()))
                .withComments(Map.copyOf(Maps.filterKeys(
                        partition.comments(),
                        id -> id == RelationDefinition.RELATION_COMMENT_KEY
                                || columns.stream().anyMatch(column -> column.id() == id))));
    }
}
