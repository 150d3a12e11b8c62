package io.wharf.executor.distributed;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.proto.PartRequest;
import io.wharf.executor.proto.PartResponse;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.Segment;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.state.TableSubsets;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the partial stage of one query in rounds. Each round divides the unfinished segments among this node and the
 * workers that have not failed. The last round runs on this node alone.
 */
final class ScanCoordinator {
    private static final Logger LOG = LoggerFactory.getLogger(ScanCoordinator.class);
    private static final int MAX_ROUND_COUNT = 3;
    /** The slower half of the parts may take this multiple of the faster half's time in addition. */
    private static final int STRAGGLER_FACTOR = 4;

    /** {@code peer} is null for this node. */
    private record Part(
            @Nullable ScanPeer peer,
            List<Segment> segments,
            Cancellation cancellation,
            CompletableFuture<PartResult> result) {}

    private final SplitQuery query;
    private final ExecutionContext context;
    private final QueryExecutor executor;
    private final RpcTransport transport;
    private final ScanSettings settings;
    private final List<ScanPeer> peers;
    private final PartRequest requestTemplate;
    private final List<RowBatch> batches = new ArrayList<>();

    ScanCoordinator(
            SplitQuery query,
            ExecutionContext context,
            QueryExecutor executor,
            RpcTransport transport,
            ScanSettings settings,
            List<ScanPeer> peers) {
        this.query = query;
        this.context = context;
        this.executor = executor;
        this.transport = transport;
        this.settings = settings;
        this.peers = new ArrayList<>(peers);
        this.requestTemplate = query.createRequestTemplate(context.session(), settings.groupName());
    }

    /** Returns the rows of all parts, or throws the error of this node's part. No part is running afterwards. */
    PartResult runParts(long maxResultBytes) {
        List<Segment> unfinished = query.segments();
        for (int round = 1; !unfinished.isEmpty(); round++) {
            if (round == MAX_ROUND_COUNT) {
                peers.clear();
            }
            List<Part> parts = startParts(unfinished, maxResultBytes);
            unfinished = new ArrayList<>();
            try (Cancellation.Registration _ = context.cancellation().addListener(() -> cancelParts(parts))) {
                if (!awaitParts(parts, unfinished)) {
                    return new PartResult(List.of(), true);
                }
            } finally {
                cancelParts(parts);
                // The caller may unpin the snapshot once this returns.
                parts.forEach(part -> part.result.handle((_, _) -> true).join());
            }
        }
        return new PartResult(batches, false);
    }

    private List<Part> startParts(List<Segment> segments, long maxResultBytes) {
        List<List<Segment>> assignment = FileAssignment.assignSegments(
                segments,
                Stream.concat(Stream.of(settings.nodeId()), peers.stream().map(ScanPeer::nodeId))
                        .toList());
        long maxPartBytes = Math.min(maxResultBytes / assignment.size(), RpcTransport.MAX_PAYLOAD_BYTES / 2);
        List<Part> parts = new ArrayList<>();
        for (int index = 0; index < assignment.size(); index++) {
            ScanPeer peer = index == 0 ? null : peers.get(index - 1);
            List<Segment> partSegments = assignment.get(index);
            if (partSegments.isEmpty()) {
                continue;
            }
            Cancellation cancellation = new Cancellation();
            Supplier<PartResult> task = () -> peer == null
                    ? runLocalPart(partSegments, maxPartBytes, cancellation)
                    : runRemotePart(peer, partSegments, maxPartBytes, cancellation);
            parts.add(new Part(
                    peer, partSegments, cancellation, CompletableFuture.supplyAsync(task, Thread::startVirtualThread)));
        }
        return parts;
    }

    /** Adds the segments of failed workers to {@code unfinished}. Returns false as soon as a result is too large. */
    private boolean awaitParts(List<Part> parts, List<Segment> unfinished) {
        long startNanos = System.nanoTime();
        BlockingQueue<Part> endedParts = new LinkedBlockingQueue<>();
        for (Part part : parts) {
            var _ = part.result.whenComplete((_, _) -> endedParts.add(part));
        }
        int succeededCount = 0;
        boolean limitsStragglers = false;
        for (int runningCount = parts.size() - 1; runningCount >= 0; runningCount--) {
            Part part = Uninterruptibles.takeUninterruptibly(endedParts);
            context.cancellation().throwIfCancelled();
            if (part.result.isCompletedExceptionally()) {
                recordFailure(part, part.result.exceptionNow(), unfinished);
            } else if (part.result.resultNow().tooLarge()) {
                return false;
            } else {
                batches.addAll(part.result.resultNow().batches());
                succeededCount++;
            }
            // Failed parts belong to neither half.
            if (!limitsStragglers && succeededCount >= runningCount) {
                limitsStragglers = true;
                limitStragglers(parts, System.nanoTime() - startNanos);
            }
        }
        return true;
    }

    private void recordFailure(Part part, Throwable failure, List<Segment> unfinished) {
        if (part.peer == null) {
            throw failure instanceof RuntimeException exception ? exception : new CompletionException(failure);
        }
        LOG.info("the part of node {} runs again on other nodes: {}", part.peer.nodeId(), failure.toString());
        peers.remove(part.peer);
        unfinished.addAll(part.segments);
    }

    private void limitStragglers(List<Part> parts, long elapsedNanos) {
        long timeoutNanos = Math.max(
                STRAGGLER_FACTOR * elapsedNanos, settings.minStragglerTimeout().toNanos());
        for (Part part : parts) {
            if (part.peer != null) {
                var _ = part.result
                        .orTimeout(timeoutNanos, TimeUnit.NANOSECONDS)
                        .exceptionally(_ -> {
                            cancelParts(List.of(part));
                            return null;
                        });
            }
        }
    }

    private static void cancelParts(List<Part> parts) {
        WharfException reason =
                new WharfException(SqlState.QUERY_CANCELED, "the result of the part is no longer needed");
        parts.forEach(part -> part.cancellation.cancel(reason));
    }

    private PartResult runLocalPart(List<Segment> segments, long maxBytes, Cancellation cancellation) {
        DatabaseSnapshot snapshot =
                TableSubsets.restrictTable(context.snapshot(), query.table().id(), segments);
        return PartResult.collectRows(
                executor.prepareQuery(query.plan().partialPlan())
                        .execute(new ExecutionContext(
                                snapshot, List.of(), context.inputs(), context.session(), cancellation)),
                maxBytes);
    }

    private PartResult runRemotePart(ScanPeer peer, List<Segment> segments, long maxBytes, Cancellation cancellation) {
        PartRequest request = requestTemplate.toBuilder()
                .addTables(TableSubsets.encodeSubset(query.table(), segments))
                .setMaxResultBytes(maxBytes)
                .build();
        try {
            PartResponse response = PartResponse.parseFrom(peer.callMethod(
                    transport,
                    ScanWorker.RUN_PART_METHOD_ID,
                    request.toByteString(),
                    settings.pingTimeout(),
                    cancellation));
            List<SqlType> types = query.plan().partialPlan().getOutputTypes();
            return new PartResult(
                    response.getBatchesList().stream()
                            .map(bytes -> RowBatchEncoding.decodeRows(bytes, types))
                            .toList(),
                    response.getTooLarge());
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
