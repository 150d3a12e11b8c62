package io.wharf.store.history;

import static io.wharf.store.history.RegisterHistory.ABSENT;
import static io.wharf.store.history.RegisterHistory.IMPOSSIBLE;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStore.ObjectSummary;
import io.wharf.store.ObjectStore.StoredObject;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.protocol.PaxosObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Calls a store and records each call in the history of its key. Every write has a unique number as its content. */
public final class RecordingClient {
    private static final ByteString BLOB_PADDING = ByteString.copyFrom(new byte[PaxosObjectStore.MAX_INLINE_BYTES]);

    private final ObjectStore store;
    private final Map<String, RegisterHistory> histories;
    private final AtomicInteger logicalClock;

    public RecordingClient(ObjectStore store, Map<String, RegisterHistory> histories, AtomicInteger logicalClock) {
        this.store = store;
        this.histories = histories;
        this.logicalClock = logicalClock;
    }

    @CanIgnoreReturnValue
    public Optional<StoredObject> readKey(String key) {
        int startTime = logicalClock.incrementAndGet();
        Optional<StoredObject> object = store.getObject(key);
        int number = object.map(RecordingClient::decodeNumber).orElse(ABSENT);
        recordOperation(key, "read " + number, startTime, state -> state == number ? state : IMPOSSIBLE);
        object.map(StoredObject::etag).ifPresent(getHistory(key)::addReturnedEtag);
        return object;
    }

    /** A listing is not a snapshot, but each key's presence is a linearizable read. */
    public void listKeys() {
        int startTime = logicalClock.incrementAndGet();
        List<String> keys = List.copyOf(histories.keySet());
        List<String> listedKeys =
                store.listAllObjects("").stream().map(ObjectSummary::key).toList();
        for (String key : keys) {
            boolean isListed = listedKeys.contains(key);
            recordOperation(
                    key, "listed " + isListed, startTime, state -> (state != ABSENT) == isListed ? state : IMPOSSIBLE);
        }
    }

    public void putKey(String key, int paddingBytes) {
        writeKey(key, "put", _ -> true, paddingBytes, content -> Optional.of(store.putObject(key, content)));
    }

    public void createKey(String key, int paddingBytes) {
        writeKey(
                key,
                "create",
                state -> state == ABSENT,
                paddingBytes,
                content -> store.putObjectIfAbsent(key, content));
    }

    public void replaceKey(String key, int paddingBytes) {
        readKey(key)
                .ifPresent(current -> writeKey(
                        key,
                        "replace " + decodeNumber(current) + " by",
                        state -> state == decodeNumber(current),
                        paddingBytes,
                        content -> store.putObjectIfMatch(key, current.etag(), content)));
    }

    public void deleteKey(String key) {
        recordWrite(key, "delete", _ -> true, ABSENT, () -> {
            store.deleteObject(key);
            return true;
        });
    }

    /** Each key's delete is linearizable by itself. */
    public void deleteKeys(List<String> keys) {
        Runnable call = () -> store.deleteObjects(keys);
        for (String key : keys) {
            Runnable innerCall = call;
            call = () -> recordWrite(key, "delete", _ -> true, ABSENT, () -> {
                innerCall.run();
                return true;
            });
        }
        call.run();
    }

    private void writeKey(
            String key,
            String verb,
            IntPredicate condition,
            int paddingBytes,
            Function<ByteString, Optional<String>> call) {
        int number = logicalClock.incrementAndGet();
        ByteString content = ByteString.copyFrom(
                        ByteBuffer.allocate(Integer.BYTES).putInt(number).array())
                .concat(BLOB_PADDING.substring(0, paddingBytes));
        recordWrite(key, verb + " " + number, condition, number, () -> {
            Optional<String> etag = call.apply(content);
            etag.ifPresent(value -> getHistory(key).addReturnedEtag(value));
            return etag.isPresent();
        });
    }

    private void recordWrite(
            String key, String description, IntPredicate condition, int newState, BooleanSupplier call) {
        int startTime = logicalClock.incrementAndGet();
        IntUnaryOperator success = state -> condition.test(state) ? newState : IMPOSSIBLE;
        try {
            boolean isApplied = call.getAsBoolean();
            recordOperation(
                    key,
                    description + ": " + isApplied,
                    startTime,
                    isApplied ? success : state -> condition.test(state) ? IMPOSSIBLE : state);
        } catch (StoreUnavailableException e) {
            getHistory(key)
                    .addOperation(new RegisterHistory.Operation(
                            description, startTime, RegisterHistory.UNKNOWN_END, success));
            throw e;
        }
    }

    private void recordOperation(String key, String description, int startTime, IntUnaryOperator transition) {
        getHistory(key)
                .addOperation(new RegisterHistory.Operation(
                        description, startTime, logicalClock.incrementAndGet(), transition));
    }

    private RegisterHistory getHistory(String key) {
        return histories.computeIfAbsent(key, _ -> new RegisterHistory());
    }

    private static int decodeNumber(StoredObject object) {
        return object.content()
                .substring(0, Integer.BYTES)
                .asReadOnlyByteBuffer()
                .getInt();
    }
}
