package io.wharf.executor.local.summary;

import com.google.common.base.Equivalence;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * A statement's expression of one table row, in the symbols of a {@link RollupSource}.
 *
 * @param hasVariables whether it also depends on the execution, as on a parameter
 * @param tables the joined tables whose columns it reads
 */
record RowExpression(Expression expression, boolean hasVariables, List<JoinedTable> tables) {
    /** A {@link RollupJoin} without the version of its table. */
    record JoinedTable(Symbol factSymbol, long tableId) {}

    static RowExpression createExpression(Expression expression, List<JoinedTable> statementTables) {
        Set<Symbol> symbols = Expressions.getReferencedSymbols(expression);
        return new RowExpression(
                expression,
                Expressions.anyMatch(expression, RowExpression::isVariable),
                statementTables.stream()
                        .filter(table ->
                                symbols.stream().anyMatch(symbol -> RollupJoin.isJoinedBy(symbol, table.factSymbol)))
                        .sorted(Comparator.comparingInt(table -> table.factSymbol.id()))
                        .toList());
    }

    static boolean readsRow(Expression expression) {
        return Expressions.anyMatch(expression, Expression.Column.class::isInstance);
    }

    private static boolean isVariable(Expression part) {
        return !(part instanceof Expression.Constant) && !readsRow(part);
    }

    RollupColumn.Definition bindDefinition(Execution execution) {
        List<RollupJoin> joins = new ArrayList<>(tables.size());
        for (JoinedTable table : tables) {
            joins.add(new RollupJoin(
                    table.factSymbol,
                    Equivalence.identity()
                            .wrap(execution
                                    .getContext()
                                    .snapshot()
                                    .getTable(table.tableId)
                                    .getDefinition())));
        }
        return new RollupColumn.Definition(hasVariables ? replaceVariables(expression, execution) : expression, joins);
    }

    private static Expression replaceVariables(Expression part, Execution execution) {
        return isVariable(part)
                ? new Expression.Constant(part.type(), Evaluator.evaluateScalar(part, execution))
                : Expressions.mapOperands(part, operand -> replaceVariables(operand, execution));
    }
}
