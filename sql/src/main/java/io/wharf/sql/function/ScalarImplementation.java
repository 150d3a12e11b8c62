package io.wharf.sql.function;

import io.wharf.data.SessionContext;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * Computes a scalar function on boxed values. It is serialized for the query worker processes, so a lambda may capture
 * only records, lists and serializable values.
 */
@FunctionalInterface
public interface ScalarImplementation extends Serializable {
    @Nullable
    Object apply(@Nullable Object[] arguments, SessionContext session);
}
