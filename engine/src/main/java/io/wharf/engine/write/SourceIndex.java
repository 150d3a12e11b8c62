package io.wharf.engine.write;

import io.wharf.data.Values;
import io.wharf.data.vector.BatchList;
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
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The source rows of a bulk statement in memory, in a chained hash table by target key, so that recomputing a few keys does
 * not evaluate the whole source again.
 */
final class SourceIndex {
    private static final String INPUT_NAME = "indexed_source";
    private static final long INDEX_BYTES_PER_ROW = 4L * Integer.BYTES;

    /** The part of a {@link Write#keyRestricted} plan that keeps the rows of {@code source} with the given keys. */
    record Restriction(Plan.Filter filter, List<Expression> keys) {
        Plan source() {
            return filter.input();
        }
    }

    /** The source's columns, and then the key. */
    private final BatchList rows;

    private final List<Integer> sourceColumnIndexes;
    private final int[] hashes;
    /** For each bucket, the number of its last row plus 1, or 0. */
    private final int[] buckets;
    /** For each row, the number of the previous row of its bucket plus 1, or 0. */
    private final int[] links;

    private final PreparedQuery query;

    private SourceIndex(List<RowBatch> batches, int sourceColumnCount, PreparedQuery query) {
        rows = new BatchList(batches);
        sourceColumnIndexes = IntStream.range(0, sourceColumnCount).boxed().toList();
        this.query = query;
        hashes = new int[rows.getRowCount()];
        links = new int[hashes.length];
        buckets = new int[HashCommon.nextPowerOfTwo(Math.max(1, hashes.length))];
        int rowNumber = 0;
        for (RowBatch batch : batches) {
            List<ColumnVector> keys =
                    batch.columns().subList(sourceColumnCount, batch.columns().size());

            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                hashes[rowNumber++] = hashKey(keys, rowIndex);
            }
        }
        for (int row = 0; row < hashes.length; row++) {
            int bucket = hashes[row] & (buckets.length - 1);
            links[row] = buckets[bucket];
            buckets[bucket] = row + 1;
        }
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
                reservation.addRetainedRows(batch.getSizeBytes() + INDEX_BYTES_PER_ROW * batch.rowCount());
                if (batch.rowCount() > 0) {
                    batches.add(batch);
                }
            }
        }
        Plan indexedPlan = Plans.rewrite(
                Objects.requireNonNull(write.keyRestricted()),
                node -> node.equals(restriction.filter())
                        ? new Plan.Filter(
                                new Plan.InputRelation(INPUT_NAME, outputs),
                                restriction.filter().condition())
                        : node);
        return new SourceIndex(batches, outputs.size(), executor.prepareQuery(indexedPlan));
    }

    /** Runs the restricted query on the source rows whose key hash is that of one of {@code keys}. */
    RowStream computeChanges(RowBatch keys, DatabaseSnapshot snapshot, StatementScope scope) {
        IntSortedSet rowNumbers = new IntAVLTreeSet();
        IntArrayList keyIndexes = new IntArrayList();
        for (int keyIndex = 0; keyIndex < keys.rowCount(); keyIndex++) {
            int hash = hashKey(keys.columns(), keyIndex);
            boolean found = false;
            for (int link = buckets[hash & (buckets.length - 1)]; link != 0; link = links[link - 1]) {
                if (hashes[link - 1] == hash) {
                    rowNumbers.add(link - 1);
                    found = true;
                }
            }
            if (found) {
                keyIndexes.add(keyIndex);
            }
        }
        if (keyIndexes.isEmpty()) {
            return RowStream.of(List.of());
        }
        RowBatch foundKeys = keys.gather(keyIndexes.elements(), keyIndexes.size());
        return query.execute(scope.createContext(
                snapshot,
                Map.of(
                        Write.RESTRICTED_KEYS_NAME,
                        List.of(foundKeys),
                        INPUT_NAME,
                        List.of(rows.gatherRows(sourceColumnIndexes, rowNumbers.toIntArray())))));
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
            hash = HashCommon.mix(
                    hash + (value == null ? 0 : Values.normalizeValue(value).hashCode()));
        }
        return hash;
    }
}
