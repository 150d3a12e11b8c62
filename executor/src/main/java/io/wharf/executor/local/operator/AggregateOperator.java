package io.wharf.executor.local.operator;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.BoundScan;
import io.wharf.executor.local.scan.ZoneScan;
import io.wharf.executor.local.vector.Vectors;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** GROUP BY. Over a {@link Pipeline} it merges the cached aggregations of large zones with the rows of the others. */
public final class AggregateOperator implements Operator, Summarizer<Aggregation> {
    private final Plan.Aggregate plan;
    private final Operator input;
    private final SummaryCache cache;
    private final List<SqlType> keyTypes;
    private final List<Supplier<Accumulator>> factories = new ArrayList<>();
    private final Map<Integer, CollectedCall.Finisher> finishers = new HashMap<>();
    private final @Nullable SummaryShape shape;

    /** {@code plan} is supported. */
    public AggregateOperator(Plan.Aggregate plan, Operator input, SummaryCache cache) {
        this.plan = plan;
        this.input = input;
        this.cache = cache;
        this.keyTypes = plan.keys().stream().map(Symbol::type).toList();
        for (Plan.AggregateCall call : plan.calls()) {
            CollectedCall.Finisher finisher = Finishers.findFinisher(call.function());
            if (finisher != null) {
                finishers.put(factories.size(), finisher);
            }
            factories.add(Objects.requireNonNullElse(Accumulator.findFactory(call.function()), Accumulator.Count::new));
        }
        this.shape = finishers.isEmpty() && input instanceof Pipeline pipeline
                ? SummaryShape.findShape(pipeline, List.of(plan.keys(), plan.calls()), cache)
                : null;
    }

    public static boolean isSupported(Plan.Aggregate plan) {
        return plan.groupingSets().size() == 1
                && plan.groupingSets().getFirst().containsAll(plan.keys())
                && plan.keys().stream().allMatch(key -> Vectors.isComparable(key.type()))
                && plan.calls().stream().allMatch(AggregateOperator::isSupported);
    }

    private static boolean isSupported(Plan.AggregateCall call) {
        boolean hasComparableArguments =
                call.arguments().stream().allMatch(argument -> Vectors.isComparable(argument.type()));
        // The rounding of a floating-point sum depends on its order.
        boolean dependsOnOrder =
                !call.orderBy().isEmpty() && call.symbol().type().kind() == TypeKind.DOUBLE;
        return Accumulator.findFactory(call.function()) != null
                ? hasComparableArguments && !dependsOnOrder
                : Finishers.findFinisher(call.function()) != null
                        && (hasComparableArguments || !call.distinct())
                        && call.orderBy().stream()
                                .allMatch(
                                        key -> Vectors.isComparable(key.symbol().type()));
    }

    @Override
    public Rows execute(Execution execution) {
        Aggregation total = createAggregation();
        if (input instanceof Pipeline pipeline) {
            BoundScan scan = pipeline.access().bindScan(execution, null);
            execution.extendBudget(scan.getGeneralCost());
            List<ZoneScan> directZones = new ZoneSummaries<>(cache, shape, this, execution)
                    .summarizeZones(scan.listZones(), (_, part) -> {
                        execution.chargeRows(part.getEntryCount());
                        total.mergeAggregation(part);
                    });
            addZones(total, directZones, execution);
        } else {
            total.applyRows(input.execute(execution), 1);
        }
        return total.buildRows(execution.getContext().session());
    }

    @Override
    public Class<Aggregation> getSummaryClass() {
        return Aggregation.class;
    }

    @Override
    public Aggregation summarizeZone(ZoneScan zone, Execution execution) {
        Aggregation aggregation = createAggregation();
        addZones(aggregation, List.of(zone), execution);
        return aggregation;
    }

    @Override
    public Aggregation combineSummaries(List<Aggregation> parts, SegmentReader reader, Execution execution) {
        Aggregation aggregation = createAggregation();
        parts.forEach(aggregation::mergeAggregation);
        return aggregation;
    }

    @Override
    public @Nullable Aggregation updateSummary(
            Aggregation summary,
            SegmentReader reader,
            IntArrayList addedPositions,
            IntArrayList removedPositions,
            Execution execution) {
        Pipeline pipeline = (Pipeline) input;
        Rows added = pipeline.applySteps(pipeline.access().getRows(reader, addedPositions), execution);
        Rows removed = pipeline.applySteps(pipeline.access().getRows(reader, removedPositions), execution);
        if (added.getRowCount() + removed.getRowCount() == 0) {
            return summary;
        }
        Aggregation updated = combineSummaries(List.of(summary), reader, execution);
        return updated.applyRows(added, 1) && updated.applyRows(removed, -1) ? updated : null;
    }

    private void addZones(Aggregation aggregation, List<ZoneScan> zones, Execution execution) {
        Pipeline pipeline = (Pipeline) input;
        pipeline.access()
                .readChunks(zones, execution, chunk -> aggregation.applyRows(pipeline.applySteps(chunk, execution), 1));
    }

    private Aggregation createAggregation() {
        return new Aggregation(plan, keyTypes, factories, finishers);
    }
}
