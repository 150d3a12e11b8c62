package io.wharf.commit.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.Lease;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeaseBalancerTest {
    private static final Map<String, Long> LOADS = Map.of("hot1", 100L, "hot2", 90L);

    @Test
    void movesABusyDatabaseToANodeWithMoreButIdleOnes() {
        assertThat(LeaseBalancer.selectMoves(createDatabases("hot1", "hot2"), createDatabases("a", "b", "c"), LOADS))
                .isEqualTo(createDatabases("hot1"));
    }

    @Test
    void leavesTheOnlyBusyDatabaseAndMovesTheOthers() {
        assertThat(LeaseBalancer.selectMoves(createDatabases("a", "hot1", "b"), List.of(), LOADS))
                .isEqualTo(createDatabases("a", "b"));
    }

    @Test
    void ignoresASmallImbalance() {
        assertThat(LeaseBalancer.selectMoves(createDatabases("a", "hot1", "b"), createDatabases("hot2"), LOADS))
                .isEmpty();
    }

    private static List<DatabaseRecord> createDatabases(String... ids) {
        return Stream.of(ids)
                .map(id -> new DatabaseRecord(id, id, "ingest", new Lease("ingest", "ingest-0", 1, 1), false))
                .toList();
    }
}
