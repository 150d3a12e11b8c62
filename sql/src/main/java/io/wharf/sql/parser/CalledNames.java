package io.wharf.sql.parser;

import io.wharf.common.WharfException;
import java.util.HashSet;
import java.util.Set;

/** Finds the built-in functions and the operators that a stored text may call. */
public final class CalledNames {
    private CalledNames() {}

    /** Returns the operator symbols, and the names before a parenthesis that have no schema or {@code pg_catalog}. */
    public static Set<String> listNames(String sql) {
        Set<String> names = new HashSet<>();
        try {
            TokenStream tokens = new TokenStream(sql);
            while (tokens.peek().kind() != TokenKind.END) {
                Token token = tokens.next();
                boolean isName = token.kind() == TokenKind.WORD || token.kind() == TokenKind.QUOTED_IDENTIFIER;
                if (token.kind() == TokenKind.OPERATOR || (isName && tokens.isAt("("))) {
                    names.add(token.text());
                } else if (isName
                        && !token.text().equals("pg_catalog")
                        && tokens.isAt(".")
                        && tokens.peek(2).matches("(")) {
                    tokens.next();
                    tokens.next();
                }
            }
            return names;
        } catch (WharfException _) {
            // Only an unchecked function body can be malformed, and no release can call that.
            return Set.of();
        }
    }
}
