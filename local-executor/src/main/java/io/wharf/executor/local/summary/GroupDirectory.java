package io.wharf.executor.local.summary;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.wharf.executor.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Finds the known groups of a {@link Rollup} without hashing, in an array with an entry for each combination of codes. Thread-safe. */
final class GroupDirectory {
    private static final int MAX_ENTRY_COUNT = 2 * Rollup.MAX_GROUP_COUNT;

    /** The group with this id is never found, which only costs time. */
    private static final char ABSENT = Character.MAX_VALUE;

    private final List<RollupKey> keys;
    private final int[] codeCounts;

    /** Empty if there are too many combinations. */
    private final char[] entries;

    private final AtomicLong missCount = new AtomicLong();

    GroupDirectory(List<RollupKey> keys, Rollup.Groups groups) {
        this.keys = keys;
        this.codeCounts = keys.stream().mapToInt(RollupKey::getCodeCount).toArray();
        long entryCount = Arrays.stream(codeCounts).asLongStream().reduce(1, LongMath::saturatedMultiply);
        this.entries = new char[entryCount > MAX_ENTRY_COUNT ? 0 : (int) entryCount];
        Arrays.fill(entries, ABSENT);
        for (int groupId = 0; entries.length > 0 && groupId < Math.min(ABSENT, groups.getCount()); groupId++) {
            int entry = 0;
            for (int keyIndex = 0; keyIndex < codeCounts.length; keyIndex++) {
                entry = entry * codeCounts[keyIndex] + groups.getCode(groupId, keyIndex);
            }
            entries[entry] = (char) groupId;
        }
    }

    long getSizeBytes() {
        return (long) Character.BYTES * entries.length;
    }

    /** Returns whether a key has a new code, or the rows of new groups have cost as much as a new directory. */
    boolean isStale() {
        for (int keyIndex = 0; keyIndex < codeCounts.length; keyIndex++) {
            if (keys.get(keyIndex).getCodeCount() != codeCounts[keyIndex]) {
                return true;
            }
        }
        return missCount.get() > entries.length;
    }

    /** Stores the known groups of {@code rows} in {@code groupIds}, and returns the indexes of the other rows. The directory was not stale after they were encoded. */
    IntArrayList findGroups(EncodedRows rows, char[] groupIds) {
        if (entries.length == 0 || Iterables.any(keys, RollupKey::hasFailed)) {
            return IntArrayList.wrap(Vectors.createIndexes(groupIds.length));
        }
        int[] rowEntries = new int[groupIds.length];
        for (int keyIndex = 0; keyIndex < codeCounts.length; keyIndex++) {
            char[] codes = rows.getCodes(keys.get(keyIndex));
            int codeCount = codeCounts[keyIndex];
            for (int index = 0; codeCount > 1 && index < rowEntries.length; index++) {
                rowEntries[index] = rowEntries[index] * codeCount + codes[index];
            }
        }
        IntArrayList missingIndexes = new IntArrayList();
        for (int index = 0; index < groupIds.length; index++) {
            groupIds[index] = entries[rowEntries[index]];
            if (groupIds[index] == ABSENT) {
                missingIndexes.add(index);
            }
        }
        missCount.addAndGet(missingIndexes.size());
        return missingIndexes;
    }
}
