package io.wharf.sql.binder;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.wharf.common.WharfException;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.FunctionDefinition.Resolution;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TypeDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.parser.SequenceReferences;
import io.wharf.sql.system.RelationIndex;
import io.wharf.sql.system.SystemCatalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Resolves the names of a body that is written with RETURN or BEGIN ATOMIC, so that later DDL cannot change their meaning. A function
 * of an earlier release has no {@link Resolution}, and gets one with the first statement that could affect it.
 */
public final class FunctionBodies {
    private static final String RETURN_PREFIX = "SELECT ";

    private final BindContext context;
    private final SchemaCatalog catalog;

    FunctionBodies(BindContext context) {
        this.context = context;
        this.catalog = context.getEnvironment().catalog();
    }

    /** Returns the new {@code function} with its resolution, or unchanged if its body names an object that does not exist yet. */
    FunctionDefinition resolveNewBody(FunctionDefinition function) {
        BindEnvironment environment = context.getEnvironment();
        // A dump is restored with an empty search path, and leaves only the names of built-in objects unqualified.
        boolean hasEmptyPath = environment.searchPath().stream().noneMatch(catalog.getSchemaNames()::contains);
        return Optional.of(function.withSearchPath(List.of()))
                .filter(_ -> hasEmptyPath)
                .flatMap(isolated -> tryResolve(isolated, Resolution.Kind.AT_CREATION, environment))
                .or(() -> tryResolve(function, Resolution.Kind.AT_CREATION, environment))
                .map(function::withResolution)
                .orElse(function);
    }

    /** Makes the statement need USAGE on the schemas of what the new {@code function} names, since it restricts the DDL of their owners. */
    void recordSchemaUsage(FunctionDefinition function) {
        Stream.<RelationDefinition>concat(
                        function.findFixedNames().stream()
                                .flatMap(resolution -> resolution.listIds().stream())
                                .flatMap(id -> catalog.findRelation(id).stream()),
                        RelationIndex.of(catalog).streamUsedSequences(function))
                .forEach(context.getRelations()::recordSchemaUsage);
    }

    private static Optional<Resolution> tryResolve(
            FunctionDefinition function, Resolution.Kind kind, BindEnvironment environment) {
        BindContext bodyContext = Binder.createContext(environment);
        bodyContext.markAsDefinitionOnly();
        ZonedLiterals names = bodyContext.recordBodyNames();
        try {
            FunctionCalls.bindBody(bodyContext, function, FunctionCalls.createPlaceholders(function));
            List<ViewDefinition.Dependency> dependencies =
                    bodyContext.getRelations().getDependencies().listDependencies().stream()
                            .filter(dependency -> environment
                                    .catalog()
                                    .findRelation(dependency.relationId())
                                    .filter(relation -> !(relation instanceof SequenceDefinition)
                                            && !SystemCatalog.isTemporarySchema(relation.schemaName()))
                                    .isPresent())
                            .toList();
            String sql = names.finishRecording(function.bodySql(), 0);
            return Optional.of(new Resolution(
                    kind,
                    kind == Resolution.Kind.AT_CREATION ? resolveSequences(sql, function, environment) : sql,
                    dependencies));
        } catch (WharfException error) {
            BindContext.requireDefinitionError(error);
            return Optional.empty();
        }
    }

    private static String resolveSequences(String sql, FunctionDefinition function, BindEnvironment environment) {
        return SequenceReferences.replaceArguments(sql, reference -> {
            SequenceDefinition sequence = SequenceBinder.resolveReference(
                    SequenceReferences.formatPathPrefix(function.searchPath()) + reference, environment);
            return SystemCatalog.isTemporarySchema(sequence.schemaName())
                    ? null
                    : SequenceReferences.formatReference(sequence.id());
        });
    }

    /** Returns the resolution that a dump of the function {@code stored} must keep, if its body is not looked up at each call. */
    public static Optional<Resolution> findResolution(FunctionDefinition stored, BindEnvironment environment) {
        FunctionDefinition function = removeBrokenResolution(stored, environment.catalog());
        return lacksResolution(function) && isReturnBody(function)
                ? tryResolve(function, Resolution.Kind.INFERRED, environment)
                : function.findFixedNames();
    }

    /** Returns the result of {@code pg_get_function_sqlbody}. */
    public static Optional<String> formatBody(FunctionDefinition function, BindEnvironment environment) {
        return findResolution(function, environment).map(resolution -> {
            String sql = ViewTexts.formatBody(function, resolution, environment);
            return isReturnBody(function)
                    ? "RETURN " + sql.substring(RETURN_PREFIX.length())
                    : "BEGIN ATOMIC\n " + sql + ";\nEND";
        });
    }

    /** A node of 13aa3cd3 drops what a resolution names without removing that. As on such a node, the names of the body then apply again. */
    static FunctionDefinition removeBrokenResolution(FunctionDefinition function, SchemaCatalog catalog) {
        return function.findFixedNames()
                        .filter(resolution -> !isIntact(resolution, catalog))
                        .isPresent()
                ? function.withResolution(null)
                : function;
    }

    private static boolean isIntact(Resolution resolution, SchemaCatalog catalog) {
        return ObjectReferences.streamIds(resolution.sql())
                        .allMatch(id -> catalog.findRelation(id).isPresent())
                && resolution.dependencies().stream()
                        .allMatch(dependency -> catalog.findRelation(dependency.relationId())
                                .filter(relation -> dependency.hasSameUsedColumns(relation, relation))
                                .isPresent());
    }

    static boolean lacksResolution(FunctionDefinition function) {
        return function.resolution() == null
                && function.attributes().contains(FunctionDefinition.Attribute.STANDARD_BODY);
    }

    /**
     * Returns whether {@code function} has the form in which 2d38bc9f stored RETURN and BEGIN ATOMIC, without the offsets of timestamptz literals.
     * A string with SET search_path of 13aa3cd3 differs only by white space or a semicolon around its query, or by a path that no creator has.
     */
    static boolean mayLackOffsets(FunctionDefinition function) {
        String sql = function.bodySql();
        return (lacksResolution(function)
                        || function.findFixedNames()
                                .filter(resolution -> resolution.kind() == Resolution.Kind.INFERRED)
                                .isPresent())
                && sql.equals(sql.strip())
                && !sql.endsWith(";")
                && !function.searchPath().isEmpty()
                && function.searchPath().stream().noneMatch(SystemCatalog::isSystemSchema);
    }

    /** An earlier release stored RETURN, BEGIN ATOMIC and a string with SET search_path alike. Only the first is told by its text. */
    private static boolean isReturnBody(FunctionDefinition function) {
        if (!function.bodySql().startsWith(RETURN_PREFIX)
                || function.attributes().contains(FunctionDefinition.Attribute.RETURNS_SET)) {
            return false;
        }
        try {
            var _ = Parser.parseExpression(function.bodySql().substring(RETURN_PREFIX.length()));
            return true;
        } catch (WharfException error) {
            BindContext.requireDefinitionError(error);
            return false;
        }
    }

    /** Extends the DDL of {@code command} by the resolutions that it makes necessary or obsolete. */
    Command completeCommand(Command command) {
        return switch (command) {
            case Command.ChangeSchema change -> completeChanges(change);
            case Command.RewriteTable(Command.ChangeSchema change, Write insert) ->
                new Command.RewriteTable(completeChanges(change), insert);
            case Command.CreateTableAs create ->
                new Command.CreateTableAs(completeChanges(create.create()), create.insert());
            case Command.CloneTable clone ->
                new Command.CloneTable(
                        completeChanges(clone.change()), clone.sourceId(), clone.targetId(), clone.rowSecurity());
            default -> command;
        };
    }

    Command.ChangeSchema completeChanges(Command.ChangeSchema ddl) {
        Map<Long, Optional<RelationDefinition>> changedRelations = new HashMap<>();
        Set<String> changedNames = new HashSet<>();
        for (SchemaChange change : ddl.changes()) {
            switch (change) {
                case SchemaChange.CreateRelation(RelationDefinition relation) -> addName(relation, changedNames);
                case SchemaChange.AlterRelation(RelationDefinition relation) -> {
                    changedRelations.put(relation.id(), Optional.of(relation));
                    catalog.findRelation(relation.id())
                            .filter(old -> !hasSameName(old, relation)
                                    || !old.columns().equals(relation.columns()))
                            .ifPresent(old -> List.of(old, relation).forEach(each -> addName(each, changedNames)));
                }
                case SchemaChange.DropRelation(long id) -> changedRelations.put(id, Optional.empty());
                default -> {}
            }
        }
        List<SchemaChange> changes = new ArrayList<>(ddl.changes());
        for (FunctionDefinition stored : Iterables.filter(catalog.getRelations(), FunctionDefinition.class)) {
            FunctionDefinition function = removeBrokenResolution(stored, catalog);
            Resolution resolution = lacksResolution(function)
                            && changedNames.stream().anyMatch(function.bodySql().toLowerCase(Locale.ROOT)::contains)
                    ? tryResolve(function, Resolution.Kind.INFERRED, context.getEnvironment())
                            .orElse(null)
                    : function.resolution();
            if (resolution != null
                    && resolution.kind() == Resolution.Kind.INFERRED
                    && isObsolete(resolution, function, changedRelations)) {
                resolution = null;
            }
            if (!Objects.equals(resolution, stored.resolution()) && !changedRelations.containsKey(function.id())) {
                changes.add(new SchemaChange.AlterRelation(function.withResolution(resolution)));
                context.getCascadedRelationIds().add(function.id());
            }
        }
        return new Command.ChangeSchema(ddl.commandTag(), List.copyOf(changes), ddl.notices());
    }

    private static void addName(RelationDefinition relation, Set<String> names) {
        if (!SystemCatalog.isTemporarySchema(relation.schemaName())) {
            String name = relation instanceof FunctionDefinition function ? function.functionName() : relation.name();
            names.add(name.toLowerCase(Locale.ROOT).replace("\"", "\"\""));
        }
    }

    static boolean hasSameName(RelationDefinition relation, RelationDefinition other) {
        return relation.name().equals(other.name()) && relation.schemaName().equals(other.schemaName());
    }

    /**
     * The earlier release allowed dropping what a body names, and that stays so. A body that may be a string also follows a name to
     * another object, and accepts any change of a column.
     */
    private boolean isObsolete(
            Resolution resolution,
            FunctionDefinition function,
            Map<Long, Optional<RelationDefinition>> changedRelations) {
        for (long id : resolution.listIds()) {
            if (!changedRelations.containsKey(id)) {
                continue;
            }
            RelationDefinition changed = changedRelations.get(id).orElse(null);
            RelationDefinition old = catalog.findRelation(id).orElseThrow();
            if (changed == null
                    || (!isReturnBody(function)
                            && (!hasSameName(old, changed)
                                    || resolution.dependencies().stream()
                                            .anyMatch(dependency -> dependency.relationId() == id
                                                    && !dependency.hasSameUsedColumns(old, changed))))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a stored text may have {@code label} as a value of {@code type} that it passes to a function, or gets from one. */
    boolean mayUseLabel(TypeDefinition type, String label) {
        String typeName = type.name().toLowerCase(Locale.ROOT);
        Set<Long> functionIds = Streams.stream(Iterables.filter(catalog.getRelations(), FunctionDefinition.class))
                .filter(function -> ObjectReferences.listIds(function).contains(type.id())
                        || function.findFixedNames()
                                .filter(resolution -> resolution.listIds().contains(type.id()))
                                .isPresent()
                        || (lacksResolution(function)
                                && function.bodySql().toLowerCase(Locale.ROOT).contains(typeName)))
                .map(FunctionDefinition::id)
                .collect(Collectors.toSet());
        Predicate<String> hasLabel = text -> Parser.hasLiteralWith(text, label);
        Predicate<String> callsFunction =
                text -> ObjectReferences.streamIds(text).anyMatch(functionIds::contains);
        return !functionIds.isEmpty()
                && catalog.getRelations().stream()
                        .anyMatch(relation -> relation instanceof FunctionDefinition function
                                ? ((lacksResolution(function)
                                                        || function.findFixedNames()
                                                                .filter(resolution -> functionIds.contains(
                                                                                function.id())
                                                                        || resolution.listIds().stream()
                                                                                .anyMatch(functionIds::contains))
                                                                .isPresent())
                                                && hasLabel.test(function.bodySql()))
                                        || function.parameters().stream()
                                                .flatMap(parameter -> Stream.ofNullable(parameter.defaultSql()))
                                                .anyMatch(hasLabel)
                                : Stream.concat(
                                                ObjectReferences.streamTexts(relation),
                                                ObjectReferences.streamPolicyTexts(catalog, relation))
                                        .anyMatch(callsFunction.and(hasLabel)));
    }
}
