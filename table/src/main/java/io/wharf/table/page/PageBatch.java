package io.wharf.table.page;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the pages that one statement needs of any number of objects, and reads them together once the first is needed. The reads of a
 * large batch are divided into windows, each of which is released as it is consumed. Thread-safe.
 */
public final class PageBatch {
    /** Two windows are in memory at a time if the pages are consumed in order. */
    public static final int MAX_WINDOW_BYTES = 2 << 20;

    private static final int MAX_WINDOW_PAGE_COUNT = 2048;

    private final PageReader pages;
    private final ReentrantLock lock = new ReentrantLock();
    private Window lastWindow = new Window();
    /** Null once a read has started. */
    private @Nullable Window firstWindow = lastWindow;

    public PageBatch(PageReader pages) {
        this.pages = pages;
    }

    /** Returns the wait for the content of one page. It can be called once. */
    public Supplier<ByteBuffer> addPage(PageAddress address) {
        lock.lock();
        try {
            if (lastWindow.read != null
                    || lastWindow.sizeBytes >= MAX_WINDOW_BYTES
                    || lastWindow.addresses.size() == MAX_WINDOW_PAGE_COUNT) {
                Window next = new Window();
                lastWindow.next = lastWindow.read == null ? next : null;
                lastWindow = next;
            }
            Window window = lastWindow;
            int index = window.addresses.size();
            window.addresses.add(address);
            window.sizeBytes += address.length();
            return () -> takeContent(window, index);
        } finally {
            lock.unlock();
        }
    }

    /** Starts to read the first pages now, so that other work can overlap with that. */
    public void startReads() {
        lock.lock();
        try {
            if (firstWindow != null) {
                var _ = startRead(firstWindow);
            }
        } finally {
            lock.unlock();
        }
    }

    private ByteBuffer takeContent(Window window, int index) {
        lock.lock();
        try {
            if (window.contents == null) {
                Supplier<List<ByteBuffer>> read = startRead(window);
                if (window.next != null) {
                    var _ = startRead(window.next);
                }
                window.contents = new ArrayList<>(read.get());
                window.read = List::of;
            }
            return Objects.requireNonNull(window.contents.set(index, null));
        } finally {
            lock.unlock();
        }
    }

    private Supplier<List<ByteBuffer>> startRead(Window window) {
        firstWindow = null;
        if (window.read == null) {
            window.read = pages.startReads(window.addresses);
        }
        return window.read;
    }

    /** Guarded by the lock of its batch. */
    private static final class Window {
        final List<PageAddress> addresses = new ArrayList<>();
        long sizeBytes;

        @Nullable
        Window next;

        @Nullable
        Supplier<List<ByteBuffer>> read;

        @Nullable
        List<@Nullable ByteBuffer> contents;
    }
}
