package io.wharf.executor.local.summary;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.vector.Buckets;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.TableSnapshot;
import io.wharf.table.state.TableDifference;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * Memoizes the joins of a summary: for each join key, the ids of the grouping keys that it yields. A changed row then costs
 * one hash lookup, instead of an index lookup and the hashing of the joined values. The versions of a summary share it. Thread-safe.
 */
final class JoinCache {
    private static final Symbol INPUT_INDEX = new Symbol(CachedJoins.OUTPUT_ID.id() + 1, SqlType.BIGINT);

    /** {@code matches} are valid for the dimensions {@code tables}, of which the first is that of its database's {@code version}. */
    private record State(Matches matches, List<TableSnapshot> tables, long version, long useNanos) {}

    private final CachedJoins plan;
    private final long maxSizeBytes;
    private final KeyDictionary outputs;
    private volatile @Nullable State state;

    /** {@code maxSizeBytes} applies to the join keys and to the grouping keys separately. */
    JoinCache(CachedJoins plan, long maxSizeBytes) {
        this.plan = plan;
        this.maxSizeBytes = maxSizeBytes;
        this.outputs =
                new KeyDictionary(plan.outputs().stream().map(Symbol::type).toList());
    }

    /** Buckets refer to the ids of the grouping keys, so only a new summary can discard those. */
    boolean isFull() {
        return outputs.getSizeBytes() > maxSizeBytes;
    }

    long getSizeBytes() {
        State current = state;
        return outputs.getSizeBytes() + (current == null ? 0 : current.matches.sizeBytes);
    }

    /** Returns the rows of the steps of {@code joins}, with {@link CachedJoins#OUTPUT_ID} in place of the joined columns. An
     * execution knows only the subqueries of its own statement, so {@code joins} is that statement's copy of the plan. */
    Rows applySteps(CachedJoins joins, List<Dimension> dimensions, Rows tableRows, Execution execution) {
        Rows rows = Step.applySteps(joins.localSteps(), tableRows, execution);
        Matches matches = execution.memoize(this, Matches.class, () -> getMatches(dimensions, execution));
        if (matches.sizeBytes > maxSizeBytes) {
            matches = getMatches(dimensions, execution);
        }
        RowBatch inputs = rows.getColumns(plan.inputs());
        int[] inputIds = matches.findInputs(inputs);
        IntArrayList missingIndexes = new IntArrayList();
        for (int index = 0; index < inputIds.length; index++) {
            if (inputIds[index] == GroupTable.ABSENT) {
                missingIndexes.add(index);
            }
        }
        if (!missingIndexes.isEmpty()) {
            GroupTable missing = createInputTable();
            int[] missingIds = missing.addGroups(inputs.gather(missingIndexes.elements(), missingIndexes.size()));
            int[] addedIds = joinInputs(joins.joinSteps(), missing.getKeys(), matches, execution);
            for (int index = 0; index < missingIds.length; index++) {
                inputIds[missingIndexes.getInt(index)] = addedIds[missingIds[index]];
            }
        }
        return matches.joinRows(rows, inputIds, execution);
    }

    private GroupTable createInputTable() {
        return new GroupTable(plan.inputs().stream().map(Symbol::type).toList());
    }

    /** Adds the distinct {@code inputs} to {@code matches}, and returns their ids. */
    private int[] joinInputs(List<Step> joinSteps, RowBatch inputs, Matches matches, Execution execution) {
        Rows joined = Step.applySteps(joinSteps, Rows.of(plan.inputs(), inputs).addOrdinals(INPUT_INDEX), execution);
        return matches.addInputs(
                inputs,
                new Buckets(readIds(joined, INPUT_INDEX), inputs.rowCount()),
                outputs.addKeys(joined.getColumns(plan.outputs())));
    }

    private static int[] readIds(Rows rows, Symbol symbol) {
        LongVector column = (LongVector) rows.getColumn(symbol);
        int[] ids = new int[rows.getRowCount()];
        Arrays.setAll(ids, index -> (int) column.getLong(index));
        return ids;
    }

    private Matches getMatches(List<Dimension> dimensions, Execution execution) {
        List<TableSnapshot> tables = dimensions.stream()
                .map(dimension -> dimension.access().getTable(execution))
                .toList();
        long version = execution
                .getContext()
                .snapshot()
                .getVersion(tables.getFirst().getDefinition().id());
        State known = state;
        Matches matches = known != null && isReusable(known, dimensions, tables, execution)
                ? known.matches
                : new Matches(createInputTable());
        if ((known == null || version >= known.version)
                && tables.stream().noneMatch(TableDifference::hasUncommittedRows)) {
            state = new State(matches, tables, version, System.nanoTime());
        }
        return matches;
    }

    private boolean isReusable(
            State known, List<Dimension> dimensions, List<TableSnapshot> tables, Execution execution) {
        // The files of an old snapshot may have been deleted.
        if (System.nanoTime() - known.useNanos > SummaryVersions.MAX_AGE_NANOS && !known.tables.equals(tables)) {
            return false;
        }
        for (int index = 0; index < tables.size(); index++) {
            if (!(dimensions.get(index).findAffectedRows(known.tables.get(index), execution)
                    instanceof Dimension.AffectedRows.None)) {
                return false;
            }
        }
        return known.matches.sizeBytes <= maxSizeBytes;
    }

    /** Returns {@code groups} with the joined columns that their {@link CachedJoins#OUTPUT_ID} stands for. */
    Rows decodeGroups(Rows groups) {
        return new Rows(groups.getRowCount()) {
            @Override
            protected @Nullable ColumnVector computeColumn(Symbol symbol) {
                int index = plan.outputs().indexOf(symbol);
                return index < 0
                        ? groups.findColumn(symbol)
                        : outputs.getKeys()
                                .getColumn(index)
                                .gather(readIds(groups, CachedJoins.OUTPUT_ID), getRowCount());
            }

            @Override
            public long @Nullable [] findValueIds(Symbol symbol) {
                return groups.findValueIds(plan.outputs().contains(symbol) ? CachedJoins.OUTPUT_ID : symbol);
            }

            @Override
            public @Nullable ColumnVector findSortValues(Symbol symbol) {
                return plan.outputs().contains(symbol) ? findColumn(symbol) : groups.findSortValues(symbol);
            }

            @Override
            public Rows selectRows(int[] indexes, int count) {
                return decodeGroups(groups.selectRows(indexes, count));
            }
        };
    }

    /** An append-only multimap from join keys to output ids. */
    private static final class Matches {
        private static final int BYTES_PER_INPUT = 36;

        private final StampedLock lock = new StampedLock();
        private final GroupTable inputs;

        /** The output ids of input {@code i} are those from {@code offsets[i]} up to {@code offsets[i + 1]}. */
        private final IntArrayList offsets = IntArrayList.of(0);

        private final IntArrayList outputIds = new IntArrayList();
        private volatile long sizeBytes;

        /** Whether each input has exactly one output id. */
        private boolean hasSingleMatches = true;

        Matches(GroupTable inputs) {
            this.inputs = inputs;
        }

        int[] findInputs(RowBatch keys) {
            long stamp = lock.readLock();
            try {
                return inputs.findGroups(keys);
            } finally {
                lock.unlockRead(stamp);
            }
        }

        /** {@code rowsByKey} lists, for each of the distinct {@code keys}, its indexes in {@code rowOutputIds}. */
        int[] addInputs(RowBatch keys, Buckets rowsByKey, int[] rowOutputIds) {
            long stamp = lock.writeLock();
            try {
                int[] inputIds = inputs.addGroups(keys);
                for (int index = 0; index < inputIds.length; index++) {
                    // Another thread may have added the key.
                    if (inputIds[index] == offsets.size() - 1) {
                        for (int entry = rowsByKey.getStart(index); entry < rowsByKey.getEnd(index); entry++) {
                            outputIds.add(rowOutputIds[rowsByKey.getIndexes()[entry]]);
                        }
                        offsets.add(outputIds.size());
                        hasSingleMatches &= outputIds.size() == offsets.size() - 1;
                    }
                }
                sizeBytes = inputs.getKeys().getSizeBytes()
                        + (long) BYTES_PER_INPUT * offsets.size()
                        + (long) Integer.BYTES * outputIds.size();
                return inputIds;
            } finally {
                lock.unlockWrite(stamp);
            }
        }

        Rows joinRows(Rows rows, int[] inputIds, Execution execution) {
            // The entries of known inputs never change, so the loop needs no lock.
            long stamp = lock.readLock();
            int[] starts = offsets.elements();
            int[] ids = outputIds.elements();
            boolean hasSingleMatches = this.hasSingleMatches;
            lock.unlockRead(stamp);
            if (hasSingleMatches) {
                execution.chargeRows(inputIds.length);
                long[] singleIds = new long[inputIds.length];
                for (int index = 0; index < singleIds.length; index++) {
                    singleIds[index] = ids[inputIds[index]];
                }
                return rows.addLongColumn(CachedJoins.OUTPUT_ID, singleIds);
            }
            long pairCount = 0;
            boolean isOneToOne = true;
            for (int inputId : inputIds) {
                int matchCount = starts[inputId + 1] - starts[inputId];
                pairCount += matchCount;
                isOneToOne &= matchCount == 1;
            }
            execution.chargeRows(pairCount);
            int[] indexes = new int[(int) pairCount];
            long[] joinedIds = new long[indexes.length];
            for (int index = 0, pairIndex = 0; index < inputIds.length; index++) {
                for (int entry = starts[inputIds[index]], end = starts[inputIds[index] + 1]; entry < end; entry++) {
                    indexes[pairIndex] = index;
                    joinedIds[pairIndex++] = ids[entry];
                }
            }
            Rows joined = isOneToOne ? rows : rows.selectRows(indexes, indexes.length);
            return joined.addLongColumn(CachedJoins.OUTPUT_ID, joinedIds);
        }
    }
}
