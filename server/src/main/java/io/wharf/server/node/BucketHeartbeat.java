package io.wharf.server.node;

import io.wharf.catalog.DataBucket;
import io.wharf.common.FatalErrors;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Periodically checks the data bucket and advances its generation, so that every copy of the storage disks falls behind it. It also stops a node that lacks a bucket which was attached while it started or was paused. */
final class BucketHeartbeat implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BucketHeartbeat.class);
    private static final Duration INTERVAL = Duration.ofSeconds(10);

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("bucket-heartbeat").daemon().factory());

    BucketHeartbeat(DataBucket bucket) {
        Runnable task = () -> {
            try {
                bucket.maintainGeneration();
            } catch (RuntimeException e) {
                if (e instanceof WharfException && bucket.isMisconfigured()) {
                    LOG.error("stopping, because this node cannot read the cluster's data: {}", e.getMessage());
                    System.exit(1);
                }
                LOG.warn("cannot advance the generation of the data bucket: {}", e.getMessage());
            }
        };
        var _ = timer.scheduleWithFixedDelay(FatalErrors.guardTask(task), 0, INTERVAL.toSeconds(), TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
