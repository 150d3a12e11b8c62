package io.wharf.table.projection.run;

import io.wharf.data.vector.RowBatch;
import io.wharf.table.TaskThreads;
import io.wharf.table.page.PageReader;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Cuts several runs at the same keys, into ranges with about equally many entries. Entries of one key stay together. */
final class KeySplitter {
    private static final int MIN_SAMPLES_PER_RANGE = 4;

    /** The reads of one run are serial. */
    private static final int MAX_CONCURRENT_RUN_COUNT = 64;

    /** Row {@code row} of {@code rows} is a key. */
    private record Sample(RowBatch rows, int row) {}

    private final RunLayout layout;
    private final @Nullable PageReader reader;
    private final List<? extends ProjectionRun> runs;

    /** {@code reader} is null if all runs are in memory. */
    KeySplitter(RunLayout layout, @Nullable PageReader reader, List<? extends ProjectionRun> runs) {
        this.layout = layout;
        this.reader = reader;
        this.runs = runs;
    }

    /** Returns, for each of the first ranges, how many entries of each run are in it or before it. There is at least one range. */
    List<long[]> findSplits(long rangeEntryCount, int maxRangeCount) {
        long[] entryCounts =
                runs.stream().mapToLong(ProjectionRun::getEntryCount).toArray();
        long totalCount = Arrays.stream(entryCounts).sum();
        long rangeCount = Math.max(1, (totalCount + rangeEntryCount / 2) / rangeEntryCount);
        if (rangeCount == 1) {
            return List.of(entryCounts);
        }
        // The last sample of a run before a split may be a stride away from it.
        int samplesPerRange = Math.max(MIN_SAMPLES_PER_RANGE, runs.size());
        long stride = Math.max(1, totalCount / rangeCount / samplesPerRange);
        List<Sample> samples = mapRuns((loader, run) -> LongStream.rangeClosed(
                                1, Math.min((run.getEntryCount() - 1) / stride, (long) samplesPerRange * maxRangeCount))
                        .mapToObj(index -> sampleKey(loader, run, index * stride, stride / 2))
                        .toList())
                .stream()
                .flatMap(List::stream)
                .sorted((left, right) -> layout.compareKeys(left.rows, left.row, right.rows, right.row))
                .toList();
        List<Sample> keys = LongStream.rangeClosed(
                        1, Math.min(Math.min(maxRangeCount, rangeCount - 1), samples.size() / samplesPerRange))
                .mapToObj(range -> samples.get((int) range * samplesPerRange - 1))
                .toList();
        List<long[]> countsByRun = mapRuns((loader, run) -> keys.stream()
                .mapToLong(key -> countEntriesUpTo(loader, run, key))
                .toArray());
        Stream<long[]> splits = IntStream.range(0, keys.size())
                .mapToObj(index ->
                        countsByRun.stream().mapToLong(counts -> counts[index]).toArray());
        return Stream.concat(splits, Stream.of(entryCounts))
                .limit(maxRangeCount)
                .toList();
    }

    private <T> List<T> mapRuns(BiFunction<PageLoader, ProjectionRun, T> function) {
        return TaskThreads.mapInParallel(
                "projection-splitter",
                reader == null ? 1 : MAX_CONCURRENT_RUN_COUNT,
                runs,
                run -> function.apply(new PageLoader(layout, reader, reader == null ? null : NodeCache.SHARED), run));
    }

    /** Returns the key of an entry that is at most {@code tolerance} entries before the one at {@code index}. */
    private Sample sampleKey(PageLoader loader, ProjectionRun run, long index, long tolerance) {
        long remainingCount = index;
        for (Part part : run.getParts()) {
            int entryCount = part.getEndOrdinal() - part.getFirstOrdinal();
            if (remainingCount < entryCount) {
                return sampleKey(loader, part, part.getFirstOrdinal() + (int) remainingCount, tolerance);
            }
            remainingCount -= entryCount;
        }
        throw new IllegalArgumentException(
                "index %d exceeds the run's %d entries".formatted(index, run.getEntryCount()));
    }

    private Sample sampleKey(PageLoader loader, Part part, int ordinal, long tolerance) {
        Node.Reference reference = part.getRoot();
        while (!reference.isLeaf()) {
            Node node = loader.loadChild(part, reference).getNode(reference);
            int child = Entries.findFirst(0, node.getChildCount(), index -> node.ordinals[index + 1] > ordinal);
            if (ordinal - node.ordinals[child] <= tolerance) {
                return new Sample(node.keys, child);
            }
            reference = node.getChild(child);
        }
        return new Sample(loadLeafKeys(loader, part, reference), ordinal - reference.firstOrdinal());
    }

    private long countEntriesUpTo(PageLoader loader, ProjectionRun run, Sample key) {
        long entryCount = 0;
        for (Part part : run.getParts()) {
            int boundCount = countKeysUpTo(part.getKeyBounds(layout), key);
            if (boundCount == 0) {
                break;
            }
            int endOrdinal = boundCount == 2 ? part.getEndOrdinal() : findOrdinalAfter(loader, part, key);
            entryCount += Math.max(0, endOrdinal - part.getFirstOrdinal());
        }
        return entryCount;
    }

    /** The part's first key is not after {@code key}. */
    private int findOrdinalAfter(PageLoader loader, Part part, Sample key) {
        Node.Reference reference = part.getRoot();
        while (!reference.isLeaf()) {
            Node node = loader.loadChild(part, reference).getNode(reference);
            reference = node.getChild(Math.min(countKeysUpTo(node.keys, key), node.getChildCount()) - 1);
        }
        return reference.firstOrdinal() + countKeysUpTo(loadLeafKeys(loader, part, reference), key);
    }

    private RowBatch loadLeafKeys(PageLoader loader, Part part, Node.Reference leaf) {
        return loader.loadChild(part, leaf).getLeaf().getLeadingColumns(layout.getPrefixCount() + 1);
    }

    private int countKeysUpTo(RowBatch keys, Sample key) {
        return Entries.findFirst(0, keys.rowCount(), row -> layout.compareKeys(keys, row, key.rows, key.row) > 0);
    }
}
