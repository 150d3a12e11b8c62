package io.wharf.executor.worker;

import com.google.common.base.Throwables;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The node's end of a connection, which runs one query at a time. Only {@link #close} may be called concurrently. */
public final class WorkerConnection implements AutoCloseable {
    /** Serves the requests of the running query. */
    public interface RequestHandler {
        /** Returns the response, or null if {@code request} has none. */
        @Nullable
        WorkerMessage handleRequest(WorkerMessage.NodeRequest request);

        /** Returns without waiting. The result never fails. */
        CompletableFuture<WorkerMessage> startRead(WorkerMessage.ReadFile request);

        /** As {@link #startRead}. */
        CompletableFuture<WorkerMessage> startPageRead(WorkerMessage.ReadPage request);
    }

    private final WorkerProcess process;
    private final MessageChannel channel;
    private boolean hasOpenQuery;
    private @Nullable CompletableFuture<WorkerMessage> pendingResponse;

    WorkerConnection(WorkerProcess process, MessageChannel channel) {
        this.process = process;
        this.channel = channel;
    }

    /** Sends {@code request} and returns the next rows. Throws the query's error or a {@link WorkerLostException}. */
    public WorkerMessage.Rows requestRows(WorkerMessage request, RequestHandler handler) {
        hasOpenQuery = true;
        try {
            channel.sendMessage(request);
        } catch (IOException exception) {
            if (pendingResponse == null) {
                throw convertFailure(exception);
            }
        }
        WorkerMessage response = pendingResponse == null ? receiveResponse(handler) : joinResponse(pendingResponse);
        pendingResponse = null;
        if (response instanceof WorkerMessage.Failure failure) {
            hasOpenQuery = failure.isInvalidated();
            throw failure.isInvalidated() ? process.killInvalidated(failure.error()) : failure.error();
        }
        WorkerMessage.Rows rows = (WorkerMessage.Rows) response;
        hasOpenQuery = !rows.isLast();
        if (hasOpenQuery) {
            // DuckDB computes ahead on threads that all queries share, so their requests must not wait for the client.
            pendingResponse = CompletableFuture.supplyAsync(() -> receiveResponse(handler), Thread::startVirtualThread);
        }
        return rows;
    }

    /** Like {@link #requestRows}, and charges the caller's session for its share of the worker's CPU time. */
    public WorkerMessage.Rows requestChargedRows(WorkerMessage request, RequestHandler handler) {
        return process.getCpu().measureRequest(() -> requestRows(request, handler));
    }

    private WorkerMessage receiveResponse(RequestHandler handler) {
        try {
            while (true) {
                WorkerMessage message = channel.receiveMessage();
                if (message instanceof WorkerMessage.ReadFile read) {
                    var _ = handler.startRead(read).thenAccept(response -> sendReadResult(read.readId(), response));
                } else if (message instanceof WorkerMessage.ReadPage read) {
                    var _ = handler.startPageRead(read).thenAccept(response -> sendReadResult(read.readId(), response));
                } else if (message instanceof WorkerMessage.NodeRequest request) {
                    WorkerMessage response = handler.handleRequest(request);
                    if (response != null) {
                        channel.sendMessage(response);
                    }
                } else {
                    return message;
                }
            }
        } catch (IOException exception) {
            throw convertFailure(exception);
        } catch (RuntimeException | Error failure) {
            close();
            throw failure;
        }
    }

    private void sendReadResult(long readId, WorkerMessage response) {
        try {
            channel.sendMessage(new WorkerMessage.ReadResult(readId, response));
        } catch (IOException _) {
            // The socket is closed, which the receiving thread reports.
        }
    }

    private static WorkerMessage joinResponse(CompletableFuture<WorkerMessage> response) {
        try {
            return response.join();
        } catch (CompletionException exception) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(exception.getCause()));
            throw exception;
        }
    }

    private RuntimeException convertFailure(IOException exception) {
        return channel.isOpen()
                ? process.diagnoseFailure(exception)
                : new WharfException(SqlState.QUERY_CANCELED, "the query was interrupted", exception);
    }

    /** Returns the connection to its pool, or closes it if its query has not ended. */
    public void releaseConnection() {
        if (hasOpenQuery || !channel.isOpen() || !process.offerIdleConnection(this)) {
            close();
        }
    }

    /** Cancels the query without waiting for the worker. */
    @Override
    public void close() {
        channel.close();
    }
}
