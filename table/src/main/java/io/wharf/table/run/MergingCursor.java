package io.wharf.table.run;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** Merges cursors that have one order, and omits repeated entries. It is a tree of losers, whose matches compare two words of each key. */
public final class MergingCursor extends EntryCursor {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int PREFIX_BYTES = 2 * Long.BYTES;

    private final EntryCursor[] sources;
    private final boolean[] hasEnded;

    /** For each source, the first two words of its key, in which signed order is the order of the merge. */
    private final long[] prefixes;

    private final long prefixMask;

    /** The source that lost at each inner node. Node n has the children 2n and 2n + 1, and the sources follow the inner nodes. */
    private final int[] losers;

    private final boolean descending;
    private int winner;
    private boolean hasEntry;

    /** Each of {@code startedSources} is at its first entry. */
    public MergingCursor(List<? extends EntryCursor> startedSources, boolean descending) {
        this.descending = descending;
        sources = startedSources.toArray(EntryCursor[]::new);
        hasEnded = new boolean[sources.length];
        prefixes = new long[2 * sources.length];
        prefixMask = descending ? Long.MAX_VALUE : Long.MIN_VALUE;
        losers = new int[sources.length];
        key = new byte[KeyFields.MAX_KEY_BYTES];
        for (int source = 0; source < sources.length; source++) {
            loadPrefix(source);
        }
        winner = sources.length == 0 ? 0 : buildSubtree(1);
    }

    /** The source of the current entry stays at it until the next call. */
    @Override
    public boolean advanceEntry() {
        if (sources.length == 0) {
            return false;
        }
        while (hasEntry) {
            advanceWinner();
            hasEntry = !hasEnded[winner] && sources[winner].rowId == rowId && compareEntry(sources[winner]) == 0;
        }
        if (hasEnded[winner]) {
            return false;
        }
        EntryCursor first = sources[winner];
        System.arraycopy(first.key, 0, key, 0, first.keyLength);
        keyLength = first.keyLength;
        rowId = first.rowId;
        hasEntry = true;
        return true;
    }

    /** Returns the winner of the subtree at {@code node}. */
    private int buildSubtree(int node) {
        if (node >= sources.length) {
            return node - sources.length;
        }
        int left = buildSubtree(2 * node);
        int right = buildSubtree(2 * node + 1);
        boolean leftWins = precedesSource(left, right);
        losers[node] = leftWins ? right : left;
        return leftWins ? left : right;
    }

    private void advanceWinner() {
        int source = winner;
        if (sources[source].advanceEntry()) {
            loadPrefix(source);
        } else {
            hasEnded[source] = true;
            Arrays.fill(prefixes, 2 * source, 2 * source + 2, Long.MAX_VALUE);
        }
        for (int node = (source + sources.length) >>> 1; node > 0; node >>>= 1) {
            int loser = losers[node];
            // The outcome is unpredictable, so the two are exchanged without a branch.
            int difference = (loser ^ source) & -(precedesSource(loser, source) ? 1 : 0);
            losers[node] = loser ^ difference;
            source ^= difference;
        }
        winner = source;
    }

    @SuppressWarnings("ShortCircuitBoolean") // Avoids unpredictable branches.
    private boolean precedesSource(int left, int right) {
        long leftHigh = prefixes[2 * left];
        long rightHigh = prefixes[2 * right];
        long leftLow = prefixes[2 * left + 1];
        long rightLow = prefixes[2 * right + 1];
        if (((leftHigh ^ rightHigh) | (leftLow ^ rightLow)) != 0) {
            return (leftHigh < rightHigh) | ((leftHigh == rightHigh) & (leftLow < rightLow));
        } else if (hasEnded[left] || hasEnded[right]) {
            return !hasEnded[left];
        }
        int order = sources[left].compareEntry(sources[right]);
        return descending ? order > 0 : order < 0;
    }

    private void loadPrefix(int source) {
        EntryCursor entry = sources[source];
        byte[] bytes = entry.key.length >= PREFIX_BYTES ? entry.key : Arrays.copyOf(entry.key, PREFIX_BYTES);
        prefixes[2 * source] = readWord(bytes, 0, entry.keyLength) ^ prefixMask;
        prefixes[2 * source + 1] = readWord(bytes, Long.BYTES, entry.keyLength) ^ prefixMask;
    }

    /** Returns the word at {@code offset}, with zeros for the bytes from {@code length} on. */
    private static long readWord(byte[] bytes, int offset, int length) {
        long word = (long) WORDS.get(bytes, offset);
        return length >= offset + Long.BYTES ? word : word & ~(-1L >>> (Byte.SIZE * Math.max(0, length - offset)));
    }
}
