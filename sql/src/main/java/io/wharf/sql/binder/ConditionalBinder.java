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
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Binds CASE, COALESCE and NULLIF. */
final class ConditionalBinder {
    /** The written form of the NULL result of NULLIF, which does not affect the type modifiers. */
    static final String IMPLIED_NULL = "NULL of NULLIF";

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
        context.getDomains().recordCase(syntax);
        List<Expression> typedResults = coercions.coerceAll(results, type, CastContext.IMPLICIT);
        if (operand == null) {
            return createCase(tests, typedResults, type);
        }
        Expression choice = evaluateOnce(
                operand,
                value -> createCase(
                        tests.stream()
                                .map(test -> comparisons.compareValues("=", context.repeatExpression(value), test))
                                .map(equality -> context.recordLowering(equality, Aggregation.IMPLIED_FORM))
                                .toList(),
                        typedResults,
                        type));
        return context.recordLowering(choice, "simple CASE");
    }

    /** The first of {@code results} is that of ELSE. */
    private static Expression createCase(List<Expression> conditions, List<Expression> results, SqlType type) {
        return new Expression.Case(
                type,
                IntStream.range(0, conditions.size())
                        .mapToObj(index -> new Expression.When(conditions.get(index), results.get(index + 1)))
                        .toList(),
                results.getFirst());
    }

    /** Returns the body over {@code value}, in which a volatile value is computed once, however often it occurs. */
    static Expression evaluateOnce(Expression value, UnaryOperator<Expression> createBody) {
        boolean hasVolatileSubquery = Expressions.anyMatch(value, node -> {
            Plan query = Expressions.getSubquery(node);
            return query != null && Plans.isVolatile(query);
        });
        return hasVolatileSubquery || Expressions.getVolatility(value) == Volatility.VOLATILE
                ? new Expression.Let(value, createBody.apply(new Expression.LetValue(value.type())))
                : createBody.apply(value);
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
        return context.recordLowering(
                evaluateOnce(arguments.getFirst(), left -> lowerNullIf(left, arguments.getLast())), "NULLIF");
    }

    private Expression lowerNullIf(Expression left, Expression right) {
        Expression.Comparison equality = (Expression.Comparison) comparisons.compareValues("=", left, right);
        // The result has the type of the left parameter of the equality operator that PostgreSQL picks.
        Expression value = context.repeatExpression(
                switch (left.type().kind()) {
                    case REAL, DATE, TIMESTAMP -> left;
                    case VARCHAR ->
                        equality.left().type().kind() == TypeKind.CHAR
                                ? context.getTrailingSpaces().trimValue(left, coercions)
                                : coercions.coerce(equality.left(), SqlType.TEXT, CastContext.IMPLICIT);
                    case CHAR ->
                        equality.right().type().kind() == TypeKind.CHAR
                                ? left
                                : coercions.coerce(left, SqlType.TEXT, CastContext.IMPLICIT);
                    default -> equality.left();
                });
        return new Expression.Case(
                value.type(),
                List.of(new Expression.When(
                        context.recordLowering(equality, Aggregation.IMPLIED_FORM),
                        context.recordLowering(Coercions.createNull(value.type()), IMPLIED_NULL))),
                value);
    }
}
