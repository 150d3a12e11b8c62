package io.wharf.executor.local.cache;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.column.Bounds;
import io.wharf.executor.local.column.KeySet;
import io.wharf.executor.local.column.Positions;
import io.wharf.executor.local.column.Prefetcher;
import io.wharf.executor.local.column.StoredColumn;
import io.wharf.executor.vector.Vectors;
import io.wharf.table.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One scan's search for the rows of one key in the {@link FileGroup}s of a snapshot. One thread uses it. */
public final class GroupSearch {
    /** For a key with more rows, the visits to the files are a small part of the scan, and a summary may replace it. */
    static final int MAX_CANDIDATES_PER_FILE = 512;

    private record RangeTest(ColumnDefinition column, long minimum, long maximum) {}

    private record Matches(FileGroup group, IntArrayList entries) {}

    private final FileGroups.Partition partition;
    private final long key;
    private final KeySet keys;
    private final List<RangeTest> ranges = new ArrayList<>();
    private final List<Matches> matches = new ArrayList<>();
    private final List<Segment> remainingSegments;
    private int matchCount;
    private long searchedRowCount;

    GroupSearch(FileGroups.Partition partition, ColumnDefinition keyColumn, long key) {
        this.partition = partition;
        this.key = key;
        this.keys = KeySet.of(keyColumn.type(), key);
        this.remainingSegments = new ArrayList<>(partition.otherSegments());
    }

    /** Requires the LONG {@code column} to be from {@code minimum} to {@code maximum}. The caller adds the key's range too. */
    public void addRange(ColumnDefinition column, long minimum, long maximum) {
        ranges.add(new RangeTest(column, minimum, maximum));
    }

    /**
     * Returns a copy of {@code uses}, without row addresses, of the live matches outside {@link #getRemainingSegments}, or null if there
     * is none. It has at most {@code maxRowCount} rows.
     */
    public TableCache.@Nullable SegmentRows readRows(List<ColumnUse> uses, int maxRowCount) {
        List<ColumnDefinition> columns = ColdLookups.listColumns(uses);
        Prefetcher prefetcher = new Prefetcher();
        long clockSeconds = ColumnCache.getClockSeconds();
        List<FileGroups.Version> openGroups = new ArrayList<>(partition.groups().size());
        for (FileGroups.Version version : partition.groups()) {
            if (version.group().recordUse(clockSeconds)) {
                openGroups.add(version);
                version.group().getIndex().prefetchBucket(keys, 0, prefetcher);
            } else {
                remainingSegments.addAll(version.segments());
            }
        }
        prefetcher.loadAddresses();
        for (FileGroups.Version version : openGroups) {
            if (isOutsideRanges(version.group())) {
                continue;
            }
            if (hasColumns(version.group(), columns) && trySearchGroup(version, maxRowCount - matchCount)) {

                searchedRowCount += version.group().getRowCount();
            } else {
                remainingSegments.addAll(version.segments());
            }
        }
        if (matchCount == 0) {
            return null;
        }
        RowBatch rows = new RowBatch(columns.stream().map(this::readColumn).toList(), matchCount);
        int[] positions = Vectors.createIndexes(matchCount);
        return new TableCache.SegmentRows(
                SegmentReader.wrapGatheredRows(new GatheredRows(0, positions, columns, rows)),
                IntArrayList.wrap(positions));
    }

    public List<Segment> getRemainingSegments() {
        return remainingSegments;
    }

    /** Returns the number of rows in the groups that {@link #readRows} has searched. */
    public long getSearchedRowCount() {
        return searchedRowCount;
    }

    private boolean isOutsideRanges(FileGroup group) {
        for (RangeTest range : ranges) {
            FileGroup.Copy copy = group.isImpliedByIndex(range.column) ? null : group.findCopy(range.column);
            Bounds bounds = copy == null ? null : copy.bounds();
            if (bounds != null && (bounds.maximum() < range.minimum || bounds.minimum() > range.maximum)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasColumns(FileGroup group, List<ColumnDefinition> columns) {
        for (ColumnDefinition column : Iterables.concat(columns, Lists.transform(ranges, RangeTest::column))) {
            if (!group.isImpliedByIndex(column) && group.findCopy(column) == null) {
                return false;
            }
        }
        return true;
    }

    private boolean trySearchGroup(FileGroups.Version version, int maxCount) {
        FileGroup group = version.group();
        Positions bucket = group.getIndex().findPositions(keys, 0);
        if (bucket.size()
                > Math.min(
                        maxCount, MAX_CANDIDATES_PER_FILE * version.segments().size())) {
            return false;
        }
        IntArrayList entries = null;
        for (RangeTest range : ranges) {
            if (group.isImpliedByIndex(range.column)) {
                continue;
            }
            StoredColumn values = getValues(group, range.column);
            if (entries == null) {
                entries = values.findInRange(
                        bucket.getFirstEntry(), bucket.getFirstEntry() + bucket.size(), range.minimum, range.maximum);
            } else {
                entries.size(values.retainInRange(entries.elements(), entries.size(), range.minimum, range.maximum));
            }
        }
        entries = entries == null ? bucket.listEntries() : entries;
        group.retainLiveEntries(entries, bucket, version.deletions());
        if (!entries.isEmpty()) {
            matches.add(new Matches(group, entries));
            matchCount += entries.size();
        }
        return true;
    }

    private static StoredColumn getValues(FileGroup group, ColumnDefinition column) {
        return Objects.requireNonNull(group.findCopy(column)).values();
    }

    private ColumnVector readColumn(ColumnDefinition column) {
        VectorBuilder builder = new VectorBuilder(column.type(), matchCount);
        for (Matches part : matches) {
            if (part.group.isImpliedByIndex(column)) {
                for (int index = 0; index < part.entries.size(); index++) {
                    builder.appendLong(key);
                }
            } else {
                getValues(part.group, column).appendValues(builder, part.entries.elements(), 0, part.entries.size());
            }
        }
        return builder.build();
    }
}
