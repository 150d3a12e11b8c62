package io.wharf.executor.fragment;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.wharf.executor.ExecutionContext;
import io.wharf.optimizer.pruning.FilePruner;
import io.wharf.optimizer.pruning.ScanConditions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.Segment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;

/** What the leaves of a query's fragments read: the segments that pruning leaves of each scan, and the exchanges. */
final class QueryLeaves {
    private record ExchangeRead(Exchange exchange, long rowCount) {}

    private final IdentityHashMap<Plan.TableScan, Stage.TableInput> inputsByScan = new IdentityHashMap<>();
    private final Multiset<Long> scannedTableIds = HashMultiset.create();
    private final Map<String, ExchangeRead> readsByName = new HashMap<>();
    private long nextAliasId = Long.MAX_VALUE;

    QueryLeaves(Plan plan, ExecutionContext context) {
        ScanConditions conditions = new ScanConditions(Plans.rewrite(
                plan, node -> node instanceof Plan.SecurityBarrier barrier ? barrier.input() : node));
        Plans.forEachNode(plan, node -> {
            if (node instanceof Plan.TableScan scan) {
                long tableId = scan.table().id();
                List<Segment> segments = FilePruner.selectSegments(
                        scan,
                        conditions.getCondition(scan),
                        context.session().getTimeZone(),
                        context.snapshot().getTable(tableId));
                inputsByScan.put(scan, new Stage.TableInput(scan.table(), tableId, segments, false));
                scannedTableIds.add(tableId);
            }
        });
    }

    /** Returns whether the binder has copied a subtree with a scan. */
    boolean hasRepeatedScan() {
        return new HashSet<>(inputsByScan.keySet()).size() < scannedTableIds.size();
    }

    /** Returns the rows of the largest scan or exchange in {@code plan} and its subqueries. */
    long countLargestLeafRows(Plan plan) {
        LongAccumulator maxRowCount = new LongAccumulator(Math::max, 0);
        Plans.forEachNode(plan, node -> {
            if (node instanceof Plan.TableScan scan) {
                maxRowCount.accumulate(getInput(scan).countRows());
            } else if (node instanceof Plan.InputRelation relation && readsByName.containsKey(relation.name())) {
                maxRowCount.accumulate(readsByName.get(relation.name()).rowCount);
            }
        });
        return maxRowCount.get();
    }

    /** Returns an equivalent scan whose table id no other scan has, so that a task can restrict its segments. */
    Plan.TableScan isolateScan(Plan.TableScan scan) {
        if (scannedTableIds.count(scan.table().id()) == 1) {
            return scan;
        }
        Stage.TableInput input = getInput(scan);
        Plan.TableScan alias =
                new Plan.TableScan(scan.table().withId(nextAliasId--), scan.columns(), scan.rowAddress());
        inputsByScan.put(alias, new Stage.TableInput(alias.table(), input.storedTableId(), input.segments(), false));
        return alias;
    }

    Plan.InputRelation createRead(Exchange exchange, long rowCount, List<Symbol> outputs) {
        String name = "read " + readsByName.size() + " of exchange " + exchange.id();
        readsByName.put(name, new ExchangeRead(exchange, rowCount));
        return new Plan.InputRelation(name, outputs);
    }

    Plan.InputRelation copyRead(Plan.InputRelation relation, List<Symbol> outputs) {
        ExchangeRead read = Objects.requireNonNull(readsByName.get(relation.name()));
        return createRead(read.exchange, read.rowCount, outputs);
    }

    Stage createStage(Fragment fragment) {
        Map<Long, Stage.TableInput> tables = new LinkedHashMap<>();
        Map<String, Stage.ExchangeInput> exchanges = new LinkedHashMap<>();
        Plans.forEachNode(fragment.plan(), node -> {
            if (node instanceof Plan.TableScan scan) {
                Stage.TableInput input = getInput(scan);
                tables.merge(
                        scan.table().id(),
                        new Stage.TableInput(
                                input.table(),
                                input.storedTableId(),
                                input.segments(),
                                fragment.dividedLeaves().contains(scan)),
                        (first, second) ->
                                first.withSegments(Stream.concat(first.segments().stream(), second.segments().stream())
                                        .distinct()
                                        .toList()));
            } else if (node instanceof Plan.InputRelation relation && readsByName.containsKey(relation.name())) {
                exchanges.put(
                        relation.name(),
                        new Stage.ExchangeInput(
                                relation.name(),
                                readsByName.get(relation.name()).exchange,
                                fragment.dividedLeaves().contains(relation)));
            }
        });
        return new Stage(fragment.plan(), List.copyOf(tables.values()), List.copyOf(exchanges.values()));
    }

    private Stage.TableInput getInput(Plan.TableScan scan) {
        return Objects.requireNonNull(inputsByScan.get(scan));
    }
}
