package io.wharf.table.write;

import io.wharf.table.proto.TableWrite;
import io.wharf.table.state.TableState;

/** What a transaction records, besides the masks of its view, about the committed rows of one table that it deletes. Immutable. */
sealed interface StagedDeletes permits MaskDeletes, IdDeletes {
    StagedDeletes EMPTY = IdDeletes.NONE;

    /** Returns how much of {@link UploadScope#getInlineDeleteSlotLimit} is used. */
    int inlineSlotCount();

    /** Returns about how many of the deleted rows are not uploaded. */
    long countInlineRows();

    boolean isEmpty();

    boolean hasUploads();

    /** Removes the rows that {@code masked} deletes and {@code restored}, with the same rows, has. */
    StagedDeletes restoreRows(TableState masked, TableState restored);

    /** Adds the deletes of {@code view}, which is based on {@code committed}. */
    void encodeInto(TableState view, TableState committed, EncodedSegments segments, TableWrite.Builder write);
}
