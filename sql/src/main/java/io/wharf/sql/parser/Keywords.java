package io.wharf.sql.parser;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** PostgreSQL's keyword categories, and the quoting of identifiers that follows from them. */
public final class Keywords {
    private static final Set<String> RESERVED = splitWords("""
            all analyse analyze and any array as asc asymmetric both case cast check collate column constraint create
            current_catalog current_date current_role current_time current_timestamp current_user default deferrable
            desc distinct do else end except false fetch for foreign from grant group having in initially intersect
            into lateral leading limit localtime localtimestamp not null offset on only or order placing primary
            references returning select session_user some symmetric system_user table then to trailing true union
            unique user using variadic when where window with""");
    private static final Set<String> FUNCTION_NAME_ONLY = splitWords("""
            authorization binary collation concurrently cross current_schema freeze full ilike inner is isnull join
            left like natural notnull outer overlaps right similar tablesample verbose""");
    private static final Set<String> COLUMN_NAME_ONLY = splitWords("""
            between bigint bit boolean char character coalesce dec decimal exists extract float greatest grouping inout
            int integer interval json least merge_action national nchar none normalize nullif numeric out overlay
            position precision real row setof smallint substring time timestamp treat trim values varchar""");
    private static final Set<String> LABELS_THAT_NEED_AS = splitWords("""
            array as char character create day except fetch filter for from grant group having hour intersect into
            isnull limit minute month notnull offset on order over overlaps precision returning second to union varying
            where window with within without year""");

    private Keywords() {}

    static Set<String> splitWords(String words) {
        return Set.of(words.split("\\s+", -1));
    }

    /** Returns the keywords that cannot be used as names everywhere, sorted. */
    public static List<String> listRestrictedWords() {
        return Stream.of(RESERVED, FUNCTION_NAME_ONLY, COLUMN_NAME_ONLY)
                .flatMap(Set::stream)
                .sorted()
                .toList();
    }

    static boolean isReserved(String word) {
        return RESERVED.contains(word);
    }

    static boolean isColumnName(String word) {
        return !RESERVED.contains(word) && !FUNCTION_NAME_ONLY.contains(word);
    }

    static boolean isBareLabel(String word) {
        return !LABELS_THAT_NEED_AS.contains(word);
    }

    /** Returns {@code name} as SQL, in double quotes only where they are needed. */
    public static String quoteIdentifier(String name) {
        boolean plain = name.matches("[a-z_][a-z0-9_]*") && isColumnName(name) && !COLUMN_NAME_ONLY.contains(name);
        return plain ? name : '"' + name.replace("\"", "\"\"") + '"';
    }
}
