package io.wharf.table.index;

import com.google.common.collect.Sets;
import io.wharf.data.TableDefinition;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.proto.ObjectReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of one table at one version, one for each layout of its definition.
 *
 * @param uncommittedGroups in a transaction's view, an entry for the layout id of each unique index that it has created, and whose
 *     runs its commit adds
 */
public record TableIndexes(
        List<StoredIndex> indexes, Map<Long, List<RunGroup>> uncommittedGroups, RecentKeys recentKeys) {
    public static final TableIndexes NONE = new TableIndexes(List.of(), Map.of(), RecentKeys.EMPTY);

    /** Returns the indexes of {@code table}, with the content that they have here. */
    public TableIndexes adaptToDefinition(TableDefinition table) {
        return new TableIndexes(
                IndexLayout.listLayouts(table).stream()
                        .map(layout -> copyContent(StoredIndex.createEmpty(layout)))
                        .toList(),
                uncommittedGroups,
                RecentKeys.EMPTY);
    }

    /** Returns a transaction's indexes with the content of the newer {@code committed} ones. */
    public TableIndexes rebaseOnto(TableIndexes committed) {
        return mapIndexes(index -> isUncommitted(index) ? index : committed.copyContent(index));
    }

    /** Returns {@code target} with the content of this table's index of its layout, if there is one. */
    private StoredIndex copyContent(StoredIndex target) {
        StoredIndex source = findIndex(target.layout().getId());
        return source == null
                ? target
                : new StoredIndex(target.layout(), source.runs(), source.coveredIds(), source.evaluatorVersion());
    }

    public TableIndexes markUncommitted(long layoutId) {
        return withUncommittedGroups(layoutId, List.of());
    }

    /** Records the sources of runs that were added to the uncommitted index {@code layoutId}. */
    public TableIndexes addUncommittedGroups(long layoutId, List<RunGroup> groups) {
        return withUncommittedGroups(
                layoutId,
                Stream.concat(listUncommittedGroups(layoutId).stream(), groups.stream())
                        .toList());
    }

    public List<RunGroup> listUncommittedGroups(long layoutId) {
        return uncommittedGroups.getOrDefault(layoutId, List.of());
    }

    private TableIndexes withUncommittedGroups(long layoutId, List<RunGroup> groups) {
        Map<Long, List<RunGroup>> groupsByLayoutId = new HashMap<>(uncommittedGroups);
        groupsByLayoutId.put(layoutId, groups);
        return new TableIndexes(indexes, Map.copyOf(groupsByLayoutId), recentKeys);
    }

    private boolean isUncommitted(StoredIndex index) {
        return uncommittedGroups.containsKey(index.layout().getId());
    }

    public List<StoredIndex> listUncommittedIndexes() {
        return uncommittedGroups.isEmpty()
                ? List.of()
                : indexes.stream().filter(this::isUncommitted).toList();
    }

    /** Returns the unique indexes with the content that a search may use, without the primary key. */
    public List<StoredIndex> listUniqueIndexes() {
        List<StoredIndex> unique = new ArrayList<>(0);
        for (StoredIndex index : indexes) {
            if (index.layout().getDefinition().isUnique() && !index.layout().isPrimaryKey()) {
                unique.add(index.hideOutdatedContent());
            }
        }
        return unique;
    }

    public @Nullable StoredIndex findPrimaryIndex() {
        return !indexes.isEmpty() && indexes.getFirst().layout().isPrimaryKey() ? indexes.getFirst() : null;
    }

    public TableIndexes withRecentKeys(RecentKeys keys) {
        return new TableIndexes(indexes, uncommittedGroups, keys);
    }

    /** Returns the heap of the parts' descriptors. */
    public long computeHeapBytes() {
        long heapBytes = 0;
        for (StoredIndex index : indexes) {
            for (IndexRun run : index.runs()) {
                heapBytes += run.getHeapBytes();
            }
        }
        return heapBytes;
    }

    boolean hasContent() {
        for (StoredIndex index : indexes) {
            if (!index.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    public TableIndexes clearContent() {
        return mapIndexes(index -> StoredIndex.createEmpty(index.layout()));
    }

    /** Adds {@code contents}, with {@code rowIdOffset} added to their ids. Those of other layouts are ignored. */
    public TableIndexes addContent(List<IndexRecord> contents, long rowIdOffset) {
        TableIndexes result = this;
        for (IndexRecord content : contents) {
            result = result.editIndex(content.getLayoutId(), index -> index.addContent(content, rowIdOffset));
        }
        return result;
    }

    TableIndexes editIndex(long layoutId, UnaryOperator<StoredIndex> edit) {
        return mapIndexes(index -> index.layout().getId() == layoutId ? edit.apply(index) : index);
    }

    private TableIndexes mapIndexes(UnaryOperator<StoredIndex> mapper) {
        return indexes.isEmpty()
                ? this
                : new TableIndexes(indexes.stream().map(mapper).toList(), uncommittedGroups, recentKeys);
    }

    public @Nullable StoredIndex findIndex(long layoutId) {
        for (StoredIndex index : indexes) {
            if (index.layout().getId() == layoutId) {
                return index;
            }
        }
        return null;
    }

    /** Encodes the committed indexes that have content. */
    public List<IndexRecord> encodeContent() {
        return encodeContent(run -> run.encodeRun(0));
    }

    List<IndexRecord> encodeContent(Function<IndexRun, IndexRunRecord.Builder> encodeRun) {
        return indexes.stream()
                .filter(index -> !index.isEmpty() && !isUncommitted(index))
                .map(index -> index.encodeIndex(encodeRun))
                .toList();
    }

    /** Visits the objects of the runs that {@code other} does not have, without the blocks of parts that both have. */
    public void visitObjectsChangedFrom(TableIndexes other, Consumer<ObjectReference> visitor) {
        Set<IndexRun> runs = streamRuns().collect(Collectors.toSet());
        Set<IndexRun> otherRuns = other.streamRuns().collect(Collectors.toSet());
        Set<PartBlock> otherBlocks = Sets.difference(otherRuns, runs).stream()
                .flatMap(run -> run.getParts().getWholeBlocks().stream())
                .collect(Collectors.toSet());
        streamRuns().filter(run -> !otherRuns.contains(run)).forEach(run -> run.visitObjects(otherBlocks, visitor));
    }

    private Stream<IndexRun> streamRuns() {
        return indexes.stream().flatMap(index -> index.runs().stream());
    }

    public static List<ObjectReference> listObjects(List<IndexRecord> contents) {
        return contents.stream()
                .flatMap(content -> content.getRunsList().stream())
                .flatMap(run -> Stream.concat(
                        run.getPartsList().stream(),
                        run.getSharesList().stream().flatMap(share -> share.getPartsList().stream())))
                .map(IndexPart::getObject)
                .toList();
    }
}
