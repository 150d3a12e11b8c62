package io.wharf.engine.write;

import io.wharf.common.HeapBudget;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DatabaseSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the rows of an {@link IndexSite} to the rounds of a recomputation. It loads all rows if that is cheap, or
 * once the alternative has proved slow, provided that they fit in memory. Otherwise it fetches the rows of each new probe value,
 * from only the files whose bounds admit it.
 */
final class SiteRows {
    private static final String PROBES_NAME = "probe_values";

    /** A slower fetch leaves too little of the owner's 50 ms reservation for the rest of a round. */
    private static final Duration MAX_FETCH_DURATION = Duration.ofMillis(15);

    /** More values prune the files by their range instead of one by one. They also mean that more rounds will follow. */
    private static final int MAX_LISTED_VALUE_COUNT = 1000;

    /** Loading a table of this size takes about as long as two fetches. */
    private static final long MAX_EAGERLY_LOADED_ROW_COUNT = 1_000_000;

    /** The rows of a larger table would take seconds to load, and are unlikely to fit. */
    private static final long MAX_LOADED_TABLE_ROW_COUNT = 8_000_000;

    private static final long BYTES_PER_FETCHED_VALUE = 96;

    private final IndexSite site;
    private final QueryExecutor executor;
    private final StatementScope scope;
    private final WriteReservation reservation;
    private final Set<List<Object>> fetchedValues = new HashSet<>();
    private SourceIndex index;
    private long fetchedBytes;
    private boolean complete;
    private boolean loadFailed;
    private boolean hadSlowFetch;
    private @Nullable List<RowBatch> membershipRows;

    SiteRows(IndexSite site, QueryExecutor executor, StatementScope scope, WriteReservation reservation) {
        this.site = site;
        this.executor = executor;
        this.scope = scope;
        this.reservation = reservation;
        index = createIndex();
    }

    /** Returns a superset of the site's rows that matter for {@code probes}. */
    List<RowBatch> findRows(RowBatch probes, DatabaseSnapshot snapshot) {
        if (site.keys().isEmpty()) {
            return (complete || tryLoadingRows(snapshot))
                    ? index.findRows(new RowBatch(List.of(), 1))
                    : runQuery(site.query(), snapshot, List.of()).readAllBatches();
        }
        if (!complete) {
            fetchMissingRows(probes, snapshot);
        }
        List<RowBatch> rows = new ArrayList<>(index.findRows(probes));
        if (site.testsMembership()) {
            rows.addAll(getMembershipRows(snapshot));
        }
        return rows;
    }

    private void fetchMissingRows(RowBatch probes, DatabaseSnapshot snapshot) {
        if (fetchedBytes > HeapBudget.SMALL_WRITES.getSizeBytes() / 4) {
            fetchedValues.clear();
            fetchedBytes = 0;
            index = createIndex();
        }
        int[] missingIndexes = IntStream.range(0, probes.rowCount())
                .filter(row -> addFetchedValue(probes.getRow(row)))
                .toArray();
        if (missingIndexes.length == 0
                || ((hadSlowFetch
                                || missingIndexes.length > MAX_LISTED_VALUE_COUNT
                                || countLargestTableRows(snapshot) <= MAX_EAGERLY_LOADED_ROW_COUNT)
                        && tryLoadingRows(snapshot))) {
            return;
        }
        long startNanos = System.nanoTime();
        RowBatch missing = probes.gather(missingIndexes, missingIndexes.length);
        List<Symbol> probeSymbols = IntStream.range(0, site.keys().size())
                .mapToObj(column -> createSymbol(
                        site.keys().size() + column, missing.getColumn(column).getType()))
                .toList();
        Expression isProbed = new Expression.SubqueryComparison(
                ComparisonOperator.EQUAL, false, site.keys(), new Plan.InputRelation(PROBES_NAME, probeSymbols));
        Plan fetch =
                new Plan.Filter(new Plan.Filter(site.query(), createPruningCondition(missing.getColumn(0))), isProbed);
        for (RowBatch batch :
                runQuery(appendKeys(fetch), snapshot, List.of(missing)).readAllBatches()) {
            index.addRows(batch);
            fetchedBytes += batch.getSizeBytes();
        }
        fetchedBytes += BYTES_PER_FETCHED_VALUE * missingIndexes.length;
        hadSlowFetch |= System.nanoTime() - startNanos > MAX_FETCH_DURATION.toNanos();
    }

    /** Returns false if {@code value} was fetched before, or equals nothing because it has a NULL. */
    private boolean addFetchedValue(List<@Nullable Object> value) {
        return !value.contains(null)
                && fetchedValues.add(value.stream()
                        .map(part -> Values.normalizeValue(Objects.requireNonNull(part)))
                        .toList());
    }

    private boolean tryLoadingRows(DatabaseSnapshot snapshot) {
        if (loadFailed
                || (countLargestTableRows(snapshot) > MAX_LOADED_TABLE_ROW_COUNT
                        && !site.keys().isEmpty())) {
            return false;
        }
        SourceIndex loaded = createIndex();
        long loadedBytes = 0;
        try (RowStream rows = runQuery(appendKeys(site.query()), snapshot, List.of())) {
            for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                long sizeBytes = batch.getSizeBytes() + SourceIndex.OVERHEAD_BYTES_PER_ROW * batch.rowCount();
                reservation.addIndexedRows(sizeBytes);
                loadedBytes += sizeBytes;
                loaded.addRows(batch);
            }
        } catch (WharfException exception) {
            reservation.releaseIndexedRows(loadedBytes);
            loadFailed = true;
            if (exception.getSqlState() != SqlState.INSUFFICIENT_RESOURCES) {
                throw exception;
            }
            return false;
        }
        index = loaded;
        complete = true;
        fetchedValues.clear();
        return true;
    }

    private long countLargestTableRows(DatabaseSnapshot snapshot) {
        return IndexSites.listNodes(site.query()).stream()
                .mapToLong(node -> node instanceof Plan.TableScan scan
                        ? snapshot.getTable(scan.table().id()).getRowCount()
                        : 0)
                .max()
                .orElse(0);
    }

    /** Whether {@code IN} is NULL or FALSE for a value that it does not find depends on the rows with a NULL, and on emptiness. */
    private List<RowBatch> getMembershipRows(DatabaseSnapshot snapshot) {
        if (membershipRows == null) {
            Expression hasNull = site.keys().stream()
                    .<Expression>map(Expression.IsNull::new)
                    .reduce((left, right) -> new Expression.Or(List.of(left, right)))
                    .orElseThrow();
            Plan firstRow = new Plan.Limit(
                    site.query(),
                    new Expression.Constant(SqlType.BIGINT, 1L),
                    new Expression.Constant(SqlType.BIGINT, null));
            membershipRows = Stream.of(new Plan.Filter(site.query(), hasNull), firstRow)
                    .flatMap(plan -> runQuery(plan, snapshot, List.of()).readAllBatches().stream())
                    .toList();
        }
        return membershipRows;
    }

    private Expression createPruningCondition(ColumnVector values) {
        Expression key = site.keys().getFirst();
        List<Object> boxed = IntStream.range(0, values.size())
                .mapToObj(row -> Objects.requireNonNull(values.getValue(row)))
                .toList();
        Function<Object, Expression> toConstant = value -> new Expression.Constant(values.getType(), value);

        return boxed.size() <= MAX_LISTED_VALUE_COUNT
                ? new Expression.InList(key, boxed.stream().map(toConstant).toList())
                : new Expression.And(List.of(
                        new Expression.Comparison(
                                ComparisonOperator.GREATER_OR_EQUAL,
                                key,
                                toConstant.apply(Collections.min(boxed, Values::compareValues))),
                        new Expression.Comparison(
                                ComparisonOperator.LESS_OR_EQUAL,
                                key,
                                toConstant.apply(Collections.max(boxed, Values::compareValues)))));
    }

    private Plan appendKeys(Plan rows) {
        List<Plan.Assignment> assignments = new ArrayList<>();
        rows.outputs().forEach(symbol -> assignments.add(new Plan.Assignment(symbol, new Expression.Column(symbol))));
        for (int column = 0; column < site.keys().size(); column++) {
            assignments.add(new Plan.Assignment(
                    createSymbol(column, site.keys().get(column).type()),
                    site.keys().get(column)));
        }
        return new Plan.Project(rows, assignments);
    }

    /** The binder numbers its symbols from 0, so these ids are free. */
    static Symbol createSymbol(int number, SqlType type) {
        return new Symbol(Integer.MAX_VALUE - number, type);
    }

    private SourceIndex createIndex() {
        return new SourceIndex(site.input().outputs().size());
    }

    private RowStream runQuery(Plan plan, DatabaseSnapshot snapshot, List<RowBatch> probes) {
        return executor.prepareBulkQuery(plan).execute(scope.createContext(snapshot, Map.of(PROBES_NAME, probes)));
    }
}
