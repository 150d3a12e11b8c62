package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** The rows that a query's WHERE clause selects, whether or not they are visible. */
@FunctionalInterface
public interface Selection {
    /** Receives each selected row once, by its position or in a block. */
    @FunctionalInterface
    interface Visitor {
        void visitRow(int position);

        /** Returns false to receive the smaller blocks or the rows of {@code block} instead. */
        default boolean visitBlock(Block block) {
            return false;
        }
    }

    void visitRows(Visitor visitor);

    static Selection selectRange(int start, int end) {
        return visitor -> {
            for (int position = Math.max(0, start); position < end; position++) {
                visitor.visitRow(position);
            }
        };
    }

    static Selection selectPositions(int... positions) {
        return visitor -> Arrays.stream(positions).distinct().forEach(visitor::visitRow);
    }

    /** Requires that {@code parts} are disjoint. */
    static Selection selectUnion(List<Selection> parts) {
        return visitor -> parts.forEach(part -> part.visitRows(visitor));
    }

    static Selection filterRange(Dataset dataset, int start, int end, Predicate<Shipment> predicate) {
        return visitor -> {
            Shipment row = new Shipment(dataset);
            for (int position = Math.max(0, start); position < end; position++) {
                row.moveToRow(position, Dataset.Stage.LOADED);
                if (predicate.test(row)) {
                    visitor.visitRow(position);
                }
            }
        };
    }

    /**
     * Selects at least the groups whose sum of sort values can reach {@code minSortValue}. Each block of the result lies
     * within one group.
     */
    default Selection selectLeadingGroups(long minSortValue) {
        return visitor -> visitRows(position -> visitor.visitRow(position));
    }
}
