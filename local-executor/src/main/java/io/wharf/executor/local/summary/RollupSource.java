package io.wharf.executor.local.summary;

import com.google.common.math.LongMath;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.local.scan.TableRows;
import io.wharf.executor.local.scan.ZoneScan;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSnapshot;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The table of some rollups. Their expressions refer to the symbols of {@code scan}, which are the same for all statements.
 *
 * @param windowSymbol null if the statements have no window
 */
record RollupSource(Plan.TableScan scan, @Nullable Symbol windowSymbol, ColumnCache columns, SummaryCache cache) {
    private static final long MARGIN_MICROS = TimeUnit.SECONDS.toMicros(30);
    private static final int SAMPLE_RUN_COUNT = 128;
    private static final int SAMPLE_RUN_LENGTH = 512;

    /** Returns the source for a statement that has {@code statementScan} and {@code window}. */
    static RollupSource createSource(
            Plan.TableScan statementScan, @Nullable WindowColumn window, SummaryPlanner planner) {
        List<Symbol> symbols = IntStream.range(0, statementScan.columns().size())
                .mapToObj(index ->
                        new Symbol(index, statementScan.columns().get(index).type()))
                .toList();
        return new RollupSource(
                new Plan.TableScan(statementScan.table(), symbols, null),
                window == null ? null : symbols.get(statementScan.columns().indexOf(window.symbol())),
                planner.columns(),
                planner.cache());
    }

    /** Returns the least start that a window which slides with the clock may have in a query that was delayed behind one with {@code start}. */
    long subtractMargin(long start) {
        return hasTimeWindow() ? LongMath.saturatedSubtract(start, MARGIN_MICROS) : start;
    }

    /** Returns whether the window column is a timestamp, and no delay of a query explains {@code distance}. */
    boolean exceedsDelayMargin(double distance) {
        return hasTimeWindow() && distance > MARGIN_MICROS;
    }

    boolean hasTimeWindow() {
        return windowSymbol != null
                && (windowSymbol.type().kind() == TypeKind.TIMESTAMP
                        || windowSymbol.type().kind() == TypeKind.TIMESTAMPTZ);
    }

    /** Returns whether the time since the {@code now()} of {@code execution} explains why its {@code window} is behind {@code latest}. */
    boolean isDelayed(ValueRange window, ValueRange latest, Execution execution) {
        long delayMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() + 1)
                - execution.getContext().session().getTransactionStartMicros();
        // Both bounds may move.
        return hasTimeWindow()
                && delayMicros < MARGIN_MICROS
                && SlidingWindow.movesBackward(latest, window)
                && window.measureDistance(latest) <= 2.0 * delayMicros;
    }

    TableSnapshot getTable(DatabaseSnapshot snapshot) {
        return snapshot.getTable(scan.table().id());
    }

    /** Returns the version of the table's own database, which orders its states. */
    long getVersion(DatabaseSnapshot snapshot) {
        return snapshot.getVersion(scan.table().id());
    }

    /** Returns a scan of the rows in {@code range}, with the columns that {@code readSymbols} and {@code joins} need. */
    TableAccess createAccess(Set<Symbol> readSymbols, Collection<RollupJoin> joins, ValueRange range) {
        Set<Symbol> symbols = new HashSet<>(readSymbols);
        joins.forEach(join -> symbols.add(join.factSymbol()));
        if (windowSymbol != null) {
            symbols.add(windowSymbol);
        }
        return TableAccess.createAccess(
                scan,
                windowSymbol == null ? List.of() : WindowColumn.createBounds(windowSymbol, range),
                symbols,
                columns);
    }

    /** Returns an execution on {@code snapshot} without a limit of rows. It does not yield, so long work needs a platform thread. */
    static Execution forkExecution(Execution execution, DatabaseSnapshot snapshot) {
        ExecutionContext context = execution.getContext();
        Execution fork = execution.forkExecution(
                new ExecutionContext(snapshot, List.of(), context.inputs(), context.session(), context.cancellation()));
        fork.extendBudget(SummaryEntry.UNLIMITED_COST);
        fork.disableYielding();
        return fork;
    }

    /** Returns the values of {@code definition} for evenly spaced runs of the rows in {@code window}. */
    ColumnVector sampleValues(RollupColumn.Definition definition, ValueRange window, Execution execution) {
        Set<Symbol> symbols = Expressions.getReferencedSymbols(definition.expression());
        TableAccess access = createAccess(symbols, definition.joins(), window);
        Execution fork = forkExecution(execution, execution.getContext().snapshot());
        List<ZoneScan> zones = RowSummarizer.listZones(access, null, fork);
        long stride = Math.max(SAMPLE_RUN_LENGTH, ZoneScan.countCandidates(zones) / SAMPLE_RUN_COUNT);
        TableRows.Builder sample = access.createBuilder();
        long offset = 0;
        for (ZoneScan zone : zones) {
            int start = zone.zone().getStart();
            double positionsPerCandidate = (double) (zone.getEnd() - start) / zone.getCandidateCount();
            for (; offset < zone.getCandidateCount(); offset += stride) {
                sample.addRows(zone.getReader(), zone.findMatches(start + (int) (offset * positionsPerCandidate), (int)
                        Math.min(zone.getEnd(), start + (offset + SAMPLE_RUN_LENGTH) * positionsPerCandidate)));
            }
            offset -= zone.getCandidateCount();
        }
        return Execution.runWithinMemoryBudget(() -> {
            Rows rows = sample.build();
            for (RollupJoin join : definition.joins()) {
                rows = new JoinedColumns(this, join, symbols).joinRows(rows, fork);
            }
            return Evaluator.evaluateVector(definition.expression(), rows, fork);
        });
    }
}
