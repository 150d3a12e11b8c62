package io.wharf.bench.model;

import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Report;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** The staleness of the dashboards' answers to the queries that were sent during the measured open loop. Thread-safe. */
public final class StalenessRecorder {
    private record Staleness(double p50Millis, double p99Millis, double maxMillis) {}

    private final Histogram micros = new ConcurrentHistogram(2);
    private volatile long startTime = Clock.NEVER;
    private volatile long endTime = Clock.NEVER;

    public void startRecording() {
        startTime = Clock.getNanos();
    }

    public void stopRecording() {
        endTime = Clock.getNanos();
    }

    public void recordAnswer(Observation observation, Verdict verdict) {
        if (observation.sendTime() >= startTime && observation.sendTime() < endTime) {
            micros.recordValue(verdict.stalenessNanos() / 1000);
        }
    }

    public void addToReport(Report report) {
        report.addRow(
                "staleness",
                "dashboards, open loop",
                new Staleness(
                        micros.getValueAtPercentile(50) / 1e3,
                        micros.getValueAtPercentile(99) / 1e3,
                        micros.getMaxValue() / 1e3));
    }
}
