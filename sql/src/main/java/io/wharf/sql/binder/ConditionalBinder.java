package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Binds CASE, COALESCE and NULLIF. */
final class ConditionalBinder {
    private final ExpressionBinder binder;
    private final BindContext context;
    private final Coercions coercions;
    private final Comparisons comparisons;

    ConditionalBinder(ExpressionBinder outer) {
        Clause clause = outer.getClause();
        this.binder = outer.withClause(new Clause(
                clause.setCalls() == null ? clause.name() : "CASE or COALESCE",
                clause.aggregation(),
                clause.windows(),
                null,
                clause.mergeAction()));
        this.context = outer.getContext();
        this.coercions = context.getCoercions();
        this.comparisons = new Comparisons(context);
    }

    Expression bindCase(ExpressionSyntax.Conditional syntax) {
        Expression operand = syntax.operand() == null ? null : binder.bindTyped(syntax.operand());
        List<Expression> tests = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        for (ExpressionSyntax.WhenClause when : syntax.whens()) {
            tests.add(operand == null ? binder.bindCondition(when.test(), "CASE/WHEN") : binder.bind(when.test()));
            results.add(binder.bind(when.result()));
        }
        // PostgreSQL gives the ELSE result priority when it selects the type.
        results.addFirst(
                syntax.otherwise() == null ? Coercions.createNull(SqlType.UNKNOWN) : binder.bind(syntax.otherwise()));
        SqlType type = coercions.selectCommonType(results, "CASE");
        List<Expression> typedResults = coercions.coerceAll(results, type, CastContext.IMPLICIT);
        if (operand != null && tests.size() > 1 && Expressions.getVolatility(operand) == Volatility.VOLATILE) {
            return selectByPosition(operand, tests, typedResults);
        }
        List<Expression.When> whens = new ArrayList<>();
        for (int index = 0; index < tests.size(); index++) {
            Expression condition = operand == null
                    ? tests.get(index)
                    : comparisons.compareValues("=", context.repeatExpression(operand), tests.get(index));
            whens.add(new Expression.When(condition, typedResults.get(index + 1)));
        }
        return new Expression.Case(type, whens, typedResults.getFirst());
    }

    /** Evaluates a volatile {@code operand} once, by looking it up among the {@code tests}. The first result is ELSE. */
    private Expression selectByPosition(Expression operand, List<Expression> tests, List<Expression> results) {
        SqlType resultType = results.getFirst().type();
        if (resultType.elementType() != null
                || !tests.stream()
                        .allMatch(test -> test instanceof Expression.Constant constant && constant.value() != null)) {
            throw WharfException.createUnsupported("CASE that compares a volatile operand with anything but constants");
        }
        CallBinder calls = new CallBinder(binder);
        SqlType testType = coercions.selectCommonType(
                Stream.concat(Stream.of(operand), tests.stream()).toList(), "CASE/WHEN");
        Expression testArray = new Expression.ArrayConstructor(
                SqlType.createArray(testType), coercions.coerceAll(tests, testType, CastContext.IMPLICIT));
        Expression position = calls.createFunctionCall(
                "array_position", List.of(testArray, coercions.coerce(operand, testType, CastContext.IMPLICIT)));
        Expression matchNumber = new Expression.Coalesce(
                SqlType.INTEGER, List.of(position, new Expression.Constant(SqlType.INTEGER, 0L)));
        return calls.createFunctionCall(
                "array_subscript",
                List.of(
                        new Expression.ArrayConstructor(SqlType.createArray(resultType), results),
                        calls.createOperatorCall(
                                "+", List.of(matchNumber, new Expression.Constant(SqlType.INTEGER, 1L)))));
    }

    Expression bindCoalesce(List<ExpressionSyntax> arguments) {
        if (arguments.isEmpty()) {
            throw new WharfException(SqlState.SYNTAX_ERROR, "COALESCE requires at least one argument");
        }
        List<Expression> operands = binder.bindAll(arguments);
        SqlType type = coercions.selectCommonType(operands, "COALESCE");
        return new Expression.Coalesce(type, coercions.coerceAll(operands, type, CastContext.IMPLICIT));
    }

    Expression createNullIf(List<Expression> arguments) {
        if (arguments.size() != 2) {
            throw new WharfException(SqlState.SYNTAX_ERROR, "NULLIF requires two arguments");
        }
        Expression.Comparison equality =
                (Expression.Comparison) comparisons.compareValues("=", arguments.getFirst(), arguments.getLast());
        // The result has the type of the left parameter of the equality operator that PostgreSQL picks.
        Expression value = context.repeatExpression(
                switch (arguments.getFirst().type().kind()) {
                    case REAL, DATE, TIMESTAMP -> arguments.getFirst();
                    case VARCHAR -> coercions.coerce(equality.left(), SqlType.TEXT, CastContext.IMPLICIT);
                    case CHAR ->
                        equality.left().type().kind() == TypeKind.CHAR ? arguments.getFirst() : equality.left();
                    default -> equality.left();
                });
        if (Expressions.getVolatility(value) == Volatility.VOLATILE) {
            Expression others = new CallBinder(binder)
                    .createFunctionCall(
                            "array_remove",
                            List.of(
                                    new Expression.ArrayConstructor(SqlType.createArray(value.type()), List.of(value)),
                                    equality.right()));
            return new CallBinder(binder)
                    .createFunctionCall(
                            "array_subscript", List.of(others, new Expression.Constant(SqlType.INTEGER, 1L)));
        }
        return new Expression.Case(
                value.type(), List.of(new Expression.When(equality, Coercions.createNull(value.type()))), value);
    }
}
