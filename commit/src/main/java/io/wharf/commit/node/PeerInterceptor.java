package io.wharf.commit.node;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sees a node's calls to other nodes and their pushes to it. Fault-injection tests delay or drop them here. */
public interface PeerInterceptor {
    PeerInterceptor NONE = new PeerInterceptor() {};

    /** Returns the response. {@code call} sends the request. */
    default CompletableFuture<ByteString> interceptCall(
            String targetNodeId, PeerMethod method, Duration timeout, Supplier<CompletableFuture<ByteString>> call) {
        return call.get();
    }

    default boolean acceptsPush(String sourceNodeId) {
        return true;
    }
}
