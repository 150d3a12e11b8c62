package io.wharf.connectors.load;

import io.wharf.common.UsageException;
import io.wharf.duckdb.DuckDbTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The type that DuckDB gives a Parquet column. */
sealed interface SourceType {
    record Scalar(String name) implements SourceType {}

    record ListType(SourceType elementType) implements SourceType {}

    record MapType(SourceType keyType, SourceType valueType) implements SourceType {}

    record StructType(List<StructField> fields) implements SourceType {}

    record StructField(String name, SourceType type) {}

    /** Parses the output of {@code DESCRIBE}. A scalar's name omits its modifiers. */
    static SourceType parseType(String text) {
        return new Parser(text).parseType();
    }

    /** Returns the DuckDB expression {@code sql} with each scalar as text, and each map as a list of entries. */
    default String formatTextCast(String sql) {
        return switch (this) {
            case Scalar _ -> sql + "::VARCHAR";
            case ListType list ->
                "list_transform(%s, lambda item: %s)"
                        .formatted(sql, list.elementType().formatTextCast("item"));
            case MapType map ->
                new ListType(new StructType(List.of(
                                new StructField("key", map.keyType()), new StructField("value", map.valueType()))))
                        .formatTextCast("map_entries(" + sql + ")");
            case StructType struct ->
                struct.fields().stream()
                        .map(field -> DuckDbTypes.quoteIdentifier(field.name()) + " := "
                                + field.type()
                                        .formatTextCast("struct_extract(%s, %s)"
                                                .formatted(sql, DuckDbTypes.quoteString(field.name()))))
                        .collect(Collectors.joining(
                                ", ", "CASE WHEN " + sql + " IS DISTINCT FROM NULL THEN struct_pack(", ") END"));
        };
    }

    final class Parser {
        private static final Pattern FIELD_NAME = Pattern.compile("(?:\"[^\"]*+\")++|\\S+");
        private static final Pattern SCALAR = Pattern.compile("([\\w \"]+)(?:\\((?:'[^']*+'|[^')]++)*+\\))?");

        private final String text;
        private int position;

        private Parser(String text) {
            this.text = text;
        }

        private SourceType parseType() {
            SourceType type;
            if (skipToken("STRUCT(")) {
                List<StructField> fields = new ArrayList<>();
                do {
                    String name = readToken(FIELD_NAME).group();
                    skipToken(" ");
                    fields.add(new StructField(
                            name.startsWith("\"")
                                    ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
                                    : name,
                            parseType()));
                } while (skipToken(", "));
                skipToken(")");
                type = new StructType(fields);
            } else if (skipToken("MAP(")) {
                SourceType keyType = parseType();
                skipToken(", ");
                type = new MapType(keyType, parseType());
                skipToken(")");
            } else {
                type = new Scalar(readToken(SCALAR).group(1));
            }
            while (skipToken("[]")) {
                type = new ListType(type);
            }
            return type;
        }

        private boolean skipToken(String token) {
            boolean isPresent = text.startsWith(token, position);
            position += isPresent ? token.length() : 0;
            return isPresent;
        }

        private Matcher readToken(Pattern pattern) {
            Matcher matcher = pattern.matcher(text).region(position, text.length());
            if (!matcher.lookingAt()) {
                throw new UsageException("the type " + text + " is not supported");
            }
            position = matcher.end();
            return matcher;
        }
    }
}
