package io.wharf.bench.faults;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * A row of the report: the replies of one kind.
 *
 * @param slowCount the replies that took over 1.5 s, such as those of writes that waited for a takeover
 */
record Replies(long count, long slowCount, double maxMillis) {
    private static final long SLOW_REPLY_NANOS = Duration.ofMillis(1500).toNanos();

    static Replies summarizeLatencies(List<Long> latencyNanos) {
        return new Replies(
                latencyNanos.size(),
                latencyNanos.stream().filter(nanos -> nanos > SLOW_REPLY_NANOS).count(),
                Collections.max(latencyNanos) / 1e6);
    }
}
