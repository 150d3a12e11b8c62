package io.wharf.executor.merge;

import io.wharf.optimizer.rewrite.JoinCondition;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The query of a write that finds the target row of each source row by primary key, and then works row by row.
 *
 * @param rowPlan filters and projections over the outputs of {@code source} and the target. Its own input is ignored
 */
public record KeyedWrite(Plan source, Plan rowPlan, Lookup lookup) {
    /**
     * A source row matches the row of {@code target} that has the primary key {@code keys}, if {@code residual} holds.
     *
     * @param inner whether a source row without a match has no effect
     */
    public record Lookup(Plan.TableScan target, List<Expression> keys, Expression residual, boolean inner) {
        public boolean hasVariableKey() {
            return keys.stream()
                    .anyMatch(key -> !Expressions.getReferencedSymbols(key).isEmpty());
        }

        /** Returns whether a condition on the target alone may leave so few rows that they should drive the join. */
        public boolean filtersTarget() {
            return inner
                    && Expressions.splitConjuncts(residual).stream()
                            .anyMatch(conjunct ->
                                    JoinCondition.refersOnlyTo(conjunct, target) && mayBeSelective(conjunct));
        }
    }

    /** Returns null if {@code changes} has another form. {@code allowsProduct} is that of {@link KeyLists#joinKeyLists}. */
    public static @Nullable KeyedWrite analyzePlan(Plan changes, boolean allowsProduct) {
        Plan input = RowProgram.findInput(changes);
        Plan.Join join =
                input instanceof Plan.Join existing ? existing : KeyLists.createCrossJoin(KeyLists.SINGLE_ROW, input);
        boolean inner = join.kind() == Plan.JoinKind.INNER;
        boolean targetIsLeft = inner && JoinCondition.isKeyedTarget(join.left());
        if (!((targetIsLeft ? join.left() : join.right()) instanceof Plan.TableScan target)
                || !JoinCondition.isKeyedTarget(target)
                || join.lateral()
                || (!inner && join.kind() != Plan.JoinKind.LEFT)) {
            return null;
        }
        Plan source = targetIsLeft ? join.right() : join.left();
        List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(join.condition()));
        Plan rowPlan = RowProgram.replaceInput(changes, join);
        if (inner) {
            rowPlan = removeJoinFilter(rowPlan, conjuncts);
            source = KeyLists.joinKeyLists(
                    source, target, conjuncts, allowsProduct, SymbolAllocator.startAfter(changes));
        }
        JoinCondition condition = JoinCondition.splitConjuncts(conjuncts, source, target);
        if (condition == null) {
            return null;
        }
        List<Expression> others = new ArrayList<>(condition.others());
        source = inner ? pushConditions(source, others) : source;
        Expression residual = Expressions.combineConjuncts(others);
        return RowProgram.hasSubquery(new Plan.Filter(rowPlan, residual))
                ? null
                : new KeyedWrite(
                        source,
                        RowProgram.replaceInput(rowPlan, target),
                        new Lookup(target, condition.keys(), residual, inner));
    }

    public static List<Symbol> listKeySymbols(Plan.TableScan target) {
        return target.table().primaryKey().stream().map(target.columns()::get).toList();
    }

    /** Moves the condition of a filter directly above the join to {@code conjuncts}. */
    private static Plan removeJoinFilter(Plan plan, List<Expression> conjuncts) {
        if (plan instanceof Plan.Filter filter && filter.input() instanceof Plan.Join) {
            conjuncts.addAll(Expressions.splitConjuncts(filter.condition()));
            return filter.input();
        }
        return plan instanceof Plan.Join ? plan : Plans.mapInputs(plan, input -> removeJoinFilter(input, conjuncts));
    }

    /** Moves those of {@code conjuncts} that read only {@code source} to a filter on it. */
    private static Plan pushConditions(Plan source, List<Expression> conjuncts) {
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
