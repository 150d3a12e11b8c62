package io.wharf.sql.binder;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.function.TypeResolution;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.system.CatalogVectors;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives literals and parameters their types, and inserts casts. A cast of a constant is evaluated at once. */
final class Coercions {
    static final ImmutableSet<TypeKind> NUMBER_KINDS = Sets.immutableEnumSet(
            TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.REAL, TypeKind.DOUBLE, TypeKind.NUMERIC);

    private final BindContext context;

    Coercions(BindContext context) {
        this.context = context;
    }

    static boolean isUnknown(Expression expression) {
        return expression.type().kind() == TypeKind.UNKNOWN;
    }

    static SqlType removeModifiers(SqlType type) {
        return type.removeModifiers();
    }

    /** Returns the narrowest numeric type that holds {@code value} with its scale. */
    static SqlType findLiteralType(BigDecimal value) {
        int precision = Math.max(value.precision(), value.scale());
        return precision > SqlType.MAX_NUMERIC_PRECISION || value.scale() < 0
                ? SqlType.NUMERIC
                : SqlType.createNumeric(precision, value.scale());
    }

    static List<SqlType> getTypes(List<Expression> expressions) {
        return expressions.stream().map(Expression::type).toList();
    }

    static Expression createNull(SqlType type) {
        return new Expression.Constant(type, null);
    }

    /** Returns {@code expression} with exactly the type {@code target}, or null if {@code castContext} has no such cast. */
    @Nullable
    Expression findCoercion(Expression expression, SqlType target, CastContext castContext) {
        SqlType source = expression.type();
        if (source.equals(target)) {
            return expression;
        }
        if (source.kind() == TypeKind.UNKNOWN) {
            return context.getCollations().recordCopy(coerceUnknown(expression, target, castContext), expression);
        }
        boolean allowed = source.isSameType(target)
                || Casts.findCastContext(source, target)
                        .filter(required -> required.compareTo(castContext) <= 0)
                        .isPresent();
        if (!allowed) {
            return null;
        }
        Expression cast = createCast(expression, target, castContext);
        return target.getEnumId() == 0 ? cast : new Enums(context).convertText(cast, target);
    }

    Expression coerce(Expression expression, SqlType target, CastContext castContext) {
        Expression coerced = findCoercion(expression, target, castContext);
        if (coerced == null) {
            throw new WharfException(
                    SqlState.CANNOT_COERCE,
                    "cannot cast type " + removeModifiers(expression.type()) + " to " + removeModifiers(target));
        }
        return coerced;
    }

    /** Coerces the arguments of a resolved function, whose parameter types may be narrower than an implicit cast's. */
    List<Expression> coerceArguments(List<Expression> arguments, List<SqlType> parameterTypes) {
        List<Expression> coerced = new ArrayList<>(arguments.size());
        for (int index = 0; index < arguments.size(); index++) {
            coerced.add(coerceAlternative(arguments.get(index), parameterTypes.get(index), CastContext.ASSIGNMENT));
        }
        return coerced;
    }

    /** Coerces the argument of {@code construct}, such as WHERE or LIMIT, that requires the type {@code target}. */
    Expression coerceOperand(Expression expression, SqlType target, String construct, int offset) {
        Expression coerced = findCoercion(expression, target, CastContext.ASSIGNMENT);
        if (coerced == null) {
            throw context.createError(
                    SqlState.DATATYPE_MISMATCH,
                    "argument of " + construct + " must be type " + target + ", not type "
                            + removeModifiers(expression.type()),
                    offset);
        }
        return coerced;
    }

    /**
     * Converts a literal straight to a constant of a column's {@code type}, which is most of the work of a large INSERT.
     * Returns null for other syntax and for a value that does not fit, whose error the general path reports.
     */
    @Nullable
    Expression findLiteralValue(ExpressionSyntax syntax, SqlType type) {
        if (type.getEnumId() != 0) {
            return null;
        }
        ZoneId timeZone = context.getLiteralTimeZone();
        try {
            Object value = switch (syntax) {
                case ExpressionSyntax.UntypedLiteral literal
                when literal.value() != null -> TextFormat.parseValue(literal.value(), type, timeZone);
                case ExpressionSyntax.IntegerLiteral literal
                when NUMBER_KINDS.contains(type.kind()) ->
                    Casts.castValue(literal.value(), SqlType.BIGINT, type, CastContext.ASSIGNMENT, timeZone);
                case ExpressionSyntax.DecimalLiteral literal
                when NUMBER_KINDS.contains(type.kind()) ->
                    Casts.castValue(literal.value(), SqlType.NUMERIC, type, CastContext.ASSIGNMENT, timeZone);
                default -> null;
            };
            if (value == null) {
                return null;
            }
            context.recordLiteral(syntax.offset(), value, type);
            return new Expression.Constant(type, value);
        } catch (WharfException _) {
            return null;
        }
    }

    Expression coerceToColumn(Expression expression, ColumnDefinition column, int offset) {
        context.getTextForms().checkAssignment(expression.type(), column.type());
        Expression coerced = findCoercion(expression, column.type(), CastContext.ASSIGNMENT);
        if (coerced == null) {
            throw context.locateError(createAssignmentError(column, expression.type()), offset);
        }
        return coerced;
    }

    static WharfException createAssignmentError(ColumnDefinition column, SqlType valueType) {
        return new WharfException(
                        SqlState.DATATYPE_MISMATCH,
                        "column \"" + column.name() + "\" is of type " + removeModifiers(column.type())
                                + " but expression is of type " + removeModifiers(valueType))
                .withHint("You will need to rewrite or cast the expression.");
    }

    /** Makes an untyped literal or parameter text, as a select list does. */
    Expression resolveUnknown(Expression expression) {
        return isUnknown(expression)
                ? context.getCollations()
                        .recordCopy(coerceUnknown(expression, SqlType.TEXT, CastContext.IMPLICIT), expression)
                : expression;
    }

    /** Returns the type that {@code construct}, such as CASE or UNION, gives {@code alternatives}. */
    SqlType selectCommonType(List<Expression> alternatives, String construct) {
        Set<SqlType> distinctTypes = new HashSet<>();
        // A NULL fits any modifiers, so it does not take part.
        List<SqlType> types = alternatives.stream()
                .filter(alternative -> !(isUnknown(alternative)
                        && alternative instanceof Expression.Constant constant
                        && constant.value() == null))
                .map(Expression::type)
                .filter(type -> distinctTypes.add(type))
                .toList();
        if (types.size() == 1 && CatalogVectors.isZeroBased(types.getFirst())) {
            return types.getFirst();
        }
        types.forEach(TextForms::checkLowerBound);
        SqlType commonType = TypeResolution.findCommonType(types).orElseThrow(() -> {
            List<SqlType> known = types.stream()
                    .filter(type -> type.kind() != TypeKind.UNKNOWN)
                    .map(Coercions::removeModifiers)
                    .toList();
            SqlType other = known.stream()
                    .filter(type -> TypeResolution.findCommonType(List.of(known.getFirst(), type))
                            .isEmpty())
                    .findFirst()
                    .orElse(known.getLast());
            return new WharfException(
                    SqlState.DATATYPE_MISMATCH,
                    construct + " types " + known.getFirst() + " and " + other + " cannot be matched");
        });
        SqlType firstType = types.stream()
                .filter(type -> type.kind() == commonType.kind())
                .findFirst()
                .orElse(commonType);
        boolean keepsModifiers = commonType.kind() == TypeKind.OID
                || (commonType.kind() == TypeKind.CHAR
                        && alternatives.stream().allMatch(alternative -> hasLength(alternative, firstType)));
        return keepsModifiers ? firstType : commonType;
    }

    /** Returns whether {@code expression} has {@code charType}, or is a literal that is NULL or has its length. */
    private static boolean hasLength(Expression expression, SqlType charType) {
        if (isUnknown(expression) && expression instanceof Expression.Constant constant) {
            return !(constant.value() instanceof String text)
                    || text.codePointCount(0, text.length()) == charType.precision();
        }
        return expression.type().equals(charType);
    }

    List<Expression> coerceAll(List<Expression> expressions, SqlType target, CastContext castContext) {
        return expressions.stream()
                .map(expression -> coerceAlternative(expression, target, castContext))
                .toList();
    }

    private Expression coerceAlternative(Expression expression, SqlType target, CastContext castContext) {
        TrailingSpaces spaces = context.getTrailingSpaces();
        return spaces.needsTrimming(expression, target)
                ? spaces.trimValue(expression, this)
                : coerce(expression, target, castContext);
    }

    private Expression coerceUnknown(Expression expression, SqlType target, CastContext castContext) {
        SqlType baseType = removeModifiers(target);
        Expression typed;
        if (expression instanceof Expression.Parameter parameter) {
            typed = context.getParameters().inferType(parameter.index(), baseType);
        } else if (((Expression.Constant) expression).value() instanceof String text) {
            try {
                Object value = LegacySpellings.parseLiteral(context, text, baseType);
                context.recordLiteral(context.findOffset(expression), value, baseType);
                if (castContext != CastContext.EXPLICIT) {
                    context.recordLiteralType(expression, baseType);
                }
                typed = new Expression.Constant(baseType, value);
            } catch (WharfException error) {
                throw context.locateError(error, context.findOffset(expression));
            }
        } else {
            return createNull(target);
        }
        if (target.getEnumId() != 0) {
            return new Enums(context).convertText(typed, target);
        }
        return baseType.equals(target) ? typed : createCast(typed, target, castContext);
    }

    private Expression createCast(Expression operand, SqlType target, CastContext castContext) {
        context.getTextForms().recordCast(operand.type(), target);
        if (operand instanceof Expression.Constant constant) {
            context.getZonedLiterals().recordFoldedCast(constant.type(), target);
            try {
                Expression result = new Expression.Constant(
                        target,
                        Casts.castValue(
                                constant.value(),
                                constant.type(),
                                target,
                                castContext,
                                context.getEnvironment().timeZone()));
                SqlType declaredType = castContext == CastContext.EXPLICIT
                        ? null
                        : context.getConstantTypes().get(constant);
                if (declaredType != null && declaredType.isSameType(target)) {
                    context.getConstantTypes().put(result, declaredType);
                }
                return result;
            } catch (WharfException _) {
                // The cast fails at run time instead, and only if its branch is evaluated.
            }
        }
        return new Expression.Cast(target, operand, castContext);
    }
}
