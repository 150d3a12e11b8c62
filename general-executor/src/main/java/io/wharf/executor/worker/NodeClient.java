package io.wharf.executor.worker;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Sends the messages of one connection from the worker to the node. Thread-safe. */
final class NodeClient {
    private final MessageChannel channel;
    private volatile CompletableFuture<WorkerMessage> pendingResponse = new CompletableFuture<>();

    NodeClient(MessageChannel channel) {
        this.channel = channel;
    }

    /** Returns the response, or throws the error that the node sends instead. */
    synchronized <T extends WorkerMessage> T callNode(WorkerMessage.NodeRequest request, Class<T> responseType) {
        pendingResponse = new CompletableFuture<>();
        sendMessage(request);
        WorkerMessage response = pendingResponse.join();
        pendingResponse = new CompletableFuture<>();
        if (response instanceof WorkerMessage.Failure failure) {
            throw failure.error();
        }
        return responseType.cast(response);
    }

    /** Never throws. A failure closes the connection, which cancels its query. */
    void sendMessage(WorkerMessage message) {
        try {
            channel.sendMessage(message);
        } catch (IOException | RuntimeException failure) {
            channel.close();
            failRequests();
        }
    }

    void acceptResponse(WorkerMessage response) {
        pendingResponse.complete(response);
    }

    /** Fails the pending request. The channel must be closed, so that later requests fail too. */
    void failRequests() {
        acceptResponse(new WorkerMessage.Failure(createCancellation(), false));
    }

    void throwIfClosed() {
        if (!channel.isOpen()) {
            throw createCancellation();
        }
    }

    private static WharfException createCancellation() {
        return new WharfException(SqlState.QUERY_CANCELED, "the node closed the connection");
    }
}
