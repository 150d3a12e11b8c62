package io.wharf.table.state;

import io.wharf.table.DeletionMask;
import io.wharf.table.deletes.MaskLayer;
import io.wharf.table.deletes.PageLoads;
import io.wharf.table.deletes.SparseBitmap;
import io.wharf.table.deletes.StoredPositions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A deletion mask: the <b>recent</b> positions, which are in the heap, and any number of {@link MaskLayer layers} in storage. All of
 * these are pairwise disjoint. So the count needs no read, and a difference reads only the layers that differ.
 */
public final class PagedMask implements DeletionMask {
    private static final MaskLayer[] NO_LAYERS = {};

    public static final PagedMask EMPTY = new PagedMask(SparseBitmap.EMPTY, NO_LAYERS, null);

    private final SparseBitmap recent;

    /** The uncommitted ones are last. */
    private final MaskLayer[] layers;

    private final int deletedCount;
    private final @Nullable SharedPages shared;
    private final long heapBytes;

    /** A mask stops sharing once it differs from {@code origin} in half of its size, or it would retain the replaced pages. */
    private PagedMask(SparseBitmap recent, MaskLayer[] layers, @Nullable SharedPages origin) {
        this.recent = recent;
        this.layers = layers;
        long changedBytes = origin == null ? 0 : recent.measureUnsharedBytes(origin.positions);
        this.shared =
                origin != null && 2 * recent.size() > origin.positions.size() && changedBytes <= origin.heapBytes / 2
                        ? origin
                        : null;
        long sizeBytes = shared != null ? changedBytes : recent.getHeapBytes();
        int count = recent.size();
        for (MaskLayer layer : layers) {
            count += layer.size();
            sizeBytes += layer.getHeapBytes();
        }
        this.deletedCount = count;
        this.heapBytes = sizeBytes;
    }

    /** Returns a mask that shares its recent positions with the equal results of other calls. */
    static PagedMask createShared(SparseBitmap recent, List<MaskLayer> layers) {
        SharedPages shared = recent.isEmpty() ? null : SharedPages.internPages(recent);
        return shared == null
                ? EMPTY.withParts(recent, layers)
                : new PagedMask(shared.positions, layers.toArray(NO_LAYERS), shared);
    }

    /** Returns the size without {@link #findSharedPages}, and without the cached pages of the layers. */
    long getHeapBytes() {
        return heapBytes;
    }

    @Nullable
    public SharedPages findSharedPages() {
        return shared;
    }

    public SparseBitmap getRecent() {
        return recent;
    }

    public List<MaskLayer> getLayers() {
        return layers.length == 0 ? List.of() : List.of(layers);
    }

    public int getLayerCount() {
        return layers.length;
    }

    public boolean hasSameLayers(PagedMask other) {
        return Arrays.equals(layers, other.layers);
    }

    public List<MaskLayer> listUncommittedLayers() {
        List<MaskLayer> uncommitted = List.of();
        for (MaskLayer layer : layers) {
            if (layer.isUncommitted()) {
                uncommitted = uncommitted.isEmpty() ? new ArrayList<>(1) : uncommitted;
                uncommitted.add(layer);
            }
        }
        return uncommitted;
    }

    /** Returns whether a writer that validated at {@code changeCount} has seen every position of the layers as deleted. */
    boolean hasOnlyLayersUpTo(long changeCount) {
        for (MaskLayer layer : layers) {
            if (layer.changeCount() > changeCount) {
                return false;
            }
        }
        return true;
    }

    /** {@code newRecent} is disjoint from the layers. */
    @SuppressWarnings(
            "ReferenceEquality") // An unchanged mask keeps its identity, and a comparison of the content is slow.
    public PagedMask withRecent(SparseBitmap newRecent) {
        return newRecent == recent ? this : new PagedMask(newRecent, layers, shared);
    }

    /** {@code newRecent} and {@code newLayers} are pairwise disjoint. */
    public PagedMask withParts(SparseBitmap newRecent, List<MaskLayer> newLayers) {
        MaskLayer[] array = newLayers.toArray(NO_LAYERS);
        return Arrays.equals(array, layers) ? withRecent(newRecent) : new PagedMask(newRecent, array, shared);
    }

    /** {@code added} are disjoint from each other and from this mask. */
    public PagedMask addLayers(List<MaskLayer> added) {
        List<MaskLayer> allLayers = new ArrayList<>(getLayers());
        allLayers.addAll(added);
        return withParts(recent, allLayers);
    }

    @Override
    public int getDeletedCount() {
        return deletedCount;
    }

    @Override
    public boolean isDeleted(int position) {
        return (getWord(position >>> 6) >>> position & 1) != 0;
    }

    @Override
    public long getWord(int wordIndex) {
        return recent.getWord(wordIndex) | getStoredWord(layers, wordIndex);
    }

    private static long getStoredWord(MaskLayer[] layers, int wordIndex) {
        long word = 0;
        for (MaskLayer layer : layers) {
            word |= layer.getWord(wordIndex);
        }
        return word;
    }

    /** Clears the deleted positions in {@code words}, which has a bit for each position, and returns it. It takes at most one round trip. */
    public long[] clearDeletedRows(long[] words) {
        if (layers.length > 0) {
            PageLoads loads = new PageLoads();
            for (int index = 0; index < words.length; index++) {
                if (words[index] != 0) {
                    requestWord(index, loads);
                }
            }
            loads.loadPages();
        }
        for (int index = 0; index < words.length; index++) {
            words[index] &= words[index] == 0 ? 0 : ~getWord(index);
        }
        return words;
    }

    /** Returns the flags of the 64 positions from {@code position}, lowest bit first. */
    long getBits(int position) {
        long bits = getWord(position >>> 6) >>> position;
        return position % Long.SIZE == 0 ? bits : bits | getWord((position >>> 6) + 1) << -position;
    }

    /** Adds the pages that {@link #getWord} needs to {@code loads}. */
    public void requestWord(int wordIndex, PageLoads loads) {
        for (MaskLayer layer : layers) {
            layer.requestWord(wordIndex, loads);
        }
    }

    /** Adds the pages that a difference from {@code other} needs to {@code loads}. */
    public void requestDifference(PagedMask other, PageLoads loads) {
        for (MaskLayer layer : layers) {
            if (other.findLayer(layer.positions()) == null) {
                layer.positions().requestAllPages(loads);
            }
        }
    }

    @Override
    public int[] subtractMask(DeletionMask other) {
        if (other == this) {
            return new int[0];
        }
        IntArrayList positions = new IntArrayList(Math.max(0, deletedCount - other.getDeletedCount()));
        visitDifference((PagedMask) other, (wordIndex, word) -> {
            for (long bits = word; bits != 0; bits &= bits - 1) {
                positions.add(wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits));
            }
        });
        return positions.size() == positions.elements().length ? positions.elements() : positions.toIntArray();
    }

    /** Visits the positions in this mask and not in {@code other}. */
    public void visitDifference(PagedMask other, SparseBitmap.WordVisitor visitor) {
        if (hasSameLayers(other)) {
            recent.visitDifference(other.recent, visitor);
            return;
        }
        SparseBitmap.Editor difference = recent.subtract(other.recent).createEditor();
        for (MaskLayer layer : layers) {
            visitUnsharedWords(
                    layer,
                    other,
                    (wordIndex, word) -> difference.setWordBits(wordIndex, word & ~other.recent.getWord(wordIndex)));
        }
        for (MaskLayer layer : other.layers) {
            if (difference.size() > 0) {
                visitUnsharedWords(layer, this, difference::clearWordBits);
            }
        }
        difference.build().visitWords(visitor);
    }

    /** Visits the positions of {@code layer} that the same stored set does not contribute to {@code mask}. */
    private static void visitUnsharedWords(MaskLayer layer, PagedMask mask, SparseBitmap.WordVisitor visitor) {
        MaskLayer counterpart = mask.findLayer(layer.positions());
        if (counterpart == null) {
            layer.visitWords(visitor);
        } else {
            counterpart.excluded().visitDifference(layer.excluded(), visitor);
        }
    }

    private @Nullable MaskLayer findLayer(StoredPositions positions) {
        for (MaskLayer layer : layers) {
            if (layer.positions().equals(positions)) {
                return layer;
            }
        }
        return null;
    }

    public Editor createEditor() {
        return new Editor(this);
    }

    /** Returns the mask of the {@code count} positions from {@code start}. */
    public PagedMask sliceMask(int start, int count) {
        Editor editor = EMPTY.createEditor();
        for (int offset = 0; offset < count; offset += Long.SIZE) {
            editor.setBits(offset, getBits(start + offset) & (-1L >>> Math.max(0, offset + Long.SIZE - count)));
        }
        return editor.build();
    }

    /** Derives one mask from another. It must not be used after {@link #build}. */
    public static final class Editor {
        private final PagedMask original;
        private final SparseBitmap.Editor recent;

        /** For each layer, once a position of any is cleared. */
        private SparseBitmap.Editor @Nullable [] exclusions;

        private Editor(PagedMask original) {
            this.original = original;
            recent = original.recent.createEditor();
        }

        /** Returns the heap that {@link #build} would release. */
        public long getHeapBytes() {
            return recent.getHeapBytes();
        }

        /** Marks {@code position}, and returns false if it was marked already. */
        public boolean setPosition(int position) {
            return setWordBits(position >>> 6, 1L << position) != 0;
        }

        /** Like {@link #setPosition}, for a position that no committed layer has. It reads none of those. */
        public boolean setLivePosition(int position) {
            MaskLayer[] layers = original.layers;
            if (layers.length > 0 && layers[layers.length - 1].isUncommitted()) {
                return setPosition(position);
            }
            int previousSize = recent.size();
            recent.setWordBits(position >>> 6, 1L << position);
            return recent.size() != previousSize;
        }

        public boolean isMarked(int position) {
            return (getWord(position >>> 6) >>> position & 1) != 0;
        }

        public void clearPosition(int position) {
            recent.clearWordBits(position >>> 6, 1L << position);
            MaskLayer[] layers = original.layers;
            for (int index = 0; index < layers.length; index++) {
                // Only a transaction's own deletes can be undone.
                if (layers[index].isUncommitted() && (layers[index].getWord(position >>> 6) >>> position & 1) != 0) {
                    if (exclusions == null) {
                        exclusions = Arrays.stream(layers)
                                .map(layer -> layer.excluded().createEditor())
                                .toArray(SparseBitmap.Editor[]::new);
                    }
                    exclusions[index].setWordBits(position >>> 6, 1L << position);
                }
            }
        }

        /** Marks {@code position + b} for each set bit {@code b} of {@code bits}. */
        void setBits(int position, long bits) {
            var _ = setWordBits(position >>> 6, bits << position);
            if (position % Long.SIZE != 0) {
                var _ = setWordBits((position >>> 6) + 1, bits >>> -position);
            }
        }

        /** Marks the set bits of {@code bits} in a word, and returns those that were not marked. */
        public long setWordBits(int wordIndex, long bits) {
            long addedBits = bits == 0 ? 0 : bits & ~getWord(wordIndex);
            recent.setWordBits(wordIndex, addedBits);
            return addedBits;
        }

        public PagedMask build() {
            if (exclusions == null) {
                return original.withRecent(recent.build());
            }
            List<MaskLayer> layers = new ArrayList<>();
            for (int index = 0; index < exclusions.length; index++) {
                MaskLayer layer = original.layers[index];
                layers.add(new MaskLayer(layer.positions(), exclusions[index].build(), layer.changeCount()));
            }
            layers.removeIf(layer -> layer.size() == 0);
            return original.withParts(recent.build(), layers);
        }

        private long getWord(int wordIndex) {
            long word = recent.getWord(wordIndex);
            for (int index = 0; index < original.layers.length; index++) {
                word |= original.layers[index].getWord(wordIndex)
                        & (exclusions == null ? -1L : ~exclusions[index].getWord(wordIndex));
            }
            return word;
        }
    }
}
