package io.wharf.sql.system;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.FunctionDefinition.Attribute;
import io.wharf.data.SqlType;
import io.wharf.data.TypeDefinition;
import io.wharf.data.UserObject;
import io.wharf.sql.function.PseudoType;
import io.wharf.sql.parser.Keywords;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * The rows that describe enums, domains and functions.
 *
 * @param rowFactory adds a row with some values to the system table of a name, and returns it
 */
record UserObjectRows(
        UserObjectNames names,
        ClusterInformation cluster,
        ImplicitOptions implicitOptions,
        BiFunction<String, Map<String, Object>, Map<String, Object>> rowFactory) {
    private static final long INTERNAL_LANGUAGE_OID = 12;
    private static final long SQL_LANGUAGE_OID = 14;

    static List<Map<String, Object>> listLanguages() {
        return List.of(
                Map.of("oid", INTERNAL_LANGUAGE_OID, "lanname", "internal", "lanispl", false),
                Map.of("oid", SQL_LANGUAGE_OID, "lanname", "sql", "lanispl", false));
    }

    void addObject(UserObject object) {
        long oid = UserObject.computeOid(object.id());
        Map<String, Object> texts = addRow("wharf_objects", Map.of("oid", oid, "is_visible", names.isVisible(object)));
        switch (object) {
            case TypeDefinition type -> addType(type, oid);
            case FunctionDefinition function -> addFunction(function, oid, texts);
        }
    }

    @CanIgnoreReturnValue
    private Map<String, Object> addRow(String tableName, Map<String, Object> values) {
        return rowFactory.apply(tableName, values);
    }

    private void addType(TypeDefinition type, long oid) {
        Map<String, Object> row = addTypeRow(type, type.name(), oid, type.getValueType());
        row.putAll(Map.of("typarray", oid + 1, "typelem", 0));
        addTypeRow(type, "_" + type.name(), oid + 1, SqlType.createArray(SqlType.INTEGER))
                .put("typelem", oid);
        ColumnDefinition base = type.base();
        if (base == null) {
            row.putAll(Map.of("typtype", "e", "typcategory", "E", "typlen", Integer.BYTES));
            for (int index = 0; index < type.labels().size(); index++) {
                String label = type.labels().get(index);
                addRow(
                        "pg_enum",
                        Map.of(
                                "oid",
                                ObjectIdentifiers.hashName(oid + "/" + label),
                                "enumtypid",
                                oid,
                                "enumsortorder",
                                index + 1.0,
                                "enumlabel",
                                label));
            }
            return;
        }
        row.putAll(Map.of(
                "typtype",
                "d",
                "typbasetype",
                base.getTypeOid(),
                "typnotnull",
                base.notNull(),
                "typtypmod",
                base.domainId() == 0 ? base.type().encodeModifiers() : -1));
        if (base.defaultSql() != null) {
            String sql = TypeRows.addLiteralCast(base.defaultSql(), base.type());
            row.putAll(Map.of("typdefault", sql, "typdefaultbin", sql));
        }
        for (CheckConstraint check : type.checks()) {
            long checkOid = ObjectIdentifiers.hashName(oid + "/" + check.name());
            addRow("wharf_objects", Map.of("oid", checkOid, "definition", "CHECK (" + check.sql() + ")"));
            addRow(
                    "pg_constraint",
                    Map.of(
                            "oid",
                            checkOid,
                            "conname",
                            check.name(),
                            "connamespace",
                            ObjectIdentifiers.getSchemaOid(type.schemaName()),
                            "conrelid",
                            0,
                            "contypid",
                            oid,
                            "contype",
                            "c"));
        }
    }

    private Map<String, Object> addTypeRow(TypeDefinition type, String name, long oid, SqlType representation) {
        Map<String, Object> row = addRow(
                "pg_type",
                TypeRows.createRow(
                        name,
                        representation.elementType() == null
                                ? representation.kind().getCatalogName()
                                : "array",
                        representation));
        row.putAll(Map.of(
                "oid",
                oid,
                "typnamespace",
                ObjectIdentifiers.getSchemaOid(type.schemaName()),
                "typowner",
                getOwnerOid(type)));
        return row;
    }

    private void addFunction(FunctionDefinition function, long oid, Map<String, Object> texts) {
        Set<Attribute> attributes = function.attributes();
        boolean returnsSet = attributes.contains(Attribute.RETURNS_SET);
        Map<String, Object> row = addRow("pg_proc", Map.of("oid", oid, "proname", function.functionName()));
        row.put("pronamespace", ObjectIdentifiers.getSchemaOid(function.schemaName()));
        row.put("proowner", getOwnerOid(function));
        row.put("prokind", "f");
        row.put("prolang", SQL_LANGUAGE_OID);
        row.put("prosrc", function.bodySql());
        if (implicitOptions.needsSearchPath(function)) {
            // A dump must restore the search path. PostgreSQL searches temporary tables first, unless the path lists
            // them.
            List<String> schemaNames = new ArrayList<>(function.searchPath());
            schemaNames.add(SystemCatalog.TEMPORARY_SCHEMA_ALIAS);
            if (!attributes.contains(Attribute.STANDARD_BODY)) {
                schemaNames.add(FunctionDefinition.CALLER_PATH_MARKER);
            }
            row.put(
                    "proconfig",
                    List.of("search_path="
                            + String.join(", ", Lists.transform(schemaNames, Keywords::quoteIdentifier))));
        }
        row.put("proretset", returnsSet);
        row.put("prorows", returnsSet ? 1000.0 : 0.0);
        row.put("pronargs", function.parameters().size());
        row.put(
                "prorettype",
                function.results().size() == 1
                        ? function.results().getFirst().getTypeOid()
                        : PseudoType.RECORD.getOid());
        row.put("proargtypes", Lists.transform(function.parameters(), parameter -> (long) parameter.getTypeOid()));
        if (function.parameters().stream()
                .anyMatch(parameter -> !parameter.name().isEmpty())) {
            row.put("proargnames", Lists.transform(function.parameters(), ColumnDefinition::name));
        }
        row.put("proisstrict", attributes.contains(Attribute.STRICT));
        row.put(
                "provolatile",
                attributes.contains(Attribute.IMMUTABLE) ? "i" : attributes.contains(Attribute.STABLE) ? "s" : "v");
        row.put(
                "proparallel",
                attributes.contains(Attribute.PARALLEL_SAFE)
                        ? "s"
                        : attributes.contains(Attribute.PARALLEL_RESTRICTED) ? "r" : "u");

        String results = formatColumns(function.results(), false);
        texts.put("definition", formatColumns(function.parameters(), true));
        texts.put("signature", formatColumns(function.parameters(), false));
        texts.put(
                "result",
                !function.results().getFirst().name().isEmpty()
                        ? "TABLE(" + results + ")"
                        : returnsSet ? "SETOF " + results : results);
    }

    private String formatColumns(List<ColumnDefinition> columns, boolean withDefaults) {
        return columns.stream()
                .map(column -> (column.name().isEmpty() ? "" : Keywords.quoteIdentifier(column.name()) + " ")
                        + names.formatType(column)
                        + (withDefaults && column.defaultSql() != null
                                ? " DEFAULT " + TypeRows.addLiteralCast(column.defaultSql(), column.type())
                                : ""))
                .collect(Collectors.joining(", "));
    }

    private long getOwnerOid(UserObject object) {
        return ObjectIdentifiers.hashName(cluster.getRelationOwnership(object).ownerName());
    }
}
