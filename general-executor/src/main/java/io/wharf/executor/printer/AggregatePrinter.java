package io.wharf.executor.printer;

import com.google.common.collect.Iterables;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.executor.printer.SelectBlock.Clause;
import io.wharf.sql.function.AggregateForm;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prints aggregation and window nodes from the {@link AggregateForm}s of their functions. */
final class AggregatePrinter {
    private final ExpressionPrinter expressions;

    AggregatePrinter(ExpressionPrinter expressions) {
        this.expressions = expressions;
    }

    SelectBlock printAggregate(Plan.Aggregate aggregate, SelectBlock input) {
        List<String> items = new ArrayList<>();
        for (Symbol key : aggregate.keys()) {
            String name = ExpressionPrinter.printSymbol(key);
            items.add(
                    ExpressionPrinter.needsKey(key.type())
                            ? "CASE WHEN " + ExpressionPrinter.printKeys(List.of(key)) + " IS NOT NULL THEN any_value("
                                    + name + ") END AS " + name
                            : name);
        }
        for (Plan.AggregateCall call : aggregate.calls()) {

            checkDistinctCall(call);
            AggregateForm form = call.distinct()
                    ? FunctionCatalog.getDistinctAggregateForm(call.function())
                    : FunctionCatalog.getAggregateForm(call.function());
            boolean finisherSorts =
                    form.parts().stream().anyMatch(part -> part.sqlTemplate().contains("{descending}"));
            items.add(printCall(
                    call.symbol(),
                    call.function(),
                    form,
                    call.function().name().equals("grouping")
                            ? call.arguments().stream()
                                    .map(ExpressionPrinter::printSymbol)
                                    .toList()
                            : printArguments(call.arguments(), aggregate.input(), call.distinct()),
                    call.orderBy(),
                    template -> removeEqualElements(
                            (finisherSorts ? template : insertModifiers(template, call)) + printFilter(call.filter()),
                            call)));
        }
        String extraKey = aggregate.calls().isEmpty() ? "" : printExtraKey(aggregate.groupingSets(), aggregate.input());
        String groupBy =
                aggregate.groupingSets().size() <= 1 && !aggregate.keys().isEmpty()
                        ? ExpressionPrinter.printKeys(aggregate.keys()) + extraKey
                        : printGroupingSets(aggregate.groupingSets(), extraKey);
        return input.addClause(Clause.GROUP_BY, groupBy)
                .addClause(Clause.SELECT, items.isEmpty() ? "count(*)" : String.join(", ", items));
    }

    /**
     * Returns a constant key to append to each nonempty one of {@code sets}, or the empty string. If a single key is a
     * dictionary in some chunks and a constant in others, DuckDB's aggregation writes to wrong addresses. No other printed
     * expression equals the extra key, which is NULL in an empty set.
     */
    static String printExtraKey(List<List<Symbol>> sets, Plan input) {
        return sets.stream()
                        .anyMatch(set ->
                                Set.copyOf(set).size() == 1 && !SymbolOrigins.isScannedColumn(set.getFirst(), input))
                ? ", CAST(0 AS UTINYINT)"
                : "";
    }

    SelectBlock printWindow(Plan.Window window, SelectBlock input) {
        RankedFrames ranks = new RankedFrames(expressions);
        String condition = ranks.printCondition(window.calls());
        return condition.isEmpty()
                ? printWindowCalls(window, input, null)
                : input.addBranches(
                        condition,
                        rows -> printWindowCalls(window, rows, ranks),
                        rows -> printWindowCalls(window, rows, null));
    }

    private SelectBlock printWindowCalls(Plan.Window window, SelectBlock input, @Nullable RankedFrames ranks) {
        List<String> items = new ArrayList<>();
        Map<String, String> limitAliases = new LinkedHashMap<>();
        for (WindowCall call : window.calls()) {
            String suffix = printFilter(call.filter()) + " OVER ("
                    + printSpecification(
                            call,
                            limitAliases,
                            RankedFrames.listLongNumerics(call).isEmpty() ? null : ranks)
                    + ")";
            items.add(printCall(
                    call.symbol(),
                    call.function(),
                    FunctionCatalog.getAggregateForm(call.function()),
                    printArguments(call.arguments(), window.input(), false),
                    call.orderBy(),
                    template -> replaceWindowFunction(template, call) + suffix));
        }
        String calls = items.stream().map(item -> ", " + item).collect(Collectors.joining());
        String limits = limitAliases.entrySet().stream()
                .map(entry -> ", " + entry.getKey() + " AS " + entry.getValue())
                .collect(Collectors.joining());
        SelectBlock ranked = ranks == null ? input : ranks.addColumns(input);
        String addedNames = String.join(
                ", ", Iterables.concat(limitAliases.values(), ranks == null ? List.of() : ranks.listColumnNames()));
        return (limits.isEmpty() ? ranked : ranked.addClause(Clause.SELECT, "*" + limits))
                .addClause(Clause.SELECT, (addedNames.isEmpty() ? "*" : "* EXCLUDE (" + addedNames + ")") + calls);
    }

    private static String replaceWindowFunction(String sql, WindowCall call) {
        // Without ORDER BY the two are equal, and DuckDB's dense_rank can crash the process.
        if (sql.equals("dense_rank()") && call.orderBy().isEmpty()) {
            return "rank()";
        }
        // With a filter, DuckDB's count(*) visits every row of every frame.
        return sql.equals("count(*)") && call.filter() != null ? "count(1)" : sql;
    }

    /** An aggregate of pairs has parts that read only one argument, so DISTINCT would not apply to the pairs. */
    private static void checkDistinctCall(Plan.AggregateCall call) {
        if (call.distinct()
                && call.arguments().size() > 1
                && !call.function().name().equals("string_agg")) {
            throw WharfException.createUnsupported(
                    "DISTINCT in " + call.function().name());
        }
    }

    private static String printGroupingSets(List<List<Symbol>> sets, String extraKey) {
        return sets.size() <= 1
                ? "()"
                : sets.stream()
                        .map(set -> "(" + ExpressionPrinter.printKeys(set) + (set.isEmpty() ? "" : extraKey) + ")")
                        .collect(Collectors.joining(", ", "GROUPING SETS (", ")"));
    }

    private String printCall(
            Symbol symbol,
            AggregateFunction function,
            AggregateForm form,
            List<String> arguments,
            List<SortKey> orderBy,
            UnaryOperator<String> addClauses) {
        List<String> keys = IntStream.range(0, arguments.size())
                .mapToObj(index -> ExpressionPrinter.printKey(
                        arguments.get(index), function.argumentTypes().get(index)))
                .toList();

        List<Expression> parts = new ArrayList<>();
        for (AggregateForm.Part part : form.parts()) {
            String sql = SqlTemplates.expandTemplate(
                    part.sqlTemplate(),
                    placeholder -> placeholder.equals("descending")
                            ? String.valueOf(orderBy.getFirst().descending())
                            : SqlTemplates.selectArguments(
                                    placeholder, placeholder.startsWith("key") ? keys : arguments));
            parts.add(expressions.wrapFragment(
                    ConstantPrinter.printCast(addClauses.apply(sql), part.type()), part.type()));
        }
        return expressions.printExpression(new Expression.Call(form.finisher(), parts)) + " AS "
                + ExpressionPrinter.printSymbol(symbol);
    }

    /** DuckDB requires some arguments, such as a separator or a percentile, to be constants and not constant columns. */
    private List<String> printArguments(List<Symbol> arguments, Plan input, boolean isDistinct) {
        Map<Symbol, Expression> constants = new HashMap<>();
        if (input instanceof Plan.Project project && arguments.size() > 1) {
            project.assignments().stream()
                    .filter(assignment -> assignment.expression() instanceof Expression.Constant)
                    .forEach(assignment -> constants.put(assignment.symbol(), assignment.expression()));
        }
        // The first argument of a DISTINCT call is also its sort key, which is a column.
        return IntStream.range(0, arguments.size())
                .mapToObj(index -> {
                    Expression column = new Expression.Column(arguments.get(index));
                    return expressions.printExpression(
                            isDistinct && index == 0 ? column : constants.getOrDefault(arguments.get(index), column));
                })
                .toList();
    }

    /** PostgreSQL removes duplicates by sorting, and users rely on that order in arrays and strings. */
    private static String insertModifiers(String sql, Plan.AggregateCall call) {
        String orderBy = call.orderBy().isEmpty() ? "" : " ORDER BY " + ExpressionPrinter.printSortKeys(call.orderBy());
        if (call.distinct() && (sql.startsWith("list(") || sql.startsWith("string_agg("))) {
            SortKey key = call.orderBy().isEmpty()
                    ? new SortKey(call.arguments().getFirst(), false, false)
                    : call.orderBy().getFirst();
            orderBy =
                    " ORDER BY " + ExpressionPrinter.printSymbol(key.symbol()) + ExpressionPrinter.printDirection(key);
        }
        int start = sql.indexOf('(') + 1;
        return sql.substring(0, start) + (call.distinct() ? "DISTINCT " : "") + sql.substring(start, sql.length() - 1)
                + orderBy + ")";
    }

    /** DuckDB's DISTINCT keeps both 1.0 and 1.00, which are adjacent in the sorted list. */
    private static String removeEqualElements(String sql, Plan.AggregateCall call) {
        if (!call.distinct()
                || !sql.startsWith("list(")
                || !ExpressionPrinter.needsKey(call.arguments().getFirst().type())) {
            return sql;
        }
        SqlType type = call.arguments().getFirst().type();
        return "invoke(lambda l: list_filter(l, lambda e, i: i = 1 OR " + ExpressionPrinter.printKey("e", type)
                + " IS DISTINCT FROM " + ExpressionPrinter.printKey("l[i - 1]", type) + "), " + sql + ")";
    }

    private static String printFilter(@Nullable Symbol filter) {
        return filter == null ? "" : " FILTER (WHERE " + ExpressionPrinter.printSymbol(filter) + ")";
    }

    private static String printPartitionAndOrder(WindowCall call, String order) {
        return (call.partitionBy().isEmpty()
                        ? ""
                        : "PARTITION BY " + ExpressionPrinter.printKeys(call.partitionBy()) + " ")
                + (call.orderBy().isEmpty() ? "" : "ORDER BY " + order + " ");
    }

    /** Adds to {@code limitAliases} the SQL and alias of each frame limit that the window's input must compute. */
    private String printSpecification(WindowCall call, Map<String, String> limitAliases, @Nullable RankedFrames ranks) {
        WindowCall.Frame frame = call.frame();
        String order = ranks != null
                ? ranks.printKey(call.orderBy().getFirst())
                        + ExpressionPrinter.printDirection(call.orderBy().getFirst())
                : printWindowOrder(call);
        return printPartitionAndOrder(call, order) + frame.unit()
                + " BETWEEN " + printBound(call, frame.start(), limitAliases, ranks)
                + " AND " + printBound(call, frame.end(), limitAliases, ranks)
                + (frame.exclusion() == WindowCall.Exclusion.NO_OTHERS
                        ? ""
                        : " EXCLUDE " + printKeywords(frame.exclusion()));
    }

    private String printWindowOrder(WindowCall call) {
        WindowCall.Frame frame = call.frame();
        if (frame.unit() != WindowCall.FrameUnit.RANGE
                || (frame.start().offset() == null && frame.end().offset() == null)) {
            return ExpressionPrinter.printSortKeys(call.orderBy());
        }
        SortKey key = call.orderBy().getFirst();
        return printRangeValue(new Expression.Column(key.symbol())) + ExpressionPrinter.printDirection(key);
    }

    /** DuckDB adds a RANGE offset to the sort key, so both must be native numbers, and the sum must not overflow. */
    private String printRangeValue(Expression value) {
        String sql = expressions.printExpression(value);
        if (NumericTypes.isUnconstrained(value.type())) {
            return "struct_extract(" + sql + ", 'value')";
        }
        return value.type().kind() == TypeKind.BIGINT ? "CAST(" + sql + " AS HUGEINT)" : sql;
    }

    private String printBound(
            WindowCall call, WindowCall.Bound bound, Map<String, String> limitAliases, @Nullable RankedFrames ranks) {
        if (bound.offset() instanceof Expression.Constant offset) {
            if (offset.value() == null) {
                throw new WharfException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
            }
            if (offset.value() instanceof Number number && number.doubleValue() < 0) {
                throw new WharfException(
                        SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be negative");
            }
        }
        if (bound.offset() == null) {
            return printKeywords(bound.kind());
        }
        Expression offset = call.frame().unit() == WindowCall.FrameUnit.RANGE
                        && !isMonotonic(call.orderBy().getFirst(), bound.offset())
                ? createCalendarOffset(call, bound.kind(), bound.offset(), limitAliases)
                : ComparisonPrinter.narrowNumeric(bound.offset());
        String sql = ranks != null
                ? ranks.printOffset(call.orderBy().getFirst(), bound.kind(), bound.offset())
                : printRangeValue(offset);
        return (bound.offset() instanceof Expression.Constant
                        ? sql
                        : "coalesce(" + sql + ", error('22004:frame offset must not be null'))")
                + " " + printKeywords(bound.kind());
    }

    private boolean isMonotonic(SortKey key, Expression offset) {
        TypeKind kind = key.symbol().type().kind();
        return (kind != TypeKind.TIMESTAMP && kind != TypeKind.TIMESTAMPTZ)
                || (offset instanceof Expression.Constant(var _, Interval(var months, var days, var _))
                        && months == 0
                        && (days == 0 || kind == TypeKind.TIMESTAMP || expressions.isUtc()));
    }

    /**
     * Near a time zone transition or the end of a month, the sort key shifted by {@code offset} is not monotonic. PostgreSQL's frame bounds
     * are, so the limit is the running maximum of the shifted key, or its running minimum in descending order.
     */
    private Expression createCalendarOffset(
            WindowCall call, WindowCall.BoundKind kind, Expression offset, Map<String, String> limitAliases) {
        SortKey key = call.orderBy().getFirst();
        String limitSql = (key.descending() ? "min(" : "max(")
                + expressions.printExpression(Lowering.lowerCalendarLimit(key, kind, offset)) + ") OVER ("
                + printPartitionAndOrder(call, printWindowOrder(call)) + "ROWS UNBOUNDED PRECEDING)";
        String alias = limitAliases.computeIfAbsent(limitSql, _ -> "frame_limit_" + limitAliases.size());
        // No interval leads to an infinite limit, and any offset leaves an infinite key unchanged.
        Expression limit = expressions.wrapFragment(
                "CASE WHEN isfinite(%1$s) THEN %1$s END".formatted(alias),
                SqlType.of(key.symbol().type().kind()));
        return new Expression.Coalesce(
                SqlType.INTERVAL, List.of(Lowering.lowerCalendarOffset(key, kind, limit), offset));
    }

    private static String printKeywords(Enum<?> constant) {
        return constant.name().replace('_', ' ');
    }
}
