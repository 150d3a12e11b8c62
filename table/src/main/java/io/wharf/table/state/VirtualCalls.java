package io.wharf.table.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the functions on which the stored values of VIRTUAL columns depend, so that a replacement conflicts with DDL that adds such a dependency. */
public final class VirtualCalls {
    private VirtualCalls() {}

    /** Returns the ids of the functions that the virtual columns of {@code relation} may call, also indirectly. */
    public static Set<Long> collectFunctionIds(RelationDefinition relation, SchemaCatalog catalog) {
        Set<Long> functionIds = new HashSet<>();
        if (relation instanceof TableDefinition table && !table.isPartition()) {
            table.columns().stream()
                    .filter(column -> column.generation() == ColumnDefinition.Generation.VIRTUAL)
                    .flatMap(column -> ObjectReferences.streamIds(Objects.requireNonNull(column.defaultSql())))
                    .forEach(id -> addFunction(id, catalog, functionIds));
        }
        return functionIds;
    }

    /** Returns the ids of the tables whose virtual columns may call the function {@code functionId}. */
    public static List<Long> listCallerIds(long functionId, SchemaCatalog catalog) {
        return catalog.getRelations().stream()
                .filter(relation -> collectFunctionIds(relation, catalog).contains(functionId))
                .map(RelationDefinition::id)
                .toList();
    }

    private static void addFunction(long id, SchemaCatalog catalog, Set<Long> functionIds) {
        if (catalog.findRelation(id).orElse(null) instanceof FunctionDefinition function && functionIds.add(id)) {
            Stream.concat(ObjectReferences.listIds(function).stream(), streamCalleeIds(function, catalog))
                    .forEach(calleeId -> addFunction(calleeId, catalog, functionIds));
        }
    }

    /** A body without resolved names may call each function whose name occurs in it. */
    private static Stream<Long> streamCalleeIds(FunctionDefinition function, SchemaCatalog catalog) {
        String bodySql = normalizeText(function.bodySql());
        return function.findFixedNames()
                .map(resolution -> resolution.listIds().stream())
                .orElseGet(() -> Streams.stream(Iterables.filter(catalog.getRelations(), FunctionDefinition.class))
                        .filter(callee -> bodySql.contains(normalizeText(callee.functionName())))
                        .map(FunctionDefinition::id));
    }

    private static String normalizeText(String text) {
        return text.toLowerCase(Locale.ROOT).replace("\"", "");
    }
}
