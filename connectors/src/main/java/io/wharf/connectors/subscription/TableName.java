package io.wharf.connectors.subscription;

import io.wharf.data.RelationDefinition;
import java.util.List;
import java.util.stream.Collectors;

/** The name of a table, which is the same in the publisher and in Wharf. */
record TableName(String schemaName, String name) {
    static TableName of(RelationDefinition relation) {
        return new TableName(relation.schemaName(), relation.name());
    }

    static String quoteName(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    static String quoteNames(List<String> names) {
        return names.stream().map(TableName::quoteName).collect(Collectors.joining(", "));
    }

    String formatSql() {
        return quoteName(schemaName) + "." + quoteName(name);
    }
}
