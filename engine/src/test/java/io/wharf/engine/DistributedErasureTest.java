package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.table.partial.BaseUsage;
import io.wharf.table.state.DatabaseState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A distributed update copies unflushed rows, with the deleted ones, into a file that its partial rows inherit from. */
@Tag("slow")
class DistributedErasureTest extends EngineTestBase {
    private final TestWriteGroup group = new TestWriteGroup();

    @Override
    TestWriteGroup getWriteGroup() {
        return group;
    }

    @Test
    void vacuumRewritesTheRowsOfAnUpdateThatStartsMeanwhile() {
        cluster.setMinInheritedColumnCount(1);
        local.execute("CREATE TABLE people (id int PRIMARY KEY, score int, name text, note text)");
        local.execute("INSERT INTO people SELECT i, 0 FROM generate_series(1, 40000) i");
        local.execute("INSERT INTO people VALUES (-1, 0, 'erased'), (-2, -5, 'kept')");
        local.execute("DELETE FROM people WHERE id IN (-1, 1)");
        Set<String> updateKeys = ConcurrentHashMap.newKeySet();
        AtomicBoolean hasStarted = new AtomicBoolean();
        cluster.beforePut = key -> {
            if (key.endsWith(".parquet") && hasStarted.compareAndSet(false, true)) {
                remote.execute("UPDATE people SET score = score + 1 WHERE coalesce(length(note), 0) + score < 0");
                updateKeys.addAll(listBaseKeys());
            }
        };

        local.execute("VACUUM FULL people");

        assertThat(group.remoteQueryCount).hasPositiveValue();
        assertThat(updateKeys).isNotEmpty();
        assertThat(listBaseKeys()).doesNotContainAnyElementsOf(updateKeys);
        assertThat(local.query("SELECT score, name FROM people WHERE id < 0")).containsExactly("-4|kept");
    }

    private List<String> listBaseKeys() {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            DatabaseState state = pin.getState();
            BaseUsage usage = new BaseUsage(state.getTable(state.getCatalog()
                    .findRelation("public", "people")
                    .orElseThrow()
                    .id()));
            return usage.getPartialSegments().stream()
                    .flatMap(segment -> usage.listRetiredBases(segment).stream())
                    .toList();
        }
    }
}
