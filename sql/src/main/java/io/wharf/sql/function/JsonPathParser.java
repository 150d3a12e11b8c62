package io.wharf.sql.function;

import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.format.JsonText;
import io.wharf.sql.function.JsonPath.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Parses the text of a {@link JsonPath}. */
final class JsonPathParser {
    /** It bounds the recursion of parsing and evaluation. */
    private static final int MAX_TOKEN_COUNT = 500;

    private static final Set<String> COMPARISON_OPERATORS = Set.of("==", "!=", "<>", "<", "<=", ">", ">=");
    private static final Set<String> METHOD_NAMES =
            Set.of("type", "size", "double", "number", "abs", "floor", "ceiling");

    private final List<String> tokens;
    private int index;
    private int filterDepth;
    private int subscriptDepth;

    private JsonPathParser(String text) {
        tokens = JsonPathTokens.splitTokens(text, MAX_TOKEN_COUNT + 1);
        if (tokens.size() > MAX_TOKEN_COUNT) {
            throw new WharfException(
                    SqlState.STATEMENT_TOO_COMPLEX, "jsonpath has more than " + MAX_TOKEN_COUNT + " tokens");
        }
    }

    static JsonPath parsePath(String text) {
        JsonPathParser parser = new JsonPathParser(text);
        JsonPath path =
                new JsonPath(!parser.acceptToken("lax") && parser.acceptToken("strict"), parser.parseLogical(false));
        parser.expectToken("");
        return path;
    }

    private Node parseLogical(boolean conjunction) {
        Supplier<Node> parseOperand = () -> conjunction ? parseComparison() : parseLogical(true);
        Node node = parseOperand.get();
        while (acceptToken(conjunction ? "&&" : "||")) {
            node = new JsonPath.Logical(conjunction, requireCondition(node), requireCondition(parseOperand.get()));
        }
        return node;
    }

    private Node parseComparison() {
        if (acceptToken("!")) {
            return new JsonPath.Negation(requireCondition(parsePrimary()));
        }
        Node left = parseArithmetic(true);
        if (COMPARISON_OPERATORS.contains(peekToken())) {
            return new JsonPath.Comparison(takeToken(), left, parseArithmetic(true));
        } else if (acceptToken("starts")) {
            expectToken("with");
            return new JsonPath.Comparison("starts with", left, parsePrimary());
        } else if (acceptToken("like_regex")) {
            String pattern = parseString();
            String flags = acceptToken("flag") ? parseString() : "";
            if (!flags.matches("[ism]*")) {
                throw WharfException.createUnsupported("a flag of like_regex other than i, s and m");
            }
            String newlineFlag =
                    flags.contains("s") ? (flags.contains("m") ? "w" : "s") : flags.contains("m") ? "n" : "p";
            return new JsonPath.Match(
                    left, RegularExpressions.compilePattern(pattern, newlineFlag + (flags.contains("i") ? "i" : "")));
        } else if (acceptToken("is")) {
            expectToken("unknown");
            return new JsonPath.IsUnknown(requireCondition(left));
        }
        return left;
    }

    private Node parseArithmetic(boolean additive) {
        Supplier<Node> parseOperand = () -> additive ? parseArithmetic(false) : parseAccessors();
        Node node = parseOperand.get();
        while (peekToken().length() == 1 && (additive ? "+-" : "*/%").contains(peekToken())) {
            node = new JsonPath.Arithmetic(takeToken(), node, parseOperand.get());
        }
        return node;
    }

    private Node parseAccessors() {
        if (peekToken().equals("-") || peekToken().equals("+")) {
            return new JsonPath.Sign(takeToken().equals("-"), parseAccessors());
        }
        Node node = parsePrimary();
        while (true) {
            if (acceptToken(".")) {
                node = parseMember(node);
            } else if (acceptToken("[")) {
                node = new JsonPath.Elements(node, acceptToken("*") ? List.of() : parseRanges());
                expectToken("]");
            } else if (acceptToken("?")) {
                filterDepth++;
                node = new JsonPath.Filter(node, requireCondition(parseParenthesized()));
                filterDepth--;
            } else {
                return node;
            }
        }
    }

    private Node parseMember(Node input) {
        if (acceptToken("*")) {
            return new JsonPath.Member(input, null);
        } else if (acceptToken("**")) {
            if (acceptToken("{")) {
                throw WharfException.createUnsupported("a level after .** in a jsonpath");
            }
            return new JsonPath.Descendants(input);
        } else if (!JsonPathTokens.isName(peekToken())) {
            return new JsonPath.Member(input, parseString());
        }
        String name = takeToken();
        if (!acceptToken("(")) {
            return new JsonPath.Member(input, name);
        } else if (!METHOD_NAMES.contains(name)) {
            throw WharfException.createUnsupported("the jsonpath method " + name);
        }
        expectToken(")");
        return new JsonPath.ItemMethod(input, name);
    }

    private List<JsonPath.IndexRange> parseRanges() {
        List<JsonPath.IndexRange> ranges = new ArrayList<>();
        subscriptDepth++;
        do {
            Node first = parseArithmetic(true);
            ranges.add(new JsonPath.IndexRange(first, acceptToken("to") ? parseArithmetic(true) : first));
        } while (acceptToken(","));
        subscriptDepth--;
        return ranges;
    }

    private Node parsePrimary() {
        String token = peekToken();
        if (acceptToken("$")) {
            return JsonPath.Reference.DOCUMENT;
        } else if (filterDepth > 0 && acceptToken("@")) {
            return JsonPath.Reference.CURRENT_ITEM;
        } else if (subscriptDepth > 0 && acceptToken("last")) {
            return JsonPath.Reference.LAST_INDEX;
        } else if (acceptToken("exists")) {
            return new JsonPath.Exists(parseParenthesized());
        } else if (token.startsWith("$")) {
            String name = takeToken().substring(1);
            return new JsonPath.Variable(JsonPathTokens.isString(name) ? JsonPathTokens.parseString(name) : name);
        } else if (JsonPathTokens.isString(token)) {
            return new JsonPath.Literal(TextNode.valueOf(parseString()));
        } else if (token.equals("true") || token.equals("false") || token.equals("null")) {
            return new JsonPath.Literal(JsonText.parseJson(takeToken()));
        } else if (JsonPathTokens.isNumber(token)) {
            return new JsonPath.Literal(new DecimalNode(JsonPathTokens.parseNumber(takeToken())));
        }
        return parseParenthesized();
    }

    private Node parseParenthesized() {
        expectToken("(");
        Node node = parseLogical(false);
        expectToken(")");
        return node;
    }

    private String parseString() {
        if (!JsonPathTokens.isString(peekToken())) {
            throw createSyntaxError();
        }
        return JsonPathTokens.parseString(takeToken());
    }

    private JsonPath.Condition requireCondition(Node node) {
        if (node instanceof JsonPath.Condition condition) {
            return condition;
        }
        throw createSyntaxError();
    }

    /** Returns the empty string at the end. */
    private String peekToken() {
        return index < tokens.size() ? tokens.get(index) : "";
    }

    private String takeToken() {
        return tokens.get(index++);
    }

    private boolean acceptToken(String token) {
        boolean matches = peekToken().equalsIgnoreCase(token);
        index += matches ? 1 : 0;
        return matches;
    }

    private void expectToken(String token) {
        if (!acceptToken(token)) {
            throw createSyntaxError();
        }
    }

    private WharfException createSyntaxError() {
        return new WharfException(
                SqlState.SYNTAX_ERROR, "syntax error at or near \"%s\" of jsonpath input".formatted(peekToken()));
    }
}
