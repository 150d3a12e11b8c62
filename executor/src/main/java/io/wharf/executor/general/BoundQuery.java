package io.wharf.executor.general;

import io.wharf.data.SessionContext;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.printer.IntegerSeries;
import io.wharf.executor.printer.JavaCall;
import io.wharf.executor.printer.PlanPrinter;
import io.wharf.executor.printer.PrintTarget;
import io.wharf.executor.pruning.ConstantFolder;
import io.wharf.executor.pruning.FilePruner;
import io.wharf.executor.pruning.ScanConditions;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DataFile;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A plan with its parameters substituted, its input relations read and the segments of its scans selected. */
final class BoundQuery {
    private static final int LARGE_JOIN_ROW_COUNT = 200_000;

    private final Plan plan;
    private final SessionContext session;
    private final IdentityHashMap<Plan.TableScan, List<Segment>> segmentsByScan = new IdentityHashMap<>();
    private final Map<String, List<RowBatch>> inputsByName = new HashMap<>();
    private final List<String> scanDescriptions = new ArrayList<>();
    private double rowCount;
    private boolean callsSleep;

    BoundQuery(Plan preparedPlan, ExecutionContext context) {
        session = context.session();
        plan = new ConstantFolder(context.parameters(), session).foldPlan(preparedPlan);
        ScanConditions conditions = new ScanConditions(plan);
        Plans.forEachNode(plan, node -> {
            for (Expression expression : Plans.getExpressions(node)) {
                callsSleep |= Expressions.anyMatch(
                        expression,
                        part -> part instanceof Expression.Call call
                                && call.function().name().equals("pg_sleep"));
            }
            switch (node) {
                case Plan.TableScan scan -> selectSegments(scan, conditions.getCondition(scan), context.snapshot());
                case Plan.InputRelation input ->
                    inputsByName
                            .computeIfAbsent(input.name(), context.inputs())
                            .forEach(batch -> rowCount += batch.rowCount());
                case Plan.TableFunction function ->
                    rowCount += (double) IntegerSeries.countRows(function).orElse(0);
                default -> {}
            }
        });
    }

    /** Returns the rows that the leaves of the plan produce, as far as they are known. */
    long getScannedRowCount() {
        return (long) rowCount;
    }

    /** Returns whether the query calls {@code pg_sleep}, which a restart would repeat. */
    boolean callsSleep() {
        return callsSleep;
    }

    /** Returns false for a large join in which no node orders rows, so that all threads may stream its result. */
    boolean needsInputOrder() {
        List<Plan> nodes = new ArrayList<>();
        Plans.forEachNode(plan, nodes::add);
        return rowCount < LARGE_JOIN_ROW_COUNT
                || nodes.stream().noneMatch(Plan.Join.class::isInstance)
                || nodes.stream()
                        .anyMatch(node -> node instanceof Plan.Sort
                                || node instanceof Plan.Limit
                                || node instanceof Plan.Window
                                || node instanceof Plan.DistinctOn);
    }

    List<String> describeScans() {
        return scanDescriptions;
    }

    List<DataFile> listFiles() {
        return segmentsByScan.values().stream()
                .flatMap(List::stream)
                .map(Segment::data)
                .filter(DataFile.class::isInstance)
                .map(DataFile.class::cast)
                .toList();
    }

    String printSql(QueryResources resources, LocalFiles files) {
        PrintTarget target = new PrintTarget() {
            @Override
            public String printScan(Plan.TableScan scan, List<Symbol> symbols) {
                return new ScanPrinter(scan, symbols, resources, files::getPath)
                        .printSegments(Objects.requireNonNull(segmentsByScan.get(scan)));
            }

            @Override
            public String printInput(Plan.InputRelation input) {
                return resources.addRelation(
                        input.getOutputTypes(), Objects.requireNonNull(inputsByName.get(input.name())));
            }

            @Override
            public String printRows(RowBatch rows) {
                return resources.addRelation(
                        rows.columns().stream().map(ColumnVector::getType).toList(), List.of(rows));
            }

            @Override
            public String printJavaCall(JavaCall call, List<String> arguments) {
                return resources.addCallback(
                        call.argumentTypes(),
                        call.body().type(),
                        Expressions.getVolatility(call.body()) == Volatility.VOLATILE,
                        arguments,
                        rows -> call.evaluateBatch(rows, QueryResources.FIRST_ARGUMENT_INDEX, session));
            }
        };
        return PlanPrinter.printPlan(plan, target, session.getTimeZone());
    }

    private void selectSegments(Plan.TableScan scan, Expression condition, DatabaseSnapshot snapshot) {
        List<Segment> allSegments = snapshot.getTable(scan.table().id()).getSegments();
        List<Segment> segments = FilePruner.selectSegments(scan, condition, session.getTimeZone(), allSegments);
        long scanRowCount = segments.stream()
                .mapToLong(segment -> segment.data().getRowCount())
                .sum();
        segmentsByScan.put(scan, segments);
        rowCount += (double) scanRowCount;
        scanDescriptions.add("Scan on " + scan.table().name() + ": " + segments.size() + " of " + allSegments.size()
                + " segments, " + scanRowCount + " rows");
    }
}
