package io.wharf.sql.parser;

import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ObjectReferences;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/** Edits the uses of user-defined functions and types in a stored text, so that it keeps its meaning once their current names replace their ids. */
public final class ObjectCalls {
    private ObjectCalls() {}

    /**
     * Returns {@code sql} with a cast of each argument of some calls.
     *
     * @param findParameters returns the parameters of the function with an id, or none if its calls need no casts
     */
    public static String addCasts(
            String sql,
            LongFunction<List<ColumnDefinition>> findParameters,
            Function<ColumnDefinition, String> formatType) {
        NavigableMap<Integer, String> textsByOffset = new TreeMap<>();
        TokenStream tokens = new TokenStream(sql);
        while (tokens.peek().kind() != TokenKind.END) {
            Token token = tokens.next();
            Long id = token.kind() == TokenKind.QUOTED_IDENTIFIER
                            && tokens.isAt(".")
                            && tokens.peek(2).matches("(")
                    ? ObjectReferences.findId(List.of(token.text(), ""))
                    : null;
            List<ColumnDefinition> parameters = id == null ? List.of() : findParameters.apply(id);
            if (parameters.isEmpty()) {
                continue;
            }
            int callIndex = tokens.getIndex();
            tokens.expect(".");
            tokens.next();
            tokens.expect("(");
            for (int position = 0; position < parameters.size() && !tokens.isAt(")"); position++) {
                ColumnDefinition parameter = parameters.get(position);
                if (tokens.peek(1).matches("=>") || tokens.peek(1).matches(":=")) {
                    String name = tokens.next().text();
                    tokens.next();
                    parameter = parameters.stream()
                            .filter(each -> each.name().equals(name))
                            .findFirst()
                            .orElse(parameter);
                }
                textsByOffset.put(tokens.getOffset(), "(");
                skipArgument(tokens);
                textsByOffset.put(tokens.getEndOffset(), ")::" + formatType.apply(parameter));
                tokens.accept(",");
            }
            tokens.rewindTo(callIndex);
        }
        StringBuilder result = new StringBuilder(sql);
        textsByOffset.descendingMap().forEach(result::insert);
        return result.toString();
    }

    private static void skipArgument(TokenStream tokens) {
        int depth = 0;
        while (tokens.peek().kind() != TokenKind.END && (depth > 0 || !(tokens.isAt(",") || tokens.isAt(")")))) {
            Token token = tokens.next();
            depth += token.matches("(") || token.matches("[") ? 1 : token.matches(")") || token.matches("]") ? -1 : 0;
        }
    }

    /**
     * Returns the query {@code sql} with an alias for each select item or FROM item that has its default name from a renamed object.
     *
     * @param isRenamed tests the id and the written name of a function or type
     * @param isEquivalent tests an edited text
     */
    public static String addAliases(String sql, BiPredicate<Long, String> isRenamed, Predicate<String> isEquivalent) {
        List<Token> tokens = new ArrayList<>();
        for (TokenStream stream = new TokenStream(sql); stream.peek().kind() != TokenKind.END; ) {
            tokens.add(stream.next());
        }
        NavigableMap<Integer, String> aliasesByOffset = new TreeMap<>();
        for (int index = 0; index + 2 < tokens.size(); index++) {
            Long id = ObjectReferences.findId(List.of(tokens.get(index).text(), ""));
            String name = tokens.get(index + 2).text();
            if (id != null && tokens.get(index).kind() == TokenKind.QUOTED_IDENTIFIER && isRenamed.test(id, name)) {
                String alias = " AS " + Keywords.quoteIdentifier(name);
                // The item ends where the grammar first accepts an alias.
                tokens.subList(index + 2, tokens.size()).stream()
                        .map(Token::endOffset)
                        .filter(offset -> isQuery(insertText(sql, offset, alias)))
                        .findFirst()
                        .filter(offset -> isEquivalent.test(insertText(sql, offset, alias)))
                        .ifPresent(offset -> aliasesByOffset.put(offset, alias));
            }
        }
        StringBuilder result = new StringBuilder(sql);
        aliasesByOffset.descendingMap().forEach(result::insert);
        return result.toString();
    }

    private static String insertText(String sql, int offset, String text) {
        return new StringBuilder(sql).insert(offset, text + " ").toString();
    }

    private static boolean isQuery(String sql) {
        try {
            var _ = Parser.parseQuery(sql);
            return true;
        } catch (WharfException _) {
            return false;
        }
    }
}
