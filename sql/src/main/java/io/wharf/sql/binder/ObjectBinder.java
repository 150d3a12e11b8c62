package io.wharf.sql.binder;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableVariant;
import io.wharf.data.TypeDefinition;
import io.wharf.data.UserObject;
import io.wharf.sql.ast.ObjectSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.command.AccessEdit;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.SequenceReferences;
import io.wharf.sql.system.ObjectNames;
import io.wharf.sql.system.SystemCatalog;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds the statements on enums, domains and functions. */
final class ObjectBinder {
    private static final int MAX_LABEL_BYTES = 63;

    /** A dump creates a function before the objects that its body names. */
    static final Set<SqlState> DEFERRED_BODY_ERRORS =
            Set.of(SqlState.UNDEFINED_TABLE, SqlState.UNDEFINED_FUNCTION, SqlState.UNDEFINED_OBJECT);

    private final BindContext context;
    private final SchemaCatalog catalog;
    private final List<String> notices = new ArrayList<>();

    ObjectBinder(BindContext context) {
        this.context = context;
        this.catalog = context.getEnvironment().catalog();
    }

    Command bindStatement(ObjectSyntax statement) {
        return switch (statement) {
            case ObjectSyntax.CreateEnum create ->
                createObject(defineType(create.name()).withLabels(checkLabels(create.labels())));
            case ObjectSyntax.CreateDomain create ->
                createObject(defineDomain(defineType(create.name()), create.base()));
            case ObjectSyntax.CreateFunction create -> createFunction(create);
            case ObjectSyntax.AddLabel add -> alterObject(addLabel(resolveEnum(add.type()), add));
            case ObjectSyntax.RenameLabel rename -> alterObject(renameLabel(resolveEnum(rename.type()), rename));
            case ObjectSyntax.Alter alter ->
                alterObject(applyAlteration(resolveObject(alter.object()), alter.alteration()));
            case ObjectSyntax.SetOwner set -> {
                UserObject object = resolveObject(set.object());
                yield new AccessEdit.SetRelationOwner(
                        List.of(object.schemaName(), object.name()),
                        set.object().kind(),
                        false,
                        set.ownerName());
            }
            case ObjectSyntax.Comment comment ->
                createCommand(
                        "COMMENT",
                        new SchemaChange.AlterRelation(resolveObject(comment.object())
                                .withComments(
                                        comment.text().isEmpty()
                                                ? Map.of()
                                                : Map.of(RelationDefinition.RELATION_COMMENT_KEY, comment.text()))));
            case ObjectSyntax.Drop drop -> dropObjects(drop);
        };
    }

    private Command createCommand(String commandTag, SchemaChange change) {
        return new Command.ChangeSchema(commandTag, List.of(change), notices);
    }

    private Command createObject(UserObject object) {
        return createCommand(
                "CREATE " + DropBinder.getKind(object), new SchemaChange.CreateRelation(checkName(object)));
    }

    private Command alterObject(RelationDefinition object) {
        return createCommand("ALTER " + DropBinder.getKind(object), new SchemaChange.AlterRelation(object));
    }

    private RelationDefinition checkName(RelationDefinition object) {
        if (SystemCatalog.isTemporarySchema(object.schemaName())) {
            throw WharfException.createUnsupported("a temporary type or function");
        } else if (ObjectNames.findOwner(catalog, object.schemaName(), object.name())
                .isPresent()) {
            throw new WharfException(
                    object instanceof FunctionDefinition ? SqlState.DUPLICATE_FUNCTION : SqlState.DUPLICATE_OBJECT,
                    DropBinder.describeRelation(object) + " already exists");
        }
        return object;
    }

    private String selectSchema(QualifiedName name) {
        return new CreateBinder(context).selectSchema(name, false);
    }

    private Optional<UserObject> findObject(ObjectSyntax.ObjectName name) {
        if (name.kind() != SchemaSyntax.ObjectKind.FUNCTION) {
            Optional<UserObject> type =
                    context.getObjectNames().findType(name.name().parts()).map(UserObject.class::cast);
            type.filter(_ -> name.kind() == SchemaSyntax.ObjectKind.DOMAIN)
                    .ifPresent(domain -> DropBinder.checkKind(domain, name.kind()));
            return type;
        }
        List<ObjectSyntax.Parameter> parameters = name.parameters();
        List<FunctionDefinition> functions = context
                .getObjectNames()
                .listFunctions(name.name().parts())
                .stream()
                .filter(function -> parameters == null
                        || function.name()
                                .equals(FunctionDefinition.formatSignature(
                                        function.functionName(), defineParameters(parameters))))
                .toList();
        if (functions.size() > 1) {
            throw new WharfException(
                    SqlState.AMBIGUOUS_FUNCTION, "function name \"" + name.name() + "\" is not unique");
        }
        return functions.stream().findFirst().map(UserObject.class::cast);
    }

    private UserObject resolveObject(ObjectSyntax.ObjectName name) {
        return findObject(name).orElseThrow(() -> createMissingError(name));
    }

    private static WharfException createMissingError(ObjectSyntax.ObjectName name) {
        return new WharfException(
                name.kind() == SchemaSyntax.ObjectKind.FUNCTION
                        ? SqlState.UNDEFINED_FUNCTION
                        : SqlState.UNDEFINED_OBJECT,
                "%s \"%s\" does not exist".formatted(name.kind().name().toLowerCase(Locale.ROOT), name.name()));
    }

    private void skipOrThrow(boolean skips, WharfException error) {
        if (!skips) {
            throw error;
        }
        notices.add(error.getMessage() + ", skipping");
    }

    private TypeDefinition defineType(QualifiedName name) {
        return new TypeDefinition(
                GeneratedIds.generateId(),
                selectSchema(name),
                name.getLastPart(),
                List.of(),
                null,
                List.of(),
                Map.of());
    }

    private TypeDefinition resolveEnum(ObjectSyntax.ObjectName name) {
        TypeDefinition type = (TypeDefinition) resolveObject(name);
        if (type.base() != null) {
            throw new WharfException(SqlState.WRONG_OBJECT_TYPE, type.name() + " is not an enum");
        }
        return type;
    }

    private static List<String> checkLabels(List<String> labels) {
        Set<String> earlierLabels = new HashSet<>();
        for (String label : labels) {
            if (label.getBytes(StandardCharsets.UTF_8).length > MAX_LABEL_BYTES) {
                throw new WharfException(
                        SqlState.INVALID_NAME,
                        "enum label \"%s\" is longer than %d bytes".formatted(label, MAX_LABEL_BYTES));
            } else if (!earlierLabels.add(label)) {
                throw createDuplicateLabelError(label);
            }
        }
        return labels;
    }

    private static WharfException createDuplicateLabelError(String label) {
        return new WharfException(SqlState.DUPLICATE_OBJECT, "enum label \"%s\" already exists".formatted(label));
    }

    private static int getLabelIndex(TypeDefinition type, String label) {
        if (!type.labels().contains(label)) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE, "\"%s\" is not an existing enum label".formatted(label));
        }
        return type.labels().indexOf(label);
    }

    private TypeDefinition addLabel(TypeDefinition type, ObjectSyntax.AddLabel add) {
        List<String> labels = new ArrayList<>(type.labels());
        if (labels.contains(add.label())) {
            skipOrThrow(add.ifNotExists(), createDuplicateLabelError(add.label()));
        } else {
            labels.add(
                    add.neighbor() == null
                            ? labels.size()
                            : getLabelIndex(type, add.neighbor()) + (add.isBefore() ? 0 : 1),
                    add.label());
        }
        return type.withLabels(checkLabels(labels));
    }

    private TypeDefinition renameLabel(TypeDefinition type, ObjectSyntax.RenameLabel rename) {
        List<String> labels = new ArrayList<>(type.labels());
        labels.set(getLabelIndex(type, rename.label()), rename.newLabel());
        requireUnused(type, "RENAME VALUE");
        if (new FunctionBodies(context).mayUseLabel(type, rename.label())) {
            throw WharfException.createUnsupported("RENAME VALUE of a label that a function or a call of one has")
                    .withHint("Drop that definition first, and create it again.");
        }
        return type.withLabels(checkLabels(labels));
    }

    /** Throws 0A000 if {@code actionName} would have to change or validate stored values. */
    private void requireUnused(TypeDefinition type, String actionName) {
        if (catalog.getRelations().stream()
                .anyMatch(relation -> !(relation instanceof FunctionDefinition)
                        && (ObjectReferences.streamColumns(relation)
                                        .anyMatch(column -> column.domainId() == type.id()
                                                || column.type().getEnumId() == type.id())
                                || Stream.concat(
                                                ObjectReferences.streamTexts(relation),
                                                ObjectReferences.streamPolicyTexts(catalog, relation))
                                        .map(ObjectReferences::removeTypeLiterals)
                                        .flatMap(ObjectReferences::streamIds)
                                        .anyMatch(id -> id == type.id())))) {
            throw WharfException.createUnsupported(actionName + " of a type that is in use")
                    .withHint("Create another type, and use ALTER COLUMN ... TYPE ... USING.");
        }
    }

    private TypeDefinition defineDomain(TypeDefinition type, SchemaSyntax.ColumnElement element) {
        if (element.primaryKey() != null
                || element.identity() != null
                || element.generation() != null
                || !element.uniqueConstraints().isEmpty()
                || !element.foreignKeys().isEmpty()) {
            throw new WharfException(SqlState.SYNTAX_ERROR, "a domain can have only DEFAULT, NOT NULL and CHECK");
        } else if (element.hasAsciiCollation()) {
            throw WharfException.createUnsupported("COLLATE in a domain");
        }
        TableBuilder builder = new TableBuilder(context, UserTypes.describeAsTable(type));
        builder.addColumn(element);
        TypeDefinition domain = type.withDomain(builder.build().columns().getFirst(), List.of());
        for (SchemaSyntax.CheckElement check : element.checks()) {
            domain = addCheck(domain, check);
        }
        return domain;
    }

    private static boolean hasCheck(TypeDefinition domain, String name) {
        return domain.checks().stream().anyMatch(check -> check.name().equals(name));
    }

    private TypeDefinition addCheck(TypeDefinition domain, SchemaSyntax.CheckElement element) {
        String name = Objects.requireNonNullElse(
                element.name(),
                ObjectNames.generateName(domain.name(), "", "check", candidate -> hasCheck(domain, candidate)));
        if (hasCheck(domain, name)) {
            throw new WharfException(
                    SqlState.DUPLICATE_OBJECT,
                    "constraint \"%s\" for domain \"%s\" already exists".formatted(name, domain.name()));
        }
        context.markAsDefinitionOnly();
        CheckConstraint check = Checks.createConstraint(
                context,
                UserTypes.describeAsTable(domain),
                new SchemaSyntax.CheckElement(name, element.condition(), element.sql(), element.sqlOffset()));
        return domain.withDomain(
                domain.columns().getFirst(),
                Stream.concat(domain.checks().stream(), Stream.of(check)).toList());
    }

    private RelationDefinition applyAlteration(UserObject object, SchemaSyntax.Alteration alteration) {
        return switch (alteration) {
            case SchemaSyntax.RenameRelation(String name) ->
                checkName(
                        object instanceof FunctionDefinition function
                                ? new FunctionRenaming(context.getEnvironment(), function, name).renameFunction()
                                : object.withName(object.schemaName(), name));
            case SchemaSyntax.SetSchema(String schemaName) ->
                schemaName.equals(object.schemaName())
                        ? object
                        : checkName(object.withName(
                                selectSchema(new QualifiedName(List.of(schemaName, ""), BindContext.NO_OFFSET)),
                                object instanceof FunctionDefinition function
                                        ? function.functionName()
                                        : object.name()));
            default -> alterDomain((TypeDefinition) object, alteration);
        };
    }

    private TypeDefinition alterDomain(TypeDefinition domain, SchemaSyntax.Alteration alteration) {
        TableBuilder builder = new TableBuilder(context, UserTypes.describeAsTable(domain));
        List<CheckConstraint> checks = new ArrayList<>(domain.checks());
        switch (alteration) {
            case SchemaSyntax.SetDefault set -> builder.setDefault(set.columnName(), set.defaultClause());
            case SchemaSyntax.SetNotNull set -> {
                if (set.notNull()) {
                    requireUnused(domain, "SET NOT NULL");
                }
                builder.setNotNull(set.columnName(), set.notNull());
            }
            case SchemaSyntax.CheckElement check -> {
                requireUnused(domain, "ADD CONSTRAINT");
                return addCheck(domain, check);
            }
            case SchemaSyntax.DropConstraint drop -> {
                if (!checks.removeIf(check -> check.name().equals(drop.constraintName()))) {
                    skipOrThrow(
                            drop.ifExists(),
                            new WharfException(
                                    SqlState.UNDEFINED_OBJECT,
                                    "constraint \"%s\" of domain \"%s\" does not exist"
                                            .formatted(drop.constraintName(), domain.name())));
                }
            }
            default -> throw WharfException.createUnsupported("this form of ALTER DOMAIN");
        }
        return domain.withDomain(builder.build().columns().getFirst(), List.copyOf(checks));
    }

    private List<ColumnDefinition> defineParameters(List<ObjectSyntax.Parameter> parameters) {
        return parameters.stream()
                .map(parameter -> {
                    ColumnDefinition column = new UserTypes(context).defineValue(parameter.name(), parameter.type());
                    SchemaSyntax.SourceExpression clause = parameter.defaultClause();
                    if (clause == null) {
                        return column;
                    }
                    context.getZonedLiterals().startRecording();
                    Checks.rejectSubqueries(
                            WriteTarget.bindDefault(context, clause.expression(), column), "DEFAULT expression");
                    return column.withDefaultSql(SequenceReferences.replaceArguments(
                            context.getZonedLiterals().finishRecording(clause.sql(), clause.sqlOffset()),
                            name -> SequenceReferences.formatReference(
                                    SequenceBinder.resolveReference(name, context.getEnvironment())
                                            .id())));
                })
                .toList();
    }

    private Command createFunction(ObjectSyntax.CreateFunction create) {
        String schemaName = selectSchema(create.name());
        String name = create.name().getLastPart();
        List<ColumnDefinition> parameters = defineParameters(create.parameters());
        FunctionDefinition replaced = create.orReplace()
                        && catalog.findRelation(schemaName, FunctionDefinition.formatSignature(name, parameters))
                                        .orElse(null)
                                instanceof FunctionDefinition existing
                ? existing
                : null;
        boolean overridesCallerPath =
                create.searchPath() != null && !create.searchPath().contains(FunctionDefinition.CALLER_PATH_MARKER);
        FunctionDefinition function = new FunctionDefinition(
                replaced == null ? GeneratedIds.generateId() : replaced.id(),
                schemaName,
                name,
                parameters,
                defineParameters(create.results()),
                !overridesCallerPath
                        ? create.attributes()
                        : Set.copyOf(
                                Sets.union(create.attributes(), Set.of(FunctionDefinition.Attribute.STANDARD_BODY))),
                create.bodySql(),
                create.searchPath() == null
                        ? listBodySchemas(schemaName)
                        : create.searchPath().stream()
                                .filter(schema -> !schema.isEmpty()
                                        && !schema.equals("pg_temp")
                                        && !schema.equals(FunctionDefinition.CALLER_PATH_MARKER)
                                        && !SystemCatalog.isTemporarySchema(schema))
                                .toList(),
                replaced == null ? Map.of() : replaced.comments(),
                null);
        String zonedSql = validateBody(function);
        if (create.attributes().contains(FunctionDefinition.Attribute.STANDARD_BODY)) {
            FunctionBodies bodies = new FunctionBodies(context);
            function = bodies.resolveNewBody(function.withBodySql(zonedSql));
            bodies.recordSchemaUsage(function);
        } else if (overridesCallerPath) {
            function = function.withResolution(FunctionDefinition.Resolution.AT_CALL);
        }
        if (replaced == null) {
            return createObject(function);
        }
        if (!describeResult(replaced).equals(describeResult(function))) {
            throw new WharfException(
                    SqlState.INVALID_FUNCTION_DEFINITION, "cannot change return type of existing function");
        }
        Streams.forEachPair(replaced.parameters().stream(), parameters.stream(), (before, after) -> {
            if ((!before.name().isEmpty() && !before.name().equals(after.name()))
                    || (before.defaultSql() != null && after.defaultSql() == null)) {
                throw new WharfException(
                        SqlState.INVALID_FUNCTION_DEFINITION,
                        "cannot change the name or remove the default of parameter \"%s\"".formatted(before.name()));
            }
        });
        return createCommand("CREATE FUNCTION", new SchemaChange.AlterRelation(function));
    }

    /** Leaves out the schemas that a caller could supply. A dump is restored with an empty search path. */
    private List<String> listBodySchemas(String functionSchemaName) {
        List<String> schemaNames = context.getSearchPath().stream()
                .filter(name -> catalog.getSchemaNames().contains(name) && !SystemCatalog.isTemporarySchema(name))
                .toList();
        return schemaNames.isEmpty() ? List.of(functionSchemaName, "public") : schemaNames;
    }

    private static String describeResult(FunctionDefinition function) {
        return function.attributes().contains(FunctionDefinition.Attribute.RETURNS_SET) + " "
                + function.results().stream()
                        .map(result -> result.name() + " " + result.getTypeOid())
                        .toList();
    }

    /** Returns the body with {@link ZonedLiterals}. Uses another context, because the creator needs no privilege on what the body reads. */
    private String validateBody(FunctionDefinition function) {
        BindContext bodyContext = Binder.createContext(context.getEnvironment());
        bodyContext.markAsDefinitionOnly();
        ZonedLiterals literals = bodyContext.recordBodyLiterals();
        try {
            FunctionCalls.bindBody(bodyContext, function, FunctionCalls.createPlaceholders(function));
        } catch (WharfException error) {
            if (!DEFERRED_BODY_ERRORS.contains(error.getSqlState())) {
                throw error;
            }
        }
        return literals.finishRecording(function.bodySql(), 0);
    }

    private Command dropObjects(ObjectSyntax.Drop drop) {
        Set<RelationDefinition> named = new LinkedHashSet<>();
        drop.objects()
                .forEach(name -> findObject(name)
                        .ifPresentOrElse(named::add, () -> skipOrThrow(drop.ifExists(), createMissingError(name))));
        List<RelationDefinition> closure = DropBinder.addDependentViews(catalog, List.copyOf(named));
        List<SchemaChange> changes = new ArrayList<>(DropBinder.dropDependents(
                context,
                named.stream().map(DropBinder::describeRelation).collect(Collectors.joining(", ")),
                closure.subList(named.size(), closure.size()),
                drop.cascade(),
                notices));
        named.forEach(object -> changes.add(new SchemaChange.DropRelation(object.id())));
        Command.ChangeSchema ddl =
                new Command.ChangeSchema("DROP " + drop.objects().getFirst().kind(), changes, notices);
        if (!drop.cascade()) {
            return ddl;
        }
        ddl = ForeignKeyChanges.completeChanges(
                context, new TypeCascades(context).dropDependentColumns(ddl, named), true);
        rejectDependentTables(ddl);
        return new PolicyBinder(context).dropDependentPolicies(ddl);
    }

    /** Throws 0A000 if a table would still use an object that {@code ddl} drops. */
    private void rejectDependentTables(Command.ChangeSchema ddl) {
        Set<Long> droppedIds = new HashSet<>();
        Map<Long, RelationDefinition> alteredRelations = new HashMap<>();
        for (SchemaChange change : ddl.changes()) {
            if (change instanceof SchemaChange.DropRelation(long id)) {
                droppedIds.add(id);
            } else if (change instanceof SchemaChange.AlterRelation(RelationDefinition relation)) {
                alteredRelations.put(relation.id(), relation);
            }
        }
        // A partition gets the columns of its altered table later.
        if (catalog.getRelations().stream()
                .filter(relation -> relation instanceof TableDefinition table
                        && !droppedIds.contains(table.id())
                        && !(table.variant() instanceof TableVariant.Partition partition
                                && alteredRelations.containsKey(partition.parentId())))
                .flatMap(table -> ObjectReferences.listIds(alteredRelations.getOrDefault(table.id(), table)).stream())
                .anyMatch(droppedIds::contains)) {
            throw WharfException.createUnsupported("CASCADE from a type or function to an expression of a table")
                    .withHint("Drop the default, generated column, constraint or index first.");
        }
    }
}
