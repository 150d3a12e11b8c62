package io.wharf.engine.settings;

import io.wharf.sql.system.SystemCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The syntax of {@code search_path}: a comma-separated list of identifiers. */
final class SearchPaths {
    private static final Pattern ELEMENT =
            Pattern.compile("\\G\\s*(?:\"((?:[^\"]++|\"\")*+)\"|([^\\s,\"]+))\\s*(?:,|$)");
    private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_]*");

    private SearchPaths() {}

    static String validatePath(String name, String value) {
        parsePath(value, "");
        return value;
    }

    /** Returns the schema names in {@code value}, with {@code $user} replaced by {@code userName}, except {@code pg_temp_*}. */
    static List<String> parsePath(String value, String userName) {
        List<String> schemaNames = new ArrayList<>();
        Matcher matcher = ELEMENT.matcher(value);
        int endIndex = 0;
        while (matcher.find()) {
            String quotedName = matcher.group(1);
            String schemaName =
                    quotedName == null ? matcher.group(2).toLowerCase(Locale.ROOT) : quotedName.replace("\"\"", "\"");
            if (schemaName.equals(SystemCatalog.TEMPORARY_SCHEMA_ALIAS)
                    || !SystemCatalog.isTemporarySchema(schemaName)) {
                schemaNames.add(schemaName.equals("$user") ? userName : schemaName);
            }
            endIndex = matcher.end();
        }
        if (!value.substring(endIndex).isBlank()) {
            throw Normalizers.createInvalidValue("search_path", value).withDetail("List syntax is invalid.");
        }
        return List.copyOf(schemaNames);
    }

    static String formatPath(List<String> schemaNames) {
        return schemaNames.stream()
                .map(name -> PLAIN_IDENTIFIER.matcher(name).matches() ? name : '"' + name.replace("\"", "\"\"") + '"')
                .collect(Collectors.joining(", "));
    }
}
