package io.wharf.executor.worker;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.duckdb.DuckDbConnection;
import java.io.IOException;
import java.io.ObjectStreamException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The worker's end of a connection. One thread receives messages, and so notices a cancellation; another runs queries. */
final class NodeConnection {
    /** DuckDB's parser and planner recurse, and assume the stack of a native thread. */
    private static final ThreadFactory THREADS = Thread.ofPlatform()
            .daemon()
            .stackSize(8L << 20)
            .name("connection-", 0)
            .factory();

    /** An idle cursor keeps one response in its node's budget for unread results. */
    private static final long MAX_RESPONSE_BYTES = 1 << 20;

    private static final int MAX_RESPONSE_BATCH_COUNT = 64;
    private static final Duration INTERRUPT_PERIOD = Duration.ofMillis(50);
    /** A cancelled query holds no admission permit, so one that ignores interrupts for this long ends the process. */
    private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(60);

    private final QueryWorker worker;
    private final MessageChannel channel;
    private final NodeClient node;
    private final ExecutorService queryThread = Executors.newSingleThreadExecutor(THREADS);
    private volatile @Nullable DuckDbConnection connection;
    private @Nullable QueryInputs inputs;
    private @Nullable RowStream result;

    private NodeConnection(QueryWorker worker, MessageChannel channel) {
        this.worker = worker;
        this.channel = channel;
        this.node = new NodeClient(channel);
    }

    static void startServing(QueryWorker worker, MessageChannel channel, String token) {
        THREADS.newThread(() -> new NodeConnection(worker, channel).receiveMessages(token))
                .start();
    }

    private void receiveMessages(String token) {
        try (channel) {
            if (!channel.verifyToken(token)) {
                return;
            }
            while (true) {
                dispatchMessage(channel.receiveMessage());
            }
        } catch (ObjectStreamException exception) {
            throw new UncheckedIOException(exception);
        } catch (IOException endOfStream) {
            // The node has closed the connection.
        } finally {
            cancelQuery();
        }
    }

    private void dispatchMessage(WorkerMessage message) {
        if (message instanceof WorkerMessage.StartQuery || message instanceof WorkerMessage.FetchRows) {
            queryThread.execute(() -> node.sendMessage(computeResponse(message)));
        } else {
            node.acceptResponse(message);
        }
    }

    private WorkerMessage computeResponse(WorkerMessage request) {
        try {
            try {
                if (request instanceof WorkerMessage.StartQuery start) {
                    startQuery(start.query(), start.orderPreserved());
                }
                return fetchRows();
            } catch (RuntimeException | Error failure) {
                closeQuery();
                throw failure;
            }
        } catch (WharfException error) {
            return new WorkerMessage.Failure(error, worker.isInvalidated());
        } catch (RuntimeException | Error failure) {
            return new WorkerMessage.Failure(
                    new WharfException(SqlState.INTERNAL_ERROR, failure.toString(), failure), worker.isInvalidated());
        }
    }

    private void startQuery(PrintedQuery query, boolean orderPreserved) {
        DuckDbConnection current = Objects.requireNonNullElseGet(connection, worker.getInstance()::connect);
        connection = current;
        inputs = new QueryInputs(worker, node, query);
        current.setFunctionContext(inputs);
        current.setOrderPreserved(orderPreserved);
        result = query.sql().startsWith("EXPLAIN")
                ? current.query(query.sql(), query.types())
                : current.querySelect(query.sql(), query.types());
    }

    private WorkerMessage.Rows fetchRows() {
        List<RowBatch> batches = new ArrayList<>();
        long sizeBytes = 0;
        while (sizeBytes < MAX_RESPONSE_BYTES && batches.size() < MAX_RESPONSE_BATCH_COUNT) {
            // Taking all decoded batches leaves none in this heap while the client is not reading.
            RowStream rows = Objects.requireNonNull(result);
            do {
                RowBatch batch = rows.readBatch();
                if (batch == null) {
                    closeQuery();
                    return new WorkerMessage.Rows(batches, true);
                }
                batches.add(batch);
                sizeBytes += batch.getSizeBytes();
            } while (rows.getBufferedBytes() > 0);
        }
        Objects.requireNonNull(inputs).getFiles().reportHits();
        return new WorkerMessage.Rows(batches, false);
    }

    private void closeQuery() {
        try (QueryInputs _ = inputs;
                RowStream _ = result) {
            inputs = null;
            result = null;
        } finally {
            applyToConnection(current -> current.setFunctionContext(null));
        }
    }

    private void cancelQuery() {
        node.failRequests();
        queryThread.execute(() -> {
            try {
                closeQuery();
            } catch (WharfException interrupted) {
                // Closing a result runs a statement, which the repeated interrupt may cancel.
            } finally {
                applyToConnection(DuckDbConnection::close);
            }
        });
        queryThread.shutdown();
        // Counting attempts instead of time excludes the time for which the process is suspended.
        for (long count = CANCELLATION_TIMEOUT.dividedBy(INTERRUPT_PERIOD); count > 0; count--) {
            // A statement that is starting misses an interrupt.
            applyToConnection(DuckDbConnection::interrupt);
            if (Uninterruptibles.awaitTerminationUninterruptibly(queryThread, INTERRUPT_PERIOD)) {
                return;
            }
        }
        System.err.println("a cancelled query did not end within " + CANCELLATION_TIMEOUT.toSeconds() + " s");
        Runtime.getRuntime().halt(1);
    }

    private void applyToConnection(Consumer<DuckDbConnection> action) {
        Optional.ofNullable(connection).ifPresent(action);
    }
}
