package io.wharf.bench.model;

import com.google.common.collect.Iterables;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Zipf;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shipments whose {@code scan_count} the upserts increment: recent ones with Zipf-distributed frequencies and, in the
 * realistic profile, cold ones from the whole history with equal frequencies. Thread-safe.
 */
public final class HotKeys {
    public record HotKey(int position, long shipmentId, Counter scanCount) {}

    private static final int MAX_KEY_COUNT = 100_000;
    private static final int ROWS_PER_KEY = 10;
    private static final int MAX_COLD_KEY_COUNT = 1_000_000;
    private static final int UPSERTED_ROWS_PER_COLD_KEY = 10;

    private final List<HotKey> keys;
    private final List<HotKey> coldKeys;
    private final Zipf distribution;

    /** @param mergedKeyCount how many of the hottest keys the MERGE updates too; at most half of its rows */
    public HotKeys(Dataset dataset, int mergedKeyCount) {
        int keyCount = Math.min(MAX_KEY_COUNT, dataset.getHistoryEnd() / ROWS_PER_KEY);
        List<Integer> merged = listRecentPositions(dataset, true)
                .limit(Math.min(keyCount, mergedKeyCount))
                .boxed()
                .toList();
        List<Integer> others = new ArrayList<>(listRecentPositions(dataset, false)
                .limit((long) keyCount * ROWS_PER_KEY)
                .boxed()
                .toList());
        Collections.shuffle(others, new Random(dataset.getSeed()));
        this.keys = Stream.concat(merged.stream(), others.stream())
                .limit(keyCount)
                .map(position -> new HotKey(position, dataset.getShipmentId(position), new Counter()))
                .toList();
        this.distribution = new Zipf(keys.size());
        Set<Integer> hotPositions = keys.stream().map(HotKey::position).collect(Collectors.toSet());
        int coldKeyCount = dataset.isRealistic() ? Math.min(MAX_COLD_KEY_COUNT, dataset.getHistoryEnd()) : 0;
        this.coldKeys = new SplittableRandom(dataset.getSeed())
                .ints(coldKeyCount, 0, dataset.getHistoryEnd())
                .distinct()
                .filter(position -> !dataset.isLate(position) && !hotPositions.contains(position))
                .mapToObj(position -> new HotKey(position, dataset.getShipmentId(position), new Counter()))
                .toList();
    }

    public HotKey drawKey(SplittableRandom random) {
        return keys.get(distribution.getRank(random.nextLong()));
    }

    /** Returns distinct keys in key order, in which concurrent upserts cannot deadlock. */
    public List<HotKey> drawKeys(SplittableRandom random, int count) {
        List<HotKey> drawn = new ArrayList<>(count);
        if (!coldKeys.isEmpty()) {
            random.ints(0, coldKeys.size())
                    .distinct()
                    .limit(count / UPSERTED_ROWS_PER_COLD_KEY)
                    .forEach(index -> drawn.add(coldKeys.get(index)));
        }
        BitSet ranks = new BitSet(keys.size());
        while (drawn.size() < count) {
            int rank = distribution.getRank(random.nextLong());
            if (!ranks.get(rank)) {
                ranks.set(rank);
                drawn.add(keys.get(rank));
            }
        }
        drawn.sort(Comparator.comparingLong(HotKey::shipmentId));
        return drawn;
    }

    /** Checks the rows of {@code SELECT shipment_id, scan_count FROM shipments WHERE scan_count <> 0}. */
    public Verdict checkScanCounts(Answer answer, Observation observation) {
        Map<Long, Long> scanCounts = new HashMap<>();
        answer.rows().forEach(row -> scanCounts.put(row[0], row[1]));
        Verdict verdict = new Verdict(scanCounts.size() == answer.rows().size() ? null : "a key occurs twice", 0);
        for (HotKey key : Iterables.concat(keys, coldKeys)) {
            verdict = verdict.combineWith(key.scanCount()
                    .checkValue(Objects.requireNonNullElse(scanCounts.remove(key.shipmentId()), 0L), observation));
        }
        return scanCounts.isEmpty()
                ? verdict
                : Verdict.createWrong(scanCounts.size() + " rows changed that no upsert named");
    }

    private static IntStream listRecentPositions(Dataset dataset, boolean merged) {
        return IntStream.iterate(dataset.getHistoryEnd() - 1, position -> position >= 0, position -> position - 1)
                .filter(position ->
                        !dataset.isLate(position) && (dataset.findMerge(position) == Dataset.Merge.MAIN) == merged);
    }
}
