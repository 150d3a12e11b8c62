package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.sql.function.RegexNode.Preference;
import io.wharf.sql.function.RegexNode.Repetition;
import io.wharf.sql.function.RegexNode.Traits;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the structure of a regular expression. RE2 validates and interprets its atoms. */
final class RegexParser {
    private static final int MAX_NESTING_DEPTH = 200;
    private static final Pattern ATOM = Pattern.compile(
            "\\\\(?:x\\p{XDigit}+|0[0-7]{0,2}|.)|\\[\\^?]?(?:\\[:\\w+:]|\\\\.|[^]])*+]|.", Pattern.DOTALL);
    private static final Pattern QUANTIFIER =
            Pattern.compile("(?:(?<symbol>[*+?])|\\{(?<min>\\d{1,9})(?:,(?<max>\\d{0,9}))?})(?<lazy>\\?)?");
    private static final int MAX_REPETITION_COUNT = 255;
    private static final Pattern BOUND_START = Pattern.compile("\\{\\d");
    private static final Pattern BRACKET_ELEMENT = Pattern.compile(
            "(?<class>\\[:\\w+:]|\\\\[dDsSwW])|(?<collating>\\[[.=])|\\\\(?:x\\p{XDigit}+|0[0-7]{0,2}|.)|.",
            Pattern.DOTALL);
    private static final Set<String> ASSERTIONS = Set.of("^", "$", "\\A", "\\Z", "\\y", "\\Y");

    private final String pattern;
    private int offset;
    private int captureCount;

    private RegexParser(String pattern) {
        this.pattern = pattern;
    }

    static RegexNode parsePattern(String pattern) {
        RegexParser parser = new RegexParser(pattern);
        RegexNode root = parser.parseAlternation(0);
        if (parser.offset < pattern.length()) {
            throw createSyntaxError("parentheses () not balanced");
        }
        return root;
    }

    private static WharfException createSyntaxError(String reason) {
        return new WharfException(SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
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

    private RegexNode parseAlternation(int depth) {
        if (depth > MAX_NESTING_DEPTH) {
            throw createSyntaxError("more than " + MAX_NESTING_DEPTH + " nested groups");
        }
        List<RegexNode> branches = new ArrayList<>();
        do {
            branches.add(parseBranch(depth));
        } while (acceptText("|"));
        return branches.size() == 1
                ? branches.getFirst()
                : new RegexNode.Alternation(
                        branches, Traits.of(Preference.LONGEST).appendAll(branches));
    }

    /** Adjacent pieces with one preference and no captures form one part, which PostgreSQL maximizes as a whole. */
    private RegexNode parseBranch(int depth) {
        List<RegexNode> parts = new ArrayList<>();
        List<RegexNode> plainPieces = new ArrayList<>();
        Traits plainTraits = Traits.NONE;
        while (offset < pattern.length() && pattern.charAt(offset) != '|' && pattern.charAt(offset) != ')') {
            RegexNode piece = parsePiece(depth);
            plainTraits = plainTraits.append(piece.traits());
            if (plainTraits.isMixed() || plainTraits.hasCaptures()) {
                addPlainPart(parts, plainPieces);
                parts.add(piece);
                plainTraits = Traits.NONE;
            } else {
                plainPieces.add(piece);
            }
        }
        addPlainPart(parts, plainPieces);
        return createSequence(parts);
    }

    private static void addPlainPart(List<RegexNode> parts, List<RegexNode> plainPieces) {
        if (!plainPieces.isEmpty()) {
            parts.add(createSequence(plainPieces));
            plainPieces.clear();
        }
    }

    private static RegexNode createSequence(List<RegexNode> parts) {
        return parts.size() == 1
                ? parts.getFirst()
                : new RegexNode.Sequence(List.copyOf(parts), Traits.NONE.appendAll(parts));
    }

    private RegexNode parsePiece(int depth) {
        boolean isGroup = acceptText("(");
        RegexNode body = isGroup ? parseGroup(depth) : parseAtom();
        Matcher quantifier = acceptToken(QUANTIFIER);
        if (quantifier == null) {
            return body;
        }
        if (!isGroup && body instanceof RegexNode.Atom(String _, boolean isAssertion) && isAssertion) {
            throw createSyntaxError("quantifier operand invalid");
        }
        Preference preference = quantifier.group("lazy") == null ? Preference.LONGEST : Preference.SHORTEST;
        Traits traits = Traits.of(preference).append(body.traits());
        String symbol = quantifier.group("symbol");
        if (symbol != null) {
            return new Repetition(
                    body, symbol.equals("+") ? 1 : 0, symbol.equals("?") ? 1 : Repetition.UNBOUNDED, traits);
        }
        int minCount = Integer.parseInt(quantifier.group("min"));
        String maxText = quantifier.group("max");
        int maxCount =
                maxText == null ? minCount : maxText.isEmpty() ? Repetition.UNBOUNDED : Integer.parseInt(maxText);
        if (minCount > MAX_REPETITION_COUNT || (maxCount != Repetition.UNBOUNDED && maxCount > MAX_REPETITION_COUNT)) {
            throw createSyntaxError("a repetition count exceeds " + MAX_REPETITION_COUNT);
        }
        return maxCount == 0
                ? createSequence(List.of())
                : new Repetition(body, minCount, maxCount, maxText == null ? body.traits() : traits);
    }

    private RegexNode parseAtom() {
        if (acceptToken(BOUND_START) != null) {
            throw createSyntaxError("invalid repetition count");
        }
        String atom = Objects.requireNonNull(acceptToken(ATOM)).group();
        if (atom.startsWith("[") && atom.length() > 2) {
            checkBracketElements(atom.substring(atom.startsWith("[^") ? 2 : 1, atom.length() - 1));
        }
        return new RegexNode.Atom(atom, ASSERTIONS.contains(atom));
    }

    /** Rejects the contents of a bracket expression that RE2 would read as literal characters, unlike PostgreSQL. */
    private static void checkBracketElements(String contents) {
        List<MatchResult> elements = BRACKET_ELEMENT.matcher(contents).results().toList();
        if (elements.stream().anyMatch(element -> element.group("collating") != null)) {
            throw WharfException.createUnsupported("a collating element or equivalence class in a regular expression");
        }
        int index = 0;
        while (index < elements.size() - 1) {
            boolean isRange = index + 2 < elements.size()
                    && elements.get(index + 1).group().equals("-");
            if ((index > 0 && elements.get(index).group().equals("-"))
                    || (isRange
                            && (elements.get(index).group("class") != null
                                    || elements.get(index + 2).group("class") != null))) {
                throw createSyntaxError("invalid character range");
            }
            index += isRange ? 3 : 1;
        }
    }

    private RegexNode parseGroup(int depth) {
        if (acceptText("?=") || acceptText("?!") || acceptText("?<=") || acceptText("?<!")) {
            throw WharfException.createUnsupported("lookahead or lookbehind in a regular expression");
        }
        boolean captures = !acceptText("?:");
        if (captures && acceptText("?")) {
            throw createSyntaxError("quantifier operand invalid");
        }
        int number = captures ? ++captureCount : 0;
        RegexNode body = parseAlternation(depth + 1);
        if (!acceptText(")")) {
            throw createSyntaxError("parentheses () not balanced");
        }
        return captures
                ? new RegexNode.Capture(number, body, new Traits(Preference.NONE, false, true).append(body.traits()))
                : body;
    }
}
