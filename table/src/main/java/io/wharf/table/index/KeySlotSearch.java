package io.wharf.table.index;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.deletes.PageLoads;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.key.ProbeKeys;
import io.wharf.table.key.RadixSort;
import io.wharf.table.proto.KeySlots;
import io.wharf.table.slot.KeySlotDecoder;
import io.wharf.table.slot.SlotBatch;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.StoredFile;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * One search of the key slots of a file, in steps. The searches of many files share a {@link SlotBatch}, and so each round trip, if all of
 * them take one step before any takes the next. One thread uses it.
 */
public final class KeySlotSearch {
    private static final int MIN_ROWS_PER_KEY = 256;
    private static final int MIN_CONSECUTIVE_ROWS_PER_KEY = 8;

    private final StoredFile file;
    private final SlotBatch batch;
    private final KeySlots keySlots;
    private final boolean isHashed;

    /** The searched codes, by ascending {@link #slotIndexes}. */
    private final long[] codes;

    private final long[] slotIndexes;
    private final List<Supplier<ByteBuffer>> contents = new ArrayList<>();
    private final Int2LongSortedMap codesByPosition = new Int2LongAVLTreeMap();

    /** Adds the slots that may have {@code keys} to {@code batch}. {@code file} {@link StoredFile#hasKeySlots has key slots}. */
    public KeySlotSearch(StoredFile file, ProbeKeys keys, SlotBatch batch) {
        this.file = file;
        this.batch = batch;
        keySlots = file.getHead().getKeySlots();
        isHashed = KeyBatch.hasHashedCodes(file.getKeyColumns());
        LongArrayList allCodes = new LongArrayList();
        keys.visitCodes(null, allCodes::add);
        int slotCount = keySlots.getSlots().getSlotCount();
        slotIndexes = new long[slotCount == 0 ? 0 : allCodes.size()];
        int[] order = new int[slotIndexes.length];
        for (int index = 0; index < order.length; index++) {
            slotIndexes[index] = KeySlotDecoder.computeSlotIndex(keySlots, slotCount, allCodes.getLong(index));
            order[index] = index;
        }
        RadixSort.sortPairs(slotIndexes, order, 0, order.length);
        codes = allCodes.toLongArray();
        for (int index = 0; index < order.length; index++) {
            codes[index] = allCodes.getLong(order[index]);
            if (index == 0 || slotIndexes[index] != slotIndexes[index - 1]) {
                contents.add(batch.addSlot(file.getHead().getObject(), keySlots.getSlots(), (int) slotIndexes[index]));
            }
        }
    }

    /** Returns whether a search for {@code keyCount} keys costs less than computing the whole key index of {@code file}. */
    public static boolean isCheaperThanWholeIndex(StoredFile file, long keyCount) {
        return keyCount * (file.hasConsecutiveKeys() ? MIN_CONSECUTIVE_ROWS_PER_KEY : MIN_ROWS_PER_KEY)
                < file.getRowCount();
    }

    /** Takes all steps. */
    public static Optional<KeyIndex> loadEntries(StoredFile file, ProbeKeys keys, PagedMask mask) {
        KeySlotSearch search =
                new KeySlotSearch(file, keys, file.getStorage().getFileCache().createSlotBatch());
        PageLoads maskPages = new PageLoads();
        for (int position : search.findCandidates()) {
            mask.requestWord(position / Long.SIZE, maskPages);
        }
        maskPages.loadPages();
        return search.startKeyRead(mask::isDeleted).get();
    }

    /** Waits for the slots, and returns the ascending positions of the rows, live or not, that may have one of the keys. */
    @CanIgnoreReturnValue
    int[] findCandidates() {
        if (!keySlots.hasSlots()) {
            for (long code : codes) {
                if (code >= keySlots.getLowerHigh() && code <= keySlots.getUpperHigh()) {
                    codesByPosition.put((int) (code - keySlots.getLowerHigh()), code);
                }
            }
        }
        for (int rank = 0, index = 0; rank < contents.size(); rank++) {
            KeySlotDecoder slot = new KeySlotDecoder(contents.get(rank).get(), isHashed);
            for (long slotIndex = slotIndexes[index];
                    index < codes.length && slotIndexes[index] == slotIndex;
                    index++) {
                long code = codes[index];
                slot.findPositions(code, position -> codesByPosition.put(position, code));
            }
        }
        return codesByPosition.keySet().toIntArray();
    }

    /** Returns the wait for an index of the live candidates, unless there are none. It reads their keys if the codes are hashes. */
    Supplier<Optional<KeyIndex>> startKeyRead(IntPredicate isDeleted) {
        codesByPosition.keySet().removeIf(isDeleted);
        if (codesByPosition.isEmpty()) {
            return Optional::empty;
        }
        int[] positions = codesByPosition.keySet().toIntArray();
        if (!isHashed) {
            KeyBatch keys = KeyBatch.wrapCodes(codesByPosition.values().toLongArray());
            return () -> Optional.of(KeyIndex.createSubset(keys, positions));
        }
        Supplier<RowBatch> keys =
                file.getStorage().getFileCache().startRowRead(file, file.getKeyColumns(), positions, batch);
        return () -> Optional.of(KeyIndex.createSubset(KeyBatch.encodeKeys(keys.get()), positions));
    }
}
