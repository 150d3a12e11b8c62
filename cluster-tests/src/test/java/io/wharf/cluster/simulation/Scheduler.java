package io.wharf.cluster.simulation;

import java.lang.reflect.Constructor;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * Runs the virtual threads of one simulation on the calling thread, one at a time, in an order that depends only on the
 * seed. Virtual time advances when every thread waits. One simulation runs at a time.
 */
final class Scheduler {
    private static final boolean PRINTS_TRACE = Boolean.getBoolean("wharf.simulation.trace");
    private static final Duration MAX_WAKE_UP_DELAY = Duration.ofNanos(50_000);
    private static final Duration MAX_PREEMPTION = Duration.ofMillis(30);
    private static final Duration MAX_PAUSE = Duration.ofSeconds(12);
    private static final Duration MAX_VIRTUAL_TIME = Duration.ofMinutes(10);
    private static final Duration MONITOR_TIMEOUT = Duration.ofSeconds(60);
    private static final int MAX_PREEMPTION_DISTANCE = 400;
    private static final double PAUSE_PROBABILITY = 0.003;
    private static final Constructor<?> THREAD_BUILDER_CONSTRUCTOR = findThreadBuilderConstructor();

    private static Scheduler current;

    private record Event(long atNanos, long sequence, SimulatedProcess process, Runnable action) {}

    final Random random;

    /** The process of the network, the store and the test itself, which never fails. */
    final SimulatedProcess environment = new SimulatedProcess("environment", 0);

    /** Whether preemptions, pauses, and lost and late messages occur. */
    boolean injectsFaults;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atNanos).thenComparingLong(Event::sequence));
    private final BlockingQueue<Runnable> immediateContinuations = new LinkedBlockingQueue<>();
    private final Thread carrier = Thread.currentThread();
    private SimulatedProcess runningProcess = environment;
    private volatile SimulatedThread runningThread;
    private volatile Throwable failure;
    private long nowNanos;
    private long eventCount;
    private long traceHash;
    private int preemptionDistance;

    private Scheduler(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    /** Creates the scheduler that {@link #getCurrent} returns from now on. */
    static Scheduler createCurrent(long seed) {
        current = new Scheduler(seed);
        return current;
    }

    static Scheduler getCurrent() {
        return current;
    }

    /** Runs until {@code main} returns, abandons the other threads, and returns a hash of everything that happened. */
    long runSimulation(Runnable main) {

        AtomicBoolean finished = new AtomicBoolean();
        startThread(environment, () -> {
            main.run();
            finished.set(true);
        });
        while (!finished.get() && failure == null) {
            Event event = events.poll();
            if (event == null || event.atNanos() > MAX_VIRTUAL_TIME.toNanos()) {
                throw new AssertionError("the simulation has not finished after " + MAX_VIRTUAL_TIME);
            }
            nowNanos = event.atNanos();
            runningProcess = event.process();
            if (runningProcess.pausedUntilNanos > nowNanos) {
                scheduleEvent(runningProcess, runningProcess.pausedUntilNanos - nowNanos, event.action());
            } else if (!runningProcess.crashed) {
                traceHash = 31 * traceHash + nowNanos;
                event.action().run();
            }
        }
        if (failure != null) {
            throw new AssertionError("at " + Duration.ofNanos(nowNanos) + ": " + failure, failure);
        }
        return traceHash;
    }

    long getNowNanos() {
        return nowNanos;
    }

    SimulatedProcess getRunningProcess() {
        return runningProcess;
    }

    long drawNanos(Duration bound) {
        return random.nextLong(bound.toNanos());
    }

    boolean drawFault(double probability) {
        return injectsFaults && random.nextDouble() < probability;
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    void reportFailure(Throwable cause) {
        if (failure == null) {
            failure = cause;
        }
    }

    void recordTrace(String message) {
        traceHash = 31 * traceHash + message.hashCode();
        printTrace(message);
    }

    void printTrace(String message) {
        if (PRINTS_TRACE) {
            System.out.printf("%10.6f %s: %s%n", nowNanos / 1e9, runningProcess.name, message);
        }
    }

    /** Runs {@code action} outside any thread, so it must not block or call production code. */
    void scheduleEvent(SimulatedProcess process, long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, process, action));
    }

    void startThread(SimulatedProcess process, Runnable task) {
        new SimulatedThread(process, task).thread.start();
    }

    void scheduleThread(SimulatedProcess process, long delayNanos, Runnable task) {
        scheduleEvent(process, delayNanos, () -> startThread(process, task));
    }

    void sleepNanos(long durationNanos) {
        CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
        scheduleEvent(runningProcess, durationNanos, () -> elapsed.complete(true));
        elapsed.join();
    }

    void pauseProcess(SimulatedProcess process) {
        process.pausedUntilNanos = nowNanos + drawNanos(MAX_PAUSE);
        recordTrace("pausing " + process.name + " until " + process.pausedUntilNanos / 1e9);
    }

    /** Occasionally suspends the running thread or its whole process. An event outside any thread cannot be suspended. */
    void offerPreemption() {
        if (!injectsFaults || Thread.currentThread().equals(carrier) || --preemptionDistance > 0) {
            return;
        }
        preemptionDistance = random.nextInt(MAX_PREEMPTION_DISTANCE);
        @SuppressWarnings("unchecked") // SimulationClassLoader implements it, but that class is not visible here.
        Predicate<StackWalker.StackFrame> holdsMonitor =
                (Predicate<StackWalker.StackFrame>) Scheduler.class.getClassLoader();
        if (StackWalker.getInstance().walk(frames -> frames.noneMatch(holdsMonitor))) {
            if (drawFault(PAUSE_PROBABILITY) && !runningProcess.equals(environment)) {
                pauseProcess(runningProcess);
            }
            sleepNanos(drawNanos(MAX_PREEMPTION));
        }
    }

    /** The JDK has no public way to give a virtual thread a scheduler. */
    private static Constructor<?> findThreadBuilderConstructor() {
        try {
            Constructor<?> constructor = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            constructor.setAccessible(true);
            return constructor;
        } catch (NoSuchMethodException e) {
            throw new LinkageError("this JDK has no virtual thread builder with a scheduler", e);
        }
    }

    private final class SimulatedThread implements Executor {
        private final SimulatedProcess process;
        private final Thread thread;

        SimulatedThread(SimulatedProcess process, Runnable task) {
            this.process = process;
            try {
                this.thread = ((Thread.Builder) THREAD_BUILDER_CONSTRUCTOR.newInstance(this))
                        .uncaughtExceptionHandler((_, cause) -> reportFailure(cause))
                        .unstarted(task);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("cannot create a virtual thread", e);
            }
        }

        /** The JDK calls this whenever the thread becomes runnable. */
        @Override
        public void execute(Runnable continuation) {
            Thread caller = Thread.currentThread();
            if (equals(runningThread)) {
                immediateContinuations.add(continuation);
            } else if (caller.equals(carrier) || (runningThread != null && caller.equals(runningThread.thread))) {
                scheduleEvent(process, 1 + drawNanos(MAX_WAKE_UP_DELAY), () -> runUntilParked(continuation));
            } else {
                reportFailure(new IllegalStateException(caller + ", which is not simulated, woke a simulated thread"));
            }
        }

        /** A thread that meets a monitor of a JVM thread, such as the cleaner, continues before any other runs. */
        private void runUntilParked(Runnable continuation) {
            runningThread = this;
            continuation.run();
            for (Thread.State state = thread.getState();
                    state != Thread.State.WAITING && state != Thread.State.TERMINATED;
                    state = thread.getState()) {
                Runnable next = state == Thread.State.TIMED_WAITING ? null : awaitContinuation();
                if (next == null) {
                    Throwable cause = new IllegalStateException("SimulatedJdk does not replace this wait: " + state);
                    cause.setStackTrace(thread.getStackTrace());
                    reportFailure(cause);
                    break;
                }
                next.run();
            }
            runningThread = null;
        }

        /** It uses only JDK classes: loading one from a jar needs the cleaner's monitor, which may be promised to the thread. */
        private Runnable awaitContinuation() {
            try {
                return immediateContinuations.poll(MONITOR_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                return null;
            }
        }
    }
}
