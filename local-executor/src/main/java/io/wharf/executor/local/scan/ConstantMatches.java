package io.wharf.executor.local.scan;

import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LosslessCasts;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Matches a query's expressions, in which clients may have replaced constants by parameters, with those of an index. */
public final class ConstantMatches {
    private final Map<Expression, Expression.Constant> constantsByParameter = new HashMap<>();

    /** Returns whether {@code expression} equals {@code indexed} for some values of its parameters, and records those values. */
    public boolean tryMatch(Expression expression, Expression indexed) {
        Map<Expression, Expression.Constant> constants = new HashMap<>(constantsByParameter);
        if (!replaceParameters(expression, indexed, constants).equals(indexed)) {
            return false;
        }
        constantsByParameter.putAll(constants);
        return true;
    }

    public boolean isEmpty() {
        return constantsByParameter.isEmpty();
    }

    /** Returns whether the parameters have the recorded values. */
    public boolean holdIn(Execution execution) {
        return constantsByParameter.entrySet().stream()
                .allMatch(match -> Objects.equals(
                        Evaluator.evaluateScalar(match.getKey(), execution),
                        match.getValue().value()));
    }

    private static Expression replaceParameters(
            Expression expression, Expression indexed, Map<Expression, Expression.Constant> constants) {
        if (indexed instanceof Expression.Constant constant
                && LosslessCasts.stripCasts(expression) instanceof Expression.Parameter
                && expression.type().hasSameRepresentation(constant.type())) {
            return constants.computeIfAbsent(expression, _ -> constant);
        }
        List<Expression> indexedOperands = Expressions.getOperands(indexed);
        if (indexedOperands.size() != Expressions.getOperands(expression).size()) {
            return expression;
        }
        Iterator<Expression> remaining = indexedOperands.iterator();
        return Expressions.mapOperands(expression, operand -> replaceParameters(operand, remaining.next(), constants));
    }
}
