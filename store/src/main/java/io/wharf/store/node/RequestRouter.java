package io.wharf.store.node;

import com.google.protobuf.ByteString;
import io.wharf.common.ThreadScheduling;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.protocol.BlobFormat;
import io.wharf.store.protocol.Messages;
import io.wharf.store.replica.CorruptRecordException;
import io.wharf.store.replica.DiskWatchdog;
import io.wharf.store.replica.NodeReplicas;
import io.wharf.store.replica.RequestRules;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes each request to the threads of its class, so that votes never wait behind bulk traffic, and counts them. */
final class RequestRouter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RequestRouter.class);

    /** The cost of any request in the fair schedule, in addition to the bytes that it transfers. */
    private static final int BASE_COST_BYTES = 64 << 10;

    /** A read of at most this many blocks is likely a lookup's, for which a query waits. */
    private static final int MAX_SHORT_READ_BLOCK_COUNT = 48;

    private final NodeReplicas replicas;
    private final Consumer<Throwable> failureHandler;
    private final DiskWatchdog watchdog;
    private final WriteLoop writeLoop;
    private final FairScheduler queries = new FairScheduler("store-query", 4, ThreadScheduling.LOW_LATENCY);

    /** A disk needs this many reads in flight to reach its rate of small reads. */
    private final FairScheduler shortReads = new FairScheduler("store-short-read", 16, ThreadScheduling.LOW_LATENCY);

    private final FairScheduler bulkReads = new FairScheduler("store-bulk-read", 3, ThreadScheduling.BULK);

    /** Each thread has at most one chunk between its write and its sync, which bounds the data ahead of a commit's sync. */
    private final FairScheduler bulkWrites = new FairScheduler("store-bulk-write", 2, ThreadScheduling.BULK);

    private final Map<Request.OperationCase, LongAdder> requestCounts = new EnumMap<>(Request.OperationCase.class);

    RequestRouter(
            NodeReplicas replicas, DiskWatchdog watchdog, BulkWritePacer pacer, Consumer<Throwable> failureHandler) {
        this.replicas = replicas;
        this.failureHandler = failureHandler;
        this.watchdog = watchdog;
        this.writeLoop = new WriteLoop(replicas, watchdog, pacer, failureHandler);
        for (Request.OperationCase operation : Request.OperationCase.values()) {
            requestCounts.put(operation, new LongAdder());
        }
    }

    /** Processes a request without blocking. */
    CompletableFuture<ByteString> routeRequest(ByteString payload) {
        Request request = Messages.parseMessage(Request.parser(), payload);
        Objects.requireNonNull(requestCounts.get(request.getOperationCase())).increment();
        CompletableFuture<ByteString> response = new CompletableFuture<>();
        Consumer<Reply> replyConsumer = reply -> response.complete(reply.toByteString());
        if (watchdog.refusesRequest(request)) {
            replyConsumer.accept(replicas.createFailureReply(Reply.Code.DISK_STALLED));
            return response;
        }
        boolean isQueued;
        if (RequestRules.isWrite(request)) {
            isQueued = writeLoop.submitRequest(request, payload.size(), replyConsumer);
        } else {
            long blockCount = request.getReadBlocks().getBlockCount()
                    + request.getReadRanges().getLengthsList().stream()
                            .mapToLong(BlobFormat::countBlocks)
                            .sum()
                    + request.getFurtherBlocksList().stream()
                            .mapToLong(BlobBlocks::getBlockCount)
                            .sum();
            FairScheduler reads =
                    (request.hasReadBlocks() || request.hasReadRanges()) && blockCount <= MAX_SHORT_READ_BLOCK_COUNT
                            ? shortReads
                            : bulkReads;
            FairScheduler scheduler = request.hasWriteBlocks() ? bulkWrites : request.hasBulkGroup() ? reads : queries;
            long cost = BASE_COST_BYTES + payload.size() + blockCount * BlobFormat.BLOCK_BYTES;
            isQueued = scheduler.submitTask(
                    request.getBulkGroup(), cost, () -> replyConsumer.accept(answerQuery(request)));
        }
        if (!isQueued) {
            replyConsumer.accept(replicas.createFailureReply(Reply.Code.UNREACHABLE));
        }
        return response;
    }

    /** Returns the number of requests of each kind, and as {@code client_requests} the sum of the kinds that clients send. */
    Map<String, Long> getCounters() {
        Map<String, Long> counters = new TreeMap<>(writeLoop.getCounters());
        requestCounts.forEach((operation, count) -> {
            counters.put(operation.name().toLowerCase(Locale.ROOT), count.sum());
            switch (operation) {
                case PREPARE,
                        ACCEPT,
                        VOTE_BATCH,
                        ADVANCE_EPOCH,
                        READ_KEY,
                        LIST_KEYS,
                        READ_BLOCKS,
                        READ_RANGES,
                        WRITE_BLOCKS,
                        FETCH_RECORDS -> counters.merge("client_requests", count.sum(), Long::sum);
                default -> {}
            }
        });
        counters.values().removeIf(count -> count == 0);
        return counters;
    }

    private Reply answerQuery(Request request) {
        Runnable finishOperation = watchdog.startQuery();
        try {
            return replicas.processQuery(request);
        } catch (CorruptRecordException | Error e) {
            failureHandler.accept(e);
        } catch (RuntimeException e) {
            LOG.error("{} failed", request.getOperationCase(), e);
            if (e instanceof UncheckedIOException && !request.hasWriteBlocks()) {
                // A node that answers status requests but cannot read its records would block the catch-up of its
                // peers.
                failureHandler.accept(e);
            }
        } finally {
            finishOperation.run();
        }
        return replicas.createFailureReply(Reply.Code.UNREACHABLE);
    }

    @Override
    public void close() {
        writeLoop.close();
        queries.close();
        shortReads.close();
        bulkReads.close();
        bulkWrites.close();
    }
}
