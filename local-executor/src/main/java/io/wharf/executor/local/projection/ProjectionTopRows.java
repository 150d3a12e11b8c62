package io.wharf.executor.local.projection;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.RowOrder;
import io.wharf.executor.local.operator.TopRowSource;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.KeyFilter;
import io.wharf.executor.local.scan.ProjectionScan;
import io.wharf.executor.local.scan.ProjectionScans;
import io.wharf.executor.local.scan.ProjectionSelection;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.projection.ProjectionReader.TimeOrder;
import io.wharf.table.projection.ProjectionShape.Measure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first rows of a pipeline among the entries of a projection. In the order of their times it reads only as many as it needs, and in the order of a column with stored extremes only the times around those.
 * If the entries have the primary key but not all outputs, it reads the rows that it has found from the table.
 */
public final class ProjectionTopRows implements TopRowSource {
    private static final Symbol ORDINAL = new Symbol(Integer.MIN_VALUE / 8, SqlType.BIGINT);

    /** A search by extremes ends after this many ranges for each needed row, and as many for 16 more: its filter rejects too many rows. */
    private static final int MAX_RANGES_PER_ROW = 4;

    private static final int MAX_EXTREME_SEARCH_LIMIT = 1000;

    private final Pipeline input;
    private final List<SortKey> keys;
    private final TopRowSource tableSource;
    private final ProjectionScans scans;
    private final List<ColumnDefinition> keyColumns;
    private final List<Symbol> keySymbols;
    private final @Nullable ColumnDefinition firstSortColumn;
    private final List<EntryPlan> plans = new ArrayList<>();

    /** Those of {@link #plans} that yield only the primary key. */
    private final Set<EntryPlan> keyPlans = new HashSet<>();

    private final Map<ProjectionScan, String> refusalsByScan = new HashMap<>();
    private final Map<ProjectionScan, Measure> extremesByScan = new HashMap<>();

    private ProjectionTopRows(Pipeline input, List<SortKey> keys, List<Symbol> outputs, TopRowSource tableSource) {
        this.input = input;
        this.keys = keys;
        this.tableSource = tableSource;
        scans = input.access().getProjections();
        Plan.TableScan table = input.access().getScan();
        keyColumns = table.table().primaryKey().stream()
                .map(table.table().columns()::get)
                .toList();
        keySymbols =
                table.table().primaryKey().stream().map(table.columns()::get).toList();
        firstSortColumn = keys.isEmpty()
                ? null
                : input.findColumn(new Expression.Column(keys.getFirst().symbol()));
        List<Symbol> sortSymbols = keys.stream().map(SortKey::symbol).toList();
        List<Symbol> allSymbols =
                Stream.concat(sortSymbols.stream(), outputs.stream()).toList();
        Pipeline searched = input.removeRedundantSteps(sortSymbols);
        for (ProjectionScan scan : scans.listScans()) {
            Measure extreme = keys.isEmpty() ? null : ExtremeRanges.findMeasure(input, keys.getFirst(), scan);
            if (extreme != null) {
                extremesByScan.put(scan, extreme);
            }
            if (plans.addAll(EntryPlan.compilePlans(input, scan, allSymbols))) {
                continue;
            }
            List<EntryPlan> scanKeyPlans = keySymbols.isEmpty()
                    ? List.of()
                    : EntryPlan.compilePlans(
                            searched,
                            scan,
                            Stream.concat(sortSymbols.stream(), keySymbols.stream())
                                    .toList());
            keyPlans.addAll(scanKeyPlans);
            if (!plans.addAll(scanKeyPlans)) {
                refusalsByScan.put(
                        scan,
                        "it lacks "
                                + scans.describeColumn(
                                        Objects.requireNonNull(EntryPlan.findMissingColumn(input, scan, allSymbols))));
            }
        }
    }

    /** Returns a source of {@code outputs} of the first rows of {@code input} that uses {@code tableSource} if no projection serves it. */
    public static TopRowSource compileSource(
            Pipeline input, List<SortKey> keys, List<Symbol> outputs, TopRowSource tableSource) {
        return input.access().getProjections().listScans().isEmpty()
                ? tableSource
                : new ProjectionTopRows(input, keys, outputs, tableSource);
    }

    @Override
    public Rows findRows(int limit, Execution execution) {
        if (execution.isExplaining()) {
            refusalsByScan.forEach((scan, reason) -> scan.recordRefusal(reason, execution));
        }
        ProjectionScans.Binding binding = scans.bindScans(scan -> !refusalsByScan.containsKey(scan), null, execution);
        Predicate<ProjectionSelection> hasPlan = selection -> EntryPlan.findPlan(plans, selection, execution) != null;
        int boundColumnCount = binding.listSelections().stream()
                .filter(hasPlan)
                .mapToInt(ProjectionSelection::getBoundColumnCount)
                .max()
                .orElse(0);
        // A filter on the key of another projection may leave few of the rows that are read in order.
        ProjectionSelection ordered = binding.chooseOrderedEntries(selection -> hasPlan.test(selection)
                && hasSortOrder(selection)
                && (selection.getBoundColumnCount() > 0 || boundColumnCount == 0));
        ProjectionSelection bounded = ordered != null || limit > MAX_EXTREME_SEARCH_LIMIT
                ? null
                : binding.chooseOrderedEntries(selection -> hasPlan.test(selection)
                        && extremesByScan.containsKey(selection.scan())
                        && !selection.includesNullTimes()
                        && selection.getBoundColumnCount() == boundColumnCount);
        Rows rows = bounded == null
                ? null
                : new Search(bounded, limit, execution)
                        .tryFindRows(Search::tryReadByExtremes, "entries near the extremes");
        if (rows == null && ordered != null) {
            rows = new Search(ordered, limit, execution).tryFindRows(Search::tryReadInOrder, "ordered entries");
        } else if (rows == null) {
            ProjectionSelection selection = binding.chooseEntries(hasPlan, Long.MAX_VALUE);
            rows = selection == null
                    ? null
                    : new Search(selection, limit, execution).tryFindRows(Search::tryReadAll, "entries");
        }
        return rows != null ? rows : tableSource.findRows(limit, execution);
    }

    private boolean hasSortOrder(ProjectionSelection selection) {
        return selection.scan().getTimeColumn().equals(firstSortColumn)
                && (!selection.includesNullTimes()
                        || keys.getFirst().descending()
                        || !keys.getFirst().nullsFirst());
    }

    /** One execution. It retains the entries of the first rows so far. */
    private final class Search {
        private final ProjectionSelection selection;
        private final EntryPlan plan;
        private final List<SqlType> types;
        private final int limit;
        private final Execution execution;
        private RowBatch retained;
        private boolean isFull;

        /** The first sort key of the last of the first rows, once there are {@link #limit}. */
        private @Nullable ColumnVector lastSortValue;

        Search(ProjectionSelection selection, int limit, Execution execution) {
            this.selection = selection;
            this.plan = Objects.requireNonNull(EntryPlan.findPlan(plans, selection, execution));
            this.types = plan.getSymbols().stream().map(Symbol::type).toList();
            this.limit = limit;
            this.execution = execution;
            this.retained = RowBatch.concatenate(types, List.of());
        }

        @Nullable
        Rows tryFindRows(Predicate<Search> tryRead, String source) {
            if (!tryRead.test(this)) {
                return null;
            }
            Rows entries = Rows.of(plan.getSymbols(), retained);

            if (!keyPlans.contains(plan)) {
                execution.recordProjectionUse(selection.scan().getName(), source);
                return ProjectionSelection.processRows(
                        retained.rowCount(), execution, () -> plan.applySteps(entries, execution));
            }
            execution.recordProjectionUse(selection.scan().getName(), source + ", then rows by primary key");
            return input.executeFiltered(execution, KeyFilter.createFilter(keyColumns, entries.getColumns(keySymbols)));
        }

        private boolean tryReadAll() {
            return plan.tryReadEntries(
                    selection, TimeOrder.UNORDERED, keys.isEmpty() ? limit : null, execution, batch -> {
                        addEntries(batch);
                        return !(isFull && keys.isEmpty());
                    });
        }

        private boolean tryReadByExtremes() {
            ExtremeRanges ranges = new ExtremeRanges(
                    selection,
                    keys.getFirst(),
                    Objects.requireNonNull(extremesByScan.get(selection.scan())),
                    execution);
            ReadLimit readLimit = new ReadLimit(selection);
            for (int count = 0; count < MAX_RANGES_PER_ROW * (limit + 16); count++) {
                ProjectionSelection range = ranges.takeRange(lastSortValue, keys.size() > 1);
                if (range == null) {
                    return true;
                } else if (!readLimit.tryAddRows(ranges.getLastRowCount())
                        || !plan.tryReadEntries(range, TimeOrder.UNORDERED, null, execution, batch -> {
                            addEntries(batch);
                            return true;
                        })) {
                    return false;
                }
            }
            return false;
        }

        private boolean tryReadInOrder() {
            SortKey key = keys.getFirst();
            // A descending stream starts with the NULLs. If they sort last, they matter only if the other rows are too
            // few.
            boolean defersNulls = selection.includesNullTimes() && key.descending() && !key.nullsFirst();
            int timeIndex = plan.getSymbols()
                    .indexOf(selection
                            .scan()
                            .getSymbols()
                            .get(selection.scan().getShape().getTimeColumnIndex()));
            ReadLimit readLimit = new ReadLimit(selection);
            boolean isComplete = plan.tryReadEntries(
                    defersNulls ? selection.restrictTimes(selection.minimumTime(), false) : selection,
                    key.descending() ? TimeOrder.DESCENDING : TimeOrder.ASCENDING,
                    keys.size() == 1 ? limit : limit + 1,
                    execution,
                    batch -> {
                        addEntries(batch);
                        return !(isFull && (keys.size() == 1 || hasPassedTies(batch.getColumn(timeIndex))))
                                && readLimit.tryAddRows(batch.rowCount());
                    });
            if (!isComplete || readLimit.isExceeded()) {
                return false;
            } else if (defersNulls && !isFull) {
                retained = RowBatch.concatenate(types, List.of());
                return tryReadAll();
            }
            return true;
        }

        private boolean hasPassedTies(ColumnVector times) {
            ColumnVector lastTime = Vectors.convertExactly(Objects.requireNonNull(lastSortValue), times.getType());
            return !Vectors.areNotDistinct(lastTime, 0, times, times.size() - 1);
        }

        private void addEntries(RowBatch batch) {
            RowBatch first =
                    selectFirstEntries(new RowBatch(batch.columns().subList(0, types.size()), batch.rowCount()));
            if (retained.rowCount() == 0) {
                retained = first;
            } else if (first.rowCount() > 0) {
                retained = ProjectionSelection.processRows(
                        retained.rowCount(),
                        execution,
                        () -> selectFirstEntries(RowBatch.concatenate(types, List.of(retained, first))));
            }
        }

        /** Returns those of {@code entries} from which the first rows come. A join can yield several rows for one. */
        private RowBatch selectFirstEntries(RowBatch entries) {
            Rows rows = plan.applySteps(Rows.of(plan.getSymbols(), entries).addOrdinals(ORDINAL), execution);
            Rows first = RowOrder.sortRows(rows, keys, limit);
            if (first.getRowCount() == limit) {
                isFull = true;
                lastSortValue = keys.isEmpty()
                        ? null
                        : first.getColumn(keys.getFirst().symbol()).gather(new int[] {limit - 1}, 1);
            }
            int[] indexes = Arrays.stream(((LongVector) first.getColumn(ORDINAL)).getValues(), 0, first.getRowCount())
                    .mapToInt(Math::toIntExact)
                    .distinct()
                    .toArray();
            return indexes.length == entries.rowCount() ? entries : entries.gather(indexes, indexes.length);
        }
    }
}
