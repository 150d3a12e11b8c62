package io.wharf.sql.system;

import com.google.common.collect.Iterables;
import io.wharf.data.CommentKey;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.ViewStates;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rows of {@code pg_description}. */
final class DescriptionRows {
    private final SchemaCatalog catalog;
    private final ObjectIdentifiers oids;
    private final List<Map<String, Object>> rows = new ArrayList<>();

    DescriptionRows(SchemaCatalog catalog, ObjectIdentifiers oids) {
        this.catalog = catalog;
        this.oids = oids;
    }

    /** The rows of {@code pg_class} and {@code pg_constraint} supply the OIDs of indexes and constraints. */
    List<Map<String, Object>> listRows(
            Predicate<String> schemaFilter,
            List<Map<String, Object>> classRows,
            List<Map<String, Object>> constraintRows) {
        catalog.getSchemaNames().stream()
                .filter(schemaFilter)
                .forEach(name -> addRow(
                        "pg_namespace",
                        ObjectIdentifiers.getSchemaOid(name),
                        0,
                        catalog.getComments()
                                .getOrDefault(
                                        CommentKey.createForSchema(name),
                                        name.equals("public") ? "standard public schema" : "")));
        Map<List<?>, Object> classOids = indexOids(classRows, "relnamespace", "relname");
        Map<List<?>, Object> constraintOids = indexOids(constraintRows, "conrelid", "conname");
        for (RelationDefinition relation :
                Iterables.filter(ViewStates.listUserRelations(catalog), each -> schemaFilter.test(each.schemaName()))) {
            long oid = oids.getRelationOid(relation);
            relation.comments()
                    .forEach((columnId, text) -> addRow(
                            ObjectIdentifiers.getCatalogTableName(relation),
                            oid,
                            ObjectIdentifiers.getColumnNumber(relation, columnId),
                            text));
            for (CommentKey key : CommentKey.listKeys(relation)) {
                String text = catalog.getComments().getOrDefault(key, "");
                if (key.kind() == CommentKey.Kind.INDEX) {
                    addRow(
                            "pg_class",
                            classOids.get(List.of(ObjectIdentifiers.getSchemaOid(relation.schemaName()), key.name())),
                            0,
                            text);
                } else {
                    addRow("pg_constraint", constraintOids.get(List.of(oid, key.name())), 0, text);
                }
            }
        }
        return rows;
    }

    private static Map<List<?>, Object> indexOids(
            List<Map<String, Object>> objectRows, String parentColumn, String nameColumn) {
        Map<List<?>, Object> oidsByParentAndName = new HashMap<>();
        objectRows.forEach(row -> oidsByParentAndName.put(
                List.of(Objects.requireNonNull(row.get(parentColumn)), Objects.requireNonNull(row.get(nameColumn))),
                Objects.requireNonNull(row.get("oid"))));
        return oidsByParentAndName;
    }

    private void addRow(String tableName, @Nullable Object oid, long columnNumber, String text) {
        if (oid != null && !text.isEmpty()) {
            rows.add(Map.of(
                    "objoid",
                    oid,
                    "classoid",
                    oids.getSystemTableOid(tableName),
                    "objsubid",
                    columnNumber,
                    "description",
                    text));
        }
    }
}
