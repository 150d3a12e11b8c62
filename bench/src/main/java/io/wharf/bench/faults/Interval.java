package io.wharf.bench.faults;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A period in the times of {@link Clock}. */
record Interval(long startTime, long endTime) {
    long getNanos() {
        return endTime - startTime;
    }

    boolean overlapsInterval(Interval other) {
        return startTime < other.endTime && other.startTime < endTime;
    }

    /** Returns the pieces into which those of {@code times} that lie inside this interval cut it. */
    List<Interval> splitAtTimes(LongStream times) {
        long[] bounds = LongStream.concat(
                        LongStream.of(startTime, endTime), times.filter(time -> time > startTime && time < endTime))
                .sorted()
                .toArray();
        return IntStream.range(1, bounds.length)
                .mapToObj(index -> new Interval(bounds[index - 1], bounds[index]))
                .toList();
    }
}
