package io.wharf.server.node;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.wharf.catalog.NodeRecord;
import io.wharf.commit.CommitService;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.node.Peers;
import io.wharf.engine.Engine;
import io.wharf.engine.session.QueryReplay;
import io.wharf.engine.session.RecurringQueries.Sample;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes a node's recurring queries to a starting node of its group, which replays them before it accepts clients. */
record QueryWarmer(CommitService commits, Engine engine) {
    private static final Logger LOG = LoggerFactory.getLogger(QueryWarmer.class);
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration REPLAY_TIMEOUT = Duration.ofSeconds(20);

    void serveSamples() {
        commits.getServer()
                .registerHandler(
                        PeerMethod.LIST_RECURRING_QUERIES.getId(),
                        (_, _) -> CompletableFuture.supplyAsync(() -> ByteString.copyFromUtf8(
                                JSON.valueToTree(engine.getRecurringQueries().listSamples())
                                        .toString())));
    }

    /** Does nothing if clients wait for this node. */
    void replayGroupQueries() {
        if (!commits.isPlannedStart()) {
            return;
        }
        long startNanos = System.nanoTime();
        NodeRecord self = commits.getNode();
        List<Sample> samples = commits.getTopology().getWatchers(self).stream()
                .filter(peer -> peer.getGroupName().equals(self.getGroupName()))
                .findFirst()
                .map(this::fetchSamples)
                .orElse(List.of());
        long replayedCount = samples.stream()
                .takeWhile(_ -> System.nanoTime() - startNanos < REPLAY_TIMEOUT.toNanos())
                .filter(this::tryReplayQuery)
                .count();
        LOG.info(
                "replayed {} of {} queries in {} ms",
                replayedCount,
                samples.size(),
                Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    }

    private List<Sample> fetchSamples(NodeRecord peer) {
        try (Peers peers = new Peers(commits.getEnvironment())) {
            ByteString response = peers.callPeer(
                            peer, PeerMethod.LIST_RECURRING_QUERIES, ByteString.EMPTY, FETCH_TIMEOUT)
                    .join();
            return List.of(JSON.readValue(response.toByteArray(), Sample[].class));
        } catch (IOException | CompletionException exception) {
            LOG.info("cannot fetch the queries of node {}: {}", peer.getNodeId(), exception.toString());
            return List.of();
        }
    }

    boolean tryReplayQuery(Sample sample) {
        try {
            QueryReplay.replayQuery(engine, sample);
            return true;
        } catch (RuntimeException exception) {
            LOG.debug("cannot replay a query of database {}", sample.databaseName(), exception);
            return false;
        }
    }
}
