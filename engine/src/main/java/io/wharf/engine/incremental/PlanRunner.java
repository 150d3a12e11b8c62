package io.wharf.engine.incremental;

import io.wharf.common.memory.MemoryUse;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Runs parts of one statement's plan, over tables and over rows in memory. */
public final class PlanRunner {
    private final QueryExecutor executor;
    private final BiFunction<DatabaseSnapshot, Map<String, List<RowBatch>>, ExecutionContext> contextFactory;
    private final Map<String, List<RowBatch>> relations = new HashMap<>();

    public PlanRunner(
            QueryExecutor executor,
            BiFunction<DatabaseSnapshot, Map<String, List<RowBatch>>, ExecutionContext> contextFactory) {
        this.executor = executor;
        this.contextFactory = contextFactory;
    }

    /** Returns assignments of {@code expressions} to symbols that the binder, which counts from 0, has not used. */
    public static List<Plan.Assignment> createAssignments(List<Expression> expressions) {
        return IntStream.range(0, expressions.size())
                .mapToObj(index -> new Plan.Assignment(
                        createSymbol(index + 1, expressions.get(index).type()), expressions.get(index)))
                .toList();
    }

    static Symbol createSymbol(int number, SqlType type) {
        return new Symbol(Integer.MAX_VALUE / 2 - number, type);
    }

    static void checkResultSize(long sizeBytes) {
        if (sizeBytes > MemoryUse.SMALL_WRITES.getLimitBytes()) {
            throw new RerunRequiredException("reads too many rows for the changed keys");
        }
    }

    /** Returns {@code expressions} for each of {@code rows}, whose columns are {@code symbols}. */
    RowBatch projectRows(RowBatch rows, List<Symbol> symbols, List<Expression> expressions, DatabaseSnapshot snapshot) {
        List<Integer> indexes = expressions.stream()
                .map(expression ->
                        expression instanceof Expression.Column(Symbol symbol) ? symbols.indexOf(symbol) : -1)
                .toList();
        if (!indexes.contains(-1)) {
            return rows.selectColumns(indexes);
        }
        Plan plan = new Plan.Project(addRelation(rows, symbols), createAssignments(expressions));
        return rows.rowCount() == 0 ? RowBatch.of(plan.getOutputTypes(), List.of()) : runPlan(plan, snapshot);
    }

    /** Returns {@code expressions} for each row of {@code plan}. */
    RowBatch projectPlan(Plan plan, List<Expression> expressions, DatabaseSnapshot snapshot) {
        return plan instanceof Plan.InputRelation
                ? projectRows(runPlan(plan, snapshot), plan.outputs(), expressions, snapshot)
                : runPlan(new Plan.Project(plan, createAssignments(expressions)), snapshot);
    }

    /** Returns a plan that yields {@code rows} until {@link #clearRelations}. */
    Plan addRelation(RowBatch rows, List<Symbol> outputs) {
        String name = "recomputed_" + relations.size();
        relations.put(name, List.of(rows));
        return new Plan.InputRelation(name, outputs);
    }

    void clearRelations() {
        relations.clear();
    }

    RowBatch runPlan(Plan plan, DatabaseSnapshot snapshot) {
        if (plan instanceof Plan.InputRelation input && relations.containsKey(input.name())) {
            return relations.get(input.name()).getFirst();
        }
        List<RowBatch> batches = new ArrayList<>();
        try (RowStream rows =
                executor.prepareQuery(plan).execute(contextFactory.apply(snapshot, Map.copyOf(relations)))) {
            long sizeBytes = 0;
            for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                sizeBytes += batch.getSizeBytes();
                checkResultSize(sizeBytes);
                batches.add(batch);
            }
        }
        return RowBatch.concatenate(plan.getOutputTypes(), batches);
    }

    /** Returns the table that {@code scan} reads, which may be a past version. */
    TableSnapshot getTable(Plan.TableScan scan, DatabaseSnapshot snapshot) {
        return contextFactory
                .apply(snapshot, Map.of())
                .snapshot()
                .getTable(scan.table().id());
    }
}
