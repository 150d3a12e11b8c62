package io.wharf.executor.planner;

import com.google.common.reflect.Reflection;
import io.wharf.data.SessionContext;
import io.wharf.executor.ExecutionContext;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/** Intercepts the calls of a query to its {@link SessionContext}. */
final class SessionProxies {
    interface Interceptor {
        @Nullable
        Object handleCall(Method method, Object[] arguments) throws Throwable;
    }

    private SessionProxies() {}

    static ExecutionContext interceptCalls(ExecutionContext context, Interceptor interceptor) {
        SessionContext session = Reflection.newProxy(
                SessionContext.class, (_, method, arguments) -> interceptor.handleCall(method, arguments));
        return new ExecutionContext(
                context.snapshot(), context.parameters(), context.inputs(), session, context.cancellation());
    }

    static @Nullable Object forwardCall(ExecutionContext context, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(context.session(), arguments);
        } catch (InvocationTargetException failure) {
            throw failure.getTargetException();
        }
    }
}
