package io.wharf.store.replica;

import io.wharf.store.StoreUnavailableException;
import io.wharf.store.protocol.Environment;
import io.wharf.store.protocol.Proposer;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.ShardLayout;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The background tasks of one replica. The host runs each on a thread of its own. */
public final class ReplicaTasks {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaTasks.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MONITOR_INTERVAL = Duration.ofMillis(500);
    private static final Duration RECOVERY_INTERVAL = Duration.ofMillis(100);

    /**
     * The timing of the tasks.
     *
     * @param exclusionTimeout how long a replica must be silent before the other two exclude it
     * @param repairInterval the pause between comparisons with the peers
     * @param purgeInterval the pause between purges; a tombstone lives for one to two of them
     * @param trustDisk whether to vote after this start although only one peer answers
     */
    public record Settings(
            Duration exclusionTimeout, Duration repairInterval, Duration purgeInterval, boolean trustDisk) {
        public static final Settings DEFAULT =
                new Settings(Duration.ofSeconds(3), Duration.ofSeconds(5), Duration.ofSeconds(30), false);
    }

    private final ShardClient shard;
    private final NodeReplicas replicas;
    private final BlobReconciler blobReconciler;
    private final Map<String, Runnable> tasks = new LinkedHashMap<>();

    public ReplicaTasks(
            Environment environment,
            ShardLayout layout,
            int shardIndex,
            int nodeIndex,
            NodeReplicas replicas,
            Settings settings) {
        this.shard = new ShardClient(environment, layout, shardIndex, REQUEST_TIMEOUT);
        this.replicas = replicas;
        Proposer proposer = new Proposer(shard);
        this.blobReconciler = new BlobReconciler(shard, proposer, replicas, nodeIndex);
        MembershipMonitor monitor = new MembershipMonitor(
                shard, proposer, replicas, nodeIndex, settings.exclusionTimeout(), settings.trustDisk());
        addTask("membership", monitor::checkMembership, this::getMonitorInterval);
        addTask("blobs", blobReconciler::reconcileBlobs, this::getMonitorInterval);
        addTask("repair", new RecordRepair(shard, proposer, nodeIndex)::repairRecords, settings::repairInterval);
        if (shard.getNodes().getFirst() == nodeIndex) {
            addTask("purge", () -> TombstonePurge.purgeTombstones(shard, nodeIndex), settings::purgeInterval);
        }
    }

    /** Returns the tasks by name. Each runs until its thread is interrupted. */
    public Map<String, Runnable> getTasks() {
        return tasks;
    }

    /** Returns whether the replica votes and has fetched the blobs that it lacked. */
    public boolean isUp() {
        return replicas.getStatus(shard.getShard()).getVoting() && blobReconciler.isRestored();
    }

    private Duration getMonitorInterval() {
        return isUp() ? MONITOR_INTERVAL : RECOVERY_INTERVAL;
    }

    private void addTask(String name, Runnable step, Supplier<Duration> interval) {
        tasks.put(name + "-" + shard.getShard(), () -> repeatStep(name, step, interval));
    }

    private void repeatStep(String name, Runnable step, Supplier<Duration> interval) {
        Environment environment = shard.getEnvironment();
        String lastFailure = null;
        while (!Thread.currentThread().isInterrupted()) {
            try {
                // The jitter ends conflicts between replicas that fence each other.
                environment.sleepNanos(interval.get()
                        .dividedBy(2)
                        .plus(environment.drawDuration(interval.get()))
                        .toNanos());
                step.run();
                lastFailure = null;
            } catch (StoreUnavailableException e) {
                if (!Objects.equals(e.getMessage(), lastFailure)
                        && !Thread.currentThread().isInterrupted()) {
                    LOG.info("{} task of shard {} will retry: {}", name, shard.getShard(), e.getMessage());
                }
                lastFailure = e.getMessage();
            }
        }
    }
}
