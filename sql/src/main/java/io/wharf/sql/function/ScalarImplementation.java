package io.wharf.sql.function;

import io.wharf.data.SessionContext;
import org.jspecify.annotations.Nullable;

/** Computes a scalar function on boxed values. */
@FunctionalInterface
public interface ScalarImplementation {
    @Nullable
    Object apply(@Nullable Object[] arguments, SessionContext session);
}
