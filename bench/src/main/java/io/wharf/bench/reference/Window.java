package io.wharf.bench.reference;

/**
 * The rows that a query aggregates, and their division into cells: one for each calendar bucket and group.
 *
 * @param filter with {@code filterGroup}, selects the rows of one customer or carrier, or all
 * @param bucketMicros the length of a calendar bucket, or 0 for a single bucket
 */
record Window(
        Attribute filter,
        int filterGroup,
        long startMicros,
        long endMicros,
        Attribute grouping,
        long bucketMicros,
        boolean needsMaxWeight) {
    int getCellCount() {
        return (endMicros > startMicros ? getBucket(endMicros - 1) + 1 : 1) * grouping.getGroupCount();
    }

    int getBucket(long micros) {
        return bucketMicros == 0
                ? 0
                : (int) (Math.floorDiv(micros, bucketMicros) - Math.floorDiv(startMicros, bucketMicros));
    }

    /** Returns the start of a calendar bucket, which precedes the window for the first. */
    long getBucketStartMicros(int bucket) {
        return (Math.floorDiv(startMicros, bucketMicros) + bucket) * bucketMicros;
    }

    long getBucketEndMicros(int bucket) {
        return bucketMicros == 0 ? endMicros : Math.min(endMicros, getBucketStartMicros(bucket + 1));
    }

    boolean containsRow(ShipmentRow row) {
        return row.getGroup(filter) == filterGroup
                && row.getCreatedMicros() >= startMicros
                && row.getCreatedMicros() < endMicros;
    }

    /** Sends the changes of {@code batch} that are in the window, with {@code cursor} as the row. */
    void visitChanges(WriteBatch batch, ShipmentRow cursor, ChangeSink sink) {
        ChangeSink filteredSink = (row, sign) -> {
            if (containsRow(row)) {
                sink.addRow(row, sign);
            }
        };
        if (filter == Attribute.CUSTOMER) {
            batch.visitCustomerChanges(filterGroup, cursor, filteredSink);
        } else {
            batch.visitChanges(startMicros, endMicros, cursor, filteredSink);
        }
    }
}
