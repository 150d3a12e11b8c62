package io.wharf.sql.binder;

import com.google.common.base.CharMatcher;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.ViewDefinition;
import io.wharf.data.format.LegacyDateTimeParser;
import io.wharf.data.format.LegacyIntervalParser;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the meaning of the literals that the first releases accepted in a view, default or check, and that are now errors, as in
 * PostgreSQL. A new definition cannot have them, so they need no version.
 */
final class LegacySpellings {
    private static final Set<String> REGEX_OPERATORS = Set.of("~", "~*", "!~", "!~*");

    /** These took an untyped first argument as {@code text[]}. */
    private static final Set<String> ARRAY_FUNCTIONS = Set.of(
            "cardinality",
            "array_length",
            "array_ndims",
            "array_lower",
            "array_upper",
            "array_dims",
            "array_to_string",
            "array_reverse",
            "array_sort",
            "array_to_json",
            "unnest",
            "generate_subscripts");

    /** These took it as {@code text}. */
    private static final Set<String> WINDOW_FUNCTIONS = Set.of("lag", "lead", "first_value", "last_value", "nth_value");

    private LegacySpellings() {}

    static ExpressionSyntax.Operator convertOperator(BindContext context, ExpressionSyntax.Operator operator) {
        return operator.left() != null && REGEX_OPERATORS.contains(operator.symbol())
                ? new ExpressionSyntax.Operator(
                        operator.symbol(),
                        operator.left(),
                        convertPattern(context, operator.right()),
                        operator.offset())
                : operator;
    }

    static ExpressionSyntax.FunctionCall convertCall(BindContext context, ExpressionSyntax.FunctionCall call) {
        if (call.arguments().isEmpty() || !isInDefinition(context)) {
            return call;
        }
        String name = call.name().getLastPart();
        List<ExpressionSyntax> arguments = new ArrayList<>(call.arguments());
        if (name.startsWith("regexp_") ? arguments.size() >= 2 : name.equals("substring") && arguments.size() == 2) {
            arguments.set(1, convertPattern(context, arguments.get(1)));
        } else if (context.isInStoredText()
                && arguments.getFirst() instanceof ExpressionSyntax.UntypedLiteral literal) {
            if (ARRAY_FUNCTIONS.contains(name)) {
                arguments.set(
                        0, new ExpressionSyntax.TypeCast(literal, SqlType.createArray(SqlType.TEXT), literal.offset()));
            } else if (WINDOW_FUNCTIONS.contains(name) && arguments.size() <= 2) {
                arguments.set(0, new ExpressionSyntax.TypeCast(literal, SqlType.TEXT, literal.offset()));
            } else if (name.equals("decode")
                    && literal.value() != null
                    && arguments.getLast() instanceof ExpressionSyntax.UntypedLiteral format
                    && "base64".equalsIgnoreCase(format.value())) {
                String text = literal.value();
                int paddingLength =
                        Math.floorMod(-CharMatcher.whitespace().negate().countIn(text), 4);
                arguments.set(
                        0, new ExpressionSyntax.UntypedLiteral(text + "=".repeat(paddingLength), literal.offset()));
            }
        }
        return arguments.equals(call.arguments())
                ? call
                : new ExpressionSyntax.FunctionCall(call.name(), arguments, call.modifiers());
    }

    /** Like {@link TextFormat#parseValue}, but stored text may also have the earlier spellings of dates, times and intervals. */
    static Object parseLiteral(BindContext context, String text, SqlType type) {
        try {
            return TextFormat.parseValue(text, type, context.getLiteralTimeZone());
        } catch (WharfException error) {
            if (!context.isInStoredText()) {
                throw error;
            }
            SqlType elementType = type.elementType();
            if (elementType != null) {
                List<@Nullable Object> elements = new ArrayList<>();
                for (Object element : (List<?>)
                        TextFormat.parseValue(text, SqlType.createArray(SqlType.TEXT), context.getLiteralTimeZone())) {
                    elements.add(element == null ? null : parseLiteral(context, (String) element, elementType));
                }
                return elements;
            }
            return switch (type.kind()) {
                case DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
                    LegacyDateTimeParser.parseValue(text, type.kind(), context.getLiteralTimeZone());
                case INTERVAL -> LegacyIntervalParser.parseInterval(text);
                default -> throw error;
            };
        }
    }

    /** Up to 9d61dbd5, {@code nullif(varchar, char)} was {@code text}. A column of {@code view} that was stored with that type keeps it. */
    static BoundQuery convertOutputs(BindContext context, ViewDefinition view, BoundQuery query) {
        List<Expression> outputs = new ArrayList<>(query.outputs());
        for (int index = 0; index < Math.min(outputs.size(), view.columns().size()); index++) {
            if (outputs.get(index).type().equals(SqlType.of(TypeKind.CHAR))
                    && view.columns().get(index).type().equals(SqlType.TEXT)) {
                outputs.set(
                        index, context.getCoercions().coerce(outputs.get(index), SqlType.TEXT, CastContext.IMPLICIT));
            }
        }
        return new BoundQuery(query.input(), query.names(), outputs);
    }

    private static boolean isInDefinition(BindContext context) {
        return context.isInStoredText() || context.getZonedLiterals().isRecording();
    }

    /** A pattern is otherwise validated only when it is evaluated, so this refuses the earlier syntax in a new definition. */
    private static ExpressionSyntax convertPattern(BindContext context, ExpressionSyntax syntax) {
        if (!isInDefinition(context)) {
            return syntax;
        }
        if (syntax instanceof ExpressionSyntax.TypeCast cast) {
            return new ExpressionSyntax.TypeCast(convertPattern(context, cast.operand()), cast.type(), cast.offset());
        }
        if (!(syntax instanceof ExpressionSyntax.UntypedLiteral literal) || literal.value() == null) {
            return syntax;
        }
        String pattern = literal.value();
        String converted = LegacyPatterns.convertPattern(pattern);
        if (!context.isInStoredText() && !converted.equals(pattern)) {
            throw context.createError(
                            SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression", literal.offset())
                    .withHint("Write the pattern as " + converted);
        }
        return new ExpressionSyntax.UntypedLiteral(converted, literal.offset());
    }
}
