package io.wharf.pgwire.copy;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;

/** Finds the fields of one row of COPY input at a time. */
abstract sealed class RowSplitter permits DelimitedSplitter, BinarySplitter {
    /** Consecutive rows that end before offset {@code end}. */
    record RowSpan(int end, int rowCount) {}

    /** The input ends within the row. */
    static final int INCOMPLETE = -1;
    /** The row is the marker that ends the data. */
    static final int END_OF_DATA = -2;
    /** The length of a NULL field. */
    static final int NULL_LENGTH = -1;

    /** Where the decoded bytes of each field of the last row are. */
    final int[] fieldOffsets;

    final int[] fieldLengths;
    /** May exceed the column count; the extra fields are not recorded. */
    int fieldCount;

    RowSplitter(int columnCount) {
        fieldOffsets = new int[columnCount];
        fieldLengths = new int[columnCount];
    }

    static WharfException createFormatError(String message) {
        return new WharfException(SqlState.BAD_COPY_FILE_FORMAT, message);
    }

    /**
     * Splits the row at {@code start}, and returns the offset of the next one, {@link #INCOMPLETE} or {@link
     * #END_OF_DATA}. It removes quotes and escapes in place, and only from a complete row.
     *
     * @param endOfInput whether no byte follows {@code limit}
     */
    abstract int splitRow(byte[] bytes, int start, int limit, boolean endOfInput);

    /** Returns the complete rows at the start of the range, without changing them. More input may follow {@code limit}. */
    abstract RowSpan findCompleteRows(byte[] bytes, int start, int limit);

    /** Returns a splitter for another range of rows, which follows the rows that this one has split. */
    abstract RowSplitter createSuccessor();

    /** Returns the number of line breaks within the fields of the rows so far. */
    long getEmbeddedLineCount() {
        return 0;
    }

    final void addField(int offset, int length) {
        if (fieldCount < fieldOffsets.length) {
            fieldOffsets[fieldCount] = offset;
            fieldLengths[fieldCount] = length;
        }
        fieldCount++;
    }
}
