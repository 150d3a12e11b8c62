package io.wharf.catalog;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A backup's request that changes of the access policy and resets of sequences wait briefly. It is only a hint: the backup still checks
 * what has changed. The first writer that has waited for the whole duration ends the pause, so that of a killed backup does not last.
 */
public final class PolicyPause implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PolicyPause.class);
    private static final String KEY = "catalog/backup-pause";
    private static final Duration MAX_DURATION = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final ObjectStore store;
    private boolean isRequested;

    public PolicyPause(ObjectStore store) {
        this.store = store;
    }

    /** Delays each change that starts from now on by up to {@code duration}, or until {@link #close}. */
    public void requestPause(Duration duration) {
        isRequested = true;
        tryRequest(() -> store.putObject(KEY, ByteString.copyFromUtf8(Long.toString(duration.toMillis()))));
    }

    @Override
    public void close() {
        if (isRequested) {
            isRequested = false;
            tryRequest(() -> store.deleteObject(KEY));
        }
    }

    public static void awaitEnd(ObjectStore store) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (Optional<Long> millis = readMillis(store); millis.isPresent(); millis = readMillis(store)) {
            if (stopwatch.elapsed().toMillis() >= Math.min(millis.get(), MAX_DURATION.toMillis())) {
                store.deleteObject(KEY);
                return;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    private static Optional<Long> readMillis(ObjectStore store) {
        return store.getObject(KEY)
                .map(object -> Longs.tryParse(object.content().toStringUtf8()));
    }

    private static void tryRequest(Runnable request) {
        try {
            request.run();
        } catch (StoreUnavailableException exception) {
            LOG.warn("cannot update {}: {}", KEY, exception.getMessage());
        }
    }
}
