package io.wharf.executor.planner;

import io.wharf.executor.ExecutionContext;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;

/** Gives the serial values that an abandoned run of a query took to its next run, so that they leave no gap. */
final class CounterReplay {
    private final Map<Long, LongArrayFIFOQueue> numbersByCounterId = new HashMap<>();

    /** Returns the context of the run that may be abandoned. */
    ExecutionContext recordNumbers(ExecutionContext context) {
        return replaceCounters(context, counterId -> {
            long number = context.session().takeCounterNumber(counterId);
            addNumber(counterId, number);
            return number;
        });
    }

    /** Returns the context of the next run. The recorded run must have returned no rows. */
    ExecutionContext replayNumbers(ExecutionContext context) {
        return replaceCounters(
                context,
                counterId -> removeNumber(counterId)
                        .orElseGet(() -> context.session().takeCounterNumber(counterId)));
    }

    private synchronized void addNumber(long counterId, long number) {
        numbersByCounterId
                .computeIfAbsent(counterId, _ -> new LongArrayFIFOQueue())
                .enqueue(number);
    }

    private synchronized OptionalLong removeNumber(long counterId) {
        LongArrayFIFOQueue numbers = numbersByCounterId.get(counterId);
        return (numbers == null || numbers.isEmpty()) ? OptionalLong.empty() : OptionalLong.of(numbers.dequeueLong());
    }

    private static ExecutionContext replaceCounters(ExecutionContext context, LongUnaryOperator takeNumber) {
        return SessionProxies.interceptCalls(context, (method, arguments) -> {
            if (method.getName().equals("takeCounterNumber") && arguments[0] instanceof Long counterId) {
                return takeNumber.applyAsLong(counterId);
            }
            return SessionProxies.forwardCall(context, method, arguments);
        });
    }
}
