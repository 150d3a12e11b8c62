package io.wharf.store;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.wharf.common.FatalErrors;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails requests at once while the store has answered none for a timeout, instead of letting each wait for its own. It
 * probes the store from half of that timeout on, and passes requests again after the first answer. Throttling is an answer.
 */
public final class CircuitBreakingStore implements ObjectStore, AsyncRangeReader, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CircuitBreakingStore.class);
    private static final String PROBE_KEY = "catalog/absent";
    private static final int TICKS_PER_TIMEOUT = 30;

    private final ObjectStore store;
    private final String storeName;
    private final Duration timeout;
    private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().name("store-monitor-", 0).daemon().factory());

    /** The ticks since the last answer. Unlike elapsed time, they do not count a pause of this process. */
    private final AtomicInteger silentTickCount = new AtomicInteger();

    private volatile long throttledRequestCount;

    public CircuitBreakingStore(ObjectStore store, Duration timeout) {
        this(store, "storage", timeout);
    }

    public CircuitBreakingStore(ObjectStore store, String storeName, Duration timeout) {
        this.storeName = storeName;
        this.store = store;
        this.timeout = timeout;
        long tickNanos = timeout.toNanos() / TICKS_PER_TIMEOUT;
        var _ = scheduler.scheduleWithFixedDelay(this::countTick, tickNanos, tickNanos, TimeUnit.NANOSECONDS);
        var _ = scheduler.scheduleWithFixedDelay(
                FatalErrors.guardTask(this::probeIfSilent), tickNanos, tickNanos, TimeUnit.NANOSECONDS);
    }

    public ObjectStore getDelegate() {
        return store;
    }

    public boolean isAvailable() {
        return silentTickCount.get() < TICKS_PER_TIMEOUT;
    }

    @Override
    public String putObject(String key, ByteString content) {
        return runRequest(() -> store.putObject(key, content));
    }

    @Override
    public void putFile(String key, Path sourceFile) {
        var _ = runRequest(() -> {
            store.putFile(key, sourceFile);
            return key;
        });
    }

    @Override
    public Optional<String> putObjectIfAbsent(String key, ByteString content) {
        return runRequest(() -> store.putObjectIfAbsent(key, content));
    }

    @Override
    public Optional<String> putObjectIfMatch(String key, String expectedEtag, ByteString content) {
        return runRequest(() -> store.putObjectIfMatch(key, expectedEtag, content));
    }

    @Override
    public Optional<StoredObject> getObject(String key) {
        return runRequest(() -> store.getObject(key));
    }

    @Override
    public Optional<ByteString> getRange(String key, long offset, int length) {
        return runRequest(() -> store.getRange(key, offset, length));
    }

    @Override
    public Optional<List<ByteString>> getRanges(String key, List<Range> ranges) {
        return runRequest(() -> store.getRanges(key, ranges));
    }

    /** One server can answer this without a majority, so it does not count as an answer of the store. */
    @Override
    public List<ClockReading> readClocks() {
        return store.readClocks();
    }

    @Override
    public boolean tryStartReplicaReads(List<ObjectRange> ranges, RangeConsumer consumer) {
        return isAvailable()
                && store instanceof AsyncRangeReader reader
                && reader.tryStartReplicaReads(ranges, consumer);
    }

    @Override
    public boolean tryStartRead(String key, List<Range> ranges, Consumer<@Nullable List<ByteString>> callback) {
        return isAvailable() && store instanceof AsyncRangeReader reader && reader.tryStartRead(key, ranges, callback);
    }

    @Override
    public boolean getFile(String key, Path targetFile) {
        return runRequest(() -> store.getFile(key, targetFile));
    }

    @Override
    public ObjectPage listObjects(String prefix, String startAfterKey, int maxKeyCount) {
        return runRequest(() -> store.listObjects(prefix, startAfterKey, maxKeyCount));
    }

    @Override
    public Optional<String> findUrl(String key) {
        return store.findUrl(key);
    }

    @Override
    public void deleteObject(String key) {
        var _ = runRequest(() -> {
            store.deleteObject(key);
            return key;
        });
    }

    @Override
    public void deleteObjects(List<String> keys) {
        var _ = runRequest(() -> {
            store.deleteObjects(keys);
            return keys;
        });
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
    }

    private <T> T runRequest(Supplier<T> request) {
        if (!isAvailable()) {
            throw new StoreUnavailableException(
                    "%s has answered no request of this node for over %d ms".formatted(storeName, timeout.toMillis()),
                    null);
        }
        T result = request.get();
        silentTickCount.set(0);
        return result;
    }

    private void countTick() {
        long previousCount = throttledRequestCount;
        throttledRequestCount = store.getThrottledRequestCount();
        if (throttledRequestCount == previousCount) {
            silentTickCount.incrementAndGet();
        } else {
            silentTickCount.set(0);
        }
    }

    private void probeIfSilent() {
        if (silentTickCount.get() >= TICKS_PER_TIMEOUT / 2) {
            try {
                var _ = store.getObject(PROBE_KEY);
                silentTickCount.set(0);
            } catch (RuntimeException e) {
                LOG.debug("storage did not answer a probe", e);
            }
        }
    }
}
