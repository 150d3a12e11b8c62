package io.wharf.server.console;

import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import io.wharf.commit.CommitService;
import io.wharf.common.FatalErrors;
import io.wharf.common.FormatFeature;
import io.wharf.common.cpu.ProcessCpu;
import io.wharf.connectors.subscription.SubscriptionService;
import io.wharf.engine.Engine;
import io.wharf.engine.api.RunningStatement;
import io.wharf.engine.refresh.RefreshService;
import io.wharf.pgwire.ProtocolServer;
import io.wharf.server.node.NodeRuntime;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Samples this node's {@link StatementMetrics} once a window, and reports its recent activity to any node that asks.
 * Statements themselves do no work for it.
 */
public final class ActivityRecorder implements AutoCloseable {
    static final Duration WINDOW = Duration.ofSeconds(5);
    static final int MAX_WINDOW_COUNT = 120;
    static final int MAX_STATEMENT_COUNT = 50;

    private final Engine engine;
    private final ProtocolServer server;
    private final Queue<StatementCounts> windows = EvictingQueue.create(MAX_WINDOW_COUNT);
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("activity-recorder").daemon().factory());
    private StatementCounts previousTotals = StatementCounts.ZERO;

    public ActivityRecorder(
            Engine engine,
            ProtocolServer server,
            CommitService commits,
            SubscriptionService subscriptions,
            RefreshService refreshes,
            NodeRuntime runtime) {
        this.engine = engine;
        this.server = server;
        // Windows end at multiples of their length on the wall clock, so that those of a group's nodes can be added.
        long windowMillis = WINDOW.toMillis();
        var _ = timer.scheduleAtFixedRate(
                FatalErrors.guardTask(this::finishWindow),
                windowMillis - System.currentTimeMillis() % windowMillis,
                windowMillis,
                TimeUnit.MILLISECONDS);
        commits.serveActivityReport(request -> createReport(
                        runtime.getHttpPort(),
                        request.equals(NodeReport.HEALTH_REQUEST)
                                ? new NodeReport.Health(runtime.getState(), runtime.getCause())
                                : null,
                        commits.getEnvironment().getClusterFormat().allowsFeature(FormatFeature.SUBSCRIPTION_REPORTS)
                                ? subscriptions.getStoppedSubscriptions()
                                : List.of(),
                        refreshes.getFailingViews())
                .encodeReport());
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private synchronized void finishWindow() {
        StatementCounts totals = StatementCounts.readProcessTotals();
        windows.add(totals.subtractCounts(previousTotals));
        previousTotals = totals;
    }

    private synchronized NodeReport createReport(
            int httpPort,
            NodeReport.@Nullable Health health,
            List<SubscriptionService.StoppedSubscription> stoppedSubscriptions,
            List<RefreshService.FailingView> failingViews) {
        return new NodeReport(
                server.getSessionCount(),
                TimeUnit.NANOSECONDS.toMillis(ProcessCpu.readNodeNanos()),
                StatementCounts.readProcessTotals(),
                List.copyOf(windows).reversed(),
                selectLongestStatements(engine.listRunningStatements()),
                httpPort,
                health,
                stoppedSubscriptions,
                failingViews);
    }

    /** The limit applies to each user, because the rendering node filters by user. */
    static List<RunningStatement> selectLongestStatements(List<RunningStatement> statements) {
        return statements.stream()
                .collect(Collectors.groupingBy(
                        RunningStatement::userName,
                        Comparators.greatest(
                                MAX_STATEMENT_COUNT, Comparator.comparingLong(RunningStatement::elapsedMicros))))
                .values()
                .stream()
                .flatMap(List::stream)
                .toList();
    }
}
