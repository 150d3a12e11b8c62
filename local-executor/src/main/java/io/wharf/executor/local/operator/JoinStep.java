package io.wharf.executor.local.operator;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.runtime.Subquery;
import io.wharf.executor.local.scan.KeyFilter;
import io.wharf.executor.local.vector.Buckets;
import io.wharf.executor.local.vector.EncodedBatch;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An inner or left join. It hashes the keys of its input rows and, where the right side scans a table, reads only the
 * rows with those keys through an index. The output keeps the order of the input.
 */
public final class JoinStep implements Step {
    static final int MAX_LOOKUP_KEY_COUNT = 5000;
    private static final int MAX_LOOKUP_COUNT = 4;

    private final Operator right;
    private final Supplier<Optional<BoundedQuery>> keyLookup;
    private final @Nullable LateralStep rangeLookup;
    private final List<Symbol> rightSymbols;
    private final List<Object> definition;
    private final boolean keepsUnmatched;
    private final boolean isRightRepeatable;
    private final List<Expression> leftKeys;
    private final List<Expression> rightKeys;
    private final List<SqlType> keyTypes;
    private final Expression residual;
    private final List<Integer> indexedKeyIndexes = new ArrayList<>();
    private final List<ColumnDefinition> indexedColumns = new ArrayList<>();

    /** {@code rightPlan} is what {@code right} computes. Rows match if their keys are equal and {@code residual} is TRUE.
     *
     * @param keyLookup computes only the right rows with given keys
     * @param rangeLookup the same join, as a search for the range of each left row
     */
    public JoinStep(
            Operator right,
            Plan rightPlan,
            boolean keepsUnmatched,
            List<Expression> leftKeys,
            List<Expression> rightKeys,
            Expression residual,
            Supplier<Optional<BoundedQuery>> keyLookup,
            @Nullable LateralStep rangeLookup) {
        this.keyLookup = keyLookup;
        this.rangeLookup = rangeLookup;
        this.right = right;
        this.isRightRepeatable = Determinism.isRepeatable(rightPlan);
        this.rightSymbols = rightPlan.outputs();
        this.keepsUnmatched = keepsUnmatched;
        this.leftKeys = leftKeys;
        this.rightKeys = rightKeys;
        this.keyTypes = rightKeys.stream().map(Expression::type).toList();
        this.residual = residual;
        this.definition = Stream.of(List.of(rightPlan, keepsUnmatched, residual), leftKeys, rightKeys)
                .<Object>flatMap(List::stream)
                .toList();
        for (int keyIndex = 0; keyIndex < rightKeys.size(); keyIndex++) {
            ColumnDefinition column =
                    right instanceof Pipeline pipeline ? pipeline.findColumn(rightKeys.get(keyIndex)) : null;
            if (column != null) {
                indexedKeyIndexes.add(keyIndex);
                indexedColumns.add(column);
            }
        }
    }

    public Operator getRight() {
        return right;
    }

    public List<Symbol> getRightSymbols() {
        return rightSymbols;
    }

    public boolean keepsUnmatched() {
        return keepsUnmatched;
    }

    public Expression getResidual() {
        return residual;
    }

    public List<Expression> getLeftKeys() {
        return leftKeys;
    }

    public List<Expression> getRightKeys() {
        return rightKeys;
    }

    @Override
    public List<Object> getDefinition() {
        return definition;
    }

    @Override
    public boolean isRedundantFor(Set<Symbol> symbols) {
        return keepsUnmatched && Collections.disjoint(symbols, rightSymbols);
    }

    @Override
    public Rows transformRows(Rows left, Execution execution) {
        if (rangeLookup != null && ((Pipeline) right).countCandidates(execution) > Subquery.RUN_COST) {
            return rangeLookup.transformRows(left, execution);
        }
        return findPairs(left, execution).joinRows(residual, keepsUnmatched, execution);
    }

    /** Returns the indexes of the rows of {@code left} that have a match. */
    BitSet findMatchedRows(Rows left, Execution execution) {
        return findPairs(left, execution).findMatchedRows(residual, execution);
    }

    /** Returns the join of {@code left} to {@code rightRows}, which stand for the right side. */
    public Rows joinRows(Rows left, Rows rightRows, Execution execution) {
        return findPairs(left, _ -> rightRows, execution).joinRows(residual, keepsUnmatched, execution);
    }

    /** Returns the values that {@code left} seeks in columns of the right side's table, or null if no key is such a column. */
    public @Nullable KeyFilter findRightKeys(Rows left, Execution execution) {
        return indexedColumns.isEmpty()
                ? null
                : KeyFilter.createFilter(
                        indexedColumns,
                        Evaluator.evaluateVectors(leftKeys, left, execution).selectColumns(indexedKeyIndexes));
    }

    private RowPairs findPairs(Rows left, Execution execution) {
        return findPairs(left, keys -> readRight(keys, execution), execution);
    }

    private RowPairs findPairs(Rows left, Function<GroupTable, Rows> readRightRows, Execution execution) {
        GroupTable keys = new GroupTable(keyTypes);
        int[] leftGroups = keys.addGroups(EncodedBatch.encodeNarrowKeys(
                Vectors.convertExactly(Evaluator.evaluateVectors(leftKeys, left, execution), keyTypes)));
        Rows rightRows = readRightRows.apply(keys);
        Buckets rightByGroup = groupRight(keys, Evaluator.evaluateVectors(rightKeys, rightRows, execution));
        long pairCount = 0;
        for (int groupId : leftGroups) {
            pairCount += rightByGroup.getEnd(groupId) - rightByGroup.getStart(groupId);
        }
        execution.chargeRows(pairCount + (indexedColumns.isEmpty() ? rightRows.getRowCount() : 0));
        int[] leftIndexes = new int[(int) pairCount];
        int[] rightIndexes = new int[(int) pairCount];
        int[] offsets = rightByGroup.getOffsets();
        int[] groupedIndexes = rightByGroup.getIndexes();
        for (int leftIndex = 0, pairIndex = 0; leftIndex < leftGroups.length; leftIndex++) {
            for (int entry = offsets[leftGroups[leftIndex]], end = offsets[leftGroups[leftIndex] + 1];
                    entry < end;
                    entry++) {
                leftIndexes[pairIndex] = leftIndex;
                rightIndexes[pairIndex++] = groupedIndexes[entry];
            }
        }
        return new RowPairs(left, rightRows, IntArrayList.wrap(leftIndexes), IntArrayList.wrap(rightIndexes));
    }

    private Rows readRight(GroupTable keys, Execution execution) {
        if (indexedColumns.isEmpty()) {
            // An input that arrives in many chunks would look up the same keys repeatedly.
            long lookupNumber = execution
                    .memoize(keyLookup, AtomicLong.class, AtomicLong::new)
                    .incrementAndGet();
            Rows found = execution.isMemoized(this)
                            || lookupNumber > MAX_LOOKUP_COUNT
                            || leftKeys.isEmpty()
                            || keys.getGroupCount() > MAX_LOOKUP_KEY_COUNT
                    ? null
                    : keyLookup
                            .get()
                            .map(query -> query.tryExecute(keys.getKeys(), BoundedQuery.MAX_ROW_COUNT, execution))
                            .orElse(null);
            if (isRightRepeatable) {
                return found != null ? found : execution.memoize(this, Rows.class, () -> right.execute(execution));
            }
            LookupResults results =
                    execution.memoize(definition, LookupResults.class, () -> new LookupResults(rightKeys));
            return found != null
                    ? results.addLookup(
                            keys, found, keyLookup.get().orElseThrow().outputs(), execution)
                    : execution.memoize(
                            this, Rows.class, () -> results.replaceKnownKeys(right.execute(execution), execution));
        }
        return ((Pipeline) right)
                .executeFiltered(
                        execution,
                        KeyFilter.createFilter(indexedColumns, keys.getKeys().selectColumns(indexedKeyIndexes)));
    }

    /** A key with a NULL matches nothing. */
    private static Buckets groupRight(GroupTable keys, RowBatch rightKeyValues) {
        int[] rightGroups = keys.findGroups(rightKeyValues);
        boolean[] nullRows = Vectors.findNullRows(rightKeyValues);
        for (int index = 0; index < rightGroups.length; index++) {
            rightGroups[index] = nullRows[index] ? GroupTable.ABSENT : rightGroups[index];
        }
        return new Buckets(rightGroups, keys.getGroupCount());
    }
}
