package io.wharf.store;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store that can read the ranges of some objects without a thread that waits for them. */
public interface AsyncRangeReader {
    record ObjectRange(String key, long offset, int length) {}

    /** Runs on a network thread, which it must not block. */
    interface RangeConsumer {
        /** {@code content} is null if the attempt for the range with {@code index} has failed. */
        void acceptRange(int index, @Nullable ByteString content);
    }

    /**
     * Starts one attempt for each of {@code ranges}, whose objects are never replaced, or returns false. {@code consumer} gets each range
     * once, as one replica's disk has it, and must verify it. After a failure, {@link ObjectStore#getRanges} finds a good copy or the cause.
     */
    boolean tryStartReplicaReads(List<ObjectRange> ranges, RangeConsumer consumer);

    /**
     * Starts one attempt of {@link ObjectStore#getRanges} without blocking, or returns false. {@code callback} runs once, on a network thread
     * that it must not block, and gets null if the attempt fails.
     */
    boolean tryStartRead(String key, List<ObjectStore.Range> ranges, Consumer<@Nullable List<ByteString>> callback);
}
