package io.wharf.executor.local.summary;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.wharf.data.SqlType;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.vector.Buckets;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A grouping of a table's rows by some keys, with some measures. It serves every aggregate whose filters, joins and grouping
 * read only those keys. This class numbers the groups, and each {@link WindowTotal} has their sums for one window.
 * A column that has failed gets arbitrary values, and the others remain exact. Thread-safe.
 */
final class Rollup {
    /** The codes of a group's keys are packed into one long. */
    static final int MAX_KEY_COUNT = 16;

    static final int MAX_GROUP_COUNT = 1 << Character.SIZE;

    /** Includes the columns and indexes of {@link Groups}. */
    private static final int BYTES_PER_GROUP = 80;

    private final List<RollupKey> keys;
    private final List<RollupMeasure> measures;
    private final Set<RollupColumn> columnsWithJoins;
    private final boolean hasPartialKey;
    private final List<RollupKey> requiredKeys;
    private final long signature;

    /** The first bit of each key in the packed codes, and the end of the last key. */
    private final int[] bitOffsets;

    private volatile boolean failed;
    private final KeyDictionary dictionary = new KeyDictionary(List.of(SqlType.BIGINT));
    private volatile Groups groups;
    private volatile @Nullable GroupDirectory directory;

    Rollup(List<RollupKey> keys, List<RollupMeasure> measures) {
        this.keys = keys;
        this.measures = measures;

        this.hasPartialKey = Iterables.any(keys, RollupKey::isPartial);
        this.columnsWithJoins = RollupColumn.selectJoined(Iterables.concat(keys, measures));
        this.signature = RollupColumn.computeSignature(keys, measures);
        this.requiredKeys =
                keys.stream().filter(key -> key.isPartial() || key.isSliding()).toList();
        this.bitOffsets = assignBits(keys);
        this.groups = new Groups(dictionary.getKeys(), bitOffsets);
    }

    /** Gives each key the bits that its codes need now, and an equal share of the others. */
    private static int[] assignBits(List<RollupKey> keys) {
        int[] widths = keys.stream()
                .mapToInt(key -> Integer.SIZE - Integer.numberOfLeadingZeros(key.getCodeCount()))
                .toArray();
        int spareBitCount = Long.SIZE - 1 - Arrays.stream(widths).sum();
        if (spareBitCount < 0) {
            throw FallbackException.createCostLimit("the keys of a rollup need more than 63 bits");
        }
        int[] offsets = new int[widths.length + 1];
        for (int index = 0; index < widths.length; index++) {
            offsets[index + 1] =
                    offsets[index] + Math.min(RollupKey.CODE_BITS, widths[index] + spareBitCount / widths.length);
        }
        return offsets;
    }

    boolean hasPartialKey() {
        return hasPartialKey;
    }

    /** Returns the keys that multiply the groups too much for the queries without them. */
    List<RollupKey> getRequiredKeys() {
        return requiredKeys;
    }

    void recordFailure() {
        failed = true;
    }

    /** Returns false only if the rollup lacks one of the columns with {@code columnSignature}. */
    boolean mayContainColumns(long columnSignature) {
        return (columnSignature & ~signature) == 0;
    }

    Set<RollupColumn> getColumnsWithJoins() {
        return columnsWithJoins;
    }

    /** Returns an upper bound of the number of groups that {@code keys} have had so far. */
    static long estimateGroupCount(Collection<RollupKey> keys) {
        long groupCount = 1;
        for (RollupKey key : keys) {
            groupCount = LongMath.saturatedMultiply(groupCount, Math.max(1, key.getCodeCount()));
        }
        return groupCount;
    }

    List<RollupKey> getKeys() {
        return keys;
    }

    List<RollupMeasure> getMeasures() {
        return measures;
    }

    int getGroupCount() {
        return dictionary.getKeys().rowCount();
    }

    long getSizeBytes() {
        GroupDirectory known = directory;
        return (long) BYTES_PER_GROUP * getGroupCount() + (known == null ? 0 : known.getSizeBytes());
    }

    boolean hasFailed() {

        return failed || getGroupCount() > MAX_GROUP_COUNT;
    }

    /** Returns the group of each of {@code rows}. Throws {@link FallbackException} if there are too many groups. */
    char[] assignGroups(EncodedRows rows) {
        GroupDirectory known = directory;
        if (known == null || known.isStale()) {
            known = new GroupDirectory(keys, getGroups());
            directory = known;
        }
        char[] groupIds = new char[rows.getRowCount()];
        IntArrayList missingIndexes = known.findGroups(rows, groupIds);
        if (!missingIndexes.isEmpty()) {
            addGroups(rows, missingIndexes.toIntArray(), groupIds);
        }
        requireGroupLimit();
        return groupIds;
    }

    private void addGroups(EncodedRows rows, int[] indexes, char[] groupIds) {
        long[] packedCodes = new long[indexes.length];
        for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
            if (keys.get(keyIndex).hasFailed()) {
                continue;
            }
            char[] codes = rows.getCodes(keys.get(keyIndex));
            int shift = bitOffsets[keyIndex];
            if (keys.get(keyIndex).getCodeCount() > 1 << (bitOffsets[keyIndex + 1] - shift)) {
                failed = true;
                throw FallbackException.createCostLimit("a key has more values than its bits in a rollup allow");
            }
            for (int index = 0; index < packedCodes.length; index++) {
                packedCodes[index] |= (long) codes[indexes[index]] << shift;
            }
        }
        requireGroupLimit();
        int[] ids = dictionary.addKeys(new RowBatch(
                List.of(new LongVector(SqlType.BIGINT, packedCodes.length, null, packedCodes)), packedCodes.length));
        for (int index = 0; index < ids.length; index++) {
            groupIds[indexes[index]] = (char) ids[index];
        }
    }

    private void requireGroupLimit() {
        if (getGroupCount() > MAX_GROUP_COUNT) {
            throw FallbackException.createCostLimit("a rollup has more than " + MAX_GROUP_COUNT + " groups");
        }
    }

    /** Adds {@code slice} to {@code sums}, which has this rollup's groups and measures. */
    void addSlice(EncodedRows.Slice slice, GroupSums sums) {
        char[] groupIds = slice.rows().getGroupIds(this);
        sums.reserveGroups(getGroupCount());
        sums.addRows(
                slice.rows().getValues(),
                slice.rows().findMeasures(measures),
                groupIds,
                slice.start(),
                slice.end(),
                slice.sign());
    }

    /** Returns at least the groups that were assigned before this call. */
    Groups getGroups() {
        Groups known = groups;
        RowBatch current = dictionary.getKeys();
        if (known.count < current.rowCount()) {
            known = new Groups(current, bitOffsets);
            groups = known;
        }
        return known;
    }

    /** The first groups of a rollup, and the structures that queries derive from them. Thread-safe. */
    static final class Groups {
        private final int[] bitOffsets;

        private final long[] packedCodes;
        private final int count;
        private final Map<Integer, char[]> columns = new ConcurrentHashMap<>();
        private final Map<Integer, Buckets> indexes = new ConcurrentHashMap<>();

        private Groups(RowBatch keys, int[] bitOffsets) {
            this.bitOffsets = bitOffsets;
            this.packedCodes = ((LongVector) keys.getColumn(0)).getValues();
            this.count = keys.rowCount();
        }

        int getCount() {
            return count;
        }

        private int getCodeMask(int keyIndex) {
            return (1 << (bitOffsets[keyIndex + 1] - bitOffsets[keyIndex])) - 1;
        }

        int getCode(int groupId, int keyIndex) {
            return (int) (packedCodes[groupId] >>> bitOffsets[keyIndex]) & getCodeMask(keyIndex);
        }

        /** Returns each group's code of the key at {@code keyIndex}. */
        char[] getCodes(int keyIndex) {
            return columns.computeIfAbsent(keyIndex, _ -> {
                char[] codes = new char[count];
                for (int groupId = 0; groupId < count; groupId++) {
                    codes[groupId] = (char) getCode(groupId, keyIndex);
                }
                return codes;
            });
        }

        /** Returns the groups by their code of the key at {@code keyIndex}. */
        Buckets indexGroups(int keyIndex) {
            return indexes.computeIfAbsent(keyIndex, _ -> {
                int[] codes = new int[count];
                Arrays.setAll(codes, groupId -> getCode(groupId, keyIndex));
                return new Buckets(codes, Arrays.stream(codes).max().orElse(0) + 1);
            });
        }
    }
}
