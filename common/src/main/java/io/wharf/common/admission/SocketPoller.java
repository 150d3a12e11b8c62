package io.wharf.common.admission;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Unparks the threads that wait for input on sockets. It has no thread: carriers call it. Thread-safe. */
public final class SocketPoller {
    /** Tells one reader of a socket that input has arrived. */
    public final class Registration implements AutoCloseable {
        private final long key = lastKey.incrementAndGet();
        private final AtomicBoolean hasEvent = new AtomicBoolean();
        private volatile @Nullable Thread waitingThread;
        private volatile boolean closed;

        private Registration() {}

        /** Returns whether input has arrived since the last event was consumed, or the registration is closed. */
        public boolean consumeEvent() {
            return hasEvent.getAndSet(false) || closed;
        }

        /**
         * Waits until {@link #consumeEvent} succeeds or the thread is interrupted. Returns false after {@code timeoutMillis},
         * unless that is 0.
         */
        public boolean awaitEvent(long timeoutMillis) {
            long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
            waitingThread = Thread.currentThread();
            try {
                while (!consumeEvent() && !Thread.currentThread().isInterrupted()) {
                    if (timeoutMillis == 0) {
                        LockSupport.park(this);
                    } else if (deadlineNanos - System.nanoTime() > 0) {
                        LockSupport.parkNanos(this, deadlineNanos - System.nanoTime());
                    } else {
                        return false;
                    }
                }
                return true;
            } finally {
                waitingThread = null;
            }
        }

        /** Ends the current and all later waits. Any thread may call it. */
        @Override
        public void close() {
            closed = true;
            registrations.remove(key);
            signalEvent();
        }

        private void signalEvent() {
            hasEvent.set(true);
            LockSupport.unpark(waitingThread);
        }
    }

    private final Epoll epoll;
    private final Map<Long, Registration> registrations = new ConcurrentHashMap<>();
    private final AtomicLong lastKey = new AtomicLong(Epoll.WAKE_KEY);

    SocketPoller(Epoll epoll) {
        this.epoll = epoll;
    }

    Registration registerSocket(SocketChannel socket) throws IOException {
        Registration registration = new Registration();
        registrations.put(registration.key, registration);
        try {
            epoll.addDescriptor(getDescriptor(socket), registration.key);
            return registration;
        } catch (IOException exception) {
            registration.close();
            throw exception;
        }
    }

    void dispatchEvents(Epoll.Events events, int eventCount) {
        for (int index = 0; index < eventCount; index++) {
            Registration registration = registrations.get(events.getKey(index));
            if (registration != null && events.isOnlyInput(index)) {
                registration.signalEvent();
            } else if (registration != null) {
                // A short read may leave this condition pending, and no further event would report it.
                registration.close();
            }
        }
    }

    /** The JDK has no public accessor. This one needs {@code --add-opens java.base/sun.nio.ch}. */
    private static int getDescriptor(SocketChannel socket) {
        try {
            return (int)
                    Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(socket);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("this JDK does not expose the file descriptor of a socket", exception);
        }
    }
}
