package io.wharf.engine.settings;

import java.util.Locale;

/**
 * A run-time parameter.
 *
 * @param name the spelling that SHOW and ParameterStatus use
 * @param reported whether the client is told each change of the value
 */
public record Setting(String name, String defaultValue, boolean reported, Normalizer normalizer, String description) {
    /** Validates a new value. */
    @FunctionalInterface
    public interface Normalizer {
        /** Returns {@code value} as SHOW prints it, or throws if parameter {@code name} cannot have that value. */
        String normalizeValue(String name, String value);
    }

    /** Returns the lower-case name under which the value is stored. */
    public String getKey() {
        return name.toLowerCase(Locale.ROOT);
    }
}
