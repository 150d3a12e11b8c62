package io.wharf.executor.point;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.merge.KeyedWrite;
import io.wharf.executor.merge.MergeOperator;
import io.wharf.executor.merge.RowProgram;
import io.wharf.sql.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The prepared queries of a numbered {@link PointWritePlan}. Thread-safe. */
final class PointProgram {
    /** The most bytes of source rows, and of target rows. A write with more gets 53200, and must run as a query. */
    static final long MAX_ROW_BYTES = 16 << 20;

    private final List<SqlType> changeTypes;
    private final List<SqlType> sourceTypes;
    private final PreparedQuery sourceQuery;
    private final @Nullable TargetReader targetReader;
    private final @Nullable MergeOperator merge;

    PointProgram(PointWritePlan plan, boolean mayDeleteRows, QueryExecutor executor) {
        changeTypes = plan.rowPlan().getOutputTypes();
        KeyedWrite.Lookup lookup = plan.lookup();
        Plan source;
        if (lookup == null) {
            source = RowProgram.replaceInput(plan.rowPlan(), plan.source());
            targetReader = null;
            merge = null;
        } else {
            merge = new MergeOperator(new KeyedWrite(plan.source(), plan.rowPlan(), lookup), executor);
            source = merge.getSource();
            targetReader = new TargetReader(lookup.target(), merge.getTargetColumns(), mayDeleteRows, executor);
        }
        sourceTypes = source.getOutputTypes();
        sourceQuery = executor.prepareQuery(source);
    }

    /** Returns null for a plain INSERT, whose source rows are its changes. */
    @Nullable
    TargetReader findTargetReader() {
        return targetReader;
    }

    List<SqlType> getChangeTypes() {
        return changeTypes;
    }

    /** Returns the source rows of all {@code contexts}: the key if there is a target, other columns, and the row number. */
    RowBatch readSource(List<ExecutionContext> contexts) {
        List<RowBatch> batches = new ArrayList<>();
        contexts.forEach(context -> batches.addAll(sourceQuery.execute(context).readAllBatches(MAX_ROW_BYTES)));
        return RowBatch.concatenate(sourceTypes, batches);
    }

    /** Returns the changes of {@code source}, whose keys have the rows {@code targets}, in no order. */
    List<RowBatch> computeChanges(RowBatch source, TargetRows targets, ExecutionContext context) {
        IntArrayList matched = new IntArrayList(targets.rows().rowCount());
        IntArrayList unmatched = new IntArrayList();
        for (int index = 0; index < source.rowCount(); index++) {
            (targets.rowIndexes()[index] < 0 ? unmatched : matched).add(index);
        }
        MergeOperator operator = Objects.requireNonNull(merge);
        TargetReader reader = Objects.requireNonNull(targetReader);
        int[] targetIndexes = targets.selectKeys(matched.toIntArray()).rowIndexes();
        List<RowBatch> changes = new ArrayList<>(operator.computeMatchedChanges(
                matched.size(),
                selectRows(source, matched),
                symbol -> targets.rows()
                        .getColumn(reader.getColumnIndex(symbol))
                        .gather(targetIndexes, targetIndexes.length),
                context));
        changes.addAll(operator.computeUnmatchedChanges(unmatched.size(), selectRows(source, unmatched), context));
        return changes;
    }

    private static IntFunction<ColumnVector> selectRows(RowBatch source, IntArrayList indexes) {
        return indexes.size() == source.rowCount()
                ? source::getColumn
                : index -> source.getColumn(index).gather(indexes.elements(), indexes.size());
    }
}
