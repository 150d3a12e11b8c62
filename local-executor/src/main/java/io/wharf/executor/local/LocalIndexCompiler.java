package io.wharf.executor.local;

import io.wharf.common.AllocationBudget;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.DetachedSession;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.sql.binder.BoundIndex;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.index.IndexCompiler;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/** Evaluates the expressions of indexes with the local executor's functions, as queries do. */
public final class LocalIndexCompiler implements IndexCompiler {
    private static final SessionContext SESSION = new DetachedSession(ZoneOffset.UTC, 0, 0, "", "", 0);

    private record BoundProgram(List<Symbol> inputs, BoundIndex index, int evaluatorVersion) implements Program {
        @Override
        public int getEvaluatorVersion() {
            return evaluatorVersion;
        }

        @Override
        public List<SqlType> getKeyTypes() {
            return index.keys().stream().map(Expression::type).toList();
        }

        @Override
        public int[] selectRows(RowBatch input) {
            return evaluateRows(
                    input,
                    (rows, execution) -> Evaluator.findMatches(index.predicate(), rows, execution)
                            .toIntArray());
        }

        @Override
        public RowBatch computeKeys(RowBatch input) {
            return evaluateRows(input, (rows, execution) -> Evaluator.evaluateVectors(index.keys(), rows, execution));
        }

        private <T> T evaluateRows(RowBatch input, BiFunction<Rows, Execution, T> evaluation) {
            try {
                return AllocationBudget.NODE.runWithinBudget(
                        () -> new WharfException(
                                SqlState.OUT_OF_MEMORY, "the expressions of an index need too much memory"),
                        () -> evaluation.apply(Rows.of(inputs, input), Execution.createDetached(SESSION)));
            } catch (FallbackException failure) {
                throw WharfException.createUnsupported("an index expression in which " + failure.getMessage());
            }
        }
    }

    @Override
    public Optional<Program> compileIndex(TableDefinition table, IndexDefinition index) {
        List<Symbol> symbols =
                table.columns().stream().map(LocalIndexCompiler::createSymbol).toList();
        List<Symbol> inputs = index.columnIds().stream()
                .map(table::getColumnById)
                .map(LocalIndexCompiler::createSymbol)
                .toList();
        return BoundIndex.tryBindIndex(table, index, symbols)
                .filter(bound -> isSupported(bound.predicate())
                        && bound.keys().stream().allMatch(LocalIndexCompiler::isSupported))
                .map(bound -> new BoundProgram(inputs, bound, EvaluatorVersions.findVersion(bound)));
    }

    private static Symbol createSymbol(ColumnDefinition column) {
        return new Symbol(column.id(), column.type());
    }

    private static boolean isSupported(Expression expression) {
        try {
            Expressions.forEachNode(expression, Planner::requireLocalForm);
            return true;
        } catch (FallbackException _) {
            return false;
        }
    }
}
