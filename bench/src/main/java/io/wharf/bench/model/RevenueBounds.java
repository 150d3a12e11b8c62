package io.wharf.bench.model;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.Shipment;
import java.util.stream.IntStream;

/** Upper bounds of each customer's {@code sum(charge)}, which exclude most customers from a top-N check. Thread-safe. */
final class RevenueBounds {
    private static final int CHUNK_ROW_COUNT = 1 << 19;

    private record ChunkRange(int start, int end) {}

    /** @param suffixMaxima for each customer id, the highest of {@code totals} from that id on */
    @SuppressWarnings("ArrayRecordComponent")
    private record Bounds(long[] totals, long[] suffixMaxima) {}

    private final Dataset dataset;
    private final LoadingCache<Integer, long[]> chunkTotals =
            CacheBuilder.newBuilder().maximumSize(256).build(CacheLoader.from(this::computeTotals));
    private final LoadingCache<ChunkRange, Bounds> rangeBounds =
            CacheBuilder.newBuilder().maximumSize(16).build(CacheLoader.from(this::computeBounds));

    RevenueBounds(Dataset dataset) {
        this.dataset = dataset;
    }

    /** Returns the customers whose rows at positions {@code start} to {@code end - 1} may add up to {@code minCents}. */
    IntStream listCustomers(int start, int end, long minCents) {
        Bounds bounds =
                rangeBounds.getUnchecked(new ChunkRange(start / CHUNK_ROW_COUNT, Math.ceilDiv(end, CHUNK_ROW_COUNT)));
        return IntStream.rangeClosed(1, Dimensions.CUSTOMER_COUNT)
                .takeWhile(customerId -> bounds.suffixMaxima()[customerId] >= minCents)
                .filter(customerId -> bounds.totals()[customerId] >= minCents);
    }

    private long[] computeTotals(int chunk) {
        long[] totals = new long[Dimensions.CUSTOMER_COUNT + 1];
        Shipment row = new Shipment(dataset);
        for (int offset = 0; offset < CHUNK_ROW_COUNT; offset++) {
            row.moveToRow(chunk * CHUNK_ROW_COUNT + offset, Dataset.Stage.AFTER_MERGE);
            totals[row.getCustomerId()] += row.getChargeCents();
        }
        return totals;
    }

    private Bounds computeBounds(ChunkRange range) {
        long[] totals = new long[Dimensions.CUSTOMER_COUNT + 1];
        for (int chunk = range.start(); chunk < range.end(); chunk++) {
            long[] part = chunkTotals.getUnchecked(chunk);
            for (int customerId = 0; customerId < totals.length; customerId++) {
                totals[customerId] += part[customerId];
            }
        }
        long[] suffixMaxima = totals.clone();
        for (int customerId = totals.length - 2; customerId >= 0; customerId--) {
            suffixMaxima[customerId] = Math.max(totals[customerId], suffixMaxima[customerId + 1]);
        }
        return new Bounds(totals, suffixMaxima);
    }
}
