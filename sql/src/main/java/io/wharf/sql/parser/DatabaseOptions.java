package io.wharf.sql.parser;

import com.google.common.collect.Sets;
import io.wharf.common.WharfException;
import io.wharf.sql.command.AccessEdit;
import io.wharf.sql.command.Command;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Parses CREATE DATABASE. Apart from OWNER, it accepts the options that describe every database. */
final class DatabaseOptions {
    private static final Set<String> UNICODE_LOCALES = Set.of("c.utf-8", "c.utf8");
    private static final Set<String> BYTEWISE_LOCALES = Sets.union(UNICODE_LOCALES, Set.of("c", "posix"));
    private static final Map<String, Set<String>> SUPPORTED_VALUES = Map.ofEntries(
            Map.entry("encoding", Set.of("utf8", "utf-8", "unicode")),
            Map.entry("template", Set.of("template0", "template1")),
            Map.entry("strategy", Set.of("wal_log", "file_copy")),
            Map.entry("locale_provider", Set.of("libc", "builtin")),
            Map.entry("locale", BYTEWISE_LOCALES),
            Map.entry("lc_collate", BYTEWISE_LOCALES),
            Map.entry("lc_ctype", BYTEWISE_LOCALES),
            Map.entry("builtin_locale", UNICODE_LOCALES),
            Map.entry("tablespace", Set.of("pg_default")),
            Map.entry("connection limit", Set.of("-1")),
            Map.entry("allow_connections", Set.of("true")),
            Map.entry("is_template", Set.of("false")));

    private DatabaseOptions() {}

    static Command.CreateDatabase parseCreateDatabase(TokenStream tokens) {
        String name = tokens.parseName();
        String ownerName = AccessEdit.CURRENT_USER;
        Map<String, String> valuesByOption = new HashMap<>();
        tokens.accept("with");
        while (!tokens.isAtStatementEnd()) {
            String option = tokens.accept("connection", "limit") ? "connection limit" : tokens.parseLabel();
            tokens.accept("=");
            if (tokens.accept("default")) {
                continue;
            }
            String value = tokens.parseOptionValue();
            if (option.equals("owner")) {
                ownerName = value;
            } else {
                checkValue(option, value, SUPPORTED_VALUES.getOrDefault(option, Set.of()));
                valuesByOption.put(option, value);
            }
        }
        // The first of these options decides which characters are letters.
        for (String option : List.of("builtin_locale", "lc_ctype", "locale")) {
            String value = valuesByOption.get(option);
            if (value != null) {
                checkValue(option, value, UNICODE_LOCALES);
                break;
            }
        }
        return new Command.CreateDatabase(name, ownerName);
    }

    private static void checkValue(String option, String value, Set<String> supportedValues) {
        if (!supportedValues.contains(value.toLowerCase(Locale.ROOT))) {
            throw WharfException.createUnsupported(
                            "CREATE DATABASE with " + option.toUpperCase(Locale.ROOT) + " " + value)
                    .withHint("Every database starts empty, with the encoding UTF8 and the locale C.UTF-8.");
        }
    }
}
