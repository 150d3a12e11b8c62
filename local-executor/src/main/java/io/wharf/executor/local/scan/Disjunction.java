package io.wharf.executor.local.scan;

import io.wharf.common.WharfException;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.optimizer.pruning.ColumnComparison;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The operands of an OR.
 *
 * @param switches those that are the same for all rows, such as {@code $1 IS NULL} in an optional filter
 */
record Disjunction(List<Expression> switches, List<Expression> rowConditions) {
    static Disjunction splitOperands(Plan.TableScan scan, Expression.Or or) {
        Disjunction disjunction = new Disjunction(new ArrayList<>(), new ArrayList<>());
        for (Expression operand : or.operands()) {
            (ColumnComparison.isRowIndependent(scan, operand) ? disjunction.switches : disjunction.rowConditions)
                    .add(operand);
        }
        return disjunction;
    }

    /**
     * Applies {@code binder} to the source of each row condition. Returns null if the OR may accept any row: a switch is
     * TRUE, {@code binder} returns null, or a value fails that no row may need.
     */
    <S, T> @Nullable List<T> bindOperands(List<S> sources, Function<S, @Nullable T> binder, Execution execution) {
        try {
            if (switches.stream()
                    .anyMatch(operand -> Objects.equals(Evaluator.evaluateScalar(operand, execution), true))) {
                return null;
            }
            List<T> bound = new ArrayList<>(sources.size());
            for (S source : sources) {
                T operand = binder.apply(source);
                if (operand == null) {
                    return null;
                }
                bound.add(operand);
            }
            return bound;
        } catch (WharfException failure) {
            return null;
        }
    }
}
