package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.protobuf.ByteString;
import io.wharf.data.RelationDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.ProjectionReader;
import io.wharf.table.projection.state.ProjectionAccess;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares projections with scans, without a query plan. */
final class ProjectionContents {
    private static final ProjectionReader.Selection ALL_ENTRIES = new ProjectionReader.Selection(
            new RowBatch(List.of(), 1), new long[] {Long.MIN_VALUE, Long.MAX_VALUE}, true);

    private ProjectionContents() {}

    /** Asserts that each projection that {@code snapshot} offers has the entries of its table's rows, and returns their number. */
    static int assertEqualToScans(DatabaseSnapshot snapshot) {
        int comparedCount = 0;
        for (RelationDefinition relation : snapshot.getCatalog().getRelations()) {
            if (relation instanceof TableDefinition definition) {
                TableState table = (TableState) snapshot.getTable(definition.id());
                for (ProjectionLayout layout : ProjectionLayout.listLayouts(definition)) {
                    Optional<ProjectionReader> reader = ProjectionAccess.findReader(snapshot, table, layout);
                    reader.ifPresent(present -> assertEqualToScan(present, table, layout));
                    comparedCount += reader.isPresent() ? 1 : 0;
                }
            }
        }
        return comparedCount;
    }

    private static void assertEqualToScan(ProjectionReader reader, TableState table, ProjectionLayout layout) {
        Multiset<List<Object>> expected = HashMultiset.create();
        for (TableSegment segment : table.getTree().listSegments()) {
            addRows(layout.computeEntries(segment.loadLiveRows(layout.getInputColumns(), 0)), expected);
        }
        List<Integer> columnIndexes = IntStream.range(
                        0, layout.getShape().columnTypes().size())
                .boxed()
                .toList();
        Multiset<List<Object>> actual = HashMultiset.create();
        reader.readRows(ALL_ENTRIES, columnIndexes, ProjectionReader.TimeOrder.UNORDERED, null)
                .readAllBatches()
                .forEach(batch -> addRows(batch, actual));
        String name = layout.getDefinition().name();
        assertThat(Multisets.difference(expected, actual).stream().limit(5))
                .as("missing entries of %s", name)
                .isEmpty();
        assertThat(Multisets.difference(actual, expected).stream().limit(5))
                .as("unexpected entries of %s", name)
                .isEmpty();
    }

    private static void addRows(RowBatch batch, Multiset<List<Object>> output) {
        IntStream.range(0, batch.rowCount())
                .forEach(index -> output.add(batch.getRow(index).stream()
                        .map(ProjectionContents::wrapBytes)
                        .toList()));
    }

    private static @Nullable Object wrapBytes(@Nullable Object value) {
        return value instanceof byte[] bytes ? ByteString.copyFrom(bytes) : value;
    }
}
