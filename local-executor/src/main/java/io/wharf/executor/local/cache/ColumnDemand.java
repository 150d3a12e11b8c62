package io.wharf.executor.local.cache;

import java.util.List;

/**
 * The structures that one scan, or one lookup of single rows, needs of each file.
 *
 * @param mask a bit for each of {@code uses}, or 0 if the table has run out of bits
 */
record ColumnDemand(List<ColumnUse> uses, boolean isScan, long mask, long clockSeconds) {}
