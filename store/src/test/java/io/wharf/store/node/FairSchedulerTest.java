package io.wharf.store.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.common.ThreadScheduling;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairSchedulerTest {
    @Test
    void servesGroupsEquallyByCostAndBoundsTheirQueues() {
        List<String> servedGroups = new CopyOnWriteArrayList<>();
        CompletableFuture<Void> started = new CompletableFuture<>();
        CompletableFuture<Void> release = new CompletableFuture<>();
        try (FairScheduler scheduler = new FairScheduler("test", 1, ThreadScheduling.DEFAULT)) {
            assertThat(scheduler.submitTask("blocker", 1, () -> {
                        started.complete(null);
                        release.join();
                    }))
                    .isTrue();
            started.join();
            long floodCount = IntStream.range(0, 5000)
                    .filter(_ -> scheduler.submitTask("flood", 4, () -> servedGroups.add("flood")))
                    .count();
            long lightCount = IntStream.range(0, 40)
                    .filter(_ -> scheduler.submitTask("light", 1, () -> servedGroups.add("light")))
                    .count();
            release.complete(null);

            assertThat(floodCount).isLessThan(5000);
            assertThat(lightCount).isEqualTo(40);
            await().until(() -> servedGroups.size() == floodCount + lightCount);
            assertThat(servedGroups.lastIndexOf("light")).isBetween(48, 50);
        }
    }
}
