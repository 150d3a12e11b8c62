package io.wharf.commit.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.LargeCommits;
import io.wharf.commit.proto.OwnerRequest;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.TableStorage;
import io.wharf.table.state.DatabaseState;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateTransitionsTest {
    private static final int QUEUED_COMMIT_COUNT = 100;

    @Test
    void speculationAddsABoundedAmountOfRows(@TempDir Path directory) {
        try (DuckDbInstance duckDb = DuckDbInstance.open(
                        new DuckDbSettings(1, 1L << 30, directory.resolve("spill"), List.of(directory), false));
                TableStorage storage = new TableStorage(
                        new InMemoryObjectStore(), duckDb, TableStorage.Options.createDefault(directory, 1 << 20))) {
            DatabaseState empty = DatabaseState.createEmpty(storage, "databases/test/");
            DatabaseState state =
                    empty.applyChanges(LargeCommits.createTable(empty)).withVersion(1);
            PendingRequest commit = PendingRequest.parseRequest(OwnerRequest.newBuilder()
                    .setCommit(OwnerRequest.Commit.newBuilder()
                            .setChanges(LargeCommits.createInsert(state).toByteString()))
                    .build());
            StateTransitions transitions = new StateTransitions();
            transitions.startSpeculation(state);

            int speculationCount = 0;
            while (speculationCount < QUEUED_COMMIT_COUNT && transitions.trySpeculate(() -> commit)) {
                speculationCount++;
            }

            assertThat(speculationCount).isBetween(2, QUEUED_COMMIT_COUNT / 2);
        }
    }
}
