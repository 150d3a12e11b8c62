package io.wharf.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A dotted name. {@code offset}, here and in all syntax nodes, is the index of its first character in the source. */
public record QualifiedName(List<String> parts, int offset, boolean followsOnly) {
    public QualifiedName(List<String> parts, int offset) {
        this(parts, offset, false);
    }

    public String getLastPart() {
        return parts.getLast();
    }

    /** Returns the part before the last, or null if the name has one part. */
    public @Nullable String getQualifier() {
        return parts.size() < 2 ? null : parts.get(parts.size() - 2);
    }

    @Override
    public String toString() {
        return String.join(".", parts);
    }
}
