package io.wharf.sql.parser;

/** Converts offsets in a Java string to the positions that PostgreSQL's errors carry. */
public final class SourcePositions {
    private SourcePositions() {}

    /** Returns the 1-based position, in code points, of the character at {@code offset}. */
    public static int toPosition(String source, int offset) {
        return source.codePointCount(0, Math.min(offset, source.length())) + 1;
    }
}
