package io.wharf.bench.faults;

/**
 * What one or more writes add to the tables.
 *
 * @param rowCount the rows of {@code entries} that carry the write's id; at least 1 for each write
 * @param rowAmount the sum of their amounts
 * @param counterAmount the sum added to the counters, which are the rows of {@code entries} that all writers share
 * @param transferAmount the sum moved from {@code checking} to {@code savings}
 */
record Effect(long rowCount, long rowAmount, long counterAmount, long transferAmount) {
    static final Effect NONE = new Effect(0, 0, 0, 0);

    Effect addEffect(Effect other) {
        return new Effect(
                rowCount + other.rowCount,
                rowAmount + other.rowAmount,
                counterAmount + other.counterAmount,
                transferAmount + other.transferAmount);
    }
}
