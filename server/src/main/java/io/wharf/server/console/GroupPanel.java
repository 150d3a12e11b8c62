package io.wharf.server.console;

import io.wharf.server.node.NodeState;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One compute group as the template shows it. The figures cover the last minute, and the paths are SVG path data for
 * plots of {@value #PLOT_WIDTH} by {@value #PLOT_HEIGHT} units, with the newest window on the right.
 */
record GroupPanel(
        String name,
        List<NodeRow> nodes,
        int sessionCount,
        String statementRate,
        String median,
        String p99,
        long errorCount,
        long refusalCount,
        String medianPath,
        String p99Path,
        String maxRate,
        String statementPath,
        String errorPath,
        String refusalPath) {
    static final int PLOT_WIDTH = 300;
    private static final int PLOT_HEIGHT = 100;
    /** The latency axis is logarithmic, from 0.1 ms to 10 s. */
    private static final double MIN_LATENCY_MILLIS = 0.1;

    private static final int LATENCY_DECADE_COUNT = 5;
    static final int WINDOWS_PER_MINUTE = (int) Duration.ofMinutes(1).dividedBy(ActivityRecorder.WINDOW);

    record NodeRow(String id, NodeState state) {}

    /** {@code windowCount} is the length of the time axis. */
    static GroupPanel createPanel(String groupName, List<String> nodeIds, ClusterSample sample, int windowCount) {
        List<NodeReport> reports = nodeIds.stream()
                .flatMap(nodeId -> Stream.ofNullable(sample.reports().get(nodeId)))
                .toList();
        List<StatementCounts> windows = IntStream.range(0, windowCount)
                .mapToObj(index -> reports.stream()
                        .flatMap(report -> report.windows().stream().skip(index).limit(1))
                        .reduce(StatementCounts::addCounts))
                .flatMap(Optional::stream)
                .toList();
        List<StatementCounts> lastWindows = windows.subList(0, Math.min(windows.size(), WINDOWS_PER_MINUTE));
        StatementCounts lastMinute = lastWindows.stream().reduce(StatementCounts.ZERO, StatementCounts::addCounts);
        double maxCount = windows.stream()
                .mapToLong(window -> Math.max(window.getStatementCount(), window.errorCount()))
                .reduce(ActivityRecorder.WINDOW.toSeconds(), Math::max);
        return new GroupPanel(
                groupName,
                nodeIds.stream()
                        .map(nodeId -> new NodeRow(nodeId, sample.getNodeState(nodeId)))
                        .toList(),
                reports.stream().mapToInt(NodeReport::sessionCount).sum(),
                formatRate((double) lastMinute.getStatementCount() / Math.max(1, lastWindows.size())),
                formatLatency(lastMinute.estimateLatencyMillis(0.5)),
                formatLatency(lastMinute.estimateLatencyMillis(0.99)),
                lastMinute.errorCount(),
                lastMinute.refusalCount(),
                formatPath(windows, windowCount, window -> scaleLatency(window.estimateLatencyMillis(0.5))),
                formatPath(windows, windowCount, window -> scaleLatency(window.estimateLatencyMillis(0.99))),
                formatRate(maxCount),
                formatPath(windows, windowCount, window -> window.getStatementCount() / maxCount),
                formatPath(
                        windows,
                        windowCount,
                        window -> window.errorCount() == 0 ? Double.NaN : window.errorCount() / maxCount),
                formatPath(
                        windows,
                        windowCount,
                        window -> window.refusalCount() == 0 ? Double.NaN : window.refusalCount() / maxCount));
    }

    static String formatLatency(double millis) {
        if (Double.isNaN(millis)) {
            return "–";
        }
        return millis < 1000 ? formatNumber(millis) + " ms" : formatNumber(millis / 1000) + " s";
    }

    static String formatNumber(double value) {
        return String.format(Locale.ROOT, value < 10 ? "%.1f" : "%,.0f", value);
    }

    private static String formatRate(double countPerWindow) {
        return formatNumber(countPerWindow / ActivityRecorder.WINDOW.toSeconds());
    }

    private static double scaleLatency(double millis) {
        return Math.clamp(Math.log10(millis / MIN_LATENCY_MILLIS) / LATENCY_DECADE_COUNT, 0, 1);
    }

    /** {@code height} yields 0 to 1, or NaN for a gap. A point between two gaps is a segment of length 0. */
    private static String formatPath(
            List<StatementCounts> windows, int windowCount, ToDoubleFunction<StatementCounts> height) {
        StringBuilder path = new StringBuilder();
        boolean followsGap = true;
        for (int index = 0; index < windows.size(); index++) {
            double y = PLOT_HEIGHT * (1 - height.applyAsDouble(windows.get(index)));
            if (!Double.isNaN(y)) {
                double x = PLOT_WIDTH * (1 - index / (windowCount - 1.0));
                path.append(String.format(Locale.ROOT, followsGap ? "M%.1f %.1fh0" : "L%.1f %.1f", x, y));
            }
            followsGap = Double.isNaN(y);
        }
        return path.toString();
    }
}
