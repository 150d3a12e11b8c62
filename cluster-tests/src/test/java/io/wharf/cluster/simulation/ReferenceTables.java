package io.wharf.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.TableSnapshot;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Two tables {@code (id bigint PRIMARY KEY)}. The id of a child refers to that of a parent. */
final class ReferenceTables {
    private static final int KEY_COUNT = 3;
    private static final List<ColumnDefinition> COLUMNS = List.of(new ColumnDefinition(1, "id", SqlType.BIGINT, true));
    private static final TableDefinition PARENTS =
            new TableDefinition(101, "public", "parents", COLUMNS, List.of(0), 2);
    private static final TableDefinition CHILDREN = new TableDefinition(
                    102, "public", "children", COLUMNS, List.of(0), 2)
            .withForeignKeys(List.of(new ForeignKey(
                    "link",
                    List.of(1),
                    PARENTS.id(),
                    List.of(1),
                    false,
                    ForeignKey.Action.NO_ACTION,
                    ForeignKey.Action.NO_ACTION,
                    List.of(),
                    ForeignKey.Deferral.NOT_DEFERRABLE,
                    ForeignKey.State.VALID)));

    private ReferenceTables() {}

    /** Asserts that {@code state} has no orphan, and returns a change that creates none in it. */
    static Workspace stageRandomChange(DatabaseState state, RandomGenerator random) {
        Workspace workspace = Workspace.begin(state);
        if (state.findTableState(PARENTS.id()) == null) {
            return workspace.applySchemaChanges(
                    List.of(new SchemaChange.CreateRelation(PARENTS), new SchemaChange.CreateRelation(CHILDREN)));
        }
        RowBatch keys = RowBatch.of(
                List.of(SqlType.BIGINT),
                LongStream.range(0, KEY_COUNT).mapToObj(List::of).toList());
        long[] parents = state.getTable(PARENTS.id()).findKeys(keys);
        long[] children = state.getTable(CHILDREN.id()).findKeys(keys);
        assertThat(IntStream.range(0, KEY_COUNT))
                .as("orphans at version %d", state.getVersion())
                .noneMatch(id -> children[id] != TableSnapshot.ABSENT && parents[id] == TableSnapshot.ABSENT);

        int id = random.nextInt(KEY_COUNT);
        boolean changesChild =
                children[id] != TableSnapshot.ABSENT || (parents[id] != TableSnapshot.ABSENT && random.nextBoolean());
        long address = changesChild ? children[id] : parents[id];
        try (TableWriter writer = workspace.openWriter(
                (changesChild ? CHILDREN : PARENTS).id(), TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            var _ = address == TableSnapshot.ABSENT
                    ? writer.appendRows(keys.gather(new int[] {id}, 1))
                    : writer.deleteRows(new long[] {address}, 1);
            return writer.finish();
        }
    }
}
