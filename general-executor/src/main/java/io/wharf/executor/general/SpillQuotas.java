package io.wharf.executor.general;

import io.wharf.common.Cancellation;
import io.wharf.common.RoleQuota;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Enforces {@link RoleQuota#maxSpillBytes} in one worker. Its queries share DuckDB's spill files, so the limit of those files is the sum
 * of the limits of the running roles.
 */
final class SpillQuotas {
    private static final long NOT_MEASURED = Long.MAX_VALUE;

    private final LongSupplier measureSpillBytes;
    private long previousBytes = NOT_MEASURED;

    SpillQuotas(LongSupplier measureSpillBytes) {
        this.measureSpillBytes = measureSpillBytes;
    }

    /**
     * Cancels the first of the running {@code queries} if the files exceed their limit. The files must also have grown since the last
     * call, because those of an ended query remain for a moment.
     */
    void enforceLimits(List<Cancellation> queries) {
        if (queries.isEmpty()
                || queries.stream()
                        .anyMatch(
                                query -> query.isCancelled() || query.getQuota().maxSpillBytes() < 0)) {
            previousBytes = NOT_MEASURED;
            return;
        }
        double limitBytes = queries.stream()
                .map(Cancellation::getQuota)
                .distinct()
                .mapToDouble(RoleQuota::maxSpillBytes)
                .sum();
        long spillBytes = measureSpillBytes.getAsLong();
        if ((double) spillBytes > limitBytes && spillBytes > previousBytes) {
            Cancellation oldest = queries.getFirst();
            oldest.cancel(new WharfException(
                    SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                    "temporary file size exceeds \"temp_file_limit\" (%dkB)"
                            .formatted(oldest.getQuota().maxSpillBytes() >> 10)));
            // The files grow until the query stops, and the next query may start before the next call.
            previousBytes = NOT_MEASURED;
            return;
        }
        previousBytes = spillBytes;
    }
}
