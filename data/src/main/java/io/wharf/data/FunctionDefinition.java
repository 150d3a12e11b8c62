package io.wharf.data;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A function in the language SQL, which the binder expands on each call. The names of the enum constants are stored.
 *
 * @param parameters an unnamed one has an empty name
 * @param results the columns of RETURNS TABLE, or else one without a name
 * @param searchPath the permanent schemas of SET search_path, or else of the creator's search path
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
        Map<Integer, String> comments)
        implements UserObject {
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
                id, schemaName, functionName, parameters, results, attributes, bodySql, searchPath, newComments);
    }

    /** {@code newName} has no parameter types. */
    @Override
    public FunctionDefinition withName(String newSchemaName, String newName) {
        return new FunctionDefinition(
                id, newSchemaName, newName, parameters, results, attributes, bodySql, searchPath, comments);
    }

    public FunctionDefinition withBodySql(String newSql) {
        return new FunctionDefinition(
                id, schemaName, functionName, parameters, results, attributes, newSql, searchPath, comments);
    }
}
