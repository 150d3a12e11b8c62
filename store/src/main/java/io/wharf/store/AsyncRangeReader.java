package io.wharf.store;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store that can read the ranges of some objects without a thread that waits for them. */
public interface AsyncRangeReader {
    /**
     * Starts one attempt of {@link ObjectStore#getRanges} without blocking, or returns false. {@code callback} runs once, on a network thread
     * that it must not block, and gets null if the attempt fails.
     */
    boolean tryStartRead(String key, List<ObjectStore.Range> ranges, Consumer<@Nullable List<ByteString>> callback);
}
