package io.wharf.executor.local.summary;

import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.operator.TopRowSource;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The first rows of a pipeline: from a summary, or else by {@code search}.
 *
 * @param deferredSteps the projections and outer joins that do not affect the order, and so run only on the result
 */
record SummarizedTopRows(
        SummaryCache cache,
        SummaryShape shape,
        TopRowsSummary.Layout layout,
        List<Step> deferredSteps,
        TopRowSource.Search search)
        implements TopRowSource {

    static TopRowSource compileSource(
            Pipeline pipeline, List<SortKey> keys, Plan plan, TopRowSource.Search search, SummaryPlanner planner) {
        List<Symbol> keySymbols = keys.stream().map(SortKey::symbol).toList();
        Set<Symbol> needed = new HashSet<>(keySymbols);
        List<Step> retained = new ArrayList<>();
        List<Step> deferred = new ArrayList<>();
        for (Step step : pipeline.steps().reversed()) {
            if (step instanceof Step.Project project) {
                Map<Boolean, List<Plan.Assignment>> byNeed = project.assignments().stream()
                        .collect(Collectors.partitioningBy(assignment -> needed.contains(assignment.symbol())));
                byNeed.forEach((isNeeded, assignments) ->
                        (isNeeded ? retained : deferred).addFirst(new Step.Project(assignments, false)));
            } else if (step.isRedundantFor(needed)) {
                deferred.addFirst(step);
                continue;
            } else {
                retained.addFirst(step);
            }
            step.addReferencedSymbols(needed);
        }

        List<Symbol> symbols = Stream.concat(
                        keySymbols.stream(),
                        findInputs(deferred, plan, planner).stream().filter(symbol -> !keySymbols.contains(symbol)))
                .toList();
        TopRowsSummary.Layout layout = new TopRowsSummary.Layout(
                keys, symbols, symbols.stream().map(Symbol::type).toList());
        SummaryShape shape = SummaryShape.findShape(new Pipeline(pipeline.access(), retained), layout, planner);
        return shape == null ? search : new SummarizedTopRows(planner.cache(), shape, layout, deferred, search);
    }

    /** Returns the columns from which {@code steps} compute the live outputs of {@code plan}. */
    private static Set<Symbol> findInputs(List<Step> steps, Plan plan, SummaryPlanner planner) {
        Set<Symbol> symbols = new LinkedHashSet<>(plan.outputs());
        symbols.retainAll(planner.liveSymbols());
        for (Step step : steps.reversed()) {
            step.addReferencedSymbols(symbols);
            for (Object part : step.getDefinition()) {
                switch (part) {
                    case Symbol defined -> symbols.remove(defined);
                    case Plan joined -> joined.outputs().forEach(symbols::remove);
                    default -> {}
                }
            }
        }
        symbols.retainAll(planner.liveSymbols());
        symbols.removeAll(Plans.getFreeSymbols(plan));
        return symbols;
    }

    @Override
    public Rows findRows(int limit, Execution execution) {
        SummaryRequest request = SummaryRequest.bindRequest(
                cache, shape, () -> new TopRowsSummary(layout, limit), limit, execution, _ -> {});
        if (request == null) {
            return search.findRows(limit, execution);
        }
        return request.answerQuery(
                rows -> Step.applySteps(deferredSteps, rows, execution),
                findResult -> search.findRows(limit, execution, findResult));
    }
}
