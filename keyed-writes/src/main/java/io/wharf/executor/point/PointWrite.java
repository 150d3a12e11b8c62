package io.wharf.executor.point;

import com.google.common.base.Suppliers;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.merge.KeyedWrite;
import io.wharf.executor.merge.SequenceCalls;
import io.wharf.executor.rowwise.RowByRowQuery;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A write that lists its rows or keys and reads its target only by primary key, so that its time does not depend on the
 * size of the table. Thread-safe.
 */
public final class PointWrite {
    private static final String PARAMETERS_NAME = "parameters";

    private final RowCountBound bound;
    private final boolean mayDeleteRows;
    private final Supplier<Boolean> batchable;
    private final Supplier<Boolean> orderedActions;
    private final Supplier<Optional<PreparedQuery>> rowByRowQuery;
    private final Supplier<Boolean> volatileSource;
    private final Supplier<Boolean> volatileChanges;

    private final Supplier<PointProgram> singleProgram;
    private final Supplier<PointProgram> batchProgram;

    private PointWrite(
            Write write,
            PointWritePlan plan,
            RowCountBound bound,
            List<SqlType> parameterTypes,
            QueryExecutor executor) {
        this.bound = bound;
        this.mayDeleteRows = write.repeatPolicy() != Write.RepeatPolicy.SKIP_REPEATED_KEY;

        // Whether one execution may take a unique key that another frees depends on their order.
        boolean mayReassignUniqueKey = write.table().hasUniqueIndex()
                && !write.keepsUniqueKeys()
                && write.kind() != Write.Kind.DELETE
                && write.repeatPolicy() != Write.RepeatPolicy.SKIP_REPEATED_KEY;
        KeyedWrite.Lookup lookup = plan.lookup();
        this.batchable = Suppliers.memoize(() -> (plan.hasSingleRow() || plan.hasListedRows())
                && (lookup == null
                        || (write.replacesKeys()
                                && !mayReassignUniqueKey
                                && SequenceCalls.keepsExecutionOrder(
                                        write.changes(), new KeyedWrite(plan.source(), plan.rowPlan(), lookup)))));
        this.orderedActions = Suppliers.memoize(() -> lookup != null
                && SequenceCalls.countNextValueCalls(new Plan.Filter(plan.rowPlan(), lookup.residual())) > 0);
        this.rowByRowQuery = Suppliers.memoize(() ->
                lookup != null && !lookup.inner() && RowByRowQuery.interleavesActions(write.changes(), plan.rowPlan())
                        ? Optional.of(executor.prepareQuery(write.changes()))
                        : Optional.empty());
        this.volatileSource = Suppliers.memoize(() -> Plans.isVolatile(plan.source()));
        this.volatileChanges = Suppliers.memoize(() -> Plans.isVolatile(write.changes()));
        this.singleProgram = Suppliers.memoize(() -> new PointProgram(plan.numberRows(), mayDeleteRows, executor));
        this.batchProgram = Suppliers.memoize(() -> new PointProgram(
                plan.hasListedRows()
                        ? plan.numberListedRows()
                        : plan.readParametersFrom(PARAMETERS_NAME, parameterTypes),
                mayDeleteRows,
                executor));
    }

    /** Returns empty if {@code write} is no point write. */
    public static Optional<PointWrite> prepareWrite(Write write, List<SqlType> parameterTypes, QueryExecutor executor) {
        PointWritePlan plan = PointWritePlan.analyzeWrite(write);
        return Optional.ofNullable(RowCountBound.findBound(plan.source()))
                .map(bound -> new PointWrite(write, plan, bound, parameterTypes, executor));
    }

    /** Returns the most rows that an execution changes, or empty if {@code parameters} make it a bulk write. */
    public OptionalInt findMaxRowCount(List<@Nullable Object> parameters) {
        long rowCount = bound.computeBound(parameters);
        return rowCount > RowCountBound.MAX_ROW_COUNT ? OptionalInt.empty() : OptionalInt.of((int) rowCount);
    }

    /** Returns whether an execution that lists one row reads and changes at most the row with one key, as {@link #readBatchSource} requires. */
    public boolean isBatchable() {
        return batchable.get();
    }

    /** Returns whether an execution takes a sequence value after it has read its target, so that a batch must not reorder executions. */
    public boolean hasOrderedActions() {
        return orderedActions.get();
    }

    /** Returns the query of the changes if they cannot be computed from {@link #readSource}, because each row's action must precede the next row. */
    public Optional<PreparedQuery> findRowByRowQuery() {
        return rowByRowQuery.get();
    }

    /** Returns whether the values of an execution's row depend on the executions before it, as an identity column does. */
    public boolean hasVolatileSource() {
        return volatileSource.get();
    }

    boolean mayDeleteRows() {
        return mayDeleteRows;
    }

    /** Returns whether two runs on one snapshot can yield different rows. */
    public boolean isVolatile() {
        return volatileChanges.get();
    }

    /** Evaluates the rows that the execution {@code context} lists. */
    public SourceRows readSource(ExecutionContext context) {
        PointProgram program = singleProgram.get();
        RowBatch rows = program.readSource(List.of(context));
        List<ColumnVector> columns = new ArrayList<>(rows.columns());
        columns.set(columns.size() - 1, createRowNumbers(IntStream.range(0, rows.rowCount())));
        return new SourceRows(this, program, new RowBatch(columns, rows.rowCount()));
    }

    /** Evaluates the rows of the executions with {@code executionIndexes}, which become their row numbers. {@code parameterRows} has the parameters or the listed row of each. */
    public SourceRows readBatchSource(RowBatch parameterRows, int[] executionIndexes, ExecutionContext context) {
        List<ColumnVector> columns = new ArrayList<>(parameterRows.columns());
        columns.add(createRowNumbers(IntStream.of(executionIndexes)));
        RowBatch parameters = new RowBatch(columns, parameterRows.rowCount());
        Stream<RowBatch> inputs = hasVolatileSource()
                ? IntStream.range(0, parameters.rowCount()).mapToObj(index -> parameters.gather(new int[] {index}, 1))
                : Stream.of(parameters);
        PointProgram program = batchProgram.get();
        return new SourceRows(
                this, program, program.readSource(inputs.map(context::withInput).toList()));
    }

    private static ColumnVector createRowNumbers(IntStream numbers) {
        long[] values = numbers.asLongStream().toArray();
        return new LongVector(SqlType.BIGINT, values.length, null, values);
    }
}
