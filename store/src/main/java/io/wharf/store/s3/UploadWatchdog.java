package io.wharf.store.s3;

import com.google.common.base.Throwables;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;

/**
 * Repeats an upload whose connection stops taking its body. The socket timeout covers only reads, and a timeout for the
 * whole request would fail uploads on a slow link.
 */
final class UploadWatchdog {
    /** Doubles with each attempt. */
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Applies outside the body, whose last bytes may still stall. It exceeds the socket timeout. */
    private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final int MAX_ATTEMPT_COUNT = 3;

    private final Payload payload;
    private volatile long lastReadNanos = System.nanoTime();
    private volatile boolean sendingBody;

    private UploadWatchdog(Payload payload) {
        this.payload = payload;
    }

    /** Returns the result of {@code upload}, which must be idempotent. */
    static <T> T runUpload(Payload payload, Function<RequestBody, T> upload) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            Optional<T> result = new UploadWatchdog(payload).tryUpload(upload, STALL_TIMEOUT_NANOS << attempt);
            if (result.isPresent()) {
                return result.get();
            }
        }
        throw SdkClientException.create("the upload stalled on " + MAX_ATTEMPT_COUNT + " connections");
    }

    private <T> Optional<T> tryUpload(Function<RequestBody, T> upload, long timeoutNanos) {
        FutureTask<T> task =
                new FutureTask<>(() -> upload.apply(new Payload(this::openBody, payload.sizeBytes()).createBody()));
        Thread.startVirtualThread(task);
        try {
            while (System.nanoTime() - lastReadNanos < (sendingBody ? timeoutNanos : RESPONSE_TIMEOUT_NANOS)) {
                try {
                    return Optional.of(task.get(1, TimeUnit.SECONDS));
                } catch (TimeoutException e) {
                    // The loop checks the progress.
                }
            }
            return Optional.empty();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw AbortedException.create("interrupted during an upload", e);
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw new IllegalStateException(e);
        } finally {
            // Interrupting a virtual thread closes the socket on which it blocks.
            task.cancel(true);
        }
    }

    private InputStream openBody() {
        return new FilterInputStream(payload.content().newStream()) {
            private long remainingBytes = payload.sizeBytes();

            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                int byteCount = super.read(buffer, offset, length);
                remainingBytes -= Math.max(0, byteCount);
                lastReadNanos = System.nanoTime();
                sendingBody = byteCount >= 0 && remainingBytes > 0;
                return byteCount;
            }
        };
    }
}
