package io.wharf.bench.faults;

import java.util.Map;

/**
 * What a database holds after the run.
 *
 * @param rowsByWriteId the rows of each write that is present
 */
record FinalState(Map<Long, Rows> rowsByWriteId, long duplicateKeyCount) {
    record Rows(long rowCount, long rowAmount) {}

    boolean isApplied(Write write) {
        return rowsByWriteId.containsKey(write.id());
    }
}
