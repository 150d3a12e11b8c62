package io.wharf.cluster.inprocess;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreFullException;
import io.wharf.store.StoreUnavailableException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** One node's view of the shared store, in which a test can fail, delay or pause any request. */
final class FaultyStore implements ObjectStore {
    enum Operation {
        WRITE,
        READ,
        LIST,
        DELETE
    }

    /** Runs in place of a request, and returns its result. */
    interface Fault {
        Object interceptRequest(Supplier<Object> request);
    }

    static final Fault LOSE_REQUEST = request -> {
        throw new StoreUnavailableException("injected: the request was lost", null);
    };
    static final Fault LOSE_RESPONSE = request -> {
        var _ = request.get();
        throw new StoreUnavailableException("injected: the response was lost", null);
    };

    private record Rule(Operation operation, String keyPart, Fault fault, boolean once) {}

    private final ObjectStore store;
    private final List<Rule> rules = new CopyOnWriteArrayList<>();
    private final List<Gate> gates = new CopyOnWriteArrayList<>();
    private final LongAdder requestCount = new LongAdder();
    private volatile Fault generalFault = Supplier::get;
    private volatile List<Duration> clockOffsets = List.of();
    private volatile int maxLogEntryBytes = Integer.MAX_VALUE;

    FaultyStore(ObjectStore store) {
        this.store = store;
    }

    long getRequestCount() {
        return requestCount.sum();
    }

    /** Gives the store one server clock for each of {@code offsets} from the true time. */
    void setClockOffsets(List<Duration> offsets) {
        clockOffsets = offsets;
    }

    @Override
    public List<ClockReading> readClocks() {
        return clockOffsets.stream()
                .map(offset ->
                        ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now().plus(offset)))
                .map(epochMicros -> new ClockReading(epochMicros, epochMicros))
                .toList();
    }

    /** Refuses larger log entries, as full storage does. */
    void setMaxLogEntryBytes(int sizeBytes) {
        maxLogEntryBytes = sizeBytes;
    }

    void injectOnce(Operation operation, String keyPart, Fault fault) {
        rules.add(new Rule(operation, keyPart, fault, true));
    }

    void injectAlways(Operation operation, String keyPart, Fault fault) {
        rules.add(new Rule(operation, keyPart, fault, false));
    }

    /** Applies {@code fault} to every request. */
    void injectEverywhere(Fault fault) {
        generalFault = fault;
    }

    /** Pauses the next matching request before it reaches the store. */
    Gate pauseBefore(Operation operation, String keyPart) {
        Gate gate = createGate();
        injectOnce(operation, keyPart, request -> {
            gate.passGate();
            return request.get();
        });
        return gate;
    }

    /** Pauses the next matching request after the store has served it. */
    Gate pauseAfter(Operation operation, String keyPart) {
        Gate gate = createGate();
        injectOnce(operation, keyPart, request -> {
            Object result = request.get();
            gate.passGate();
            return result;
        });
        return gate;
    }

    /** Pauses every request until {@link #clearFaults}. */
    void pauseEverything() {
        Gate gate = createGate();
        generalFault = request -> {
            gate.passGate();
            return request.get();
        };
    }

    void clearFaults() {
        rules.clear();
        generalFault = Supplier::get;
        openGates();
    }

    void openGates() {
        gates.forEach(Gate::openGate);
    }

    @Override
    public String putObject(String key, ByteString content) {
        return runRequest(Operation.WRITE, key, () -> store.putObject(key, content));
    }

    @Override
    public void putFile(String key, Path sourceFile) {
        runRequest(Operation.WRITE, key, () -> {
            store.putFile(key, sourceFile);
            return key;
        });
    }

    @Override
    public Optional<String> putObjectIfAbsent(String key, ByteString content) {
        if (key.contains("/manifests/") && content.size() > maxLogEntryBytes) {
            throw new StoreFullException(key);
        }
        return runRequest(Operation.WRITE, key, () -> store.putObjectIfAbsent(key, content));
    }

    @Override
    public Optional<String> putObjectIfMatch(String key, String expectedEtag, ByteString content) {
        return runRequest(Operation.WRITE, key, () -> store.putObjectIfMatch(key, expectedEtag, content));
    }

    @Override
    public Optional<StoredObject> getObject(String key) {
        return runRequest(Operation.READ, key, () -> store.getObject(key));
    }

    @Override
    public Optional<ByteString> getRange(String key, long offset, int length) {
        return runRequest(Operation.READ, key, () -> store.getRange(key, offset, length));
    }

    @Override
    public boolean getFile(String key, Path targetFile) {
        return runRequest(Operation.READ, key, () -> store.getFile(key, targetFile));
    }

    @Override
    public ObjectPage listObjects(String prefix, String startAfterKey, int maxKeyCount) {
        return runRequest(Operation.LIST, prefix, () -> store.listObjects(prefix, startAfterKey, maxKeyCount));
    }

    @Override
    public void deleteObject(String key) {
        runRequest(Operation.DELETE, key, () -> {
            store.deleteObject(key);
            return key;
        });
    }

    private Gate createGate() {
        Gate gate = new Gate();
        gates.add(gate);
        return gate;
    }

    @CanIgnoreReturnValue
    @SuppressWarnings("unchecked") // A fault returns a value of the request's own result type.
    private <T> T runRequest(Operation operation, String key, Supplier<T> request) {
        requestCount.increment();
        for (Rule rule : List.copyOf(rules)) {
            if (rule.operation() == operation && key.contains(rule.keyPart()) && (!rule.once() || rules.remove(rule))) {
                return (T) rule.fault().interceptRequest(() -> generalFault.interceptRequest(request::get));
            }
        }
        return (T) generalFault.interceptRequest(request::get);
    }
}
