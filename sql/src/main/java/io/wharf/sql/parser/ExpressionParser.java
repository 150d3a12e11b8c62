package io.wharf.sql.parser;

import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.ExpressionSyntax.FunctionCall;
import io.wharf.sql.ast.ExpressionSyntax.Logical;
import io.wharf.sql.ast.ExpressionSyntax.Negation;
import io.wharf.sql.ast.ExpressionSyntax.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses operators by precedence climbing, with PostgreSQL's precedence. */
final class ExpressionParser {
    /** From the loosest binding to the tightest. */
    private enum Precedence {
        NONE,
        OR,
        AND,
        NOT,
        IS,
        COMPARISON,
        PREDICATE,
        OTHER,
        ADDITION,
        MULTIPLICATION,
        EXPONENT,
        TIME_ZONE,
        COLLATE,
        SIGN,
        CAST;

        boolean isTighterThan(Precedence other) {
            return compareTo(other) > 0;
        }
    }

    private static final Set<String> PREDICATE_KEYWORDS = Set.of("between", "in", "like", "ilike", "similar");
    private static final Set<String> QUANTIFIERS = Set.of("any", "some", "all");

    private final TokenStream tokens;
    private final QueryParser queries;
    private final OperandParser operands;

    /** Whether the keyword operators that could also begin a column constraint end the expression. */
    private final boolean isColumnDefault;

    ExpressionParser(TokenStream tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
        this.operands = new OperandParser(tokens, this, queries);
        this.isColumnDefault = false;
    }

    /** Creates the parser of a column's default, whose parenthesized parts {@code general} parses. */
    private ExpressionParser(ExpressionParser general) {
        this.tokens = general.tokens;
        this.queries = general.queries;
        this.operands = general.operands;
        this.isColumnDefault = true;
    }

    ExpressionSyntax parseExpression() {
        // Most expressions of a large VALUES list are a single literal or parameter.
        Token following = tokens.peek(1);
        if (following.kind() == TokenKind.PUNCTUATION && (following.matches(",") || following.matches(")"))) {
            return operands.parsePrimary();
        }
        return parseTighterThan(Precedence.NONE);
    }

    /** Parses an expression that ends before any keyword operator, such as AND, IN or NOT. */
    ExpressionSyntax parseArithmetic() {
        return parseTighterThan(Precedence.PREDICATE);
    }

    /** Parses the expression of a DEFAULT clause, which may be followed by COLLATE or NOT NULL. */
    ExpressionSyntax parseDefault() {
        return new ExpressionParser(this).parseTighterThan(Precedence.NONE);
    }

    /** Parses {@code keyword expression} if it follows. */
    @Nullable
    ExpressionSyntax parseOptionalClause(String keyword) {
        return tokens.accept(keyword) ? parseExpression() : null;
    }

    private ExpressionSyntax parseTighterThan(Precedence bound) {
        return tokens.parseNested(() -> {
            ExpressionSyntax left = parsePrefix();
            for (Precedence next = peekPrecedence(); next.isTighterThan(bound); next = peekPrecedence()) {
                left = parseInfix(left, next);
            }
            return left;
        });
    }

    private Precedence peekPrecedence() {
        Token token = tokens.peek();
        if (token.kind() == TokenKind.OPERATOR) {
            return switch (token.text()) {
                case "=", "<>", "<", "<=", ">", ">=" -> Precedence.COMPARISON;
                case "+", "-" -> Precedence.ADDITION;
                case "*", "/", "%" -> Precedence.MULTIPLICATION;
                case "^" -> Precedence.EXPONENT;
                default -> Precedence.OTHER;
            };
        }
        if (token.kind() != TokenKind.WORD) {
            // An operand takes its own casts, so this one follows a construct such as IN (...) or IS NULL.
            return token.matches("::") ? Precedence.CAST : Precedence.NONE;
        }
        if (isColumnDefault
                && !token.matches("operator")
                && !token.matches("at")
                && !token.matches("in")
                && !tokens.isAt("not", "in")
                && !isAtDistinctTest()) {
            return Precedence.NONE;
        }
        return switch (token.text()) {
            case "or" -> Precedence.OR;
            case "and" -> Precedence.AND;
            case "is", "isnull", "notnull" -> Precedence.IS;
            case "between", "in", "like", "ilike", "overlaps" -> Precedence.PREDICATE;
            case "similar" -> tokens.peek(1).matches("to") ? Precedence.PREDICATE : Precedence.NONE;
            case "not" -> tokens.peek(1).matchesAny(PREDICATE_KEYWORDS) ? Precedence.PREDICATE : Precedence.NONE;
            case "operator" -> tokens.peek(1).matches("(") ? Precedence.OTHER : Precedence.NONE;
            case "at" ->
                tokens.peek(1).matches("time") || tokens.peek(1).matches("local")
                        ? Precedence.TIME_ZONE
                        : Precedence.NONE;
            case "collate" -> Precedence.COLLATE;
            default -> Precedence.NONE;
        };
    }

    private boolean isAtDistinctTest() {
        return tokens.isAt("is", "distinct")
                || (tokens.isAt("is", "not") && tokens.peek(2).matches("distinct"));
    }

    /** Rejects a following operator of {@code precedence}, whose operators are not associative. */
    private void rejectChaining(Precedence precedence) {
        if (peekPrecedence() == precedence) {
            tokens.rejectLegacySyntax();
        }
    }

    private ExpressionSyntax parsePrefix() {
        int offset = tokens.getOffset();
        if (tokens.accept("not")) {
            return new Negation(parseTighterThan(Precedence.AND), false, offset);
        }
        if (tokens.isAt("-") || tokens.isAt("+")) {
            String sign = tokens.next().text();
            ExpressionSyntax operand = parseTighterThan(Precedence.SIGN);
            return sign.equals("-") ? negateNumber(operand, offset) : new Operator(sign, null, operand, offset);
        }
        if (peekPrecedence() == Precedence.OTHER) {
            return new Operator(parseOperatorSymbol(), null, parseTighterThan(Precedence.OTHER), offset);
        }
        return operands.parseOperand();
    }

    private static ExpressionSyntax negateNumber(ExpressionSyntax operand, int offset) {
        return switch (operand) {
            case ExpressionSyntax.IntegerLiteral literal
            when literal.value() != Long.MIN_VALUE -> new ExpressionSyntax.IntegerLiteral(-literal.value(), offset);
            case ExpressionSyntax.DecimalLiteral literal
            when literal.value().scale() == 0
                    && literal.value().negate().compareTo(BigDecimal.valueOf(Long.MIN_VALUE)) == 0 ->
                new ExpressionSyntax.IntegerLiteral(Long.MIN_VALUE, offset);
            case ExpressionSyntax.DecimalLiteral literal ->
                new ExpressionSyntax.DecimalLiteral(literal.value().negate(), offset);
            default -> new Operator("-", null, operand, offset);
        };
    }

    private String parseOperatorSymbol() {
        if (!tokens.accept("operator", "(")) {
            return tokens.next().text();
        }
        tokens.accept("pg_catalog", ".");
        String symbol = tokens.expectKind(TokenKind.OPERATOR).text();
        tokens.expect(")");
        return symbol;
    }

    private ExpressionSyntax parseInfix(ExpressionSyntax left, Precedence precedence) {
        int offset = tokens.getOffset();
        return switch (precedence) {
            case OR, AND -> parseLogical(left, precedence, offset);
            case CAST -> {
                tokens.expect("::");
                yield new TypeParser(tokens).parseCastTarget(left, offset);
            }
            case IS -> parseTest(left, offset);
            case PREDICATE -> parsePredicate(left, offset);
            case TIME_ZONE -> {
                if (tokens.accept("at", "local")) {
                    throw tokens.createUnsupported("AT LOCAL");
                }
                tokens.expect("at", "time", "zone");
                yield FunctionCall.of("timezone", offset, List.of(parseTighterThan(precedence), left));
            }
            case COLLATE -> {
                tokens.expect("collate");
                yield new ExpressionSyntax.Collate(
                        left,
                        tokens.parseNameSuffix(tokens.parseLabel(), offset).getLastPart(),
                        offset);
            }
            default -> parseRightOperand(parseOperatorSymbol(), left, precedence, offset);
        };
    }

    private ExpressionSyntax parseRightOperand(
            String symbol, ExpressionSyntax left, Precedence precedence, int offset) {
        if (tokens.peek().matchesAny(QUANTIFIERS)) {
            boolean all = tokens.next().matches("all");
            ExpressionSyntax right = queries.isAtParenthesizedQuery()
                    ? operands.parseSubquery(ExpressionSyntax.SubqueryKind.SCALAR, offset)
                    : tokens.parseParenthesized(this::parseExpression);
            return new ExpressionSyntax.Quantified(symbol, all, left, right, offset);
        }
        ExpressionSyntax right = parseTighterThan(precedence);
        if (precedence == Precedence.PREDICATE && tokens.accept("escape")) {
            right = FunctionCall.of("like_escape", offset, List.of(right, parseArithmetic()));
        }
        if (precedence == Precedence.COMPARISON && peekPrecedence() == precedence) {
            throw tokens.createSyntaxError();
        }
        if (precedence == Precedence.PREDICATE) {
            rejectChaining(precedence);
        }
        return new Operator(symbol, left, right, offset);
    }

    private ExpressionSyntax parseLogical(ExpressionSyntax first, Precedence precedence, int offset) {
        boolean conjunction = precedence == Precedence.AND;
        List<ExpressionSyntax> terms = new ArrayList<>(List.of(first));
        while (tokens.accept(conjunction ? "and" : "or")) {
            terms.add(parseTighterThan(precedence));
        }
        return new Logical(conjunction, terms, offset);
    }

    private ExpressionSyntax parseTest(ExpressionSyntax operand, int offset) {
        if (!tokens.accept("is")) {
            return new ExpressionSyntax.NullTest(operand, tokens.next().matches("notnull"), offset);
        }
        boolean negated = tokens.accept("not");
        if (tokens.accept("null")) {
            return new ExpressionSyntax.NullTest(operand, negated, offset);
        }
        if (tokens.isAt("true") || tokens.isAt("false")) {
            return new ExpressionSyntax.BooleanTest(operand, tokens.next().matches("true"), negated, offset);
        }
        if (tokens.accept("unknown")) {
            return new ExpressionSyntax.BooleanTest(operand, null, negated, offset);
        }
        tokens.rejectFeature(
                "IS " + tokens.peek().text().toUpperCase(Locale.ROOT),
                "json",
                "document",
                "normalized",
                "nfc",
                "nfd",
                "nfkc",
                "nfkd");
        tokens.expect("distinct", "from");
        ExpressionSyntax right = parseTighterThan(Precedence.IS);
        rejectChaining(Precedence.IS);
        return new Operator(
                negated ? ExpressionSyntax.IS_NOT_DISTINCT_FROM : ExpressionSyntax.IS_DISTINCT_FROM,
                operand,
                right,
                offset);
    }

    private ExpressionSyntax parsePredicate(ExpressionSyntax operand, int offset) {
        tokens.rejectFeature("OVERLAPS", "overlaps");
        boolean negated = tokens.accept("not");
        String negation = negated ? "!" : "";
        return switch (tokens.next().text()) {
            case "like" -> parseRightOperand(negation + "~~", operand, Precedence.PREDICATE, offset);
            case "ilike" -> parseRightOperand(negation + "~~*", operand, Precedence.PREDICATE, offset);
            case "similar" -> {
                tokens.expect("to");
                ExpressionSyntax pattern = parseArithmetic();
                List<ExpressionSyntax> arguments =
                        tokens.accept("escape") ? List.of(pattern, parseArithmetic()) : List.of(pattern);
                rejectChaining(Precedence.PREDICATE);
                yield new Operator(
                        negation + "~", operand, FunctionCall.of("similar_to_escape", offset, arguments), offset);
            }
            case "in" -> negated ? new Negation(parseIn(operand, offset), true, offset) : parseIn(operand, offset);
            default -> parseBetween(operand, negated, offset);
        };
    }

    private ExpressionSyntax parseIn(ExpressionSyntax operand, int offset) {
        return queries.isAtParenthesizedQuery()
                ? new ExpressionSyntax.Quantified(
                        "=",
                        false,
                        operand,
                        operands.parseSubquery(ExpressionSyntax.SubqueryKind.SCALAR, offset),
                        offset)
                : new ExpressionSyntax.In(operand, tokens.parseParenthesizedList(this::parseExpression), offset);
    }

    private ExpressionSyntax parseBetween(ExpressionSyntax operand, boolean negated, int offset) {
        boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
        ExpressionSyntax first = parseTighterThan(Precedence.IS);
        tokens.expect("and");
        ExpressionSyntax second = parseArithmetic();
        rejectChaining(Precedence.PREDICATE);
        ExpressionSyntax test = createRangeTest(operand, first, second, negated, offset);
        return symmetric
                ? new Logical(negated, List.of(test, createRangeTest(operand, second, first, negated, offset)), offset)
                : test;
    }

    private static ExpressionSyntax createRangeTest(
            ExpressionSyntax operand, ExpressionSyntax minimum, ExpressionSyntax maximum, boolean negated, int offset) {
        return new Logical(
                !negated,
                List.of(
                        new Operator(negated ? "<" : ">=", operand, minimum, offset),
                        new Operator(negated ? ">" : "<=", operand, maximum, offset)),
                offset);
    }
}
