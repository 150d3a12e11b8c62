package io.wharf.executor.local.projection;

import com.google.common.collect.Lists;
import io.wharf.common.WharfException;
import io.wharf.data.IndexDefinition;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.cache.UnindexedScans;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.scan.ProjectionScan;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.system.IndexColumns;
import io.wharf.table.TableSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records for {@code wharf_index_advice} the projections that would serve one plan. It is thread-safe once the plan is compiled. */
public final class ProjectionAdvisor {
    /** A run is costly from this fraction of the smallest table that gets advice. */
    private static final int COSTLY_ROW_DIVISOR = 10;

    /** One operator's use of a table. It is designed on its first costly run. */
    private final class TableUse {
        private final Pipeline input;
        private final @Nullable TotalsJoin join;
        private final Predicate<ProjectionDesign> tryAddOperator;
        private final BiPredicate<ProjectionDesign, ProjectionScan> isServed;
        private volatile @Nullable List<IndexDefinition> advice;

        TableUse(
                Pipeline input,
                @Nullable TotalsJoin join,
                Predicate<ProjectionDesign> tryAddOperator,
                BiPredicate<ProjectionDesign, ProjectionScan> isServed) {
            this.input = input;
            this.join = join;
            this.tryAddOperator = tryAddOperator;
            this.isServed = isServed;
        }

        /** Returns the missing projection, or none. */
        List<IndexDefinition> listAdvice(Execution execution) {
            TableSnapshot table = input.access().getTable(execution);
            List<IndexDefinition> indexes = table.getRowCount() < cache.getMinAdvisedRowCount() ? List.of() : advice;
            if (indexes == null) {
                ProjectionDesign design = new ProjectionDesign(
                        input, join, column -> getScans(table).hasFewValues(table, column), execution);
                indexes = tryAddOperator.test(design)
                                && input.access().getProjections().listScans().stream()
                                        .noneMatch(scan -> design.acceptsKeys(scan) && isServed.test(design, scan))
                        ? List.of(design.describeIndex())
                        : List.of();
                advice = indexes;
            }
            return indexes;
        }
    }

    private final ColumnCache cache;
    private final List<TableUse> uses = new ArrayList<>(0);

    public ProjectionAdvisor(ColumnCache cache) {
        this.cache = cache;
    }

    /** {@code input} computes the input of {@code plan}. */
    public void addAggregate(Plan.Aggregate plan, Operator input) {
        if (!GroupingSets.isSupported(plan)) {
            if (input instanceof Pipeline pipeline) {
                addFirstRows(pipeline, List.of(), null, ProjectionAggregate.listInputs(plan));
            }
            return;
        }
        TotalsJoin.listJoins(input).forEach(join -> addAggregate(plan, join.getRight(), join));
        if (input instanceof Pipeline pipeline) {
            addAggregate(plan, pipeline, null);
        }
    }

    private void addAggregate(Plan.Aggregate plan, Pipeline input, @Nullable TotalsJoin join) {
        uses.add(new TableUse(
                input,
                join,
                design -> design.tryAddAggregate(plan),
                (design, scan) -> !TotalsPlan.compilePlans(plan, input, join, scan)
                                .isEmpty()
                        || (design.needsEntries()
                                && EntryPlan.findMissingColumn(input, scan, ProjectionAggregate.listInputs(plan))
                                        == null)));
    }

    /** Adds a search for the first rows by {@code order} of each value of {@code keys}, of which it needs {@code outputs}. Without an order, it needs all rows. */
    public void addFirstRows(Pipeline input, List<Symbol> keys, @Nullable SortKey order, List<Symbol> outputs) {
        uses.add(new TableUse(
                input,
                null,
                design -> design.tryAddFirstRows(keys, order, outputs),
                (design, scan) -> EntryPlan.findMissingColumn(input, scan, outputs) == null
                        && (order == null
                                || !design.hasMeasures()
                                || ExtremeRanges.findMeasure(input, order, scan) != null)));
    }

    /** Adds {@code ORDER BY ... LIMIT}, which finds the other outputs by the primary key. */
    public void addTopRows(Pipeline input, List<SortKey> keys, List<Symbol> outputs) {
        Plan.TableScan scan = input.access().getScan();
        List<Symbol> primaryKey = Lists.transform(scan.table().primaryKey(), scan.columns()::get);
        if (!keys.isEmpty()) {
            addFirstRows(
                    input,
                    List.of(),
                    keys.getFirst(),
                    Stream.concat(
                                    keys.stream().map(SortKey::symbol),
                                    (primaryKey.isEmpty() ? outputs : primaryKey).stream())
                            .toList());
        }
    }

    /** Records the advice if {@code execution} has read many rows, or has left the query to the general executor. */
    public void recordRun(Execution execution, boolean isAnswered) {
        if ((isAnswered
                        && execution.getChargedRowCount() + execution.getProjectionWork()
                                < cache.getMinAdvisedRowCount() / COSTLY_ROW_DIVISOR)
                || execution.isExplaining()) {
            return;
        }
        for (TableUse use : uses) {
            TableSnapshot table = use.input.access().getTable(execution);
            try {
                use.listAdvice(execution).forEach(index -> getScans(table).recordScan(index, table.getRowCount()));
            } catch (WharfException _) {
                // The query does not need the sample that could not be read.
                execution.getContext().cancellation().throwIfCancelled();
            }
        }
    }

    /** Returns the statements that create the projections that were recorded. */
    public List<String> listDefinitions() {
        return uses.stream()
                .flatMap(use -> Objects.requireNonNullElse(use.advice, List.<IndexDefinition>of()).stream()
                        .map(index -> new IndexColumns(
                                        use.input.access().getScan().table(), index)
                                .formatUnnamedDefinition()))
                .distinct()
                .toList();
    }

    private UnindexedScans getScans(TableSnapshot table) {
        return cache.getTable(table.getDefinition().id()).getUnindexedScans();
    }
}
