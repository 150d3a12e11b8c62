package io.wharf.sql.function;

import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** Generates UUIDs of version 7 that ascend within this process. The 12 bits after the milliseconds are a counter. */
final class TimeOrderedUuids {
    private static final int COUNTER_BITS = 12;
    private static final long COUNTER_MASK = (1 << COUNTER_BITS) - 1;
    private static final long VERSION_FIELD = 7 << COUNTER_BITS;
    private static final AtomicLong LAST_TICK = new AtomicLong();

    private TimeOrderedUuids() {}

    static UUID generateUuid() {
        long tick = LAST_TICK.accumulateAndGet(
                System.currentTimeMillis() << COUNTER_BITS, (lastTick, clockTick) -> Math.max(lastTick + 1, clockTick));
        return new UUID(
                ((tick >>> COUNTER_BITS) << Short.SIZE) | VERSION_FIELD | (tick & COUNTER_MASK),
                UUID.randomUUID().getLeastSignificantBits());
    }
}
