package io.wharf.executor.distributed;

import io.wharf.data.SessionContext;
import io.wharf.data.TableDefinition;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.proto.PartRequest;
import io.wharf.optimizer.pruning.ConstantFolder;
import io.wharf.optimizer.pruning.FilePruner;
import io.wharf.optimizer.pruning.ScanConditions;
import io.wharf.sql.plan.Plan;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import io.wharf.table.state.TableSubsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** A split plan with the pruned segments that its partial stage reads from one snapshot. */
record SplitQuery(
        SplitPlan plan, TableDefinition table, List<Segment> segments, Map<TableDefinition, Set<Segment>> otherTables) {
    /** The most unflushed rows of the other tables that are sent to each worker. */
    private static final long MAX_SENT_ROW_BYTES = 32 << 20;

    /** Returns empty if the largest scan of {@code preparedPlan} has fewer than {@code minRowCount} rows, or cannot be split. */
    static Optional<SplitQuery> splitQuery(Plan preparedPlan, ExecutionContext context, long minRowCount) {
        Plan plan = new ConstantFolder(context).foldPlan(preparedPlan);
        ScanConditions conditions = new ScanConditions(plan);
        Map<Plan.TableScan, List<Segment>> segmentsByScan = new LinkedHashMap<>();
        for (Plan.TableScan scan : PlanFragments.listScans(plan)) {
            List<Segment> segments = FilePruner.selectSegments(
                    scan,
                    conditions.getCondition(scan),
                    context.session().getTimeZone(),
                    context.snapshot().getTable(scan.table().id()));
            if (segmentsByScan.put(scan, segments) != null) {
                // The binder repeated a subtree, so a scan no longer identifies a position in the plan.
                return Optional.empty();
            }
        }
        return segmentsByScan.entrySet().stream()
                .max(Comparator.comparingLong(entry -> FileAssignment.countRows(entry.getValue())))
                .filter(entry -> FileAssignment.countRows(entry.getValue()) >= minRowCount)
                .flatMap(entry -> SplitPlan.splitPlan(plan, entry.getKey())
                        .map(split -> new SplitQuery(
                                split,
                                entry.getKey().table(),
                                entry.getValue(),
                                collectOtherTables(split, entry.getKey(), segmentsByScan))))
                .filter(SplitQuery::hasSmallOtherTables);
    }

    /** Returns the fields that the requests for all parts share. */
    PartRequest createRequestTemplate(SessionContext session, String groupName) {
        PartRequest.Builder request = RemoteSession.createRequest(session, groupName).toBuilder()
                .setPlan(PlanEncoding.encodePlan(plan.partialPlan()));
        otherTables.forEach((other, otherSegments) ->
                request.addTables(TableSubsets.encodeSubset(other, List.copyOf(otherSegments))));
        return request.build();
    }

    private static Map<TableDefinition, Set<Segment>> collectOtherTables(
            SplitPlan split, Plan.TableScan splitScan, Map<Plan.TableScan, List<Segment>> segmentsByScan) {
        Map<TableDefinition, Set<Segment>> tables = new HashMap<>();
        for (Plan.TableScan scan : PlanFragments.listScans(split.partialPlan())) {
            if (!scan.equals(splitScan)) {
                tables.computeIfAbsent(scan.table(), _ -> new LinkedHashSet<>())
                        .addAll(Objects.requireNonNull(segmentsByScan.get(scan)));
            }
        }
        return tables;
    }

    /** Every node reads the other tables whole, so large ones would multiply the work for little gain. */
    private boolean hasSmallOtherTables() {
        List<Segment> others =
                otherTables.values().stream().flatMap(Set::stream).toList();
        long rowBytes = others.stream()
                .mapToLong(segment -> segment.data() instanceof MemoryRows rows ? rows.getSizeBytes() : 0)
                .sum();
        return rowBytes <= MAX_SENT_ROW_BYTES
                && FileAssignment.countRows(others) <= FileAssignment.countRows(segments) / 2;
    }
}
