package io.wharf.common;

import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Generates unique, predictable ids without a lock. {@link UUID#randomUUID} takes one for which sessions also wait, and a thread that
 * is queued behind a session continues only once that has a core.
 */
public final class UniqueIds {
    private static final UUID FIRST_ID = UUID.randomUUID();
    private static final AtomicLong NEXT_LOW_BITS = new AtomicLong(FIRST_ID.getLeastSignificantBits());

    private UniqueIds() {}

    public static String generateId() {
        return new UUID(FIRST_ID.getMostSignificantBits(), NEXT_LOW_BITS.getAndIncrement()).toString();
    }
}
