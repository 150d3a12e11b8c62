package io.wharf.executor.worker;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.encoding.ByteRange;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Sends the messages of one connection from the worker to the node. Thread-safe. */
final class NodeClient {
    private final MessageChannel channel;
    private final AtomicLong nextReadId = new AtomicLong();
    private final Map<Long, CompletableFuture<WorkerMessage>> pendingReads = new ConcurrentHashMap<>();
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
        return castResponse(response, responseType);
    }

    private static <T extends WorkerMessage> T castResponse(WorkerMessage response, Class<T> responseType) {
        if (response instanceof WorkerMessage.Failure failure) {
            throw failure.error();
        }
        return responseType.cast(response);
    }

    /** Sends a {@link WorkerMessage.ReadFile}. The caller cancels the result if it stops waiting. */
    CompletableFuture<WorkerMessage> startRead(String path, @Nullable ByteRange range) {
        return sendRead(readId -> new WorkerMessage.ReadFile(readId, path, range));
    }

    /** Returns the page, or throws the error that the node sends instead. */
    WorkerMessage.Page readPage(long relationId, int pageIndex) {
        return castResponse(
                sendRead(readId -> new WorkerMessage.ReadPage(readId, relationId, pageIndex))
                        .join(),
                WorkerMessage.Page.class);
    }

    private CompletableFuture<WorkerMessage> sendRead(LongFunction<WorkerMessage> requestFactory) {
        long readId = nextReadId.getAndIncrement();
        CompletableFuture<WorkerMessage> response = new CompletableFuture<>();
        pendingReads.put(readId, response);
        var _ = response.whenComplete((_, _) -> pendingReads.remove(readId));
        sendMessage(requestFactory.apply(readId));
        return response;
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
        if (response instanceof WorkerMessage.ReadResult result) {
            Optional.ofNullable(pendingReads.get(result.readId())).ifPresent(read -> read.complete(result.response()));
        } else {
            pendingResponse.complete(response);
        }
    }

    /** Fails the pending requests. The channel must be closed, so that later requests fail too. */
    void failRequests() {
        WorkerMessage failure = new WorkerMessage.Failure(createCancellation(), false);
        acceptResponse(failure);
        pendingReads.values().forEach(read -> read.complete(failure));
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
