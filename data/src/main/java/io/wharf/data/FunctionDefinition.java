package io.wharf.data;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A function in the language SQL, which the binder expands on each call. The names of the enum constants are stored.
 *
 * @param parameters an unnamed one has an empty name
 * @param results the columns of RETURNS TABLE, or else one without a name
 * @param searchPath the permanent schemas of SET search_path, or else of the creator's search path
 * @param resolution null if a body in a string has no SET search_path, if an earlier release stored the function, or if its body named a missing object
 */
public record FunctionDefinition(
        long id,
        String schemaName,
        String functionName,
        List<ColumnDefinition> parameters,
        List<ColumnDefinition> results,
        Set<Attribute> attributes,
        String bodySql,
        List<String> searchPath,
        Map<Integer, String> comments,
        @Nullable Resolution resolution)
        implements UserObject {
    /** In SET search_path, it restricts the path to calls by stored definitions. PostgreSQL skips it as a missing schema, and reserves its name. */
    public static final String CALLER_PATH_MARKER = "pg_wharf_caller_path";

    /**
     * What the names of a body mean. Earlier releases ignore it.
     *
     * @param sql the body, with {@link ObjectReferences} in place of the names of functions and types
     */
    public record Resolution(Kind kind, String sql, List<ViewDefinition.Dependency> dependencies) {
        public static final Resolution AT_CALL = new Resolution(Kind.AT_CALL, "", List.of());

        /** The names are stored. */
        public enum Kind {
            /** Each call resolves the names of a body in a string. */
            AT_CALL,
            /** The body was written with RETURN or BEGIN ATOMIC, and the function depends on what it names. */
            AT_CREATION,
            /** A later statement has resolved the body. Dropping what it names removes the resolution. */
            INFERRED
        }

        /** Returns the ids of the relations, functions and types that the body names. */
        public List<Long> listIds() {
            return Stream.concat(
                            dependencies.stream().map(ViewDefinition.Dependency::relationId),
                            ObjectReferences.streamIds(sql))
                    .distinct()
                    .toList();
        }
    }

    public enum Attribute {
        RETURNS_SET,
        STRICT,
        IMMUTABLE,
        STABLE,
        PARALLEL_SAFE,
        PARALLEL_RESTRICTED,
        /** Each call uses {@code searchPath}, because the function was written with RETURN, BEGIN ATOMIC or SET search_path. */
        STANDARD_BODY
    }

    public static ImmutableListMultimap<String, FunctionDefinition> indexFunctions(SchemaCatalog catalog) {
        return Multimaps.index(
                Iterables.filter(catalog.getRelations(), FunctionDefinition.class), FunctionDefinition::functionName);
    }

    /** Returns the signature, which distinguishes overloads. */
    @Override
    public String name() {
        return formatSignature(functionName, parameters);
    }

    public static String formatSignature(String functionName, List<ColumnDefinition> parameters) {
        return parameters.stream()
                .map(parameter -> Integer.toString(parameter.getTypeOid()))
                .collect(Collectors.joining(",", functionName + "(", ")"));
    }

    @Override
    public List<ColumnDefinition> columns() {
        return List.of();
    }

    @Override
    public FunctionDefinition withComments(Map<Integer, String> newComments) {
        return new FunctionDefinition(
                id,
                schemaName,
                functionName,
                parameters,
                results,
                attributes,
                bodySql,
                searchPath,
                newComments,
                resolution);
    }

    /** {@code newName} has no parameter types. */
    @Override
    public FunctionDefinition withName(String newSchemaName, String newName) {
        return new FunctionDefinition(
                id, newSchemaName, newName, parameters, results, attributes, bodySql, searchPath, comments, resolution);
    }

    public FunctionDefinition withParameters(List<ColumnDefinition> newParameters) {
        return new FunctionDefinition(
                id,
                schemaName,
                functionName,
                newParameters,
                results,
                attributes,
                bodySql,
                searchPath,
                comments,
                resolution);
    }

    public FunctionDefinition withBodySql(String newSql) {
        return new FunctionDefinition(
                id,
                schemaName,
                functionName,
                parameters,
                results,
                attributes,
                newSql,
                searchPath,
                comments,
                resolution);
    }

    public FunctionDefinition withSearchPath(List<String> newPath) {
        return new FunctionDefinition(
                id, schemaName, functionName, parameters, results, attributes, bodySql, newPath, comments, resolution);
    }

    public FunctionDefinition withResolution(@Nullable Resolution newResolution) {
        return new FunctionDefinition(
                id,
                schemaName,
                functionName,
                parameters,
                results,
                attributes,
                bodySql,
                searchPath,
                comments,
                newResolution);
    }

    /** Returns the resolution, unless each call resolves the names of the body. */
    public Optional<Resolution> findFixedNames() {
        return Optional.ofNullable(resolution).filter(names -> names.kind != Resolution.Kind.AT_CALL);
    }

    /** Returns the text whose references keep their objects from being dropped. */
    public String getDependentSql() {
        return resolution != null && resolution.kind == Resolution.Kind.AT_CREATION ? resolution.sql : bodySql;
    }

    @Override
    public List<ViewDefinition.Dependency> listSources() {
        return resolution != null && resolution.kind == Resolution.Kind.AT_CREATION
                ? resolution.dependencies
                : List.of();
    }
}
