package io.wharf.sql.binder;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The random ids of the relations and counters that one execution of a statement creates. Not thread-safe. */
public final class GeneratedIds {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final ScopedValue<GeneratedIds> CURRENT = ScopedValue.newInstance();

    private final List<Long> ids = new ArrayList<>(0);
    private int nextIndex;

    /** Runs {@code binding}, which gets the same ids as the earlier ones, so that an unchanged statement binds to an equal command. */
    public <T> T runBinding(Supplier<T> binding) {
        nextIndex = 0;
        return ScopedValue.where(CURRENT, this).call(binding::get);
    }

    static long generateId() {
        GeneratedIds current = CURRENT.orElse(new GeneratedIds());
        if (current.nextIndex == current.ids.size()) {
            current.ids.add(RANDOM.nextLong(1, Long.MAX_VALUE));
        }
        return current.ids.get(current.nextIndex++);
    }
}
