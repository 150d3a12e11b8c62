package io.wharf.common.admission;

import static io.wharf.common.CLibrary.linkIntFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * An edge-triggered Linux epoll instance, which is never closed. Unlike with a {@code Selector}, several threads can wait at
 * once, and an event wakes one of them. Thread-safe.
 */
final class Epoll {
    /** The key of the event that {@link #wakeThread} causes. */
    static final long WAKE_KEY = 0;

    private static final int EPOLLIN = 0x1;
    private static final int EPOLLPRI = 0x2;
    private static final int EPOLLRDHUP = 0x2000;
    private static final int EPOLLET = 1 << 31;
    private static final int O_CLOEXEC = 0x80000;

    /** {@code struct epoll_event} is packed only on x86-64. */
    private static final long KEY_OFFSET = "amd64".equals(System.getProperty("os.arch")) ? Integer.BYTES : Long.BYTES;

    private static final long EVENT_BYTES = KEY_OFFSET + Long.BYTES;
    private static final int MAX_EVENT_COUNT = 1024;

    private static final MethodHandle EPOLL_CREATE = linkIntFunction("epoll_create1", JAVA_INT);
    private static final MethodHandle EPOLL_CTL = linkIntFunction("epoll_ctl", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS);
    private static final MethodHandle EPOLL_WAIT = linkIntFunction("epoll_wait", JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT);
    private static final MethodHandle EVENTFD = linkIntFunction("eventfd", JAVA_INT, JAVA_INT);
    private static final MethodHandle EVENTFD_WRITE = linkIntFunction("eventfd_write", JAVA_INT, JAVA_LONG);
    private static final int EPOLL_CTL_ADD = 1;

    /** One thread's buffer for the result of {@link #awaitEvents}. */
    static final class Events {
        private final MemorySegment buffer = Arena.ofAuto().allocate(MAX_EVENT_COUNT * EVENT_BYTES, Long.BYTES);

        long getKey(int index) {
            return buffer.get(JAVA_LONG_UNALIGNED, index * EVENT_BYTES + KEY_OFFSET);
        }

        /** Returns false if the event also reports the end of the input, urgent data or an error. */
        boolean isOnlyInput(int index) {
            return buffer.get(JAVA_INT, index * EVENT_BYTES) == EPOLLIN;
        }
    }

    private final int descriptor;
    private final int wakeDescriptor;

    Epoll() {
        try {
            descriptor = (int) EPOLL_CREATE.invokeExact(O_CLOEXEC);
            wakeDescriptor = (int) EVENTFD.invokeExact(0, O_CLOEXEC);
            addDescriptor(wakeDescriptor, WAKE_KEY);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot create an epoll instance", failure);
        }
    }

    /** Reports each arrival of input on {@code inputDescriptor} as an event with {@code key}, until it is closed. */
    void addDescriptor(int inputDescriptor, long key) throws IOException {
        int result;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment event = arena.allocate(EVENT_BYTES, Long.BYTES);
            event.set(JAVA_INT, 0, EPOLLIN | EPOLLPRI | EPOLLRDHUP | EPOLLET);
            event.set(JAVA_LONG_UNALIGNED, KEY_OFFSET, key);
            result = (int) EPOLL_CTL.invokeExact(descriptor, EPOLL_CTL_ADD, inputDescriptor, event);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call epoll_ctl", failure);
        }
        if (result != 0) {
            throw new IOException("epoll_ctl failed for file descriptor " + inputDescriptor);
        }
    }

    /** Fills {@code events} and returns their number, which is 0 after {@code timeoutMillis} or a signal. */
    int awaitEvents(Events events, int timeoutMillis) {
        try {
            return Math.max(0, (int) EPOLL_WAIT.invokeExact(descriptor, events.buffer, MAX_EVENT_COUNT, timeoutMillis));
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call epoll_wait", failure);
        }
    }

    /** Ends one current or future call of {@link #awaitEvents}. Calls may coalesce. */
    void wakeThread() {
        try {
            var _ = (int) EVENTFD_WRITE.invokeExact(wakeDescriptor, 1L);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call eventfd_write", failure);
        }
    }
}
