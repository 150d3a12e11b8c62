package io.wharf.executor.bulk;

import io.wharf.data.SqlType;
import io.wharf.data.vector.BatchList;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DataFileCache;
import io.wharf.table.SegmentData;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Runs programs on a slice of source rows, beside the columns of their target rows. Thread-safe. */
final class SliceJoin {
    private record Program(List<Symbol> inputs, Function<RowBatch, List<RowBatch>> function) {}

    private final Plan.TableScan target;
    private final SegmentColumns targetColumns;
    private final List<Program> programs;
    private final List<Symbol> windowSymbols = new ArrayList<>();
    private final List<Integer> windowIndexes = new ArrayList<>();
    private final List<Symbol> targetSymbols = new ArrayList<>();

    SliceJoin(
            KeyJoinPlan plan,
            List<RowProgram> programs,
            DataFileCache files,
            QueryExecutor executor,
            ExecutionContext context) {
        target = plan.target();
        targetColumns = new SegmentColumns(target, files);
        this.programs = programs.stream()
                .map(program -> new Program(program.inputs(), program.prepareProgram(executor, context)))
                .toList();
        for (Symbol symbol : programs.stream()
                .flatMap(program -> program.inputs().stream())
                .distinct()
                .toList()) {
            int windowIndex = plan.findWindowIndex(symbol);
            if (windowIndex >= 0) {
                windowSymbols.add(symbol);
                windowIndexes.add(windowIndex);
            } else if (!symbol.equals(target.rowAddress())) {
                targetSymbols.add(symbol);
            }
        }
    }

    List<RowBatch> joinSlice(BatchList window, TargetOrder.Slice slice) {
        if (programs.isEmpty()) {
            return List.of();
        }
        Map<Symbol, ColumnVector> columns = new HashMap<>();
        putColumns(columns, windowSymbols, window.gatherRows(windowIndexes, slice.rowNumbers()));
        SegmentData segment = slice.segment();
        if (segment != null) {
            putColumns(columns, targetSymbols, targetColumns.readRows(segment, targetSymbols, slice.positions()));
            long[] addresses = new long[slice.positions().length];
            long firstAddress = segment.getFirstRowId();
            Arrays.setAll(addresses, index -> firstAddress + slice.positions()[index]);
            columns.put(
                    Objects.requireNonNull(target.rowAddress()),
                    new LongVector(SqlType.BIGINT, addresses.length, null, addresses));
        }
        List<RowBatch> changes = new ArrayList<>();
        for (Program program : programs) {
            changes.addAll(program.function.apply(
                    new RowBatch(program.inputs.stream().map(columns::get).toList(), slice.rowNumbers().length)));
        }
        return changes;
    }

    private static void putColumns(Map<Symbol, ColumnVector> columns, List<Symbol> symbols, RowBatch rows) {
        for (int index = 0; index < symbols.size(); index++) {
            columns.put(symbols.get(index), rows.getColumn(index));
        }
    }
}
