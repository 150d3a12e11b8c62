package io.wharf.engine.write;

import com.google.common.collect.Lists;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.ValueSizes;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.point.PointWrite;
import io.wharf.executor.point.SourceRows;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.ListedValues;
import io.wharf.sql.command.ResultColumn;
import io.wharf.sql.command.Write;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive executions of one single-row point write, which run together with the effect of running in sequence.
 * Executions with distinct keys are independent, so round {@code n} runs the {@code n}th execution of every key. If their actions
 * take sequence values, each round has consecutive executions instead.
 */
public final class StatementBatch {
    /** The last returned column has the index of the execution that changed the row. */
    record Result(Workspace workspace, WriteOutcome outcome) {}

    /** The executions that share a plan. Drivers that choose a parameter's type by its value cause several plans. */
    private static final class Variant {
        final StatementScope scope;
        final List<List<@Nullable Object>> parameterRows = new ArrayList<>();
        final IntArrayList executionIndexes = new IntArrayList();

        @Nullable
        SourceRows sourceRows;

        Variant(StatementScope scope) {
            this.scope = scope;
        }

        RowBatch readParameters(BoundStatement statement, ZoneId timeZone) {
            return statement.listedColumns().isEmpty()
                    ? RowBatch.of(statement.parameterTypes(), parameterRows)
                    : ListedValues.decodeAllRows(
                            Lists.transform(
                                    parameterRows,
                                    parameters -> Objects.requireNonNull(ListedValues.findAmong(parameters))),
                            statement.listedColumns(),
                            timeZone);
        }

        SourceRows getSourceRows() {
            return Objects.requireNonNull(sourceRows);
        }
    }

    private final List<Variant> variants = new ArrayList<>();
    private final Map<PointWrite, Variant> openVariants = new HashMap<>();

    /** For each round, the indexes of each variant's source rows. */
    private final List<Map<Variant, IntArrayList>> rounds = new ArrayList<>();

    private int executionCount;

    /** Adds an execution of the batchable {@code write}. {@code scopeFactory} is called if it needs a scope of its own. */
    public void addExecution(
            PointWrite write, List<@Nullable Object> parameters, Supplier<StatementScope> scopeFactory) {
        Variant variant = openVariants.get(write);
        if (variant == null
                || (variant != variants.getLast() && (write.hasVolatileSource() || write.hasOrderedActions()))) {
            variant = new Variant(scopeFactory.get());
            variants.add(variant);
            openVariants.put(write, variant);
        }
        variant.parameterRows.add(parameters);
        variant.executionIndexes.add(executionCount++);
    }

    /** Returns the outcome of each execution, given that of the whole batch of {@code write}. */
    public List<WriteOutcome> splitOutcome(Write write, WriteOutcome outcome) {
        WriteOutcome[] outcomes = new WriteOutcome[executionCount];
        Arrays.fill(outcomes, createOutcome(write, 0, List.of()));
        WriteOutcome withoutRows = createOutcome(write, 1, List.of());
        for (RowBatch rows : outcome.listReturnedRows()) {
            RowBatch returned =
                    new RowBatch(rows.columns().subList(0, write.returning().size()), rows.rowCount());
            for (int index = 0; index < rows.rowCount(); index++) {
                outcomes[(int) ((LongVector) rows.columns().getLast()).getLong(index)] =
                        write.returning().isEmpty()
                                ? withoutRows
                                : createOutcome(write, 1, List.of(returned.gather(new int[] {index}, 1)));
            }
        }
        return List.of(outcomes);
    }

    long estimateParameterBytes() {
        return variants.stream()
                .mapToLong(variant -> ValueSizes.estimateSizeBytes(variant.parameterRows))
                .sum();
    }

    int getExecutionCount() {
        return executionCount;
    }

    void prefetchTargets(DatabaseState state) {
        readSources(state);
        variants.forEach(variant ->
                variant.getSourceRows().prefetchTargets(state, variant.scope.createContext(state, Map.of())));
    }

    void releaseTargets() {
        variants.stream()
                .filter(variant -> variant.sourceRows != null)
                .forEach(variant -> variant.getSourceRows().releaseTargets());
    }

    void releaseRows() {
        variants.stream()
                .filter(variant -> variant.sourceRows != null
                        && !variant.sourceRows.getWrite().hasVolatileSource())
                .forEach(variant -> variant.sourceRows = null);
    }

    /** {@code startRound} gets the stager of each round. {@code finishRound} gets the workspaces before and after each round, and returns the one for the next. */
    Result runExecutions(
            Write write,
            Workspace workspace,
            WriteReservation reservation,
            Consumer<ChangeStager> startRound,
            BinaryOperator<Workspace> finishRound) {
        readSources(workspace.getSnapshot());
        Write numbered = new Write(
                write.kind(),
                write.table(),
                write.changes(),
                write.repeatPolicy(),
                Stream.concat(
                                write.returning().stream(),
                                Stream.of(new ResultColumn("execution_index", SqlType.BIGINT)))
                        .toList(),
                write.keys(),
                write.replacesKeys(),
                write.arbiterNames(),
                write.inheritedColumnIndexes(),
                write.keepsUniqueKeys());
        Variant first = variants.getFirst();
        if (first.getSourceRows().getWrite().hasOrderedActions()) {
            first.scope.discardCurrentValues();
        }
        List<RowBatch> returnedRows = new ArrayList<>();
        Workspace changed = workspace;
        for (Map<Variant, IntArrayList> round : rounds) {
            DatabaseSnapshot snapshot = changed.getSnapshot();
            Workspace before = changed;
            List<RowBatch> changes = new ArrayList<>();
            round.forEach((variant, rowIndexes) -> changes.addAll(variant.getSourceRows()
                    .computeNumberedChanges(rowIndexes.toIntArray(), variant.scope.createContext(snapshot, Map.of()))));
            try (ChangeStager stager = new ChangeStager(numbered, changed, reservation, first.scope)) {
                startRound.accept(stager);
                stager.applyBatch(first.getSourceRows().sortChanges(changes));
                changed = stager.finishChanges();
                returnedRows.addAll(stager.getReturnedRows().listRows());
            } finally {
                reservation.finishRun();
            }
            changed = finishRound.apply(before, changed);
        }
        return new Result(
                changed,
                createOutcome(
                        numbered,
                        returnedRows.stream().mapToLong(RowBatch::rowCount).sum(),
                        returnedRows));
    }

    void resumeExecutions() {
        variants.forEach(variant -> variant.scope.resumeStatement());
    }

    private static WriteOutcome createOutcome(Write write, long rowCount, List<RowBatch> returnedRows) {
        return WriteOutcome.createForRows(write, write, rowCount, new ReturnedRows(write, returnedRows));
    }

    /** Binds each variant, and evaluates its source if the plan is new. */
    private void readSources(DatabaseSnapshot snapshot) {
        for (Variant variant : variants) {
            BoundPlan plan = variant.scope.bindPlan(snapshot.getCatalog());
            PointWrite write = plan.getQueries()
                    .findPointWrite()
                    .filter(PointWrite::isBatchable)
                    .orElseThrow(() -> new WharfException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access due to concurrent schema change"));
            if (variant.sourceRows == null || variant.sourceRows.getWrite() != write) {
                rounds.clear();
                if (variant == variants.getFirst()) {
                    variant.scope.discardCurrentValues();
                }
                ExecutionContext context = variant.scope.createContext(snapshot, Map.of());
                variant.sourceRows = write.readBatchSource(
                        variant.readParameters(
                                plan.getBoundStatement(), context.session().getTimeZone()),
                        variant.executionIndexes.toIntArray(),
                        context);
            }
        }
        if (rounds.isEmpty()) {
            assignRounds();
        }
    }

    private void assignRounds() {
        List<SourceRows> sources = Lists.transform(variants, Variant::getSourceRows);
        int[] roundsByExecution = SourceRows.assignRounds(
                sources, executionCount, sources.getFirst().getWrite().hasOrderedActions());
        for (Variant variant : variants) {
            for (int rowIndex = 0; rowIndex < variant.getSourceRows().getRowCount(); rowIndex++) {
                int round = roundsByExecution[variant.getSourceRows().getRowNumber(rowIndex)];
                while (rounds.size() <= round) {
                    rounds.add(new LinkedHashMap<>());
                }
                rounds.get(round)
                        .computeIfAbsent(variant, _ -> new IntArrayList())
                        .add(rowIndex);
            }
        }
    }
}
