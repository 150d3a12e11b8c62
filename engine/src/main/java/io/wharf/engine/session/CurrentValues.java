package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Generator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The results of {@code currval} and {@code lastval} in one session. Thread-safe. */
final class CurrentValues {
    /** It lacks the latest value of {@link #lastCounterId}, so that consecutive values of one generator allocate nothing. */
    private final Map<Long, Long> valuesByCounterId = new HashMap<>(0);

    private boolean hasLastValue;
    private long lastCounterId;
    private long lastValue;

    synchronized void recordNextValue(Generator generator, long value) {
        if (hasLastValue && lastCounterId != generator.counterId()) {
            valuesByCounterId.put(lastCounterId, lastValue);
        }
        hasLastValue = true;
        lastCounterId = generator.counterId();
        lastValue = value;
    }

    synchronized void recordSetValue(Generator generator, long value) {
        valuesByCounterId.put(generator.counterId(), value);
        if (lastCounterId == generator.counterId()) {
            lastValue = value;
        }
    }

    synchronized void discardValues() {
        valuesByCounterId.clear();
        hasLastValue = false;
    }

    /** See {@link io.wharf.data.SessionContext#getCurrentValue}. */
    synchronized long getValue(@Nullable Generator generator) {
        if (hasLastValue && (generator == null || generator.counterId() == lastCounterId)) {
            return lastValue;
        }
        Long value = generator == null ? null : valuesByCounterId.get(generator.counterId());
        if (value == null) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    (generator == null ? "lastval" : "currval of " + generator.description())
                            + " is not yet defined in this session");
        }
        return value;
    }
}
