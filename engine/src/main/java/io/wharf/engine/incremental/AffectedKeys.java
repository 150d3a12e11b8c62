package io.wharf.engine.incremental;

import io.wharf.data.vector.RowBatch;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the keys whose rows in a plan a {@link SnapshotChange} may alter, from the changed rows and scalars. */
public final class AffectedKeys {
    private final SnapshotChange change;

    public AffectedKeys(SnapshotChange change) {
        this.change = change;
    }

    /** Returns a superset of the distinct keys of the rows that differ, or throws {@link RerunRequiredException}. */
    public RowBatch findKeys(KeyPath path) {
        return KeySets.unionKeys(path.getKeyTypes(), change.affectsPlan(path.plan()) ? collectKeys(path) : List.of());
    }

    private List<RowBatch> collectKeys(KeyPath path) {
        if (path.plan() instanceof Plan.TableScan scan) {
            return path.findPrimaryKeyIndexes()
                            .equals(IntStream.range(0, path.keys().size())
                                    .boxed()
                                    .toList())
                    ? List.of(change.getDifference(scan).readKeys())
                    : change.readChangedValues(
                            scan, path.keys(), change.getDifference(scan).getAddedAddresses());
        }
        List<KeyPath> inputs = path.listInputs();
        if (inputs.isEmpty()) {
            throw new RerunRequiredException("combines changed rows of different keys");
        }
        List<RowBatch> keys =
                new ArrayList<>(inputs.stream().map(this::findKeys).toList());
        KeyPath input = inputs.getFirst();
        if (path.plan() instanceof Plan.Join join && change.affectsPlan(path.getJoinedInput(join))) {
            keys.add(followLink(input, path.getJoinedInput(join), path.findJoinLink(join)));
        }
        for (Expression subquery : change.listAffectedSubqueries(path.plan())) {
            if (!SnapshotChange.isScalarSubquery(subquery)) {
                keys.add(followLink(
                        input,
                        Objects.requireNonNull(Expressions.getSubquery(subquery)),
                        path.findSubqueryLink(subquery)));
            } else if (path.plan() instanceof Plan.Filter filter) {
                Expressions.splitConjuncts(filter.condition()).stream()
                        .filter(conjunct -> Expressions.anyMatch(conjunct, subquery::equals))
                        .forEach(conjunct -> keys.add(findRefilteredKeys(input, conjunct)));
            } else {
                throw new RerunRequiredException("uses a changed subquery value in every row");
            }
        }
        return keys;
    }

    /** Returns the keys of the rows of {@code input} that {@code link} relates to the changed rows of {@code other}. */
    private RowBatch followLink(KeyPath input, Plan other, KeyPath.@Nullable Link link) {
        if (link == null
                || change.affectsPlan(RestrictedPlan.replaceNode(
                        other,
                        link.inner().plan(),
                        new Plan.InputRelation("", link.inner().plan().outputs())))) {
            throw new RerunRequiredException("reads changed rows without an equality that relates them to its own");
        }
        RowBatch innerKeys = findKeys(link.inner());
        RowBatch values = KeySets.removeNulls(innerKeys);
        if (link.nullSensitive() && values.rowCount() < innerKeys.rowCount()) {
            throw new RerunRequiredException("compares every row with a changed NULL");
        }
        KeyPath outer = input.withKeys(link.outerKeys());
        values = RestrictedPlan.createProbes(values, outer.getKeyTypes(), link);
        return link.outerKeys().containsAll(input.keys())
                ? values.selectColumns(
                        input.keys().stream().map(link.outerKeys()::indexOf).toList())
                : new RestrictedPlan(change).computeValues(outer, values, input.keys());
    }

    /** Returns the keys of the rows for which {@code conjunct} has another result, now that a scalar in it has changed. */
    private RowBatch findRefilteredKeys(KeyPath input, Expression conjunct) {
        List<Expression> conditions = new ArrayList<>(input.conjuncts().stream()
                .filter(other -> KeyPath.isKeyOver(other, input.plan().outputs()))
                .toList());
        if (conjunct instanceof Expression.Comparison comparison) {
            addRangeCondition(comparison.left(), comparison.right(), conditions);
            addRangeCondition(comparison.right(), comparison.left(), conditions);
        }
        conditions.add(new Expression.Comparison(
                ComparisonOperator.DISTINCT,
                change.substituteScalars(conjunct, change.older),
                change.substituteScalars(conjunct, change.newer)));
        Plan rows = new Plan.Filter(input.plan(), Expressions.combineConjuncts(conditions));
        return change.computeRows(new Plan.Project(rows, PlanRunner.createAssignments(input.keys())));
    }

    /** A comparison changes only for an {@code operand} between the old and the new {@code bound}, which prunes files. */
    private void addRangeCondition(Expression operand, Expression bound, List<Expression> conditions) {
        if (Expressions.getReferencedSymbols(bound).isEmpty() && Expressions.isRepeatable(operand)) {
            RowBatch bounds = change.runner.projectPlan(
                    new Plan.Values(List.of(), List.of(List.of())),
                    List.of(
                            change.substituteScalars(bound, change.older),
                            change.substituteScalars(bound, change.newer)),
                    change.newer.snapshot());
            Object oldBound = bounds.getColumn(0).getValue(0);
            Object newBound = bounds.getColumn(1).getValue(0);
            if (oldBound != null && newBound != null) {
                conditions.add(RowLookup.createRangeCondition(operand, bound.type(), List.of(oldBound, newBound)));
            }
        }
    }
}
