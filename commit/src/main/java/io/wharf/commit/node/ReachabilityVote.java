package io.wharf.commit.node;

import com.google.protobuf.ByteString;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Asks a few nodes whether they reach a suspect. All nodes choose the same voters, so at most one part of a partition has their majority. */
public final class ReachabilityVote {
    private static final int MAX_VOTER_COUNT = 9;

    private ReachabilityVote() {}

    /** Completes within {@code timeout}, with whether a majority fails to reach {@code suspect}. {@code self} counts as failing. */
    public static CompletableFuture<Boolean> confirmUnreachable(
            NodeRecord suspect, NodeRecord self, Topology topology, Peers peers, Duration timeout) {
        List<NodeRecord> voters = topology.nodes().values().stream()
                .filter(NodeRecord::mayBeRunning)
                .limit(MAX_VOTER_COUNT)
                .toList();
        ByteString request = ByteString.copyFromUtf8(suspect.getNodeId());
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        AtomicInteger confirmationCount = new AtomicInteger();
        AtomicInteger pendingCount = new AtomicInteger(voters.size());
        for (NodeRecord voter : voters) {
            CompletableFuture<ByteString> vote = voter.equals(self)
                    ? CompletableFuture.completedFuture(FailureDetector.UNREACHABLE)
                    : voter.equals(suspect)
                            ? CompletableFuture.completedFuture(ByteString.EMPTY)
                            : peers.callPeer(voter, PeerMethod.PROBE_NODE, request, timeout);
            var _ = vote.whenComplete((response, _) -> {
                if (FailureDetector.UNREACHABLE.equals(response)
                        && 2 * confirmationCount.incrementAndGet() > voters.size()) {
                    result.complete(true);
                }
                if (pendingCount.decrementAndGet() == 0) {
                    result.complete(false);
                }
            });
        }
        return result;
    }
}
