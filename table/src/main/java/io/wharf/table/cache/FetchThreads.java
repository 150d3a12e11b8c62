package io.wharf.table.cache;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Starts the threads that wait for the store. A virtual thread that a session started would inherit that session's priority, and with it
 * delay the other readers of its blocks, and every thread that needs a lock of the store's client after it.
 */
final class FetchThreads {
    private static final Executor STARTER = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("fetch-starter").daemon().factory());

    private FetchThreads() {}

    static void startThread(Runnable task) {
        if (Thread.currentThread().isVirtual()) {
            STARTER.execute(() -> Thread.startVirtualThread(task));
        } else {
            Thread.startVirtualThread(task);
        }
    }
}
