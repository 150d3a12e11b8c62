package io.wharf.table.index;

import io.wharf.data.TableDefinition;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.proto.ObjectReference;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The indexes of one table at one version, one for each layout of its definition. */
public record TableIndexes(List<StoredIndex> indexes) {
    public static final TableIndexes NONE = new TableIndexes(List.of());

    /** Returns the indexes of {@code table}, with the content that they have here. */
    public TableIndexes adaptToDefinition(TableDefinition table) {
        return new TableIndexes(IndexLayout.listLayouts(table).stream()
                        .map(StoredIndex::createEmpty)
                        .toList())
                .copyContent(this);
    }

    /** Returns these indexes, with the content of {@code source} in each one that it has too. */
    public TableIndexes copyContent(TableIndexes source) {
        return mapIndexes(index -> {
            StoredIndex other = source.findIndex(index.layout().getId());
            return other == null ? index : new StoredIndex(index.layout(), other.runs(), other.coveredIds());
        });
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
                : new TableIndexes(indexes.stream().map(mapper).toList());
    }

    public @Nullable StoredIndex findIndex(long layoutId) {
        for (StoredIndex index : indexes) {
            if (index.layout().getId() == layoutId) {
                return index;
            }
        }
        return null;
    }

    /** Encodes the indexes that have content. */
    public List<IndexRecord> encodeContent() {
        return encodeContent(run -> run.encodeRun(0));
    }

    List<IndexRecord> encodeContent(Function<IndexRun, IndexRunRecord.Builder> encodeRun) {
        return indexes.stream()
                .filter(index -> !index.isEmpty())
                .map(index -> index.encodeIndex(encodeRun))
                .toList();
    }

    /** Returns the objects of the runs that {@code other} does not have. */
    public List<ObjectReference> listObjectsChangedFrom(TableIndexes other) {
        Set<IndexRun> otherRuns = other.streamRuns().collect(Collectors.toSet());
        return streamRuns()
                .filter(run -> !otherRuns.contains(run))
                .flatMap(run -> run.listObjects().stream())
                .toList();
    }

    private Stream<IndexRun> streamRuns() {
        return indexes.stream().flatMap(index -> index.runs().stream());
    }

    public static List<ObjectReference> listObjects(List<IndexRecord> contents) {
        return contents.stream()
                .flatMap(content -> content.getRunsList().stream())
                .flatMap(run -> run.getPartsList().stream())
                .map(IndexPart::getObject)
                .toList();
    }
}
