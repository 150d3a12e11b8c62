package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.sql.function.AsciiFunctions;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.SetFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.system.CatalogVectors;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the set-returning calls of one select list. Several calls advance in lockstep, as in PostgreSQL. */
final class SetReturningCalls {
    private record Call(SetFunction function, List<Expression> arguments) {}

    private final BindContext context;
    private Map<Call, Symbol> calls = new LinkedHashMap<>();

    SetReturningCalls(BindContext context) {
        this.context = context;
    }

    static Plan.TableFunction createTableFunction(
            BindContext context, String name, List<Expression> arguments, boolean withOrdinality) {
        SetFunction function = resolveFunction(name, arguments);
        List<SqlType> types = Stream.concat(
                        function.columns().stream().map(SetFunction.Column::type),
                        withOrdinality ? Stream.of(SqlType.BIGINT) : Stream.empty())
                .toList();
        return new Plan.TableFunction(
                function.name(),
                coerceArguments(context, function, arguments),
                withOrdinality,
                types.stream()
                        .map(type -> context.createDerivedSymbol(type, arguments))
                        .toList());
    }

    private static List<Expression> coerceArguments(
            BindContext context, SetFunction function, List<Expression> arguments) {
        List<Expression> coerced = context.getCoercions().coerceArguments(arguments, function.argumentTypes());
        return context.getCollations().isAscii(arguments)
                ? AsciiFunctions.guardPattern(function.name(), coerced)
                : coerced;
    }

    private static SetFunction resolveFunction(String name, List<Expression> arguments) {
        return FunctionCatalog.resolveTableFunction(
                CatalogVectors.selectFunction(name, arguments), Coercions.getTypes(arguments));
    }

    Expression addCall(String name, List<Expression> arguments) {
        SetFunction function = resolveFunction(name, arguments);
        if (function.columns().size() > 1) {
            throw WharfException.createUnsupported("function " + name + " outside FROM");
        }
        if (arguments.stream().anyMatch(this::isReferencedBy)) {
            throw WharfException.createUnsupported("a set-returning function in the arguments of another");
        }
        Call call = new Call(function, coerceArguments(context, function, arguments));
        return new Expression.Column(calls.computeIfAbsent(
                call,
                _ -> context.createDerivedSymbol(function.columns().getFirst().type(), arguments)));
    }

    boolean isReferencedBy(Expression expression) {
        return !calls.isEmpty() && !Collections.disjoint(Expressions.getReferencedSymbols(expression), calls.values());
    }

    void mapExpressions(UnaryOperator<Expression> mapper) {
        Map<Call, Symbol> mapped = new LinkedHashMap<>();
        calls.forEach((call, symbol) -> mapped.put(
                new Call(call.function(), call.arguments().stream().map(mapper).toList()), symbol));
        calls = mapped;
    }

    /**
     * Joins {@code input} to the results of the calls that {@code users} refer to, and removes those calls.
     *
     * @param ordinality if present, receives the number of each result within its input row
     */
    Plan buildPlan(Plan input, List<Expression> users, @Nullable Symbol ordinality) {
        if (calls.isEmpty()) {
            return input;
        }
        Map<Call, Symbol> used = new LinkedHashMap<>(calls);
        used.values()
                .retainAll(users.stream()
                        .flatMap(user -> Expressions.getReferencedSymbols(user).stream())
                        .toList());
        calls.keySet().removeAll(used.keySet());
        if (used.size() != 1) {
            return used.isEmpty() ? input : zipCalls(input, used, ordinality);
        }
        Call call = used.keySet().iterator().next();
        return joinEachRow(
                input,
                createNumberedFunction(
                        call.function().name(),
                        call.arguments(),
                        used.values().iterator().next(),
                        ordinality));
    }

    /** The join is lateral even if {@code function} reads no column, so that the results of an input row stay adjacent. */
    private static Plan joinEachRow(Plan input, Plan function) {
        return input.equals(FromBinder.SINGLE_ROW)
                ? function
                : new Plan.Join(Plan.JoinKind.INNER, input, function, Expressions.TRUE, true);
    }

    private static Plan createNumberedFunction(
            String name, List<Expression> arguments, Symbol value, @Nullable Symbol ordinality) {
        return new Plan.TableFunction(
                name, arguments, ordinality != null, ordinality == null ? List.of(value) : List.of(value, ordinality));
    }

    private static Plan zipCalls(Plan input, Map<Call, Symbol> used, @Nullable Symbol ordinality) {
        List<Expression> arrays = used.keySet().stream()
                .map(call -> call.function().name().equals("unnest")
                        ? call.arguments().getFirst()
                        : new Expression.Call(
                                call.function().columns().getFirst().values(), call.arguments()))
                .toList();
        List<Symbol> outputs = Stream.concat(used.values().stream(), Stream.ofNullable(ordinality))
                .toList();
        return joinEachRow(input, new Plan.TableFunction("unnest", arrays, ordinality != null, outputs));
    }
}
