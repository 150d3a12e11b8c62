package io.wharf.engine.views;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Applies a delta to the rows of a view. They have no key, so a removed row deletes one row that is indistinguishable from it. */
record ViewRows(TableDefinition view, RefreshTables tables, PlanDeltas deltas) {
    private static final int MAX_SEARCHED_COLUMN_COUNT = 6;
    private static final Set<TypeKind> UNSEARCHED_KINDS = Set.of(TypeKind.JSON, TypeKind.JSONB, TypeKind.ARRAY);

    /** Rows with their {@code identity}, which is equal exactly for indistinguishable rows. */
    private record IdentifiedRows(Plan plan, List<Symbol> identity) {}

    /** Returns the number of inserted and deleted rows. */
    long applyDelta(List<Plan> terms) {
        Plan delta = deltas.storeDelta(terms);
        if (delta == null) {
            return 0;
        } else if (countRows(selectSign(delta, ComparisonOperator.LESS)) == 0) {
            return tables.insertRows(view, delta);
        }
        Plan net = deltas.storeDelta(List.of(cancelPairs(delta)));
        if (net == null) {
            return 0;
        }
        Plan removed = selectSign(net, ComparisonOperator.LESS);
        long removedCount = countRows(removed);
        if (removedCount > 0 && tables.deleteRows(view, findAddresses(removed)) != removedCount) {
            throw new FullRefreshException("the view lacks a row that its query has lost");
        }
        return removedCount + tables.insertRows(view, selectSign(net, ComparisonOperator.GREATER));
    }

    private Plan selectSign(Plan rows, ComparisonOperator operator) {
        return new Plan.Filter(rows, Calls.compareWithZero(Calls.readSymbol(deltas.sign), operator));
    }

    private long countRows(Plan rows) {
        Plan count = Calls.groupRows(
                rows, List.of(), List.of(Calls.createAggregate("count", List.of(), null, tables.symbols)));
        return (Long) tables.readRows(count).getRow(0).getFirst();
    }

    private IdentifiedRows identifyRows(Plan rows) {
        List<Symbol> identity = new ArrayList<>();
        List<Plan.Assignment> texts = new ArrayList<>();
        for (Symbol column : rows.outputs().subList(0, view.columns().size())) {
            if (Calls.hasExactEquality(column.type())) {
                identity.add(column);
            } else {
                texts.add(Calls.defineSymbol(Calls.castValue(Calls.readSymbol(column), SqlType.TEXT), tables.symbols));
                identity.add(texts.getLast().symbol());
            }
        }
        return new IdentifiedRows(Plans.appendOutputs(rows, texts), identity);
    }

    private WindowCall createWindowCall(String name, List<Symbol> arguments, List<Symbol> partitionBy) {
        AggregateFunction function = FunctionCatalog.resolveAggregate(
                name, arguments.stream().map(Symbol::type).toList());
        return new WindowCall(
                tables.symbols.createSymbol(function.resultType()),
                function,
                arguments,
                null,
                partitionBy,
                List.of(),
                WindowCall.Frame.createUnbounded(WindowCall.Exclusion.NO_OTHERS));
    }

    /** Returns the rows of {@code delta} that no row with the other sign cancels. */
    private Plan cancelPairs(Plan delta) {
        IdentifiedRows rows = identifyRows(delta);
        WindowCall total = createWindowCall("sum", List.of(deltas.sign), rows.identity);
        WindowCall number = createWindowCall("row_number", List.of(), Calls.appendElement(rows.identity, deltas.sign));
        Expression keptCount = Calls.applyOperator(
                "*", Calls.castValue(Calls.readSymbol(total.symbol()), SqlType.BIGINT), Calls.readSymbol(deltas.sign));
        return Plans.selectOutputs(
                new Plan.Filter(
                        new Plan.Window(rows.plan, List.of(total, number)),
                        new Expression.Comparison(
                                ComparisonOperator.LESS_OR_EQUAL, Calls.readSymbol(number.symbol()), keptCount)),
                delta.outputs());
    }

    /** Returns the address of one row of the view for each of {@code removed}. */
    private Plan findAddresses(Plan removed) {
        List<Symbol> columns =
                Calls.copySymbols(removed.outputs().subList(0, view.columns().size()), tables.symbols);
        Symbol address = tables.symbols.createSymbol(SqlType.BIGINT);
        Plan candidates = tables.scanTable(view, columns, address);
        List<Integer> searched = chooseSearchedColumns();
        if (!searched.isEmpty()) {
            KeyRestriction keys = KeyRestriction.collectKeys(
                    tables,
                    List.of(removed),
                    Calls.readSymbols(
                            searched.stream().map(removed.outputs()::get).toList()));
            candidates = tables.scanTable(
                    tables.storeRows(keys.restrictPlan(
                                    candidates,
                                    Calls.readSymbols(
                                            searched.stream().map(columns::get).toList())))
                            .table(),
                    candidates.outputs());
        }
        // A window pairs the rows, because not every executor can join on columns that may be NULL by hashing.
        IdentifiedRows rows = identifyRows(combineRows(candidates, removed));
        Symbol rowAddress = rows.plan.outputs().get(columns.size());
        Plan.Assignment isRemoval =
                Calls.defineSymbol(new Expression.IsNull(Calls.readSymbol(rowAddress)), tables.symbols);
        WindowCall rowCount = createWindowCall("count", List.of(), rows.identity);
        WindowCall storedCount = createWindowCall("count", List.of(rowAddress), rows.identity);
        WindowCall number =
                createWindowCall("row_number", List.of(), Calls.appendElement(rows.identity, isRemoval.symbol()));
        return Plans.selectOutputs(
                Plans.addFilter(
                        new Plan.Window(
                                Plans.appendOutputs(rows.plan, List.of(isRemoval)),
                                List.of(rowCount, storedCount, number)),
                        List.of(
                                new Expression.Not(Calls.readSymbol(isRemoval.symbol())),
                                new Expression.Comparison(
                                        ComparisonOperator.LESS_OR_EQUAL,
                                        Calls.readSymbol(number.symbol()),
                                        Calls.applyOperator(
                                                "-",
                                                Calls.readSymbol(rowCount.symbol()),
                                                Calls.readSymbol(storedCount.symbol()))))),
                List.of(rowAddress));
    }

    /** Returns {@code candidates}, and the {@code removed} rows with NULL as their address. */
    private Plan combineRows(Plan candidates, Plan removed) {
        List<Expression> removedValues = Calls.appendElement(
                Calls.readSymbols(removed.outputs().subList(0, view.columns().size())),
                new Expression.Constant(SqlType.BIGINT, null));
        return new Plan.SetOperation(
                Plan.SetOperator.UNION,
                true,
                candidates,
                Calls.projectValues(removed, removedValues, tables.symbols),
                Calls.copySymbols(candidates.outputs(), tables.symbols));
    }

    /** Returns the indexes of the columns by which a row is searched: those of a unique index, or else the indexed ones and the cheapest to compare. */
    private List<Integer> chooseSearchedColumns() {
        Set<Integer> uniqueIds = view.indexes().stream()
                .filter(index -> index.isUnique() && !index.hasExpressions())
                .map(index -> Set.copyOf(index.columnIds()))
                .findFirst()
                .orElse(Set.of());
        return IntStream.range(0, view.columns().size())
                .boxed()
                .filter(index -> !UNSEARCHED_KINDS.contains(
                                view.columns().get(index).type().kind())
                        && (uniqueIds.isEmpty()
                                || uniqueIds.contains(view.columns().get(index).id())))
                .sorted(Comparator.comparingInt(
                        index -> rankColumn(view.columns().get(index))))
                .limit(MAX_SEARCHED_COLUMN_COUNT)
                .toList();
    }

    private int rankColumn(ColumnDefinition column) {
        SqlType type = column.type();
        if (view.getIndexedColumnIds().get(column.id())) {
            return 0;
        }
        return KeyRestriction.hasRange(type) || type.kind() == TypeKind.UUID ? 1 : Calls.hasExactEquality(type) ? 2 : 3;
    }
}
