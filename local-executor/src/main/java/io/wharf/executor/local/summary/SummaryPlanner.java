package io.wharf.executor.local.summary;

import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.operator.AggregateOperator;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.TopRowSource;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Lets the operators of one plan answer from summaries.
 *
 * @param liveSymbols the symbols whose values the query needs
 * @param rollupPlans receives the plans of each compiled aggregate that has some
 */
public record SummaryPlanner(
        SummaryCache cache, ColumnCache columns, Set<Symbol> liveSymbols, List<RollupPlan> rollupPlans) {
    public SummaryPlanner(SummaryCache cache, ColumnCache columns, Set<Symbol> liveSymbols) {
        this(cache, columns, liveSymbols, new ArrayList<>(0));
    }

    /** Returns whether a rollup has the columns of one of the compiled aggregates. */
    public boolean hasRollup(Execution execution) {
        return rollupPlans.stream().anyMatch(plan -> cache.getRollups().hasRollup(plan, execution));
    }

    /** Returns an operator for {@code plan} that runs {@code scan}, which aggregates {@code input}, until a summary is worthwhile. */
    public Operator compileAggregate(Plan.Aggregate plan, Operator input, AggregateOperator scan) {
        List<Supplier<Measure>> factories = new ArrayList<>();
        for (Plan.AggregateCall call : plan.calls()) {
            Supplier<Measure> factory = Measure.findFactory(call);
            if (factory == null) {
                return scan;
            }
            factories.add(factory);
        }
        if (!(input instanceof Pipeline pipeline)) {
            return scan;
        }
        AggregateSummary.Layout layout =
                new AggregateSummary.Layout(plan.keys(), plan.calls(), factories, SummarizedAggregate.MAX_GROUP_COUNT);
        SummaryShape shape = SummaryShape.findShape(pipeline, layout, this);
        if (shape == null) {
            return scan;
        }
        List<RollupPlan> plans = RollupPlanner.compilePlans(shape, layout, this);
        rollupPlans.addAll(plans);
        return new SummarizedAggregate(
                cache,
                shape.cacheJoins(layout),
                layout,
                plans,
                PartialAggregation.splitPipeline(pipeline, layout, this),
                scan);
    }

    /** Like {@link #compileAggregate} for the first rows of {@code pipeline}, which is the unsorted input of {@code plan}. */
    public TopRowSource compileTopRows(
            Pipeline pipeline, List<SortKey> keys, Plan.Limit plan, TopRowSource.Search search) {
        return keys.isEmpty() ? search : SummarizedTopRows.compileSource(pipeline, keys, plan, search, this);
    }

    boolean readsRowAddress(Plan.TableScan scan) {
        return scan.rowAddress() != null && liveSymbols.contains(scan.rowAddress());
    }
}
