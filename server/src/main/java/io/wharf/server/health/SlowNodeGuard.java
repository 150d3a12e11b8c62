package io.wharf.server.health;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.Heartbeat;
import io.wharf.catalog.NodeCondition;
import io.wharf.catalog.NodeRecord;
import io.wharf.commit.CommitService;
import io.wharf.common.FatalErrors;
import io.wharf.common.FormatFeature;
import io.wharf.common.WharfException;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While the node is slow and a peer of its group is not, it leaves its leases and clients to its peers. Each node
 * needs such a peer itself, so a group keeps its last useful node.
 */
public final class SlowNodeGuard implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SlowNodeGuard.class);
    private static final Duration DECISION_INTERVAL = Duration.ofMillis(200);

    private final CommitService commits;
    private final BooleanSupplier recoveryTest;
    private final Consumer<Boolean> withdrawalListener;
    private final Catalog catalog;
    private final ScheduledExecutorService threads = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("slow-node-guard").daemon().factory());
    private volatile boolean isWithdrawn;

    /**
     * @param recoveryTest see {@link ConditionPublisher#isRecovering}. A recovering node stays withdrawn, but does not withdraw
     * @param withdrawalListener gets each change of {@link #isWithdrawn}
     */
    public SlowNodeGuard(CommitService commits, BooleanSupplier recoveryTest, Consumer<Boolean> withdrawalListener) {
        this.commits = commits;
        this.recoveryTest = recoveryTest;
        this.withdrawalListener = withdrawalListener;
        this.catalog = new Catalog(commits.getEnvironment().store());
        var _ = threads.scheduleWithFixedDelay(
                FatalErrors.guardTask(this::updateWithdrawal), 0, DECISION_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Returns whether the node refuses clients and leases. */
    public boolean isWithdrawn() {
        return isWithdrawn;
    }

    private void updateWithdrawal() {
        try {
            // The work that has moved may use up the peer's spare capacity.
            boolean withdraws = (isWithdrawn || !recoveryTest.getAsBoolean())
                    && commits.getCondition() == NodeCondition.SLOW
                    && commits.getEnvironment().getClusterFormat().allowsFeature(FormatFeature.SLOW_STATE)
                    && hasPeer(
                            isWithdrawn
                                    ? Set.of(NodeCondition.SPARE, NodeCondition.BUSY)
                                    : Set.of(NodeCondition.SPARE));
            if (withdraws != isWithdrawn) {
                LOG.warn(
                        withdraws
                                ? "leaving leases and clients to the group's other nodes"
                                : "accepting leases and clients again");
                isWithdrawn = withdraws;
                withdrawalListener.accept(withdraws);
                if (!withdraws) {
                    commits.resumeTakingDatabases();
                }
            }
            if (withdraws) {
                commits.handOverDatabases();
            }
        } catch (StoreUnavailableException | WharfException exception) {
            LOG.debug("cannot compare this node with its peers: {}", exception.getMessage());
        }
    }

    private boolean hasPeer(Set<NodeCondition> conditions) {
        NodeRecord self = commits.getNode();
        return commits.getTopology().getWatchers(self).stream()
                .filter(node -> node.getGroupName().equals(self.getGroupName()))
                .flatMap(node -> catalog.findCurrentHeartbeat(node).stream())
                .map(Heartbeat::condition)
                .anyMatch(conditions::contains);
    }

    /** A shutdown that follows is not undone by this guard. */
    @Override
    public void close() {
        threads.shutdownNow();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(threads, Duration.ofSeconds(1));
    }
}
