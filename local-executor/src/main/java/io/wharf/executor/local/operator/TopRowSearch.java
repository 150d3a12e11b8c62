package io.wharf.executor.local.operator;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.column.Bounds;
import io.wharf.executor.local.column.ByteRange;
import io.wharf.executor.local.column.Zone;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.BoundScan;
import io.wharf.executor.local.scan.FirstRowConsumer;
import io.wharf.executor.local.scan.IndexProbe;
import io.wharf.executor.local.scan.SortField;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.local.scan.TableRows;
import io.wharf.executor.local.scan.ZoneScan;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the table rows that yield the first {@code limit} output rows of a pipeline. If the first sort key is a LONG
 * column, it visits zones by their best bound and stops when no zone can improve the result. If it is a BYTES column, a sample from the
 * ordered index yields a value that no row of the result sorts after.
 */
final class TopRowSearch {

    /** The rows found so far. A zone whose best rank exceeds {@code lastRank} cannot contribute. */
    private record Result(TableRows rows, boolean full, long lastRank) {}

    /** Numbers the table rows on their way through the steps. No plan has a negative symbol id. */
    private static final Symbol ORDINAL = new Symbol(-1, SqlType.BIGINT);

    /** Finding the first of this many rows takes under a millisecond without an ordered index. */
    private static final int MAX_SORTED_ROW_COUNT = 20_000;

    private static final int SAMPLE_GROWTH = 8;

    private static final Set<TypeKind> TEMPORAL_KINDS = Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    private final Pipeline pipeline;
    private final ScanBudget budget;
    private final List<SortKey> keys;
    private final int limit;
    private final @Nullable ColumnDefinition rankColumn;
    private final @Nullable ColumnDefinition bytesColumn;

    TopRowSearch(Pipeline pipeline, ScanBudget budget, List<SortKey> keys, int limit) {
        this.pipeline = pipeline;
        this.budget = budget;
        this.keys = keys;
        this.limit = limit;
        ColumnDefinition column = keys.isEmpty()
                ? null
                : pipeline.findColumn(new Expression.Column(keys.getFirst().symbol()));
        boolean hasRanks = column != null
                && column.type().getVectorKind() == VectorKind.LONG
                && Vectors.haveSameLayout(
                        column.type(), keys.getFirst().symbol().type());
        this.rankColumn = hasRanks ? column : null;
        this.bytesColumn = column != null && column.type().getVectorKind() == VectorKind.BYTES ? column : null;
    }

    /** Returns a scan that includes the rows of the result, except those that it passes to {@code indexed}. */
    private BoundScan bindScan(IndexedRows indexed, Execution execution) {
        TableAccess access = pipeline.access();
        if (bytesColumn == null) {
            return access.bindScan(execution, null, indexed);
        }
        if (access.hasEqualityCondition() || !access.bindRanges(execution).isEmpty()) {
            BoundScan scan = access.bindScan(execution, null, indexed);
            if (indexed.isUsed || ZoneScan.countCandidates(scan.listZones()) <= MAX_SORTED_ROW_COUNT) {
                return scan;
            }
        }
        SortKey key = keys.getFirst();
        long previousCount = 0;
        for (int sampleSize = limit; sampleSize <= MAX_SORTED_ROW_COUNT; sampleSize *= SAMPLE_GROWTH) {
            BoundScan scan = access.bindScan(
                    execution,
                    new IndexProbe.Range(
                            bytesColumn, ByteRange.ALL, new IndexProbe.Range.Sample(sampleSize, key.descending())),
                    indexed);
            if (indexed.isUsed) {
                return scan;
            }
            execution.extendBudget(previousCount == 0 ? scan.getGeneralCost() : 0);
            List<ZoneScan> zones = scan.listZones();
            if (ZoneScan.countCandidates(zones) == previousCount) {
                break;
            }
            previousCount = ZoneScan.countCandidates(zones);
            Result sample = addZones(createEmptyResult(), zones, execution);
            if (sample.full()) {
                return access.bindScan(execution, findBytesBound(sample, execution));
            }
        }
        return access.bindScan(execution, null);
    }

    /** Returns the range of the values of {@link #bytesColumn} that can improve {@code result}, or null if any can. */
    private @Nullable IndexProbe findBytesBound(Result result, Execution execution) {
        if (bytesColumn == null || !result.full()) {
            return null;
        }
        SortKey key = keys.getFirst();
        Rows sorted = RowOrder.sortRows(pipeline.applySteps(result.rows(), execution), keys, limit);
        Object last = sorted.getColumn(key.symbol()).getValue(limit - 1);
        return last == null
                ? null
                : new IndexProbe.Range(
                        bytesColumn,
                        ByteRange.createForBound(BytesVector.unboxValue(last), key.descending(), key.nullsFirst()),
                        null);
    }

    /** The first rows among those that a stored index has yielded. */
    private final class IndexedRows implements FirstRowConsumer {
        private final Execution execution;
        private Result result = createEmptyResult();
        private boolean isUsed;

        IndexedRows(Execution execution) {
            this.execution = execution;
        }

        @Override
        public List<SortField> getOrder() {
            return keys.stream()
                    .map(key -> new SortField(
                            pipeline.inlineProjections(new Expression.Column(key.symbol())),
                            key.descending(),
                            key.nullsFirst()))
                    .toList();
        }

        @Override
        public boolean mayStopEarly() {
            // Times and keys usually rise from file to file.
            TableDefinition table = pipeline.access().getScan().table();
            return keys.isEmpty()
                    || (rankColumn != null
                            && (TEMPORAL_KINDS.contains(rankColumn.type().kind())
                                    || table.primaryKey()
                                            .contains(table.columns().indexOf(rankColumn))));
        }

        @Override
        public int getLimit() {
            return limit;
        }

        @Override
        public boolean addZones(List<ZoneScan> zones) {
            isUsed = true;
            result = TopRowSearch.this.addZones(result, zones, execution);
            return result.full();
        }

        @Override
        public @Nullable IndexProbe findBound() {
            return findBytesBound(result, execution);
        }

        @Override
        public void discardRows() {
            isUsed = false;
            result = createEmptyResult();
        }
    }

    private Result createEmptyResult() {
        return new Result(pipeline.access().createBuilder().build(), false, Long.MAX_VALUE);
    }

    /** Returns what {@code finish} makes of the first rows, or the first result of {@code findResult}. See {@link TopRowSource.Search}. */
    Rows findRows(Execution execution, Function<TableRows, Rows> finish, LongFunction<@Nullable Rows> findResult) {
        long previousRowCount = execution.getChargedRowCount();
        IndexedRows indexed = new IndexedRows(execution);
        ZoneQueue queue = new ZoneQueue(bindScan(indexed, execution), this::findBestRank, budget, execution);
        Result result = indexed.result;
        List<ZoneScan> pendingZones = new ArrayList<>();
        long pendingRowCount = 0;
        long batchRowCount = limit;
        while (!(keys.isEmpty() && result.full())) {
            ZoneScan zone = queue.pollZone(result.lastRank());
            if (zone == null) {
                break;
            }
            if (zone.canSplit()
                    && (keys.isEmpty()
                            || (rankColumn != null
                                    && zone.getReader().getZoneMap(rankColumn).isOrdered()))) {
                zone.splitZone().forEach(queue::addZone);
                continue;
            }
            pendingZones.add(zone);
            pendingRowCount += Math.min(limit, zone.getCandidateCount());
            if (pendingRowCount >= batchRowCount) {
                Rows shared = findResult.apply(
                        execution.getChargedRowCount() - previousRowCount + ZoneScan.sumCosts(pendingZones));
                if (shared != null) {
                    return shared;
                }
                result = addZones(result, pendingZones, execution);
                pendingZones.clear();
                pendingRowCount = 0;
                batchRowCount *= 4;
            }
        }
        return finish.apply(addZones(result, pendingZones, execution).rows());
    }

    private Result addZones(Result result, List<ZoneScan> zones, Execution execution) {
        if (zones.isEmpty()) {
            return result;
        }
        TableRows.Builder[] pending = {pipeline.access().createBuilder().addRows(result.rows())};
        pipeline.access().readChunks(zones, execution, chunk -> {
            if (pending[0].getRowCount() > 2 * limit + chunk.getRowCount() / 2) {
                pending[0] = pipeline.access()
                        .createBuilder()
                        .addRows(selectFirstRows(pending[0].build(), execution).rows());
            }
            pending[0].addRows(chunk);
        });
        return selectFirstRows(pending[0].build(), execution);
    }

    private Result selectFirstRows(TableRows rows, Execution execution) {
        Rows output = pipeline.applySteps(rows.addOrdinals(ORDINAL), execution);
        int[] firstIndexes = RowOrder.findFirstRows(output, keys, limit);
        LongVector outputOrdinals = (LongVector) output.getColumn(ORDINAL);
        BitSet selected = new BitSet(rows.getRowCount());
        for (int index : firstIndexes) {
            selected.set((int) outputOrdinals.getLong(index));
        }
        int[] selectedIndexes = selected.stream().toArray();
        boolean full = firstIndexes.length == limit;
        long lastRank = full && rankColumn != null
                ? getRank((LongVector) output.getColumn(keys.getFirst().symbol()), firstIndexes[limit - 1])
                : Long.MAX_VALUE;
        return new Result(rows.selectRows(selectedIndexes, selectedIndexes.length), full, lastRank);
    }

    private long getRank(LongVector values, int index) {
        SortKey key = keys.getFirst();
        return SortField.computeRank(values, index, key.descending(), key.nullsFirst());
    }

    private long findBestRank(SegmentReader reader, Zone zone) {
        if (rankColumn == null) {
            return zone.level();
        }
        SortKey key = keys.getFirst();
        Bounds bounds = reader.getZoneMap(rankColumn).getBounds(zone);
        long bestRank = key.descending() ? ~bounds.maximum() : bounds.minimum();
        return bounds.hasNull() && key.nullsFirst() ? Long.MIN_VALUE : bestRank;
    }
}
