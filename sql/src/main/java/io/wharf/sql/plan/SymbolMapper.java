package io.wharf.sql.plan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Replaces the symbols of plan nodes. */
public record SymbolMapper(UnaryOperator<Symbol> mapper) {
    /** Returns a copy of {@code plan} that defines only new symbols. */
    public static Plan copyPlan(Plan plan, SymbolAllocator symbols) {
        Set<Symbol> freeSymbols = Plans.getFreeSymbols(plan);
        Map<Symbol, Symbol> copies = new HashMap<>();
        SymbolMapper copier = new SymbolMapper(symbol -> freeSymbols.contains(symbol)
                ? symbol
                : copies.computeIfAbsent(symbol, _ -> symbols.createSymbol(symbol.type())));
        return Plans.rewriteExpressions(
                Plans.rewrite(plan, copier::mapNode),
                node -> node instanceof Expression.Column(Symbol symbol)
                        ? new Expression.Column(copier.mapper.apply(symbol))
                        : node);
    }

    /** Maps the symbols that {@code node} itself holds outside expressions. */
    public Plan mapNode(Plan node) {
        return switch (node) {
            case Plan.TableScan scan ->
                new Plan.TableScan(scan.table(), mapAll(scan.columns()), mapNullable(scan.rowAddress()));
            case Plan.InputRelation input -> new Plan.InputRelation(input.name(), mapAll(input.outputs()));
            case Plan.Values values -> new Plan.Values(mapAll(values.outputs()), values.rows());
            case Plan.TableFunction call ->
                new Plan.TableFunction(call.name(), call.arguments(), call.withOrdinality(), mapAll(call.outputs()));
            case Plan.Project project ->
                new Plan.Project(
                        project.input(),
                        project.assignments().stream()
                                .map(item -> new Plan.Assignment(mapper.apply(item.symbol()), item.expression()))
                                .toList());
            case Plan.Aggregate aggregate ->
                new Plan.Aggregate(
                        aggregate.input(),
                        mapAll(aggregate.keys()),
                        aggregate.groupingSets().stream().map(this::mapAll).toList(),
                        aggregate.calls().stream().map(this::mapCall).toList());
            case Plan.Window window ->
                new Plan.Window(
                        window.input(),
                        window.calls().stream().map(this::mapCall).toList());
            case Plan.Sort sort -> new Plan.Sort(sort.input(), mapKeys(sort.keys()));
            case Plan.DistinctOn distinct ->
                new Plan.DistinctOn(distinct.input(), mapAll(distinct.keys()), mapKeys(distinct.orderBy()));
            case Plan.SetOperation set ->
                new Plan.SetOperation(set.operator(), set.all(), set.left(), set.right(), mapAll(set.outputs()));
            case Plan.CommonTableScan scan -> new Plan.CommonTableScan(scan.id(), mapAll(scan.outputs()));
            case Plan.Filter _, Plan.SecurityBarrier _, Plan.Join _, Plan.Limit _, Plan.With _ -> node;
        };
    }

    private Plan.AggregateCall mapCall(Plan.AggregateCall call) {
        return new Plan.AggregateCall(
                mapper.apply(call.symbol()),
                call.function(),
                mapAll(call.arguments()),
                call.distinct(),
                mapNullable(call.filter()),
                mapKeys(call.orderBy()));
    }

    private WindowCall mapCall(WindowCall call) {
        return new WindowCall(
                mapper.apply(call.symbol()),
                call.function(),
                mapAll(call.arguments()),
                mapNullable(call.filter()),
                mapAll(call.partitionBy()),
                mapKeys(call.orderBy()),
                call.frame());
    }

    private List<Symbol> mapAll(List<Symbol> symbols) {
        return symbols.stream().map(mapper).toList();
    }

    private @Nullable Symbol mapNullable(@Nullable Symbol symbol) {
        return symbol == null ? null : mapper.apply(symbol);
    }

    private List<SortKey> mapKeys(List<SortKey> keys) {
        return keys.stream()
                .map(key -> new SortKey(mapper.apply(key.symbol()), key.descending(), key.nullsFirst()))
                .toList();
    }
}
