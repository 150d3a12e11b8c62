package io.wharf.common;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.collect.ImmutableMap;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Attributes for Linux's scheduler, none of which needs a privilege. See journal/commit-latency.md. */
public enum ThreadScheduling {
    DEFAULT(0, 0),

    /** From Linux 6.12, a thread with a short time slice preempts others when it wakes. Its share of the CPU is the same. */
    LOW_LATENCY(300_000, 0),

    /** A fifth of the default share of a busy core. */
    BULK(0, 7);

    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadScheduling.class);

    /** The number of sched_setattr, which glibc wraps only from 2.41. sched_getattr has the next number. */
    private static final ImmutableMap<String, Long> SCHED_SETATTR_BY_ARCHITECTURE =
            ImmutableMap.of("amd64", 314L, "aarch64", 274L);

    private static final MethodHandle SYSCALL = CLibrary.linkFunction(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));

    // The layout of struct sched_attr.
    private static final long ATTRIBUTES_BYTES = 48;
    private static final long FLAGS_OFFSET = 8;
    private static final long NICE_OFFSET = 16;
    private static final long SLICE_OFFSET = 24;

    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    private final long sliceNanos;
    private final int niceIncrement;

    ThreadScheduling(long sliceNanos, int niceIncrement) {
        this.sliceNanos = sliceNanos;
        this.niceIncrement = niceIncrement;
    }

    public ThreadFactory wrapFactory(ThreadFactory platformFactory) {
        return this == DEFAULT
                ? platformFactory
                : task -> platformFactory.newThread(() -> {
                    setThreadAttributes();
                    task.run();
                });
    }

    private void setThreadAttributes() {
        try (Arena arena = Arena.ofConfined()) {
            long setCall = Objects.requireNonNull(SCHED_SETATTR_BY_ARCHITECTURE.get(System.getProperty("os.arch")));
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            long status = (long) SYSCALL.invokeExact(setCall + 1, 0L, attributes, ATTRIBUTES_BYTES, 0L);
            attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
            attributes.set(JAVA_INT, NICE_OFFSET, attributes.get(JAVA_INT, NICE_OFFSET) + niceIncrement);
            attributes.set(JAVA_LONG, SLICE_OFFSET, sliceNanos);
            if (status != 0 || (long) SYSCALL.invokeExact(setCall, 0L, attributes, 0L, 0L) != 0) {
                LOGGER.debug("sched_setattr failed for {}", this);
            }
        } catch (Throwable failure) {
            LOGGER.debug("sched_setattr is unavailable", failure);
        }
    }
}
