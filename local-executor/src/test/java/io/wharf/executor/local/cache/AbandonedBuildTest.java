package io.wharf.executor.local.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The queued column loads of a cancelled statement, while storage answers none of their reads. */
class AbandonedBuildTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int BUILD_COUNT = 2 * Runtime.getRuntime().availableProcessors();

    private final LoaderPools pools = new LoaderPools();
    private final CompletableFuture<String> storageReply = new CompletableFuture<>();
    private final Cancellation cancelled = new Cancellation();

    @AfterEach
    void closePools() {
        storageReply.complete("");
        pools.close();
    }

    @Test
    void leaveTheLoadersToLaterStatementsAndStillFinish() {
        List<CompletableFuture<String>> abandoned = requestAbandonedBuilds();
        LazyStructure<String> later = new LazyStructure<>(() -> "later", pools);

        assertThat(later.requestBuild(1, new Cancellation())).succeedsWithin(TIMEOUT);

        storageReply.complete("loaded");
        assertThat(abandoned)
                .allSatisfy(build -> assertThat(build).succeedsWithin(TIMEOUT).isEqualTo("loaded"));
    }

    @Test
    void regainTheirPriorityAtTheNextRequest() {
        var _ = requestAbandonedBuilds();
        LazyStructure<String> retried = new LazyStructure<>(() -> "retried", pools);
        var _ = retried.requestBuild(1, cancelled);
        // The loaders take builds in order, so they have taken the earlier ones when this one ends.
        assertThat(new LazyStructure<>(() -> "", pools).requestBuild(1, new Cancellation()))
                .succeedsWithin(TIMEOUT);

        assertThat(retried.requestBuild(1, new Cancellation())).succeedsWithin(TIMEOUT);
    }

    private List<CompletableFuture<String>> requestAbandonedBuilds() {
        cancelled.cancel(new WharfException(SqlState.QUERY_CANCELED, "injected timeout"));
        Supplier<String> builder = storageReply::join;
        return Stream.generate(() -> new LazyStructure<>(builder, pools).requestBuild(1, cancelled))
                .limit(BUILD_COUNT)
                .toList();
    }
}
