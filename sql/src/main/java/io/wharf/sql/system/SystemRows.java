package io.wharf.sql.system;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.data.UserObject;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.FunctionBodies;
import io.wharf.sql.function.Procedures;
import io.wharf.sql.parser.Keywords;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the rows of the system tables for one execution of a statement. Thread-safe. */
public final class SystemRows {
    private static final Set<String> SCHEMA_TABLES = Set.of(
            "pg_namespace",
            "pg_class",
            "pg_attribute",
            "pg_attrdef",
            "pg_index",
            "pg_constraint",
            "pg_description",
            "pg_depend",
            "pg_rewrite",
            "pg_sequence",
            "pg_enum",
            "pg_type",
            "pg_inherits",
            "pg_partitioned_table",
            "pg_range",
            "pg_proc",
            "wharf_objects");

    /** A vector grows in steps, and an executor copies it. */
    private static final int VECTOR_COPY_COUNT = 2;

    private static final int ATTRIBUTE_BATCH_ROW_COUNT = 4096;

    private final SchemaCatalog catalog;
    private final List<String> searchPath;
    private final ClusterInformation cluster;
    private final CatalogMemory memory;
    private final Map<String, RowBatch> batchesByName = new HashMap<>();
    private @Nullable SchemaRows schemaRows;

    /** {@code searchPath} is the one with which the statement was bound. */
    public SystemRows(
            SchemaCatalog catalog, List<String> searchPath, ClusterInformation cluster, CatalogMemory memory) {
        this.memory = memory;
        this.catalog = catalog;
        this.searchPath = searchPath;
        this.cluster = cluster;
    }

    /** Returns the rows of one of a bound statement's input relations. */
    public synchronized RowBatch readRelation(String inputRelationName) {
        return batchesByName.computeIfAbsent(inputRelationName, name -> createBatch(SystemCatalog.getTable(name)));
    }

    private RowBatch createBatch(TableDefinition table) {
        if (!table.name().equals("pg_attribute")) {
            return convertRows(table, listRows(table.name()));
        }
        List<RowBatch> batches = new ArrayList<>();
        List<Map<String, Object>> pendingRows = new ArrayList<>();
        SchemaRows otherRows = new SchemaRows(catalog, searchPath, cluster, memory, rows -> {
            pendingRows.addAll(rows);
            if (pendingRows.size() >= ATTRIBUTE_BATCH_ROW_COUNT) {
                batches.add(convertRows(table, pendingRows));
                pendingRows.clear();
            }
        });
        schemaRows = Objects.requireNonNullElse(schemaRows, otherRows);
        batches.add(convertRows(table, pendingRows));
        return RowBatch.concatenate(table.getColumnTypes(), batches);
    }

    private RowBatch convertRows(TableDefinition table, List<Map<String, Object>> rows) {
        memory.chargeBytes((long) VECTOR_COPY_COUNT
                * Long.BYTES
                * rows.size()
                * table.columns().size());
        UserObjectNames names = new UserObjectNames(catalog, searchPath);
        List<ColumnVector> vectors = new ArrayList<>();
        for (ColumnDefinition column : table.columns()) {
            String defaultText = column.missingValueText();
            Object defaultValue =
                    defaultText == null ? null : TextFormat.parseValue(defaultText, column.type(), ZoneOffset.UTC);
            VectorBuilder builder = new VectorBuilder(column.type(), rows.size());
            for (Map<String, Object> row : rows) {
                Object value = row.getOrDefault(column.name(), defaultValue);
                builder.appendValue(
                        switch (value) {
                            case Integer number -> (Object) number.longValue();
                            case String text -> names.expandReferences(text);
                            case null, default -> value;
                        });
            }
            vectors.add(builder.build());
        }
        return new RowBatch(vectors, rows.size());
    }

    private List<Map<String, Object>> listRows(String tableName) {
        if (SCHEMA_TABLES.contains(tableName)) {
            if (schemaRows == null) {
                schemaRows = new SchemaRows(catalog, searchPath, cluster, memory, null);
            }
            return Stream.concat(listBuiltInRows(tableName).stream(), schemaRows.listRows(tableName).stream())
                    .toList();
        }
        return switch (tableName) {
            case "pg_policy" -> cluster.listPolicies(catalog, searchPath);
            case "wharf_function_bodies" ->
                Streams.stream(Iterables.filter(catalog.getRelations(), FunctionDefinition.class))
                        .flatMap(function -> FunctionBodies.formatBody(
                                function, new BindEnvironment(catalog, "", searchPath, ZoneOffset.UTC))
                                .map(sql -> Map.<String, Object>of(
                                        "oid", UserObject.computeOid(function.id()), "definition", sql))
                                .stream())
                        .toList();
            case "pg_language" -> UserObjectRows.listLanguages();
            case "pg_get_keywords" ->
                Keywords.listRestrictedWords().stream()
                        .map(word -> Map.<String, Object>of("word", word))
                        .toList();
            default -> cluster.listRows(tableName);
        };
    }

    private List<Map<String, Object>> listBuiltInRows(String tableName) {
        return switch (tableName) {
            case "pg_range" -> TypeRows.listRangeRows();
            case "pg_type" -> {
                long ownerOid = ObjectIdentifiers.hashName(
                        cluster.getSchemaOwnership(SystemCatalog.CATALOG_SCHEMA).ownerName());
                yield TypeRows.listRows().stream()
                        .<Map<String, Object>>map(row -> ImmutableMap.<String, Object>builder()
                                .putAll(row)
                                .put("typowner", ownerOid)
                                .buildOrThrow())
                        .toList();
            }
            case "pg_proc" ->
                Procedures.getProceduresByOid().entrySet().stream()
                        .map(entry -> describeProcedure(entry.getKey(), entry.getValue()))
                        .toList();
            default -> List.of();
        };
    }

    private static Map<String, Object> describeProcedure(long oid, Procedures.Procedure procedure) {
        return Map.of(
                "oid",
                oid,
                "proname",
                procedure.name(),
                "prokind",
                procedure.kind(),
                "proretset",
                procedure.returnsSet(),
                "pronargs",
                procedure.parameterTypeOids().size(),
                "prorettype",
                procedure.resultTypeOid(),
                "proargtypes",
                procedure.parameterTypeOids(),
                "prosrc",
                procedure.name());
    }
}
