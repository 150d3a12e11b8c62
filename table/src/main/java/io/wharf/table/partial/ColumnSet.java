package io.wharf.table.partial;

import io.wharf.data.vector.BytesVector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** An immutable set of column ids. */
public final class ColumnSet {
    /** Lets the rows of one operation share their equal sets. One thread uses it. */
    public static final class Interner {
        private final Map<BitSet, ColumnSet> sets = new HashMap<>();
        private final BitSet scratch = new BitSet();
        private final BitSet droppedIds = new BitSet(0);

        /** Omits {@code columnIds} from each later union. */
        void dropColumns(Collection<Integer> columnIds) {
            columnIds.forEach(droppedIds::set);
        }

        public ColumnSet internSet(BitSet ids) {
            ColumnSet set = sets.get(ids);
            if (set == null) {
                set = new ColumnSet((BitSet) ids.clone());
                sets.put(set.bits, set);
            }
            return set;
        }

        ColumnSet internUnion(ColumnSet first, ColumnSet second) {
            scratch.clear();
            scratch.or(first.bits);
            scratch.or(second.bits);
            scratch.andNot(droppedIds);
            return internSet(scratch);
        }
    }

    static final ColumnSet EMPTY = new ColumnSet(new BitSet());

    private final BitSet bits;
    private final int[] ids;
    private final byte[] bitmap;

    private ColumnSet(BitSet bits) {
        this.bits = bits;
        ids = bits.stream().toArray();
        bitmap = bits.toByteArray();
    }

    /** Returns whether the value of {@code bitmaps} at {@code index}, a result of {@link #getBitmap}, has {@code columnId}. */
    static boolean containsId(BytesVector bitmaps, int index, int columnId) {
        int byteIndex = columnId / Byte.SIZE;
        return byteIndex < bitmaps.getLength(index)
                && (bitmaps.getBytes()[bitmaps.getOffsets()[index] + byteIndex] & (1 << (columnId % Byte.SIZE))) != 0;
    }

    boolean containsId(int columnId) {
        return bits.get(columnId);
    }

    boolean containsAll(ColumnSet other) {
        for (int columnId : other.ids) {
            if (!bits.get(columnId)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the number of smaller ids, or a negative number if the set lacks {@code columnId}. */
    int findRank(int columnId) {
        return Arrays.binarySearch(ids, columnId);
    }

    /** Returns the ascending ids, which the caller must not modify. */
    int[] getIds() {
        return ids;
    }

    byte[] getBitmap() {
        return bitmap;
    }

    void intersectInto(BitSet target) {
        target.and(bits);
    }

    public void unionInto(BitSet target) {
        target.or(bits);
    }
}
