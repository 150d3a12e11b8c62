package io.wharf.executor.local.summary;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.vector.EncodedBatch;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;

/**
 * An expression by which rollups group, and the dictionary that gives each of its values a code. The dictionary of an expression
 * with many values is partial: it has only the frequent ones, and all others share the code after theirs. Thread-safe.
 */
final class RollupKey extends RollupColumn {
    static final int CODE_BITS = 12;

    private static final int MAX_CODE_COUNT = 1 << CODE_BITS;
    private static final int MAX_FREQUENT_VALUE_COUNT = 127;
    private static final int MIN_SAMPLE_FREQUENCY = 6;

    private final KeyDictionary dictionary;
    private final boolean partial;
    private final boolean sliding;

    /** Only sweeps use it. */
    private int settledCodeCount;

    /** {@code sample} has the values of {@code definition} for some rows. */
    RollupKey(Definition definition, ColumnVector sample, boolean sliding) {
        super(definition);
        this.sliding = sliding;
        List<SqlType> types = List.of(definition.expression().type());
        GroupTable distinct = new GroupTable(types);
        int[] ids = distinct.addGroups(new RowBatch(List.of(sample), sample.size()));
        this.dictionary = new KeyDictionary(types);
        this.partial = distinct.getGroupCount() > MAX_CODE_COUNT / 2;
        var _ = dictionary.addKeys(partial ? selectFrequentValues(distinct.getKeys(), ids) : distinct.getKeys());
    }

    private static RowBatch selectFrequentValues(RowBatch values, int[] sampleIds) {
        int[] frequencies = new int[values.rowCount()];
        for (int id : sampleIds) {
            frequencies[id]++;
        }
        int[] ids = Vectors.createIndexes(frequencies.length);
        IntArrays.unstableSort(ids, (left, right) -> Integer.compare(frequencies[right], frequencies[left]));
        int count = 0;
        while (count < MAX_FREQUENT_VALUE_COUNT && frequencies[ids[count]] >= MIN_SAMPLE_FREQUENCY) {
            count++;
        }
        return values.gather(ids, count);
    }

    boolean isPartial() {
        return partial;
    }

    /** Returns whether the key reads the window column, like a time bucket. Such a key gains values for ever. */
    boolean isSliding() {
        return sliding;
    }

    /** Returns whether a sliding key has twice the values that it had at the first call, so that many have probably left all windows. */
    boolean hasObsoleteValues() {
        settledCodeCount = settledCodeCount == 0 ? getCodeCount() : settledCodeCount;
        return sliding && getCodeCount() > 2 * settledCodeCount;
    }

    /** Returns the values by code. */
    RowBatch getValues() {
        return dictionary.getKeys();
    }

    long getSizeBytes() {
        return dictionary.getSizeBytes();
    }

    int getCodeCount() {
        return getValues().rowCount() + (partial ? 1 : 0);
    }

    /** Returns the codes of the values at {@code order}. Throws {@link EncodingException} if the dictionary is full. */
    char[] encodeValues(EncodedBatch values, int[] order) {
        int[] ids = values.expandValues(
                partial ? dictionary.findKeys(values.entries()) : dictionary.addKeys(values.entries()));
        int codeCount = getCodeCount();
        if (codeCount > MAX_CODE_COUNT) {
            throw new EncodingException("a key of a rollup has more than " + MAX_CODE_COUNT + " values");
        }
        char[] codes = new char[order.length];
        for (int index = 0; index < codes.length; index++) {
            int id = ids[order[index]];
            codes[index] = (char) (id == GroupTable.ABSENT ? codeCount - 1 : id);
        }
        return codes;
    }
}
