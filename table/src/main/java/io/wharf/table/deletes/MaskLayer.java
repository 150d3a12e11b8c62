package io.wharf.table.deletes;

import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.MaskLayerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The stored part of a deletion mask that one bulk write or fold has added: {@code positions} without {@code excluded}.
 *
 * @param excluded the positions that the writer restored after the upload
 * @param changeCount every position was deleted at this change count of the table, or at an earlier one; or {@link #UNCOMMITTED}
 */
public record MaskLayer(StoredPositions positions, SparseBitmap excluded, long changeCount) {
    public static final long UNCOMMITTED = Long.MAX_VALUE;

    public static MaskLayer decodeLayer(StoredSetCache cache, MaskLayerRecord record, long changeCount) {
        return new MaskLayer(
                new StoredPositions(cache, record.getPositions()),
                SparseBitmap.createFromSet(RowIdSet.decodeSet(record.getExcludedPositions())),
                changeCount);
    }

    public MaskLayerRecord encodeLayer() {
        return MaskLayerRecord.newBuilder()
                .setPositions(positions.encodeRecord())
                .setExcludedPositions(excluded.toSet().encodeSet())
                .setIsUpload(isUncommitted())
                .build();
    }

    public boolean isUncommitted() {
        return changeCount == UNCOMMITTED;
    }

    public int size() {
        return positions.size() - excluded.size();
    }

    public long getHeapBytes() {
        return positions.getHeapBytes() + excluded.getHeapBytes();
    }

    public long getWord(int wordIndex) {
        long word = positions.getWord(wordIndex);
        return excluded.isEmpty() ? word : word & ~excluded.getWord(wordIndex);
    }

    public void requestWord(int wordIndex, PageLoads loads) {
        positions.requestWord(wordIndex, loads);
    }

    /** A visited word may be zero. */
    public void visitWords(SparseBitmap.WordVisitor visitor) {
        positions.visitWords((wordIndex, word) -> visitor.visitWord(wordIndex, word & ~excluded.getWord(wordIndex)));
    }

    /** Returns those of {@code others} that this layer has, or null if that would need a read. */
    public @Nullable SparseBitmap tryIntersect(SparseBitmap others) {
        return positions.tryIntersect(others.subtract(excluded));
    }

    /** Returns this layer without {@code removed}, all of which it has. */
    public MaskLayer excludePositions(SparseBitmap removed) {
        return removed.isEmpty() ? this : new MaskLayer(positions, excluded.union(removed), changeCount);
    }
}
