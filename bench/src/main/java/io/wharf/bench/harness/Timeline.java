package io.wharf.bench.harness;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;

/** The named phases of a run. A request belongs to the phase in which it was scheduled. Thread-safe. */
public final class Timeline {
    /** The phase of times that are not reported, such as the warm-up. */
    public static final String UNMEASURED = "";

    private record PhaseFigures(double cores, String startUnixSeconds, String endUnixSeconds) {}

    private final ConcurrentSkipListMap<Long, String> phases =
            new ConcurrentSkipListMap<>(Map.of(Long.MIN_VALUE, UNMEASURED));

    private final Map<String, PhaseFigures> figuresByPhase = new LinkedHashMap<>();
    private long phaseStartCpuNanos;

    public synchronized void startPhase(String phase) {
        Map.Entry<Long, String> previous = phases.lastEntry();
        long now = Clock.getNanos();
        phases.put(now, phase);
        long cpuNanos =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
        if (!previous.getValue().equals(UNMEASURED)) {
            figuresByPhase.put(
                    previous.getValue(),
                    new PhaseFigures(
                            (double) (cpuNanos - phaseStartCpuNanos) / (now - previous.getKey()),
                            formatUnixSeconds(previous.getKey()),
                            formatUnixSeconds(now)));
        }
        phaseStartCpuNanos = cpuNanos;
    }

    /** Starts {@code phase}, and returns after {@code duration}. */
    public void runPhase(String phase, Duration duration) {
        startPhase(phase);
        Clock.sleep(duration);
    }

    /** Reports when each phase ran, and how many cores this process used in it, which shows whether the client was the bottleneck. */
    synchronized void addToReport(Report report) {
        figuresByPhase.forEach((phase, figures) -> report.addRow("client", phase, figures));
    }

    /** Returns a text, which the report prints without separators. */
    private static String formatUnixSeconds(long time) {
        return Long.toString(Instant.now().minusNanos(Clock.getNanos() - time).getEpochSecond());
    }

    String getPhase(long time) {
        return Objects.requireNonNull(phases.floorEntry(time)).getValue();
    }

    /** Returns the duration of a phase that has ended. */
    double getSeconds(String phase) {
        return phases.entrySet().stream()
                .filter(entry -> entry.getValue().equals(phase))
                .mapToDouble(entry -> (Objects.requireNonNullElseGet(phases.higherKey(entry.getKey()), Clock::getNanos)
                                - entry.getKey())
                        / 1e9)
                .sum();
    }
}
