package io.wharf.executor.local.summary;

import io.wharf.executor.local.runtime.FallbackException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The sums of some rollups between adjacent bounds of some windows. A row is added once for each rollup, however many windows contain it. */
final class RangeSums {
    private final List<ValueRange> ranges = new ArrayList<>();
    private final Map<Rollup, Map<ValueRange, GroupSums>> sums = new ConcurrentHashMap<>();

    RangeSums(Collection<Rollup> rollups, Collection<ValueRange> windows) {
        long[] bounds = windows.stream()
                .flatMapToLong(window -> LongStream.of(window.start(), window.end()))
                .distinct()
                .sorted()
                .toArray();
        for (int index = 1; index < bounds.length; index++) {
            ranges.add(new ValueRange(bounds[index - 1], bounds[index]));
        }
        rollups.forEach(rollup -> sums.put(rollup, new ConcurrentHashMap<>()));
    }

    /** Discards the rollups for which {@code rows} lack a column. Thread-safe. */
    void addRows(EncodedRows rows, int sign) {
        for (ValueRange range : ranges) {
            List<EncodedRows.Slice> slices = new ArrayList<>(1);
            rows.collectSlice(range, sign, slices);
            slices.forEach(slice -> addSlice(range, slice));
        }
    }

    private void addSlice(ValueRange range, EncodedRows.Slice slice) {
        sums.forEach((rollup, sumsByRange) -> {
            GroupSums target = sumsByRange.computeIfAbsent(
                    range, _ -> new GroupSums(rollup.getMeasures().size(), 0));
            try {
                synchronized (target) {
                    rollup.addSlice(slice, target);
                }
            } catch (FallbackException e) {
                sums.remove(rollup);
            }
        });
    }

    /** Returns {@code base} plus the rows in {@code window}, or null if they are unknown. */
    @Nullable
    GroupSums tryAddWindow(Rollup rollup, ValueRange window, GroupSums base) {
        Map<ValueRange, GroupSums> sumsByRange = sums.get(rollup);
        // No range consists of the maximum alone.
        if (sumsByRange == null || window.start() == Long.MAX_VALUE) {
            return null;
        }
        GroupSums total = base.createCopy(rollup.getGroupCount());
        sumsByRange.forEach((range, part) -> {
            if (window.containsRange(range)) {
                total.addSums(part, 1);
            }
        });
        return total;
    }
}
