package io.wharf.table.index;

import io.wharf.table.TableSnapshot;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.state.ProjectionAccess;
import io.wharf.table.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** What one index stores, how many files it does not cover yet, and the share of the table that its build has read. */
public record IndexSize(
        String indexName,
        long runCount,
        long entryCount,
        long sizeBytes,
        long uncoveredFileCount,
        double builtFraction) {
    public static List<IndexSize> measureIndexes(TableSnapshot snapshot) {
        TableState table = (TableState) snapshot;
        Stream<IndexSize> indexes = IndexLayout.listNamedLayouts(table.getDefinition()).stream()
                .filter(layout -> layout.isPrimaryKey()
                        ? !Objects.requireNonNull(table.getIndexes().findPrimaryIndex())
                                .isEmpty()
                        : layout.isStorable())
                .map(layout -> measureIndex(table, layout));
        return Stream.concat(
                        indexes,
                        ProjectionLayout.listNamedLayouts(table.getDefinition()).stream()
                                .map(layout -> measureProjection(table, layout)))
                .toList();
    }

    /** A projection serves no query before it is complete, so it covers all files or none. */
    private static IndexSize measureProjection(TableState table, ProjectionLayout layout) {
        ProjectionAccess.Status status = ProjectionAccess.describeProjection(table, layout);
        return new IndexSize(
                layout.getDefinition().name(),
                status.runCount(),
                status.entryCount(),
                status.sizeBytes(),
                status.isComplete() ? 0 : Math.max(1, countFiles(table)),
                status.builtFraction());
    }

    private static long countFiles(TableState table) {
        return table.measureSize().fileCount();
    }

    private static IndexSize measureIndex(TableState table, IndexLayout layout) {
        StoredIndex index = Objects.requireNonNull(table.getIndexes().findIndex(layout.getId()));
        int uncoveredFileCount = IndexMaintenance.listFilesToCover(table, index).size();
        return new IndexSize(
                layout.getDefinition().name(),
                index.runs().size(),
                index.countEntries(),
                index.runs().stream().mapToLong(IndexRun::computeObjectBytes).sum(),
                uncoveredFileCount,
                uncoveredFileCount == 0 ? 1 : 1 - (double) uncoveredFileCount / countFiles(table));
    }
}
