package io.wharf.sql.binder;

import static io.wharf.sql.command.Command.CloneTable.RESTORE_TAG;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.RowSecurity;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.PastTable;
import io.wharf.sql.system.ObjectNames;
import io.wharf.sql.system.SystemCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Binds CREATE TABLE ... CLONE and RESTORE TABLE. Both keep the source's column ids, by which its files name their columns. */
final class CloneBinder {

    private final BindContext context;
    private final SchemaCatalog catalog;
    private final List<String> notices = new ArrayList<>();

    CloneBinder(BindContext context) {
        this.context = context;
        this.catalog = context.getEnvironment().catalog();
    }

    Command bindClone(SchemaSyntax.CloneTable clone) {
        PastTable pastTable =
                clone.source() instanceof TableSyntax.PastTable past ? resolvePastTable(past, "CLONE") : null;
        TableDefinition source = pastTable != null
                ? pastTable.getScannedDefinition()
                : resolveCurrentTable((TableSyntax.NamedTable) clone.source());
        if (source.isPartition()) {
            throw WharfException.createUnsupported("CLONE of a partition");
        }
        CreateBinder creator = new CreateBinder(context);
        TableDefinition target = copyDefinition(source, creator.defineEmptyTable(clone.relation()));
        Map<Long, SequenceDefinition> sequencesByPastId = Map.of();
        long targetId = target.id();
        RowSecurity rowSecurity =
                catalog.getRowSecurity(source.id()).mapRelationIds(id -> id == source.id() ? targetId : id);
        if (pastTable != null) {
            PastReferences references = new PastReferences(context, pastTable, target, notices);
            sequencesByPastId = references.copyRestartedSequences();
            target = references.cloneDefaults(sequencesByPastId);
            rowSecurity = references.restoreRowSecurity();
        }
        Command.ChangeSchema create =
                creator.createRelation("CREATE TABLE", target, clone.relation().ifNotExists());
        notices.addAll(create.notices());
        List<SchemaChange> changes = new ArrayList<>(create.changes());
        if (!changes.isEmpty()) {
            sequencesByPastId.values().forEach(sequence -> changes.add(new SchemaChange.CreateRelation(sequence)));
        }
        return new Command.CloneTable(
                new Command.ChangeSchema(create.commandTag(), changes, notices), source.id(), target.id(), rowSecurity);
    }

    Command bindRestore(SchemaSyntax.RestoreTable restore) {
        PastTable source = resolvePastTable(restore.source(), RESTORE_TAG);
        TableDefinition past = source.definition();
        checkRestorable(past);
        RelationDefinition current =
                catalog.findRelation(past.schemaName(), past.name()).orElse(null);
        if (current instanceof TableDefinition table && (table.id() == past.id() || isRecreation(table, source))) {
            checkRestorable(table);
            checkNotShadowed(restore.source().name(), table);
            checkViews(past, table);
            TableDefinition copy = copyDefinition(past, table);
            notices.addAll(RetentionBinder.describeChange(table, copy));
            PastReferences references = new PastReferences(context, source, copy, notices);
            List<SchemaChange> changes = references.restoreTable(restored ->
                    List.of(new SchemaChange.TruncateTable(table.id()), new SchemaChange.AlterRelation(restored)));
            AccessKey key = new AccessKey.Relation(table.id());
            if (table.id() != past.id()) {
                // The grants on the new table were not given for the rows of the dropped one.
                changes.add(new SchemaChange.ReplaceAccessList(
                        key,
                        catalog.getAccessLists().get(key),
                        new AccessList(PastReferences.findOwner(catalog, table).orElse(null), Map.of())));
            }
            RowSecurity rowSecurity = table.id() == past.id() ? RowSecurity.NONE : references.restoreRowSecurity();
            return new Command.CloneTable(createRestore(changes), source.scanId(), table.id(), rowSecurity);
        }
        if (current != null) {
            throw CreateBinder.createDuplicateRelationError(past.name())
                    .withDetail("At version %d the name belonged to another table.".formatted(source.version()))
                    .withHint("Drop or rename it, or use CREATE TABLE ... CLONE with AS OF.");
        }
        CreateBinder creator = new CreateBinder(context);
        QualifiedName name = new QualifiedName(
                List.of(past.schemaName(), past.name()), restore.source().name().offset());
        TableDefinition target =
                copyDefinition(past, creator.defineEmptyTable(new SchemaSyntax.NewRelation(name, false, false)));
        PastReferences references = new PastReferences(context, source, target, notices);
        List<SchemaChange> changes = references.restoreTable(
                restored -> creator.createRelation(RESTORE_TAG, restored, false).changes());
        RowSecurity rowSecurity = references.restoreRowSecurity();
        return new Command.CloneTable(createRestore(changes), source.scanId(), target.id(), rowSecurity);
    }

    private Command.ChangeSchema createRestore(List<SchemaChange> changes) {
        return ForeignKeyChanges.completeChanges(
                context, new Command.ChangeSchema(RESTORE_TAG, changes, notices), false);
    }

    /** Throws 42P07 if {@code name}, which resolved to {@code table} at the past version, now resolves to another schema's relation. */
    private void checkNotShadowed(QualifiedName name, TableDefinition table) {
        context.getRelations()
                .findRelation(name)
                .filter(relation -> relation.id() != table.id())
                .ifPresent(relation -> {
                    throw CreateBinder.createDuplicateRelationError(table.name())
                            .withDetail(
                                    "The name now means a relation in schema \"%s\", but at that version it meant the table in schema \"%s\"."
                                            .formatted(relation.schemaName(), table.schemaName()))
                            .withHint("Qualify the name with its schema.");
                });
    }

    /** Returns whether {@code source} was dropped, and {@code current} has its owner and columns, without reusing a column id for another column. */
    private boolean isRecreation(TableDefinition current, PastTable source) {
        TableDefinition past = source.definition();
        return catalog.findRelation(past.id()).isEmpty()
                && PastReferences.findOwner(catalog, current)
                        .equals(PastReferences.findOwner(context.getPastTables().getCatalog(source), past))
                && past.columns().size() == current.columns().size()
                && Streams.zip(
                                past.columns().stream(),
                                current.columns().stream(),
                                (column, other) -> column.name().equals(other.name())
                                        && hasSameType(column, other)
                                        && (column.id() == other.id() || column.id() >= current.nextColumnId()))
                        .allMatch(Boolean::booleanValue);
    }

    private static boolean hasSameType(ColumnDefinition column, ColumnDefinition other) {
        return column.type().equals(other.type()) && column.hasAsciiCollation() == other.hasAsciiCollation();
    }

    private static Set<Integer> getKeyColumnIds(TableDefinition table) {
        return table.primaryKey().stream()
                .map(index -> table.columns().get(index).id())
                .collect(Collectors.toSet());
    }

    private PastTable resolvePastTable(TableSyntax.PastTable syntax, String commandName) {
        PastTable table = context.getPastTables().resolveTable(syntax);
        new TablePolicies(context, table.definition()).requireAllRows(commandName);
        checkUserTypes(table, commandName);
        new VirtualColumns(context)
                .checkPastValues(table.definition(), context.getPastTables().getCatalog(table), commandName);
        return table;
    }

    /** Throws 0A000 if the rows of {@code source}, which are shared without validation, may violate the current definition of an enum or domain. */
    private void checkUserTypes(PastTable source, String commandName) {
        SchemaCatalog pastCatalog = context.getPastTables().getCatalog(source);
        for (long id : ObjectReferences.listIds(source.definition())) {
            if (pastCatalog.findRelation(id).orElse(null) instanceof TypeDefinition past
                    && catalog.findRelation(id).orElse(null) instanceof TypeDefinition current
                    && !acceptsPastValues(current, past)) {
                throw new WharfException(
                                SqlState.FEATURE_NOT_SUPPORTED,
                                "%s is not supported because type \"%s\" has a new constraint or a renamed label since version %d"
                                        .formatted(commandName, current.name(), source.version()))
                        .withHint(
                                "Copy the rows with INSERT ... SELECT with AS OF, and cast enum values through text.");
            }
        }
    }

    static boolean acceptsPastValues(TypeDefinition current, TypeDefinition past) {
        return current.hasLabelsOf(past)
                && Lists.transform(past.checks(), CheckConstraint::sql)
                        .containsAll(Lists.transform(current.checks(), CheckConstraint::sql))
                && (current.columns().stream().noneMatch(ColumnDefinition::notNull)
                        || past.columns().stream().anyMatch(ColumnDefinition::notNull));
    }

    private TableDefinition resolveCurrentTable(TableSyntax.NamedTable syntax) {
        RelationDefinition relation = context.getRelations().resolveScanned(syntax.name());
        RelationResolver.checkUserSchema(relation.schemaName());
        DropBinder.checkHasRows(relation);
        new TablePolicies(context, (TableDefinition) relation).requireAllRows("CLONE");
        // SERIALIZABLE validates the source like any table that the statement reads.
        context.getScannedTableIds().add(relation.id());
        return (TableDefinition) relation;
    }

    /** Returns {@code source} with the id and name of {@code target}. Index names stay if the table's name does and they are free. */
    private TableDefinition copyDefinition(TableDefinition source, TableDefinition target) {
        Predicate<String> isUsed = name -> ObjectNames.findOwner(catalog, target.schemaName(), name)
                .filter(owner -> owner.id() != target.id())
                .isPresent();
        boolean keepsNames = source.name().equals(target.name())
                && source.listIndexNames().stream().noneMatch(isUsed);
        TableBuilder builder = new TableBuilder(
                context,
                new TableDefinition(
                        target.id(),
                        target.schemaName(),
                        target.name(),
                        source.columns(),
                        source.primaryKey(),
                        Math.max(source.nextColumnId(), target.nextColumnId()),
                        source.checks(),
                        source.identities().stream()
                                .map(identity -> keepsNames ? identity : identity.withSequenceName(null))
                                .toList(),
                        keepsNames ? source.keyName() : ObjectNames.generateName(target.name(), "", "pkey", isUsed),
                        keepsNames ? source.indexes() : List.of(),
                        source.comments(),
                        List.of()));
        if (!keepsNames) {
            source.indexes().forEach(index -> IndexBinder.addUnnamedIndex(catalog, builder, index));
        }
        // A copy is usually made to keep rows, and a restore to recover them.
        return builder.build()
                .withRetention(
                        source.retention() == null || SystemCatalog.isTemporarySchema(target.schemaName())
                                ? null
                                : source.retention().disableDeletes());
    }

    /** Throws 2BP01 if a view needs a primary key, or a column of its type, that {@code current} has and {@code past} lacks. */
    private void checkViews(TableDefinition past, TableDefinition current) {
        List<RelationDefinition> keyViews = getKeyColumnIds(past).equals(getKeyColumnIds(current))
                ? List.of()
                : context.listViewsUsingPrimaryKey(current.id());
        if (!keyViews.isEmpty()) {
            throw new WharfException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot restore table \"%s\" because %s depends on its later primary key"
                            .formatted(past.name(), DropBinder.describeRelation(keyViews.getFirst())));
        }
        Set<Integer> columnIds = past.columns().stream()
                .filter(column -> current.columns().stream()
                        .anyMatch(other -> other.id() == column.id() && hasSameType(column, other)))
                .map(ColumnDefinition::id)
                .collect(Collectors.toSet());
        for (RelationDefinition relation : catalog.getRelations()) {
            if (relation.describeAsView() instanceof ViewDefinition view) {
                view.dependencies().stream()
                        .filter(dependency -> dependency.relationId() == current.id())
                        .flatMap(dependency -> dependency.columns().stream())
                        .filter(column -> column.used() && !columnIds.contains(column.id()))
                        .findFirst()
                        .ifPresent(column -> {
                            throw new WharfException(
                                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                                    "cannot restore table \"%s\" because view \"%s\" depends on its later column \"%s\""
                                            .formatted(past.name(), view.name(), column.name()));
                        });
            }
        }
    }

    private static void checkRestorable(TableDefinition table) {
        if (table.variant() != null) {
            throw WharfException.createUnsupported("RESTORE of a materialized view, partitioned table or partition")
                    .withHint("Use CREATE TABLE ... CLONE with AS OF.");
        }
    }
}
