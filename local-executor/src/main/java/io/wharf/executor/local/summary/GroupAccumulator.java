package io.wharf.executor.local.summary;

import io.wharf.executor.local.vector.Buckets;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Filters the groups of a total and encoded rows by their codes, and adds them to the result groups of one query. One thread uses it. */
final class GroupAccumulator {
    private static final int BATCH_SIZE = 512;

    /** The {@code codes} of {@code key} that pass a condition, and a flag of 1 for each of them. */
    @SuppressWarnings("ArrayRecordComponent") // Filters are never compared.
    record CodeFilter(RollupKey key, IntArrayList codes, byte[] flags) {}

    private final List<CodeFilter> filters;
    private final List<RollupKey> keys;
    private final int[] strides;
    private final GroupSums sums;
    private final int[] sourceIds = new int[BATCH_SIZE];
    private final int[] targetIds = new int[BATCH_SIZE];

    /** A group of {@code sums} is the sum of code times stride over the distinct {@code keys}. The first of {@code filters} is the most selective. */
    GroupAccumulator(List<CodeFilter> filters, List<RollupKey> keys, int[] strides, GroupSums sums) {
        this.filters = filters;
        this.keys = keys;
        this.strides = strides;
        this.sums = sums;
    }

    GroupSums getSums() {
        return sums;
    }

    void addSlice(EncodedRows.Slice slice, List<RollupMeasure> measures) {
        EncodedRows rows = slice.rows();
        addRange(
                rows::getCodes,
                rows.getValues(),
                rows.findMeasures(measures),
                slice.start(),
                slice.end(),
                slice.sign());
    }

    void addTotal(Rollup rollup, GroupSums total, List<RollupMeasure> measures) {
        Rollup.Groups groups = rollup.getGroups();
        Function<RollupKey, char[]> getCodes =
                key -> groups.getCodes(rollup.getKeys().indexOf(key));
        int[] sourceMeasures = EncodedRows.findColumns(rollup.getMeasures(), measures);
        int groupCount = total.getGroupCount();
        if (filters.isEmpty()) {
            addRange(getCodes, total, sourceMeasures, 0, groupCount, 1);
            return;
        }
        Buckets index = groups.indexGroups(rollup.getKeys().indexOf(filters.getFirst().key));
        int[] groupIds = index.getIndexes();
        IntArrayList codes = filters.getFirst().codes;
        int count = 0;
        for (int codeIndex = 0; codeIndex < codes.size(); codeIndex++) {
            int code = codes.getInt(codeIndex);
            if (code + 1 >= index.getOffsets().length) {
                continue;
            }
            for (int entry = index.getStart(code), end = index.getEnd(code); entry < end; entry++) {
                sourceIds[count] = groupIds[entry];
                count += groupIds[entry] < groupCount ? 1 : 0;
                if (count == BATCH_SIZE) {
                    addBatch(getCodes, total, sourceMeasures, count, 1);
                    count = 0;
                }
            }
        }
        addBatch(getCodes, total, sourceMeasures, count, 1);
    }

    private void addRange(
            Function<RollupKey, char[]> getCodes,
            GroupSums source,
            int[] sourceMeasures,
            int start,
            int end,
            int sign) {
        for (int batchStart = start; batchStart < end; batchStart += BATCH_SIZE) {
            int count = selectRange(getCodes, batchStart, Math.min(end, batchStart + BATCH_SIZE));
            addBatch(getCodes, source, sourceMeasures, count, sign);
        }
    }

    /** Stores the ids from {@code start} up to {@code end} that pass the first filter in {@link #sourceIds}, and returns their number. */
    private int selectRange(Function<RollupKey, char[]> getCodes, int start, int end) {
        int[] ids = sourceIds;
        if (filters.isEmpty()) {
            for (int index = 0; index < end - start; index++) {
                ids[index] = start + index;
            }
            return end - start;
        }
        char[] codes = getCodes.apply(filters.getFirst().key);
        byte[] flags = filters.getFirst().flags;
        int count = 0;
        for (int id = start; id < end; id++) {
            ids[count] = id;
            count += flags[codes[id]];
        }
        return count;
    }

    /** Adds those of the first {@code candidateCount} {@link #sourceIds} that pass the filters after the first. */
    private void addBatch(
            Function<RollupKey, char[]> getCodes,
            GroupSums source,
            int[] sourceMeasures,
            int candidateCount,
            int sign) {
        int count = candidateCount;
        for (int index = 1; count > 0 && index < filters.size(); index++) {
            count = retainMatches(getCodes.apply(filters.get(index).key), filters.get(index).flags, sourceIds, count);
        }
        if (count == 0) {
            return;
        }
        if (keys.isEmpty()) {
            sums.addGroups(source, sourceMeasures, sourceIds, null, count, sign);
            return;
        }
        Arrays.fill(targetIds, 0, count, 0);
        for (int index = 0; index < strides.length; index++) {
            if (keys.indexOf(keys.get(index)) == index) {
                addDigits(getCodes.apply(keys.get(index)), strides[index], sourceIds, targetIds, count);
            }
        }
        sums.addGroups(source, sourceMeasures, sourceIds, targetIds, count, sign);
    }

    private static int retainMatches(char[] codes, byte[] flags, int[] ids, int candidateCount) {
        int count = 0;
        for (int index = 0; index < candidateCount; index++) {
            int id = ids[index];
            ids[count] = id;
            count += flags[codes[id]];
        }
        return count;
    }

    private static void addDigits(char[] codes, int stride, int[] sourceIds, int[] targetIds, int count) {
        for (int index = 0; index < count; index++) {
            targetIds[index] += stride * codes[sourceIds[index]];
        }
    }
}
