package io.wharf.table.cache;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.table.key.KeyIndex;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The state of one object's {@link BlockFile}. It may be held after its eviction. Thread-safe. */
public final class CachedObject {
    // The states of a block. Below ABSENT, each step is one miss since the last sweep. From MAIN upwards, each step is
    // one more sweep that the block survives without a use.
    private static final byte ABSENT = 0;
    private static final byte WINDOW = 1;
    private static final byte MAIN = 2;
    private static final int SWEEPS_PER_USE = 2;
    private static final int USED = MAIN + SWEEPS_PER_USE;
    private static final int MAX_STATE = MAIN + 4 * SWEEPS_PER_USE;

    private static final int OVERHEAD_BYTES = 600;
    private static final long USE_TIME_RESOLUTION_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long INDEX_CHECK_INTERVAL_NANOS =
            Duration.ofMillis(100).toNanos();

    /** The sizes of the blocks of all objects of a directory. */
    record Totals(AtomicLong windowBytes, AtomicLong mainBytes) {}

    private record Mapping(KeyIndex index, FileVersion version) {}

    private final String key;
    private final long sizeBytes;
    private final BlockFile file;
    private final Totals totals;
    private final ReentrantLock fileLock = new ReentrantLock();

    // Guarded by this.
    private final byte[] states;
    private long windowBytes;
    private long mainBytes;

    private volatile long lastUseNanos = System.nanoTime();
    private volatile long lastSweepNanos = lastUseNanos;
    private volatile long indexCheckNanos = lastUseNanos;
    private volatile boolean indexReferenced;
    private volatile @Nullable Mapping mapping;

    CachedObject(String key, long sizeBytes, BlockFile file, Totals totals) {
        this.key = key;
        this.sizeBytes = sizeBytes;
        this.file = file;
        this.totals = totals;
        states = new byte[Blocks.countBlocks(sizeBytes)];
    }

    /** Returns the key index that maps the file, or null after its eviction or a change of the file. It takes no lock. */
    public @Nullable KeyIndex findMappedIndex() {
        Mapping current = mapping;
        if (current == null) {
            return null;
        }
        long nowNanos = System.nanoTime();
        // It seldom writes, since all cores read these fields.
        if (!indexReferenced || nowNanos - lastUseNanos > USE_TIME_RESOLUTION_NANOS) {
            indexReferenced = true;
            lastUseNanos = nowNanos;
        }
        if (nowNanos - indexCheckNanos > INDEX_CHECK_INTERVAL_NANOS) {
            if (!current.version.matchesFile(file.path())) {
                return null;
            }
            indexCheckNanos = nowNanos;
        }
        return current.index;
    }

    void setMappedIndex(KeyIndex index, FileVersion version) {
        mapping = new Mapping(index, version);
        indexReferenced = true;
        lastUseNanos = System.nanoTime();
    }

    void clearMappedIndex() {
        mapping = null;
    }

    /** Returns whether the mapped index was used since the last call. */
    boolean sweepIndex() {
        lastSweepNanos = System.nanoTime();
        boolean wasReferenced = indexReferenced;
        indexReferenced = false;
        return wasReferenced;
    }

    String getKey() {
        return key;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    BlockFile getFile() {
        return file;
    }

    /** Returns the lock of every change of the file. */
    ReentrantLock getFileLock() {
        return fileLock;
    }

    long getLastUseNanos() {
        return lastUseNanos;
    }

    long getLastSweepNanos() {
        return lastSweepNanos;
    }

    int estimateHeapBytes() {
        return OVERHEAD_BYTES + states.length;
    }

    synchronized long getCachedBytes() {
        return windowBytes + mainBytes;
    }

    synchronized long getWindowBytes() {
        return windowBytes;
    }

    boolean isComplete() {
        return getCachedBytes() == sizeBytes;
    }

    BitSet selectAllBlocks() {
        BitSet blocks = new BitSet();
        blocks.set(0, states.length);
        return blocks;
    }

    /** Returns those of {@code blocks} that were written and not evicted. */
    synchronized BitSet selectCachedBlocks(BitSet blocks) {
        BitSet cached = new BitSet();
        for (int index = blocks.nextSetBit(0); index >= 0; index = blocks.nextSetBit(index + 1)) {
            cached.set(index, states[index] > ABSENT);
        }
        return cached;
    }

    /** Counts a miss of {@code blocks}, and returns whether one of them has missed {@code missCount} times or is damaged. */
    synchronized boolean recordMiss(BitSet blocks, int missCount) {
        changeStates(blocks, state -> state > ABSENT ? state : Math.max(state - 1, -missCount));
        return blocks.stream().anyMatch(index -> states[index] == -missCount || states[index] > ABSENT);
    }

    void addBlocks(BitSet blocks, ReadKind kind) {
        lastUseNanos = System.nanoTime();
        changeStates(blocks, state -> Math.max(state, kind == ReadKind.SCAN ? WINDOW : USED));
    }

    /** A scan keeps blocks in the main region, but only a lookup moves them there. */
    void recordUse(BitSet blocks, ReadKind kind) {
        lastUseNanos = System.nanoTime();
        changeStates(
                blocks,
                kind != ReadKind.SCAN
                        ? state -> state <= ABSENT ? state : Math.clamp(state + SWEEPS_PER_USE, USED, MAX_STATE)
                        : state -> state < MAIN ? state : Math.max(state, USED));
    }

    void promoteWindowBlocks() {
        changeStates(selectAllBlocks(), state -> state == WINDOW ? MAIN : state);
    }

    /** Returns the removed blocks. */
    BitSet removeWindowBlocks() {
        return changeStates(selectAllBlocks(), state -> state == WINDOW ? ABSENT : state);
    }

    /** Applies {@code sweepCount} sweeps to the blocks of the main region, and returns those that it has removed. */
    BitSet sweepBlocks(int sweepCount) {
        lastSweepNanos = System.nanoTime();
        return changeStates(
                selectAllBlocks(),
                state -> state == WINDOW ? state : state - sweepCount < MAIN ? ABSENT : state - sweepCount);
    }

    /** Returns those of {@code blocks} that were cached. */
    BitSet removeBlocks(BitSet blocks) {
        return changeStates(blocks, _ -> ABSENT);
    }

    void removeAllBlocks() {
        mapping = null;
        changeStates(selectAllBlocks(), _ -> ABSENT);
    }

    /** Returns the blocks that have become absent. */
    @CanIgnoreReturnValue
    private synchronized BitSet changeStates(BitSet blocks, IntUnaryOperator transition) {
        BitSet removed = new BitSet();
        long oldWindowBytes = windowBytes;
        long oldMainBytes = mainBytes;
        for (int index = blocks.nextSetBit(0);
                index >= 0 && index < states.length;
                index = blocks.nextSetBit(index + 1)) {
            byte state = (byte) transition.applyAsInt(states[index]);
            if (state != states[index]) {
                int length = Blocks.getRange(index, index + 1, sizeBytes).length();
                addRegionBytes(states[index], -length);
                addRegionBytes(state, length);
                removed.set(index, states[index] > ABSENT && state == ABSENT);
                states[index] = state;
            }
        }
        if (windowBytes != oldWindowBytes || mainBytes != oldMainBytes) {
            totals.windowBytes.addAndGet(windowBytes - oldWindowBytes);
            totals.mainBytes.addAndGet(mainBytes - oldMainBytes);
        }
        return removed;
    }

    private void addRegionBytes(byte state, int length) {
        windowBytes += state == WINDOW ? length : 0;
        mainBytes += state >= MAIN ? length : 0;
    }
}
