package io.wharf.engine.incremental;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.DatabaseSnapshot;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Computes the rows of a plan that have given keys, on the newer snapshot of a {@link SnapshotChange}. It replaces scans by the
 * rows that it looks up, so the time depends on the number of keys.
 */
public final class RestrictedPlan {
    private final SnapshotChange change;
    private final PlanRunner runner;
    private final DatabaseSnapshot snapshot;
    private final DatabaseSnapshot target;
    private final long @Nullable [] targetAddresses;

    public RestrictedPlan(SnapshotChange change) {
        this(change, change.newer.snapshot(), null);
    }

    /** The scan of the write's target reads {@code target}: the rows at the ascending {@code targetAddresses}, if they are present. */
    public RestrictedPlan(SnapshotChange change, DatabaseSnapshot target, long @Nullable [] targetAddresses) {
        this.target = target;
        this.change = change;
        this.runner = change.runner;
        this.snapshot = change.newer.snapshot();
        this.targetAddresses = targetAddresses;
    }

    /** Returns the rows with the distinct {@code keys}, and releases the intermediate results. */
    public RowBatch computeRows(KeyPath path, RowBatch keys) {
        RowBatch rows = change.computeRows(restrictPlan(path, keys));
        runner.clearRelations();
        return rows;
    }

    /** Returns {@code expressions} for the rows with the distinct {@code keys}. */
    public RowBatch computeValues(KeyPath path, RowBatch keys, List<Expression> expressions) {
        return keys.rowCount() == 0
                ? RowBatch.of(path.withKeys(expressions).getKeyTypes(), List.of())
                : runner.projectPlan(materializePlan(restrictPlan(path, keys)), expressions, snapshot);
    }

    /**
     * Returns the distinct {@code keys} without those for which {@code path} yields no row whatever the target holds, because a
     * source lacks them. {@link AffectedKeys} reports each key that such a source gains or loses.
     */
    public RowBatch selectSourceKeys(KeyPath path, RowBatch keys) {
        if (keys.rowCount() == 0) {
            return keys;
        }
        List<SqlType> types = keys.columns().stream().map(ColumnVector::getType).toList();
        List<KeyPath> inputs = path.listInputs();
        if (inputs.isEmpty() || path.plan() instanceof Plan.Aggregate) {
            return Plans.containsNode(path.plan(), KeyPath::isTargetScan) || !Determinism.isDeterministic(path.plan())
                    ? keys
                    : KeySets.unionKeys(types, List.of(computeValues(path, keys, path.keys())));
        }
        RowBatch selected = inputs.size() == 1
                ? selectSourceKeys(inputs.getFirst(), keys)
                : KeySets.unionKeys(
                        types,
                        inputs.stream()
                                .map(input -> selectSourceKeys(input, keys))
                                .toList());
        List<Expression> outerKeys = inputs.getFirst().keys();
        for (KeyPath.Link link : path.listRequiredLinks()) {
            if (Set.copyOf(link.outerKeys()).equals(Set.copyOf(outerKeys))) {
                selected = selectSourceKeys(
                                link.inner(),
                                selected.selectColumns(link.outerKeys().stream()
                                        .map(outerKeys::indexOf)
                                        .toList()))
                        .selectColumns(outerKeys.stream()
                                .map(link.outerKeys()::indexOf)
                                .toList());
            }
        }
        return selected;
    }

    static Plan replaceNode(Plan plan, Plan node, Plan replacement) {
        return Plans.rewrite(plan, candidate -> candidate.equals(node) ? replacement : candidate);
    }

    /** Returns the keys that matter on one side of {@code link}, given {@code values} of the other side. */
    static RowBatch createProbes(RowBatch values, List<SqlType> types, KeyPath.Link link) {
        RowBatch nullKeys =
                RowBatch.of(types, link.nullSensitive() ? List.of(Collections.singletonList(null)) : List.of());
        return KeySets.unionKeys(types, List.of(KeySets.removeNulls(values), nullKeys));
    }

    private Plan restrictPlan(KeyPath path, RowBatch keys) {
        boolean isExpensive = path.plan() instanceof Plan.Aggregate
                || (change.lookup.isQueried(path) && !KeyPath.isTargetScan(path.plan()));
        if (!isExpensive) {
            return restrictInputs(path, keys);
        }
        RowBatch groups = change.groupCaches
                .computeIfAbsent(path, GroupCache::new)
                .findGroups(
                        KeySets.convertKeys(keys, path.getKeyTypes()),
                        missingKeys -> change.computeRows(restrictInputs(path, missingKeys)),
                        rows -> runner.projectRows(rows, path.plan().outputs(), path.keys(), snapshot));
        return runner.addRelation(groups, path.plan().outputs());
    }

    private Plan restrictInputs(KeyPath path, RowBatch keys) {
        List<KeyPath> inputs = path.listInputs();
        if (inputs.isEmpty()) {
            return runner.addRelation(
                    findLeafRows(path, KeySets.convertKeys(keys, path.getKeyTypes())),
                    path.plan().outputs());
        }
        Plan input = restrictPlan(inputs.getFirst(), keys);
        return switch (path.plan()) {
            case Plan.SetOperation set ->
                new Plan.SetOperation(
                        set.operator(), set.all(), input, restrictPlan(inputs.getLast(), keys), set.outputs());
            case Plan.Join join -> restrictJoin(path, join, materializePlan(input));
            default -> restrictSubqueries(path, input);
        };
    }

    private RowBatch findLeafRows(KeyPath path, RowBatch keys) {
        if (path.plan() instanceof Plan.TableScan scan) {
            boolean isTarget = KeyPath.isTargetScan(scan);
            DatabaseSnapshot source = isTarget ? target : snapshot;
            long[] addresses = isTarget && targetAddresses != null
                    ? targetAddresses
                    : change.lookup.findAddresses(path, keys, source);
            PlanRunner.checkResultSize(
                    2L * Long.BYTES * addresses.length * scan.outputs().size());
            return change.lookup.readRows(scan, change.neededSymbols, source, addresses);
        }
        if (Plans.containsNode(path.plan(), KeyPath::isTargetScan)) {
            throw new RerunRequiredException("relates changed rows of another table to columns of its target");
        }
        return change.lookup.findSubplanRows(path, keys, snapshot);
    }

    private Plan restrictJoin(KeyPath path, Plan.Join join, Plan input) {
        Plan other = path.getJoinedInput(join);
        Set<Expression> conjuncts = new LinkedHashSet<>(Expressions.splitConjuncts(join.condition()));
        KeyPath.Link link = path.findJoinLink(join);
        if (link != null) {
            other = restrictLink(link, input);
            // The equalities may be those of a later filter, without which this would be a cross join.
            for (int index = 0; index < link.outerKeys().size(); index++) {
                Expression innerKey = link.inner().keys().get(index);
                Expression outerKey = link.outerKeys().get(index);
                if (!conjuncts.contains(new Expression.Comparison(ComparisonOperator.EQUAL, innerKey, outerKey))) {
                    conjuncts.add(new Expression.Comparison(ComparisonOperator.EQUAL, outerKey, innerKey));
                }
            }
        }
        Expression condition = Expressions.combineConjuncts(List.copyOf(conjuncts));
        return path.followsLeft(join)
                ? new Plan.Join(join.kind(), input, other, condition, join.lateral(), join.ordered())
                : new Plan.Join(join.kind(), other, input, condition, false);
    }

    private Plan restrictSubqueries(KeyPath path, Plan restrictedInput) {
        boolean hasLinks = KeyPath.listSubqueries(path.plan()).stream()
                .anyMatch(subquery -> path.findSubqueryLink(subquery) != null);
        Plan input = hasLinks ? materializePlan(restrictedInput) : restrictedInput;
        return Plans.mapExpressions(
                Plans.mapInputs(path.plan(), _ -> input), expression -> restrictExpression(path, expression, input));
    }

    private Expression restrictExpression(KeyPath path, Expression expression, Plan input) {
        return Expressions.mapSubquery(
                Expressions.mapOperands(expression, operand -> restrictExpression(path, operand, input)), query -> {
                    KeyPath.Link link = path.findSubqueryLink(expression);
                    return link == null
                            ? query
                            : replaceNode(query, link.inner().plan(), restrictLink(link, input));
                });
    }

    /** Returns the inner rows of {@code link} that matter to the rows of {@code input}. */
    private Plan restrictLink(KeyPath.Link link, Plan input) {
        RowBatch values = runner.projectPlan(input, link.outerKeys(), snapshot);
        Plan inner = link.inner().plan();
        RowBatch rows = change.computeRows(
                restrictPlan(link.inner(), createProbes(values, link.inner().getKeyTypes(), link)));
        if (link.nullSensitive()
                && rows.rowCount() == 0
                && KeySets.removeNulls(values).rowCount() < values.rowCount()) {
            // NULL IN (...) is false if the subquery has no row, and NULL otherwise.
            rows = change.getScalarRows(
                    new Plan.Limit(
                            inner,
                            new Expression.Constant(SqlType.BIGINT, 1L),
                            new Expression.Constant(SqlType.BIGINT, null)),
                    change.newer);
        }
        return runner.addRelation(rows, inner.outputs());
    }

    private Plan materializePlan(Plan plan) {
        return runner.addRelation(change.computeRows(plan), plan.outputs());
    }
}
