package io.wharf.commit;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.node.PeerMethod;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Generator;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One node's access to the sequences of a database. It needs storage, but no owner. Thread-safe. */
public final class Generators {
    private static final Duration RESET_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    /** A node uses its blocks only while a topology of at most this age shows that it is up. */
    private static final Duration BLOCK_LEASE = Duration.ofSeconds(2);

    private final String databaseId;
    /** When {@link #setState} first saw each evicted node. */
    private final Map<NodeRecord, Long> evictionNanosByNode = new ConcurrentHashMap<>();

    private final Counters counters;
    private final NodeServices node;
    private volatile long blockIncarnation;

    Generators(String databaseId, Counters counters, NodeServices node) {
        this.databaseId = databaseId;
        this.counters = counters;
        this.node = node;
        this.blockIncarnation = node.membership().getNode().incarnation();
    }

    /** Returns a value that {@code generator} yields to no other call on any node. */
    public long takeValue(Generator generator) {
        NodeRecord self = node.membership().getNode();
        long incarnation = self.incarnation();
        Topology topology = node.membership().refreshTopology(BLOCK_LEASE);
        if (!topology.isUp(self) || incarnation != blockIncarnation) {
            // No setState has waited for this node while it was evicted.
            counters.discardAllBlocks();
            blockIncarnation = incarnation;
        }
        return counters.takeValue(generator, topology.revision());
    }

    /** Returns the state after all values that any node has reserved. */
    public Generator.State readState(Generator generator) {
        return counters.readState(generator);
    }

    /** Returns once every node that is up continues from {@code state}. It cannot be cancelled, and each failure is 40003. */
    public void setState(Generator generator, Generator.State state) {
        try {
            runReset(generator, () -> counters.resetState(generator.counterId(), state));
        } catch (WharfException | StoreUnavailableException e) {
            throw new WharfException(
                            SqlState.STATEMENT_COMPLETION_UNKNOWN,
                            "the outcome of setval is unknown: " + e.getMessage(),
                            e)
                    .withHint("Call setval again.");
        }
    }

    /** Returns whether the state of {@code generator} has ever been set. */
    public boolean hasReset(Generator generator) {
        return counters.hasReset(generator.counterId());
    }

    /** Returns once no node that is up yields {@code value} or an earlier one. It never moves {@code generator} back, so each failure is 57P03. */
    public void advanceBeyond(Generator generator, long value) {
        runAdvance(generator, () -> counters.advanceBeyond(generator, value));
    }

    /** As {@link #advanceBeyond}, for a {@code value} that the state of {@code generator} has already reached. It stores nothing. */
    public void discardBlocksUpTo(Generator generator, long value) {
        if (!counters.startsAfter(generator, value)) {
            runAdvance(generator, () -> {});
        }
    }

    private void runAdvance(Generator generator, Runnable advance) {
        try {
            runReset(generator, advance);
        } catch (WharfException | StoreUnavailableException e) {
            throw new WharfException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "cannot advance %s: %s".formatted(generator.description(), e.getMessage()),
                    e);
        }
    }

    private void runReset(Generator generator, Runnable reset) {
        var _ = Cancellation.runUncancellably(() -> {
            try {
                reset.run();
            } finally {
                // A write that failed may have been applied.
                discardBlocks(generator);
            }
            return true;
        });
    }

    /** Throws if a node neither responds nor is evicted. */
    private void discardBlocks(Generator generator) {
        counters.discardBlock(generator.counterId());
        ByteString request = ByteString.copyFromUtf8(generator.counterId() + "@" + databaseId);
        List<NodeRecord> pendingNodes =
                new ArrayList<>(node.membership().refreshTopology(Duration.ZERO).getUpNodes());
        pendingNodes.remove(node.membership().getNode());
        Stopwatch stopwatch = Stopwatch.createStarted(node.environment().ticker());
        while (true) {
            Map<NodeRecord, CompletableFuture<Boolean>> responses = Maps.toMap(
                    pendingNodes,
                    peer -> node.peers()
                            .callPeer(
                                    peer,
                                    PeerMethod.DISCARD_COUNTER_BLOCK,
                                    request,
                                    node.getOptions().failureTimeout())
                            .handle((_, failure) -> failure == null));
            responses.forEach((peer, response) -> {
                if (response.join() || !node.membership().getTopology().isUp(peer)) {
                    pendingNodes.remove(peer);
                }
            });
            if (pendingNodes.isEmpty()) {
                awaitLeaseExpiry();
                return;
            } else if (stopwatch.elapsed().compareTo(RESET_TIMEOUT) > 0) {
                throw new WharfException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                        "node %s did not respond, and may still yield earlier values of %s"
                                .formatted(pendingNodes.getFirst().getNodeId(), generator.description()));
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
        }
    }

    private void awaitLeaseExpiry() {
        Collection<NodeRecord> nodes = node.membership().getTopology().nodes().values();
        evictionNanosByNode.keySet().retainAll(nodes);
        long nowNanos = node.environment().ticker().read();
        nodes.stream()
                .filter(peer -> peer.state() == NodeRecord.State.EVICTED || peer.state() == NodeRecord.State.CRASHED)
                .mapToLong(peer -> nowNanos - evictionNanosByNode.computeIfAbsent(peer, _ -> nowNanos))
                .min()
                .ifPresent(ageNanos -> Uninterruptibles.sleepUninterruptibly(BLOCK_LEASE.minusNanos(ageNanos)));
    }

    /** Handles {@link PeerMethod#DISCARD_COUNTER_BLOCK}. A database that the node has not opened has no blocks. */
    static ByteString discardBlock(ByteString request, Map<String, Database> databasesById) {
        List<String> parts = Splitter.on('@').splitToList(request.toStringUtf8());
        Database database = databasesById.get(parts.getLast());
        if (database != null) {
            database.getGenerators().counters.discardBlock(Long.parseLong(parts.getFirst()));
        }
        return ByteString.EMPTY;
    }
}
