package io.wharf.executor.local.summary;

/** The slot values of a window column from {@code start} up to {@code end}. The end {@link Long#MAX_VALUE} is inclusive. */
record ValueRange(long start, long end) {
    static final ValueRange ALL = new ValueRange(Long.MIN_VALUE, Long.MAX_VALUE);
}
