package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Small writes arrive faster than their node can read the key indexes that are not in its cache. */
class UncachedKeyOverloadTest extends InProcessCluster {
    @Test
    void refusesTheExcessWrites() {
        InProcessNode owner = startNode("ingest-0");
        owner.createCounters(DATABASE).putDescendingFile();
        InProcessNode writer = startNode("ingest-1");
        CounterTable table = writer.openCounters(DATABASE);
        Gate indexReads = new Gate();
        writer.store.injectAlways(FaultyStore.Operation.READ, ".parquet", request -> {
            indexReads.passGate();
            return request.get();
        });
        List<CompletableFuture<Long>> writes = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            long id = index;
            writes.add(runInBackground(() -> table.putCounter(id, 2)));
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        }
        boolean wasRefused = writes.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .anyMatch(write -> write.exceptionNow() instanceof WharfException error
                        && error.getSqlState() == SqlState.INSUFFICIENT_RESOURCES);
        indexReads.openGate();
        writes.forEach(write -> getResult(write.exceptionally(_ -> 0L)));
        assertThat(wasRefused).as("a refusal within 10 s").isTrue();
    }
}
