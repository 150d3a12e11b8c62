package io.wharf.executor.local.summary;

import com.google.common.collect.Sets;
import io.wharf.executor.local.operator.JoinStep;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.operator.TopRowSource;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    /** Queries with a lower limit share the summary for this one. */
    private static final int MIN_STORED_LIMIT = 25;

    static TopRowSource compileSource(
            Pipeline pipeline, List<SortKey> keys, Plan plan, TopRowSource.Search search, SummaryPlanner planner) {
        TopRowSource shared = compileByPrimaryKey(pipeline, keys, search, planner);
        if (shared != null) {
            return shared;
        }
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

    /**
     * Returns a source whose summary has only the sort keys and the primary key, so that statements with any select list share it. The
     * other columns are read by key. Returns null unless the pipeline is a filtered scan that is sorted by its own columns.
     */
    private static @Nullable TopRowSource compileByPrimaryKey(
            Pipeline pipeline, List<SortKey> keys, TopRowSource.Search search, SummaryPlanner planner) {
        Plan.TableScan scan = pipeline.access().getScan();
        List<Step> filters = pipeline.steps().stream()
                .takeWhile(Step.Filter.class::isInstance)
                .toList();
        List<Step> projections =
                pipeline.steps().subList(filters.size(), pipeline.steps().size());
        List<Symbol> primaryKey =
                scan.table().primaryKey().stream().map(scan.columns()::get).toList();
        if (primaryKey.isEmpty()
                || !primaryKey.stream().allMatch(symbol -> Vectors.hasExactEquality(symbol.type()))
                || !projections.stream().allMatch(Step.Project.class::isInstance)) {
            return null;
        }
        List<SortKey> columnKeys = new ArrayList<>();
        for (SortKey key : keys) {
            if (!(pipeline.inlineProjections(new Expression.Column(key.symbol()))
                            instanceof Expression.Column(Symbol column))
                    || !scan.columns().contains(column)) {
                return null;
            }
            columnKeys.add(new SortKey(column, key.descending(), key.nullsFirst()));
        }
        if (columnKeys.stream().map(SortKey::symbol).distinct().count() < keys.size()) {
            return null;
        }
        List<Symbol> symbols = Stream.concat(columnKeys.stream().map(SortKey::symbol), primaryKey.stream())
                .distinct()
                .toList();
        TopRowsSummary.Layout layout = new TopRowsSummary.Layout(
                columnKeys, symbols, symbols.stream().map(Symbol::type).toList());
        Set<Symbol> summarizedSymbols = new HashSet<>(symbols);
        pipeline.access()
                .getConditions()
                .forEach(condition -> summarizedSymbols.addAll(Expressions.getReferencedSymbols(condition)));
        filters.forEach(filter -> filter.addReferencedSymbols(summarizedSymbols));
        SummaryShape shape = SummaryShape.findShape(
                new Pipeline(
                        TableAccess.createAccess(
                                scan, pipeline.access().getConditions(), summarizedSymbols, planner.columns()),
                        filters),
                layout,
                planner);
        if (shape == null) {
            return null;
        }
        List<Expression> keyColumns =
                primaryKey.stream().<Expression>map(Expression.Column::new).toList();
        TableAccess lookup = TableAccess.createAccess(
                scan, List.of(), Sets.union(planner.liveSymbols(), Set.copyOf(primaryKey)), planner.columns());
        Step join = new JoinStep(
                new Pipeline(lookup, List.of()),
                scan,
                false,
                keyColumns,
                keyColumns,
                Expressions.TRUE,
                Optional::empty,
                null);
        return new SummarizedTopRows(
                planner.cache(),
                shape,
                layout,
                Stream.concat(Stream.of(join), projections.stream()).toList(),
                search);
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
        int storedLimit = Math.max(limit, MIN_STORED_LIMIT);
        SummaryRequest request = SummaryRequest.bindRequest(
                cache, shape, () -> new TopRowsSummary(layout, storedLimit), storedLimit, execution, _ -> {});
        if (request == null) {
            return search.findRows(limit, execution);
        }
        return request.answerQuery(
                rows -> {
                    int rowCount = Math.min(limit, rows.getRowCount());
                    return Step.applySteps(
                            deferredSteps, rows.selectRows(Vectors.createIndexes(rowCount), rowCount), execution);
                },
                findResult -> search.findRows(limit, execution, findResult));
    }
}
