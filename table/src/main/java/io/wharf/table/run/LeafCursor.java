package io.wharf.table.run;

import io.wharf.table.encoding.ByteReader;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads the entries of one leaf that are in a span. */
public final class LeafCursor extends EntryCursor {
    private final ByteReader reader;
    private final ByteBuffer leaf;
    private final long rowIdOffset;
    private final int entryCount;
    private final int restartCount;
    private final long[] previousIds = new long[1 << LeafWriter.SPACE_BITS];
    private KeySpan span = KeySpan.ALL;
    private boolean hasReachedStart;
    private int nextIndex;

    /** {@code rowIdOffset} is added to each stored id. The span is {@link KeySpan#ALL}. */
    public LeafCursor(ByteBuffer content, long rowIdOffset) {
        this.rowIdOffset = rowIdOffset;
        reader = new ByteReader(content.slice());
        leaf = reader.getBuffer();
        entryCount = leaf.getShort(0);
        restartCount = Math.ceilDiv(entryCount, LeafWriter.RESTART_INTERVAL);
        key = new byte[KeyFields.MAX_KEY_BYTES];
        seekRestart(0);
    }

    /** Moves before the first entry of {@code newSpan}. */
    public void seekSpan(KeySpan newSpan) {
        span = newSpan;
        hasReachedStart = false;
        int low = 0;
        int high = restartCount - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            seekRestart(middle);
            decodeEntry();
            if (compareKey(span.start()) < 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        seekRestart(low);
    }

    @Override
    public boolean advanceEntry() {
        while (nextIndex < entryCount) {
            decodeEntry();
            hasReachedStart = hasReachedStart || compareKey(span.start()) >= 0;
            if (hasReachedStart) {
                return compareKey(span.end()) < 0;
            }
        }
        return false;
    }

    private void seekRestart(int restartIndex) {
        nextIndex = restartIndex * LeafWriter.RESTART_INTERVAL;
        leaf.position(Short.BYTES * (1 + restartCount) + leaf.getShort(Short.BYTES * (1 + restartIndex)));
    }

    private void decodeEntry() {
        if (nextIndex++ % LeafWriter.RESTART_INTERVAL == 0) {
            Arrays.fill(previousIds, 0);
        }
        int lengths = Byte.toUnsignedInt(leaf.get());
        int sharedLength = readLength(lengths >>> 4);
        int suffixLength = readLength(lengths & LeafWriter.MAX_NIBBLE);
        leaf.get(key, sharedLength, suffixLength);
        keyLength = sharedLength + suffixLength;
        long encodedId = reader.readVarint();
        int space = (int) encodedId & (previousIds.length - 1);
        long zigzag = encodedId >>> LeafWriter.SPACE_BITS;
        previousIds[space] += (zigzag >>> 1) ^ -(zigzag & 1);
        rowId = ((long) space << LeafWriter.SPACE_SHIFT) + previousIds[space] + rowIdOffset;
    }

    private int readLength(int nibble) {
        return nibble < LeafWriter.MAX_NIBBLE ? nibble : nibble + (int) reader.readVarint();
    }
}
