package io.wharf.sql.parser;

import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.ExpressionSyntax.FunctionCall;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.QuerySyntax.SortItem;
import io.wharf.sql.ast.WindowSyntax;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses function calls, including those with keywords between or instead of their arguments. */
final class CallParser {
    private static final Set<String> CALLS_WITHOUT_PARENTHESES = Keywords.splitWords(
            "current_date current_timestamp localtime localtimestamp current_user current_role session_user user current_catalog current_schema");
    private static final Set<String> UNSUPPORTED_CALLS = Keywords.splitWords("""
            xmlelement xmlattributes xmlconcat xmlexists xmlforest xmlparse xmlpi xmlroot xmlserialize xmltable
            json_object json_array json_objectagg json_arrayagg json_query json_value json_exists json_table json_scalar
            json_serialize treat normalize""");

    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final QueryParser queries;

    CallParser(TokenStream tokens, ExpressionParser expressions, QueryParser queries) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.queries = queries;
    }

    /** Parses a call that has its own syntax, or returns null if none follows. */
    @Nullable
    ExpressionSyntax parseKeywordCall() {
        Token keyword = tokens.peek();
        int offset = keyword.offset();
        tokens.rejectFeature(keyword.text(), "current_time", "system_user");
        if (keyword.matchesAny(CALLS_WITHOUT_PARENTHESES)) {
            tokens.next();
            if (tokens.isAt("(", ")") && !keyword.matches("current_schema") && !keyword.matches("current_catalog")) {
                tokens.rejectLegacySyntax();
            }
            boolean hasArguments = !tokens.accept("(", ")") && tokens.isAt("(");
            return FunctionCall.of(
                    keyword.text(),
                    offset,
                    hasArguments ? tokens.parseParenthesizedList(expressions::parseExpression) : List.of());
        }
        if (keyword.matchesAny(UNSUPPORTED_CALLS) && tokens.peek(1).matches("(")) {
            throw tokens.createUnsupported("function " + keyword.text());
        }
        if (tokens.isAt("collation", "for")) {
            throw tokens.createUnsupported("COLLATION FOR");
        }
        ExpressionSyntax call;
        if (tokens.accept("extract", "(")) {
            ExpressionSyntax field = new ExpressionSyntax.UntypedLiteral(tokens.parseOptionValue(), offset);
            tokens.expect("from");
            call = FunctionCall.of("extract", offset, List.of(field, expressions.parseExpression()));
        } else if (tokens.accept("position", "(")) {
            ExpressionSyntax substring = expressions.parseArithmetic();
            tokens.expect("in");
            call = FunctionCall.of("position", offset, List.of(expressions.parseArithmetic(), substring));
        } else if (tokens.accept("substring", "(")) {
            call = FunctionCall.of("substring", offset, parseSubstringArguments(offset));
        } else if (tokens.accept("overlay", "(")) {
            call = FunctionCall.of("overlay", offset, parseKeywordArguments("placing", "from", "for"));
        } else if (tokens.accept("trim", "(")) {
            call = parseTrim(offset);
        } else {
            return null;
        }
        tokens.expect(")");
        return call;
    }

    /** Returns whether a call follows whose name is a reserved word. */
    boolean isAtReservedCall() {
        return tokens.peek().matchesAny(CALLS_WITHOUT_PARENTHESES)
                || tokens.isAt("cast", "(")
                || tokens.isAt("collation", "for");
    }

    private List<ExpressionSyntax> parseKeywordArguments(String... separators) {
        List<ExpressionSyntax> arguments = tokens.parseList(expressions::parseExpression);
        for (String separator : separators) {
            if (!tokens.accept(separator)) {
                break;
            }
            arguments.add(expressions.parseExpression());
        }
        return arguments;
    }

    private List<ExpressionSyntax> parseSubstringArguments(int offset) {
        List<ExpressionSyntax> arguments = parseKeywordArguments("from", "for");
        if (arguments.size() == 1 && tokens.accept("similar")) {
            arguments.add(expressions.parseExpression());
            tokens.expect("escape");
            arguments.add(expressions.parseExpression());
        } else if (arguments.size() == 1 && tokens.accept("for")) {
            ExpressionSyntax length = expressions.parseExpression();
            arguments.add(
                    tokens.accept("from")
                            ? expressions.parseExpression()
                            : new ExpressionSyntax.IntegerLiteral(1, offset));
            arguments.add(length);
        }
        return arguments;
    }

    private ExpressionSyntax parseTrim(int offset) {
        String name = tokens.accept("leading") ? "ltrim" : tokens.accept("trailing") ? "rtrim" : "btrim";
        tokens.accept("both");
        tokens.accept("from");
        List<ExpressionSyntax> arguments = tokens.parseList(expressions::parseExpression);
        if (tokens.accept("from")) {
            arguments.addFirst(expressions.parseExpression());
        }
        return FunctionCall.of(name, offset, arguments);
    }

    /** Parses the argument list and the aggregate and window clauses that follow {@code name}. */
    FunctionCall parseCall(QualifiedName name) {
        tokens.expect("(");
        boolean star = tokens.accept("*");
        boolean distinct = !star && !tokens.accept("all") && tokens.accept("distinct");
        List<ExpressionSyntax> arguments =
                star || (!distinct && tokens.isAt(")")) ? List.of() : tokens.parseList(this::parseArgument);
        if (name.toString().equals("json")) {
            tokens.rejectFeature("an option of JSON()", "format", "with", "without");
        }
        List<SortItem> orderBy = queries.parseOrderBy();
        tokens.expect(")");
        boolean withinGroup = orderBy.isEmpty() && tokens.accept("within", "group");
        if (withinGroup) {
            orderBy = tokens.parseParenthesized(queries::parseOrderBy);
        }
        ExpressionSyntax filter = null;
        if (tokens.accept("filter", "(")) {
            tokens.expect("where");
            filter = expressions.parseExpression();
            tokens.expect(")");
        }
        WindowSyntax window =
                tokens.accept("over") ? new WindowParser(tokens, expressions, queries).parseWindow() : null;
        ExpressionSyntax.CallModifiers modifiers =
                new ExpressionSyntax.CallModifiers(star, distinct, orderBy, withinGroup, filter, window);
        return new FunctionCall(
                name, arguments, modifiers.equals(ExpressionSyntax.CallModifiers.NONE) ? null : modifiers);
    }

    private ExpressionSyntax parseArgument() {
        tokens.rejectFeature("VARIADIC", "variadic");
        if (tokens.peek(1).matches("=>") || tokens.peek(1).matches(":=")) {
            Identifier name = tokens.parseIdentifier();
            tokens.next();
            return new ExpressionSyntax.NamedArgument(name.name(), expressions.parseExpression(), name.offset());
        }
        return expressions.parseExpression();
    }
}
