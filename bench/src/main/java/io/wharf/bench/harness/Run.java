package io.wharf.bench.harness;

import java.util.function.Consumer;

/** What a workload receives from the harness. */
public record Run(
        Target target, long seed, Report report, Findings findings, Timeline timeline, Consumer<String> progress) {
    public void printProgress(String message) {
        progress.accept(message);
    }

    public LatencyRecorder createRecorder(String groupName) {
        return new LatencyRecorder(groupName, timeline, findings);
    }
}
