package io.wharf.sql.function;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSetMultimap;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.Locale;

/** Parses the privilege lists of {@code has_table_privilege} and the like. */
public final class PrivilegeFunctions {
    /** PostgreSQL's names, which include privileges that only an owner has in Wharf. */
    private static final ImmutableSetMultimap<String, String> NAMES_BY_OBJECT_TYPE =
            ImmutableSetMultimap.<String, String>builder()
                    .putAll(
                            "table",
                            "SELECT",
                            "INSERT",
                            "UPDATE",
                            "DELETE",
                            "TRUNCATE",
                            "REFERENCES",
                            "TRIGGER",
                            "MAINTAIN")
                    .putAll("column", "SELECT", "INSERT", "UPDATE", "REFERENCES")
                    .putAll("sequence", "SELECT", "UPDATE", "USAGE")
                    .putAll("schema", "USAGE", "CREATE")
                    .putAll("database", "CONNECT", "CREATE", "TEMPORARY")
                    .putAll("role", "MEMBER", "USAGE", "SET")
                    .build();

    private PrivilegeFunctions() {}

    /** Returns a role's name as an {@code aclitem} has it. */
    public static String quoteGrantee(String name) {
        return name.matches("\\w+") ? name : '"' + name.replace("\"", "\"\"") + '"';
    }

    static void defineAll(Registry registry) {
        registry.define("wharf_quote_grantee(text) -> text").withJava(call -> quoteGrantee(call.getText(0)));
        registry.define("wharf_parse_privileges(text, text) -> text[]")
                .withSession()
                .withJava(call -> Splitter.on(',')
                        .trimResults()
                        .splitToStream(call.getText(1))
                        .map(text -> parsePrivilege(call.getText(0), text))
                        .toList());
    }

    private static String parsePrivilege(String objectType, String text) {
        String privilege = text.toUpperCase(Locale.ROOT).replaceFirst("^TEMP\\b", "TEMPORARY");
        String optionPattern = objectType.equals("role") ? " WITH (GRANT|ADMIN) OPTION$" : " WITH GRANT OPTION$";
        if (!NAMES_BY_OBJECT_TYPE.containsEntry(objectType, privilege.replaceFirst(optionPattern, ""))) {
            throw new WharfException(SqlState.INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"" + text + "\"");
        }
        return privilege;
    }
}
