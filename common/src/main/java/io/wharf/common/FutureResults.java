package io.wharf.common;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Waits for futures as if their tasks had run on the calling thread. */
public final class FutureResults {
    private FutureResults() {}

    /** Waits for {@code future}, and throws its exception unwrapped. */
    @CanIgnoreReturnValue
    public static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }
}
