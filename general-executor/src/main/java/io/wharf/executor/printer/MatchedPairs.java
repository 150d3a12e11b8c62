package io.wharf.executor.printer;

import com.google.common.collect.Sets;
import io.wharf.data.SqlType;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.WindowCall;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Computes an outer join from an inner one, whose condition can be a filter with any subquery. Both inputs are numbered and stored. The
 * inner join yields the numbers of the matching pairs, and outer joins on those numbers add the columns and the unmatched rows.
 *
 * @param liveSymbols the symbols whose values the query reads
 */
record MatchedPairs(Set<Symbol> liveSymbols, Function<SqlType, Symbol> createSymbol) {
    /** {@code join} is an outer join that is not lateral. {@code pairFilter} applies its condition to a cross join. */
    Plan lowerJoin(Plan.Join join, UnaryOperator<Plan> pairFilter) {
        boolean isMirrored = join.kind() == Plan.JoinKind.RIGHT;
        Symbol leftNumber = createSymbol.apply(SqlType.BIGINT);
        Symbol rightNumber = createSymbol.apply(SqlType.BIGINT);
        MaterializedSubplan left = storeRows(isMirrored ? join.right() : join.left(), leftNumber);
        MaterializedSubplan right = storeRows(isMirrored ? join.left() : join.right(), rightNumber);
        Symbol matchedLeft = createSymbol.apply(SqlType.BIGINT);
        Symbol matchedRight = createSymbol.apply(SqlType.BIGINT);
        Plan pairs = new Plan.Project(
                pairFilter.apply(
                        new Plan.Join(Plan.JoinKind.INNER, left.scan(), right.scan(), Expressions.TRUE, false)),
                List.of(
                        new Plan.Assignment(matchedLeft, new Expression.Column(leftNumber)),
                        new Plan.Assignment(matchedRight, new Expression.Column(rightNumber))));
        Plan leftRows =
                new Plan.Join(Plan.JoinKind.LEFT, left.scan(), pairs, createEquality(leftNumber, matchedLeft), false);
        Plan allRows = new Plan.Join(
                isMirrored ? Plan.JoinKind.LEFT : join.kind(),
                leftRows,
                right.scan(),
                createEquality(matchedRight, rightNumber),
                false);
        return new Plan.With(List.of(left.table(), right.table()), Plans.selectOutputs(allRows, join.outputs()));
    }

    private MaterializedSubplan storeRows(Plan input, Symbol rowNumber) {
        return MaterializedSubplan.materializePlan(
                new Plan.Window(input, List.of(WindowCall.createRowNumber(rowNumber, List.of()))),
                Sets.union(liveSymbols, Set.of(rowNumber)),
                createSymbol);
    }

    private static Expression createEquality(Symbol left, Symbol right) {
        return new Expression.Comparison(
                ComparisonOperator.EQUAL, new Expression.Column(left), new Expression.Column(right));
    }
}
