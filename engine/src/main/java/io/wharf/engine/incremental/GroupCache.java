package io.wharf.engine.incremental;

import io.wharf.data.vector.RowBatch;
import io.wharf.sql.plan.KeyPath;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;

/** The rows of an aggregate or an unindexed input that earlier rounds computed, grouped by key. Hot keys recur in every round. */
final class GroupCache {
    private static final int MAX_ROW_COUNT = 10_000;

    private final KeyPath path;
    private RowBatch knownKeys;
    private RowBatch groups;

    GroupCache(KeyPath path) {
        this.path = path;
        knownKeys = RowBatch.of(path.getKeyTypes(), List.of());
        groups = RowBatch.of(path.plan().getOutputTypes(), List.of());
    }

    /** Returns the groups with {@code keys}. {@code groupLoader} maps keys to their groups, and {@code keyReader} each group to its key. */
    RowBatch findGroups(RowBatch keys, UnaryOperator<RowBatch> groupLoader, UnaryOperator<RowBatch> keyReader) {
        BitSet known = new RowIndex(knownKeys).findMatchingProbes(keys);
        RowBatch missingKeys = KeySets.filterRows(keys, row -> !known.get(row));
        RowBatch allGroups = missingKeys.rowCount() == 0
                ? groups
                : RowBatch.concatenate(path.plan().getOutputTypes(), List.of(groups, groupLoader.apply(missingKeys)));
        if (Math.max(knownKeys.rowCount() + missingKeys.rowCount(), allGroups.rowCount()) <= MAX_ROW_COUNT) {
            knownKeys = RowBatch.concatenate(path.getKeyTypes(), List.of(knownKeys, missingKeys));
            groups = allGroups;
        }
        return KeySets.filterRows(allGroups, new RowIndex(keys).findMatchingProbes(keyReader.apply(allGroups))::get);
    }
}
