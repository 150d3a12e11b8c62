package io.wharf.bench.harness;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The CPU time that the nodes on this machine, with their query workers, have used since this object was created. */
public final class ServerCpu {
    private final Map<String, ProcessHandle> processes;
    private final Map<String, Long> startCpuNanos = new LinkedHashMap<>();
    private final long startTime = Clock.getNanos();

    public ServerCpu(Target target) {
        this.processes = target.getLocalProcesses();
        processes.forEach((nodeId, process) -> startCpuNanos.put(nodeId, getCpuNanos(process)));
    }

    /** Returns the mean number of busy cores by node id. */
    public Map<String, Double> getCoreCounts() {
        long elapsedNanos = Clock.getNanos() - startTime;
        Map<String, Double> coreCounts = new LinkedHashMap<>();
        processes.forEach((nodeId, process) -> coreCounts.put(
                nodeId, (double) (getCpuNanos(process) - startCpuNanos.getOrDefault(nodeId, 0L)) / elapsedNanos));
        return coreCounts;
    }

    private static long getCpuNanos(ProcessHandle node) {
        return Stream.concat(Stream.of(node), node.descendants())
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .mapToLong(Duration::toNanos)
                .sum();
    }
}
