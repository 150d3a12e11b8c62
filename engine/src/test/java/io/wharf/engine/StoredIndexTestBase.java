package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.table.index.IndexMaintenance;
import io.wharf.table.proto.TransactionChanges;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Has small files and no column cache, so that the local executor reads files only through stored indexes. */
abstract class StoredIndexTestBase extends EngineTestBase {
    @Override
    TestWriteGroup getWriteGroup() {
        return new TestWriteGroup();
    }

    @Override
    boolean hasColumnCache() {
        return false;
    }

    /** Commits up to {@code maxStepCount} steps for each index of the table, as maintenance would. */
    void advanceIndexes(String tableName, int maxStepCount) {
        Database database = cluster.openDatabase(databaseName);
        boolean hasAdvanced = true;
        for (int stepCount = 0; hasAdvanced && stepCount < maxStepCount; stepCount++) {
            try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
                IndexMaintenance indexes = new IndexMaintenance(
                        pin.getState(),
                        pin.getState()
                                .getCatalog()
                                .findRelation("public", tableName)
                                .orElseThrow()
                                .id());
                List<Supplier<TransactionChanges>> steps = indexes.listLayoutIds().stream()
                        .flatMap(id -> indexes.findNextStep(id, IndexMaintenance.BuildOrder.NEWEST_FIRST).stream())
                        .toList();
                steps.forEach(step -> database.commitMaintenance(step.get()));
                hasAdvanced = !steps.isEmpty();
            }
        }
    }

    /** Returns the names of the stored indexes that {@code sql} searches, with commas. */
    String findSearchedIndexes(String sql) {
        String prefix = "Stored indexes: ";
        return local.query("EXPLAIN " + sql).stream()
                .filter(line -> line.startsWith(prefix))
                .map(line -> line.substring(prefix.length()))
                .collect(Collectors.joining());
    }

    void assertSameAsScan(TestSession session, String sql) {
        List<String> rows = session.query(sql);
        session.execute("SET enable_local_executor = off");
        assertThat(rows).as(sql).isEqualTo(session.query(sql));
        session.execute("RESET enable_local_executor");
    }
}
