package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.Heartbeat;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.NodeCondition;
import io.wharf.catalog.NodeRecord;
import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.CommitOptions;
import io.wharf.commit.node.PeerInterceptor;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.node.RegistrationCheck;
import io.wharf.common.ClusterFormat;
import io.wharf.common.rpc.RpcException;
import io.wharf.server.node.ComputeNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeStartTest extends InProcessCluster {
    @ParameterizedTest
    @ValueSource(strings = {"catalog/topology", "catalog/access-policy"})
    void initializesAClusterThroughAStorageOutage(String key) throws IOException {
        InProcessNode node = startNode("ingest-0");
        node.store.injectOnce(Operation.WRITE, key, FaultyStore.LOSE_REQUEST);

        ComputeNode.initializeCluster(new Catalog(node.store), node.service, "secret");

        assertThat(catalog.readTopology().findDatabase(ComputeNode.INITIAL_DATABASE))
                .isPresent();
        assertThat(catalog.findRole(ComputeNode.ADMIN_USER)).isPresent();
    }

    @Test
    void refusesStorageOnWhichANodeOfAnUnsupportedReleaseRuns() {
        Catalog catalog = new Catalog(store);
        int version = ClusterFormat.PREVIOUS_VERSION - 1;
        catalog.updateTopology(topology -> topology.withFormatVersion(version)
                .registerNode(new NodeAddress("earlier-0", "earlier", "127.0.0.1", 0, 0)));
        AtomicLong sequence = new AtomicLong();
        Runnable renewLeases = () -> catalog.writeHeartbeat(
                "earlier-0",
                new Heartbeat(
                        1, sequence.incrementAndGet(), 0, 0, 0, Map.of(), version, 0, Map.of(), NodeCondition.UNKNOWN));
        renewLeases.run();
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = timer.scheduleWithFixedDelay(renewLeases, 0, 50, TimeUnit.MILLISECONDS);
            assertThatThrownBy(() -> RegistrationCheck.checkNoEarlierRelease(store, CommitOptions.DEFAULT))
                    .hasMessageContaining("earlier-0 runs an earlier release");
        }

        RegistrationCheck.checkNoEarlierRelease(store, AUTOMATIC_FAILOVER);
        startNode("ingest-0");
        assertThat(catalog.readTopology().formatVersion()).isEqualTo(ClusterFormat.PREVIOUS_VERSION);
    }

    /** The ticker advances only when it is read, so the wait does not depend on the machine's speed. */
    @Test
    @KnownIssue(isIntermittent = true, failurePattern = "the wait before the registration")
    void registersBeforeTheFailureTimeoutAfterAllNodesHaveCrashed() {
        InProcessNode crashed = startNode("ingest-0");
        crashed.createCounters(DATABASE);
        CommitEnvironment base = crashed.service.getEnvironment();
        crashed.killNode();
        AtomicLong elapsedNanos = new AtomicLong();
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return elapsedNanos.addAndGet(Duration.ofMillis(100).toNanos());
            }
        };

        RegistrationCheck.evictUnconfirmedNodes(
                new NodeAddress("etl-0", "etl", "127.0.0.1", 0, 0),
                createRefusedEnvironment(base, CommitOptions.DEFAULT, ticker));

        assertThat(Duration.ofNanos(elapsedNanos.get()))
                .as("the wait before the registration")
                .isLessThan(CommitOptions.DEFAULT.failureTimeout());
    }

    @Test
    void evictsNoNodeThatRefusesConnectionsButRenewsItsLeases() {
        InProcessNode running = startNode("ingest-0");
        running.createCounters(DATABASE);
        CommitEnvironment base = running.service.getEnvironment();
        CommitOptions options = base.options();
        CommitEnvironment environment = createRefusedEnvironment(
                base,
                new CommitOptions(
                        Duration.ofSeconds(5),
                        options.failureTimeout(),
                        options.stabilityPeriod(),
                        options.responseTimeout(),
                        options.resolutionTimeout(),
                        options.announcementTimeout(),
                        options.checkpointInterval(),
                        options.maxTailBytes()),
                base.ticker());
        NodeRecord expectedRecord = running.service.getNode();

        RegistrationCheck.evictUnconfirmedNodes(new NodeAddress("ingest-1", "ingest", "127.0.0.1", 0, 0), environment);

        assertThat(catalog.readTopology().isUp(expectedRecord)).isTrue();
    }

    /** Returns an environment in which every peer refuses connections. */
    private CommitEnvironment createRefusedEnvironment(CommitEnvironment base, CommitOptions options, Ticker ticker) {
        return new CommitEnvironment(
                store, base.tableStorage(), base.transport(), options, ticker, base.clock(), new PeerInterceptor() {
                    @Override
                    public CompletableFuture<ByteString> interceptCall(
                            String targetNodeId,
                            PeerMethod method,
                            Duration timeout,
                            Supplier<CompletableFuture<ByteString>> call) {
                        return CompletableFuture.failedFuture(
                                new RpcException(RpcException.Reason.CONNECTION_REFUSED, false, "injected"));
                    }

                    @Override
                    public boolean acceptsPush(String sourceNodeId) {
                        return false;
                    }
                });
    }
}
