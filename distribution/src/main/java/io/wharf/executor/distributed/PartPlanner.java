package io.wharf.executor.distributed;

import io.wharf.data.TableDefinition;
import io.wharf.optimizer.pruning.FilePruner;
import io.wharf.optimizer.pruning.ScanConditions;
import io.wharf.optimizer.rewrite.IntegerSeries;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.Segment;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Sizes the parts of a write on one snapshot, and divides a plan by the rows of its largest leaf.
 *
 * @param minRowCount the fewest rows of a write that is split
 */
record PartPlanner(DatabaseSnapshot snapshot, ZoneId timeZone, int nodeCount, int slotCount, long minRowCount) {
    private static final int MAX_PART_COUNT = 4096;
    private static final int FILES_PER_MIN_WRITE = 128;

    /** Each part writes a file, so even the lowest {@link #minRowCount} allows parts of this many rows. */
    private static final long MIN_PART_LIMIT = 2000;

    /** A part that looks up keys has at most about this fraction of the rows of another part. */
    private static final int SEARCH_PART_DIVISOR = 8;

    /** Above this, {@link IntegerSeries#countRows} may be inexact. */
    private static final long MAX_SERIES_MAGNITUDE = 1L << 50;

    PartPlanner withSnapshot(DatabaseSnapshot newSnapshot) {
        return new PartPlanner(newSnapshot, timeZone, nodeCount, slotCount, minRowCount);
    }

    /** Returns {@code plan} with all segments that pruning leaves. */
    Part createPart(Plan plan) {
        return createPart(plan, PlanFragments.listScans(plan));
    }

    private Part createPart(Plan plan, List<Plan.TableScan> scans) {
        Map<TableDefinition, Set<Segment>> selected = new HashMap<>();
        ScanConditions conditions = new ScanConditions(plan);
        for (Plan.TableScan scan : scans) {
            selected.computeIfAbsent(scan.table(), _ -> new LinkedHashSet<>())
                    .addAll(FilePruner.selectSegments(
                            scan,
                            conditions.getCondition(scan),
                            timeZone,
                            snapshot.getTable(scan.table().id())));
        }
        Map<TableDefinition, List<Segment>> tables = new HashMap<>();
        selected.forEach((table, segments) -> tables.put(table, List.copyOf(segments)));
        return new Part(plan, tables);
    }

    /** Returns the rows that the scans and integer series of {@code plan} read. */
    long countRows(Plan plan) {
        ScanConditions conditions = new ScanConditions(plan);
        List<Plan.TableScan> scans = new ArrayList<>(PlanFragments.listScans(plan));
        // Even the smallest MERGE has such a scan of its target, whose files need not be listed.
        Set<TableDefinition> wholeTables = scans.stream()
                .filter(scan -> conditions.getCondition(scan).equals(Expressions.TRUE))
                .map(Plan.TableScan::table)
                .collect(Collectors.toSet());
        scans.removeIf(scan -> wholeTables.contains(scan.table()));
        return createPart(plan, scans).countTableRows()
                + wholeTables.stream()
                        .mapToLong(table -> snapshot.getTable(table.id()).getRowCount())
                        .sum()
                + PlanFragments.listNodes(plan).stream()
                        .mapToLong(PartPlanner::countSeriesRows)
                        .sum();
    }

    /** Like {@link #countRows}, but returns the greatest long if {@code plan} has a cross join or a function, which may yield many more rows. */
    long countBoundedRows(Plan plan) {
        boolean mayGrow = PlanFragments.listNodes(plan).stream()
                .anyMatch(node -> (node instanceof Plan.TableFunction && countSeriesRows(node) == 0)
                        || (node instanceof Plan.Join join && join.condition().equals(Expressions.TRUE)));
        return mayGrow ? Long.MAX_VALUE : countRows(plan);
    }

    /**
     * Returns the number of parts for {@code dividedRowCount} rows, if each part also reads {@code repeatedRowCount}. Two
     * parts for each slot even out the nodes' speeds, and the upper limit on a part's rows bounds its memory.
     */
    int countParts(long dividedRowCount, long repeatedRowCount) {
        long partRowCount = Math.clamp(
                dividedRowCount / (2L * nodeCount * slotCount), Math.ceilDiv(minRowCount, 4), getMaxPartRowCount());
        long affordableCount = Math.max(nodeCount, dividedRowCount / Math.max(1, repeatedRowCount));
        return Math.clamp(Math.min(Math.ceilDiv(dividedRowCount, partRowCount), affordableCount), 1, MAX_PART_COUNT);
    }

    private long getMaxPartRowCount() {
        return 2 * Math.max(minRowCount, MIN_PART_LIMIT / 2);
    }

    /** Returns the fewest rows of a sorted file, and so of the source of a part that looks up keys. */
    long getMinFileRowCount() {
        return Math.max(1, minRowCount / FILES_PER_MIN_WRITE);
    }

    /** Returns the number of parts that look up the keys of {@code sourceRowCount} rows. Each part writes a file, so they are few. */
    int countSparseParts(long sourceRowCount) {
        long partCount = Math.min(sourceRowCount / getMinFileRowCount(), (long) nodeCount * slotCount);
        return Math.clamp(
                Math.max(partCount, sourceRowCount / (getMaxPartRowCount() / SEARCH_PART_DIVISOR)), 1, MAX_PART_COUNT);
    }

    /**
     * Divides the largest leaf of {@code plan} into consecutive runs of files or of series values. Returns empty unless
     * the leaf passes {@code isAllowed}, and has {@code minRatio} times the rows of all other leaves.
     */
    Optional<List<Part>> divideLeaf(Plan plan, int minRatio, Predicate<Plan> isAllowed) {
        Part whole = createPart(plan);
        List<Plan> nodes = PlanFragments.listNodes(plan);
        Plan leaf = Collections.max(nodes, Comparator.comparingLong(node -> countLeafRows(node, whole)));
        long leafRowCount = countLeafRows(leaf, whole);
        long otherRowCount = countRows(plan) - leafRowCount;
        if (leafRowCount == 0
                || otherRowCount > leafRowCount / minRatio
                || !isAllowed.test(leaf)
                || !PlanFragments.isDistributiveOver(plan, leaf)
                || nodes.stream().filter(node -> readsSameRows(node, leaf)).count() > 1) {
            return Optional.empty();
        }
        int partCount = countParts(leafRowCount, otherRowCount);
        return Optional.of(
                leaf instanceof Plan.TableScan scan
                        ? divideSegments(whole, scan.table(), partCount)
                        : divideSeries(whole, (Plan.TableFunction) leaf, partCount));
    }

    private static boolean readsSameRows(Plan node, Plan leaf) {
        if (node instanceof Plan.TableScan scan && leaf instanceof Plan.TableScan other) {
            return scan.table().id() == other.table().id();
        }
        return node.equals(leaf);
    }

    private static long countLeafRows(Plan node, Part whole) {
        return node instanceof Plan.TableScan scan
                ? FileAssignment.countRows(Objects.requireNonNull(whole.tables().get(scan.table())))
                : countSeriesRows(node);
    }

    /** Returns 0 unless {@code node} is an integer series that can be divided. */
    private static long countSeriesRows(Plan node) {
        if (node instanceof Plan.TableFunction series
                && !series.withOrdinality()
                && series.arguments().stream()
                        .allMatch(argument -> argument instanceof Expression.Constant(var _, Long value)
                                && value > -MAX_SERIES_MAGNITUDE
                                && value < MAX_SERIES_MAGNITUDE)) {
            return IntegerSeries.countRows(series).orElse(0);
        }
        return 0;
    }

    /** Consecutive files keep the new files as clustered as the old ones. */
    private static List<Part> divideSegments(Part whole, TableDefinition table, int partCount) {
        List<Segment> segments = Objects.requireNonNull(whole.tables().get(table));
        long partRowCount = Math.ceilDiv(FileAssignment.countRows(segments), partCount);
        List<Part> parts = new ArrayList<>();
        long rowCount = 0;
        for (int startIndex = 0, endIndex = 1; endIndex <= segments.size(); endIndex++) {
            rowCount += segments.get(endIndex - 1).data().getRowCount();
            if (rowCount >= partRowCount * (parts.size() + 1) || endIndex == segments.size()) {
                Map<TableDefinition, List<Segment>> tables = new HashMap<>(whole.tables());
                tables.put(table, segments.subList(startIndex, endIndex));
                parts.add(new Part(whole.plan(), tables));
                startIndex = endIndex;
            }
        }
        return parts;
    }

    private static List<Part> divideSeries(Part whole, Plan.TableFunction series, int partCount) {
        long rowCount = countSeriesRows(series);
        long partRowCount = Math.ceilDiv(rowCount, partCount);
        long start = getArgument(series, 0);
        long step = series.arguments().size() > 2 ? getArgument(series, 2) : 1;
        List<Part> parts = new ArrayList<>();
        for (long firstIndex = 0; firstIndex < rowCount; firstIndex += partRowCount) {
            long lastIndex = Math.min(firstIndex + partRowCount, rowCount) - 1;
            List<Expression> arguments = new ArrayList<>(series.arguments());
            arguments.set(0, new Expression.Constant(arguments.get(0).type(), start + firstIndex * step));
            arguments.set(1, new Expression.Constant(arguments.get(1).type(), start + lastIndex * step));
            parts.add(whole.withPlan(PlanFragments.replaceNode(
                    whole.plan(), series, new Plan.TableFunction(series.name(), arguments, false, series.outputs()))));
        }
        return parts;
    }

    private static long getArgument(Plan.TableFunction series, int index) {
        return (Long)
                Objects.requireNonNull(((Expression.Constant) series.arguments().get(index)).value());
    }
}
