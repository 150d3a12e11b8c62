package io.wharf.store.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.ThreadScheduling;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Runs tasks on a fixed number of threads, giving each group with waiting tasks an equal share of their cost. */
final class FairScheduler implements AutoCloseable {
    private static final int MAX_GROUP_TASK_COUNT = 1024;

    private record Task(long cost, Runnable action) {}

    private static final class Group {
        final Queue<Task> tasks = new ArrayDeque<>();

        /** The cost served so far, on a scale that all groups share. */
        long virtualTime;

        Group(long virtualTime) {
            this.virtualTime = virtualTime;
        }
    }

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition taskAvailable = lock.newCondition();
    private final Map<String, Group> groups = new HashMap<>();
    private final List<Thread> threads = new ArrayList<>();
    private long virtualTime;
    private boolean closed;

    FairScheduler(String threadName, int threadCount, ThreadScheduling scheduling) {
        ThreadFactory factory = scheduling.wrapFactory(
                Thread.ofPlatform().daemon().name(threadName + "-", 0).factory());
        for (int i = 0; i < threadCount; i++) {
            threads.add(factory.newThread(this::runTasks));
            threads.getLast().start();
        }
    }

    /** Queues {@code action}, which must not throw. Returns false if the group's queue is full or the scheduler is closed. */
    boolean submitTask(String groupName, long cost, Runnable action) {
        lock.lock();
        try {
            Group group = groups.computeIfAbsent(groupName, _ -> new Group(virtualTime));
            if (closed || group.tasks.size() >= MAX_GROUP_TASK_COUNT) {
                return false;
            }
            // An idle group earns no credit.
            group.virtualTime = Math.max(group.virtualTime, virtualTime);
            group.tasks.add(new Task(cost, action));
            taskAvailable.signal();
            return true;
        } finally {
            lock.unlock();
        }
    }

    private void runTasks() {
        for (Task task = takeTask(); task != null; task = takeTask()) {
            task.action().run();
        }
    }

    private @Nullable Task takeTask() {
        lock.lock();
        try {
            while (!closed) {
                Group next = null;
                for (Group group : groups.values()) {
                    if (!group.tasks.isEmpty() && (next == null || group.virtualTime < next.virtualTime)) {
                        next = group;
                    }
                }
                if (next != null) {
                    Task task = next.tasks.remove();
                    virtualTime = next.virtualTime;
                    next.virtualTime += task.cost();
                    return task;
                }
                taskAvailable.awaitUninterruptibly();
            }
            return null;
        } finally {
            lock.unlock();
        }
    }

    /** Drops the waiting tasks and waits for the running ones. */
    @Override
    public void close() {
        lock.lock();
        try {
            closed = true;
            taskAvailable.signalAll();
        } finally {
            lock.unlock();
        }
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }
}
