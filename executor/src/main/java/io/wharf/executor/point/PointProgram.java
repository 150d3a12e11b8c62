package io.wharf.executor.point;

import com.google.common.base.Suppliers;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.bulk.KeyJoinPlan;
import io.wharf.executor.bulk.RowProgram;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The prepared queries of a numbered {@link PointWritePlan}. Thread-safe. */
final class PointProgram {
    /** An entry of {@code columnIndexes} is the index of a source column, or the complement of that of a target column. */
    private record Branch(List<Integer> columnIndexes, Supplier<PreparedQuery> query) {}

    private final List<SqlType> changeTypes;
    private final List<SqlType> sourceTypes;
    private final PreparedQuery sourceQuery;
    private final @Nullable TargetReader targetReader;
    private final List<Branch> matchedBranches = new ArrayList<>();
    private final List<Branch> unmatchedBranches = new ArrayList<>();

    PointProgram(PointWritePlan plan, QueryExecutor executor) {
        changeTypes = plan.rowPlan().getOutputTypes();
        PointWritePlan.Lookup lookup = plan.lookup();
        Plan source;
        if (lookup == null) {
            source = RowProgram.replaceInput(plan.rowPlan(), plan.source());
            targetReader = null;
        } else {
            // The specialization rewrites its whole input, which must therefore not be a long VALUES list.
            Plan placeholder = new Plan.InputRelation("source", plan.source().outputs());
            KeyJoinPlan join = KeyJoinPlan.createPlan(
                    plan.rowPlan(), placeholder, lookup.target(), lookup.keys(), lookup.residual(), lookup.inner());
            source = RowProgram.replaceInput(join.source(), plan.source());
            List<Symbol> sourceSymbols = source.outputs();
            TargetReader reader = new TargetReader(
                    lookup.target(),
                    join.matchedPrograms().stream()
                            .flatMap(program -> program.inputs().stream())
                            .toList(),
                    executor);
            Function<RowProgram, Branch> preparer = program -> new Branch(
                    program.inputs().stream()
                            .map(symbol -> sourceSymbols.contains(symbol)
                                    ? sourceSymbols.indexOf(symbol)
                                    : ~reader.getColumnIndex(symbol))
                            .toList(),
                    Suppliers.memoize(() -> executor.prepareQuery(program.plan())));
            join.matchedPrograms().stream().map(preparer).forEach(matchedBranches::add);
            join.unmatchedPrograms().stream().map(preparer).forEach(unmatchedBranches::add);
            targetReader = reader;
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
        contexts.forEach(context -> batches.addAll(sourceQuery.execute(context).readAllBatches()));
        return RowBatch.concatenate(sourceTypes, batches);
    }

    /** Returns the changes of {@code source}, whose keys have the rows {@code targets}, in no order. */
    List<RowBatch> computeChanges(RowBatch source, TargetRows targets, ExecutionContext context) {
        IntArrayList matched = new IntArrayList(targets.rows().rowCount());
        IntArrayList unmatched = new IntArrayList();
        for (int index = 0; index < source.rowCount(); index++) {
            (targets.rowIndexes()[index] < 0 ? unmatched : matched).add(index);
        }
        List<RowBatch> changes = new ArrayList<>();
        runBranches(matchedBranches, source, matched, targets, context, changes);
        runBranches(unmatchedBranches, source, unmatched, targets, context, changes);
        return changes;
    }

    private static void runBranches(
            List<Branch> branches,
            RowBatch source,
            IntArrayList indexes,
            TargetRows targets,
            ExecutionContext context,
            List<RowBatch> changes) {
        int rowCount = indexes.size();
        if (rowCount == 0) {
            return;
        }
        int[] targetIndexes = targets.selectKeys(indexes.toIntArray()).rowIndexes();
        for (Branch branch : branches) {
            List<ColumnVector> columns = new ArrayList<>(branch.columnIndexes.size());
            for (int columnIndex : branch.columnIndexes) {
                if (columnIndex < 0) {
                    columns.add(targets.rows().getColumn(~columnIndex).gather(targetIndexes, rowCount));
                } else {
                    ColumnVector column = source.getColumn(columnIndex);
                    columns.add(rowCount == source.rowCount() ? column : column.gather(indexes.elements(), rowCount));
                }
            }
            changes.addAll(branch.query
                    .get()
                    .execute(context.withInput(new RowBatch(columns, rowCount)))
                    .readAllBatches());
        }
    }
}
