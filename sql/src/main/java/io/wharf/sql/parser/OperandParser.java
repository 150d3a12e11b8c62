package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.ExpressionSyntax.FunctionCall;
import io.wharf.sql.ast.ExpressionSyntax.SubqueryKind;
import io.wharf.sql.ast.QualifiedName;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** Parses the operands of operators: literals, names, parentheses, CASE, casts and subscripts. */
final class OperandParser {
    private static final int MAX_LITERAL_SCALE = 16_383;

    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final QueryParser queries;
    private final TypeParser types;
    private final CallParser calls;

    OperandParser(TokenStream tokens, ExpressionParser expressions, QueryParser queries) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.queries = queries;
        this.types = new TypeParser(tokens);
        this.calls = new CallParser(tokens, expressions, queries);
    }

    ExpressionSyntax parseOperand() {
        boolean isParenthesized = tokens.isAt("(");
        ExpressionSyntax operand = parsePrimary();
        if (tokens.isAt("[")
                && !isParenthesized
                && !(operand instanceof ExpressionSyntax.ColumnReference
                        || operand instanceof ExpressionSyntax.ArrayLiteral
                        || operand instanceof ExpressionSyntax.ParameterReference)) {
            tokens.rejectLegacySyntax();
        }
        while (true) {
            int offset = tokens.getOffset();
            if (tokens.accept("::")) {
                operand = types.parseCastTarget(operand, offset);
            } else if (tokens.accept("[")) {
                operand = parseSubscript(operand, offset);
            } else if (tokens.accept(".")) {
                tokens.rejectFeature("expansion of a composite value", "*");
                operand = new ExpressionSyntax.FieldSelection(operand, tokens.parseLabel(), offset);
            } else {
                return operand;
            }
        }
    }

    private ExpressionSyntax parseSubscript(ExpressionSyntax array, int offset) {
        ExpressionSyntax lower =
                tokens.isAt(":") ? new ExpressionSyntax.IntegerLiteral(0, offset) : expressions.parseExpression();
        if (tokens.accept(":")) {
            ExpressionSyntax upper = tokens.isAt("]")
                    ? new ExpressionSyntax.IntegerLiteral(Integer.MAX_VALUE, offset)
                    : expressions.parseExpression();
            tokens.expect("]");
            return FunctionCall.of("array_slice", offset, List.of(array, lower, upper));
        }
        tokens.expect("]");
        return FunctionCall.of("array_subscript", offset, List.of(array, lower));
    }

    ExpressionSyntax parsePrimary() {
        int offset = tokens.getOffset();
        return switch (tokens.peek().kind()) {
            case STRING -> new ExpressionSyntax.UntypedLiteral(tokens.next().text(), offset);
            case NATIONAL_STRING ->
                new ExpressionSyntax.NationalLiteral(tokens.next().text(), offset);
            case INTEGER -> new ExpressionSyntax.IntegerLiteral(tokens.next().number(), offset);
            case DECIMAL -> new ExpressionSyntax.DecimalLiteral(parseDecimal(tokens.next()), offset);
            case PARAMETER ->
                new ExpressionSyntax.ParameterReference((int) tokens.next().number(), offset);
            case WORD -> parseKeywordOrName(offset);
            case QUOTED_IDENTIFIER -> parseNamedOperand(offset);
            case OPERATOR, PUNCTUATION, LISTED_ROWS, END -> parseParentheses(offset);
        };
    }

    private BigDecimal parseDecimal(Token token) {
        try {
            BigDecimal value = new BigDecimal(token.text());
            if (Math.abs((long) value.scale()) <= MAX_LITERAL_SCALE) {
                return value.scale() < 0 ? value.setScale(0) : value;
            }
        } catch (NumberFormatException _) {
            // The exponent does not fit an int, which is the same overflow as below.
        }
        throw tokens.createError(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format", token.offset());
    }

    private ExpressionSyntax parseParentheses(int offset) {
        if (queries.isAtParenthesizedQuery()) {
            return parseSubquery(SubqueryKind.SCALAR, offset);
        }
        List<ExpressionSyntax> fields = tokens.parseParenthesizedList(expressions::parseExpression);
        return fields.size() == 1 ? fields.getFirst() : new ExpressionSyntax.Row(fields, offset);
    }

    ExpressionSyntax parseSubquery(SubqueryKind kind, int offset) {
        return new ExpressionSyntax.Subquery(kind, tokens.parseParenthesized(queries::parseQuery), offset);
    }

    private ExpressionSyntax parseKeywordOrName(int offset) {
        if (tokens.accept("null")) {
            return new ExpressionSyntax.UntypedLiteral(null, offset);
        } else if (tokens.isAt("true") || tokens.isAt("false")) {
            return new ExpressionSyntax.BooleanLiteral(tokens.next().matches("true"), offset);
        } else if (tokens.accept("default")) {
            return new ExpressionSyntax.Default(offset);
        } else if (tokens.accept("case")) {
            return parseCase(offset);
        } else if (tokens.accept("array")) {
            return tokens.isAt("(") ? parseSubquery(SubqueryKind.ARRAY, offset) : parseArray(offset);
        } else if (tokens.isAt("exists", "(")) {
            tokens.next();
            return parseSubquery(SubqueryKind.EXISTS, offset);
        } else if (tokens.accept("row", "(")) {
            return new ExpressionSyntax.Row(parseListUntil(")"), offset);
        } else if (tokens.accept("cast")) {
            return tokens.parseParenthesized(() -> {
                ExpressionSyntax operand = expressions.parseExpression();
                tokens.expect("as");
                return types.parseCastTarget(operand, offset);
            });
        }
        ExpressionSyntax call = calls.parseKeywordCall();
        return call != null ? call : parseNamedOperand(offset);
    }

    private List<ExpressionSyntax> parseListUntil(String terminator) {
        List<ExpressionSyntax> elements =
                tokens.isAt(terminator) ? List.of() : tokens.parseList(expressions::parseExpression);
        tokens.expect(terminator);
        return elements;
    }

    private ExpressionSyntax parseArray(int offset) {
        tokens.expect("[");
        tokens.rejectFeature("a multidimensional array", "[");
        return new ExpressionSyntax.ArrayLiteral(parseListUntil("]"), offset);
    }

    private ExpressionSyntax parseCase(int offset) {
        ExpressionSyntax operand = tokens.isAt("when") ? null : expressions.parseExpression();
        List<ExpressionSyntax.WhenClause> whens = new ArrayList<>();
        do {
            tokens.expect("when");
            ExpressionSyntax test = expressions.parseExpression();
            tokens.expect("then");
            whens.add(new ExpressionSyntax.WhenClause(test, expressions.parseExpression()));
        } while (tokens.isAt("when"));
        ExpressionSyntax otherwise = expressions.parseOptionalClause("else");
        tokens.expect("end");
        return new ExpressionSyntax.Conditional(operand, whens, otherwise, offset);
    }

    private ExpressionSyntax parseNamedOperand(int offset) {
        if (types.isAtTypedLiteral()) {
            return types.parseTypedLiteral();
        }
        Token first = tokens.peek();
        if (!first.isIdentifier()
                && (Keywords.isReserved(first.text()) || !tokens.peek(1).matches("("))) {
            throw tokens.createSyntaxError();
        }
        QualifiedName name = tokens.parseNameSuffix(tokens.next().text(), offset);
        if (tokens.accept(".", "*")) {
            return new ExpressionSyntax.Star(name.parts(), offset);
        }
        return tokens.isAt("(") ? calls.parseCall(name) : new ExpressionSyntax.ColumnReference(name);
    }
}
