package io.wharf.executor.local.column;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.DeletionMask;
import io.wharf.table.state.PagedMask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Translates the deletion masks of a file to the entry numbers of an equality index, so that the flags of one key's rows are adjacent.
 * It keeps the last result, and derives the next from the difference of the masks. Thread-safe, and takes no lock.
 */
public final class IndexOrderDeletions {
    /** The fixed cost of a translation, in tests of scattered positions. */
    private static final int TRANSLATION_COST = 64;

    private static final int COST_PER_CHANGED_ROW = 2;

    private record Translation(DeletionMask byPosition, PagedMask byEntry) {}

    private static final Translation EMPTY_TRANSLATION = new Translation(PagedMask.EMPTY, PagedMask.EMPTY);

    /** See {@link PositionBuckets#invertEntries}. */
    private final PackedLongs entries;

    private final AtomicLong missedTestCount = new AtomicLong();
    private volatile Translation last = EMPTY_TRANSLATION;

    IndexOrderDeletions(PackedLongs entries) {
        this.entries = entries;
    }

    /** It retains one mask in each order. */
    public static long estimateHeapBytes(int rowCount) {
        return 2L * rowCount / Byte.SIZE;
    }

    /**
     * Returns {@code deletions} by entry number, before {@code testCount} rows are tested. Returns null until such tests by position have
     * cost as much as the translation.
     */
    public @Nullable DeletionMask findMask(DeletionMask deletions, int testCount) {
        Translation known = last;
        if (known.byPosition.equals(deletions)) {
            return known.byEntry;
        }
        int addedCount = deletions.getDeletedCount() - known.byPosition.getDeletedCount();
        long cost = TRANSLATION_COST + (long) COST_PER_CHANGED_ROW * Math.abs(addedCount);
        if (missedTestCount.addAndGet(testCount) < cost || missedTestCount.getAndSet(0) < cost) {
            return null;
        }
        PagedMask.Editor editor = known.byEntry.createEditor();
        try {
            int[] added = deletions.subtractMask(known.byPosition);
            visitEntries(added, editor::setPosition);
            if (added.length != addedCount) {
                visitEntries(known.byPosition.subtractMask(deletions), editor::clearPosition);
            }
        } catch (WharfException failure) {
            if (failure.getSqlState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw failure;
            }
            // No pin protects the stored layers of the last mask.
            last = EMPTY_TRANSLATION;
            return null;
        }
        PagedMask translated = editor.build();
        last = new Translation(deletions, translated);
        return translated;
    }

    private void visitEntries(int[] positions, IntConsumer visitor) {
        for (int entry : entries.gatherInts(positions, 0, positions.length)) {
            if (entry > 0) {
                visitor.accept(entry - 1);
            }
        }
    }
}
