package io.wharf.executor.local.summary;

import io.wharf.data.CastContext;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.operator.ExistsStep;
import io.wharf.executor.local.operator.JoinStep;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.scan.KeyFilter;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.TableSnapshot;
import io.wharf.table.state.TableDifference;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scan of a table that the steps of a summarized pipeline read.
 *
 * @param access the scan without conditions
 * @param symbols the columns that the query reads
 * @param joinKey null unless the scan is joined on a column of the summarized table
 */
record Dimension(
        TableAccess access, List<Symbol> symbols, @Nullable JoinKey joinKey) {
    /** More changed rows are not compared. */
    private static final int MAX_CHANGED_ROW_COUNT = 250_000;

    /** Only rows whose {@code factColumn} equals the dimension's column {@code symbols[symbolIndex]} join. */
    record JoinKey(ColumnDefinition factColumn, int symbolIndex) {}

    /** Which rows of the summarized table may yield other output, after a dimension has changed. */
    sealed interface AffectedRows {
        record None() implements AffectedRows {}

        record Keys(KeyFilter filter) implements AffectedRows {}

        record All() implements AffectedRows {}
    }

    static Dimension createDimension(Plan.TableScan scan, Pipeline pipeline, SummaryPlanner planner) {
        List<Symbol> symbols =
                scan.columns().stream().filter(planner.liveSymbols()::contains).toList();
        return new Dimension(
                TableAccess.createAccess(scan, List.of(), planner.liveSymbols(), planner.columns()),
                symbols,
                findJoinKey(scan, symbols, pipeline));
    }

    private static @Nullable JoinKey findJoinKey(Plan.TableScan scan, List<Symbol> symbols, Pipeline pipeline) {
        for (Step step : pipeline.steps()) {
            if ((step instanceof ExistsStep exists ? exists.join() : step) instanceof JoinStep join
                    && join.getRight() instanceof Pipeline right
                    && right.access().getScan().equals(scan)) {
                for (int index = 0; index < join.getLeftKeys().size(); index++) {
                    ColumnDefinition factColumn =
                            pipeline.findColumn(join.getLeftKeys().get(index));
                    ColumnDefinition column =
                            right.findColumn(join.getRightKeys().get(index));
                    if (factColumn != null && column != null) {
                        return new JoinKey(
                                factColumn,
                                symbols.indexOf(scan.columns()
                                        .get(scan.table().columns().indexOf(column))));
                    }
                }
            }
        }
        return null;
    }

    /** Compares the columns that the query reads, so an update of another column affects no row. */
    AffectedRows findAffectedRows(TableSnapshot sourceTable, Execution execution) {
        TableSnapshot targetTable = access.getTable(execution);
        if (sourceTable.equals(targetTable)) {
            return new AffectedRows.None();
        }
        if (TableDifference.estimateRowCount(sourceTable, targetTable) > MAX_CHANGED_ROW_COUNT) {
            return new AffectedRows.All();
        }
        TableDifference difference = TableDifference.findDifference(sourceTable, targetTable);
        if (RowSummarizer.countRows(difference.added()) > MAX_CHANGED_ROW_COUNT) {
            return new AffectedRows.All();
        }
        GroupTable rows =
                new GroupTable(symbols.stream().map(Dimension::getComparedType).toList());
        Int2IntOpenHashMap countChanges = new Int2IntOpenHashMap();
        countRows(difference.added(), 1, rows, countChanges, execution);
        countRows(difference.removed(), -1, rows, countChanges, execution);

        int[] changedIds = countChanges
                .keySet()
                .intStream()
                .filter(id -> countChanges.get(id) != 0)
                .toArray();
        if (changedIds.length == 0) {
            return new AffectedRows.None();
        }
        if (joinKey == null
                || !Vectors.hasExactEquality(symbols.get(joinKey.symbolIndex()).type())) {
            return new AffectedRows.All();
        }
        RowBatch keys =
                rows.getKeys().selectColumns(List.of(joinKey.symbolIndex())).gather(changedIds, changedIds.length);
        GroupTable distinctKeys = new GroupTable(List.of(keys.getColumn(0).getType()));
        distinctKeys.addGroups(keys);
        return new AffectedRows.Keys(KeyFilter.createFilter(List.of(joinKey.factColumn()), distinctKeys.getKeys()));
    }

    private void countRows(
            List<TableDifference.SegmentPositions> segments,
            int sign,
            GroupTable rows,
            Int2IntOpenHashMap countChanges,
            Execution execution) {
        List<Expression> values = symbols.stream()
                .map(symbol -> getComparedType(symbol).equals(symbol.type())
                        ? new Expression.Column(symbol)
                        : (Expression)
                                new Expression.Cast(SqlType.TEXT, new Expression.Column(symbol), CastContext.EXPLICIT))
                .toList();
        access.readPositions(access.admitPositions(segments, execution), execution, chunk -> {
            for (int id : rows.addGroups(Evaluator.evaluateVectors(values, chunk, execution))) {
                countChanges.addTo(id, sign);
            }
        });
    }

    /** A change from 1.0 to 1.00 shows only in the text. */
    private static SqlType getComparedType(Symbol symbol) {
        return Vectors.hasExactEquality(symbol.type()) ? symbol.type() : SqlType.TEXT;
    }
}
