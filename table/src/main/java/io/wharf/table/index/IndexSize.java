package io.wharf.table.index;

import io.wharf.table.TableSnapshot;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.TableState;
import java.util.List;
import java.util.Objects;

/** What one index stores, and how many files it does not cover yet. */
public record IndexSize(String indexName, long runCount, long entryCount, long sizeBytes, long uncoveredFileCount) {
    public static List<IndexSize> measureIndexes(TableSnapshot snapshot) {
        TableState table = (TableState) snapshot;
        return IndexLayout.listNamedLayouts(table.getDefinition()).stream()
                .filter(layout -> layout.isPrimaryKey()
                        ? !Objects.requireNonNull(table.getIndexes().findPrimaryIndex())
                                .isEmpty()
                        : layout.isStorable())
                .map(layout -> measureIndex(table, layout))
                .toList();
    }

    private static IndexSize measureIndex(TableState table, IndexLayout layout) {
        StoredIndex index = Objects.requireNonNull(table.getIndexes().findIndex(layout.getId()));
        return new IndexSize(
                layout.getDefinition().name(),
                index.runs().size(),
                index.countEntries(),
                index.runs().stream()
                        .flatMap(run -> run.listObjects().stream())
                        .mapToLong(ObjectReference::getSizeBytes)
                        .sum(),
                index.listUncoveredFiles(table.getTree()).size());
    }
}
