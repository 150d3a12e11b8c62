package io.wharf.sql.binder;

import com.google.common.collect.Lists;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableVariant;
import io.wharf.data.Values;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.command.Command;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.system.SystemCatalog;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds the statements that create a partitioned table or add a partition. */
record PartitionBinder(BindContext context) {
    Command bindCreate(SchemaSyntax.CreatePartitionedTable create) {
        Command.ChangeSchema command = (Command.ChangeSchema) new CreateBinder(context).bindCreateTable(create.table());
        return new Command.ChangeSchema(
                command.commandTag(),
                command.changes().stream()
                        .map(change -> change instanceof SchemaChange.CreateRelation(TableDefinition table)
                                ? new SchemaChange.CreateRelation(requirePermanent(table)
                                        .withVariant(new TableVariant.PartitionKey(
                                                new TableBuilder(context, table)
                                                        .getColumn(create.columnName())
                                                        .id(),
                                                create.isRange())))
                                : change)
                        .toList(),
                command.notices());
    }

    private static TableDefinition requirePermanent(TableDefinition table) {
        if (SystemCatalog.isTemporarySchema(table.schemaName())) {
            throw WharfException.createUnsupported("partitioning of temporary tables");
        }
        return table;
    }

    private TableDefinition resolveTable(QualifiedName name) {
        RelationDefinition relation = context.getRelations().resolveRelation(name);
        DropBinder.checkKind(relation, SchemaSyntax.ObjectKind.TABLE);
        return (TableDefinition) relation;
    }

    Command bindAdd(SchemaSyntax.AddPartition add) {
        TableDefinition parent = resolveTable(add.parentName());
        if (!parent.isPartitioned()) {
            throw new WharfException(
                    SqlState.INVALID_OBJECT_DEFINITION, "\"%s\" is not partitioned".formatted(parent.name()));
        }
        Partitions partitions = new Partitions(context, parent);
        CreateBinder creator = new CreateBinder(context);
        TableDefinition table = requirePermanent(
                add.isNew()
                        ? creator.defineEmptyTable(add.partition())
                        : resolveTable(add.partition().name()));
        TableDefinition partition = PartitionChanges.derivePartition(
                table.withVariant(new TableVariant.Partition(parent.id(), bindBound(partitions, add))), parent, parent);
        Command.ChangeSchema command = add.isNew()
                ? creator.createRelation(
                        "CREATE TABLE", partition, add.partition().ifNotExists())
                : new Command.ChangeSchema(
                        "ALTER TABLE",
                        List.of(new SchemaChange.TruncateTable(table.id()), new SchemaChange.AlterRelation(partition)),
                        List.of());
        if (command.changes().isEmpty()) {
            return command;
        }
        checkOverlaps(partitions, partition);
        // The new version of the parent requires its ownership, and invalidates the concurrent statements that know the
        // old partitions.
        command = new Command.ChangeSchema(
                command.commandTag(),
                Stream.concat(command.changes().stream(), Stream.of(new SchemaChange.AlterRelation(parent)))
                        .toList(),
                List.of());
        if (add.isNew()) {
            return command;
        }
        checkAttachable(table, parent);
        return new Command.RewriteTable(
                command,
                InsertBinder.createInsert(
                        context, partition, List.of(), BoundQuery.of(context.createScan(table, false), List.of())));
    }

    private void checkAttachable(TableDefinition table, TableDefinition parent) {
        Function<ColumnDefinition, List<Object>> describeColumn = column -> List.of(
                column.name(),
                column.type(),
                column.getTypeOid(),
                column.hasAsciiCollation(),
                column.generation() == null);
        if (table.variant() != null
                || !table.identities().isEmpty()
                || !context.getEnvironment()
                        .catalog()
                        .listReferences(table.id())
                        .isEmpty()) {
            throw WharfException.createUnsupported("attaching a table with partitioning, an identity or a foreign key");
        } else if (!Lists.transform(table.columns(), describeColumn::apply)
                .equals(Lists.transform(parent.columns(), describeColumn::apply))) {
            if (Set.copyOf(Lists.transform(table.columns(), describeColumn::apply))
                    .equals(Set.copyOf(Lists.transform(parent.columns(), describeColumn::apply)))) {
                throw WharfException.createUnsupported("attaching a table whose columns are in another order");
            }
            throw new WharfException(
                    SqlState.DATATYPE_MISMATCH,
                    "table \"%s\" must have the columns of \"%s\", in their order"
                            .formatted(table.name(), parent.name()));
        }
        PartitionChanges.checkImplied(context.getEnvironment().catalog(), table, parent);
    }

    private List<Optional<String>> bindBound(Partitions partitions, SchemaSyntax.AddPartition add) {
        ColumnDefinition column = partitions.getKeyColumn();
        if (!add.values().isEmpty() && add.isRange() != partitions.getKey().isRange()) {
            throw new WharfException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "invalid bound specification for a %s partition".formatted(add.isRange() ? "list" : "range"));
        } else if (column.type().elementType() != null
                || (add.isRange() && column.type().getEnumId() != 0)) {
            throw WharfException.createUnsupported("this partition key of type " + column.type());
        }
        Comparisons.checkComparable(column.type(), true);
        return add.values().stream()
                .map(syntax -> {
                    if (add.isRange()
                            && syntax instanceof ExpressionSyntax.ColumnReference(QualifiedName name)
                            && name.toString()
                                    .equals(syntax.equals(add.values().getFirst()) ? "minvalue" : "maxvalue")) {
                        return Optional.<String>empty();
                    }
                    if (!(WriteTarget.bindDefault(context, syntax, column) instanceof Expression.Constant constant)) {
                        throw WharfException.createUnsupported("a partition bound that is not a constant");
                    }
                    if (add.isRange() && constant.value() == null) {
                        throw new WharfException(
                                SqlState.INVALID_OBJECT_DEFINITION, "cannot specify NULL in range bound");
                    }
                    return Optional.ofNullable(constant.value())
                            .map(value -> TextFormat.formatValue(value, column.type(), ZoneOffset.UTC));
                })
                .toList();
    }

    private static void checkOverlaps(Partitions partitions, TableDefinition partition) {
        List<Optional<String>> bound = Partitions.getBound(partition);
        BiPredicate<List<Optional<String>>, List<Optional<String>>> startsBeforeEnd =
                (first, second) -> first.getFirst().isEmpty()
                        || second.getLast().isEmpty()
                        || Values.compareValues(
                                        partitions.parseValue(first.getFirst().get()),
                                        partitions.parseValue(second.getLast().get()))
                                < 0;
        if (partitions.getKey().isRange() && !bound.isEmpty() && !startsBeforeEnd.test(bound, bound)) {
            throw new WharfException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "empty range bound specified for partition \"%s\"".formatted(partition.name()));
        }
        Function<List<Optional<String>>, Set<Optional<Object>>> collectValues = texts -> texts.stream()
                .map(text -> text.map(partitions::parseValue).map(Values::normalizeValue))
                .collect(Collectors.toSet());
        for (TableDefinition sibling : partitions.listPartitions()) {
            List<Optional<String>> other = Partitions.getBound(sibling);
            boolean overlaps = (bound.isEmpty() || other.isEmpty())
                    ? bound.equals(other)
                    : partitions.getKey().isRange()
                            ? startsBeforeEnd.test(bound, other) && startsBeforeEnd.test(other, bound)
                            : !Collections.disjoint(collectValues.apply(bound), collectValues.apply(other));
            if (overlaps) {
                throw new WharfException(
                        SqlState.INVALID_OBJECT_DEFINITION,
                        "partition \"%s\" would overlap partition \"%s\"".formatted(partition.name(), sibling.name()));
            }
        }
    }
}
