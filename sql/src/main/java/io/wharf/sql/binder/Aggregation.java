package io.wharf.sql.binder;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the aggregate calls of one SELECT, builds its {@link Plan.Aggregate} and enforces the GROUP BY rules. */
final class Aggregation {
    static final String ARGUMENT_CLAUSE = "the arguments of an aggregate function";
    static final String GROUPING = "grouping";

    /** The form of a node that only the lowering of another construct has created. A key of a grouping set never matches it. */
    static final String IMPLIED_FORM = "implied";

    record Call(
            AggregateFunction function,
            List<Expression> arguments,
            boolean distinct,
            @Nullable Expression filter,
            List<SortExpression> orderBy) {
        /** Omits the direct arguments of an ordered-set aggregate, whose other arguments are its sort keys. */
        Set<Symbol> getAggregatedSymbols() {
            return FunctionCatalog.isOrderedSetAggregate(function.name())
                    ? new Call(function, List.of(), distinct, filter, orderBy).getReferencedSymbols()
                    : getReferencedSymbols();
        }

        Set<Symbol> getReferencedSymbols() {
            Set<Symbol> symbols = new HashSet<>();
            streamOperands().forEach(expression -> symbols.addAll(Expressions.getReferencedSymbols(expression)));
            return symbols;
        }

        Stream<Expression> streamOperands() {
            return Stream.of(
                            arguments.stream(),
                            Stream.ofNullable(filter),
                            orderBy.stream().map(SortExpression::expression))
                    .flatMap(expressions -> expressions);
        }
    }

    private final BindContext context;
    private final Namespace namespace;
    private final Set<Symbol> rowSymbols;
    private final CallSymbols<Call> calls = new CallSymbols<>();
    private final Map<Symbol, Call> orderedSetCalls = new HashMap<>();
    private final Map<Expression, Symbol> keys = new LinkedHashMap<>();
    private final List<Symbol> dependentKeys = new ArrayList<>();
    private List<List<Expression>> groupingSets = List.of(List.of());

    Aggregation(BindContext context, Namespace namespace, Plan rows) {
        this.context = context;
        this.namespace = namespace;
        this.rowSymbols = new HashSet<>(rows.outputs());
    }

    Expression addCall(Call call) {
        if (definesAny(call.getReferencedSymbols())) {
            throw new WharfException(SqlState.GROUPING_ERROR, "aggregate function calls cannot be nested");
        }
        Symbol symbol = calls.addCall(
                call,
                call.streamOperands(),
                () -> context.createDerivedSymbol(call.function().resultType(), call.arguments()));
        if (FunctionCatalog.isOrderedSetAggregate(call.function().name())
                && call.arguments().size() > call.orderBy().size()) {
            orderedSetCalls.put(symbol, call);
        }
        return new Expression.Column(symbol);
    }

    CallSymbols<?> getCalls() {
        return calls;
    }

    boolean hasCalls() {
        return !calls.isEmpty();
    }

    boolean isReferencedBy(Expression expression) {
        return definesAny(Expressions.getReferencedSymbols(expression));
    }

    boolean definesAny(Set<Symbol> symbols) {
        return !Collections.disjoint(symbols, calls.getSymbols());
    }

    /** Adds the grouping keys to {@code projection}. Must precede {@link #rewriteOverGroups}. */
    void setGroupingSets(List<List<Expression>> sets, Projection projection) {
        groupingSets = sets;
        sets.forEach(set -> set.forEach(key -> keys.computeIfAbsent(key, projection::add)));
    }

    /** Returns {@code expression}, which was bound over the input rows, as an expression over the groups. */
    Expression rewriteOverGroups(Expression expression) {
        List<Expression> arguments = context.getInlinedArguments(expression);
        Symbol key = keys.get(expression);
        if (key != null && (groupingSets.size() == 1 || !context.isWrittenAs(expression, IMPLIED_FORM))) {
            return new Expression.Column(key);
        }
        if (!arguments.isEmpty()) {
            // The result is another instance, so the recursion ends.
            return rewriteOverGroups(rewriteArguments(expression, arguments));
        }
        if (expression instanceof Expression.Column column) {
            checkGrouped(column.symbol(), context.findOffset(column), false);
            Call call = orderedSetCalls.get(column.symbol());
            if (call != null) {
                return rewriteDirectArgument(call, column);
            }
        }
        Plan subquery = Expressions.getSubquery(expression);
        if (subquery != null) {
            Plans.getFreeSymbols(subquery).forEach(symbol -> checkGrouped(symbol, BindContext.NO_OFFSET, true));
        }
        // A constant operand stays a constant even if it is also a key, which a grouping set may make NULL.
        return Expressions.mapOperands(
                expression, operand -> operand instanceof Expression.Constant ? operand : rewriteOverGroups(operand));
    }

    /** Rewrites each of {@code arguments} in {@code body}, which is that of a function, also inside its subqueries. */
    private Expression rewriteArguments(Expression body, List<Expression> arguments) {
        if (body instanceof Expression.Constant) {
            return body;
        }
        return arguments.contains(body)
                ? rewriteOverGroups(body)
                : Expressions.mapSubquery(
                        Expressions.mapOperands(body, operand -> rewriteArguments(operand, arguments)),
                        query -> rewriteArguments(query, arguments));
    }

    private Plan rewriteArguments(Plan body, List<Expression> arguments) {
        return Plans.mapExpressions(
                Plans.mapInputs(body, input -> rewriteArguments(input, arguments)),
                expression -> rewriteArguments(expression, arguments));
    }

    /** The direct argument is evaluated on the input rows, so each grouping set that makes one of its keys NULL needs its own call. */
    private Expression rewriteDirectArgument(Call call, Expression result) {
        Expression argument = call.arguments().getFirst();
        if (argument instanceof Expression.Constant) {
            return result;
        }

        Set<Symbol> usedSymbols;
        try {
            usedSymbols = Expressions.getReferencedSymbols(rewriteOverGroups(argument));
        } catch (WharfException error) {
            if (error.getSqlState() != SqlState.GROUPING_ERROR || !context.isInStoredText()) {
                throw error;
            }
            // Earlier releases accepted an ungrouped column in a view, and read it from one row of the group.
            return result;
        }
        Map<Expression, Symbol> usedKeys = Maps.filterValues(keys, usedSymbols::contains);
        List<Expression.When> whens = groupingSets.stream()
                .map(set -> Maps.filterKeys(usedKeys, key -> !set.contains(key)))
                .filter(nullKeys -> !nullKeys.isEmpty())
                .distinct()
                .map(nullKeys -> new Expression.When(
                        Expressions.combineConjuncts(usedKeys.keySet().stream()
                                .map(key -> testGrouping(key, nullKeys.containsKey(key)))
                                .toList()),
                        addCall(new Call(
                                call.function(),
                                List.of(
                                        replaceWithNull(argument, nullKeys),
                                        call.arguments().getLast()),
                                call.distinct(),
                                call.filter(),
                                call.orderBy()))))
                .toList();
        return whens.isEmpty() ? result : new Expression.Case(result.type(), whens, result);
    }

    private Expression testGrouping(Expression key, boolean isAbsent) {
        Call call = new Call(
                FunctionCatalog.resolveAggregate(GROUPING, List.of(key.type())), List.of(key), false, null, List.of());
        return new Expression.Comparison(
                ComparisonOperator.EQUAL, addCall(call), new Expression.Constant(SqlType.INTEGER, isAbsent ? 1L : 0L));
    }

    private Expression replaceWithNull(Expression expression, Map<Expression, Symbol> nullKeys) {
        Plan subquery = Expressions.getSubquery(expression);
        if (subquery != null && !Collections.disjoint(Plans.getFreeSymbols(subquery), nullKeys.values())) {
            throw WharfException.createUnsupported(
                    "in the fraction of a percentile, a subquery on a key that a grouping set omits");
        }
        return nullKeys.containsKey(expression)
                ? Coercions.createNull(expression.type())
                : keys.containsKey(expression)
                        ? expression
                        : Expressions.mapOperands(expression, operand -> replaceWithNull(operand, nullKeys));
    }

    private void checkGrouped(Symbol symbol, int offset, boolean inSubquery) {
        Expression column = new Expression.Column(symbol);
        if (!rowSymbols.contains(symbol) || keys.containsKey(column) || dependentKeys.contains(symbol)) {
            return;
        }
        String name = "?column?";
        for (Namespace.Relation relation : namespace.relations()) {
            // A whole-row reference in a view also has the columns that were added later.
            for (Field field : Iterables.concat(
                    Objects.requireNonNullElse(relation.rowTypeFields(), List.<Field>of()), relation.fields())) {
                if (field.value().equals(column)) {
                    if (!relation.primaryKey().isEmpty()
                            && groupingSets.stream().allMatch(set -> set.containsAll(relation.primaryKey()))) {
                        dependentKeys.add(symbol);
                        context.recordKeyDependency(symbol);
                        return;
                    }
                    name = relation.name() + "." + field.name();
                }
            }
        }
        throw context.createError(
                SqlState.GROUPING_ERROR,
                inSubquery
                        ? "subquery uses ungrouped column \"" + name + "\" from outer query"
                        : "column \"" + name
                                + "\" must appear in the GROUP BY clause or be used in an aggregate function",
                offset);
    }

    /** Builds the node. Every expression over the groups must have been rewritten before. */
    Plan buildPlan(Projection projection) {
        List<Symbol> dependents = projection.addAll(Field.referenceSymbols(dependentKeys));
        List<Plan.AggregateCall> aggregateCalls = new ArrayList<>();
        calls.forEach((call, symbol) -> {
            if (call.function().name().equals(GROUPING) && !keys.keySet().containsAll(call.arguments())) {
                throw new WharfException(
                        SqlState.GROUPING_ERROR,
                        "arguments to GROUPING must be grouping expressions of the associated query level");
            }
            aggregateCalls.add(new Plan.AggregateCall(
                    symbol,
                    call.function(),
                    projection.addAll(call.arguments()),
                    call.distinct(),
                    projection.addIfPresent(call.filter()),
                    projection.addSortKeys(call.orderBy())));
        });
        List<List<Symbol>> sets = groupingSets.stream()
                .map(set -> Stream.concat(set.stream().map(keys::get), dependents.stream())
                        .distinct()
                        .toList())
                .toList();
        return new Plan.Aggregate(
                projection.build(),
                Stream.concat(keys.values().stream(), dependents.stream()).toList(),
                sets,
                aggregateCalls);
    }
}
