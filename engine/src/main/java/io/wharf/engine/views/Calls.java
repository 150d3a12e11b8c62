package io.wharf.engine.views;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the expressions and calls of a refresh. */
final class Calls {
    private Calls() {}

    static Expression readSymbol(Symbol symbol) {
        return new Expression.Column(symbol);
    }

    static List<Expression> readSymbols(List<Symbol> symbols) {
        return symbols.stream().map(Calls::readSymbol).toList();
    }

    static Expression createInteger(long value) {
        return new Expression.Constant(SqlType.BIGINT, value);
    }

    static Expression compareWithZero(Expression value, ComparisonOperator operator) {
        return new Expression.Comparison(operator, value, createInteger(0));
    }

    static Expression testRange(Expression value, Expression minimum, Expression maximum) {
        return new Expression.And(List.of(
                new Expression.Comparison(ComparisonOperator.GREATER_OR_EQUAL, value, minimum),
                new Expression.Comparison(ComparisonOperator.LESS_OR_EQUAL, value, maximum)));
    }

    static Expression castValue(Expression value, SqlType type) {
        return value.type().equals(type) ? value : new Expression.Cast(type, value, CastContext.EXPLICIT);
    }

    static Expression applyOperator(String operator, Expression left, Expression right) {
        ScalarFunction function = FunctionCatalog.resolveOperator(operator, List.of(left.type(), right.type()));
        return FunctionCatalog.createCall(
                function,
                List.of(
                        castValue(left, function.argumentTypes().getFirst()),
                        castValue(right, function.argumentTypes().getLast())));
    }

    static Plan.AggregateCall createAggregate(
            String name, List<Symbol> arguments, @Nullable Symbol filter, SymbolAllocator symbols) {
        AggregateFunction function = FunctionCatalog.resolveAggregate(
                name, arguments.stream().map(Symbol::type).toList());
        return new Plan.AggregateCall(
                symbols.createSymbol(function.resultType()), function, arguments, false, filter, List.of());
    }

    static Plan.Aggregate groupRows(Plan input, List<Symbol> keys, List<Plan.AggregateCall> calls) {
        return new Plan.Aggregate(input, keys, List.of(keys), calls);
    }

    static Plan.Assignment defineSymbol(Expression value, SymbolAllocator symbols) {
        return new Plan.Assignment(symbols.createSymbol(value.type()), value);
    }

    static Plan projectValues(Plan input, List<Expression> values, SymbolAllocator symbols) {
        return new Plan.Project(
                input,
                values.stream().map(value -> defineSymbol(value, symbols)).toList());
    }

    static List<Symbol> copySymbols(List<Symbol> originals, SymbolAllocator symbols) {
        return originals.stream()
                .map(symbol -> symbols.createSymbol(symbol.type()))
                .toList();
    }

    static <T> List<T> appendElement(List<T> elements, T last) {
        return Stream.concat(elements.stream(), Stream.of(last)).toList();
    }

    /** Returns whether equal values of {@code type} are indistinguishable, unlike 1.0 and 1.00, or 0 and -0. */
    static boolean hasExactEquality(SqlType type) {
        SqlType scalar = Objects.requireNonNullElse(type.elementType(), type);
        return switch (scalar.kind()) {
            case REAL, DOUBLE, INTERVAL, JSON, JSONB -> false;
            default -> !NumericTypes.isUnconstrained(scalar);
        };
    }
}
