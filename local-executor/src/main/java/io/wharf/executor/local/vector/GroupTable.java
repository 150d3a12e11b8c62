package io.wharf.executor.local.vector;

import com.google.common.math.LongMath;
import io.wharf.common.AllocationBudget;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** Numbers distinct key tuples from 0, in order of first appearance. NULLs are equal. With no key there is one group. */
public final class GroupTable {
    /** What {@link #findGroups} returns for a tuple that was never added. */
    public static final int ABSENT = -1;

    private static final int INITIAL_CAPACITY = 8;

    /** The keys of a {@link DirectIndex} span at most this many values for each group. */
    private static final int MAX_DIRECT_SLOTS_PER_GROUP = 4;

    /** For the first {@code groupCount} groups of one LONG key, the group id plus one of each value from {@code minimum}. */
    @SuppressWarnings("ArrayRecordComponent") // Indexes are never compared.
    private record DirectIndex(long minimum, int[] slots, int groupCount) {
        static final DirectIndex EMPTY = new DirectIndex(0, IntArrays.EMPTY_ARRAY, 0);
    }

    private final VectorBuilder[] builders;
    private final ColumnVector[] keys;
    /** The group id plus one, or 0 for a free slot. */
    private int[] slots = new int[2 * INITIAL_CAPACITY];

    private int[] groupHashes = new int[INITIAL_CAPACITY];
    private int groupCount;

    // Concurrent searches may lose updates of these two fields.
    private DirectIndex directIndex = DirectIndex.EMPTY;
    private long searchedRowCount;

    public GroupTable(List<SqlType> keyTypes) {
        builders = new VectorBuilder[keyTypes.size()];
        keys = new ColumnVector[keyTypes.size()];
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            builders[keyIndex] = new VectorBuilder(keyTypes.get(keyIndex), INITIAL_CAPACITY);
            keys[keyIndex] = builders[keyIndex].build();
        }
        groupCount = keys.length == 0 ? 1 : 0;
    }

    public int getGroupCount() {
        return groupCount;
    }

    /** Returns the key of each group, by group id. */
    public RowBatch getKeys() {
        return new RowBatch(List.of(keys), groupCount);
    }

    /** Returns the group id of each row, and adds the groups that are new. */
    public int[] addGroups(RowBatch rows) {
        IntArrayList newRows = new IntArrayList();
        int[] groupIds = probeRows(rows, newRows);
        if (!newRows.isEmpty()) {
            // Summaries share tables between queries, so the new groups must get their keys.
            AllocationBudget.runAtomicStep(() -> appendKeys(rows, newRows));
        }
        return groupIds;
    }

    private void appendKeys(RowBatch rows, IntArrayList newRows) {
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            builders[keyIndex].appendSelected(rows.getColumn(keyIndex), newRows.elements(), 0, newRows.size());
            keys[keyIndex] = builders[keyIndex].build();
        }
    }

    /** Like {@link #addGroups(RowBatch)}, with one lookup for each entry. */
    public int[] addGroups(EncodedBatch rows) {
        return rows.expandValues(addGroups(rows.entries()));
    }

    /** Returns the group id of each row, or {@link #ABSENT}. */
    public int[] findGroups(RowBatch rows) {
        return probeRows(rows, null);
    }

    /** Unless {@code newRows} is null, it gets the first row of each new group, whose key is not in {@code keys} yet. */
    private int[] probeRows(RowBatch rows, @Nullable IntArrayList newRows) {
        int[] groupIds = new int[rows.rowCount()];
        if (keys.length == 0) {
            return groupIds;
        }
        ColumnVector[] columns = rows.columns().toArray(new ColumnVector[keys.length]);
        if (keys.length == 1
                && columns[0] instanceof LongVector
                && columns[0].getNulls() == null
                && keys[0] instanceof LongVector
                && keys[0].getNulls() == null) {
            probeLongs(((LongVector) columns[0]).getValues(), newRows, groupIds);
            return groupIds;
        }
        int[] hashes = new int[groupIds.length];
        for (ColumnVector column : columns) {
            Vectors.combineHashes(column, hashes);
        }
        for (int rowIndex = 0; rowIndex < groupIds.length; rowIndex++) {
            int hash = hashes[rowIndex];
            int mask = slots.length - 1;
            int slot = hash & mask;
            while (slots[slot] != 0
                    && !(groupHashes[slots[slot] - 1] == hash && hasKey(slots[slot] - 1, columns, rowIndex, newRows))) {
                slot = (slot + 1) & mask;
            }
            groupIds[rowIndex] =
                    slots[slot] == 0 && newRows != null ? addGroup(slot, hash, rowIndex, newRows) : slots[slot] - 1;
        }
        return groupIds;
    }

    /** Returns the index, which is rebuilt once the searches since it became incomplete have cost several times as much. */
    private DirectIndex getDirectIndex(int rowCount) {
        DirectIndex index = directIndex;
        if (index.groupCount == groupCount) {
            return index;
        }
        searchedRowCount += rowCount;
        if (searchedRowCount - rowCount > MAX_DIRECT_SLOTS_PER_GROUP * (long) groupCount) {
            long[] values = ((LongVector) keys[0]).getValues();
            LongSummaryStatistics bounds = Arrays.stream(values, 0, groupCount).summaryStatistics();
            long span = LongMath.saturatedSubtract(bounds.getMax(), bounds.getMin());
            int[] directSlots = new int[span < MAX_DIRECT_SLOTS_PER_GROUP * (long) groupCount ? (int) span + 1 : 0];
            for (int groupId = 0; directSlots.length > 0 && groupId < groupCount; groupId++) {
                directSlots[(int) (values[groupId] - bounds.getMin())] = groupId + 1;
            }
            index = new DirectIndex(bounds.getMin(), directSlots, groupCount);
            directIndex = index;
            searchedRowCount = 0;
        }
        return index;
    }

    private void probeLongs(long[] values, @Nullable IntArrayList newRows, int[] groupIds) {
        long[] storedKeys = ((LongVector) keys[0]).getValues();
        int storedCount = keys[0].size();
        int[] newRowIndexes = IntArrays.EMPTY_ARRAY;
        DirectIndex direct = newRows == null ? getDirectIndex(groupIds.length) : DirectIndex.EMPTY;
        int[] directSlots = direct.slots;
        int[] table = slots;
        for (int rowIndex = 0; rowIndex < groupIds.length; rowIndex++) {
            long value = values[rowIndex];
            long offset = value - direct.minimum;
            if (Long.compareUnsigned(offset, directSlots.length) < 0 && directSlots[(int) offset] != 0) {
                groupIds[rowIndex] = directSlots[(int) offset] - 1;
                continue;
            }
            int hash = Vectors.hashLong(value);
            int slot = hash & (table.length - 1);
            int groupId = table[slot] - 1;
            while (groupId != ABSENT
                    && value
                            != (groupId < storedCount
                                    ? storedKeys[groupId]
                                    : values[newRowIndexes[groupId - storedCount]])) {
                slot = (slot + 1) & (table.length - 1);
                groupId = table[slot] - 1;
            }
            if (groupId == ABSENT && newRows != null) {
                groupId = addGroup(slot, hash, rowIndex, newRows);
                newRowIndexes = newRows.elements();
                table = slots;
            }
            groupIds[rowIndex] = groupId;
        }
    }

    private boolean hasKey(int groupId, ColumnVector[] columns, int rowIndex, @Nullable IntArrayList newRows) {
        ColumnVector[] groupKeys = keys;
        int groupIndex = groupId;
        if (newRows != null && groupId >= keys[0].size()) {
            groupKeys = columns;
            groupIndex = newRows.getInt(groupId - keys[0].size());
        }
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            if (!Vectors.areNotDistinct(groupKeys[keyIndex], groupIndex, columns[keyIndex], rowIndex)) {
                return false;
            }
        }
        return true;
    }

    private int addGroup(int slot, int hash, int rowIndex, IntArrayList newRows) {
        newRows.add(rowIndex);
        groupHashes[groupCount++] = hash;
        slots[slot] = groupCount;
        if (groupCount == groupHashes.length) {
            growSlots();
        }
        return groupCount - 1;
    }

    private void growSlots() {
        groupHashes = Arrays.copyOf(groupHashes, 4 * groupCount);
        slots = new int[2 * groupHashes.length];
        int mask = slots.length - 1;
        for (int groupId = 0; groupId < groupCount; groupId++) {
            int slot = groupHashes[groupId] & mask;
            while (slots[slot] != 0) {
                slot = (slot + 1) & mask;
            }
            slots[slot] = groupId + 1;
        }
    }
}
