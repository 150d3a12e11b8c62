package io.wharf.executor.general;

import io.wharf.common.Cancellation;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SessionContext;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PagedRows;
import io.wharf.executor.printer.JavaCall;
import io.wharf.executor.printer.PlanPrinter;
import io.wharf.executor.printer.PrintTarget;
import io.wharf.optimizer.placement.ExpressionPlacement;
import io.wharf.optimizer.pruning.ConstantFolder;
import io.wharf.optimizer.pruning.FilePruner;
import io.wharf.optimizer.pruning.ScanConditions;
import io.wharf.optimizer.rewrite.DecimalNarrowing;
import io.wharf.optimizer.rewrite.IntegerSeries;
import io.wharf.optimizer.rewrite.SumRewriter;
import io.wharf.optimizer.rewrite.TupleList;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** A plan with its parameters substituted, its input relations read and the segments of its scans selected. */
final class BoundQuery {
    private static final int LARGE_JOIN_ROW_COUNT = 200_000;
    private static final int LARGE_FILTER_ROW_COUNT = 2_000_000;
    /** On fewer rows, the rewritten query would take longer to plan than it saves. */
    private static final int MIN_REWRITTEN_ROW_COUNT = 20_000;

    /** A JSON function runs in Java, and takes as long as DuckDB needs for this many rows. */
    private static final int JSON_ROW_COST = 10;

    /** A query that calls {@code pg_sleep} on up to this many rows does little else. */
    private static final int MAX_SLEEPING_ROW_COUNT = 1000;

    private final Plan plan;
    private final SessionContext session;
    private final Cancellation cancellation;
    private final IdentityHashMap<Plan.TableScan, List<Segment>> segmentsByScan = new IdentityHashMap<>();
    private final Map<String, List<RowBatch>> inputsByName = new HashMap<>();
    private final List<Plan.TableScan> scans = new ArrayList<>();

    private final Map<String, TableDefinition> tablesByPath = new ConcurrentHashMap<>();
    private final Set<Symbol> usedSymbols = new HashSet<>();
    private final DatabaseSnapshot snapshot;
    private final Map<String, PagedRows> pagedInputs;
    private double rowCount;
    private boolean callsSleep;
    private boolean readsJson;

    BoundQuery(Plan preparedPlan, ExecutionContext context) {
        session = context.session();
        cancellation = context.cancellation();
        snapshot = context.snapshot();
        pagedInputs = context.pagedInputs();
        plan = TupleList.convertToJoins(
                ExpressionPlacement.placeForEagerExecution(new ConstantFolder(context).foldPlan(preparedPlan)));
        usedSymbols.addAll(plan.outputs());
        ScanConditions conditions = new ScanConditions(plan);
        Plans.forEachNode(plan, node -> {
            usedSymbols.addAll(Plans.getReferencedSymbols(node));
            for (Expression expression : Plans.getExpressions(node)) {
                readsJson |= Expressions.anyMatch(expression, BoundQuery::isJsonColumnFunction);
                callsSleep |= Expressions.anyMatch(
                        expression,
                        part -> part instanceof Expression.Call call
                                && call.function().name().equals("pg_sleep"));
            }
            switch (node) {
                case Plan.TableScan scan -> selectSegments(scan, conditions.getCondition(scan));
                case Plan.InputRelation input
                when pagedInputs.containsKey(input.name()) ->
                    rowCount += (double) pagedInputs.get(input.name()).getRowCount();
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

    private static boolean isJsonColumnFunction(Expression expression) {
        return expression instanceof Expression.Call call
                && call.arguments().stream()
                        .anyMatch(argument -> argument instanceof Expression.Column
                                && (argument.type().kind() == TypeKind.JSONB
                                        || argument.type().kind() == TypeKind.JSON));
    }

    /** Returns the rows that the leaves of the plan produce, as far as they are known, weighted by their cost. */
    long estimateScanCost() {
        return (long) (rowCount * (readsJson ? JSON_ROW_COST : 1));
    }

    /** Returns whether the query calls {@code pg_sleep}, which a restart would repeat. */
    boolean callsSleep() {
        return callsSleep;
    }

    /** Returns false for a large join or filter in which no node orders rows, so that all threads may stream its result. */
    boolean needsInputOrder() {
        List<Plan> nodes = new ArrayList<>();
        Plans.forEachNode(plan, nodes::add);
        boolean isLarge = (rowCount >= LARGE_JOIN_ROW_COUNT && nodes.stream().anyMatch(Plan.Join.class::isInstance))
                || (rowCount >= LARGE_FILTER_ROW_COUNT && nodes.stream().anyMatch(Plan.Filter.class::isInstance));
        return !isLarge || ordersRows();
    }

    boolean isVolatile() {
        return Plans.isVolatile(plan);
    }

    boolean ordersRows() {
        return Plans.containsNode(
                plan,
                node -> node instanceof Plan.Sort
                        || node instanceof Plan.Limit
                        || node instanceof Plan.Window
                        || node instanceof Plan.DistinctOn);
    }

    List<Plan.TableScan> getScans() {
        return scans;
    }

    List<ColumnDefinition> listReadColumns(Plan.TableScan scan) {
        return IntStream.range(0, scan.columns().size())
                .filter(index -> usedSymbols.contains(scan.columns().get(index)))
                .mapToObj(scan.table().columns()::get)
                .toList();
    }

    List<String> describeScans() {
        return scans.stream()
                .map(scan -> "Scan on " + scan.table().name() + ": "
                        + getSegments(scan).size() + " of "
                        + snapshot.getTable(scan.table().id()).getSegments().size() + " segments, " + countRows(scan)
                        + " rows")
                .toList();
    }

    /** Returns the table of each file that {@link #printSql} has named. */
    Map<String, TableDefinition> getTablesByPath() {
        return tablesByPath;
    }

    String printSql(QueryResources resources) {
        if (callsSleep && rowCount <= MAX_SLEEPING_ROW_COUNT) {
            resources.markAsSleeping();
        }
        PrintTarget target = new PrintTarget() {
            @Override
            public String printScan(Plan.TableScan scan, List<Symbol> symbols) {
                ScanPrinter printer = new ScanPrinter(scan, symbols, resources);
                String sql = printer.printSegments(getSegments(scan));
                printer.getPaths().forEach(path -> tablesByPath.put(path, scan.table()));
                return sql;
            }

            @Override
            public String printInput(Plan.InputRelation input) {
                PagedRows rows = pagedInputs.get(input.name());
                if (rows != null) {
                    return resources.addPagedRelation(input.getOutputTypes(), rows);
                }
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
                return resources.addJavaCall(call, arguments, session, cancellation);
            }
        };
        return PlanPrinter.printPlan(
                rowCount < MIN_REWRITTEN_ROW_COUNT ? plan : rewriteNumerics(), target, session.getTimeZone());
    }

    private Plan rewriteNumerics() {
        SumRewriter sums = new SumRewriter(SymbolAllocator.startAfter(plan));
        return sums.removeWidening(DecimalNarrowing.narrowPlan(sums.splitScales(plan), this::computeScanBound));
    }

    private double computeScanBound(Symbol symbol) {
        return scans.stream()
                .filter(scan -> scan.columns().contains(symbol))
                .mapToDouble(scan -> ScanBounds.computeBound(
                        scan.table().columns().get(scan.columns().indexOf(symbol)), getSegments(scan)))
                .max()
                .orElse(Double.POSITIVE_INFINITY);
    }

    private void selectSegments(Plan.TableScan scan, Expression condition) {
        TableSnapshot table = snapshot.getTable(scan.table().id());
        segmentsByScan.put(scan, FilePruner.selectSegments(scan, condition, session.getTimeZone(), table));
        scans.add(scan);
        rowCount += (double) countRows(scan);
    }

    private List<Segment> getSegments(Plan.TableScan scan) {
        return Objects.requireNonNull(segmentsByScan.get(scan));
    }

    private long countRows(Plan.TableScan scan) {
        return getSegments(scan).stream()
                .mapToLong(segment -> segment.data().getRowCount())
                .sum();
    }
}
