package io.wharf.bench.faults;

import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Report;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Adds the gaps in service to a report. A write gap is that of the worst database. A read gap is that of the first,
 * which always has clients that only read. */
record GapReport(List<AvailabilityChecker> databases, Report report) {
    private static final Duration MIN_REPORTED_GAP = Duration.ofMillis(500);

    private static final Duration SLOW_REQUEST_DURATION = Duration.ofMillis(200);

    private static final double MAX_MISS_RATE = 0.01;

    private record Gaps(double writeGapMillis, double readGapMillis) {}

    /**
     * One fault's row. It leaves out the requests to a group whose node has failed.
     *
     * @param mainWriteGapMillis that of the first database, whose frequent writes measure it more exactly
     * @param gapAfterRepairMillis how long after the repair every database had acknowledged a write
     * @param recoveryMillis the end of the last second before the repair in which over 1% of the requests failed or took over 200 ms
     * @param slowRequests the {@link Call}s that took over 200 ms
     */
    private record FaultRow(
            double writeGapMillis,
            double mainWriteGapMillis,
            double readGapMillis,
            double gapAfterRepairMillis,
            long recoveryMillis,
            double maxWriteMillis,
            double maxReadMillis,
            long slowRequests,
            long failedRequests,
            long takeovers) {}

    /** Adds one row for each fault. */
    void reportFaults(List<Fault> faults) {
        for (int index = 0; index < faults.size(); index++) {
            Fault fault = faults.get(index);
            report.addRow("faults", (index + 1) + " " + fault.kind(), describeFault(fault));
        }
    }

    /** Adds one row, named by its time in UTC, for each period in which some database accepted no write. */
    void reportStalls() {
        Instant origin = Instant.now().minusNanos(Clock.getNanos());
        List<Interval> stalls = new ArrayList<>();
        databases.stream()
                .flatMap(database -> database.getWriteGaps().stream())
                .filter(gap -> gap.getNanos() >= MIN_REPORTED_GAP.toNanos())
                .sorted(Comparator.comparingLong(Interval::startTime))
                .forEach(gap -> {
                    Interval first =
                            !stalls.isEmpty() && stalls.getLast().overlapsInterval(gap) ? stalls.removeLast() : gap;
                    stalls.add(new Interval(first.startTime(), Math.max(first.endTime(), gap.endTime())));
                });
        for (Interval stall : stalls) {
            report.addRow(
                    "stalls",
                    origin.plusNanos(stall.startTime())
                            .truncatedTo(ChronoUnit.MILLIS)
                            .toString(),
                    measureGaps(stall));
        }
    }

    private FaultRow describeFault(Fault fault) {
        Gaps gaps = measureGaps(fault.interval());
        List<Call> calls = databases.stream()
                .flatMap(database -> database.getHistory().calls.stream())
                .filter(call -> call.interval().overlapsInterval(fault.interval()))
                .filter(call -> fault.kind() == FaultKind.ROLLING_RESTART
                        || fault.kind() == FaultKind.ROLLING_UPGRADE
                        || !fault.hitsGroup(call.group()))
                .toList();
        Stream<Interval> gapsAfterRepair = databases.stream()
                .flatMap(database -> database.getWriteGaps().stream())
                .filter(gap -> gap.startTime() <= fault.repairTime() && fault.repairTime() < gap.endTime())
                .map(gap -> new Interval(fault.repairTime(), gap.endTime()));
        return new FaultRow(
                gaps.writeGapMillis,
                findLongestMillis(databases.getFirst().getWriteGaps().stream(), fault.interval()),
                gaps.readGapMillis,
                findLongestMillis(gapsAfterRepair, fault.interval()),
                measureRecovery(calls, fault.interval().startTime(), fault.repairTime())
                        .toMillis(),
                findLongestMillis(calls.stream().filter(Call::isWrite).map(Call::interval), fault.interval()),
                findLongestMillis(calls.stream().filter(call -> !call.isWrite()).map(Call::interval), fault.interval()),
                calls.stream()
                        .filter(call -> call.interval().getNanos() > SLOW_REQUEST_DURATION.toNanos())
                        .count(),
                calls.stream().filter(Call::failed).count(),
                fault.takeoverCount());
    }

    /** Each of {@code calls} that began before {@code endTime} counts for the second after {@code startTime} in which it began. */
    static Duration measureRecovery(List<Call> calls, long startTime, long endTime) {
        Map<Long, Double> missRatesBySecond = calls.stream()
                .filter(call -> call.interval().startTime() < endTime)
                .collect(Collectors.groupingBy(
                        call -> TimeUnit.NANOSECONDS.toSeconds(
                                Math.max(0, call.interval().startTime() - startTime)),
                        Collectors.averagingInt(
                                call -> call.failed() || call.interval().getNanos() > SLOW_REQUEST_DURATION.toNanos()
                                        ? 1
                                        : 0)));
        return Duration.ofSeconds(missRatesBySecond.entrySet().stream()
                .filter(entry -> entry.getValue() > MAX_MISS_RATE)
                .mapToLong(entry -> entry.getKey() + 1)
                .max()
                .orElse(0));
    }

    private Gaps measureGaps(Interval interval) {
        return new Gaps(
                findLongestMillis(databases.stream().flatMap(database -> database.getWriteGaps().stream()), interval),
                findLongestMillis(databases.getFirst().getReadGaps().stream(), interval));
    }

    private static double findLongestMillis(Stream<Interval> gaps, Interval interval) {
        return gaps.filter(interval::overlapsInterval)
                        .mapToLong(Interval::getNanos)
                        .max()
                        .orElse(0)
                / 1e6;
    }
}
