package io.wharf.executor.local;

import io.wharf.data.VectorKind;
import io.wharf.executor.local.operator.BoundedQuery;
import io.wharf.executor.local.operator.LateralStep;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.optimizer.pruning.ColumnComparison;
import io.wharf.optimizer.rewrite.ExposedSymbols;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compiles the alternative plans of a join input that read only the rows with given keys or in a given range. */
record JoinLookupPlanner(Planner planner) {
    /** Compiles {@code input} with the condition that each of {@code keys} is in an input relation, if that condition reaches a scan. */
    Optional<BoundedQuery> compileKeyLookup(Plan input, List<Expression> keys) {
        if (readsInputRelation(input)
                || !Plans.containsNode(input, Plan.TableScan.class::isInstance)
                || Determinism.sharesChoice(new KeyPath(input, keys, List.of()), Determinism::isRepeatable)) {
            return Optional.empty();
        }
        SymbolAllocator symbols = SymbolAllocator.startAfter(input);
        List<Expression> memberships = IntStream.range(0, keys.size())
                .<Expression>mapToObj(index -> new Expression.SubqueryComparison(
                        ComparisonOperator.EQUAL,
                        false,
                        List.of(keys.get(index)),
                        new Plan.InputRelation(
                                Integer.toString(index),
                                List.of(symbols.createSymbol(keys.get(index).type())))))
                .toList();
        return planner.compileBoundedQuery(
                Plans.selectOutputs(JoinConditions.addFilter(input, memberships), planner.listLiveOutputs(input)),
                access -> readsInputRelation(JoinConditions.addFilter(access.getScan(), access.getConditions())));
    }

    static boolean readsInputRelation(Plan plan) {
        return Plans.containsNode(plan, Plan.InputRelation.class::isInstance);
    }

    /** Returns whether {@code condition} restricts a column of {@code scan}, which computes {@code input}, to a range that depends only on other inputs. */
    static boolean boundsColumn(Expression condition, Pipeline scan, Plan input) {
        return condition instanceof Expression.Comparison(var operator, var left, var right)
                && Stream.of(new ColumnComparison(left, operator, right), new ColumnComparison(right, operator, left))
                        .anyMatch(comparison -> comparison.selectsRange()
                                && scan.findColumn(comparison.operand()) != null
                                && comparison.operand().type().getVectorKind() == VectorKind.LONG
                                && Collections.disjoint(
                                        Expressions.getReferencedSymbols(comparison.value()), input.outputs()));
    }

    /** Returns null for an input with joins, since compiling nested inputs twice would take exponential time. */
    @Nullable
    LateralStep compileRangeLookup(
            List<Symbol> leftSymbols, Plan right, boolean keepsUnmatched, List<Expression> joinConditions) {
        if (Plans.containsNode(right, Plan.Join.class::isInstance)
                || joinConditions.stream()
                        .anyMatch(condition -> (Fallibility.mayRejectInput(condition)
                                        && !Collections.disjoint(
                                                ExposedSymbols.findDirectlyExposedSymbols(condition), right.outputs()))
                                || !Expressions.isRepeatable(condition))) {
            return null;
        }
        Plan search = JoinConditions.addFilter(right, joinConditions);
        return new LateralStep(
                new Plan.Join(
                        keepsUnmatched ? Plan.JoinKind.LEFT : Plan.JoinKind.INNER,
                        new Plan.Values(leftSymbols, List.of()),
                        search,
                        Expressions.TRUE,
                        true),
                planner.compileSubquery(search),
                planner.listLiveOutputs(right));
    }
}
