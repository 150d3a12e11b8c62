package io.wharf.engine.views;

import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Splits an aggregation into a <em>partial</em> one, of counts, exact sums and extremes, and the plan that computes the results from that.
 * The partial one also groups by the scale of each unconstrained numeric that it sums, and by the text of each key whose equal values
 * can differ. So the scale and the spelling of a removed row leave with it.
 */
final class AdditiveAggregate {
    private static final Set<TypeKind> EXACT_NUMBER_KINDS =
            Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.NUMERIC);

    private record Measure(
            String name, List<Symbol> arguments, @Nullable Symbol filter) {}

    private final Plan.Aggregate original;
    private final SymbolAllocator symbols;
    private final Map<Measure, Plan.AggregateCall> callsByMeasure = new LinkedHashMap<>();
    private final Map<Expression, Plan.Assignment> extraKeys = new LinkedHashMap<>();
    private final Plan.Aggregate partial;

    /** {@code original} must {@linkplain #isAdditive be additive}. */
    AdditiveAggregate(Plan.Aggregate original, SymbolAllocator symbols) {
        this.original = original;
        this.symbols = symbols;
        var _ = addMeasure("count", List.of(), null);
        original.calls().forEach(call -> {
            var _ = computeResult(call, UnaryOperator.identity());
        });
        original.keys().stream()
                .filter(key -> !Calls.hasExactEquality(key.type()))
                .forEach(key -> addKey(Calls.castValue(Calls.readSymbol(key), SqlType.TEXT)));
        List<Symbol> keys = new ArrayList<>(original.keys());
        extraKeys.values().forEach(key -> keys.add(key.symbol()));
        partial = Calls.groupRows(
                Plans.appendOutputs(original.input(), List.copyOf(extraKeys.values())),
                List.copyOf(keys),
                List.copyOf(callsByMeasure.values()));
    }

    static boolean isAdditive(Plan.Aggregate aggregate) {
        return aggregate.calls().stream()
                .allMatch(call -> switch (call.function().name()) {
                    case "min", "max", "grouping" -> true;
                    case "count" -> !call.distinct();
                    case "sum", "avg" ->
                        !call.distinct()
                                && EXACT_NUMBER_KINDS.contains(
                                        call.arguments().getFirst().type().kind());
                    default -> false;
                });
    }

    Plan.Aggregate getPartial() {
        return partial;
    }

    boolean hasExtremes() {
        return callsByMeasure.keySet().stream().anyMatch(measure -> isExtreme(measure.name));
    }

    private static boolean isExtreme(String name) {
        return name.equals("min") || name.equals("max");
    }

    private Symbol addMeasure(String name, List<Symbol> arguments, @Nullable Symbol filter) {
        return callsByMeasure
                .computeIfAbsent(
                        new Measure(name, arguments, filter),
                        _ -> Calls.createAggregate(name, arguments, filter, symbols))
                .symbol();
    }

    private void addKey(Expression key) {
        extraKeys.computeIfAbsent(key, _ -> Calls.defineSymbol(key, symbols));
    }

    /** Returns the value of {@code call}. {@code combine} maps a measure's symbol to that of its value for the whole group. */
    private Expression computeResult(Plan.AggregateCall call, UnaryOperator<Symbol> combine) {
        String name = call.function().name();
        if (name.equals("grouping")) {
            return Calls.readSymbol(call.symbol());
        }
        boolean isSum = name.equals("sum") || name.equals("avg");
        Expression value =
                Calls.readSymbol(combine.apply(addMeasure(isSum ? "sum" : name, call.arguments(), call.filter())));
        if (isSum) {
            Symbol count = addMeasure("count", call.arguments(), call.filter());
            Symbol argument = call.arguments().getFirst();
            if (NumericTypes.isUnconstrained(argument.type())) {
                addKey(FunctionCatalog.createCall(
                        FunctionCatalog.resolveScalar("scale", List.of(argument.type())),
                        List.of(Calls.readSymbol(argument))));
            }
            if (name.equals("avg")) {
                // The sum is NULL if the count is 0.
                value = Calls.applyOperator(
                        "/",
                        Calls.castValue(value, SqlType.NUMERIC),
                        Calls.castValue(Calls.readSymbol(combine.apply(count)), SqlType.NUMERIC));
            }
        }
        value = Calls.castValue(value, call.symbol().type());
        return name.equals("count") ? replaceNull(value) : value;
    }

    private static Expression replaceNull(Expression number) {
        return new Expression.Coalesce(
                number.type(), List.of(number, Calls.castValue(Calls.createInteger(0), number.type())));
    }

    /** Returns the outputs of the original from {@code partials}. {@code storeGroups} replaces an aggregation that this needs. */
    Plan computeResults(Plan partials, UnaryOperator<Plan> storeGroups) {
        Plan groups = partials;
        Map<Symbol, Symbol> totals = new HashMap<>();
        if (!extraKeys.isEmpty()
                || !original.groupingSets().equals(List.of(original.keys()))
                || original.calls().stream().anyMatch(AdditiveAggregate::isGrouping)) {
            List<Plan.AggregateCall> calls = new ArrayList<>(original.calls().stream()
                    .filter(AdditiveAggregate::isGrouping)
                    .toList());
            callsByMeasure.forEach((measure, call) -> {
                calls.add(Calls.createAggregate(
                        isExtreme(measure.name) ? measure.name : "sum", List.of(call.symbol()), null, symbols));
                totals.put(call.symbol(), calls.getLast().symbol());
            });
            groups = storeGroups.apply(new Plan.Aggregate(partials, original.keys(), original.groupingSets(), calls));
        }
        List<Plan.Assignment> results = new ArrayList<>(Plans.passSymbols(original.keys()));
        original.calls()
                .forEach(call -> results.add(new Plan.Assignment(
                        call.symbol(), computeResult(call, measure -> totals.getOrDefault(measure, measure)))));
        return new Plan.Project(groups, results);
    }

    private static boolean isGrouping(Plan.AggregateCall call) {
        return call.function().name().equals("grouping");
    }

    /** Returns the partial aggregates of the added and of the removed input rows, each with its sign, or null if there are none. */
    @Nullable
    Plan aggregateDelta(PlanDeltas deltas) {
        return deltas.storeDelta(deltas.deriveDelta(partial.input()).stream()
                .map(term -> Plans.selectOutputs(
                        Calls.groupRows(term, Calls.appendElement(partial.keys(), deltas.sign), partial.calls()),
                        Calls.appendElement(partial.outputs(), deltas.sign)))
                .toList());
    }

    /**
     * Returns the groups that {@code oldRows} and the result {@code partials} of {@link #aggregateDelta} leave. A last output tells whether a
     * removed row may have been a group's only minimum or maximum.
     */
    Plan mergeGroups(Plan partials, TableDefinition oldRows, RefreshTables tables) {
        Plan stored = Plans.appendOutputs(
                tables.scanTable(oldRows, Calls.copySymbols(partial.outputs(), symbols)),
                List.of(Calls.defineSymbol(Calls.createInteger(1), symbols)));
        List<Symbol> columns = Calls.copySymbols(partials.outputs(), symbols);
        Expression sign = Calls.readSymbol(columns.getLast());
        Plan.Assignment isAdded = Calls.defineSymbol(Calls.compareWithZero(sign, ComparisonOperator.GREATER), symbols);
        Plan.Assignment isRemoved = Calls.defineSymbol(Calls.compareWithZero(sign, ComparisonOperator.LESS), symbols);
        List<Symbol> keys = columns.subList(0, partial.keys().size());

        List<Plan.AggregateCall> calls = new ArrayList<>();
        Map<Measure, Expression> values = new LinkedHashMap<>();
        List<Expression> losses = new ArrayList<>(List.of(Expressions.FALSE));
        for (Measure measure : callsByMeasure.keySet()) {
            Symbol column = columns.get(keys.size() + values.size());
            String name = isExtreme(measure.name) ? measure.name : "sum";
            calls.add(Calls.createAggregate(name, List.of(column), isAdded.symbol(), symbols));
            Expression added = Calls.readSymbol(calls.getLast().symbol());
            calls.add(Calls.createAggregate(name, List.of(column), isRemoved.symbol(), symbols));
            Expression removed = Calls.readSymbol(calls.getLast().symbol());
            if (isExtreme(name)) {
                losses.add(new Expression.Comparison(ComparisonOperator.EQUAL, removed, added));
            }
            values.put(
                    measure,
                    Calls.castValue(
                            isExtreme(name)
                                    ? added
                                    : Calls.applyOperator("-", replaceNull(added), replaceNull(removed)),
                            column.type()));
        }
        List<Expression> outputs = new ArrayList<>(Calls.readSymbols(keys));
        values.forEach((measure, value) -> outputs.add(
                measure.name.equals("sum")
                        ? Expressions.guardValue(value, hasRows(values, measure.arguments, measure.filter))
                        : value));
        outputs.add(new Expression.Coalesce(SqlType.BOOLEAN, List.of(new Expression.Or(losses), Expressions.FALSE)));
        Plan merged = Calls.groupRows(
                Plans.appendOutputs(
                        new Plan.SetOperation(Plan.SetOperator.UNION, true, partials, stored, columns),
                        List.of(isAdded, isRemoved)),
                keys,
                calls);
        return Calls.projectValues(
                keys.isEmpty() ? merged : new Plan.Filter(merged, hasRows(values, List.of(), null)), outputs, symbols);
    }

    private static Expression hasRows(
            Map<Measure, Expression> values, List<Symbol> arguments, @Nullable Symbol filter) {
        return Calls.compareWithZero(
                Objects.requireNonNull(values.get(new Measure("count", arguments, filter))),
                ComparisonOperator.GREATER);
    }
}
