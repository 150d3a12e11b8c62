package io.wharf.executor.printer;

import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.Values;
import io.wharf.data.VectorKind;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints expressions. Each result is atomic, so it needs no parentheses, and has exactly the expression's type. */
final class ExpressionPrinter {
    /** Matches a JSON string, to keep it, or the zeros at the end of a number's fraction. */
    private static final String JSON_TRAILING_ZEROS = "(\"(?:[^\"\\\\]|\\\\.)*\")|\\.0+\\b|(\\.\\d*[1-9])0+\\b";

    /** A cast between structs drops the fields that the target lacks, here the display scale. */
    private static final String NUMERIC_KEY_TYPE =
            "STRUCT(\"value\" " + DuckDbTypes.formatType(DuckDbTypes.UNCONSTRAINED_NUMERIC_VALUE) + ", excess VARCHAR)";

    /** A guard repeats the text of the preceding operands, so this bounds the growth of nested conditions. */
    private static final int MAX_GUARD_LENGTH = 4000;

    /** DuckDB needs about 15 kB, outside its memory limit, to parse and bind each printed value. */
    private static final int MAX_PRINTED_ELEMENT_COUNT = 1000;

    private static final int MAX_PRINTED_ITEM_COUNT = 10_000;

    /** DuckDB hashes an IN list only if all rows evaluate it. Otherwise it compares each row with each item. */
    private static final int MAX_CONDITIONAL_ITEM_COUNT = 100;

    private final PlanPrinter plans;
    private final SymbolOrigins origins;
    private final CallPrinter calls;
    private final ComparisonPrinter comparisons;
    private final Map<Symbol, String> fragments = new HashMap<>();

    /** For each type, the first constant that was printed of each set of equal intervals. */
    private final Map<SqlType, Map<Object, Object>> firstIntervals = new HashMap<>();

    /** Whether the expression being printed is in a branch that not every row takes. */
    private boolean isInBranch;

    /** Whether {@link InListPlacement} allows a Java call for a long IN list in the expression being printed. */
    private boolean allowsJavaSearch;

    private int volatileConditionCount;
    private int letDepth;
    private int disjunctionDepth;

    ExpressionPrinter(
            PlanPrinter plans, PrintTarget target, ZoneId timeZone, SymbolOrigins origins, boolean allowsJavaSearch) {
        this.allowsJavaSearch = allowsJavaSearch;
        this.origins = origins;
        this.plans = plans;
        this.calls = new CallPrinter(target, timeZone, this::printExpression);
        this.comparisons = new ComparisonPrinter(this, plans);
    }

    static String printSymbol(Symbol symbol) {
        return "s" + symbol.id();
    }

    /** Returns {@code sql} in a form whose equality and order are PostgreSQL's: a numeric's display scale is ignored. */
    static String printKey(String sql, SqlType type) {
        if (type.elementType() != null && needsKey(type)) {
            return "list_transform(" + sql + ", lambda element: " + printKey("element", type.elementType()) + ")";
        }
        if (type.kind() == TypeKind.JSONB) {
            return "regexp_replace(" + sql + ", '" + JSON_TRAILING_ZEROS + "', '\\1\\2', 'g')";
        }
        return needsKey(type) ? "CAST(" + sql + " AS " + NUMERIC_KEY_TYPE + ")" : sql;
    }

    static boolean needsKey(SqlType type) {
        SqlType scalarType = Objects.requireNonNullElse(type.elementType(), type);
        return NumericTypes.isUnconstrained(scalarType) || scalarType.kind() == TypeKind.JSONB;
    }

    static String printKeys(List<Symbol> symbols) {
        return symbols.stream()
                .map(symbol -> printKey(printSymbol(symbol), symbol.type()))
                .collect(Collectors.joining(", "));
    }

    static String printSortKeys(List<SortKey> keys) {
        return keys.stream()
                .map(key -> printKey(
                                printSymbol(key.symbol()),
                                checkOrdered(key.symbol().type()))
                        + printDirection(key))
                .collect(Collectors.joining(", "));
    }

    static String printDirection(SortKey key) {
        return (key.descending() ? " DESC" : " ASC") + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
    }

    boolean isUtc() {
        return calls.isUtc();
    }

    /** Returns an expression that prints as the atomic {@code sql}. */
    Expression wrapFragment(String sql, SqlType type) {
        Symbol symbol = new Symbol(-1 - fragments.size(), type);
        fragments.put(symbol, sql);
        return new Expression.Column(symbol);
    }

    String printExpression(Expression expression) {
        return switch (expression) {
            case Expression.Constant constant -> printConstant(constant);
            case Expression.Parameter parameter -> throw new IllegalArgumentException("unbound " + parameter);
            case Expression.Column column -> fragments.getOrDefault(column.symbol(), printSymbol(column.symbol()));
            case Expression.Call _, Expression.Cast _ -> calls.printCall(expression);
            case Expression.Case conditional -> printCase(conditional);
            case Expression.Let let -> printLet(let);
            case Expression.LetValue _ -> "let" + letDepth;
            case Expression.Coalesce coalesce -> printCoalesce(coalesce.operands());
            case Expression.ArrayConstructor array ->
                ConstantPrinter.printCast("list_value" + printList(array.elements()), array.type());
            case Expression.ScalarSubquery subquery -> printScalarSubquery(subquery.query());
            case Expression.ArraySubquery subquery -> throw new IllegalArgumentException("not lowered: " + subquery);
            case Expression.And and -> printShortCircuit(and.operands(), true);
            case Expression.Or or -> printShortCircuit(or.operands(), false);
            case Expression.Not not -> "(NOT " + printExpression(not.operand()) + ")";
            case Expression.IsNull test -> "(" + printExpression(test.operand()) + " IS NULL)";
            case Expression.Comparison comparison -> comparisons.printComparison(comparison);
            case Expression.InList in ->
                isSearchedInJava(in) ? calls.printCall(Lowering.lowerInList(in)) : comparisons.printInList(in);
            case Expression.ArrayComparison comparison -> calls.printCall(Lowering.lowerArrayComparison(comparison));
            case Expression.Exists exists ->
                "(EXISTS (" + plans.printQuery(new Plan.Project(exists.query(), List.of())) + "))";
            case Expression.SubqueryComparison comparison -> comparisons.printSubqueryComparison(comparison);
        };
    }

    /** Prints the condition of a filter or a join on the rows of {@code input}. */
    String printCondition(Expression condition, Plan input) {
        boolean allowedJavaSearch = allowsJavaSearch;
        allowsJavaSearch = InListPlacement.allowsCallInCondition(condition, input);
        String sql = printCondition(condition);
        allowsJavaSearch = allowedJavaSearch;
        return sql;
    }

    /** In a condition, DuckDB skips the later operands of AND and OR by itself. */
    private String printCondition(Expression condition) {
        return switch (condition) {
            case Expression.And(List<Expression> operands)
            when !operands.isEmpty() ->
                operands.stream().map(this::printCondition).collect(Collectors.joining(" AND ", "(", ")"));
            case Expression.Or(List<Expression> operands)
            when !operands.isEmpty() -> {
                disjunctionDepth++;
                String sql = operands.stream().map(this::printCondition).collect(Collectors.joining(" OR ", "(", ")"));
                disjunctionDepth--;
                yield sql;
            }
            default -> isolateIfVolatile(condition, printExpression(condition));
        };
    }

    /**
     * DuckDB merges equal conditions and derives transitive ones, even if they are volatile. A lambda hides the {@code sql}
     * of {@code condition} from these rules, and a unique argument distinguishes it from its other occurrences.
     */
    private String isolateIfVolatile(Expression condition, String sql) {
        return Expressions.getVolatility(condition) == Volatility.VOLATILE
                ? "invoke(lambda result, occurrence: result, %s, %d)".formatted(sql, volatileConditionCount++)
                : sql;
    }

    /** Prints AND or OR as a value. An operand that can fail is evaluated only if the preceding ones leave the result open. */
    private String printShortCircuit(List<Expression> operands, boolean isConjunction) {
        String operator = isConjunction ? " AND " : " OR ";
        String decidingValue = isConjunction ? "FALSE" : "TRUE";
        List<String> items = new ArrayList<>();
        for (Expression operand : operands) {
            items.add(isolateIfVolatile(operand, items.isEmpty() ? printExpression(operand) : printBranch(operand)));
        }
        String sql = items.isEmpty() ? "(NOT " + decidingValue + ")" : "(" + String.join(operator, items) + ")";
        int guardCount = (int) Math.min(
                operands.size() - 1,
                operands.stream().takeWhile(Expressions::isRepeatable).count());
        while (guardCount > 0 && !Fallibility.canFail(operands.get(guardCount))) {
            guardCount--;
        }
        String guards = items.stream()
                .limit(Math.max(guardCount, 0))
                .filter(item -> item.length() <= MAX_GUARD_LENGTH)
                .map(item -> " WHEN %1$s IS %2$s THEN %2$s".formatted(item, decidingValue))
                .collect(Collectors.joining());
        return guards.isEmpty() ? sql : "(CASE" + guards + " ELSE " + sql + " END)";
    }

    /**
     * DuckDB merges expressions whose constants are equal, such as {@code t + '1 month'} and {@code t + '30 days'}, unless
     * one of them is volatile.
     */
    private String printConstant(Expression.Constant constant) {
        Object value = constant.value();
        String sql = value instanceof List<?> elements && elements.size() > MAX_PRINTED_ELEMENT_COUNT
                ? calls.printCall(Lowering.lowerLargeConstant(constant))
                : ConstantPrinter.printConstant(constant.type(), value);
        if (value == null || !CorrelatedValues.holdsIntervals(constant.type())) {
            return sql;
        }
        Object first = firstIntervals
                .computeIfAbsent(constant.type(), _ -> new TreeMap<>(Values::compareValues))
                .computeIfAbsent(value, _ -> value);
        return first.equals(value) ? sql : "(CASE WHEN random() < 2 THEN " + sql + " END)";
    }

    private boolean isSearchedInJava(Expression.InList in) {
        SqlType type = in.operand().type();
        return in.items().size()
                        > (isInBranch || disjunctionDepth > 0 ? MAX_CONDITIONAL_ITEM_COUNT : MAX_PRINTED_ITEM_COUNT)
                && in.items().stream().allMatch(Expression.Constant.class::isInstance)
                && allowsJavaSearch
                && type.kind() != TypeKind.JSONB
                && type.elementType() == null;
    }

    private String printBranch(Expression expression) {
        boolean wasInBranch = isInBranch;
        isInBranch = true;
        String sql = printExpression(expression);
        isInBranch = wasInBranch;
        return sql;
    }

    /** DuckDB runs a subquery for all rows, so in a branch the check of its row count is deferred to the rows that use it. */
    private String printScalarSubquery(Plan query) {
        boolean defersCheck = !Plans.hasAtMostOneRow(query) && (isInBranch || !isEqualityLookup(query));
        String sql = "(" + plans.printQuery(query) + ")";
        return defersCheck ? printOnlyElement("ARRAY" + sql) : sql;
    }

    /** DuckDB's {@code error} is volatile, so with it an enclosing correlated subquery would run whole for each outer row. */
    private String printOnlyElement(String list) {
        String index = printExpression(Lowering.lowerOnlyIndex(wrapFragment("len(l)", SqlType.BIGINT)));
        return "invoke(lambda l: l[" + index + "], " + list + ")";
    }

    /** Returns whether {@code query} is correlated only by equalities in its WHERE. Otherwise DuckDB may miss a second row. */
    private static boolean isEqualityLookup(Plan query) {
        return switch (query) {
            case Plan.Project project -> isEqualityLookup(project.input());
            case Plan.Filter(Plan input, Expression condition) ->
                isEqualityLookup(input)
                        && Expressions.splitConjuncts(condition).stream()
                                .allMatch(conjunct -> (conjunct instanceof Expression.Comparison comparison
                                                && comparison.operator() == ComparisonOperator.EQUAL)
                                        || input.outputs().containsAll(Expressions.getReferencedSymbols(conjunct)));
            default -> Plans.getFreeSymbols(query).isEmpty();
        };
    }

    private String printList(List<Expression> expressions) {
        return expressions.stream().map(this::printExpression).collect(Collectors.joining(", ", "(", ")"));
    }

    /** DuckDB computes a repeated subexpression of COALESCE for every row, but one of CASE only where it is needed. */
    private String printCoalesce(List<Expression> operands) {
        Expression first = operands.getFirst();
        String firstSql = printExpression(first);
        List<String> items = Stream.concat(
                        Stream.of(firstSql), operands.stream().skip(1).map(this::printBranch))
                .toList();
        String sql = "coalesce(" + String.join(", ", items) + ")";
        if (sql.length() <= MAX_GUARD_LENGTH && mayBecomeConstant(operands)) {
            return items.size() == 1
                    ? firstSql
                    : items.subList(0, items.size() - 1).stream()
                            .map(item -> " WHEN %1$s IS NOT NULL THEN %1$s".formatted(item))
                            .collect(Collectors.joining("", "(CASE", " ELSE " + items.getLast() + " END)"));
        }
        if (!Expressions.isRepeatable(first)
                || sql.length() > MAX_GUARD_LENGTH
                || operands.stream().skip(1).noneMatch(Fallibility::canFail)) {
            return sql;
        }
        return "(CASE WHEN %1$s IS NULL THEN %2$s ELSE %1$s END)".formatted(firstSql, sql);
    }

    /**
     * DuckDB evaluates a function of one dictionary column and constants once for each entry. It then reads beyond the result of a
     * constant COALESCE, but not of a CASE. A final NULL is from {@link OuterReferences}, whose columns never become constants.
     */
    private boolean mayBecomeConstant(List<Expression> coalescedOperands) {
        return !(coalescedOperands.getLast() instanceof Expression.Constant last && last.value() == null)
                && coalescedOperands.stream()
                        .allMatch(operand -> Expressions.isRepeatable(operand) && !origins.staysVariable(operand));
    }

    private String printLet(Expression.Let let) {
        Map<String, String> variables = new LinkedHashMap<>();
        variables.put("let" + (letDepth + 1), printExpression(let.value()));
        letDepth++;
        String body = printExpression(extractSubqueries(let.body(), variables));
        letDepth--;
        return CallPrinter.bindVariables(variables, body);
    }

    /** DuckDB allows no subquery in a lambda, so each one in {@code body} becomes one of the {@code variables}. */
    private Expression extractSubqueries(Expression body, Map<String, String> variables) {
        if (Expressions.getSubquery(body) == null) {
            return Expressions.mapOperands(body, operand -> extractSubqueries(operand, variables));
        }
        String name = "let" + letDepth + "_" + variables.size();
        if (body instanceof Expression.ScalarSubquery subquery && !Plans.hasAtMostOneRow(subquery.query())) {
            variables.put(name, "ARRAY(" + plans.printQuery(subquery.query()) + ")");
            return wrapFragment(printOnlyElement(name), body.type());
        }
        variables.put(name, printExpression(body));
        return wrapFragment(name, body.type());
    }

    private String printCase(Expression.Case conditional) {
        if (conditional.whens().isEmpty()) {
            return printExpression(conditional.otherwise());
        }
        StringBuilder sql = new StringBuilder(mayReduceToNullString(conditional) ? "greatest(CASE" : "(CASE");
        for (Expression.When when : conditional.whens()) {
            sql.append(" WHEN ")
                    .append(
                            when.equals(conditional.whens().getFirst())
                                    ? printExpression(when.condition())
                                    : printBranch(when.condition()))
                    .append(" THEN ")
                    .append(printBranch(when.result()));
        }
        return sql.append(" ELSE ")
                .append(printBranch(conditional.otherwise()))
                .append(" END)")
                .toString();
    }

    /** DuckDB 2.0.0 fails to plan a comparison with a CASE that statistics reduce to a NULL string, unless a call hides it. */
    private static boolean mayReduceToNullString(Expression.Case conditional) {
        return conditional.type().getVectorKind() == VectorKind.BYTES
                && Expressions.getOperands(conditional).contains(new Expression.Constant(conditional.type(), null));
    }

    static SqlType checkOrdered(SqlType type) {
        if (type.kind() == TypeKind.JSONB) {
            throw WharfException.createUnsupported("ordering jsonb values");
        }
        return type;
    }
}
