package io.wharf.engine.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One session's prepared statements or portals, by name.  */
public final class NamedObjects<T> {
    private record Entry<T>(T value, SqlSession.Retention retention) {}

    private final Map<String, Entry<T>> entriesByName = new HashMap<>();
    private final String subject;
    private final int maxCount;
    private final Consumer<T> closeValue;

    /** @param subject the plural noun phrase with which an error names the objects */
    public NamedObjects(String subject, int maxCount, Consumer<T> closeValue) {
        this.subject = subject;
        this.maxCount = maxCount;
        this.closeValue = closeValue;
    }

    public @Nullable T findObject(String name) {
        Entry<T> entry = entriesByName.get(name);
        return entry == null ? null : entry.value;
    }

    /** Adds an object under an unused {@code name}. Throws 54000 if there are too many, or what {@code retain} throws. */
    public void addObject(String name, T value, Supplier<SqlSession.Retention> retain) {
        if (entriesByName.size() >= maxCount) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a session can have at most " + maxCount + " " + subject);
        }
        entriesByName.put(name, new Entry<>(value, retain.get()));
    }

    /** Closes the object, and returns whether there was one. */
    @CanIgnoreReturnValue
    public boolean removeObject(String name) {
        Entry<T> entry = entriesByName.remove(name);
        if (entry != null) {
            entry.retention.close();
            closeValue.accept(entry.value);
        }
        return entry != null;
    }

    public void removeObjects(Predicate<String> nameFilter) {
        if (!entriesByName.isEmpty()) {
            for (String name : List.copyOf(entriesByName.keySet())) {
                if (nameFilter.test(name)) {
                    removeObject(name);
                }
            }
        }
    }
}
