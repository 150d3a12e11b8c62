package io.wharf.engine.write;

import io.wharf.data.Values;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DatabaseSnapshot;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The source rows of a bulk statement in memory, indexed by target key. It replaces a source that the executor cannot
 * look up by key, such as a subquery, so that recomputing a few keys does not evaluate the whole source again.
 */
final class SourceIndex {
    private static final String INPUT_NAME = "indexed_source";

    /** The part of a {@link Write#keyRestricted} plan that keeps the rows of {@code source} with the given keys. */
    record Restriction(Plan.Filter filter, List<Expression> keys) {
        Plan source() {
            return filter.input();
        }

        boolean readsTableDirectly() {
            Plan node = source();
            while (node instanceof Plan.Project || node instanceof Plan.Filter) {
                node = Plans.getInputs(node).getFirst();
            }
            return node instanceof Plan.TableScan;
        }
    }

    private final RowBatch rows;
    /** For each row, its key hash in the upper half and its index in the lower half. Sorted. */
    private final long[] entries;

    private final PreparedQuery query;

    private SourceIndex(RowBatch rowsWithKeys, int keyCount, PreparedQuery query) {
        int columnCount = rowsWithKeys.columns().size() - keyCount;
        List<ColumnVector> keys = rowsWithKeys.columns().subList(columnCount, columnCount + keyCount);
        this.rows = new RowBatch(rowsWithKeys.columns().subList(0, columnCount), rowsWithKeys.rowCount());
        this.entries = new long[rows.rowCount()];
        Arrays.setAll(entries, rowIndex -> (long) hashKey(keys, rowIndex) << Integer.SIZE | rowIndex);
        Arrays.sort(entries);
        this.query = query;
    }

    /** Returns the restriction of a source that can run by itself and does not read the target, or null. */
    static @Nullable Restriction findRestriction(Write write) {
        List<Restriction> restrictions = new ArrayList<>();
        Plans.forEachNode(Objects.requireNonNull(write.keyRestricted()), node -> {
            if (node instanceof Plan.Filter filter
                    && filter.condition() instanceof Expression.SubqueryComparison comparison
                    && comparison.query() instanceof Plan.InputRelation input
                    && input.name().equals(Write.RESTRICTED_KEYS_NAME)
                    && isSelfContained(filter, write.table().id())) {
                restrictions.add(new Restriction(filter, comparison.operands()));
            }
        });
        return restrictions.size() == 1 ? restrictions.getFirst() : null;
    }

    /** Evaluates the source once. It is error 53000 if {@code reservation} cannot hold the rows. */
    static SourceIndex buildIndex(
            Write write,
            Restriction restriction,
            QueryExecutor executor,
            ExecutionContext context,
            WriteReservation reservation) {
        List<Symbol> outputs = restriction.source().outputs();
        List<Plan.Assignment> assignments = new ArrayList<>();
        outputs.forEach(symbol -> assignments.add(new Plan.Assignment(symbol, new Expression.Column(symbol))));
        for (Expression key : restriction.keys()) {
            assignments.add(new Plan.Assignment(new Symbol(Integer.MAX_VALUE - assignments.size(), key.type()), key));
        }
        Plan keyedSource = new Plan.Project(restriction.source(), assignments);
        List<RowBatch> batches = new ArrayList<>();
        try (RowStream stream = executor.prepareQuery(keyedSource).execute(context)) {
            for (RowBatch batch = stream.readBatch(); batch != null; batch = stream.readBatch()) {
                reservation.addRetainedRows(batch.getSizeBytes() + (long) Long.BYTES * batch.rowCount());
                batches.add(batch);
            }
        }
        Plan indexedPlan = Plans.rewrite(
                Objects.requireNonNull(write.keyRestricted()),
                node -> node.equals(restriction.filter())
                        ? new Plan.Filter(
                                new Plan.InputRelation(INPUT_NAME, outputs),
                                restriction.filter().condition())
                        : node);
        return new SourceIndex(
                RowBatch.concatenate(keyedSource.getOutputTypes(), batches),
                restriction.keys().size(),
                executor.prepareQuery(indexedPlan));
    }

    /** Runs the restricted query on the source rows whose key hash is that of one of {@code keys}. */
    RowStream computeChanges(RowBatch keys, DatabaseSnapshot snapshot, StatementScope scope) {
        BitSet matches = new BitSet();
        for (int keyIndex = 0; keyIndex < keys.rowCount(); keyIndex++) {
            int hash = hashKey(keys.columns(), keyIndex);
            int found = Arrays.binarySearch(entries, (long) hash << Integer.SIZE);
            for (int index = found < 0 ? -found - 1 : found;
                    index < entries.length && entries[index] >> Integer.SIZE == hash;
                    index++) {
                matches.set((int) entries[index]);
            }
        }
        int[] rowIndexes = matches.stream().toArray();
        RowBatch sourceRows = rows.gather(rowIndexes, rowIndexes.length);
        return query.execute(scope.createContext(
                snapshot, Map.of(Write.RESTRICTED_KEYS_NAME, List.of(keys), INPUT_NAME, List.of(sourceRows))));
    }

    private static boolean isSelfContained(Plan.Filter filter, long targetTableId) {
        List<Plan> nodes = new ArrayList<>();
        Plans.forEachNode(filter, nodes::add);
        return Plans.getFreeSymbols(filter).isEmpty()
                && nodes.stream()
                        .noneMatch(node -> node instanceof Plan.CommonTableScan
                                || (node instanceof Plan.TableScan scan
                                        && scan.table().id() == targetTableId));
    }

    private static int hashKey(List<ColumnVector> keys, int rowIndex) {
        int hash = 0;
        for (ColumnVector key : keys) {
            Object value = key.getValue(rowIndex);
            hash = HashCommon.mix(hash)
                    + (value == null ? 0 : Values.normalizeValue(value).hashCode());
        }
        return hash;
    }
}
