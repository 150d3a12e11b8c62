package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.function.TypeResolution;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds comparisons of scalars and rows, with the operand types that PostgreSQL's operator resolution picks. */
final class Comparisons {
    private static final Map<String, ComparisonOperator> OPERATORS = Map.of(
            "=",
            ComparisonOperator.EQUAL,
            "<>",
            ComparisonOperator.NOT_EQUAL,
            "<",
            ComparisonOperator.LESS,
            "<=",
            ComparisonOperator.LESS_OR_EQUAL,
            ">",
            ComparisonOperator.GREATER,
            ">=",
            ComparisonOperator.GREATER_OR_EQUAL,
            ExpressionSyntax.IS_DISTINCT_FROM,
            ComparisonOperator.DISTINCT,
            ExpressionSyntax.IS_NOT_DISTINCT_FROM,
            ComparisonOperator.NOT_DISTINCT);
    private static final Set<TypeKind> INTEGER_KINDS = Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);
    private static final Set<TypeKind> STRING_KINDS =
            Set.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.CHAR, TypeKind.NAME);

    private final BindContext context;
    private final Coercions coercions;

    Comparisons(BindContext context) {
        this.context = context;
        this.coercions = context.getCoercions();
    }

    static boolean isComparison(String symbol) {
        return OPERATORS.containsKey(symbol);
    }

    static ComparisonOperator getOperator(String symbol) {
        return Objects.requireNonNull(OPERATORS.get(symbol));
    }

    /** Returns whether values of the two types compare without a cast. */
    static boolean isDirectlyComparable(SqlType source, SqlType target) {
        if (source.getEnumId() != target.getEnumId()) {
            return false;
        }
        return source.getOid() == target.getOid()
                || (INTEGER_KINDS.contains(source.kind()) && INTEGER_KINDS.contains(target.kind()))
                || (STRING_KINDS.contains(source.kind())
                        && STRING_KINDS.contains(target.kind())
                        && target.kind() != TypeKind.CHAR);
    }

    /** Throws unless values of {@code type} can be grouped or, if {@code ordered}, sorted. */
    static void checkComparable(SqlType type, boolean ordered) {
        rejectJson(type, ordered);
        if (ordered && Objects.requireNonNullElse(type.elementType(), type).kind() == TypeKind.JSONB) {
            throw WharfException.createUnsupported("ordering of jsonb values");
        }
    }

    /** Throws 42883 if {@code type} is json or its array type, which have no operators. */
    static void rejectJson(SqlType type, boolean ordered) {
        if (Objects.requireNonNullElse(type.elementType(), type).kind() == TypeKind.JSON) {
            throw new WharfException(
                    SqlState.UNDEFINED_FUNCTION,
                    "could not identify an " + (ordered ? "ordering" : "equality") + " operator for type " + type);
        }
    }

    Expression compareValues(String symbol, Expression left, Expression right) {
        SqlType type = widenForUnknown(
                widenForUnknown(selectOperandType(symbol, left.type(), right.type()), left, false), right, false);
        return new Expression.Comparison(
                getOperator(symbol),
                selectKey(symbol, coerceOperand(left, type)),
                selectKey(symbol, coerceOperand(right, type)));
    }

    private Expression selectKey(String symbol, Expression operand) {
        return isOrdering(symbol) ? new Enums(context).convertToRank(operand) : operand;
    }

    Expression compareRows(String symbol, List<Expression> left, List<Expression> right) {
        if (left.size() != right.size() || left.isEmpty()) {
            throw new WharfException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        if (left.size() == 1) {
            return compareValues(symbol, left.getFirst(), right.getFirst());
        }
        if (isOrdering(symbol) && Stream.concat(left.stream(), right.stream()).anyMatch(Comparisons::isVolatile)) {
            return orderVolatileRows(symbol, left, right);
        }
        List<Expression> terms = new ArrayList<>();
        List<Expression> equalPrefix = new ArrayList<>();
        for (int index = 0; index < left.size(); index++) {
            boolean decidesOrder = isOrdering(symbol) && index < left.size() - 1;
            Expression term =
                    compareValues(decidesOrder ? symbol.substring(0, 1) : symbol, left.get(index), right.get(index));
            terms.add(Expressions.combineConjuncts(
                    Stream.concat(equalPrefix.stream().map(context::repeatExpression), Stream.of(term))
                            .toList()));
            if (decidesOrder) {
                equalPrefix.add(compareValues("=", left.get(index), right.get(index)));
            }
        }
        return symbol.equals("=") || symbol.equals(ExpressionSyntax.IS_NOT_DISTINCT_FROM)
                ? new Expression.And(terms)
                : new Expression.Or(terms);
    }

    private static boolean isVolatile(Expression expression) {
        return Expressions.getVolatility(expression) == Volatility.VOLATILE;
    }

    /** Evaluates the first fields of both rows once, as the elements of an array. */
    private Expression orderVolatileRows(String symbol, List<Expression> left, List<Expression> right) {
        SqlType type = selectOperandType(
                symbol, left.getFirst().type(), right.getFirst().type());
        if (type.elementType() != null) {
            throw WharfException.createUnsupported("ordering rows that have an array and a volatile field");
        }
        Expression pair = new Expression.ArrayConstructor(
                SqlType.createArray(type),
                coercions.coerceAll(List.of(left.getFirst(), right.getFirst()), type, CastContext.IMPLICIT));
        Expression rest = compareRows(symbol, left.subList(1, left.size()), right.subList(1, right.size()));
        return ConditionalBinder.evaluateOnce(pair, values -> {
            Expression first = RowSubqueries.selectElement(values, 0);
            Expression second = RowSubqueries.selectElement(values, 1);
            return new Expression.Case(
                    SqlType.BOOLEAN,
                    List.of(new Expression.When(compareValues("=", first, second), rest)),
                    compareValues(symbol, first, second));
        });
    }

    /** As in PostgreSQL, the items for which {@code readsRow} is false get a common type, and each other one is compared alone. */
    Expression createInList(Expression operand, List<Expression> items, Predicate<Expression> readsRow) {
        Map<Boolean, List<Expression>> partitions = items.stream().collect(Collectors.partitioningBy(readsRow));
        List<Expression> fixedItems = Objects.requireNonNull(partitions.get(false));
        Optional<SqlType> common = TypeResolution.findCommonType(Stream.concat(Stream.of(operand), fixedItems.stream())
                        .map(Expression::type)
                        .distinct()
                        .toList())
                .filter(_ -> fixedItems.size() > 1);
        List<Expression> alternatives = new ArrayList<>();
        common.ifPresent(
                type -> alternatives.add(createTypedInList(operand, fixedItems, Coercions.removeModifiers(type))));
        for (Expression item : common.isPresent() ? Objects.requireNonNull(partitions.get(true)) : items) {
            alternatives.add(compareValues("=", context.repeatExpression(operand), item));
        }
        return combineAlternatives(alternatives);
    }

    /** Only the items are converted to {@code itemType}. An integer operand, for example, meets reals as double precision. */
    private Expression createTypedInList(Expression operand, List<Expression> items, SqlType itemType) {
        checkComparable(itemType, false);
        SqlType type = Coercions.isUnknown(operand) ? itemType : selectOperandType("=", operand.type(), itemType);
        return new Expression.InList(
                coerceOperand(operand, type),
                items.stream()
                        .map(item -> coerceOperand(coerceOperand(item, itemType), type))
                        .toList());
    }

    static Expression combineAlternatives(List<Expression> conditions) {
        return conditions.size() == 1 ? conditions.getFirst() : new Expression.Or(conditions);
    }

    Expression compareWithArray(String symbol, boolean all, Expression operand, Expression array) {
        SqlType elementType =
                Coercions.isUnknown(array) ? SqlType.UNKNOWN : array.type().elementType();
        if (elementType == null) {
            throw new WharfException(SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
        }
        SqlType type = widenForUnknown(
                widenForUnknown(selectOperandType(symbol, operand.type(), elementType), operand, false), array, true);
        Expression elements = isDirectlyComparable(elementType, type)
                ? array
                : coercions.coerce(
                        array, SqlType.createArray(TypeResolution.widenType(elementType, type)), CastContext.IMPLICIT);
        return new Expression.ArrayComparison(
                getOperator(symbol), all, selectKey(symbol, coerceOperand(operand, type)), selectKey(symbol, elements));
    }

    Expression compareWithQuery(String symbol, boolean all, List<Expression> operands, BoundQuery query) {
        if (operands.size() != query.outputs().size()) {
            throw new WharfException(
                    SqlState.SYNTAX_ERROR,
                    "subquery has too " + (operands.size() < query.outputs().size() ? "many" : "few") + " columns");
        }
        List<Expression> left = new ArrayList<>();
        List<Expression> right = new ArrayList<>();
        for (int index = 0; index < operands.size(); index++) {
            Expression output = coercions.resolveUnknown(query.outputs().get(index));
            SqlType type = widenForUnknown(
                    selectOperandType(symbol, operands.get(index).type(), output.type()), operands.get(index), false);
            left.add(selectKey(symbol, coerceOperand(operands.get(index), type)));
            right.add(selectKey(symbol, coerceOperand(output, type)));
        }
        return new Expression.SubqueryComparison(
                getOperator(symbol), all, left, Projection.projectOutputs(context, query.input(), right));
    }

    private static boolean isOrdering(String symbol) {
        return !symbol.equals("<>") && (symbol.startsWith("<") || symbol.startsWith(">"));
    }

    private static SqlType selectOperandType(String symbol, SqlType left, SqlType right) {
        SqlType type = Coercions.removeModifiers(
                TypeResolution.findCommonType(List.of(left, right))
                        .or(() -> Stream.of(right, left, SqlType.TEXT)
                                .filter(candidate -> isImplicit(left, candidate) && isImplicit(right, candidate))
                                .findFirst())
                        .filter(common -> common.kind() != TypeKind.JSON)
                        .orElseThrow(
                                () -> new WharfException(
                                                SqlState.UNDEFINED_FUNCTION,
                                                "operator does not exist: " + Coercions.removeModifiers(left) + " "
                                                        + (symbol.length() > 2 ? "=" : symbol) + " "
                                                        + Coercions.removeModifiers(right))
                                        .withHint(
                                                "No operator matches the given name and argument types. You might need to add explicit type casts.")));
        checkComparable(type, isOrdering(symbol));
        List<TypeKind> kinds = List.of(left.kind(), right.kind());
        if (type.kind() == TypeKind.REAL && left.kind() != right.kind() && !kinds.contains(TypeKind.UNKNOWN)) {
            return SqlType.DOUBLE;
        }
        if (type.kind() == TypeKind.VARCHAR || type.kind() == TypeKind.CHAR) {
            return kinds.contains(TypeKind.CHAR) && !kinds.contains(TypeKind.TEXT) && !kinds.contains(TypeKind.NAME)
                    ? SqlType.of(TypeKind.CHAR)
                    : SqlType.TEXT;
        }
        return type;
    }

    /**
     * PostgreSQL has only the operators of inet, so an untyped {@code operand} beside a cidr may be a host address. A literal that is
     * a network keeps the {@code type} cidr, with which an index applies.
     */
    private SqlType widenForUnknown(SqlType type, Expression operand, boolean isArray) {
        if (type.kind() != TypeKind.CIDR || !Coercions.isUnknown(operand)) {
            return type;
        }
        if (!(operand instanceof Expression.Constant constant)) {
            return SqlType.of(TypeKind.INET);
        }
        try {
            if (constant.value() instanceof String text) {
                var _ = TextFormat.parseValue(text, isArray ? SqlType.createArray(type) : type, ZoneOffset.UTC);
            }
            return type;
        } catch (WharfException _) {
            return SqlType.of(TypeKind.INET);
        }
    }

    static boolean isImplicit(SqlType source, SqlType target) {
        return Casts.findCastContext(source, target).orElse(CastContext.EXPLICIT) == CastContext.IMPLICIT;
    }

    private Expression coerceOperand(Expression operand, SqlType type) {
        if (isDirectlyComparable(operand.type(), type)) {
            return operand;
        }
        Expression coerced = coercions.coerce(
                operand,
                Coercions.isUnknown(operand) ? type : TypeResolution.widenType(operand.type(), type),
                CastContext.IMPLICIT);
        return coerced instanceof Expression.Constant constant && constant.value() instanceof BigDecimal value
                ? new Expression.Constant(Coercions.findLiteralType(value), value)
                : coerced;
    }
}
