package io.wharf.executor.local.projection;

import io.wharf.executor.local.operator.JoinStep;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.operator.StepOperator;
import io.wharf.executor.local.runtime.MeasuredOperator;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A join whose right side scans a table, such as that of a list of days or carriers to their rows, and the steps after it. */
record TotalsJoin(Operator left, JoinStep join, List<Step> laterSteps) {
    /** Returns such joins among the steps that compute {@code input}. */
    static List<TotalsJoin> listJoins(Operator input) {
        List<TotalsJoin> joins = new ArrayList<>(0);
        List<Step> laterSteps = new ArrayList<>();
        for (StepOperator last = splitLastStep(input);
                last != null && !last.step().isVolatile();
                last = splitLastStep(last.input())) {
            if (last.step() instanceof JoinStep join && join.getRight() instanceof Pipeline) {
                joins.add(new TotalsJoin(last.input(), join, List.copyOf(laterSteps)));
            }
            laterSteps.addFirst(last.step());
        }
        return joins;
    }

    private static @Nullable StepOperator splitLastStep(Operator operator) {
        return switch (operator) {
            case MeasuredOperator measured -> splitLastStep(measured.operator());
            case StepOperator step -> step;
            case Pipeline(var access, List<Step> steps)
            when !steps.isEmpty() ->
                new StepOperator(new Pipeline(access, steps.subList(0, steps.size() - 1)), steps.getLast());
            default -> null;
        };
    }

    Pipeline getRight() {
        return (Pipeline) join.getRight();
    }

    /** Returns whether the join's condition compares with {@code value}, and the left row determines that. */
    boolean isLeftValue(Expression value) {
        return Expressions.isRepeatable(value)
                && Collections.disjoint(Expressions.getReferencedSymbols(value), join.getRightSymbols())
                && Expressions.anyMatch(join.getResidual(), value::equals);
    }

    /** Returns the value of {@code output} for a left row without a match, in terms of other inputs. Returns null if that is too complex. */
    @Nullable
    Expression findUnmatchedValue(Symbol output) {
        Expression value = new Expression.Column(output);
        for (Step step : laterSteps.reversed()) {
            if (step instanceof Step.Project project) {
                Map<Symbol, Expression> definitions = new HashMap<>();
                for (Plan.Assignment assignment : project.assignments()) {
                    definitions.put(assignment.symbol(), assignment.expression());
                }
                value = Expressions.tryInlineColumns(value, definitions);
                if (value == null || !Expressions.isRepeatable(value)) {
                    return null;
                }
            }
        }
        Map<Symbol, Expression> nulls = new HashMap<>();
        join.getRightSymbols().forEach(symbol -> nulls.put(symbol, new Expression.Constant(symbol.type(), null)));
        return Expressions.replaceColumns(value, nulls);
    }
}
