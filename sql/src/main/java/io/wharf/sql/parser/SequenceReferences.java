package io.wharf.sql.parser;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A stored default calls {@code nextval('#<relation id>')}, so that it keeps its sequence after a rename and under any search path. */
public final class SequenceReferences {
    private static final String ID_PREFIX = "#";
    static final Set<String> FUNCTION_NAMES = Set.of("nextval", "currval", "setval");
    /** It precedes and follows each schema of {@link #formatPathPrefix}. */
    private static final String PATH_SEPARATOR = "\u0001";

    private SequenceReferences() {}

    public static String formatReference(long sequenceId) {
        return "'" + ID_PREFIX + sequenceId + "'";
    }

    /** Returns null if {@code reference} is a name or an OID. */
    public static @Nullable Long findId(String reference) {
        return reference.startsWith(ID_PREFIX) ? Longs.tryParse(reference.substring(ID_PREFIX.length())) : null;
    }

    /** Returns the ids of the sequences that the default of {@code column} uses. */
    public static List<Long> listIds(ColumnDefinition column) {
        return column.defaultSql() == null ? List.of() : listIds(column.defaultSql());
    }

    /** Returns the id of the sequence whose {@code nextval} is the whole default of {@code column}, apart from a cast. */
    public static Optional<Long> findPlainDefaultId(ColumnDefinition column) {
        return listIds(column).stream()
                .filter(id -> Pattern.matches(
                        "(?i)[(\\s]*(pg_catalog\\.)?nextval\\s*\\(\\s*" + formatReference(id)
                                + "[)\\s]*(::\\s*\\w+[)\\s]*)?",
                        Objects.requireNonNull(column.defaultSql())))
                .findFirst();
    }

    /** Returns the ids of the sequences that the body and the defaults of {@code function} depend on. */
    public static List<Long> listIds(FunctionDefinition function) {
        List<Long> ids = new ArrayList<>(listIds(function.getDependentSql()));
        function.parameters().forEach(parameter -> ids.addAll(listIds(parameter)));
        return ids;
    }

    /** Returns the text that, before the name of a sequence, makes {@code searchPath} apply instead of the session's. */
    public static String formatPathPrefix(List<String> searchPath) {
        return PATH_SEPARATOR
                + searchPath.stream().map(name -> name + PATH_SEPARATOR).collect(Collectors.joining());
    }

    /** Returns the schemas of a {@link #formatPathPrefix prefix} of {@code reference} followed by the rest, or null if it has no prefix. */
    public static @Nullable List<String> splitPath(String reference) {
        return reference.startsWith(PATH_SEPARATOR)
                ? Splitter.on(PATH_SEPARATOR).splitToList(reference.substring(1))
                : null;
    }

    private static List<Long> listIds(String sql) {
        List<Long> ids = new ArrayList<>(0);
        if (sql.contains("'" + ID_PREFIX)) {
            var _ = replaceArguments(sql, reference -> {
                Optional.ofNullable(findId(reference)).ifPresent(ids::add);
                return null;
            });
        }
        return ids;
    }

    /** Replaces each literal argument of a sequence function, with its cast to regclass, unless {@code findSql} returns null for its value. */
    public static String replaceArguments(String sql, Function<String, @Nullable String> findSql) {
        TokenStream tokens = new TokenStream(sql);
        StringBuilder result = new StringBuilder();
        int copiedOffset = 0;
        while (tokens.peek().kind() != TokenKind.END) {
            Token name = tokens.next();
            if (name.isLabel()
                    && FUNCTION_NAMES.contains(name.text())
                    && tokens.accept("(")
                    && tokens.peek().kind() == TokenKind.STRING) {
                Token literal = tokens.next();
                var _ = tokens.accept("::", "regclass") || tokens.accept("::", "pg_catalog", ".", "regclass");
                String replacement = tokens.isAt(")") || tokens.isAt(",") ? findSql.apply(literal.text()) : null;
                if (replacement != null) {
                    result.append(sql, copiedOffset, literal.offset()).append(replacement);
                    copiedOffset = tokens.getEndOffset();
                }
            }
        }
        return result.append(sql, copiedOffset, sql.length()).toString();
    }
}
