package io.wharf.commit.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wharf.commit.proto.LoggedTransaction;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.TableStorage;
import io.wharf.table.write.Changes;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogFollowerTest {
    /** Only the first three entries are stored, so the final version shows whether the follower replayed the log. */
    @ParameterizedTest
    @CsvSource({"1000, 3", "1000000, 100"})
    void skipsToTheCheckpointOnlyIfTheLogBeforeItIsLarge(
            int entryBytes, long expectedVersion, @TempDir Path directory) {
        ManifestLog log = new ManifestLog(new InMemoryObjectStore(), "test");
        try (DuckDbInstance duckDb = DuckDbInstance.open(
                        new DuckDbSettings(1, 1L << 30, directory.resolve("spill"), List.of(directory), false));
                TableStorage storage = new TableStorage(
                        log.getStore(), duckDb, TableStorage.Options.createDefault(directory, 1 << 20))) {
            LogFollower follower = new LogFollower(log, storage);
            LogHead head = follower.appendFence(1);
            ByteString changes = Changes.createSealTail(1).toBuilder()
                    .addAllSealedTableIds(Collections.nCopies(entryBytes, 1L))
                    .build()
                    .toByteString();
            while (head.getVersion() < 100) {
                StoredEntry entry = StoredEntry.encodeEntry(head.startEntry(1)
                        .addTransactions(LoggedTransaction.newBuilder().setChanges(changes))
                        .build());
                if (entry.getVersion() <= 3) {
                    log.appendEntry(entry);
                }
                head = head.advanceTo(entry, head.state());
            }
            assertThat(Checkpoints.publishCheckpoint(log, head, null)).isPresent();

            follower.readToEnd();

            assertThat(follower.getHead().getVersion()).isEqualTo(expectedVersion);
        }
    }

    /** The root is unreadable, so only a follower that reads it fails. An entry that the owner has put may have been trimmed. */
    @Test
    void readsNoRootOnTheOwnersNodeUntilItsNextPut(@TempDir Path directory) {
        ManifestLog log = new ManifestLog(new InMemoryObjectStore(), "test");
        try (DuckDbInstance duckDb = DuckDbInstance.open(
                        new DuckDbSettings(1, 1L << 30, directory.resolve("spill"), List.of(directory), false));
                TableStorage storage = new TableStorage(
                        log.getStore(), duckDb, TableStorage.Options.createDefault(directory, 1 << 20))) {
            LogFollower follower = new LogFollower(log, storage);
            LogHead head = follower.appendFence(1);
            log.getStore().putObject(log.getDatabasePrefix() + "root", ByteString.copyFromUtf8("corrupt"));
            assertThatThrownBy(follower::readToEnd).hasMessageContaining("root");

            follower.setLocallyOwnedEpoch(1);
            follower.readToEnd();

            follower.recordLocalPut(head.getVersion() + 1);
            assertThatThrownBy(follower::readToEnd).hasMessageContaining("root");
        }
    }
}
