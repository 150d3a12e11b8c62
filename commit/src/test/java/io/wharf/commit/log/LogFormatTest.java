package io.wharf.commit.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wharf.commit.proto.LogEntry;
import io.wharf.commit.proto.LoggedTransaction;
import io.wharf.commit.proto.RevokedUploads;
import io.wharf.common.WharfException;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LogFormatTest {
    @Test
    void detectsEveryDamagedByteAndTruncation() {
        LogEntry entry = LogEntry.newBuilder()
                .setVersion(9)
                .setEpoch(2)
                .addTransactions(LoggedTransaction.newBuilder().setNonce(5).setChanges(ByteString.copyFromUtf8("rows")))
                .build();
        ByteString content = StoredEntry.encodeEntry(entry).content();
        assertThat(StoredEntry.decodeEntry(content, "slot").entry()).isEqualTo(entry);
        for (int index = 0; index < content.size(); index++) {
            byte[] damaged = content.toByteArray();
            damaged[index] ^= 1;
            for (ByteString invalid : List.of(ByteString.copyFrom(damaged), content.substring(0, index))) {
                assertThatThrownBy(() -> StoredEntry.decodeEntry(invalid, "slot"))
                        .isInstanceOf(WharfException.class)
                        .hasMessageStartingWith("slot ");
            }
        }
    }

    @Test
    void keepsTheLargestFenceWithinTheSizeThatTrimmingInspects() {
        StoredEntry fence = StoredEntry.encodeEntry(LogEntry.newBuilder()
                .setVersion(Long.MAX_VALUE)
                .setEpoch(LogHead.DROPPED_EPOCH)
                .setPreviousHash(-1)
                .build());
        assertThat(fence.isFence()).isTrue();
        assertThat(fence.content().size()).isLessThanOrEqualTo(ManifestLog.MAX_FENCE_BYTES);
    }

    @Test
    void raisesTheFloorOnlyUpToTheCheckpoint() {
        LogRoot root = LogRoot.INITIAL.withCheckpoint(10, "key");
        assertThat(root.raiseFloor(20, Duration.ZERO).floorVersion()).isEqualTo(10);
        assertThat(root.raiseFloor(7, Duration.ZERO)
                        .raiseFloor(3, Duration.ZERO)
                        .floorVersion())
                .isEqualTo(7);
    }

    @Test
    void raisesTheFloorOnlyToCheckpointsOlderThanTheRetention() {
        LogRoot root = LogRoot.INITIAL.withRetention(Duration.ofMinutes(160));
        for (int minute = 1; minute <= 1000; minute++) {
            root = root.withCheckpoint(minute, "key").raiseFloor(minute, Duration.ofMinutes(1));

            assertThat(root.floorVersion()).isBetween(Math.max(0L, minute - 170), Math.max(0L, minute - 160));
            assertThat(Objects.requireNonNull(root.history()).samples()).hasSizeLessThanOrEqualTo(17);
        }
    }

    @Test
    void readsARootWithoutAHistoryRetention() {
        ObjectStore store = new InMemoryObjectStore();
        store.putObject("databases/old/root", ByteString.copyFromUtf8("""
            {"formatVersion": 1, "value":
              {"checkpointVersion": 9, "checkpointKey": "key", "floorVersion": 7, "trimmedVersion": 5, "dropped": false}}"""));

        assertThat(new ManifestLog(store, "old").readRoot()).isEqualTo(new LogRoot(9, "key", 7, 5, false, null));
    }

    @Test
    void continuesTheRetentionOfARootWithWallClockSamples() {
        ObjectStore store = new InMemoryObjectStore();
        store.putObject("databases/old/root", ByteString.copyFromUtf8("""
            {"formatVersion": 1, "value":
              {"checkpointVersion": 9, "checkpointKey": "key", "floorVersion": 2, "trimmedVersion": 2, "dropped": false,
               "history": {"seconds": 3600, "samples": [{"version": 5, "epochMillis": 1799000000000}]}}}"""));
        LogRoot root = new ManifestLog(store, "old").readRoot();

        assertThat(root.raiseFloor(9, Duration.ofMinutes(59)).floorVersion()).isEqualTo(2);
        assertThat(root.raiseFloor(9, Duration.ofMinutes(60)).floorVersion()).isEqualTo(5);
    }

    @Test
    void mergesRevocationsIntoTheirUnion() {
        Random random = new Random(1);
        for (int trial = 0; trial < 200; trial++) {
            RevokedUploads first = createRevocation(random);
            RevokedUploads second = createRevocation(random);
            RevokedUploads merged = UploadLeases.mergeRevocations(first, second);
            for (long version = 0; version < 12; version++) {
                assertThat(UploadLeases.isRevoked(merged, version))
                        .isEqualTo(UploadLeases.isRevoked(first, version) || UploadLeases.isRevoked(second, version));
            }
        }
    }

    @Test
    void parsesItsOwnTransactionIds() {
        TransactionId id = new TransactionId(3, 1200, Long.MIN_VALUE + 17);
        assertThat(TransactionId.parseId(id.toString())).isEqualTo(id);
    }

    private static RevokedUploads createRevocation(Random random) {
        int horizonVersion = random.nextInt(10);
        return RevokedUploads.newBuilder()
                .setHorizonVersion(horizonVersion)
                .addAllKeptVersions(LongStream.range(0, horizonVersion)
                        .filter(version -> random.nextBoolean())
                        .boxed()
                        .toList())
                .build();
    }
}
