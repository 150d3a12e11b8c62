package io.wharf.bench.faults;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Finds the periods in which a database completed no write or no read, and checks them. */
final class AvailabilityChecker {
    private final History history;
    private final List<Interval> writeGaps;
    private final List<Interval> readGaps;

    /** {@code period} is when the load ran. */
    AvailabilityChecker(History history, Interval period) {
        this.history = history;
        writeGaps = period.splitAtTimes(history.writes.stream().mapToLong(Write::getAcknowledgementTime));
        readGaps = period.splitAtTimes(
                history.reads.stream().filter(read -> read.snapshot() != null).mapToLong(Read::replyTime));
    }

    History getHistory() {
        return history;
    }

    List<Interval> getWriteGaps() {
        return writeGaps;
    }

    List<Interval> getReadGaps() {
        return readGaps;
    }

    /** Checks that no gap exceeds {@code maxGap}, not counting the time without a storage majority. */
    void checkGaps(Duration maxGap, List<Fault> faults, Verdicts verdicts) {
        List<Interval> outages = faults.stream()
                .filter(Fault::losesStorageMajority)
                .map(Fault::interval)
                .toList();
        Map.of(Promise.WRITES_RESUME, writeGaps, Promise.READS_CONTINUE, readGaps)
                .forEach((promise, gaps) -> {
                    long longestNanos = gaps.stream()
                            .mapToLong(gap -> measureOutside(gap, outages))
                            .max()
                            .orElse(0);
                    verdicts.checkPromise(
                            promise,
                            longestNanos <= maxGap.toNanos(),
                            "%s had a gap of %.1f s",
                            history.database,
                            longestNanos / 1e9);
                });
    }

    /** Checks that reads failed only in groups that a fault hit. {@code faults} must be all the faults of the run. */
    void checkFailedReads(List<Fault> faults, Verdicts verdicts) {
        for (Read read : history.reads) {
            if (read.snapshot() == null) {
                Interval interval = new Interval(read.sendTime(), read.replyTime());
                verdicts.checkPromise(
                        Promise.READS_CONTINUE,
                        faults.stream()
                                .anyMatch(fault -> fault.hitsGroup(read.group())
                                        && fault.interval().overlapsInterval(interval)),
                        "in %s, %s failed although its node and a storage majority were up",
                        history.database,
                        read);
            }
        }
    }

    private static long measureOutside(Interval gap, List<Interval> outages) {
        long nanos = gap.getNanos();
        for (Interval outage : outages) {
            nanos -= Math.max(
                    0, Math.min(gap.endTime(), outage.endTime()) - Math.max(gap.startTime(), outage.startTime()));
        }
        return nanos;
    }
}
