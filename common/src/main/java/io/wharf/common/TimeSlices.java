package io.wharf.common;

import com.google.common.collect.ImmutableMap;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests short time slices from Linux's scheduler. From Linux 6.12, a thread with a short slice preempts a running thread
 * when it wakes, instead of waiting milliseconds for the end of that thread's slice. Its share of the CPU stays the same, and
 * earlier versions ignore the request. See journal/commit-latency.md.
 */
public final class TimeSlices {
    private static final Logger LOGGER = LoggerFactory.getLogger(TimeSlices.class);

    /** The number of sched_setattr, which glibc wraps only from 2.41. sched_getattr has the next number. */
    private static final ImmutableMap<String, Long> SET_ATTRIBUTES_CALLS =
            ImmutableMap.of("amd64", 314L, "aarch64", 274L);

    private static final long ATTRIBUTES_BYTES = 48;
    private static final long SLICE_OFFSET = 24;
    private static final long MIN_SLICE_NANOS = 100_000;
    private static final long DEFAULT_SLICE = 0;

    private TimeSlices() {}

    /** Shortens the slice of this thread and of all that it starts, which excludes the JVM's compiler and collector threads. */
    public static void shortenSlices() {
        setSlice(MIN_SLICE_NANOS);
    }

    /** Returns a factory whose threads have the default slice, and so yield to the others whenever those wake. */
    public static ThreadFactory wrapBackgroundFactory(ThreadFactory platformFactory) {
        return task -> platformFactory.newThread(() -> {
            setSlice(DEFAULT_SLICE);
            task.run();
        });
    }

    private static void setSlice(long sliceNanos) {
        Linker linker = Linker.nativeLinker();
        ValueLayout word = ValueLayout.JAVA_LONG;
        try (Arena arena = Arena.ofConfined()) {
            long setAttributes = Objects.requireNonNull(
                    SET_ATTRIBUTES_CALLS.get(System.getProperty("os.arch")), "unknown architecture");
            MethodHandle callSystem = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(word, word, word, ValueLayout.ADDRESS, word, word),
                    Linker.Option.firstVariadicArg(1));
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            long status = (long) callSystem.invokeExact(setAttributes + 1, 0L, attributes, ATTRIBUTES_BYTES, 0L);
            attributes.set(ValueLayout.JAVA_LONG, SLICE_OFFSET, sliceNanos);
            if (status != 0 || (long) callSystem.invokeExact(setAttributes, 0L, attributes, 0L, 0L) != 0) {
                LOGGER.warn("sched_setattr failed; threads keep the default time slice");
            }
        } catch (Throwable failure) {
            LOGGER.warn("sched_setattr is unavailable; threads keep the default time slice: {}", failure.toString());
        }
    }
}
