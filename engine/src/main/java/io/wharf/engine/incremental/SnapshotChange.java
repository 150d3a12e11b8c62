package io.wharf.engine.incremental;

import com.google.common.base.Suppliers;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.sql.plan.ConstantRows;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.RowDifference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The step of one statement from an older snapshot to a newer one: the rows that changed, and the values of its scalars
 * on both sides. A scalar is a deterministic, uncorrelated scalar subquery or aggregate without groups, such as a watermark.
 */
public final class SnapshotChange {
    /** One snapshot, and the rows of the scalars that have been evaluated on it. */
    record Side(DatabaseSnapshot snapshot, Map<Plan, RowBatch> scalarRows) {}

    private static final long MAX_SMALL_TABLE_ROW_COUNT = 100_000;

    final PlanRunner runner;
    final RowLookup lookup;
    final Set<Symbol> neededSymbols;
    private final Map<Long, RowDifference> differences = new HashMap<>();
    final Map<KeyPath, GroupCache> groupCaches = new HashMap<>();
    Side older;
    Side newer;

    /** Starts with {@code snapshot}, on which {@code plan} has run, on both sides. */
    public SnapshotChange(Plan plan, DatabaseSnapshot snapshot, PlanRunner runner, WriteReservation reservation) {
        this.runner = runner;
        lookup = new RowLookup(runner, reservation);
        neededSymbols = findNeededSymbols(plan);
        older = new Side(snapshot, new HashMap<>());
        newer = older;
    }

    /** Makes the newer snapshot the older one, and {@code snapshot} the newer one. */
    public void advanceTo(DatabaseSnapshot snapshot) {
        Map<Plan, RowBatch> scalarRows = new HashMap<>(older.scalarRows);
        scalarRows.keySet().removeIf(this::readsChangedTable);
        scalarRows.putAll(newer.scalarRows);
        older = new Side(newer.snapshot, scalarRows);
        newer = new Side(snapshot, new HashMap<>());
        differences.clear();
        runner.clearRelations();
        lookup.evictSubplans(this::readsChangedTable);
        groupCaches.keySet().removeIf(path -> readsChangedTable(path.plan()));
    }

    public RowLookup getLookup() {
        return lookup;
    }

    public RowDifference getDifference(Plan.TableScan scan) {
        return differences.computeIfAbsent(
                scan.table().id(),
                _ -> new RowDifference(runner.getTable(scan, older.snapshot), runner.getTable(scan, newer.snapshot)));
    }

    /** Returns two batches: {@code expressions} for the removed rows of {@code scan}, and for its added rows at {@code addedAddresses}. */
    public List<RowBatch> readChangedValues(Plan.TableScan scan, List<Expression> expressions, long[] addedAddresses) {
        return List.of(
                lookup.readValues(
                        scan, expressions, older.snapshot, getDifference(scan).getRemovedAddresses()),
                lookup.readValues(scan, expressions, newer.snapshot, addedAddresses));
    }

    /** Returns whether {@code plan} may yield other rows on the newer snapshot. The scan of a write's target counts as unchanged. */
    public boolean affectsPlan(Plan plan) {
        if (!readsChangedTable(plan)) {
            return false;
        }
        if (isScalarAggregate(plan)) {
            return changesScalar(plan);
        }
        return plan instanceof Plan.TableScan
                || Plans.getInputs(plan).stream().anyMatch(this::affectsPlan)
                || !listAffectedSubqueries(plan).isEmpty();
    }

    /** Returns the rows of {@code plan} on the newer snapshot, or null if it reads a large table outside its scalars. */
    public @Nullable RowBatch computeFromScalars(Plan plan) {
        Plan substituted = substituteScalars(plan, newer);
        return Plans.containsNode(
                        substituted,
                        node -> node instanceof Plan.TableFunction
                                || (node instanceof Plan.TableScan scan
                                        && runner.getTable(scan, newer.snapshot).getRowCount()
                                                > MAX_SMALL_TABLE_ROW_COUNT))
                ? null
                : runner.runPlan(substituted, newer.snapshot);
    }

    /** Returns whether {@code plan} has a scalar that aggregates a table. */
    public static boolean aggregatesTable(Plan plan) {
        return Plans.containsNode(
                plan, node -> isScalarAggregate(node) && Plans.containsNode(node, Plan.TableScan.class::isInstance));
    }

    /** Returns {@code plan} with the values of its scalars, which the next step then need not compute again. */
    public Plan evaluateScalars(Plan plan) {
        return substituteScalars(plan, newer);
    }

    /** Returns the rows of {@code plan} on the newer snapshot. */
    public RowBatch computeRows(Plan plan) {
        return runner.runPlan(substituteScalars(plan, newer), newer.snapshot);
    }

    /** Returns the changes of the write {@code plan} to the target rows at the ascending {@code addresses} of the newer snapshot. */
    public RowBatch computeForTargetRows(Plan plan, long[] addresses) {
        return computeRows(Plans.rewrite(
                plan,
                node -> KeyPath.isTargetScan(node)
                        ? runner.addRelation(
                                lookup.readRows((Plan.TableScan) node, neededSymbols, newer.snapshot, addresses),
                                node.outputs())
                        : node));
    }

    List<Expression> listAffectedSubqueries(Plan node) {
        Plan needed = node instanceof Plan.Project project
                ? new Plan.Project(
                        project.input(),
                        project.assignments().stream()
                                .filter(assignment -> neededSymbols.contains(assignment.symbol()))
                                .toList())
                : node;
        return KeyPath.listSubqueries(needed).stream()
                .filter(subquery -> {
                    Plan query = Objects.requireNonNull(Expressions.getSubquery(subquery));
                    return isScalarSubquery(subquery)
                            ? readsChangedTable(query) && changesScalar(query)
                            : affectsPlan(query);
                })
                .toList();
    }

    /** Replaces the scalars in {@code plan} by their values on {@code side}. */
    Plan substituteScalars(Plan plan, Side side) {
        return isScalarAggregate(plan)
                ? new Plan.Values(plan.outputs(), new ConstantRows(getScalarRows(plan, side)))
                : substituteBelow(plan, side);
    }

    Expression substituteScalars(Expression expression, Side side) {
        if (expression instanceof Expression.ScalarSubquery subquery && isScalarSubquery(subquery)) {
            RowBatch rows = getScalarRows(subquery.query(), side);
            if (rows.rowCount() <= 1) {
                return new Expression.Constant(
                        subquery.type(),
                        rows.rowCount() == 0 ? null : rows.getColumn(0).getValue(0));
            }
        }
        return Expressions.mapSubquery(
                Expressions.mapOperands(expression, operand -> substituteScalars(operand, side)),
                query -> substituteScalars(query, side));
    }

    RowBatch getScalarRows(Plan plan, Side side) {
        RowBatch rows = side.scalarRows.get(plan);
        if (rows == null && side.snapshot.equals(newer.snapshot)) {
            rows = readsChangedTable(plan) ? deriveAggregate(plan) : older.scalarRows.get(plan);
        }
        if (rows == null) {
            rows = runner.runPlan(substituteBelow(plan, side), side.snapshot);
        }
        side.scalarRows.put(plan, rows);
        return rows;
    }

    static boolean isScalarSubquery(Expression expression) {
        return expression instanceof Expression.ScalarSubquery subquery && isSelfContained(subquery.query());
    }

    private static boolean isScalarAggregate(Plan plan) {
        return plan instanceof Plan.Aggregate && Plans.hasAtMostOneRow(plan) && isSelfContained(plan);
    }

    private static boolean isSelfContained(Plan plan) {
        return Plans.getFreeSymbols(plan).isEmpty()
                && Determinism.isDeterministic(plan)
                && !Plans.containsNode(plan, Plan.CommonTableScan.class::isInstance);
    }

    private Plan substituteBelow(Plan plan, Side side) {
        return Plans.mapExpressions(
                Plans.mapInputs(plan, input -> substituteScalars(input, side)),
                expression -> substituteScalars(expression, side));
    }

    private boolean changesScalar(Plan plan) {
        return !ResultRows.boxRows(List.of(getScalarRows(plan, older)))
                .equals(ResultRows.boxRows(List.of(getScalarRows(plan, newer))));
    }

    private @Nullable RowBatch deriveAggregate(Plan plan) {
        RowBatch oldRow = older.scalarRows.get(plan);
        if (oldRow == null || !(plan instanceof Plan.Aggregate aggregate)) {
            return null;
        }
        Plan.TableScan scan = AggregateDelta.findScan(aggregate);
        if (scan == null) {
            return null;
        }
        RowDifference difference = getDifference(scan);
        return AggregateDelta.applyDelta(
                aggregate,
                oldRow,
                aggregateRows(aggregate, scan, newer, difference.getAddedAddresses()),
                Suppliers.memoize(() -> aggregateRows(aggregate, scan, older, difference.getRemovedAddresses())));
    }

    private RowBatch aggregateRows(Plan aggregate, Plan.TableScan scan, Side side, long[] addresses) {
        Plan rows = runner.addRelation(
                lookup.readRows(scan, findNeededSymbols(aggregate), side.snapshot, addresses), scan.outputs());
        return runner.runPlan(
                Plans.rewrite(aggregate, node -> node instanceof Plan.TableScan ? rows : node), side.snapshot);
    }

    private boolean readsChangedTable(Plan plan) {
        return Plans.containsNode(
                plan,
                node -> node instanceof Plan.TableScan scan
                        && !KeyPath.isTargetScan(scan)
                        && !getDifference(scan).isEmpty());
    }

    /** Returns the symbols of {@code plan}, except those that projections only pass on or set to a scalar, and that nothing reads. */
    private static Set<Symbol> findNeededSymbols(Plan plan) {
        Set<Symbol> symbols = new HashSet<>(plan.outputs());
        List<Plan.Assignment> assignments = new ArrayList<>();
        Plans.forEachNode(plan, node -> {
            KeyPath.listSubqueries(node).stream()
                    .map(subquery -> Objects.requireNonNull(Expressions.getSubquery(subquery))
                            .outputs())
                    .filter(outputs -> Collections.disjoint(outputs, node.outputs()))
                    .forEach(symbols::addAll);
            switch (node) {
                case Plan.Project project -> assignments.addAll(project.assignments());
                case Plan.TableScan scan
                when KeyPath.isTargetScan(scan) ->
                    scan.table()
                            .primaryKey()
                            .forEach(index -> symbols.add(scan.columns().get(index)));
                case Plan.With with ->
                    with.tables().forEach(table -> symbols.addAll(table.query().outputs()));
                default -> symbols.addAll(Plans.getReferencedSymbols(node));
            }
        });
        for (boolean grew = true; grew; ) {
            grew = false;
            for (Plan.Assignment assignment : assignments) {
                Expression value = assignment.expression();
                if (symbols.contains(assignment.symbol())
                        || !(value instanceof Expression.Column || isScalarSubquery(value))) {
                    grew |= symbols.add(assignment.symbol());
                    grew |= symbols.addAll(Expressions.getReferencedSymbols(value));
                }
            }
        }
        return symbols;
    }
}
