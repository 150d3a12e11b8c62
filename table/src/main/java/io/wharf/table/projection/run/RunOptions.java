package io.wharf.table.projection.run;

/**
 * The sizes that a writer chooses. Readers do not depend on them. See journal/projection-runs.md for the measurements.
 *
 * @param leafBytes the typical size of a leaf
 * @param leafFanout the leaves of a node of height 1
 * @param nodeFanout the children of a higher node
 * @param minCellEntryCount a bucket with no more entries has no totals. If it is 0, no bucket has any
 * @param minChartCellEntryCount the same for the buckets of charts
 * @param entriesPerTotal a bucket has totals of a grouping if it has this many entries for each group
 * @param totalsPageRowCount the least rows of a page of totals
 */
record RunOptions(
        int leafBytes,
        int leafFanout,
        int nodeFanout,
        int minCellEntryCount,
        int minChartCellEntryCount,
        int entriesPerTotal,
        int totalsPageRowCount) {
    static final RunOptions DEFAULT = new RunOptions(3072, 96, 24, 256, 48, 8, 96);

    /** For a run that few queries will read. */
    static final RunOptions WITHOUT_TOTALS = new RunOptions(3072, 96, 24, 0, 0, 8, 96);
}
