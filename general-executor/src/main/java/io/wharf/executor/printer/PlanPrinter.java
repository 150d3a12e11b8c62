package io.wharf.executor.printer;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.printer.SelectBlock.Clause;
import io.wharf.optimizer.rewrite.IntegerSeries;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Prints a plan without parameters as one DuckDB query. The text consists of generated identifiers, the catalog's
 * templates and printed constants; the column of a symbol is named after its id.
 */
public final class PlanPrinter {
    /** DuckDB parses a row of VALUES about a thousand times slower than it scans one. */
    private static final int MAX_PRINTED_CONSTANT_ROWS = 4;

    /** A longer constant series is streamed into a join, not built as one list. */
    private static final long MAX_EXPANDED_SERIES_LENGTH = 1 << 20;

    private final PrintTarget target;
    private final ExpressionPrinter expressions;
    private final AggregatePrinter aggregates;
    private final SeriesBlocks seriesBlocks;
    private final VolatileConditions conditions;
    private final Set<Symbol> usedSymbols = new HashSet<>();
    private final Multiset<Integer> scannedTableIds = HashMultiset.create();
    private int aliasCount;

    private PlanPrinter(PrintTarget target, ZoneId timeZone, Plan root) {
        this.target = target;
        this.expressions = new ExpressionPrinter(
                this, target, timeZone, new SymbolOrigins(root), InListPlacement.allowsCallsInOutputs(root));
        this.aggregates = new AggregatePrinter(expressions);
        this.seriesBlocks = new SeriesBlocks(expressions, SymbolAllocator.startAfter(root));
        this.conditions = new VolatileConditions(expressions, this::createAlias);
    }

    /** Returns a query whose first columns are the outputs of {@code original}.  */
    public static String printPlan(Plan original, PrintTarget target, ZoneId timeZone) {
        Plan plan = BarrierLowering.insertBarriers(
                OuterReferences.rewritePlan(CorrelatedValues.rewritePlan(SubqueryLowering.rewritePlan(original))));
        PlanPrinter printer = new PlanPrinter(target, timeZone, plan);
        Plans.forEachNode(plan, node -> {
            printer.usedSymbols.addAll(Plans.getReferencedSymbols(node));
            if (node instanceof Plan.CommonTableScan scan) {
                printer.scannedTableIds.add(scan.id());
            }
        });
        return printer.printQuery(plan);
    }

    String printQuery(Plan plan) {
        usedSymbols.addAll(plan.outputs());
        SelectBlock block = printBlock(plan);
        return (listsOutputs(plan) ? block : block.addClause(Clause.SELECT, printSymbols(plan.outputs()))).printSql();
    }

    /** Returns a query of {@code keys}, which are SQL over the outputs of {@code plan}. */
    String printKeyQuery(Plan plan, String keys) {
        if (keys.equals(printSymbols(plan.outputs()))) {
            return printQuery(plan);
        }
        usedSymbols.addAll(plan.outputs());
        return printBlock(plan).addClause(Clause.SELECT, keys).printSql();
    }

    /** Returns whether the block of {@code plan} has exactly its outputs, in order. */
    private static boolean listsOutputs(Plan plan) {
        return switch (plan) {
            case Plan.Project _, Plan.Aggregate _, Plan.SetOperation _ -> true;
            case Plan.Filter filter when VolatileConditions.hasVolatileCall(filter.condition()) -> false;
            case Plan.PassThrough node -> listsOutputs(node.input());
            default -> false;
        };
    }

    private SelectBlock printBlock(Plan plan) {
        return switch (plan) {
            case Plan.TableScan scan -> {
                List<Symbol> symbols =
                        scan.outputs().stream().filter(usedSymbols::contains).toList();
                yield createBlock("(" + target.printScan(scan, symbols) + ")", symbols);
            }
            case Plan.InputRelation input -> createBlock(target.printInput(input), input.outputs());
            case Plan.Values values -> createBlock(printValues(values), values.outputs());
            case Plan.TableFunction function -> printTableFunction(function);
            case Plan.Filter filter ->
                conditions.printFilter(printBlock(filter.input()), filter.condition(), filter.input());
            case Plan.SecurityBarrier _ -> throw new IllegalArgumentException("a security barrier was not placed");
            case Plan.Project project -> printProject(project);
            case Plan.Join join -> printJoin(join);
            case Plan.Aggregate aggregate -> aggregates.printAggregate(aggregate, printBlock(aggregate.input()));
            case Plan.Window window -> aggregates.printWindow(window, printBlock(window.input()));
            case Plan.Sort sort -> printSort(printBlock(sort.input()), sort.keys());
            case Plan.Limit limit -> printBlock(limit.input()).addClause(Clause.LIMIT, printLimit(limit));
            case Plan.DistinctOn distinct -> printDistinctOn(distinct);
            case Plan.SetOperation operation ->
                comparesKeys(operation)
                        ? printBlock(Lowering.lowerSetOperation(operation))
                        : printSetOperationBlock(operation);
            case Plan.With with ->
                printBlock(with.input())
                        .addClause(
                                Clause.WITH,
                                with.tables().stream()
                                        .map(this::printCommonTable)
                                        .collect(Collectors.joining(", ", "RECURSIVE ", "")));
            case Plan.CommonTableScan scan -> createBlock("w" + scan.id(), scan.outputs());
        };
    }

    /** DuckDB evaluates a select list before the sort of the same block, which would number identity values out of order. */
    private SelectBlock printProject(Plan.Project project) {
        SelectBlock input = printBlock(project.input());
        boolean isVolatile = Plans.getExpressions(project).stream()
                .anyMatch(expression -> Expressions.getVolatility(expression) == Volatility.VOLATILE);
        return (isVolatile ? input.finishSort() : input)
                .addClause(Clause.SELECT, printAssignments(project.assignments()));
    }

    private SelectBlock createBlock(String relation, List<Symbol> columns) {
        return new SelectBlock(
                relation + " " + createAlias() + (columns.isEmpty() ? "" : "(" + printSymbols(columns) + ")"),
                this::createAlias);
    }

    private String createAlias() {
        return "t" + aliasCount++;
    }

    private static String printSymbols(List<Symbol> symbols) {
        return joinItems(symbols.stream().map(ExpressionPrinter::printSymbol).toList());
    }

    /** DuckDB has no relation without columns. */
    private static String joinItems(List<String> items) {
        return items.isEmpty() ? "1" : String.join(", ", items);
    }

    private String printAssignments(List<Plan.Assignment> assignments) {
        return joinItems(assignments.stream()
                .map(assignment -> {
                    String sql = expressions.printExpression(assignment.expression());
                    String name = ExpressionPrinter.printSymbol(assignment.symbol());
                    return sql.equals(name) ? name : sql + " AS " + name;
                })
                .toList());
    }

    private String printValues(Plan.Values values) {
        List<List<Expression>> rows = values.rows();
        if (rows.isEmpty()
                || (rows.size() > MAX_PRINTED_CONSTANT_ROWS
                        && rows.stream().flatMap(List::stream).allMatch(Expression.Constant.class::isInstance))) {
            return target.printRows(RowBatch.of(
                    values.getOutputTypes(),
                    rows.stream()
                            .map(row -> row.stream()
                                    .map(constant -> ((Expression.Constant) constant).value())
                                    .toList())
                            .toList()));
        }
        return rows.stream()
                .map(row -> "("
                        + joinItems(
                                row.stream().map(expressions::printExpression).toList()) + ")")
                .collect(Collectors.joining(", ", "(VALUES ", ")"));
    }

    private SelectBlock printTableFunction(Plan.TableFunction function) {
        if (IntegerSeries.countRows(function).isEmpty()) {
            return expandRows(createBlock("(SELECT 1)", List.of()), function, false);
        }
        String value =
                ConstantPrinter.printCast("v", function.outputs().getFirst().type());
        String series = "generate_series("
                + joinItems(function.arguments().stream()
                        .map(expressions::printExpression)
                        .toList()) + ")";
        return createBlock(
                function.withOrdinality()
                        ? "(SELECT " + value + ", n FROM " + series + " WITH ORDINALITY series(v, n))"
                        : "(SELECT " + value + " FROM " + series + " series(v))",
                function.outputs());
    }

    /** Returns whether {@code join} is printed by {@link #expandRows}. */
    static boolean expandsRows(Plan.Join join) {
        return join.lateral()
                && join.right() instanceof Plan.TableFunction function
                && IntegerSeries.countRows(function).orElse(0L) <= MAX_EXPANDED_SERIES_LENGTH
                && (join.condition().equals(Expressions.TRUE)
                        || (join.kind() == Plan.JoinKind.INNER && readsLeftInput(join)));
    }

    private static boolean readsLeftInput(Plan.Join join) {
        return !Collections.disjoint(
                Plans.getFreeSymbols(join.right()), join.left().outputs());
    }

    /**
     * Repeats each row of {@code input} for each row of {@code function}, and at least once if {@code isOuter}. Unlike a
     * lateral join, this keeps the order.
     */
    private SelectBlock expandRows(SelectBlock input, Plan.TableFunction function, boolean isOuter) {
        if (SeriesBlocks.isComputedInJava(function)) {
            return seriesBlocks.expandSeries(input, function, (rows, part) -> expandRows(rows, part, isOuter));
        }
        List<Expression> columns = function.listColumnArrays();
        List<String> arrays = new ArrayList<>(List.of("*"));
        List<String> items = new ArrayList<>(List.of("*"));
        List<String> lengths = new ArrayList<>();
        for (int index = 0; index < function.outputs().size(); index++) {
            Symbol output = function.outputs().get(index);
            String array = "a" + output.id();
            if (index < columns.size()) {
                arrays.add(expressions.printExpression(columns.get(index)) + " AS " + array);
                lengths.add("len(" + array + ")");
            } else {
                array = "generate_series(1, greatest(" + joinItems(lengths) + "))";
            }
            items.add("unnest(" + array + ") AS " + ExpressionPrinter.printSymbol(output));
        }
        if (isOuter) {
            items.add("unnest([1]) AS " + createAlias());
        }
        return input.addClause(Clause.SELECT, joinItems(arrays)).addClause(Clause.SELECT, joinItems(items));
    }

    private SelectBlock printJoin(Plan.Join join) {
        boolean isVolatile = VolatileConditions.hasVolatileCall(join.condition());
        if (isVolatile && join.kind() == Plan.JoinKind.INNER) {
            Expression otherConjuncts = VolatileConditions.selectConjuncts(join.condition(), false);
            return printBlock(new Plan.Filter(
                    new Plan.Join(join.kind(), join.left(), join.right(), otherConjuncts, join.lateral()),
                    VolatileConditions.selectConjuncts(join.condition(), true)));
        }
        SelectBlock left = printBlock(join.left());
        boolean isUnconditional = join.condition().equals(Expressions.TRUE);
        if (expandsRows(join)) {
            SelectBlock rows = expandRows(left, (Plan.TableFunction) join.right(), join.kind() == Plan.JoinKind.LEFT);
            return isUnconditional
                    ? rows
                    : rows.addClause(Clause.WHERE, expressions.printCondition(join.condition(), join));
        }
        if (join.lateral() && readsLeftInput(join)) {
            // DuckDB accepts only simple conditions on an outer lateral join.
            Plan right = isUnconditional ? join.right() : new Plan.Filter(join.right(), join.condition());
            return left.addJoin(join.kind() + " JOIN LATERAL", printBlock(right), " ON TRUE");
        }
        if (isVolatile) {
            return conditions.printOuterJoin(
                    left, printBlock(join.right()), JoinLowering.limitInequalities(join), join);
        }
        return isUnconditional && join.kind() == Plan.JoinKind.INNER
                ? left.addJoin("CROSS JOIN", printBlock(join.right()), "")
                : left.addJoin(
                        join.kind() + " JOIN",
                        printBlock(join.right()),
                        " ON " + expressions.printCondition(JoinLowering.limitInequalities(join), join));
    }

    private static SelectBlock printSort(SelectBlock input, List<SortKey> keys) {
        return keys.isEmpty() ? input : input.addClause(Clause.ORDER_BY, printOrderBy(keys));
    }

    /**
     * If the first key is a column, DuckDB's rule top_n filters its scan by the current bound, even through an outer join or
     * DISTINCT ON. It traces no key through a function, and none of a nested type.
     */
    private static String printOrderBy(List<SortKey> keys) {
        SortKey first = keys.getFirst();
        String firstKey = ExpressionPrinter.printKey(
                ExpressionPrinter.printSymbol(first.symbol()),
                ExpressionPrinter.checkOrdered(first.symbol().type()));
        boolean isNested = first.symbol().type().elementType() != null
                || NumericTypes.isUnconstrained(first.symbol().type());
        return (isNested ? firstKey : ComparisonPrinter.hideFromOptimizer(firstKey))
                + ExpressionPrinter.printDirection(first)
                + (keys.size() == 1 ? "" : ", " + ExpressionPrinter.printSortKeys(keys.subList(1, keys.size())));
    }

    private String printRowCount(Expression count) {
        if (count instanceof Expression.Constant(var _, Long value)) {
            return Long.toString(value);
        }
        return expressions.printExpression(count);
    }

    private String printLimit(Plan.Limit limit) {
        boolean isUnlimited = limit.count() instanceof Expression.Constant count && count.value() == null;
        return (isUnlimited ? "ALL" : printRowCount(Lowering.lowerCount(limit))) + " OFFSET "
                + printRowCount(Lowering.lowerOffset(limit));
    }

    /** DuckDB pushes a filter into both inputs of EXCEPT, even if it is volatile or distinguishes equal values. OFFSET prevents that. */
    private SelectBlock printSetOperationBlock(Plan.SetOperation operation) {
        SelectBlock block = createBlock("(" + printSetOperation(operation) + ")", operation.outputs());
        return operation.operator() == Plan.SetOperator.EXCEPT ? block.addClause(Clause.LIMIT, "ALL OFFSET 0") : block;
    }

    private SelectBlock printDistinctOn(Plan.DistinctOn distinct) {
        String keys = ExpressionPrinter.printKeys(distinct.keys())
                + AggregatePrinter.printExtraKey(List.of(distinct.keys()), distinct.input());
        SelectBlock block = createBlock("(" + printBlock(distinct.input()).printSql() + ")", List.of());
        String orderBy = distinct.orderBy().isEmpty() ? "" : " ORDER BY " + printOrderBy(distinct.orderBy());
        return createBlock(
                "("
                        + block.addClause(Clause.SELECT, "DISTINCT ON (" + keys + ") *")
                                .printSql() + orderBy + ")",
                List.of());
    }

    private static boolean comparesKeys(Plan.SetOperation operation) {
        boolean comparesRows = !operation.all() || operation.operator() != Plan.SetOperator.UNION;
        return comparesRows && operation.getOutputTypes().stream().anyMatch(ExpressionPrinter::needsKey);
    }

    private String printSetOperation(Plan.SetOperation operation) {
        return "(" + printQuery(operation.left()) + ") " + operation.operator() + (operation.all() ? " ALL (" : " (")
                + printQuery(operation.right()) + ")";
    }

    private String printCommonTable(Plan.CommonTable table) {
        if (table.recursive() && comparesKeys((Plan.SetOperation) table.query())) {
            throw WharfException.createUnsupported(
                    "a recursive UNION without ALL on jsonb or on numerics of varying scale");
        }
        return "w" + table.id()
                + (table.recursive()
                        ? " AS (" + printSetOperation((Plan.SetOperation) table.query())
                        : " AS MATERIALIZED (" + printMaterializedQuery(table))
                + ")";
    }

    /**
     * DuckDB streams a common table to its readers through a bounded buffer, which deadlocks if one reader waits for another. It
     * stores a table whose query contains a recursive one, so this appends one without rows.
     */
    private String printMaterializedQuery(Plan.CommonTable table) {
        String sql = printQuery(table.query());
        if (scannedTableIds.count(table.id()) < 2) {
            return sql;
        }
        String nulls = joinItems(table.query().outputs().stream()
                .map(output -> ConstantPrinter.printCast("NULL", output.type()) + " AS " + createAlias())
                .toList());
        return "SELECT * FROM ((%s) UNION ALL (WITH RECURSIVE e AS (SELECT %s WHERE FALSE UNION ALL FROM e) FROM e))"
                .formatted(sql, nulls);
    }
}
