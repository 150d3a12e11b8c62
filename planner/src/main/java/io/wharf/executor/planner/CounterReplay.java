package io.wharf.executor.planner;

import io.wharf.data.Generator;
import io.wharf.executor.ExecutionContext;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/** Gives the serial values that an abandoned run of a query took to its next run, so that they leave no gap. */
final class CounterReplay {
    private final Map<Generator, LongArrayFIFOQueue> valuesByGenerator = new HashMap<>();

    /** Returns the context of the run that may be abandoned. */
    ExecutionContext recordNumbers(ExecutionContext context) {
        return replaceCounters(context, generator -> {
            long number = context.session().takeNextValue(generator);
            addNumber(generator, number);
            return number;
        });
    }

    /** Returns the context of the next run. The recorded run must have returned no rows. */
    ExecutionContext replayNumbers(ExecutionContext context) {
        return replaceCounters(
                context,
                generator -> removeNumber(generator)
                        .orElseGet(() -> context.session().takeNextValue(generator)));
    }

    private synchronized void addNumber(Generator generator, long number) {
        valuesByGenerator
                .computeIfAbsent(generator, _ -> new LongArrayFIFOQueue())
                .enqueue(number);
    }

    private synchronized OptionalLong removeNumber(Generator generator) {
        LongArrayFIFOQueue numbers = valuesByGenerator.get(generator);
        return (numbers == null || numbers.isEmpty()) ? OptionalLong.empty() : OptionalLong.of(numbers.dequeueLong());
    }

    private static ExecutionContext replaceCounters(ExecutionContext context, ToLongFunction<Generator> takeNumber) {
        return SessionProxies.interceptCalls(context, (method, arguments) -> {
            if (method.getName().equals("takeNextValue") && arguments[0] instanceof Generator generator) {
                return takeNumber.applyAsLong(generator);
            }
            return SessionProxies.forwardCall(context, method, arguments);
        });
    }
}
