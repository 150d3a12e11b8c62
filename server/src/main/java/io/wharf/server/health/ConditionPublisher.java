package io.wharf.server.health;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.catalog.NodeCondition;
import io.wharf.commit.CommitService;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the node's CPU, and keeps the {@link NodeCondition} in its heartbeat current. */
public final class ConditionPublisher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ConditionPublisher.class);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(300);

    private final CommitService commits;
    private final Thread thread;
    private volatile boolean isRecovering;

    public ConditionPublisher(CommitService commits) {
        this.commits = commits;
        this.thread = Thread.ofPlatform().name("cpu-sampler").daemon().start(this::publishConditions);
    }

    /** Returns whether the node's condition is still {@link NodeCondition#SLOW}, although the cause has ended. */
    public boolean isRecovering() {
        return isRecovering;
    }

    private void publishConditions() {
        SlownessJudge judge = new SlownessJudge();
        try {
            CpuSampler sampler = new CpuSampler();
            while (true) {
                CpuSample sample = sampler.takeSample(SAMPLE_INTERVAL);
                NodeCondition condition = judge.judgeSample(sample, System.nanoTime());
                if ((condition == NodeCondition.SLOW) != (commits.getCondition() == NodeCondition.SLOW)) {
                    LOG.warn(
                            "this node is {} short of CPU: {}",
                            condition == NodeCondition.SLOW ? "now" : "no longer",
                            sample);
                }
                commits.setCondition(condition);
                isRecovering = judge.isRecovering(System.nanoTime());
            }
        } catch (IOException exception) {
            commits.setCondition(NodeCondition.BUSY);
            if (!Thread.currentThread().isInterrupted()) {
                LOG.warn(
                        "cannot measure this node's CPU, so it keeps its work when it is slow: {}",
                        exception.toString());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
        commits.setCondition(NodeCondition.UNKNOWN);
    }
}
