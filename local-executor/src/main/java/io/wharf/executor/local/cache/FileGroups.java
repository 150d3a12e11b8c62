package io.wharf.executor.local.cache;

import com.google.common.collect.Lists;
import io.wharf.common.cost.BreakEven;
import io.wharf.common.cost.ReadCosts;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ColumnDefinition;
import io.wharf.executor.local.column.KeySet;
import io.wharf.table.DataFile;
import io.wharf.table.DeletionMask;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link FileGroup}s of one table for one LONG key column. They are built in the background once visits to single files have cost
 * as much, and only while a third of the cache is free. Thread-safe.
 */
public final class FileGroups {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileGroups.class);

    public static final int MIN_FILE_COUNT = 4;

    /** The first scan of each snapshot visits all of its segments. */
    public static final int MAX_SEGMENT_COUNT = 1024;

    private static final int MAX_FILE_COUNT = 8;

    private static final long MIN_NANOS_PER_TASK = 1024 * ReadCosts.FILE_VISIT_NANOS;
    private static final int MAX_BUILDS_PER_TASK = 4;

    private static final long EXPIRY_SECONDS = 60;

    /** A group whose files are all in a snapshot, as {@code segments}. */
    record Version(FileGroup group, List<Segment> segments, DeletionMask deletions) {}

    /** Each segment of {@code table} that has a live row is either in one of {@code groups} or in {@code otherSegments}. */
    record Partition(TableSnapshot table, List<Version> groups, List<Segment> otherSegments) {}

    private record Member(FileGroup group, int fileIndex) {}

    private final ColumnCache cache;
    private final ColumnDefinition keyColumn;
    private final Function<DataFile, FileStructures> getStructures;
    private final Map<String, Member> membersByObjectKey = new ConcurrentHashMap<>();
    private final BreakEven visits = BreakEven.createCumulative();
    private final AtomicBoolean building = new AtomicBoolean();
    private volatile long requiredNanos = MIN_NANOS_PER_TASK;
    private volatile @Nullable Partition lastPartition;

    FileGroups(ColumnCache cache, ColumnDefinition keyColumn, Function<DataFile, FileStructures> getStructures) {
        this.cache = cache;
        this.keyColumn = keyColumn;
        this.getStructures = getStructures;
    }

    /** Returns a search for the rows of {@code table} whose key column has the slot value {@code key}, or null if there is no group. */
    public @Nullable GroupSearch startSearch(TableSnapshot table, long key) {
        if (membersByObjectKey.isEmpty()) {
            return null;
        }
        Partition partition = lastPartition;
        if (partition == null || !partition.table.equals(table)) {
            partition = partitionSegments(table);
            lastPartition = partition;
        }
        return new GroupSearch(partition, keyColumn, key);
    }

    private Partition partitionSegments(TableSnapshot table) {
        List<Segment> otherSegments = new ArrayList<>();
        Map<FileGroup, List<Segment>> segmentsByGroup = new LinkedHashMap<>();
        for (Segment segment : table.selectSegments(_ -> true)) {
            Member member =
                    segment.data() instanceof DataFile file ? membersByObjectKey.get(file.getObjectKey()) : null;
            List<Segment> segments = member == null
                    ? otherSegments
                    : segmentsByGroup.computeIfAbsent(member.group, _ -> new ArrayList<>());
            (member != null && member.fileIndex == segments.size() ? segments : otherSegments).add(segment);
        }
        List<Version> groups = new ArrayList<>();
        segmentsByGroup.forEach((group, segments) -> {
            if (segments.size() == group.getFiles().size()) {
                groups.add(new Version(group, segments, group.concatenateMasks(segments)));
            } else {
                otherSegments.addAll(segments);
            }
        });
        return new Partition(table, groups, otherSegments);
    }

    /** Records a scan that visits each of {@code readers} for {@code uses} of the rows with {@code key}. */
    public void recordVisits(List<SegmentReader> readers, List<ColumnUse> uses, long key) {
        if (visits.addCost(readers.size() * ReadCosts.FILE_VISIT_NANOS) >= requiredNanos
                && !building.get()
                && !building.getAndSet(true)) {
            cache.getPools().getBackgroundLoaders().execute(() -> {
                try {
                    buildGroups(readers, uses, KeySet.of(keyColumn.type(), key));
                } catch (RuntimeException failure) {
                    // Such as an eviction. Scans continue with single files.
                    LOGGER.debug("Cannot group files by column {}: {}", keyColumn.name(), failure.toString());
                    visits.clearBalance();
                } finally {
                    lastPartition = null;
                    building.set(false);
                }
            });
        }
    }

    private void buildGroups(List<SegmentReader> readers, List<ColumnUse> uses, KeySet key) {
        List<ColumnDefinition> columns = ColdLookups.listColumns(uses);
        List<DataFile> files = new ArrayList<>();
        for (SegmentReader reader : readers) {
            if (reader.getData() instanceof DataFile file
                    && !file.isPartial()
                    && RowIdSpace.findSpace(file.getFirstRowId()) != RowIdSpace.STAGED) {
                files.add(file);
            }
        }
        long valueCount = (long) MAX_FILE_COUNT * findMaxRowCount(files) * columns.size();
        long groupNanos = ReadCosts.estimateCopyNanos(valueCount);
        if (files.size() >= MIN_FILE_COUNT) {
            visits.limitBalance(MAX_BUILDS_PER_TASK * groupNanos);
        }
        BooleanSupplier admitBuild =
                () -> cache.hasFreeDiskCapacity(2 * Long.BYTES * valueCount) && visits.trySpend(groupNanos);
        Set<FileGroup> incomplete = new LinkedHashSet<>();
        List<DataFile> ungrouped = new ArrayList<>();
        for (DataFile file : files) {
            Member member = membersByObjectKey.get(file.getObjectKey());
            FileStructures source = getStructures.apply(file);
            if (!columns.stream()
                    .allMatch(column -> source.hasValues(column)
                            && source.getColumn(column).getValues(file).hasNarrowValues())) {
                continue;
            }
            if (source.getColumn(keyColumn).getIndex(file).findPositions(key, 0).size()
                    > GroupSearch.MAX_CANDIDATES_PER_FILE) {
                continue;
            }
            if (member == null) {
                ungrouped.add(file);
            } else if (!member.group.hasTriedColumns(columns)) {
                incomplete.add(member.group);
            }
        }
        for (FileGroup group : incomplete) {
            if (admitBuild.getAsBoolean()) {
                group.copyColumns(
                        columns, group.getFiles().stream().map(getStructures).toList());
            }
        }
        for (List<DataFile> members : chooseGroups(ungrouped)) {
            if (admitBuild.getAsBoolean()) {
                addGroup(members.stream().map(getStructures).toList(), columns);
            }
        }
        // This scan may have had few files or a frequent key, so the unspent visits remain for a later one.
        requiredNanos = visits.getBalanceNanos() + Math.max(MIN_NANOS_PER_TASK, groupNanos / MAX_FILE_COUNT);
    }

    private static int findMaxRowCount(List<DataFile> files) {
        return files.stream().mapToInt(DataFile::getRowCount).max().orElse(1);
    }

    /** Groups the files of each row id space in their order. It omits small ones, which compaction will replace. */
    private static List<List<DataFile>> chooseGroups(List<DataFile> files) {
        List<List<DataFile>> groups = new ArrayList<>();
        for (RowIdSpace space : RowIdSpace.COMMITTED) {
            List<DataFile> spaceFiles = files.stream()
                    .filter(file -> RowIdSpace.findSpace(file.getFirstRowId()) == space)
                    .toList();
            int maxRowCount = findMaxRowCount(spaceFiles);
            // The rest of that memory remains for the loads that queries and writers wait for.
            int fileCount = (int) Math.min(
                    MAX_FILE_COUNT,
                    MemoryUse.COLUMN_LOADS.getLimitBytes() * 2 / 3 / FileGroup.estimateBuildBytes(maxRowCount));
            if (fileCount >= MIN_FILE_COUNT) {
                Lists.partition(
                                spaceFiles.stream()
                                        .filter(file -> 2L * file.getRowCount() >= maxRowCount)
                                        .toList(),
                                fileCount)
                        .stream()
                        .filter(group -> group.size() == fileCount)
                        .forEach(groups::add);
            }
        }
        return groups;
    }

    private void addGroup(List<FileStructures> sources, List<ColumnDefinition> columns) {
        ColumnStorage.Allocation allocation =
                cache.createOptionalAllocation(sources.getFirst().getFile());
        try {
            FileGroup group = new FileGroup(keyColumn, sources, allocation);
            group.copyColumns(columns, sources);
            for (int index = 0; index < sources.size(); index++) {
                membersByObjectKey.put(sources.get(index).getFile().getObjectKey(), new Member(group, index));
            }
        } catch (RuntimeException failure) {
            allocation.close();
            throw failure;
        }
    }

    /** Removes the idle groups, such as those with a replaced file, and all groups if the cache is nearly full. */
    void sweepGroups() {
        removeGroups(cache.hasOptionalCapacity() ? ColumnCache.getClockSeconds() - EXPIRY_SECONDS : Long.MAX_VALUE);
    }

    /** Removes the groups that were last used before {@code minUseSeconds}. */
    void removeGroups(long minUseSeconds) {
        membersByObjectKey.forEach((objectKey, member) -> {
            if (!member.group.isUsedSince(minUseSeconds)) {
                member.group.closeGroup();
                membersByObjectKey.remove(objectKey, member);
            }
        });
        lastPartition = null;
    }

    boolean isEmpty() {
        return membersByObjectKey.isEmpty();
    }
}
