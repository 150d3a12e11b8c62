package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableVariant;
import io.wharf.data.TypeDefinition;
import io.wharf.data.UserObject;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.ast.SchemaSyntax.ObjectKind;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.Keywords;
import io.wharf.sql.system.RelationIndex;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds DROP and TRUNCATE. */
final class DropBinder {
    private final BindContext context;
    private final SchemaCatalog catalog;
    private final List<String> notices = new ArrayList<>();

    DropBinder(BindContext context) {
        this.context = context;
        this.catalog = context.getEnvironment().catalog();
    }

    static String describeRelation(RelationDefinition relation) {
        return getKind(relation).toString().toLowerCase(Locale.ROOT) + " "
                + Keywords.quoteIdentifier(
                        relation instanceof FunctionDefinition function ? function.functionName() : relation.name());
    }

    static ObjectKind getKind(RelationDefinition relation) {
        return switch (relation) {
            case TableDefinition table -> !table.isMaterializedView() ? ObjectKind.TABLE : ObjectKind.MATERIALIZED_VIEW;
            case ViewDefinition view -> view.isStream() ? ObjectKind.STREAM : ObjectKind.VIEW;
            case SequenceDefinition _ -> ObjectKind.SEQUENCE;
            case TypeDefinition type -> type.base() == null ? ObjectKind.TYPE : ObjectKind.DOMAIN;
            case FunctionDefinition _ -> ObjectKind.FUNCTION;
        };
    }

    /** Accepts a table or a materialized view. */
    static void checkHasRows(RelationDefinition relation) {
        checkKind(relation, relation instanceof TableDefinition ? getKind(relation) : ObjectKind.TABLE);
    }

    static void checkKind(RelationDefinition relation, ObjectKind kind) {
        // The catalog lists a stream as a view.
        if (getKind(relation) != kind && !(kind == ObjectKind.VIEW && relation.isStream())) {
            throw new WharfException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "\"" + relation.name() + "\" is not a " + kind.toString().toLowerCase(Locale.ROOT));
        }
        RelationResolver.checkUserSchema(relation.schemaName());
    }

    /** Returns {@code roots}, followed by the views, domains and functions that depend on them directly or indirectly. */
    static List<RelationDefinition> addDependentViews(SchemaCatalog catalog, List<? extends RelationDefinition> roots) {
        List<RelationDefinition> closure =
                new ArrayList<>(roots.stream().distinct().toList());
        RelationIndex relations = RelationIndex.of(catalog);
        for (int index = 0; index < closure.size(); index++) {
            RelationDefinition source = closure.get(index);
            catalog.getRelations().stream()
                    .filter(relation -> (dependsOn(relation, source)
                                    || relations.usesSequenceOf(relation, source.id())
                                    || namesInParameterDefault(catalog, relation, source))
                            && !closure.contains(relation))
                    .sorted(Comparator.comparing(RelationDefinition::name))
                    .toList()
                    .forEach(closure::add);
        }
        return closure;
    }

    /** Returns the changes that drop {@code dependents}, which is error 2BP01 unless there is none or {@code cascade}. */
    static List<SchemaChange> dropDependents(
            BindContext context,
            String subject,
            List<RelationDefinition> dependents,
            boolean cascade,
            List<String> notices) {
        if (!dependents.isEmpty() && !cascade) {
            throw createDependencyError(
                    subject,
                    dependents.stream().map(DropBinder::describeRelation).toList());
        }
        dependents.forEach(dependent -> context.getCascadedRelationIds().add(dependent.id()));
        dependents.forEach(dependent -> notices.add("drop cascades to " + describeRelation(dependent)));
        return dependents.reversed().stream()
                .<SchemaChange>map(dependent -> new SchemaChange.DropRelation(dependent.id()))
                .toList();
    }

    static WharfException createDependencyError(String subject, List<String> dependents) {
        return new WharfException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop " + subject + " because other objects depend on it")
                .withDetail(dependents.stream()
                        .map(dependent -> dependent + " depends on " + subject)
                        .collect(Collectors.joining("\n")))
                .withHint("Use DROP ... CASCADE to drop the dependent objects too.");
    }

    Command bindDrop(SchemaSyntax.Drop drop) {
        Command.ChangeSchema ddl = new Command.ChangeSchema(
                "DROP " + drop.kind(),
                drop.kind() == ObjectKind.SCHEMA ? dropSchemas(drop) : dropRelations(drop),
                notices);
        if (drop.kind() == ObjectKind.SCHEMA && drop.cascade()) {
            List<SchemaChange> changes = ddl.changes();
            ddl = new TypeCascades(context)
                    .dropDependentColumns(
                            ddl,
                            catalog.getRelations().stream()
                                    .filter(relation -> relation instanceof TypeDefinition
                                            && changes.contains(new SchemaChange.DropSchema(relation.schemaName())))
                                    .toList());
        }
        ddl = ForeignKeyChanges.completeChanges(context, ddl, drop.cascade());
        return drop.cascade() ? new PolicyBinder(context).dropDependentPolicies(ddl) : ddl;
    }

    private void reportMissing(SchemaSyntax.Drop drop, SqlState sqlState, String name) {
        String message = drop.kind().toString().toLowerCase(Locale.ROOT) + " \"" + name + "\" does not exist";
        if (!drop.ifExists()) {
            throw new WharfException(sqlState, message);
        }
        notices.add(message + ", skipping");
    }

    private List<SchemaChange> dropSchemas(SchemaSyntax.Drop drop) {
        Set<String> names = new LinkedHashSet<>();
        for (QualifiedName name : drop.names()) {
            RelationResolver.checkUserSchema(name.toString());
            if (catalog.getSchemaNames().contains(name.toString())) {
                names.add(name.toString());
            } else {
                reportMissing(drop, SqlState.INVALID_SCHEMA_NAME, name.toString());
            }
        }
        List<RelationDefinition> contents = catalog.getRelations().stream()
                .filter(relation -> names.contains(relation.schemaName()))
                .sorted(Comparator.comparing(RelationDefinition::name))
                .toList();
        List<SchemaChange> changes = new ArrayList<>(dropDependents(
                context,
                "schema " + String.join(", ", names),
                addDependentViews(catalog, contents),
                drop.cascade(),
                notices));
        names.forEach(name -> changes.add(new SchemaChange.DropSchema(name)));
        return changes;
    }

    private List<SchemaChange> dropRelations(SchemaSyntax.Drop drop) {
        Set<RelationDefinition> named = new LinkedHashSet<>();
        for (QualifiedName name : drop.names()) {
            context.getRelations()
                    .findTarget(name, drop.kind())
                    .ifPresentOrElse(
                            named::add, () -> reportMissing(drop, SqlState.UNDEFINED_TABLE, name.getLastPart()));
        }
        named.forEach(relation -> checkKind(relation, drop.kind()));
        if (drop.kind() == ObjectKind.SEQUENCE) {
            return new SequenceBinder(context)
                    .dropSequences(
                            named.stream().map(SequenceDefinition.class::cast).toList(), drop.cascade(), notices);
        }
        for (RelationDefinition relation : List.copyOf(named)) {
            if (relation instanceof TableDefinition table && table.isPartitioned()) {
                for (TableDefinition partition : catalog.listPartitions(table.id())) {
                    if (named.add(partition)) {
                        context.getCascadedRelationIds().add(partition.id());
                    }
                }
            }
        }
        List<RelationDefinition> closure = addDependentViews(catalog, List.copyOf(named));
        String subject = named.stream().map(DropBinder::describeRelation).collect(Collectors.joining(", "));
        List<SchemaChange> changes = new ArrayList<>(dropDependents(
                context, subject, closure.subList(named.size(), closure.size()), drop.cascade(), notices));
        named.forEach(relation -> changes.add(new SchemaChange.DropRelation(relation.id())));
        return changes;
    }

    Command bindTruncate(SchemaSyntax.Truncate truncate) {
        List<RelationDefinition> tables = truncate.names().stream()
                .map(context.getRelations()::resolveRelation)
                .distinct()
                .toList();
        tables.forEach(table -> checkKind(table, ObjectKind.TABLE));
        truncate.names()
                .forEach(name ->
                        Partitions.rejectOnly(name, context.getRelations().resolveRelation(name)));
        List<SchemaChange> changes = new ArrayList<>();
        for (RelationDefinition relation :
                ForeignKeyChanges.addTruncatedChildren(catalog, tables, truncate.cascade())) {
            changes.add(new SchemaChange.TruncateTable(relation.id()));
            if (truncate.restartsIdentities()) {
                changes.addAll(new SequenceBinder(context).restartOwnedSequences(relation));
            }
            if (truncate.restartsIdentities()
                    && relation instanceof TableDefinition table
                    && !table.identities().isEmpty()) {
                TableBuilder builder = new TableBuilder(context, table);
                table.columns().stream()
                        .filter(column -> table.findIdentity(column).isPresent())
                        .forEach(column -> builder.restartIdentity(column.name(), null));
                changes.add(new SchemaChange.AlterRelation(builder.build()));
            }
        }
        return new Command.ChangeSchema("TRUNCATE TABLE", changes, List.of());
    }

    private static boolean namesInParameterDefault(
            SchemaCatalog catalog, RelationDefinition relation, RelationDefinition source) {
        return relation instanceof FunctionDefinition function
                && function.parameters().stream()
                        .flatMap(parameter -> Stream.ofNullable(parameter.defaultSql()))
                        .flatMap(sql -> TableLiterals.listRelations(sql, catalog).stream())
                        .anyMatch(named -> named.id() == source.id());
    }

    private static boolean dependsOn(RelationDefinition relation, RelationDefinition source) {
        if (relation instanceof TableDefinition table && table.variant() instanceof TableVariant.Partition partition) {
            return partition.parentId() == source.id();
        }
        return source instanceof UserObject
                ? getKind(relation) != ObjectKind.TABLE
                        && ObjectReferences.listIds(relation).contains(source.id())
                : relation.readsRelation(source.id());
    }
}
