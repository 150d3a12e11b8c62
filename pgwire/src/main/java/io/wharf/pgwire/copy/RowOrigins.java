package io.wharf.pgwire.copy;

import com.google.common.base.CharMatcher;
import io.wharf.common.WharfException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The text, the line and the error of each row of one batch of COPY input. */
public final class RowOrigins {
    public record RowError(@Nullable String columnName, WharfException error) {}

    private final byte[] bytes;
    private final IntArrayList offsets = new IntArrayList();
    private final IntArrayList lineNumbers = new IntArrayList();
    private final Map<Integer, RowError> errors = new HashMap<>();
    private int lastEndOffset;
    private long precedingLineCount;

    RowOrigins(byte[] bytes) {
        this.bytes = bytes;
    }

    /** {@code lineNumber} counts from the start of the block. */
    void addRow(int startOffset, int endOffset, int lineNumber) {
        offsets.add(startOffset);
        lineNumbers.add(lineNumber);
        lastEndOffset = endOffset;
    }

    void setPrecedingLineCount(long lineCount) {
        precedingLineCount = lineCount;
    }

    public long getLineNumber(int rowIndex) {
        return precedingLineCount + lineNumbers.getInt(rowIndex);
    }

    public String getRowText(int rowIndex) {
        int startOffset = offsets.getInt(rowIndex);
        int endOffset = rowIndex + 1 < offsets.size() ? offsets.getInt(rowIndex + 1) : lastEndOffset;
        return CharMatcher.anyOf("\r\n")
                .trimTrailingFrom(new String(bytes, startOffset, endOffset - startOffset, StandardCharsets.UTF_8));
    }

    /** Returns the errors by row index. */
    public Map<Integer, RowError> getErrors() {
        return errors;
    }
}
