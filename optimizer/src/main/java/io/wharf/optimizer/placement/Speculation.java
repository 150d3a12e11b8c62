package io.wharf.optimizer.placement;

import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.sql.function.CastFunctions;
import io.wharf.sql.function.FailureRule;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Symbol;
import java.io.Serializable;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates expressions on rows that the query may not need. The first error ends the speculation: all its calls then yield NULL at
 * once, and {@link #testFailure} tells their readers to ignore them. So the rows that fail cost nothing, unlike with {@link ErrorCapture}.
 *
 * <p>A query is serialized as one object graph, so its calls share one copy of this state in the worker.
 */
final class Speculation implements Serializable {
    private static final long serialVersionUID = 1;

    private volatile boolean hasFailed;

    static boolean isSupported(Expression expression) {
        return Expressions.isRepeatable(expression)
                && !Expressions.anyMatch(
                        expression,
                        node -> node instanceof Expression.Call call
                                && call.function().implementation() == null);
    }

    /** Returns an expression that never fails, and that equals {@code expression} until the speculation fails. */
    Expression speculateValue(Expression expression) {
        Expression node = Expressions.mapOperands(expression, this::speculateValue);
        if (Fallibility.getNodeMode(node).isLeakproof()) {
            return node;
        }
        ScalarFunction function = getFunction(node);
        return new Expression.Call(
                new ScalarFunction(
                        "speculative " + function.name(),
                        function.argumentTypes(),
                        function.resultType(),
                        function.volatility(),
                        function.strict(),
                        null,
                        (arguments, session) -> applyFunction(function, arguments, session),
                        FailureRule.LEAKPROOF),
                Expressions.getOperands(node));
    }

    /** Returns the condition that the speculation has failed. It reads {@code symbols}, so that it is evaluated after them for each row. */
    Expression testFailure(Collection<Symbol> symbols) {
        return new Expression.Call(
                new ScalarFunction(
                        "speculation failed",
                        List.of(SqlType.BOOLEAN),
                        SqlType.BOOLEAN,
                        Volatility.IMMUTABLE,
                        false,
                        null,
                        (_, _) -> hasFailed,
                        FailureRule.LEAKPROOF),
                List.of(new Expression.Or(symbols.stream()
                        .<Expression>map(symbol -> new Expression.IsNull(new Expression.Column(symbol)))
                        .toList())));
    }

    /** Returns whether {@code expression} calls Java or reads values of varying size, so that it should not be evaluated repeatedly. */
    static boolean isCostly(Expression expression) {
        return Expressions.anyMatch(
                expression,
                node -> (node instanceof Expression.Call || node instanceof Expression.Cast)
                        && (getFunction(node).sqlTemplate() == null
                                || getFunction(node).volatility() == Volatility.STABLE
                                || getFunction(node).argumentTypes().stream()
                                        .anyMatch(type -> type.getVectorKind() == VectorKind.BYTES
                                                || type.elementType() != null)));
    }

    private static ScalarFunction getFunction(Expression callOrCast) {
        return callOrCast instanceof Expression.Cast cast
                ? CastFunctions.createFunction(cast.operand().type(), cast.type(), cast.context())
                : ((Expression.Call) callOrCast).function();
    }

    private @Nullable Object applyFunction(
            ScalarFunction function, @Nullable Object[] arguments, SessionContext session) {
        try {
            return hasFailed ? null : function.applyFunction(arguments, session);
        } catch (RuntimeException failure) {
            // This includes a worker's request for the session, which would move the call to the node's copy of this
            // state.
            hasFailed = true;
            return null;
        }
    }
}
