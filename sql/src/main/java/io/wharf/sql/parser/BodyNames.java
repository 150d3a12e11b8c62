package io.wharf.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What the tokens of a function's body show about its names, without binding it.
 *
 * @param calledNames the parts of each name that precedes a parenthesis
 * @param mayNameObjects whether the body may name a relation, a type or a sequence
 */
public record BodyNames(List<List<String>> calledNames, boolean mayNameObjects) {
    private static final Set<String> NAME_PREFIXES = Set.of("from", "table", "cast", "::");

    public static BodyNames scanBody(String sql) {
        List<List<String>> calledNames = new ArrayList<>();
        boolean mayNameObjects = false;
        for (TokenStream tokens = new TokenStream(sql); tokens.peek().kind() != TokenKind.END; ) {
            Token token = tokens.next();
            List<String> parts = new ArrayList<>(List.of(token.text()));
            while (token.isLabel() && tokens.isAt(".") && tokens.peek(1).isLabel()) {
                tokens.expect(".");
                parts.add(tokens.next().text());
            }
            if (token.isLabel() && tokens.peek().startsParentheses()) {
                calledNames.add(List.copyOf(parts));
            }
            mayNameObjects |= token.matchesAny(NAME_PREFIXES)
                    || (token.isIdentifier() && tokens.peek().kind() == TokenKind.STRING)
                    || SequenceReferences.FUNCTION_NAMES.contains(parts.getLast());
        }
        return new BodyNames(List.copyOf(calledNames), mayNameObjects);
    }
}
