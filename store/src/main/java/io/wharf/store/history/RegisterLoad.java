package io.wharf.store.history;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.protocol.PaxosObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Clients that race on a few keys of a store, with log entries, small objects and blobs, and record each call. */
public final class RegisterLoad implements AutoCloseable {
    private static final int KEY_COUNT = 2;
    /** The clients move to new keys after this many clock ticks, which keeps each history short enough to search. */
    private static final int TICKS_PER_KEY = 1_000;

    private final Map<String, RegisterHistory> histories = new ConcurrentHashMap<>();
    private final AtomicInteger logicalClock = new AtomicInteger();
    private final List<ObjectStore> stores;
    private final String keyPrefix;
    private final Duration meanDelay;
    private final List<CompletableFuture<Void>> clients;
    private volatile boolean stopped;

    /**
     * Starts one client on each of {@code stores}.
     *
     * @param keyPrefix a prefix that ends with a slash, and that no existing key has
     * @param meanDelay the mean time between a reply and the same client's next request
     */
    public RegisterLoad(List<? extends ObjectStore> stores, String keyPrefix, Duration meanDelay) {
        this.stores = List.copyOf(stores);
        this.keyPrefix = keyPrefix;
        this.meanDelay = meanDelay;
        this.clients = IntStream.range(0, stores.size())
                .mapToObj(index -> CompletableFuture.runAsync(
                        () -> sendRequests(createClient(index), new Random(index)),
                        task -> Thread.ofPlatform().daemon().start(task)))
                .toList();
    }

    /** Stops the clients, reads and deletes each key, and returns the histories by key. The store must be available. */
    public Map<String, RegisterHistory> finishHistories() {
        close();
        for (String key : histories.keySet()) {
            createClient(0).readKey(key);
            stores.getFirst().deleteObject(key);
        }
        return histories;
    }

    /** Stops the clients, and waits for the replies to their running requests. */
    @Override
    public void close() {
        stopped = true;
        clients.forEach(CompletableFuture::join);
    }

    private RecordingClient createClient(int index) {
        return new RecordingClient(stores.get(index), histories, logicalClock);
    }

    private void sendRequests(RecordingClient client, Random random) {
        while (!stopped) {
            String logKey =
                    "%s%020d".formatted(keyPrefix, logicalClock.get() / TICKS_PER_KEY + random.nextInt(KEY_COUNT));
            int paddingBytes = random.nextInt(10) == 0 ? PaxosObjectStore.MAX_INLINE_BYTES : 0;
            String key = random.nextBoolean() ? logKey : logKey + ".object";
            try {
                switch (random.nextInt(5)) {
                    case 0 -> client.putKey(key, paddingBytes);
                    case 1 -> client.createKey(key, paddingBytes);
                    case 2 -> client.replaceKey(key, paddingBytes);
                    case 3 -> client.deleteKey(key);
                    default -> client.readKey(key);
                }
            } catch (StoreUnavailableException _) {
                // The client has recorded a write's outcome as unknown, and a failed read constrains nothing.
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(random.nextLong(2 * meanDelay.toNanos() + 1)));
        }
    }
}
