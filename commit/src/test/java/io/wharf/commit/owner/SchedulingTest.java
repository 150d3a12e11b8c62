package io.wharf.commit.owner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.wharf.commit.proto.OwnerRequest;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Which queued requests join a batch: the groups' quotas. */
class SchedulingTest {
    private long nowNanos;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    };
    private final RequestQueue queue = new RequestQueue(ticker);

    @Test
    void refusesOnlyTheGroupWhoseBacklogPersists() {
        int refusalCount = 0;
        for (int batchIndex = 0; batchIndex < 80; batchIndex++) {
            for (int index = 0; index < RequestQueue.MAX_BATCH_REQUESTS + 30; index++) {
                refusalCount += queue.offerRequest(createCommit("dev", 1, 0)) ? 0 : 1;
            }
            for (int index = 0; index < 200; index++) {
                assertThat(queue.offerRequest(createCommit("ingest", 1, 0))).isTrue();
            }
            nowNanos += 250_000_000;
            assertThat(takeBatch()).hasSize(RequestQueue.MAX_BATCH_REQUESTS + 200);
        }
        assertThat(refusalCount).isPositive();
        assertThat(queue.takeAll()).hasSizeLessThan(RequestQueue.MAX_BATCH_REQUESTS);
    }

    @Test
    void refusesOnlyTheFloodingGroupAndServesOthersInTheNextBatch() {
        for (int index = 0; index < RequestQueue.MAX_QUEUED_REQUESTS; index++) {
            assertThat(queue.offerRequest(createCommit("dev", 1, 0))).isTrue();
        }
        assertThat(queue.offerRequest(createCommit("dev", 1, 0))).isFalse();
        PendingRequest ingest = createCommit("ingest", 1, 0);
        assertThat(queue.offerRequest(ingest)).isTrue();

        assertThat(takeBatch()).hasSize(RequestQueue.MAX_BATCH_REQUESTS + 1).contains(ingest);
        assertThat(queue.takeAll()).hasSize(RequestQueue.MAX_QUEUED_REQUESTS - RequestQueue.MAX_BATCH_REQUESTS);
    }

    @Test
    void limitsAGroupsBytesInTheQueueAndInABatch() {
        OwnerRequest.Builder large = OwnerRequest.newBuilder()
                .setGroupName("etl")
                .setCommit(OwnerRequest.Commit.newBuilder().setChanges(ByteString.copyFrom(new byte[1 << 20])));
        int acceptedCount = 0;
        while (queue.offerRequest(new PendingRequest(
                large.build(), createCommit("etl", 1, 0).changes(), List.of(), Set.of(), new CompletableFuture<>()))) {
            acceptedCount++;
        }
        assertThat(acceptedCount).isEqualTo(64);
        assertThat(takeBatch()).hasSize(4);

        queue.offerRequest(createCommit("ingest", 1, 0));
        assertThat(takeBatch()).hasSize(2);
        assertThat(takeBatch()).hasSize(1);
        nowNanos += RequestQueue.SOLE_WRITER_DELAY.toNanos();
        assertThat(takeBatch()).hasSize(4);
    }

    @Test
    void startsEachBatchWithThePredictedCommitsAndAlternatesTheFirstGroup() {
        List<String> firstGroupNames = new ArrayList<>();
        for (int batchIndex = 0; batchIndex < 6; batchIndex++) {
            List<PendingRequest> predictedCommits = new ArrayList<>();
            for (List<String> groupNames : List.of(List.of("etl", "ingest"), List.of("new" + batchIndex, "ingest"))) {
                groupNames.forEach(groupName -> queue.offerRequest(createCommit(groupName, 1, 0)));
                for (PendingRequest next = queue.predictNextCommit(); next != null; next = queue.predictNextCommit()) {
                    predictedCommits.add(next);
                }
            }
            assertThat(takeBatch()).hasSize(4).startsWith(predictedCommits.toArray(PendingRequest[]::new));
            firstGroupNames.add(predictedCommits.getFirst().request().getGroupName());
        }
        assertThat(firstGroupNames).containsExactly("etl", "ingest", "etl", "ingest", "etl", "ingest");
    }

    private List<PendingRequest> takeBatch() {
        return queue.takeBatch(_ -> true);
    }

    static PendingRequest createCommit(String groupName, long tableId, long token) {
        return PendingRequest.parseRequest(OwnerRequest.newBuilder()
                .setGroupName(groupName)
                .setCommit(OwnerRequest.Commit.newBuilder()
                        .setReservationToken(token)
                        .setChanges(TransactionChanges.newBuilder()
                                .addWrites(TableWrite.newBuilder().setTableId(tableId))
                                .build()
                                .toByteString()))
                .build());
    }
}
