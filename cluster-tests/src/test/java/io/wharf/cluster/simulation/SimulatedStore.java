package io.wharf.cluster.simulation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.commit.log.StoredEntry;
import io.wharf.store.ByteRanges;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreFullException;
import io.wharf.store.StoreUnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** One process's client of the shared store. Requests and responses are lost or late, and a request outlives a crash. */
final class SimulatedStore implements ObjectStore {
    private static final Duration MAX_LATENCY = Duration.ofMillis(4);
    private static final Duration MAX_TIMEOUT = Duration.ofMillis(1500);
    private static final Duration MAX_LATE_DELAY = Duration.ofSeconds(10);
    private static final Duration MAX_SYNC_DELAY = Duration.ofMillis(300);

    /** Every request fails until this time. */
    long unavailableUntilNanos;

    /** Log entries with transactions are refused until this time, although one replica may still accept them. */
    long fullUntilNanos;

    /** Added to every request. */
    Duration extraLatency = Duration.ZERO;

    private final Scheduler scheduler;
    private final InMemoryObjectStore store;
    private final double faultProbability;
    private final PlantedBug bug;

    SimulatedStore(Scheduler scheduler, InMemoryObjectStore store, double faultProbability, PlantedBug bug) {
        this.scheduler = scheduler;
        this.store = store;
        this.faultProbability = faultProbability;
        this.bug = bug;
    }

    @Override
    public String putObject(String key, ByteString content) {
        return sendRequest("put " + key, () -> store.putObject(key, content));
    }

    @Override
    public void putFile(String key, Path sourceFile) {
        try {
            putObject(key, ByteString.copyFrom(Files.readAllBytes(sourceFile)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Optional<String> putObjectIfAbsent(String key, ByteString content) {
        boolean isCommit =
                key.contains("/manifests/") && decodeEntry(content).entry().getTransactionsCount() > 0;
        if (isCommit && scheduler.getNowNanos() < fullUntilNanos) {
            abandonRequest("create " + key, () -> store.putObjectIfAbsent(key, content));
            throw new StoreFullException(key);
        }
        if (isCommit && bug == PlantedBug.ACKNOWLEDGEMENT_BEFORE_DURABILITY) {
            return sendRequest("buffer " + key, () -> bufferPut(key, content));
        }
        return sendRequest("create " + key, () -> {
            if (isCommit
                    && bug == PlantedBug.NO_FENCE
                    && store.getObject(key)
                            .filter(object -> decodeEntry(object.content()).isFence())
                            .isPresent()) {
                store.deleteObject(key);
            }
            return store.putObjectIfAbsent(key, content);
        });
    }

    @Override
    public Optional<String> putObjectIfMatch(String key, String expectedEtag, ByteString content) {
        return sendRequest("replace " + key, () -> store.putObjectIfMatch(key, expectedEtag, content));
    }

    @Override
    public Optional<StoredObject> getObject(String key) {
        Optional<StoredObject> object = sendRequest("get " + key, () -> store.getObject(key));
        return bug == PlantedBug.PINS_IGNORED && key.startsWith("catalog/pins/") ? Optional.empty() : object;
    }

    @Override
    public Optional<ByteString> getRange(String key, long offset, int length) {
        return sendRequest("get range of " + key, () -> store.getRange(key, offset, length));
    }

    @Override
    public Optional<List<ByteString>> getRanges(String key, List<Range> ranges) {
        return sendRequest(
                "get ranges of " + key,
                () -> store.getObject(key)
                        .map(object -> ranges.stream()
                                .map(range -> ByteRanges.sliceContent(object.content(), range.offset(), range.length()))
                                .toList()));
    }

    @Override
    public boolean getFile(String key, Path targetFile) {
        Optional<StoredObject> object = getObject(key);
        try {
            if (object.isPresent()) {
                Files.write(targetFile, object.get().content().toByteArray());
            }
            return object.isPresent();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Pages are short, so that other requests come between them. */
    @Override
    public ObjectPage listObjects(String prefix, String startAfterKey, int maxKeyCount) {
        int pageSize = Math.min(maxKeyCount, 4 + scheduler.random.nextInt(60));
        ObjectPage page = sendRequest("list " + prefix, () -> store.listObjects(prefix, startAfterKey, pageSize));
        return bug == PlantedBug.FENCES_TRIMMED
                ? new ObjectPage(
                        page.objects().stream()
                                .map(object -> new ObjectSummary(object.key(), Long.MAX_VALUE))
                                .toList(),
                        page.truncated())
                : page;
    }

    @Override
    public void deleteObject(String key) {
        sendRequest("delete " + key, () -> {
            store.deleteObject(key);
            return key;
        });
    }

    /** The default method would start threads that the simulation does not schedule. */
    @Override
    public void deleteObjects(List<String> keys) {
        var _ = keys.stream()
                .gather(Gatherers.mapConcurrent(8, key -> {
                    deleteObject(key);
                    return key;
                }))
                .toList();
    }

    private static StoredEntry decodeEntry(ByteString content) {
        return StoredEntry.decodeEntry(content, "a log entry");
    }

    private Optional<String> bufferPut(String key, ByteString content) {
        if (store.getObject(key).isPresent()) {
            return Optional.empty();
        }
        scheduler.scheduleEvent(
                scheduler.environment,
                scheduler.drawNanos(MAX_SYNC_DELAY),
                () -> store.putObjectIfAbsent(key, content));
        return Optional.of("buffered");
    }

    @CanIgnoreReturnValue
    private <T> T sendRequest(String description, Supplier<T> operation) {
        if (scheduler.getNowNanos() < unavailableUntilNanos || scheduler.drawFault(faultProbability)) {
            abandonRequest(description, operation);
            scheduler.sleepNanos(scheduler.drawNanos(MAX_TIMEOUT));
            throw new StoreUnavailableException("simulated timeout of " + description, null);
        }
        T result = applyRequest(description, operation, drawMaxLatency()).join();
        scheduler.sleepNanos(scheduler.drawNanos(drawMaxLatency()) + extraLatency.toNanos());
        return result;
    }

    /** The request is lost, or takes effect before or long after its caller has given up. */
    private void abandonRequest(String description, Supplier<?> operation) {
        if (scheduler.random.nextBoolean()) {
            applyRequest(description, operation, scheduler.random.nextBoolean() ? MAX_LATENCY : MAX_LATE_DELAY);
        }
    }

    private Duration drawMaxLatency() {
        return scheduler.drawFault(faultProbability) ? MAX_LATE_DELAY : MAX_LATENCY;
    }

    @CanIgnoreReturnValue
    private <T> CompletableFuture<T> applyRequest(String description, Supplier<T> operation, Duration maxDelay) {
        CompletableFuture<T> result = new CompletableFuture<>();
        String message = scheduler.getRunningProcess().name + " " + description;
        scheduler.scheduleEvent(scheduler.environment, scheduler.drawNanos(maxDelay), () -> {
            scheduler.recordTrace(message);
            result.complete(operation.get());
        });
        return result;
    }
}
