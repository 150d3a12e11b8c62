package io.wharf.executor.worker;

import com.google.common.reflect.Reflection;
import io.wharf.common.AllocationBudget;
import io.wharf.common.CancellationPoints;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.SessionContext;
import io.wharf.data.TimeZones;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.printer.JavaCall;
import java.time.ZoneId;

/**
 * Evaluates a {@link JavaCall} in the worker, which knows only the session's time zone. A call that uses more of the
 * session is evaluated by the node, a batch at a time. All side effects go through the session, so none is repeated.
 */
final class ExpressionCallback {
    private static final class SessionRequiredException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** An OutOfMemoryError would end the worker, and with it the queries of other sessions. */
    private static final AllocationBudget BUDGET = new AllocationBudget(
            MemoryPool.HEAP.openAccount(MemoryUse.WORKER_VALUES), MemoryPool.HEAP.getHeapBytes() / 2, 1);

    private final JavaCall call;
    private final int callbackIndex;
    private final NodeClient node;
    private final SessionContext session;
    private volatile boolean requiresSession;

    ExpressionCallback(PrintedQuery.JavaExpression expression, int callbackIndex, NodeClient node) {
        this.call = expression.call();
        this.callbackIndex = callbackIndex;
        this.node = node;
        ZoneId timeZone = TimeZones.getZoneById(expression.timeZoneId());
        // Unlike a class, a proxy also intercepts every default method.
        this.session = Reflection.newProxy(SessionContext.class, (_, method, _) -> {
            if (method.getName().equals("getTimeZone")) {
                return timeZone;
            }
            throw new SessionRequiredException();
        });
    }

    ColumnVector evaluateBatch(RowBatch arguments) {
        if (!requiresSession) {
            try {
                return CancellationPoints.runCancellable(
                        node::throwIfClosed,
                        () -> BUDGET.runWithinBudget(
                                () -> call.evaluateBatch(arguments, PrintedQuery.FIRST_ARGUMENT_INDEX, session)));
            } catch (SessionRequiredException exception) {
                requiresSession = true;
            }
        }
        return node.callNode(new WorkerMessage.EvaluateCall(callbackIndex, arguments), WorkerMessage.Vectors.class)
                .vectors()
                .getFirst();
    }
}
