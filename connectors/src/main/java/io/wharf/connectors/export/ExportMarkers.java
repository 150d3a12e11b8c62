package io.wharf.connectors.export;

import io.wharf.common.Cancellation;
import io.wharf.store.s3.ExternalBucket;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The marker objects of one export to a prefix. A cancelled statement abandons their request, and its cleanup waits for it. */
public final class ExportMarkers {
    /** It exists under a prefix from before the first file until after the last. */
    public static final String INCOMPLETE_MARKER = "_INCOMPLETE";

    private static final String SUCCESS_MARKER = "_SUCCESS";

    /** The last request that was started, and so may have taken effect. */
    private enum Stage {
        UNCLAIMED,
        CLAIMING,
        CLAIMED,
        WRITING_SUCCESS,
        RELEASING
    }

    private final ExternalBucket bucket;
    private final String prefix;
    private final String exportId = UUID.randomUUID().toString();
    private Stage stage = Stage.UNCLAIMED;
    private CompletableFuture<Boolean> lastRequest = CompletableFuture.completedFuture(true);

    ExportMarkers(ExternalBucket bucket, String prefix) {
        this.bucket = bucket;
        this.prefix = prefix;
    }

    /** Returns false if another export has the prefix. */
    boolean claimPrefix() {
        boolean isClaimed = sendRequest(Stage.CLAIMING, this::putIncompleteMarker);
        stage = isClaimed ? Stage.CLAIMED : Stage.UNCLAIMED;
        return isClaimed;
    }

    void markSuccess() {
        var _ = sendRequest(Stage.WRITING_SUCCESS, () -> bucket.putTextIfAbsent(prefix + SUCCESS_MARKER, ""));
        var _ = sendRequest(Stage.RELEASING, () -> {
            releasePrefix();
            return true;
        });
    }

    /** Returns whether the prefix is this export's. It then has {@link #INCOMPLETE_MARKER}, and no other marker of this export. */
    boolean prepareCleanup() {
        var _ = lastRequest.exceptionally(_ -> false).join();
        return switch (stage) {
            case UNCLAIMED -> false;
            case CLAIMING -> bucket.hasText(prefix + INCOMPLETE_MARKER, exportId);
            case CLAIMED -> true;
            case WRITING_SUCCESS, RELEASING -> {
                if (stage == Stage.RELEASING) {
                    // Without the marker, a load could take some of the files for all.
                    var _ = putIncompleteMarker();
                }
                bucket.deleteObject(prefix + SUCCESS_MARKER);
                yield true;
            }
        };
    }

    void releasePrefix() {
        bucket.deleteObject(prefix + INCOMPLETE_MARKER);
    }

    private boolean putIncompleteMarker() {
        return bucket.putTextIfAbsent(prefix + INCOMPLETE_MARKER, exportId);
    }

    private boolean sendRequest(Stage nextStage, Supplier<Boolean> request) {
        Cancellation.checkWait();
        stage = nextStage;
        lastRequest = CompletableFuture.supplyAsync(request, Thread::startVirtualThread);
        return Cancellation.awaitCancellably(lastRequest);
    }
}
