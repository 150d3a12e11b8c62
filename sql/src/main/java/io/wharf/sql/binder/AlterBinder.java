package io.wharf.sql.binder;

import com.google.common.collect.Sets;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Casts;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.ast.SchemaSyntax.ObjectKind;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.sql.parser.ColumnRenaming;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.system.ObjectNames;
import io.wharf.sql.system.PartitionRows;
import io.wharf.sql.system.RelationIndex;
import io.wharf.sql.system.SystemCatalog;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds ALTER TABLE and ALTER VIEW. */
final class AlterBinder {
    private final BindContext context;
    private final SchemaCatalog catalog;
    private final List<SchemaChange> changes = new ArrayList<>();
    private final List<String> notices = new ArrayList<>();
    private @Nullable Write rewrite;

    AlterBinder(BindContext context) {
        this.context = context;
        this.catalog = context.getEnvironment().catalog();
    }

    Command bindAlter(SchemaSyntax.Alter alter) {
        if (alter.ifExists()
                && context.getRelations().findTarget(alter.name(), alter.kind()).isEmpty()) {
            notices.add("relation \"" + alter.name().getLastPart() + "\" does not exist, skipping");
        } else {
            RelationDefinition relation = context.getRelations().resolveTarget(alter.name(), alter.kind());
            DropBinder.checkKind(
                    relation, alter.kind() == ObjectKind.TABLE ? DropBinder.getKind(relation) : alter.kind());
            if (relation instanceof TableDefinition table && table.isPartition()) {
                alter.alterations()
                        .forEach(alteration -> checkInheritedDrop(
                                table, alteration, alter.name().followsOnly()));
            }
            SequenceBinder sequences = new SequenceBinder(context);
            RelationDefinition altered = switch (alter.alterations().getFirst()) {
                case SchemaSyntax.RenameRelation rename ->
                    moveRelation(relation, relation.schemaName(), rename.newName());
                case SchemaSyntax.SetSchema move -> moveToSchema(relation, move.schemaName());
                case SchemaSyntax.SetSequenceOptions set ->
                    sequences.applyOptions((SequenceDefinition) relation, set.options(), false);
                case SchemaSyntax.SetViewOptions set -> setViewOptions((ViewDefinition) relation, set.values());
                default -> alterColumns(relation, alter.alterations());
            };
            changes.add(new SchemaChange.AlterRelation(
                    relation instanceof SequenceDefinition sequence
                            ? sequences.selectStoredRelation(sequence, (SequenceDefinition) altered)
                            : altered));
        }
        Command.ChangeSchema change = new Command.ChangeSchema(
                "ALTER " + alter.kind(), changes.stream().distinct().toList(), notices);
        if (alter.alterations().stream()
                .allMatch(action -> action instanceof SchemaSyntax.DropColumn drop && drop.cascade())) {
            change = new PolicyBinder(context).dropDependentPolicies(change);
        }
        if (alter.alterations().getFirst() instanceof SchemaSyntax.RenameConstraint rename) {
            return CommentBinder.keepComments(catalog, change, rename.constraintName(), rename.newName());
        }
        change = ForeignKeyChanges.completeChanges(
                context, change, alter.alterations().stream().allMatch(AlterBinder::allowsCascade));
        return rewrite == null ? change : new Command.RewriteTable(change, rewrite);
    }

    /** A partition cannot drop a key or default of its table. {@code pg_restore --clean} tries that, with ONLY for a key, before it drops those of the table. */
    private void checkInheritedDrop(TableDefinition partition, SchemaSyntax.Alteration alteration, boolean hasOnly) {
        TableDefinition parent = catalog.getStorageTable(partition);
        if (alteration instanceof SchemaSyntax.DropConstraint drop
                && !hasOnly
                && PartitionRows.inheritsKey(catalog, partition, drop.constraintName())) {
            throw new WharfException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "cannot drop inherited constraint \"%s\" of relation \"%s\""
                            .formatted(drop.constraintName(), partition.name()));
        } else if (alteration instanceof SchemaSyntax.SetDefault set && set.defaultClause() == null) {
            ColumnDefinition column = new TableBuilder(context, parent).getColumn(set.columnName());
            if (column.defaultSql() == null && parent.findIdentity(column).isEmpty()) {
                return;
            } else if (PartitionChanges.hasDefaultWithoutSequence(column)) {
                throw WharfException.createUnsupported("dropping the default of a partition")
                        .withHint("Alter the partitioned table.");
            }
            notices.add("the default of column \"%s\" is inherited from table \"%s\", skipping"
                    .formatted(column.name(), parent.name()));
        }
    }

    /** Returns the changes that drop {@code columnNames} of {@code table}, and their dependents, for the CASCADE of another statement. */
    Command.ChangeSchema dropCascadedColumns(TableDefinition table, List<String> columnNames) {
        TableBuilder builder = new TableBuilder(context, table);
        for (String name : columnNames) {
            notices.add("drop cascades to column " + name + " of " + DropBinder.describeRelation(table));
            // A generated column is dropped with a column that it reads.
            if (builder.findColumn(name).isPresent()) {
                dropColumn(table, builder, new SchemaSyntax.DropColumn(name, false, true));
            }
        }
        changes.add(new SchemaChange.AlterRelation(builder.build()));
        return new Command.ChangeSchema("ALTER TABLE", changes, notices);
    }

    private static ViewDefinition setViewOptions(ViewDefinition view, Map<ViewDefinition.Option, Boolean> values) {
        if (view.isStream()) {
            throw WharfException.createUnsupported("changing the options of a stream")
                    .withHint("Use CREATE OR REPLACE STREAM.");
        }
        return view.withOptions(
                Sets.filter(Sets.union(view.options(), values.keySet()), option -> values.getOrDefault(option, true)));
    }

    private static boolean allowsCascade(SchemaSyntax.Alteration alteration) {
        return switch (alteration) {
            case SchemaSyntax.DropColumn drop -> drop.cascade();
            case SchemaSyntax.DropConstraint drop -> drop.cascade();
            default -> true;
        };
    }

    private RelationDefinition moveToSchema(RelationDefinition relation, String schemaName) {
        RelationResolver.checkUserSchema(schemaName);
        if (SystemCatalog.isTemporarySchema(schemaName) || SystemCatalog.isTemporarySchema(relation.schemaName())) {
            throw new WharfException(
                    SqlState.FEATURE_NOT_SUPPORTED, "cannot move objects into or out of temporary schemas");
        } else if (!catalog.getSchemaNames().contains(schemaName)) {
            throw new WharfException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + schemaName + "\" does not exist");
        }
        return schemaName.equals(relation.schemaName())
                ? relation
                : moveRelation(relation, schemaName, relation.name());
    }

    private RelationDefinition moveRelation(RelationDefinition relation, String schemaName, String name) {
        List<String> newNames = new ArrayList<>(List.of(name));
        if (relation instanceof TableDefinition table && !schemaName.equals(table.schemaName())) {
            newNames.addAll(table.listIndexNames());
        }
        for (String newName : newNames) {
            if (ObjectNames.findOwner(catalog, schemaName, newName).isPresent()
                    || (relation instanceof SequenceDefinition
                            && RelationIndex.of(catalog)
                                    .findByName(List.of(schemaName), newName)
                                    .isPresent())) {
                throw CreateBinder.createDuplicateRelationError(newName);
            }
        }
        if (relation instanceof TableDefinition table) {
            // Earlier releases stored the qualifiers in the texts of indexes.
            return table.withName(schemaName, name)
                    .withIndexes(table.indexes().stream()
                            .map(index -> index.mapColumns(
                                    UnaryOperator.identity(), sql -> ColumnRenaming.removeQualifier(sql, table.name())))
                            .toList());
        }
        return relation.withName(schemaName, name);
    }

    private TableDefinition alterColumns(RelationDefinition relation, List<SchemaSyntax.Alteration> alterations) {
        if (relation instanceof TableDefinition view
                && view.isMaterializedView()
                && alterations.stream().allMatch(SchemaSyntax.StorageParameters.class::isInstance)) {
            TableDefinition altered = view;
            for (SchemaSyntax.Alteration change : alterations) {
                altered = RetentionBinder.applyParameters(altered, (SchemaSyntax.StorageParameters) change);
            }
            return altered;
        }
        if (!(relation instanceof TableDefinition table) || table.isMaterializedView()) {
            throw WharfException.createUnsupported("altering the columns of a view or sequence");
        }
        TableBuilder builder = new TableBuilder(context, table);
        TypeChanges typeChanges = new TypeChanges(context, table);
        for (SchemaSyntax.Alteration alteration : alterations.stream()
                .sorted(Comparator.comparingInt(AlterBinder::getPassNumber))
                .toList()) {
            switch (alteration) {
                case SchemaSyntax.SetType set -> {
                    typeChanges.changeType(builder, set);
                    rejectDependentViews(table, builder.getColumn(set.columnName()));
                }
                case SchemaSyntax.AddColumn add -> addColumn(builder, add, typeChanges);
                case SchemaSyntax.CheckElement check -> {
                    builder.addCheck(check);
                    typeChanges.requireRewrite();
                }
                case SchemaSyntax.SetExpression set -> {
                    builder.setExpression(set.columnName(), set.clause());
                    if (set.clause() != null) {
                        typeChanges.recomputeColumn(builder.getColumn(set.columnName()));
                    }
                }
                case SchemaSyntax.AddIdentity add -> builder.convertToIdentity(add.columnName(), add.clause());
                case SchemaSyntax.SetIdentityKind set -> builder.changeIdentity(set.columnName(), set.kind());
                case SchemaSyntax.DropIdentity drop -> {
                    if (drop.ifExists()
                            && builder.findDeclaredIdentity(drop.columnName()).isEmpty()) {
                        notices.add(builder.describeColumn(drop.columnName()) + " is not an identity column, skipping");
                    } else {
                        builder.changeIdentity(drop.columnName(), null);
                    }
                }
                case SchemaSyntax.DropColumn drop -> dropColumn(table, builder, drop);
                case SchemaSyntax.RenameColumn rename -> builder.renameColumn(rename.columnName(), rename.newName());
                case SchemaSyntax.RenameConstraint rename ->
                    builder.renameConstraint(rename.constraintName(), rename.newName());
                case SchemaSyntax.SetDefault set -> builder.setDefault(set.columnName(), set.defaultClause());
                case SchemaSyntax.RestartIdentity restart ->
                    builder.restartIdentity(restart.columnName(), restart.value());
                case SchemaSyntax.SetNotNull set -> builder.setNotNull(set.columnName(), set.notNull());
                case SchemaSyntax.PrimaryKeyElement key -> builder.setPrimaryKey(key);
                case SchemaSyntax.UniqueElement unique -> builder.addUniqueConstraints(List.of(unique));
                case SchemaSyntax.ForeignKeyElement key -> new ForeignKeyBinder(context, builder).addKey(key);
                case SchemaSyntax.AlterConstraint change -> new ForeignKeyBinder(context, builder).alterKey(change);
                case SchemaSyntax.ValidateConstraint(String name) ->
                    new ForeignKeyBinder(context, builder).validateConstraint(name);
                case SchemaSyntax.UniqueUsingIndex unique -> builder.adoptIndex(unique);
                case SchemaSyntax.StorageParameters parameters -> builder.applyParameters(parameters);
                case SchemaSyntax.DropConstraint drop -> dropConstraint(table, builder, drop);
                case SchemaSyntax.RenameRelation _,
                        SchemaSyntax.SetSchema _,
                        SchemaSyntax.SetSequenceOptions _,
                        SchemaSyntax.SetViewOptions _ ->
                    throw new IllegalArgumentException(alteration + " cannot follow another action");
            }
        }
        TableDefinition altered = builder.build();
        ProjectionBinder.checkProjections(context, altered);
        notices.addAll(RetentionBinder.describeChange(table, altered));
        rewrite = typeChanges.findRewrite(altered);
        if (rewrite != null) {
            changes.add(new SchemaChange.TruncateTable(table.id()));
        }
        return altered;
    }

    /** As in PostgreSQL, drops come first and changes of types second, wherever they stand in the statement. */
    private static int getPassNumber(SchemaSyntax.Alteration alteration) {
        return switch (alteration) {
            case SchemaSyntax.DropColumn _, SchemaSyntax.DropConstraint _ -> 0;
            case SchemaSyntax.SetDefault set when set.defaultClause() == null -> 0;
            case SchemaSyntax.SetNotNull set when !set.notNull() -> 0;
            case SchemaSyntax.StorageParameters reset when reset.values().isEmpty() -> 0;
            case SchemaSyntax.SetType _ -> 1;
            case SchemaSyntax.CheckElement _, SchemaSyntax.ForeignKeyElement _, SchemaSyntax.StorageParameters _ -> 3;
            case SchemaSyntax.AlterConstraint _, SchemaSyntax.ValidateConstraint _ -> 4;
            default -> 2;
        };
    }

    private void rejectDependentViews(TableDefinition table, ColumnDefinition column) {
        List<RelationDefinition> views = listViewsUsingColumn(table, column.id());
        if (!views.isEmpty()) {
            throw new WharfException(
                            SqlState.FEATURE_NOT_SUPPORTED, "cannot alter type of a column used by a view or rule")
                    .withDetail("The %s depends on column \"%s\"."
                            .formatted(DropBinder.describeRelation(views.getFirst()), column.name()));
        }
    }

    private void addColumn(TableBuilder builder, SchemaSyntax.AddColumn add, TypeChanges typeChanges) {
        String name = add.column().name().name();
        if (add.ifNotExists() && builder.findColumn(name).isPresent()) {
            notices.add(builder.describeColumn(name) + " already exists, skipping");
            return;
        }
        if (add.column().identity() != null || !add.column().checks().isEmpty()) {
            typeChanges.requireRewrite();
        }
        builder.addColumn(add.column());
        add.column().checks().forEach(builder::addCheck);
        ColumnDefinition column = builder.getColumn(name);
        builder.build()
                .findIdentity(column)
                .ifPresent(identity -> typeChanges.fillColumn(column, Identities.createNextValue(column, identity)));
        builder.addUniqueConstraints(add.column().uniqueConstraints());
        add.column().foreignKeys().forEach(new ForeignKeyBinder(context, builder)::addKey);
        SchemaSyntax.SourceExpression clause = add.column().defaultClause();
        if (column.generation() != null) {
            builder.setExpression(name, clause);
            typeChanges.requireRewrite();
            return;
        } else if (column.domainId() != 0) {
            TableDefinition table = builder.build();
            typeChanges.fillColumn(
                    column,
                    new WriteTarget(context, table, null)
                            .bindDefault(table.columns().indexOf(column)));
            return;
        }
        if (clause != null) {
            Expression expression = WriteTarget.bindDefault(context, clause.expression(), column);
            if (Expressions.anyMatch(
                    expression,
                    node -> !(node instanceof Expression.Constant
                            || node instanceof Expression.Cast
                            || node instanceof Expression.ArrayConstructor))) {
                typeChanges.fillColumn(column, expression);
                return;
            }
            Object value = evaluateConstant(expression);
            builder.setMissingValue(
                    name, value == null ? null : TextFormat.formatValue(value, column.type(), ZoneOffset.UTC));
        }
    }

    private @Nullable Object evaluateConstant(Expression expression) {
        return switch (expression) {
            case Expression.Constant constant -> constant.value();
            case Expression.Cast cast ->
                Casts.castValue(
                        evaluateConstant(cast.operand()),
                        cast.operand().type(),
                        cast.type(),
                        cast.context(),
                        context.getEnvironment().timeZone());
            case Expression.ArrayConstructor array ->
                array.elements().stream().map(this::evaluateConstant).toList();
            default -> throw new IllegalArgumentException("expression is not a constant: " + expression);
        };
    }

    private void dropColumn(TableDefinition table, TableBuilder builder, SchemaSyntax.DropColumn drop) {
        String name = drop.columnName();
        if (drop.ifExists() && builder.findColumn(name).isEmpty()) {
            notices.add(builder.describeColumn(name) + " does not exist, skipping");
            return;
        }
        for (ColumnDefinition generated :
                new GeneratedColumns(context, builder.build()).listDependents(builder.getColumn(name))) {
            if (!drop.cascade()) {
                throw new WharfException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop column %s because generated column %s depends on it"
                                .formatted(name, generated.name()));
            }
            dropColumn(table, builder, new SchemaSyntax.DropColumn(generated.name(), false, true));
        }
        int columnId = builder.getColumn(name).id();
        List<RelationDefinition> views = new ArrayList<>(listViewsUsingColumn(table, columnId));
        SequenceDefinition.OwningColumn column = new SequenceDefinition.OwningColumn(table.id(), columnId);
        RelationIndex relations = RelationIndex.of(catalog);
        catalog.getRelations().stream()
                .filter(relation -> relations
                        .streamUsedSequences(relation)
                        .anyMatch(sequence -> column.equals(sequence.owningColumn())))
                .forEach(views::add);
        changes.addAll(DropBinder.dropDependents(
                context,
                "column " + name + " of " + DropBinder.describeRelation(table),
                DropBinder.addDependentViews(catalog, views),
                drop.cascade(),
                notices));
        builder.dropColumn(name);
    }

    private List<RelationDefinition> listViewsUsingColumn(TableDefinition table, int columnId) {
        return catalog.getRelations().stream()
                .filter(relation -> relation.listSources().stream()
                        .anyMatch(dependency -> dependency.relationId() == table.id()
                                && dependency.columns().stream()
                                        .anyMatch(column -> column.id() == columnId && column.used())))
                .toList();
    }

    private void dropConstraint(TableDefinition table, TableBuilder builder, SchemaSyntax.DropConstraint drop) {
        if (builder.dropCheck(drop.constraintName())
                || builder.dropUniqueConstraint(drop.constraintName())
                || builder.getForeignKeys().removeIf(key -> key.name().equals(drop.constraintName()))) {
            return;
        }
        if (builder.hasPrimaryKey() && drop.constraintName().equals(table.getPrimaryKeyName())) {
            List<RelationDefinition> views = context.listViewsUsingPrimaryKey(table.id());
            changes.addAll(DropBinder.dropDependents(
                    context,
                    "constraint " + drop.constraintName() + " on " + DropBinder.describeRelation(table),
                    DropBinder.addDependentViews(catalog, views),
                    drop.cascade(),
                    notices));
            builder.dropPrimaryKey();
            return;
        }
        // pg_restore --clean drops the keys of each partition before those of its table.
        if (PartitionRows.inheritsKey(catalog, table, drop.constraintName())) {
            notices.add("constraint \"%s\" is inherited from table \"%s\", skipping"
                    .formatted(
                            drop.constraintName(),
                            catalog.getStorageTable(table).name()));
            return;
        }
        Optional<ColumnDefinition> notNullColumn = builder.findNotNullColumn(drop.constraintName());
        if (notNullColumn.isPresent()) {
            builder.setNotNull(notNullColumn.get().name(), false);
            return;
        }
        String message =
                "constraint \"" + drop.constraintName() + "\" of relation \"" + table.name() + "\" does not exist";
        if (!drop.ifExists()) {
            throw new WharfException(SqlState.UNDEFINED_OBJECT, message);
        }
        notices.add(message + ", skipping");
    }
}
