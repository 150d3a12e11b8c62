package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What decides which of several possible matches PostgreSQL chooses. The whole match is the longest one, or the shortest
 * if the first quantifier is lazy. Within it, each alternation matches as much as possible, whereas RE2 takes the first
 * alternative that fits.
 *
 * @param ordered the pattern with each alternation of literals sorted by descending length
 * @param reversed as {@code ordered}, with the other alternations reversed. If its captures differ, the order matters
 * @param preference that of the first quantifier or alternation
 */
record RegexStructure(String ordered, String reversed, Preference preference, boolean hasCaptures) {
    enum Preference {
        NONE,
        LONGEST,
        SHORTEST
    }

    private static final int MAX_NESTING_DEPTH = 200;
    private static final Pattern ATOM =
            Pattern.compile("\\\\.|\\[\\^?]?(?:\\[:\\w+:]|\\\\.|[^]])*+]|.", Pattern.DOTALL);
    private static final Pattern QUANTIFIER = Pattern.compile("([*+?]|\\{\\d+(,\\d*)?})(\\?)?");
    private static final Pattern LITERAL = Pattern.compile("(?:\\\\\\W|[^\\\\(\\[.*+?{])*+");

    static RegexStructure analyzePattern(String pattern) {
        Analyzer analyzer = new Analyzer(pattern);
        RegexStructure structure = analyzer.parseAlternation(0);
        if (analyzer.offset < pattern.length()) {
            throw createUnbalancedError();
        }
        return structure;
    }

    private static WharfException createUnbalancedError() {
        return new WharfException(
                SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: parentheses () not balanced");
    }

    private RegexStructure appendPiece(RegexStructure piece) {
        return new RegexStructure(
                ordered + piece.ordered,
                reversed + piece.reversed,
                preference == Preference.NONE ? piece.preference : preference,
                hasCaptures || piece.hasCaptures);
    }

    private static RegexStructure createText(String text) {
        return new RegexStructure(text, text, Preference.NONE, false);
    }

    /** Returns the number of characters that a literal pattern matches. */
    private int countLiteralLength() {
        return ordered.replaceAll("\\\\.", "x").replaceAll("[$^]", "").length();
    }

    private static final class Analyzer {
        private final String pattern;
        private int offset;

        Analyzer(String pattern) {
            this.pattern = pattern;
        }

        private boolean acceptText(String text) {
            boolean found = pattern.startsWith(text, offset);
            offset += found ? text.length() : 0;
            return found;
        }

        private @Nullable Matcher acceptToken(Pattern token) {
            Matcher matcher = token.matcher(pattern).region(offset, pattern.length());
            if (!matcher.lookingAt()) {
                return null;
            }
            offset = matcher.end();
            return matcher;
        }

        RegexStructure parseAlternation(int depth) {
            if (depth > MAX_NESTING_DEPTH) {
                throw new WharfException(
                        SqlState.INVALID_REGULAR_EXPRESSION,
                        "invalid regular expression: more than " + MAX_NESTING_DEPTH + " nested groups");
            }
            List<RegexStructure> branches = new ArrayList<>();
            do {
                RegexStructure branch = createText("");
                while (offset < pattern.length() && pattern.charAt(offset) != '|' && pattern.charAt(offset) != ')') {
                    branch = branch.appendPiece(parsePiece(depth));
                }
                branches.add(branch);
            } while (acceptText("|"));
            if (branches.size() == 1) {
                return branches.getFirst();
            }
            boolean hasCaptures = branches.stream().anyMatch(RegexStructure::hasCaptures);
            boolean isLiteral = branches.stream()
                    .allMatch(branch -> LITERAL.matcher(branch.ordered).matches());
            if (isLiteral) {
                branches.sort(Comparator.comparingInt(RegexStructure::countLiteralLength)
                        .reversed());
            }
            // Reversing branches with captures would renumber them.
            return new RegexStructure(
                    branches.stream().map(RegexStructure::ordered).collect(Collectors.joining("|")),
                    (isLiteral || hasCaptures ? branches : branches.reversed())
                            .stream().map(RegexStructure::reversed).collect(Collectors.joining("|")),
                    Preference.LONGEST,
                    hasCaptures);
        }

        private RegexStructure parsePiece(int depth) {
            RegexStructure atom = acceptText("(")
                    ? parseGroup(depth)
                    : createText(Objects.requireNonNull(acceptToken(ATOM)).group());
            Matcher quantifier = acceptToken(QUANTIFIER);
            if (quantifier == null) {
                return atom;
            }
            boolean isFixedCount = quantifier.group().startsWith("{") && quantifier.group(2) == null;
            return new RegexStructure(
                    atom.ordered + quantifier.group(),
                    atom.reversed + quantifier.group(),
                    isFixedCount
                            ? atom.preference
                            : quantifier.group(3) == null ? Preference.LONGEST : Preference.SHORTEST,
                    atom.hasCaptures);
        }

        private RegexStructure parseGroup(int depth) {
            if (acceptText("?=") || acceptText("?!") || acceptText("?<=") || acceptText("?<!")) {
                throw WharfException.createUnsupported("lookahead or lookbehind in a regular expression");
            }
            boolean captures = !acceptText("?:");
            if (captures && acceptText("?")) {
                throw new WharfException(
                        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: quantifier operand invalid");
            }
            String opening = captures ? "(" : "(?:";
            RegexStructure content = parseAlternation(depth + 1);
            if (!acceptText(")")) {
                throw createUnbalancedError();
            }
            return new RegexStructure(opening, opening, Preference.NONE, captures)
                    .appendPiece(content)
                    .appendPiece(createText(")"));
        }
    }
}
