package io.wharf.common.rpc;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Serves one method. It runs on an event loop thread, in the connection's request order, and must not block. */
@FunctionalInterface
public interface RpcHandler {
    /** Returns the response. An exception reaches the caller as {@link RpcException.Reason#HANDLER_FAILED}. */
    CompletableFuture<ByteString> handleRequest(RpcConnection connection, ByteString request) throws IOException;
}
