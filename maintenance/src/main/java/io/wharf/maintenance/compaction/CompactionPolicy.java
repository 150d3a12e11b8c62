package io.wharf.maintenance.compaction;

import com.google.common.collect.Lists;
import io.wharf.table.DataFile;
import io.wharf.table.MemoryRows;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import io.wharf.table.partial.BaseUsage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the segments that the next flush or compaction of a table rewrites. See journal/compaction.md. */
final class CompactionPolicy {
    /** What the policy needs to know of a file. A full file is too large to be merged with others. */
    record FileSize(int rowCount, int liveRowCount, boolean full) {}

    /** The files from index {@code start} to {@code end - 1}. */
    record Range(int start, int end, long liveRowCount) {}

    /** {@code candidates} are runs of consecutive segments of {@code table}. Each ends with the segment that stops it, so that no merge spans a gap. */
    record Inspection(TableSnapshot table, List<Segment> candidates) {}

    /** With more candidates, a pass over all files is faster than a search for each. */
    private static final int MIN_FILES_PER_CANDIDATE = 16;

    /** No merge or purge takes such a file. */
    private static final FileSize BUSY_FILE = new FileSize(0, 0, true);

    private static final int MIN_MERGE_FILE_COUNT = 4;
    private static final int MAX_MERGE_FILE_COUNT = 64;

    /** About as many as one pass over their bases serves. */
    private static final int MAX_MATERIALIZED_FILE_COUNT = 6;
    /** A merge must at least triple its largest input, which bounds how often a row is rewritten. */
    private static final int MIN_GROWTH_FACTOR = 3;

    private static final double MAX_DELETED_FRACTION = 0.3;

    /** A file of this share of the target stays too large to be merged until enough rows are deleted for a purge. */
    private static final double FINAL_FLUSH_FRACTION = 0.5 / (1 - MAX_DELETED_FRACTION);

    private final int targetRowCount;

    /** @param targetRowCount the row count at which a rewrite starts another output file */
    CompactionPolicy(int targetRowCount) {
        this.targetRowCount = targetRowCount;
    }

    /** Divides the sealed ones of {@code chunks} into runs of consecutive row ids, each of which fits one file. */
    List<List<Segment>> listSealedRuns(List<Segment> chunks) {
        List<List<Segment>> runs = new ArrayList<>();
        long endRowId = -1;
        for (Segment chunk : chunks) {
            if (chunk.data() instanceof MemoryRows rows && rows.isSealed()) {
                if (rows.getFirstRowId() != endRowId
                        || endRowId
                                        + rows.getRowCount()
                                        - runs.getLast().getFirst().data().getFirstRowId()
                                > targetRowCount) {
                    runs.add(new ArrayList<>());
                }
                runs.getLast().add(chunk);
                endRowId = rows.getFirstRowId() + rows.getRowCount();
            }
        }
        return runs;
    }

    /** Returns whether {@code chunks} make a file that needs no merge, or hold many deleted rows that readers must skip. */
    boolean isWorthFlushing(List<Segment> chunks) {
        long rowCount =
                chunks.stream().mapToLong(chunk -> chunk.data().getRowCount()).sum();
        long deletedCount = chunks.stream()
                .mapToLong(chunk -> chunk.deletions().getDeletedCount())
                .sum();
        return rowCount >= targetRowCount * FINAL_FLUSH_FRACTION || deletedCount > rowCount / 2;
    }

    /** Finds the files of {@code table} whose merge or purge may be due. It examines only those of {@code previous}, and what has changed since. */
    Inspection inspectTable(TableSnapshot table, @Nullable Inspection previous) {
        List<Segment> segments = previous == null
                        || previous.candidates.size() > table.getSegments().size() / MIN_FILES_PER_CANDIDATE
                ? List.copyOf(table.getSegments())
                : listNeighborhoods(table, previous);
        List<FileSize> sizes = segments.stream().map(this::measureSegment).toList();
        List<Segment> candidates = new ArrayList<>();
        for (int start = 0, end = 1; end <= segments.size(); end++) {
            if (end == segments.size() || !isMergeable(sizes.get(end - 1))) {
                if (findMerge(sizes, start, end).isPresent()
                        || sizes.subList(start, end).stream().anyMatch(CompactionPolicy::hasTooManyDeletes)) {
                    candidates.addAll(segments.subList(start, end));
                }
                start = end;
            }
        }
        return new Inspection(table, candidates);
    }

    /**
     * Returns the files of the cheapest merge or, if none is due, the file with the most deleted rows over the limit.
     *
     * @param isBusy whether a running compaction has the file
     */
    List<Segment> chooseCompaction(Inspection inspection, Predicate<Segment> isBusy) {
        return chooseAmong(inspection.table, inspection.candidates, isBusy);
    }

    /**
     * Returns the files with {@code firstRowIds}, which {@link #chooseCompaction} has chosen in an earlier snapshot, or none if
     * they have changed so that their rewrite is not due.
     */
    List<Segment> confirmCompaction(TableSnapshot table, List<Long> firstRowIds) {
        List<Segment> segments = table.getSegments();
        int start = table.countSegmentsBefore(firstRowIds.getFirst());
        List<Segment> files =
                List.copyOf(segments.subList(start, Math.min(segments.size(), start + firstRowIds.size())));
        boolean isDue = Lists.transform(files, file -> file.data().getFirstRowId())
                        .equals(firstRowIds)
                && (files.size() > 1 || !chooseAmong(table, files, _ -> false).isEmpty());
        return isDue ? files : List.of();
    }

    private List<Segment> chooseAmong(TableSnapshot table, List<Segment> segments, Predicate<Segment> isBusy) {
        List<FileSize> sizes = segments.stream()
                .map(segment -> isBusy.test(segment) ? BUSY_FILE : measureSegment(segment))
                .toList();
        List<Range> merges = new ArrayList<>();
        for (int start = 0, end = 1; end <= segments.size(); end++) {
            if (end == segments.size() || !canShareMerge(segments.get(start), segments.get(end))) {
                findMerge(sizes, start, end).ifPresent(merges::add);
                start = end;
            }
        }
        return merges.stream()
                .min(Comparator.comparingLong(Range::liveRowCount))
                .or(() -> findPurge(sizes).flatMap(_ -> findPurge(measureForPurge(table, segments, sizes))))
                .map(range -> segments.subList(range.start(), range.end()))
                .orElse(List.of());
    }

    /**
     * Returns the partial files that are due to be rewritten with all their columns. That reads every page that has one of their
     * base rows, so it waits until a file is large, unless retired bases waste much storage. A backlog shares those reads.
     */
    List<Segment> chooseMaterialization(TableSnapshot table) {
        BaseUsage usage = new BaseUsage(table);
        List<Segment> files = usage.getPartialSegments().stream()
                .filter(segment -> segment.data() instanceof DataFile)
                .toList();
        Optional<Segment> first =
                files.stream().filter(this::awaitsMaterialization).findFirst();
        if (first.isPresent()) {
            RowIdSpace space = RowIdSpace.findSpace(first.get());
            return IntStream.range(
                            table.countSegmentsBefore(first.get().data().getFirstRowId()),
                            table.getSegments().size())
                    .mapToObj(table.getSegments()::get)
                    .takeWhile(segment -> awaitsMaterialization(segment) && RowIdSpace.findSpace(segment) == space)
                    .limit(MAX_MATERIALIZED_FILE_COUNT)
                    .toList();
        }
        return usage.hasMoreGarbageRows(MAX_DELETED_FRACTION * Math.max(targetRowCount, table.getRowCount()))
                ? files.stream()
                        .filter(file -> !usage.listRetiredBases(file).isEmpty())
                        .limit(1)
                        .toList()
                : List.of();
    }

    /** No merge or purge takes such a file, so that none conflicts with its materialization. */
    private boolean awaitsMaterialization(Segment segment) {
        return segment.data() instanceof DataFile file
                && file.isPartial()
                && (file.isFull() || file.getRowCount() >= targetRowCount / 2);
    }

    /** A merge with a complete file materializes a partial one. That suits bulk writes, but not the small files of each flush. */
    private static boolean canShareMerge(Segment first, Segment second) {
        RowIdSpace space = RowIdSpace.findSpace(first);
        return space == RowIdSpace.findSpace(second)
                && (space != RowIdSpace.PARTIAL
                        || first.data().isPartial() == second.data().isPartial());
    }

    /** Counts the bases of partial rows as live, since a purge would not release their storage. */
    private List<FileSize> measureForPurge(TableSnapshot table, List<Segment> segments, List<FileSize> sizes) {
        BaseUsage usage = new BaseUsage(table);
        return IntStream.range(0, segments.size())
                .mapToObj(index -> {
                    Segment segment = segments.get(index);
                    FileSize size = sizes.get(index);
                    int keptRowCount = segment.data() instanceof DataFile file && !awaitsMaterialization(segment)
                            ? Math.min(size.rowCount(), size.liveRowCount() + usage.estimateReferenceCount(file))
                            : size.rowCount();
                    return new FileSize(size.rowCount(), keptRowCount, size.full());
                })
                .toList();
    }

    /** Returns the merge with the fewest live rows among the files from {@code start} to {@code end - 1}. */
    Optional<Range> findMerge(List<FileSize> files, int start, int end) {
        Range best = null;
        for (int first = start; first < end; first++) {
            Range merge = findLongestMerge(files, first, Math.min(end, first + MAX_MERGE_FILE_COUNT));
            if (merge != null
                    && (best == null || (merge.start() >= best.end() && merge.liveRowCount() < best.liveRowCount()))) {
                best = merge;
            }
        }
        return Optional.ofNullable(best);
    }

    static Optional<Range> findPurge(List<FileSize> files) {
        ToIntFunction<Integer> countDeletedRows =
                index -> files.get(index).rowCount() - files.get(index).liveRowCount();
        return IntStream.range(0, files.size())
                .boxed()
                .filter(index -> hasTooManyDeletes(files.get(index)))
                .max(Comparator.comparingInt(countDeletedRows))
                .map(index -> new Range(index, index + 1, files.get(index).liveRowCount()));
    }

    private static boolean hasTooManyDeletes(FileSize file) {
        return file.rowCount() - file.liveRowCount() > MAX_DELETED_FRACTION * file.rowCount();
    }

    /**
     * Returns the changed segments, the earlier candidates and the mergeable files around them. Each run ends with the segment that stops it, so
     * that no merge spans a gap in the result.
     */
    private List<Segment> listNeighborhoods(TableSnapshot table, Inspection previous) {
        List<Segment> segments = table.getSegments();
        IntPredicate isMergeableAt = index -> isMergeable(measureSegment(segments.get(index)));
        List<Segment> candidates = new ArrayList<>();
        int end = 0;
        int[] changedIndexes = IntStream.concat(
                        Arrays.stream(table.findChangedIndexes(previous.table)),
                        previous.candidates.stream()
                                .mapToInt(segment ->
                                        table.countSegmentsBefore(segment.data().getFirstRowId())))
                .sorted()
                .toArray();
        for (int changedIndex : changedIndexes) {
            if (changedIndex < end - 1) {
                continue;
            }
            int start = Math.max(changedIndex, end);
            while (start > end && isMergeableAt.test(start - 1)) {
                start--;
            }
            int last = Math.max(changedIndex + 1, end - 1);
            while (last < segments.size() && isMergeableAt.test(last)) {
                last++;
            }
            end = Math.min(last + 1, segments.size());
            candidates.addAll(segments.subList(start, end));
        }
        return candidates;
    }

    private FileSize measureSegment(Segment segment) {
        int rowCount = segment.data().getRowCount();
        return segment.data() instanceof DataFile file
                ? new FileSize(
                        rowCount,
                        rowCount - segment.deletions().getDeletedCount(),
                        (file.isFull() && segment.deletions().getDeletedCount() < rowCount)
                                || awaitsMaterialization(segment))
                : new FileSize(rowCount, rowCount, true);
    }

    private @Nullable Range findLongestMerge(List<FileSize> files, int first, int end) {
        Range longest = null;
        long totalRowCount = 0;
        long largestRowCount = 0;
        for (int index = first; index < end && isMergeable(files.get(index)); index++) {
            int liveRowCount = files.get(index).liveRowCount();
            if (totalRowCount + liveRowCount > targetRowCount) {
                // No later file fits, so these are merged for the last time.
                return new Range(first, index, totalRowCount);
            }
            totalRowCount += liveRowCount;
            largestRowCount = Math.max(largestRowCount, liveRowCount);
            if (index + 1 - first >= MIN_MERGE_FILE_COUNT && totalRowCount >= MIN_GROWTH_FACTOR * largestRowCount) {
                longest = new Range(first, index + 1, totalRowCount);
            }
        }
        return longest;
    }

    private boolean isMergeable(FileSize file) {
        return !file.full() && file.liveRowCount() < targetRowCount / 2;
    }
}
