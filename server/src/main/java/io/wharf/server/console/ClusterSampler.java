package io.wharf.server.console;

import com.google.common.base.Suppliers;
import io.wharf.commit.CommitService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Collects the reports of all nodes on demand. All callers share a sample for a second, which bounds the requests. */
public final class ClusterSampler {
    private static final Duration SAMPLE_LIFETIME = Duration.ofSeconds(1);

    private final Supplier<ClusterSample> samples;

    public ClusterSampler(CommitService commits, int witnessCount) {
        samples = Suppliers.memoizeWithExpiration(
                () -> ClusterSample.collectSample(commits, witnessCount), SAMPLE_LIFETIME);
    }

    ClusterSample getSample() {
        return samples.get();
    }

    /** Returns the rows of {@code wharf_node_usage}, one for each node that answered. */
    public List<Map<String, Object>> listUsageRows() {
        return getSample().reports().entrySet().stream()
                .map(report -> describeUsage(report.getKey(), report.getValue()))
                .toList();
    }

    private static Map<String, Object> describeUsage(String nodeId, NodeReport report) {
        return Map.ofEntries(
                Map.entry("node_id", nodeId),
                Map.entry("session_count", report.sessionCount()),
                Map.entry("statement_count", report.totals().getStatementCount()),
                Map.entry("refusal_count", report.totals().refusalCount()),
                Map.entry("cpu_seconds", report.cpuMillis() / 1e3));
    }
}
