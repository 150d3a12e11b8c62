package io.wharf.executor.bulk;

import io.wharf.data.VectorKind;
import io.wharf.executor.local.vector.Vectors;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The query of a write that joins a source to the target's primary key, and then works row by row.
 *
 * @param source its outputs are the key, in the order of the target's key columns, and then the columns that the programs read
 * @param matchedPrograms each runs on the source rows whose key the target has, beside their target rows
 * @param unmatchedPrograms each runs on the other source rows
 * @param filtersTarget whether a condition on the target alone may leave so few rows that they should drive the join
 */
public record KeyJoinPlan(
        Plan.TableScan target,
        Plan source,
        List<RowProgram> matchedPrograms,
        List<RowProgram> unmatchedPrograms,
        boolean filtersTarget) {
    /** Above the ids of the binder, and below those that the printer adds. */
    private static final int FIRST_KEY_SYMBOL_ID = 3 << 24;

    /** Returns null if {@code plan} has another form, or if its source is a list of values. */
    static @Nullable KeyJoinPlan analyzePlan(Plan plan) {
        Plan changes = plan instanceof Plan.With with ? with.input() : plan;
        if (!(RowProgram.findInput(changes) instanceof Plan.Join join)
                || join.lateral()
                || (join.kind() != Plan.JoinKind.LEFT && join.kind() != Plan.JoinKind.INNER)) {
            return null;
        }
        boolean inner = join.kind() == Plan.JoinKind.INNER;
        boolean targetIsLeft = inner && isTarget(join.left());
        Plan source = targetIsLeft ? join.right() : join.left();
        if (!((targetIsLeft ? join.left() : join.right()) instanceof Plan.TableScan target)
                || !isTarget(target)
                || !hasUnboundedRows(source)) {
            return null;
        }
        List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(join.condition()));
        Plan rowPlan = inner ? removeJoinFilter(changes, conjuncts) : changes;
        JoinCondition condition = JoinCondition.splitConjuncts(conjuncts, source, target);
        if (condition == null
                || condition.keys().stream().allMatch(key -> JoinCondition.refersOnlyTo(key, target))
                || !condition.keys().stream().allMatch(key -> Vectors.isComparable(key.type()))
                || RowProgram.hasSubquery(rowPlan)) {
            return null;
        }
        List<Expression> residual = new ArrayList<>(condition.others());
        if (inner) {
            source = pushConditions(source, residual);
        }
        if (!residual.stream().allMatch(Expressions::isRepeatable)
                || (!residual.isEmpty() && condition.keys().stream().anyMatch(Expressions::mayRejectInput))) {
            return null;
        }
        KeyJoinPlan keyJoin =
                createPlan(rowPlan, source, target, condition.keys(), Expressions.combineConjuncts(residual), inner);
        return plan instanceof Plan.With with
                ? new KeyJoinPlan(
                        target,
                        new Plan.With(with.tables(), keyJoin.source),
                        keyJoin.matchedPrograms,
                        keyJoin.unmatchedPrograms,
                        keyJoin.filtersTarget)
                : keyJoin;
    }

    /** Returns the index of the source's output that has the values of {@code symbol} in matched rows, or -1. */
    int findWindowIndex(Symbol symbol) {
        int keyIndex = target.table().primaryKey().indexOf(target.columns().indexOf(symbol));
        // Equal floats may differ in the sign of zero, and equal numerics in their scale.
        return keyIndex >= 0
                        && symbol.type().getVectorKind() != VectorKind.DOUBLE
                        && symbol.type().getVectorKind() != VectorKind.OBJECT
                ? keyIndex
                : source.outputs().indexOf(symbol);
    }

    boolean readsTargetFiles() {
        return matchedPrograms.stream()
                .flatMap(program -> program.inputs().stream())
                .anyMatch(symbol -> findWindowIndex(symbol) < 0 && !symbol.equals(target.rowAddress()));
    }

    /** Specializes {@code rowPlan} for the rows of {@code source} that match a row of {@code target}, and for the others. */
    public static KeyJoinPlan createPlan(
            Plan rowPlan,
            Plan source,
            Plan.TableScan target,
            List<Expression> keys,
            Expression residual,
            boolean inner) {
        Symbol address = Objects.requireNonNull(target.rowAddress());
        Plan pairs = new Plan.Join(Plan.JoinKind.INNER, source, target, Expressions.TRUE, false);
        Plan matched = BranchSimplifier.simplifyPlan(
                RowProgram.replaceInput(rowPlan, new Plan.Filter(pairs, residual)), address, true);
        List<RowProgram> matchedPrograms = new ArrayList<>(List.of(RowProgram.extractProgram(matched)));
        List<RowProgram> unmatchedPrograms = new ArrayList<>();
        if (!inner) {
            Plan unmatched = BranchSimplifier.simplifyPlan(rowPlan, address, false);
            unmatchedPrograms.add(createUnmatchedProgram(unmatched, pairs, source, target));
            if (!residual.equals(Expressions.TRUE)) {
                Expression fails = new Expression.Comparison(ComparisonOperator.DISTINCT, residual, Expressions.TRUE);
                matchedPrograms.add(createUnmatchedProgram(unmatched, new Plan.Filter(pairs, fails), source, target));
            }
        }
        Set<Symbol> readSymbols = Stream.concat(matchedPrograms.stream(), unmatchedPrograms.stream())
                .flatMap(program -> program.inputs().stream())
                .collect(Collectors.toSet());
        List<Plan.Assignment> assignments = new ArrayList<>();
        keys.forEach(key -> assignments.add(
                new Plan.Assignment(new Symbol(FIRST_KEY_SYMBOL_ID + assignments.size(), key.type()), key)));
        source.outputs().stream().filter(readSymbols::contains).forEach(symbol -> assignments.add(passSymbol(symbol)));
        return new KeyJoinPlan(
                target,
                new Plan.Project(source, assignments),
                matchedPrograms,
                unmatchedPrograms,
                inner
                        && Expressions.splitConjuncts(residual).stream()
                                .anyMatch(conjunct ->
                                        JoinCondition.refersOnlyTo(conjunct, target) && mayBeSelective(conjunct)));
    }

    /** Returns {@code rowPlan} on the source's columns of {@code rows}, with NULL for the target's. */
    private static RowProgram createUnmatchedProgram(Plan rowPlan, Plan rows, Plan source, Plan.TableScan target) {
        Map<Symbol, Expression> nulls = new HashMap<>();
        target.outputs().forEach(symbol -> nulls.put(symbol, new Expression.Constant(symbol.type(), null)));
        Plan sourceRows = new Plan.Project(
                rows, source.outputs().stream().map(KeyJoinPlan::passSymbol).toList());
        return RowProgram.extractProgram(replaceTarget(rowPlan, sourceRows, nulls));
    }

    private static Plan replaceTarget(Plan plan, Plan input, Map<Symbol, Expression> nulls) {
        return switch (plan) {
            case Plan.Filter filter ->
                new Plan.Filter(
                        replaceTarget(filter.input(), input, nulls),
                        Expressions.replaceColumns(filter.condition(), nulls));
            case Plan.Project project ->
                new Plan.Project(
                        replaceTarget(project.input(), input, nulls),
                        project.assignments().stream()
                                .map(assignment -> new Plan.Assignment(
                                        assignment.symbol(),
                                        Expressions.replaceColumns(assignment.expression(), nulls)))
                                .toList());
            default -> input;
        };
    }

    private static Plan.Assignment passSymbol(Symbol symbol) {
        return new Plan.Assignment(symbol, new Expression.Column(symbol));
    }

    public static boolean isTarget(Plan plan) {
        return plan instanceof Plan.TableScan scan
                && scan.rowAddress() != null
                && !scan.table().primaryKey().isEmpty();
    }

    private static boolean hasUnboundedRows(Plan plan) {
        return plan instanceof Plan.TableScan
                || plan instanceof Plan.TableFunction
                || plan instanceof Plan.CommonTableScan
                || Plans.getInputs(plan).stream().anyMatch(KeyJoinPlan::hasUnboundedRows);
    }

    /** Moves the condition of a filter directly above the join to {@code conjuncts}. */
    public static Plan removeJoinFilter(Plan plan, List<Expression> conjuncts) {
        if (plan instanceof Plan.Filter filter && filter.input() instanceof Plan.Join) {
            conjuncts.addAll(Expressions.splitConjuncts(filter.condition()));
            return filter.input();
        }
        return plan instanceof Plan.Join ? plan : Plans.mapInputs(plan, input -> removeJoinFilter(input, conjuncts));
    }

    /** Moves those of {@code conjuncts} that read only {@code source} to a filter on it. */
    public static Plan pushConditions(Plan source, List<Expression> conjuncts) {
        conjuncts.removeIf(Expressions.TRUE::equals);
        List<Expression> pushed = conjuncts.stream()
                .filter(conjunct -> JoinCondition.refersOnlyTo(conjunct, source)
                        && Expressions.getVolatility(conjunct) != Volatility.VOLATILE)
                .toList();
        conjuncts.removeAll(pushed);
        return pushed.isEmpty() ? source : new Plan.Filter(source, Expressions.combineConjuncts(pushed));
    }

    private static boolean mayBeSelective(Expression conjunct) {
        return switch (conjunct) {
            case Expression.Comparison comparison ->
                comparison.operator() != ComparisonOperator.NOT_EQUAL
                        && comparison.operator() != ComparisonOperator.DISTINCT;
            case Expression.Constant _, Expression.Not _, Expression.IsNull _ -> false;
            default -> true;
        };
    }
}
