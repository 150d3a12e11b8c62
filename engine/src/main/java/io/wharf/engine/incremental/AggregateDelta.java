package io.wharf.engine.incremental;

import io.wharf.data.TypeKind;
import io.wharf.data.Values;
import io.wharf.data.vector.RowBatch;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Derives the row of an aggregate without groups from its old row, and from the aggregates of the added and the removed rows. */
final class AggregateDelta {
    private AggregateDelta() {}

    /** Returns the scan below {@code aggregate} if {@link #applyDelta} supports its calls and its input works row by row. */
    static Plan.@Nullable TableScan findScan(Plan.Aggregate aggregate) {
        Plan node = aggregate.input();
        while ((node instanceof Plan.Filter || node instanceof Plan.Project || node instanceof Plan.SecurityBarrier)
                && KeyPath.listSubqueries(node).isEmpty()) {
            node = Plans.getInputs(node).getFirst();
        }
        return node instanceof Plan.TableScan scan
                        && aggregate.keys().isEmpty()
                        && aggregate.calls().stream().allMatch(AggregateDelta::isSupported)
                ? scan
                : null;
    }

    /** Returns null if the new row depends on rows that did not change, as after the removal of a maximum. */
    static @Nullable RowBatch applyDelta(
            Plan.Aggregate aggregate, RowBatch oldRow, RowBatch addedRow, Supplier<RowBatch> removedRow) {
        List<@Nullable Object> values = new ArrayList<>();
        for (Plan.AggregateCall call : aggregate.calls()) {
            int index = values.size();
            Object old = oldRow.getColumn(index).getValue(0);
            Object added = addedRow.getColumn(index).getValue(0);
            String name = call.function().name();
            if (name.equals("min") || name.equals("max")) {
                if (old == null
                        || (added != null && Values.compareValues(added, old) * (name.equals("max") ? 1L : -1L) >= 0)) {
                    values.add(added);
                    continue;
                }
                Object removed = removedRow.get().getColumn(index).getValue(0);
                if (removed != null && Values.compareValues(removed, old) == 0) {
                    return null;
                }
                values.add(old);
                continue;
            }
            Object removed = removedRow.get().getColumn(index).getValue(0);
            BigDecimal total =
                    convertToDecimal(old).add(convertToDecimal(added)).subtract(convertToDecimal(removed));
            // A sum is NULL without values, and has the largest scale of its values.
            if (removed != null
                    && ((added == null && total.signum() == 0)
                            || (convertToDecimal(removed).scale() == total.scale()
                                    && convertToDecimal(added).scale() < total.scale()))) {
                return null;
            }
            values.add(old == null ? added : old instanceof Long ? (Object) total.longValueExact() : total);
        }
        return RowBatch.of(aggregate.getOutputTypes(), List.of(values));
    }

    private static boolean isSupported(Plan.AggregateCall call) {
        return switch (call.function().name()) {
            case "min", "max" -> true;
            case "count", "sum" ->
                !call.distinct()
                        && Set.of(TypeKind.BIGINT, TypeKind.NUMERIC)
                                .contains(call.symbol().type().kind());
            default -> false;
        };
    }

    private static BigDecimal convertToDecimal(@Nullable Object value) {
        return value instanceof BigDecimal decimal ? decimal : BigDecimal.valueOf(value == null ? 0 : (Long) value);
    }
}
