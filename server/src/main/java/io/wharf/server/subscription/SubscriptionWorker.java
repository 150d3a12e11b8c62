package io.wharf.server.subscription;

import com.google.common.base.Joiner;
import io.wharf.common.FatalErrors;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.session.StorageErrors;
import io.wharf.store.StoreUnavailableException;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that runs one revision of a subscription, records its errors and retries. */
final class SubscriptionWorker {
    private static final Logger LOG = LoggerFactory.getLogger(SubscriptionWorker.class);
    private static final long MIN_RETRY_MILLIS = 100;
    private static final long MAX_RETRY_MILLIS = 5000;

    private final SubscriptionStore.Entry entry;
    private final Supplier<LocalSession> sessions;
    private final Thread thread;
    private volatile boolean stopped;
    private volatile long retryMillis = MIN_RETRY_MILLIS;
    private volatile @Nullable AutoCloseable runCanceller;

    SubscriptionWorker(SubscriptionStore.Entry entry, Supplier<LocalSession> sessions) {
        this.entry = entry;
        this.sessions = sessions;
        this.thread = Thread.ofPlatform().name("subscription-reader").daemon().start(this::runUntilStopped);
    }

    /** Does not wait. A late commit is harmless, because it compares the revision and the position. */
    void stopWorker() {
        stopped = true;
        LockSupport.unpark(thread);
        try {
            AutoCloseable canceller = runCanceller;
            if (canceller != null) {
                canceller.close();
            }
        } catch (Exception error) {
            LOG.warn("cannot cancel subscription {}", entry.definition().name(), error);
        }
    }

    private void runUntilStopped() {
        while (!stopped) {
            long startNanos = System.nanoTime();
            boolean copiesTables = !entry.definition().listUncopiedTables().isEmpty();
            try (LocalSession session = sessions.get();
                    Publisher publisher = new Publisher(entry.definition())) {
                runCanceller = () -> {
                    session.closeConnection();
                    publisher.close();
                };
                SubscriptionRun run = new SubscriptionRun(entry, publisher, session);
                if (stopped) {
                    return;
                } else if (copiesTables) {
                    run.copyTables();
                    return;
                }
                run.applyStream(() -> retryMillis = MIN_RETRY_MILLIS);
            } catch (ExecutionException | CompletionException error) {
                recordError(Objects.requireNonNull(error.getCause()));
            } catch (SQLException | InterruptedException | RuntimeException error) {
                recordError(error);
            }
            // A copy that keeps failing loads the publisher for at most half of the time.
            LockSupport.parkNanos(Math.max(
                    TimeUnit.MILLISECONDS.toNanos(retryMillis),
                    copiesTables && !stopped ? System.nanoTime() - startNanos : 0));
            retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
        }
    }

    private void recordError(Throwable failure) {
        Throwable error =
                failure instanceof StoreUnavailableException outage ? StorageErrors.translateError(outage) : failure;
        if (stopped) {
            return;
        } else if (!(error instanceof WharfException || error instanceof SQLException)) {
            FatalErrors.reportFailure(error);
        }
        String code = error instanceof WharfException local
                ? local.getSqlState().getCode()
                : error instanceof SQLException remote
                        ? String.valueOf(remote.getSQLState())
                        : SqlState.INTERNAL_ERROR.getCode();
        String message = code + ": "
                + (error instanceof WharfException local
                        ? Joiner.on("; ").skipNulls().join(local.getMessage(), local.getDetail(), local.getContext())
                        : error.getMessage());
        LOG.warn("subscription {} failed with {}", entry.definition().name(), message);
        try (LocalSession session = sessions.get()) {
            SubscriptionStore store = new SubscriptionStore(session);
            store.recordError(entry, message);
            // Conflicts, overload and outages pass without an operator.
            if (entry.definition().hasOption("disable_on_error") && !code.matches("(08|40|53|57).*")) {
                session.executeSql("BEGIN");
                store.replaceDefinition(entry, entry.definition().withOptions(Map.of("enabled", "false")));
                session.executeSql("COMMIT");
            }
        } catch (WharfException | StoreUnavailableException recordingError) {
            LOG.warn(
                    "cannot record the error of subscription {}: {}",
                    entry.definition().name(),
                    recordingError.getMessage());
        }
    }
}
