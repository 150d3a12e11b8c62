package io.wharf.executor.local.scan;

import io.wharf.common.AllocationBudget;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.sql.binder.BoundIndex;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.ProjectionReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The projections that may supply the rows of one table scan, and the choice among their entries. One instance serves all executions. */
public final class ProjectionScans {
    /**
     * The most entries that are read without a value for a prefix column. Those are all rows of a time range, which the general executor
     * scans on all cores and a summary follows incrementally.
     */
    public static final long MAX_UNKEYED_ROW_COUNT = 8_000_000;

    /** Fetching this many rows by a B-tree costs about as much as reading a hundred times as many entries. */
    private static final int MAX_SEARCHED_ROW_COUNT = 1000;

    private static final Comparator<ProjectionSelection> BY_SELECTIVITY = Comparator.comparing(
                    ProjectionSelection::hasWholePrefix)
            .thenComparingInt(ProjectionSelection::getBoundColumnCount)
            .thenComparing(selection -> selection.scan().isPartial())
            .thenComparing(ProjectionSelection::hasTimeRange)
            .thenComparingInt(selection -> -selection.scan().getSymbols().size())
            .reversed();

    private final Plan.TableScan scan;
    private final ScanFilter filter;
    private final List<Expression> rangeConditions;
    private final List<Symbol> liveSymbols;
    private final Supplier<List<IndexAccess>> storedIndexes;
    private final List<ProjectionScan> scans = new ArrayList<>();

    /** {@code liveColumns} are those whose values the query needs. */
    ProjectionScans(
            Plan.TableScan scan,
            List<Expression> conditions,
            ScanFilter filter,
            List<ColumnDefinition> liveColumns,
            Supplier<List<IndexAccess>> storedIndexes) {
        this.storedIndexes = storedIndexes;
        this.scan = scan;
        this.filter = filter;
        for (ProjectionLayout layout : ProjectionLayout.listLayouts(scan.table())) {
            // An entry has no row address.
            if (scan.rowAddress() == null && layout.isStorable()) {
                BoundIndex.tryBindIndex(scan.table(), layout.getEntryIndex(), scan.columns())
                        .ifPresent(entries -> scans.add(new ProjectionScan(scan, conditions, layout, entries)));
            }
        }
        this.rangeConditions = scans.isEmpty()
                ? List.of()
                : conditions.stream()
                        .filter(condition -> !filter.residualConditions().contains(condition))
                        .toList();
        this.liveSymbols = scans.isEmpty()
                ? List.of()
                : Stream.concat(
                                liveColumns.stream()
                                        .map(column -> scan.columns()
                                                .get(scan.table().columns().indexOf(column))),
                                conditions.stream()
                                        .flatMap(condition -> Expressions.getReferencedSymbols(condition).stream())
                                        .filter(scan.columns()::contains))
                        .distinct()
                        .toList();
    }

    public List<ProjectionScan> listScans() {
        return scans;
    }

    /** Returns the conditions that a table scan would answer by itself, but a selection of {@code projection} does not. */
    public List<Expression> listUnansweredConditions(ProjectionScan projection) {
        RangeFinder ranges = new RangeFinder(scan);
        return rangeConditions.stream()
                .filter(condition -> !Objects.requireNonNull(ranges.findExactRange(condition))
                        .column()
                        .equals(projection.getTimeColumn()))
                .toList();
    }

    /** Evaluates the scan's conditions for those projections that {@code isCandidate} accepts. */
    public Binding bindScans(Predicate<ProjectionScan> isCandidate, @Nullable KeyFilter keys, Execution execution) {
        List<ProjectionSelection> selections = new ArrayList<>(scans.size());
        ScanBounds bounds = null;
        for (ProjectionScan projection : scans) {
            if (isCandidate.test(projection)) {
                if (bounds == null) {
                    List<ColumnRange> ranges = filter.bindRanges(execution);
                    bounds = new ScanBounds(
                            ranges,
                            filter.bindProbes(ranges, keys == null ? null : new IndexProbe.Keys(keys), execution));
                }
                ProjectionSelection selection = projection.bindSelection(bounds, execution);
                if (selection != null) {
                    selections.add(selection);
                }
            }
        }
        selections.sort(BY_SELECTIVITY);
        return new Binding(selections, bounds == null ? new ScanBounds(List.of(), List.of()) : bounds, execution);
    }

    /** The selections of one execution. */
    public final class Binding {
        private final List<ProjectionSelection> selections;
        private final ScanBounds bounds;
        private final Execution execution;

        private Binding(List<ProjectionSelection> selections, ScanBounds bounds, Execution execution) {
            this.selections = selections;
            this.bounds = bounds;
            this.execution = execution;
        }

        /** Returns first those that are likely to have the fewest rows. */
        public List<ProjectionSelection> listSelections() {
            return selections;
        }

        /** Returns the first selection that {@code isCandidate} accepts and that is worth reading in the order of its times, or null. */
        public @Nullable ProjectionSelection chooseOrderedEntries(Predicate<ProjectionSelection> isCandidate) {
            for (ProjectionSelection selection : selections) {
                if (selection.hasWholePrefix() && isCandidate.test(selection) && !hasBetterIndex(selection)) {
                    return selection;
                }
            }
            return null;
        }

        /** Like {@link #chooseOrderedEntries}, for a selection that lacks the values of a prefix column. */
        public @Nullable ProjectionSelection choosePartialPrefix(Predicate<ProjectionSelection> isCandidate) {
            // The entries of another projection's prefix are probably fewer.
            return selections.stream()
                    .filter(selection -> selection.getBoundColumnCount()
                                    >= selections.getFirst().getBoundColumnCount()
                            && isCandidate.test(selection)
                            && !hasBetterIndex(selection))
                    .findFirst()
                    .orElse(null);
        }

        /**
         * Returns the selection with the fewest rows of those that {@code isCandidate} accepts. Returns null if the table is the better
         * source, or if the selection has over {@code maxRowCount} rows.
         */
        public @Nullable ProjectionSelection chooseEntries(
                Predicate<ProjectionSelection> isCandidate, long maxRowCount) {
            List<ProjectionSelection> narrowed = new ArrayList<>(selections.size());
            for (ProjectionSelection selection : selections) {
                if (isCandidate.test(selection) && isNarrowed(selection) && !hasBetterIndex(selection)) {
                    narrowed.add(selection);
                }
            }
            // Counting costs about as much as a query of totals, so it must decide something.
            if (narrowed.stream().anyMatch(selection -> selection.getBoundColumnCount() > 0)) {
                narrowed.removeIf(selection -> selection.getBoundColumnCount() == 0
                        && !selection.scan().isPartial());
                if (narrowed.size() == 1 && maxRowCount == Long.MAX_VALUE) {
                    return narrowed.getFirst();
                }
            }
            ProjectionSelection best = null;
            long limit = maxRowCount;
            for (ProjectionSelection selection : narrowed) {
                long rowCount = selection.countRows(execution);
                if (selection.getBoundColumnCount() == 0 && rowCount > MAX_UNKEYED_ROW_COUNT) {
                    selection
                            .scan()
                            .recordRefusal("its totals do not apply, and a scan of so many rows is faster", execution);
                } else if (rowCount <= limit) {
                    best = selection;
                    limit = rowCount - 1;
                }
            }
            return best;
        }

        private boolean isNarrowed(ProjectionSelection selection) {
            boolean isNarrowed = selection.getBoundColumnCount() > 0
                    || selection.scan().isPartial()
                    || (selection.hasWholePrefix() && selection.hasTimeRange());
            if (!isNarrowed) {
                selection.scan().recordRefusal("no condition restricts its first key", execution);
            }
            return isNarrowed;
        }

        /** Returns whether the primary key, or a B-tree on another key than the prefix, leaves few rows. */
        private boolean hasBetterIndex(ProjectionSelection selection) {
            TableDefinition table = scan.table();
            boolean hasBetterIndex = !table.primaryKey().isEmpty()
                    && table.primaryKey().stream()
                            .allMatch(index ->
                                    hasValues(table.columns().get(index).id()));
            List<Expression> boundKeys =
                    selection.scan().getEntries().keys().subList(0, selection.getBoundColumnCount());
            for (IndexAccess index : storedIndexes.get()) {
                IndexSearch search = hasBetterIndex ? null : index.bindSearch(bounds, execution);
                hasBetterIndex |= search != null
                        && !boundKeys.containsAll(index.listKeys(search.equalFieldCount()))
                        && search.findRows(MAX_SEARCHED_ROW_COUNT) != null;
            }
            if (hasBetterIndex) {
                selection.scan().recordRefusal("another index has a more selective key", execution);
            }
            return hasBetterIndex;
        }

        private boolean hasValues(int columnId) {
            for (IndexProbe probe : bounds.probes()) {
                if (probe instanceof IndexProbe.Keys keys
                        && keys.filter().columns().stream().anyMatch(column -> column.id() == columnId)) {
                    return true;
                }
            }
            return false;
        }
    }

    private @Nullable ProjectionSelection chooseCoveringEntries(@Nullable KeyFilter keys, Execution execution) {
        return scans.isEmpty()
                ? null
                : bindScans(projection -> hasLiveColumns(projection, execution), keys, execution)
                        .chooseEntries(_ -> true, Long.MAX_VALUE);
    }

    private boolean hasLiveColumns(ProjectionScan projection, Execution execution) {
        for (Symbol symbol : liveSymbols) {
            if (!projection.getSymbols().contains(symbol)) {
                if (execution.isExplaining()) {
                    projection.recordRefusal("it lacks " + describeColumn(symbol), execution);
                }
                return false;
            }
        }
        return true;
    }

    /** Returns whether all needed columns are in a projection without a predicate, whose first prefix column is {@code key}. */
    public boolean coversScanByKey(Expression key) {
        return scans.stream()
                .anyMatch(projection -> projection.getShape().prefixColumnCount() > 0
                        && !projection.isPartial()
                        && projection.getEntries().keys().getFirst().equals(LosslessCasts.stripCasts(key))
                        && projection.getSymbols().containsAll(liveSymbols));
    }

    /** {@code symbol} is one of the scan's. */
    public String describeColumn(Symbol symbol) {
        return "column "
                + scan.table().columns().get(scan.columns().indexOf(symbol)).name();
    }

    /** Returns an upper bound of the rows of {@link #tryReadRows} without keys, or -1 if that would return null. */
    public long countRows(Execution execution) {
        ProjectionSelection selection = chooseCoveringEntries(null, execution);
        return selection == null ? -1 : selection.countRows(execution);
    }

    /** Returns what a scan of the table would, with the hint {@code keys}, or null if no projection is the better source. */
    public @Nullable Rows tryReadRows(@Nullable KeyFilter keys, Execution execution) {
        ProjectionSelection selection = chooseCoveringEntries(keys, execution);
        if (selection == null) {
            return null;
        }
        // The caller applies the residual conditions in any case. Here they only save memory.
        List<Expression> conditions = Stream.concat(
                        listUnansweredConditions(selection.scan()).stream(),
                        filter.residualConditions().stream().takeWhile(Expressions::isRepeatable))
                .toList();
        List<RowBatch> batches = new ArrayList<>();
        selection.readRows(
                liveSymbols.stream().map(selection.scan().getSymbols()::indexOf).toList(),
                ProjectionReader.TimeOrder.UNORDERED,
                null,
                execution,
                batch -> {
                    Rows rows = Rows.of(liveSymbols, batch);
                    for (Expression condition : conditions) {
                        rows = Evaluator.filterRows(condition, rows, execution);
                    }
                    batches.add(rows.getColumns(liveSymbols));
                    // Without a value count, the charge outlasts the step. Operators keep indexes of each row.
                    AllocationBudget.chargeBytes(
                            batches.getLast().getSizeBytes() + 4L * Integer.BYTES * rows.getRowCount(), 0);
                    return true;
                });
        RowBatch rows =
                RowBatch.concatenate(liveSymbols.stream().map(Symbol::type).toList(), batches);
        execution.recordProjectionUse(selection.scan().getName(), "entries");
        execution.extendBudgetForResult(rows.rowCount());
        return Rows.of(liveSymbols, rows);
    }
}
