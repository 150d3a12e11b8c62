package io.wharf.connectors.subscription;

import io.wharf.catalog.TaskAttempts;
import io.wharf.common.FatalErrors;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.session.StorageErrors;
import io.wharf.store.StoreUnavailableException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that runs one revision of a subscription, records its errors and retries. */
final class SubscriptionWorker {
    private static final Logger LOG = LoggerFactory.getLogger(SubscriptionWorker.class);
    private static final long MIN_RETRY_MILLIS = 100;
    private static final long MAX_RETRY_MILLIS = 5000;
    private static final int MAX_MESSAGE_LENGTH = 2000;

    /** Conflicts, overload, outages and a slot that an earlier worker still holds pass without an operator. */
    private static final Pattern TRANSIENT_CODES = Pattern.compile("(08|40|53|57|58|55006|55P03).*");

    /** Runs a task that counts as an attempt of the subscription; see {@link TaskAttempts}. */
    interface AttemptRecorder {
        boolean runAttempt(Supplier<Boolean> task);
    }

    private interface Step {
        boolean runStep() throws SQLException, InterruptedException, ExecutionException;
    }

    private final SubscriptionStore.Entry entry;
    private final Supplier<LocalSession> sessions;
    private final AttemptRecorder attempts;
    private final Thread thread;
    private long isolationPosition;
    private boolean needsSingleCommit;
    private volatile boolean stopped;
    private volatile long retryMillis = MIN_RETRY_MILLIS;
    private volatile @Nullable AutoCloseable runCanceller;

    SubscriptionWorker(SubscriptionStore.Entry entry, Supplier<LocalSession> sessions, AttemptRecorder attempts) {
        this.attempts = attempts;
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
            boolean copiesTables = needsSingleCommit
                    || !entry.definition().listUncopiedTables().isEmpty();
            try (LocalSession session = sessions.get();
                    Publisher publisher = new Publisher(entry.definition(), true)) {
                runCanceller = () -> {
                    session.closeConnection();
                    publisher.cancelRequest();
                };
                if (stopped || !tryRun(publisher, session, copiesTables)) {
                    return;
                }
            } catch (SQLException | RuntimeException error) {
                recordError(error, false);
            }
            // A copy that keeps failing loads the publisher for at most half of the time.
            LockSupport.parkNanos(Math.max(
                    TimeUnit.MILLISECONDS.toNanos(retryMillis),
                    copiesTables && !stopped ? System.nanoTime() - startNanos : 0));
            retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
        }
    }

    /** Returns true if another run must follow, and false if the run has changed the definition, for which another worker takes over. */
    private boolean tryRun(Publisher publisher, LocalSession session, boolean copiesTables) {
        SubscriptionRun run =
                new SubscriptionRun(entry, publisher, session, isolationPosition, () -> retryMillis = MIN_RETRY_MILLIS);
        try (run) {
            if (copiesTables) {
                return runAttempt(() -> {
                    run.copyTables();
                    return false;
                });
            }
            // Only the end of the backlog shows that the run is past whatever has ended an earlier node.
            if (!runAttempt(run::applyBacklog)) {
                return run.hasRemainingRange();
            }
            return runAttempt(() -> {
                run.applyStream(Long.MAX_VALUE);
                return false;
            });
        } catch (RuntimeException failure) {
            Throwable error = failure;
            while (error instanceof CompletionException || error instanceof ExecutionException) {
                error = Objects.requireNonNull(error.getCause());
            }
            boolean retriesSeparately = !copiesTables
                    && !run.isPublisherReverted()
                    && run.getUncommittedPosition() != 0
                    && (error instanceof WharfException || error instanceof SQLException)
                    && !getErrorCode(error).matches("(08|40|57).*");
            if (run.needsSingleCommit()) {
                needsSingleCommit = true;
            } else if (retriesSeparately) {
                // The transactions before the failing one must commit, because its remedy may not suit them.
                isolationPosition = run.getUncommittedPosition();
            } else {
                recordError(error, run.isPublisherReverted());
            }
            return true;
        }
    }

    private boolean runAttempt(Step step) {
        return attempts.runAttempt(() -> {
            try {
                return step.runStep();
            } catch (SQLException | InterruptedException | ExecutionException error) {
                throw new CompletionException(error);
            }
        });
    }

    private void recordError(Throwable failure, boolean isPublisherReverted) {
        Throwable error =
                failure instanceof StoreUnavailableException outage ? StorageErrors.translateError(outage) : failure;
        if (stopped) {
            return;
        } else if (!(error instanceof WharfException || error instanceof SQLException)) {
            FatalErrors.reportFailure(error);
        }
        String code = getErrorCode(error);
        String message = code + ": "
                + (error instanceof WharfException local
                        ? Stream.of(local.getMessage(), local.getDetail(), local.getContext(), local.getHint())
                                .filter(Objects::nonNull)
                                .map(SubscriptionWorker::shortenText)
                                .collect(Collectors.joining("; "))
                        : shortenText(String.valueOf(error.getMessage())));
        LOG.warn("subscription {} failed with {}", entry.definition().name(), message);
        Map<String, String> options = new HashMap<>();
        if (isPublisherReverted) {
            options.put(Subscription.REVERTED_OPTION, "true");
        }
        if (entry.definition().hasOption("disable_on_error")
                && !TRANSIENT_CODES.matcher(code).matches()
                && !(error instanceof WharfException local && TaskAttempts.isSuspension(local))) {
            options.put("enabled", "false");
        }
        try (LocalSession session = sessions.get()) {
            SubscriptionStore store = new SubscriptionStore(session);
            store.recordError(entry, message);
            if (!options.isEmpty()) {
                store.commitDefinition(entry, entry.definition().withOptions(options));
            }
        } catch (WharfException | StoreUnavailableException recordingError) {
            LOG.warn(
                    "cannot record the error of subscription {}: {}",
                    entry.definition().name(),
                    recordingError.getMessage());
        }
    }

    private static String getErrorCode(Throwable error) {
        return error instanceof WharfException local
                ? local.getSqlState().getCode()
                : error instanceof SQLException remote
                        ? String.valueOf(remote.getSQLState())
                        : SqlState.INTERNAL_ERROR.getCode();
    }

    /** A message can quote a value of any size. */
    private static String shortenText(String text) {
        return text.codePointCount(0, text.length()) <= MAX_MESSAGE_LENGTH
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MAX_MESSAGE_LENGTH)) + "...";
    }
}
