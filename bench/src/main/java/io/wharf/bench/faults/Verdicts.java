package io.wharf.bench.faults;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** Receives the result of each check. */
@FunctionalInterface
interface Verdicts {
    /** {@code violation} is null if the promise was kept. */
    void reportVerdict(Promise promise, @Nullable String violation);

    /** Reports the formatted violation unless {@code kept}. */
    @FormatMethod
    default void checkPromise(Promise promise, boolean kept, String format, @Nullable Object... arguments) {
        reportVerdict(promise, kept ? null : format.formatted(arguments));
    }
}
